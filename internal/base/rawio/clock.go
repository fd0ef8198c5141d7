package rawio

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Uptime reads the boot clock. Unlike Go's monotonic clock it counts the time for which the machine was suspended.
func Uptime() time.Duration {
	var now unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(fmt.Sprintf("read the boot clock: %v", errno))
	}
	return time.Duration(now.Nano())
}
