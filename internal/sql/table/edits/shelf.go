package edits

// Shelf keeps values in a temporary file, for as long as its Files are open. It is not safe for concurrent use.
type Shelf struct {
	Files *Files
	file  *file
}

// Shelved is where a value is on its Shelf.
type Shelved struct {
	offset int64
	size   int
}

// Put adds a value. It must not be called after it has failed.
func (s *Shelf) Put(value []byte) (_ Shelved, err error) {
	if s.file == nil {
		if s.file, err = s.Files.create(); err != nil {
			return Shelved{}, err
		}
	}
	at := Shelved{offset: s.file.size, size: len(value)}
	_, err = s.file.Write(value)
	return at, err
}

// Get reads a value back.
func (s *Shelf) Get(at Shelved) ([]byte, error) {
	value := make([]byte, at.size)
	_, err := s.file.disk.ReadAt(value, at.offset)
	return value, err
}
