package table

// PendingBytes is the memory of the edits that are not in their trees yet.
func (r *Root) PendingBytes() (size int) {
	for _, table := range r.changed {
		if table != nil {
			size += table.pending()
		}
	}
	return size
}
