package rawio

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCached fills p from a file if the page cache has all of it. It never waits for the disk.
// If it returns false, for whatever reason, read in the ordinary way.
//
// A miss sets the disk to work, so ReadCached lets the goroutines that are ready run, and then looks once more. Their
// reads thus overlap with this one. An ordinary read would keep its processor until the runtime noticed the wait.
func ReadCached(fd uintptr, p []byte, offset int64) bool {
	if len(p) == 0 || len(p) > small {
		return false
	}
	n, errno := readNow(fd, p, offset)
	if errno == unix.EAGAIN || errno == 0 && n < len(p) {
		runtime.Gosched()
		n, errno = readNow(fd, p, offset)
	}
	return errno == 0 && n == len(p)
}

func readNow(fd uintptr, p []byte, offset int64) (int, unix.Errno) {
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return int(n), errno
}
