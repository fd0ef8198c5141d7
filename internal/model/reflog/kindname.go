package reflog

// KindOf names the kind of one of the event's changes, for a client. A resync shows where a ref was and where it is,
// and not whether it got there by moving forwards.
func (e Event) KindOf(c Change) string {
	if e.Resync && c.Kind == Force {
		return "jump"
	}
	return c.Kind.String()
}
