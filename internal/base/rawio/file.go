package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCached fills p from a file if the page cache has all of it. It never waits for the disk.
// If it returns false, for whatever reason, read in the ordinary way.
func ReadCached(fd uintptr, p []byte, offset int64) bool {
	if len(p) == 0 || len(p) > small {
		return false
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(p)
}
