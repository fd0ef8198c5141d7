package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"
)

// LacksRoom picks the errors that a full disk or a used-up quota causes.
func LacksRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsUnusable picks the errors of a disk that is full or hangs. The same work may succeed later, or on another node.
func IsUnusable(err error) bool { return LacksRoom(err) || errors.Is(err, ErrHung) }

// CheckScratch fails with syscall.ENOSPC unless temporary files in dir may take so many more bytes. They leave a quarter
// of the disk, up to a size, to the node's data: that covers the store's reserve and a voter's margin, without which
// neither could make room again. An empty dir is the system's for temporary files.
func CheckScratch(filesystem FS, dir string, bytes int64) error {
	const mostLeft = 1 << 30
	free, total, err := filesystem.Space(cmp.Or(dir, os.TempDir()))
	if left := min(total/4, mostLeft); err == nil && free < uint64(bytes)+left {
		return fmt.Errorf("%w for temporary files, since %d MB are kept for the node's data", syscall.ENOSPC, left>>20)
	}
	return nil
}

// Spare is a temporary file whose contents can be made again.
type Spare interface {
	// Bytes is about the room that it takes.
	Bytes() int64
	// Empty gives that back. The file may then grow again.
	Empty()
}

// ScratchFile is a temporary file whose writes pass CheckScratch. One goroutine writes it.
type ScratchFile struct {
	file *os.File
	dir  string
	// allowed is how much may be written before the next look at the disk.
	allowed int64
}

// Scratch guards the writes to a file in dir.
func Scratch(file *os.File, dir string) *ScratchFile { return &ScratchFile{file: file, dir: dir} }

// Write implements io.Writer.
func (s *ScratchFile) Write(data []byte) (int, error) {
	const betweenLooks = 256 << 10
	if size := int64(len(data)); size > s.allowed {
		if err := CheckScratch(System, s.dir, size+betweenLooks); err != nil {
			return 0, err
		}
		s.allowed = size + betweenLooks
	}
	s.allowed -= int64(len(data))
	err := OnScratch(func() error {
		_, err := s.file.Write(data) // if the caller has given up, it does not matter what this finds in data
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// scratchWatch belongs to the process, since temporary files are always on the real disk.
var scratchWatch Watch

// OnScratch makes a call that writes a temporary file, as Watch.Await does.
func OnScratch(call func() error) error {
	return scratchWatch.Await(func() error { return scratchWatch.Call(call) })
}

// CloseScratch closes a file without a name, which frees its blocks, and so would wait for a disk that hangs.
func CloseScratch(file *os.File) {
	scratchWatch.Tidy(func() { _ = scratchWatch.Call(file.Close) })
}
