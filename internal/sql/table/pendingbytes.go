package table

// WrittenBytes is about how much the Root has put into trees and blobs, without the old rows in the same chunks.
func (r *Root) WrittenBytes() int64 {
	if r.storage.Written == nil {
		return r.writtenBefore
	}
	return r.writtenBefore + r.storage.Written.Load()
}

// PendingBytes is the memory of the edits that are not in their trees yet.
func (r *Root) PendingBytes() (size int) {
	for _, table := range r.changed {
		if table != nil {
			size += table.pending()
		}
	}
	return size
}
