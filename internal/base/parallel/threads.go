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

// confineTo keeps the calling thread on one core until free is called.
func confineTo(core int) (free func()) {
	var only unix.CPUSet
	only.Set(core)
	allowed := affinity(mainThread)
	if !allowed.IsSet(core) || unix.Gettid() == mainThread || unix.SchedSetaffinity(0, &only) != nil {
		return func() {}
	}
	return func() { _ = unix.SchedSetaffinity(0, new(affinity(mainThread))) }
}

// alarm wakes one thread through the kernel alone. A channel would first wake another, to hand it a processor.
type alarm struct{ rung atomic.Uint32 }

// These are FUTEX_WAIT and FUTEX_WAKE, within one process.
const futexWait, futexWake = 128, 129

func (a *alarm) ring() {
	a.rung.Store(1)
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&a.rung)), futexWake, 1, 0, 0, 0)
}

// await returns once for each ring.
func (a *alarm) await() {
	for a.rung.Swap(0) == 0 {
		a.sleep()
	}
}

// sleep gives up the thread's processor at once. An ordinary system call may keep it from all others for 10 ms.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (a *alarm) sleep() {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&a.rung)), futexWait, 0, 0, 0, 0)
	exitsyscall()
}

// The runtime keeps these two for other packages: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

type coreSet = unix.CPUSet

//go:nosplit
//go:norace
//go:nocheckptr
func (a *alarm) sleepAt(home, all *coreSet) {
	entersyscallblock()
	thread, _, _ := syscall.RawSyscall6(unix.SYS_GETTID, 0, 0, 0, 0, 0, 0)
	if int(thread) != mainThread {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(*home), uintptr(unsafe.Pointer(home)), 0, 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&a.rung)), futexWait, 0, 0, 0, 0)
	_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_GETAFFINITY, uintptr(mainThread), unsafe.Sizeof(*all), uintptr(unsafe.Pointer(all)), 0, 0, 0)
	_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(*all), uintptr(unsafe.Pointer(all)), 0, 0, 0)
	exitsyscall()
}
