package vcs

// KeptBytes is about the most memory that the transaction holds between its statements.
func (t *Tx) KeptBytes() (size int64) {
	if t.stage != nil {
		size = t.stage.size()
	}
	for _, c := range t.checkouts {
		size += int64(c.Root.PendingBytes() + c.Root.ReadRangeBytes())
	}
	return size
}
