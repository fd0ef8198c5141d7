package files

import (
	"fmt"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/disk"
)

// Map makes the first size bytes of a finished file available through Mapped.
func (f *File) Map(size int64) error {
	if actual, err := f.Size(); err != nil {
		return err
	} else if actual < size {
		return f.Damaged("it has %d bytes of %d", actual, size)
	}
	if f.handle.Fd() == disk.NoDescriptor {
		f.mapped = make([]byte, size)
		return f.Fill(f.mapped, 0)
	}
	mapped, err := unix.Mmap(int(f.handle.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", f, err)
	}
	f.mapped = mapped
	if f.Kind == Index {
		return unix.Madvise(mapped, unix.MADV_RANDOM)
	}
	return nil
}

// Mapped returns the file's bytes. Touch them only under CatchFaults.
func (f *File) Mapped() []byte { return f.mapped }

// StartReading hints that the mapped page at offset is about to be touched. It does not wait for the disk.
func (f *File) StartReading(offset int64) {
	if f.handle.Fd() != disk.NoDescriptor {
		page := offset - offset%int64(os.Getpagesize())
		_ = unix.Madvise(f.mapped[page:offset+1], unix.MADV_WILLNEED)
	}
}

func (f *File) unmap() {
	if f.mapped != nil && f.handle.Fd() != disk.NoDescriptor {
		_ = unix.Munmap(f.mapped)
	}
}

// CatchFaults runs read, and turns a fault in mapped memory (a failing disk, a truncated file) into an error.
func CatchFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("%w: a mapped file is unreadable", ErrCorrupt)
		default:
			panic(cause)
		}
	}()
	return read()
}
