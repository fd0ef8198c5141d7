package primary

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A creation with NoTombstoneSince needs one round of the voters without a delete. If it finds none, it asks them for a lull.
// That is only for fairness: the condition stays, so a voter that misses the request harms nothing.

// maxLull bounds a lull, and so the wait of a delete.
const maxLull = 2 * time.Second

// lull is the time until which this voter puts off deletes.
type lull struct {
	mu  sync.Mutex
	end time.Time
}

func (l *lull) begin(length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if end := time.Now().Add(min(length, maxLull)); end.After(l.end) {
		l.end = end
	}
}

func (l *lull) left() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Until(l.end)
}

// HoldDeletes implements repo.Sequencer.
func (g sequencer) HoldDeletes(length time.Duration) {
	g.writer.lull.begin(length)
	postValue(g.links, kindLull, length, g.seat.standing().others()...)
}

// awaitLull holds back a write that deletes a ref. It heeds no later request, so that deletes do not starve in turn. A write
// that needs a lull itself does not wait.
func (wr *writer) awaitLull(ctx context.Context, p *reflog.Proposal) error {
	left := wr.lull.left()
	if left <= 0 {
		return nil
	}
	deletes := func(u reflog.Update) bool { return u.Expect.Exists() && (u.Target.IsZero() || u.Renew) }
	creates := func(u reflog.Update) bool { return !u.Expect.Exists() && !u.Target.IsZero() }
	if p.Scope != reflog.DropDatabase && !slices.ContainsFunc(p.Updates, deletes) ||
		p.NoTombstoneSince != 0 && slices.ContainsFunc(p.Updates, creates) || parallel.Sleep(ctx, left) {
		return nil
	}
	return fmt.Errorf("%w: %w", repo.ErrUnavailable, ctx.Err())
}
