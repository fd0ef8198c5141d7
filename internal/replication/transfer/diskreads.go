package transfer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

// diskReader reads the chunks of one request, and shows how long the present read has taken. A disk that hangs gives no
// error, and the callers just turn elsewhere, so nothing else would show it.
type diskReader struct {
	view   *store.View
	opened time.Time
	// readingSince counts from opened, and is negative between reads.
	readingSince atomic.Int64
}

// diskReaders is a set of those that are open.
type diskReaders struct{ open sync.Map }

func (rs *diskReaders) begin(view *store.View) (_ *diskReader, end func()) {
	r := &diskReader{view: view, opened: time.Now()}
	r.readingSince.Store(-1)
	rs.open.Store(r, nil)
	return r, func() { rs.open.Delete(r) }
}

func (r *diskReader) peekInto(addr chunk.Addr, buf []byte) (chunk.Packed, error) {
	r.readingSince.Store(int64(time.Since(r.opened)))
	defer r.readingSince.Store(-1)
	return r.view.PeekInto(addr, buf)
}

// LongestDiskRead is the longest time for which a caller has been waiting for this node's disk to give one chunk.
func (x *Exchange) LongestDiskRead() (longest time.Duration) {
	for key := range x.diskReaders.open.Range {
		r := key.(*diskReader)
		if since := r.readingSince.Load(); since >= 0 {
			longest = max(longest, time.Since(r.opened)-time.Duration(since))
		}
	}
	return longest
}
