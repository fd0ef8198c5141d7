package parallel

// IsClosed reports, without waiting, whether a channel that only signals has been closed.
func IsClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
