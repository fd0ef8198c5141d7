package primary

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// contestedFor is how long a ref stays contested. The other voters are told again after a third of that.
	contestedFor = 3 * time.Second
	maxContested = 4096
)

// Sequencer implements repo.Node.
func (g *Group) Sequencer() repo.Sequencer { return sequencer{g} }

type sequencer struct{ *Group }

func (g sequencer) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	return g.seat.viewFrom(ctx, atLeast)
}

func (g sequencer) Await(ctx context.Context, position reflog.Position) error {
	return g.seat.store.Await(ctx, position)
}

// viewFrom waits until the voter has applied a position.
func (v *seat) viewFrom(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	if v.store.Head().Position < atLeast {
		ctx, cancel := context.WithTimeout(ctx, readPatience)
		defer cancel()
		if v.store.Await(ctx, atLeast) != nil {
			return nil, fmt.Errorf("%w: the log ends at position %d, and the read needs %d",
				repo.ErrStale, v.store.Head().Position, atLeast)
		}
	}
	return v.store.View(), nil
}

func (g sequencer) Contested(ref reflog.Ref) bool { return g.contests.age(ref) < contestedFor }

func (g sequencer) Contest(ref reflog.Ref) {
	if g.contests.age(ref) < contestedFor/3 {
		return
	}
	g.contests.note(ref)
	notice := frame{kind: kindContest, body: codec.AppendBytes(codec.AppendBytes(nil, ref.Database), ref.Name)}
	for _, name := range g.seat.standing().others() {
		g.links.post(linkKey{name: name}, notice)
	}
}

// contests has the time at which each ref was last said to be contested.
type contests struct {
	mu    sync.Mutex
	noted map[reflog.Ref]time.Time
}

func (c *contests) age(ref reflog.Ref) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.noted[ref])
}

func (c *contests) note(ref reflog.Ref) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.noted) >= maxContested {
		maps.DeleteFunc(c.noted, func(_ reflog.Ref, at time.Time) bool { return time.Since(at) > contestedFor })
	}
	if c.noted == nil || len(c.noted) >= maxContested {
		c.noted = make(map[reflog.Ref]time.Time)
	}
	c.noted[ref] = time.Now()
}

func (c *contests) receive(body []byte) error {
	r := codec.NewReader(body)
	ref := reflog.Ref{Database: string(r.Bytes()), Name: string(r.Bytes())}
	if err := r.Close(); err != nil {
		return err
	}
	c.note(ref)
	return nil
}
