package index

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A page fault keeps one of Go's processors until the disk answers, and holds up the runtime's own pauses too. A system
// call gives the processor to other work, but costs more than a look-up in memory. So a run is read through its mapping
// until a look-up has to wait for the disk, and then has its pages fetched by system calls while that goes on.

// coldLookUps is how many look-ups in a row must do without the disk for a run to count as warm again.
const coldLookUps = 256

// clockStart lets a look-up read only the monotonic clock.
var clockStart = time.Now()

// findAlone is find for a look-up that no prefetch has preceded.
func (r *Run) findAlone(addr *chunk.Addr, trust Trust) (entry []byte, slot uint, err error) {
	cold := r.cold.Load() > 0 && r.cold.Add(-1) >= 0
	if cold && r.FilterBlocks > 0 {
		r.fetch(r.blockOffset(homeOf(addr, r.FilterBlocks)))
	}
	if !r.mayHave(addr, trust) {
		return nil, 0, nil
	}
	home, began := offsetOf(homeOf(addr, r.Homes)), time.Since(clockStart)
	if cold {
		r.fetch(home)
	}
	entry, slot, err = r.search(addr, trust)
	if time.Since(clockStart)-began >= diskRead {
		r.cold.Store(coldLookUps)
	}
	return entry, slot, err
}

// fetch returns once the page at offset is in memory. A failure shows when the page is touched.
func (r *Run) fetch(offset int64) {
	var one [1]byte
	_ = r.File.Fill(one[:], offset)
}
