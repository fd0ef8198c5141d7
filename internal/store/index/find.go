package index

import (
	"bytes"
	"runtime"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Trust says whether a look-up verifies the buckets that it reads.
type Trust bool

const (
	// Quick never finds an absent chunk, but damage can make it miss one, or give a wrong location or flags.
	Quick Trust = false
	// Checked is right, or fails.
	Checked Trust = true
)

// Find returns the entry of addr from the newest run that has it. If sweep is not nil, entries that it leaves unmarked
// count as absent.
func Find(runs []*Run, sweep *Marks, addr chunk.Addr, trust Trust) (entry Entry, found bool, err error) {
	err = despiteFaults(runs, func() error {
		for _, run := range slices.Backward(runs) {
			encoded, slot, err := run.findAlone(&addr, trust)
			if err != nil {
				return err
			}
			if encoded != nil && !sweep.omits(run, slot) {
				entry, found = DecodeEntry(encoded), true
				break
			}
		}
		return nil
	})
	return entry, found, err
}

// stride is how many look-ups are prefetched together. Their memory must still be in the cache when they run.
const stride = 128

// Unfound is a Quick Find of many addresses. It cuts addrs down, in place, to those that it does not find.
func Unfound(runs []*Run, sweep *Marks, addrs []chunk.Addr) ([]chunk.Addr, error) {
	var done, i, kept int
	err := despiteFaults(runs, func() error {
		// The oldest runs are the biggest, and leave the least to look for in the others.
		for ; done < len(runs); done, i, kept = done+1, 0, 0 {
			for run := runs[done]; i < len(addrs); i++ {
				if i%stride == 0 {
					run.prefetch(addrs[i:min(i+stride, len(addrs))])
				}
				if encoded, slot, _ := run.find(&addrs[i], Quick); encoded == nil || sweep.omits(run, slot) {
					addrs[kept] = addrs[i]
					kept++
				}
			}
			addrs = addrs[:kept]
		}
		return nil
	})
	return addrs, err
}

// diskRead tells a read from the disk from reads from memory: a page takes longer than this, and a step of prefetch
// less.
const diskRead = 50 * time.Microsecond

// prefetch touches the memory that look-ups of addrs will read. No load here waits for another, so the misses overlap.
func (r *Run) prefetch(addrs []chunk.Addr) {
	var offsets [stride]int64
	var tags [stride]byte
	for some := range slices.Chunk(addrs, stride) {
		if r.FilterBlocks > 0 {
			for i := range some {
				offsets[i] = r.blockOffset(homeOf(&some[i], r.FilterBlocks))
			}
			r.touch(offsets[:len(some)])
		}
		passed := 0
		for i := range some {
			if r.mayHave(&some[i], Quick) {
				offsets[passed], tags[passed] = offsetOf(homeOf(&some[i], r.Homes)), some[i][chunk.AddrSize-1]
				passed++
			}
		}
		r.touch(offsets[:passed])
		var touched byte
		for i, offset := range offsets[:passed] {
			bucket := r.File.Mapped()[offset:]
			// If no tag matches, slot is -1 and this touches the header again, which is harmless.
			slot := bytes.IndexByte(bucket[tagsAt:tagsAt+bucketSlots], tags[i])
			touched += bucket[entriesAt+slot*EntrySize]
		}
		runtime.KeepAlive(touched)
	}
}

// touch loads a byte at each offset of the run's file. Page faults do not overlap as misses do. So the loads go in
// growing steps, and once a step has had to wait for the disk, all remaining pages are requested together.
func (r *Run) touch(offsets []int64) {
	content := r.File.Mapped()
	var touched byte
	for done, step := 0, 2; done < len(offsets); step *= 4 {
		began := time.Now()
		for end := min(done+step, len(offsets)); done < end; done++ {
			touched += content[offsets[done]]
		}
		if time.Since(began) >= diskRead {
			for ; done < len(offsets); done++ {
				r.File.StartReading(offsets[done])
			}
		}
	}
	runtime.KeepAlive(touched)
}
