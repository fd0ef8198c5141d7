package parallel

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Where a sandbox refuses the calls about cores, there is no crew, or its threads sleep wherever they are.

// mainThread is never confined. So it has the cores that an operator or a container has given the process, as they change.
var mainThread = os.Getpid()

// affinity is empty if it is not known.
func affinity(thread int) (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(thread, &cores)
	return cores
}

func allowedCores() (cores []int) {
	allowed := affinity(mainThread)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func presentCore() int {
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	return int(core)
}

// bed is where one goroutine sleeps, to be woken on a certain core and through the kernel alone. A channel would first wake
// another thread, to hand it a processor.
type bed struct {
	core int
	rung atomic.Uint32
	// These are here since sleep has next to no stack.
	only, allowed unix.CPUSet
}

// These are FUTEX_WAIT and FUTEX_WAKE, within one process.
const futexWait, futexWake = 128, 129

func (b *bed) ring() {
	b.rung.Store(1)
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rung)), futexWake, 1, 0, 0, 0)
}

// await returns once for each ring.
func (b *bed) await() {
	for b.rung.Swap(0) == 0 {
		b.only.Set(b.core)
		b.allowed = affinity(mainThread)
		b.sleep(b.allowed.IsSet(b.core))
	}
}

// sleep first gives up the thread's processor. An ordinary system call may keep it from all others for 10 ms, and so may
// a move to a core that is busy. Until it asks for a processor again the goroutine keeps its thread, and the runtime runs
// nothing else there. So it needs no LockOSThread, which would make each later wait cost two wakes.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (b *bed) sleep(mayMove bool) {
	const size = unsafe.Sizeof(b.only)
	entersyscallblock()
	thread, _, _ := syscall.RawSyscall6(unix.SYS_GETTID, 0, 0, 0, 0, 0, 0)
	moves := mayMove && int(thread) != mainThread
	if moves {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETAFFINITY, 0, size, uintptr(unsafe.Pointer(&b.only)), 0, 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rung)), futexWait, 0, 0, 0, 0)
	if moves {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_GETAFFINITY, uintptr(mainThread), size, uintptr(unsafe.Pointer(&b.allowed)), 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETAFFINITY, 0, size, uintptr(unsafe.Pointer(&b.allowed)), 0, 0, 0)
	}
	exitsyscall()
}

// The runtime keeps these two for other packages: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
