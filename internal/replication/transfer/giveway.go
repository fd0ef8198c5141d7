package transfer

import (
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A full line is shared out by connection, and a region has many for bulk. So the log may get too little even for its
// entries, and no sender can see that. While its entries are late, a follower therefore reads no more bulk from afar than
// it gets of the log. The senders' credit then shrinks.

const (
	// One segment is read after givingWayFor in any case, so that no source seems silent.
	givingWayFor = 200 * time.Millisecond
	// maxAllowance bounds what bulk can save up.
	maxAllowance = 1 << 20
)

// rightOfWay shares a line between the log and bulk.
type rightOfWay struct {
	mu        sync.Mutex
	logIsLate bool
	// near are the sources whose bulk does not cross the line.
	near []string
	// allowance is the bytes of the log, less those of bulk, since the log became late.
	allowance int64
	logBytes  uint64
}

// GiveWay says whether the log is late, how many bytes it has brought in all, and which sources are near.
func (x *Exchange) GiveWay(logIsLate bool, logBytes uint64, near []string) {
	r := &x.rightOfWay
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.allowance = min(r.allowance+int64(logBytes-r.logBytes), maxAllowance); !logIsLate {
		r.allowance = 0
	}
	r.logIsLate, r.logBytes, r.near = logIsLate, logBytes, near
}

// admits reports whether a source that has just sent size bytes may go on at once.
func (r *rightOfWay) admits(address string, size int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.logIsLate || slices.Contains(r.near, address) {
		return true
	}
	admitted := r.allowance >= int64(size)
	r.allowance = max(r.allowance-int64(size), 0)
	return admitted
}

func (s *session) giveWay(size int) {
	if !s.toSibling && !s.x.rightOfWay.admits(s.address, size) {
		parallel.Sleep(s.life, givingWayFor)
	}
}
