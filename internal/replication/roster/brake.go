package roster

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Writers that outrun most relays would make their regions stale. So a voter holds back the confirmation of each write,
// in proportion to its bytes and to how far those relays are behind. A small write hardly notices, no write waits for
// over longestPause, and none is refused.
const (
	// The brake engages once the relays lack a write that is freeLag old, which leaves time for a report to reach the
	// leader and for its bulletin. It lets go when it has not been needed for releaseAfter.
	freeLag      = 3 * time.Second
	releaseAfter = 10 * time.Second
	// Meanwhile the relays may lack what they take in freeLag, and at least freeBytes.
	freeBytes = 1 << 20
	// For each further second that they need, up to mostExcess, a write of bytesPerSecond waits a second.
	bytesPerSecond = 256 << 10
	mostExcess     = 8 * time.Second
	longestPause   = time.Second
	// Writes within mergeWithin are counted as one, and maxLacked bounds those.
	mergeWithin = 100 * time.Millisecond
	maxLacked   = 1024
)

// Taken returns the position that at least half of the relays have stored, or zero if no writer should wait for them. A
// relay counts only while it is ready and makes progress, since waiting would not help any other.
func (t *Tracker) Taken(now time.Duration) reflog.Position {
	var stored []reflog.Position
	for _, last := range t.latest {
		if last.Status.Role != status.Relay || last.Leaving || now-last.at >= protocol.Silence {
			continue
		}
		if last.Status.State != status.Ready || now-last.storedAt >= protocol.Silence {
			stored = append(stored, unhindered)
		} else {
			stored = append(stored, last.Stored)
		}
	}
	slices.Sort(stored)
	if len(stored) == 0 || stored[len(stored)/2] == unhindered {
		return 0
	}
	return stored[len(stored)/2]
}

const unhindered = ^reflog.Position(0)

// Brake slows the writers of one voter. The zero Brake is ready, and it is safe for concurrent use.
type Brake struct {
	mu sync.Mutex
	// lacked has the writes that the relays had yet to take, oldest first, and bytes is their sum.
	lacked []written
	bytes  int64
	// takenLately is about the bytes that they took in the freeLag before countedAt.
	takenLately         float64
	countedAt, neededAt time.Time
}

type written struct {
	position reflog.Position
	bytes    int64
	at       time.Time
}

// Pause counts a write that has landed, and returns how long its writer should wait. taken is the leader's latest Taken.
func (b *Brake) Pause(now time.Time, position reflog.Position, bytes int64, taken reflog.Position) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.takenLately *= math.Exp(-float64(now.Sub(b.countedAt)) / float64(freeLag))
	for b.countedAt = now; len(b.lacked) > 0 && b.lacked[0].position <= taken; {
		b.takenLately += float64(b.lacked[0].bytes)
		b.lacked, b.bytes = b.lacked[1:], b.bytes-b.lacked[0].bytes
	}
	if n := len(b.lacked); n == 0 || n < maxLacked && now.Sub(b.lacked[n-1].at) >= mergeWithin {
		b.lacked = append(b.lacked, written{at: now})
	}
	latest := &b.lacked[len(b.lacked)-1]
	latest.position, latest.bytes, b.bytes = max(latest.position, position), latest.bytes+bytes, b.bytes+bytes
	// The age of the oldest write alone would tell too late: a fast writer can queue a minute's worth in a second.
	engaged := now.Sub(b.lacked[0].at) > freeLag || now.Sub(b.neededAt) < releaseAfter
	excess := min(float64(freeLag)*(float64(b.bytes)/max(b.takenLately, freeBytes)-1), float64(mostExcess))
	if taken == 0 || !engaged || excess <= 0 {
		return 0
	}
	b.neededAt = now
	return time.Duration(min(excess*float64(bytes)/bytesPerSecond, float64(longestPause)))
}
