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
			encoded, slot, err := run.find(&addr, trust)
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

// Unfound is a Quick Find of many addresses. It cuts addrs down, in place, to those that it does not find.
func Unfound(runs []*Run, sweep *Marks, addrs []chunk.Addr) ([]chunk.Addr, error) {
	// stride is how many look-ups are prefetched together. Their memory must still be in the cache when they run.
	const stride = 128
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
	content := r.File.Mapped()
	var touched byte
	// Page faults do not overlap, however. So the loads go in growing steps, and once a step has had to wait for the
	// disk, all remaining pages are requested together.
	for done, step := 0, 2; done < len(addrs); step *= 4 {
		began := time.Now()
		for end := min(done+step, len(addrs)); done < end; done++ {
			touched += content[offsetOf(homeOf(&addrs[done], r.Homes))]
		}
		if time.Since(began) >= diskRead {
			for ; done < len(addrs); done++ {
				r.File.StartReading(offsetOf(homeOf(&addrs[done], r.Homes)))
			}
		}
	}
	for i := range addrs {
		bucket := content[offsetOf(homeOf(&addrs[i], r.Homes)):]
		// If no tag matches, slot is -1 and this touches the header again, which is harmless.
		slot := bytes.IndexByte(bucket[tagsAt:tagsAt+bucketSlots], addrs[i][chunk.AddrSize-1])
		touched += bucket[entriesAt+slot*EntrySize]
	}
	runtime.KeepAlive(touched)
}
