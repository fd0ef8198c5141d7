package rawio

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Uptime reads the boot clock. Unlike Go's monotonic clock it counts the time for which the machine was suspended.
func Uptime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// Slewed is how far time services have moved the wall clock since the boot by changing its rate. That moves the boot clock
// alike, but not the raw one. Neither clock that is read here counts a suspend or a step.
func Slewed() time.Duration {
	for { // a pause between the two would look like a slew
		raw, steered := readClock(unix.CLOCK_MONOTONIC_RAW), readClock(unix.CLOCK_MONOTONIC)
		if readClock(unix.CLOCK_MONOTONIC_RAW)-raw < time.Millisecond {
			return steered - raw
		}
	}
}

func readClock(id uintptr) time.Duration {
	var now unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(fmt.Sprintf("read clock %d: %v", id, errno))
	}
	return time.Duration(now.Nano())
}
