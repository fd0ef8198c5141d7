package turns

import (
	"encoding/binary"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// idleProcessors is how many processors have nothing to run. It is negative if goroutines wait for one.
func idleProcessors() int {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	return runtime.GOMAXPROCS(0) - int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) //nolint:gosec // few
}

// nextLook is when hasBacklog may ask the runtime again, which takes the scheduler's lock.
var nextLook atomic.Int64

// hasBacklog reports whether more goroutines wait to run than there are processors. Most calls do not look.
func hasBacklog() bool {
	due, at := nextLook.Load(), int64(now())
	return at >= due && nextLook.CompareAndSwap(due, at+int64(pollInterval)) &&
		idleProcessors() < -runtime.GOMAXPROCS(0)
}

// bell is an eventfd that the runtime's poller watches. The zero bell is that of a process that could open none.
type bell struct{ file syscall.RawConn }

func openBell() bell {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return bell{}
	}
	file, _ := os.NewFile(uintptr(fd), "turns").SyscallConn() // fails only for a nil file
	return bell{file}
}

// awaitIdleness returns once some processor has run out of goroutines, has polled the network, and has run those that
// the network woke. It rings the bell and waits to hear it, which only such a poll can tell.
func (b bell) awaitIdleness() {
	if rung := false; b.file != nil {
		_ = b.file.Read(func(fd uintptr) (done bool) {
			if rung {
				return true
			}
			// Each write is an edge for the poller, and the count of 64 bits never fills, so it need not be read.
			_, err := unix.Write(int(fd), binary.NativeEndian.AppendUint64(nil, 1))
			rung = true
			return err != nil
		})
	}
	runtime.Gosched()
}
