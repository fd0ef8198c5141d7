package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// ErrDisplaced means that a file which is in use is no longer under its name. It can still be read and written, and a
// sync succeeds, but the next process will not find it.
var ErrDisplaced = errors.New("was deleted, moved or replaced while the node ran")

// CheckNamed fails with ErrDisplaced unless name leads to open, or to any file if open is nil. A disk that cannot tell
// passes: its reads and writes fail by themselves.
func CheckNamed(filesystem FS, name string, open File) error {
	named, err := filesystem.Stat(name)
	isGone := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	if err == nil && open != nil && open.Fd() != NoDescriptor {
		held, err := open.Stat()
		isGone = err == nil && !os.SameFile(named, held)
	}
	if isGone {
		return fmt.Errorf("%s %w", name, ErrDisplaced)
	}
	return nil
}
