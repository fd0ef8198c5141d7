package files

import (
	"errors"
	"io/fs"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// IsMapped reports whether files of this kind are read through File.Mapped.
func (k Kind) IsMapped() bool { return k == Index || k == Refs }

// StandIn takes the place of Open and Map in a read-only directory, for a file that is missing or too short to be mapped.
// Every read of it then finds damage. It reports false for any other file.
func (d *Dir) StandIn(f *File, size int64) bool {
	info, err := d.fs.Stat(d.join(f.String()))
	if isCut := err == nil && f.Kind.IsMapped() && info.Size() < size; !isCut && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	f.dir, f.handle = d, lostFile{loss: f.Damaged("it is missing")}
	if f.Hold(); f.Kind.IsMapped() {
		f.mapped = make([]byte, size)
	}
	return true
}

// lostFile has only the methods that a reader uses.
type lostFile struct {
	disk.File
	loss error
}

func (l lostFile) ReadAt([]byte, int64) (int, error) { return 0, l.loss }
func (l lostFile) Stat() (fs.FileInfo, error)        { return nil, l.loss }
func (lostFile) Fd() uintptr                         { return disk.NoDescriptor }
func (lostFile) Close() error                        { return nil }
