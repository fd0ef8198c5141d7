package primary

import (
	"cmp"
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// lockGathering is how long a new leader needs to hear of the read locks that the last one knew. It answers no
// snapshot until then.
const lockGathering = 3 * repo.LockRenewal

// PostLock implements repo.LockPoster. It fails as soon as the lead changes.
func (g *Group) PostLock(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	return g.calls.lock.askOneLeader(ctx, note)
}

// askOneLeader is ask, but fails as soon as the lead changes.
func (c leaderCall[Request, Reply]) askOneLeader(ctx context.Context, request Request) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.seat.endOnNewLeader(ctx, c.seat.standing().Leader, cancel)
	return c.ask(ctx, request)
}

// endOnNewLeader ends a call that may be waiting for a leader which has fallen silent.
func (v *seat) endOnNewLeader(ctx context.Context, asked string, end context.CancelFunc) {
	defer end()
	for {
		changed := v.changed.Next()
		if v.standing().Leader != asked || parallel.Await(ctx, changed) != nil {
			return
		}
	}
}

func (l *leadership) postLock(ctx context.Context, note repo.LockNote) (news repo.LockNews, err error) {
	for {
		if err := l.seat.checkCurrent(ctx); err != nil {
			return news, err
		}
		var gathering time.Duration
		deposed := l.leading(func(t *term) {
			if note.OnlyAsks() {
				gathering = lockGathering - time.Since(t.began)
			}
			if gathering <= 0 {
				news, err = t.locks.Post(note, time.Now())
				news.Term, news.PriorTerm = t.Term, t.PriorTerm
			}
		})
		if gathering <= 0 {
			return news, cmp.Or(deposed, err)
		} else if !parallel.Sleep(ctx, gathering) {
			return news, ctx.Err()
		}
	}
}
