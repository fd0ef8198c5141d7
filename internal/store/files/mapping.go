package files

import (
	"fmt"
	"os"
	"runtime/debug"
	"unsafe"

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
		return f.FillAround(f.mapped, 0)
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

// FaultError is an ErrCorrupt that says where mapped memory could not be read.
type FaultError struct{ addr uintptr }

func (e *FaultError) Error() string {
	return fmt.Sprintf("%v: a mapped file is unreadable", ErrCorrupt)
}
func (e *FaultError) Unwrap() error { return ErrCorrupt }

// Blank puts zeros in place of the page of a fault, and reports whether that is one of this file's. The file's own
// checksums then find the damage, as they do wrong bytes.
func (f *File) Blank(fault *FaultError) bool {
	offset := fault.addr - uintptr(unsafe.Pointer(unsafe.SliceData(f.mapped)))
	if offset >= uintptr(len(f.mapped)) {
		return false
	}
	size := uintptr(os.Getpagesize())
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&f.mapped[offset-offset%size]), size, unix.PROT_READ,
		unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil
}

// CatchFaults runs read, and turns a fault in mapped memory (a failing disk, a truncated file) into a *FaultError.
func CatchFaults(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = &FaultError{addr: cause.Addr()}
		default:
			panic(cause)
		}
	}()
	return read()
}
