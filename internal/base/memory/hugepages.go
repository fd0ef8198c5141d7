package memory

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A busy voter's heap grows by a megabyte for each changeset until its cache is full, and each small page of that is a
// fault. Many kernels give huge pages only where they are asked for, and Go does not ask. journal/the-origins-cpu.md has
// the measurements.

const (
	// smallHeap keeps its small pages and has no runway, so that a quiet node stays as small as it was.
	smallHeap = 256 << 20
	// Huge pages end at mostHuge, or at half of the limit.
	mostHuge = 4 << 30
	// A piece that begins in used memory is cleared whole, so they are small.
	pieceSize = 16 << 20
)

// PrepareGrowth asks for huge pages where the heap will grow, and keeps a runway ahead of it. It is called once, after the
// limit has been set and before the node serves.
//
// The runtime counts neither the runway nor what the kernel adds to fill a huge page. Those cannot pass the limit while all
// that the runtime has mapped is far within it, so both end for good before then.
func PrepareGrowth(ctx context.Context) {
	extent := min(ReadHeap().Limit/2, mostHuge)
	if extent <= smallHeap || !mayMap(2*extent) {
		return
	}
	ahead := runway{first: readFootprint().mappedHeap + smallHeap}
	ahead.pieces = mapAhead(extent)[smallHeap/pieceSize:]
	debug.FreeOSMemory() // so that the runtime knows these pages to be absent
	var huge []uintptr
	if hugePagesNeedAdvice() {
		huge = ahead.pieces
	}
	adviseAll(huge, unix.MADV_HUGEPAGE)
	go func() {
		for now := readFootprint(); now.mapped < now.limit/4*3 && parallel.Sleep(ctx, runwayPause); {
			now = readFootprint()
			ahead.follow(now)
		}
		adviseAll(huge, unix.MADV_NOHUGEPAGE)
	}()
}

// mapAhead makes the runtime map the next extent bytes of its heap, since mapping would drop any earlier advice. Nothing
// is written there. The runtime never unmaps its heap, and fills it from the lowest address.
func mapAhead(extent int64) (addresses []uintptr) {
	// A collection that ended while they are off would take the heap for vast, and enlarge its metadata. GC may return just
	// before its own has ended, but the world cannot be stopped until then.
	runtime.GC()
	runtime.ReadMemStats(new(runtime.MemStats))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	pieces := make([][]byte, extent/pieceSize)
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		addresses = append(addresses, uintptr(unsafe.Pointer(&pieces[i][0]))) //nolint:gosec // only the kernel gets it
	}
	runtime.KeepAlive(pieces)
	return addresses
}

func adviseAll(pieces []uintptr, advice uintptr) {
	for _, address := range pieces {
		advise(address, pieceSize, advice)
	}
}

func advise(address, size, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, advice) // a refusal costs only speed
}

func hugePagesNeedAdvice() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(mode, []byte("[madvise]"))
}

// mayMap reports whether so many untouched bytes are free of charge. The runtime ends the process if it is refused them.
func mayMap(size int64) bool {
	const strict = "2"
	if mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory"); err != nil || bytes.HasPrefix(mode, []byte(strict)) {
		return false
	}
	trial, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(trial) == nil
}
