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

// PostLock implements repo.LockPoster.
func (g *Group) PostLock(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	return g.calls.lock.ask(ctx, note)
}

func (l *leadership) postLock(ctx context.Context, note repo.LockNote) (news repo.LockNews, err error) {
	for {
		if err := l.seat.checkCurrent(ctx); err != nil {
			return repo.LockNews{}, err
		}
		var gathering time.Duration
		deposed := l.leading(func(t *term) {
			news, err = t.locks.Post(note, time.Now())
			gathering = lockGathering - time.Since(t.began)
		})
		news.Known = news.Known || gathering > 0
		if !note.OnlyAsks() || gathering <= 0 {
			return news, cmp.Or(deposed, err)
		}
		if !parallel.Sleep(ctx, gathering) {
			return repo.LockNews{}, ctx.Err()
		}
	}
}
