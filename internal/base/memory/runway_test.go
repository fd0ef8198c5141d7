// The race detector makes its shadow of every allocation resident, touched or not.
//go:build !race

package memory

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	must "github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mapOutsideTheHeap(t *testing.T, size int) []byte {
	t.Helper()
	mapped, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	must.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(mapped)) })
	if !mayMap(2*mostHuge) || unix.Madvise(mapped[:os.Getpagesize()], unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this kernel makes no pages ahead")
	}
	return mapped
}

func TestAGrowingHeapFindsItsNextPagesResident(t *testing.T) {
	if mapOutsideTheHeap(t, hugePage); !hasFreshHeap(t) {
		return
	}
	debug.SetMemoryLimit(4 << 30)
	PrepareGrowth(t.Context())
	debug.SetGCPercent(-1)
	const size, piece = 320 << 20, 1 << 20
	var kept [][]byte
	for range size / piece {
		kept = append(kept, bytes.Repeat([]byte{1}, piece))
	}
	for deadline := time.Now().Add(time.Minute); privateBytes() < readFootprint().held+runwayLength/2; {
		must.True(t, time.Now().Before(deadline), "there is no runway")
		time.Sleep(runwayPause)
	}
	// Fresh memory is not written when it is allocated.
	next, resident := make([]byte, 8*piece), make([]byte, 8*piece/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&next[0]))&^uintptr(os.Getpagesize()-1), uintptr(len(next)), uintptr(unsafe.Pointer(&resident[0])))
	must.Zero(t, errno)
	assert.Zero(t, bytes.Count(resident, []byte{0}), "pages that are absent")
	runtime.KeepAlive(kept)
}

func TestAShrinkingHeapLeavesFewRunwaysBehindAndNoByteChanges(t *testing.T) {
	const size = 1 << 30
	heap := mapOutsideTheHeap(t, size)
	if !hasFreshHeap(t) {
		return
	}
	var r runway
	for at := 0; at < size; at += pieceSize {
		r.pieces = append(r.pieces, uintptr(unsafe.Pointer(&heap[at])))
	}
	const inUse = size - runwayLength
	heap[inUse] = 7
	before := privateBytes()
	for held := int64(inUse); held > runwayLength; held -= runwayLength {
		r.follow(footprint{held: before, heldHeap: held - 1})
		r.follow(footprint{held: before, heldHeap: held})
	}
	assert.InDelta(t, mostUncounted, privateBytes()-before, 4*hugePage)
	assert.EqualValues(t, 7, heap[inUse])
}
