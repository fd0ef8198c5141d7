package memory

import (
	"fmt"
	"math"
	"os"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// The first write to a huge page takes 4 ms where a virtual machine's host must supply it, and a big edit grows the heap by
// several. So the pages that the heap will take next are made resident beforehand, while nobody waits for them.
// journal/pages-ahead-of-the-heap.md has the measurements.

const (
	// One core can get about runwayLength of such pages in a runwayPause.
	runwayLength, runwayPause = 32 << 20, 50 * time.Millisecond
	// The runtime gives back no page that it has not used, so a heap that shrinks leaves its runway behind. mostUncounted
	// bounds all such pages.
	mostUncounted = 2 * runwayLength
	hugePage      = 2 << 20
)

// runway is the resident pages beyond those that the heap holds. The runtime fills the heap from its lowest address, so its
// size says about where it ends. A wrong guess changes no byte, and costs a fault or some memory.
type runway struct {
	// pieces are the addresses of the heap from the offset first on.
	pieces []uintptr
	first  int64
	// heap is what the heap held when it was last seen. The pieces have been made resident from there up to the offset end.
	heap, end int64
}

// follow does nothing unless the heap has grown.
func (r *runway) follow(now footprint) {
	before := r.heap
	if r.heap = now.heldHeap; r.heap < before {
		r.end = 0
	}
	if r.heap <= before {
		return
	}
	r.end = max(r.end, (r.heap-r.first)/hugePage*hugePage)
	goal := min(r.heap-r.first+runwayLength, int64(len(r.pieces))*pieceSize)
	// One page at a time, since the process can map nothing meanwhile.
	for ; r.end < goal && privateBytes()-now.held < mostUncounted; r.end += hugePage {
		advise(r.pieces[r.end/pieceSize]+uintptr(r.end%pieceSize), hugePage, unix.MADV_POPULATE_WRITE)
	}
}

// footprint is the bytes that the runtime has mapped, and those of them that it has not given back: in all, and for its heap.
type footprint struct{ mapped, held, mappedHeap, heldHeap, limit int64 }

func readFootprint() (f footprint) {
	const heap = "/memory/classes/heap/"
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: heap + "released:bytes"},
		{Name: heap + "objects:bytes"}, {Name: heap + "unused:bytes"}, {Name: heap + "free:bytes"}, {Name: heap + "stacks:bytes"},
	}
	metrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	f.limit, f.mapped, f.heldHeap = bytes(0), bytes(1), bytes(3)+bytes(4)+bytes(5)+bytes(6)
	f.held, f.mappedHeap = f.mapped-bytes(2), f.heldHeap+bytes(2)
	return f
}

// privateBytes is the resident memory that no file backs. It is vast if the kernel does not tell.
func privateBytes() int64 {
	var size, resident, shared int64
	text, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(text), &size, &resident, &shared); err != nil {
		return math.MaxInt64
	}
	return (resident - shared) * int64(os.Getpagesize())
}
