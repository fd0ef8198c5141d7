package bulk

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	// step is how often a busy link's limit is renewed. A segment takes no longer, so that it is no queue by itself.
	step = 2 * time.Millisecond
	// The smallest segment fits one packet, and the largest fills one TLS record.
	minSegment = 1400
	maxSegment = 16<<10 - 5

	// The lanes' sockets hold about one round trip of unsent data. With less, a lane that is resending a lost packet
	// would stop the others. With more, a new frame or a change of plan would wait for no gain.
	minUnsent = 16 << 10
	maxUnsent = 1 << 20
)

// pacer holds a link's one sender to its credit and to the governor's limit. It does not use the kernel's pacing,
// since BBR would take that for the rate of the link, and be slow to exceed it later.
type pacer struct {
	lanes   []*peer.Conn
	limiter *rate.Limiter
	// acknowledged wakes a sender that waits for credit.
	acknowledged chan struct{}

	mu       sync.Mutex
	governor governor
	credit   credit
	last     reading
	// held says that the limit has made the sender wait since the last reading.
	held bool
}

func newPacer(lanes []*peer.Conn) *pacer {
	return &pacer{
		lanes: lanes, limiter: rate.NewLimiter(rate.Inf, maxSegment), acknowledged: make(chan struct{}, 1),
		governor: governor{queue: leastQueue}, credit: credit{size: firstCredit},
	}
}

// await waits until the next segment may go, and returns its size, which is at most wanted.
func (p *pacer) await(ctx context.Context, wanted int) (int, error) {
	for {
		if size, granted := p.grant(wanted); granted {
			return size, p.limiter.WaitN(ctx, size)
		}
		select {
		case <-p.acknowledged:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (p *pacer) grant(wanted int) (size int, granted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.credit.left() <= 0 {
		return 0, false
	}
	now := time.Now()
	if now.Sub(p.last.at) >= step {
		p.renew()
	}
	size = min(wanted, maxSegment, max(minSegment, min(p.limiter.Burst()/2, p.credit.size/len(p.lanes))))
	p.held = p.held || p.limiter.TokensAt(now) < float64(size)
	p.credit.spend(now, size+segmentOverhead)
	return size, true
}

func (p *pacer) renew() {
	r, err := read(p.lanes)
	if err != nil {
		return // streams that are not sockets have only their credit
	}
	r.backlog = r.backlog || p.held
	p.last, p.held = r, false
	limit := p.governor.limit(r)
	p.limiter.SetLimit(rate.Limit(limit))
	p.limiter.SetBurst(2 * max(minSegment, int(limit*step.Seconds()))) // a sender that overslept may make up for it
	perLane := int(p.governor.best*r.trip.Seconds()) / len(p.lanes)
	for _, lane := range p.lanes {
		limitUnsent(lane, min(max(perLane, minUnsent), maxUnsent))
	}
}

// acknowledge says that the caller has read total bytes.
func (p *pacer) acknowledge(total uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit.acknowledge(time.Now(), total, p.last.trip, p.governor.queue)
	select {
	case p.acknowledged <- struct{}{}:
	default:
	}
}

func (p *pacer) allowQueue(queue time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.governor.queue = queue
}
