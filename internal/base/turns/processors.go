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

// processors is how many there were at the last look. Each question to the runtime takes the scheduler's lock, for which
// all goroutines that wake or sleep then wait.
var processors atomic.Int64

// idleProcessors is how many processors have nothing to run. It is negative if goroutines wait for one.
// The goroutines of a task end their turns together. While one asks, the others take the last answer, and do not queue.
func idleProcessors() int {
	if !looking.CompareAndSwap(false, true) {
		return int(lastIdle.Load())
	}
	defer looking.Store(false)
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	all := runtime.GOMAXPROCS(0)
	processors.Store(int64(all))
	idle := all - int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) //nolint:gosec // few
	lastIdle.Store(int64(idle))
	return idle
}

var (
	looking  atomic.Bool
	lastIdle atomic.Int64
)

// nextLook is when hasBacklog may ask the runtime again.
var nextLook atomic.Int64

// hasBacklog reports whether more goroutines wait to run than there are processors. Most calls do not look.
func hasBacklog() bool {
	due, at := nextLook.Load(), int64(now())
	if at < due || !nextLook.CompareAndSwap(due, at+int64(pollInterval)) {
		return false
	}
	idle := int64(idleProcessors())
	if idle > 1 { // the more there are, the longer it takes to fill them
		nextLook.Store(at + min(idle*int64(pollInterval), int64(mostQuantum)))
	}
	return idle < -processors.Load()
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
