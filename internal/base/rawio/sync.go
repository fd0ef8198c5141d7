package rawio

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"
)

// Sync is fsync, during which other goroutines run at once. An ordinary system call keeps its processor until the
// runtime's monitor thread notices, which takes up to milliseconds. A process with one answers nothing meanwhile.
func Sync(fd uintptr) error { return syncBy("fsync", syscall.SYS_FSYNC, fd, 0) }

// SyncData is Sync for fdatasync.
func SyncData(fd uintptr) error { return syncBy("fdatasync", syscall.SYS_FDATASYNC, fd, 0) }

// WriteBack waits for a file's writes that are on their way to the disk, and sends the others off. It makes nothing durable.
func WriteBack(fd uintptr) error {
	return syncBy("sync_file_range", syscall.SYS_SYNC_FILE_RANGE, fd, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}

func syncBy(name string, call, fd, flags uintptr) error {
	for {
		switch errno := blockingCall(call, fd, flags); errno {
		case 0:
			return nil
		case syscall.EINTR:
		default:
			return os.NewSyscallError(name, errno)
		}
	}
}

// blockingCall must not grow the stack while it has no processor.
//
//go:nosplit
//go:norace
func blockingCall(call, fd, flags uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(call, fd, 0, 0, flags, 0, 0)
	exitsyscall()
	return errno
}

// The runtime promises to keep these two as they are: go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
