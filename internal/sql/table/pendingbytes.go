package table

// WrittenBytes is about how much the Root has put into trees and blobs, without the old rows in the same chunks.
func (r *Root) WrittenBytes() int64 {
	if r.Storage.Written == nil {
		return r.writtenBefore
	}
	return r.writtenBefore + r.Storage.Written.Load()
}

// PendingBytes is the memory of the edits that are not in their trees yet.
func (r *Root) PendingBytes() (size int) {
	for _, table := range r.Changed {
		if table != nil {
			size += table.Pending()
		}
	}
	return size
}
