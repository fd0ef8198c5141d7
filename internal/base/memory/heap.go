// Package memory keeps a node's clients, over all connections and protocols, within the runtime's memory limit. Go
// does not recover from a failed allocation, so whatever a client can make large asks here before it is allocated.
//
// The limit and the heap belong to the process, and so does the state of this package.
package memory

import (
	"errors"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// Large is the size from which memory is asked for. Each connection may have a little less without asking.
const Large = 128 << 10

// ErrShort refuses a client's request for lack of memory.
var ErrShort = errors.New("the node is near its memory_limit")

// Heap is the last collection's finding.
type Heap struct {
	Live, Limit int64
	Cycle       uint64
	// Allocated is the present size of the heap, with its garbage. No more than this can be live.
	Allocated int64
}

// ReadHeap is cheap enough for each statement, but not for each row.
func ReadHeap() Heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	return Heap{
		Live: int64(samples[0].Value.Uint64()), Limit: int64(samples[1].Value.Uint64()),
		Cycle: samples[2].Value.Uint64(), Allocated: int64(samples[3].Value.Uint64()),
	}
}

// Limit is that of ReadHeap, and much cheaper.
func Limit() int64 { return debug.SetMemoryLimit(-1) }

// Room leaves a third of the limit for garbage, and for what is allocated until a statement has stopped.
func (h Heap) Room() int64 { return h.Limit/3*2 - h.Live }

// Check fails if a request that takes size more bytes would leave the heap without Room.
func Check(size int64) error {
	if size < Large {
		return nil
	}
	return require(func(h Heap) bool { return size <= h.Room() })
}

// CheckKeeping comes before a connection adds to what it keeps between requests, which would then be total bytes.
// Stopping requests frees none of that, so it is refused earlier than they are.
func CheckKeeping(total int64) error {
	if total < Large {
		return nil
	}
	// The runtime may not collect again before the heap is at its limit, so what was kept since is looked for earlier.
	if h := ReadHeap(); h.Allocated > h.Limit/12*7 {
		collect(h)
	}
	return require(func(h Heap) bool { return h.Live <= h.Limit/2 })
}

// reserved is the sum of the estimates of the work that Reserve has let begin.
var reserved atomic.Int64

// Reserve comes before work that allocates about size bytes and cannot be stopped, such as parsing. Unless it fails,
// release must follow the work.
func Reserve(size int64) (release func(), _ error) {
	if size < Large {
		return func() {}, nil
	}
	all := reserved.Add(size)
	release = func() { reserved.Add(-size) }
	if err := require(func(h Heap) bool { return all <= h.Limit-h.Live }); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func require(fits func(Heap) bool) error {
	found := ReadHeap()
	if fits(found) {
		return nil
	}
	collect(found) // an idle node's last collection may be long past
	if fits(ReadHeap()) {
		return nil
	}
	return ErrShort
}

// collecting lets many requests that wait at once share a collection.
var collecting sync.Mutex

// collect returns once a whole collection has run since a finding. The next may have begun before it, but not the one
// after that.
func collect(since Heap) {
	collecting.Lock()
	defer collecting.Unlock()
	if ReadHeap().Cycle < since.Cycle+2 {
		runtime.GC()
	}
}
