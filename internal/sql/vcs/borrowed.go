package vcs

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// leastBorrowed is how many values of a 64-bit column a follower draws at once, so that a changeset needs one round trip
// for them. A narrower column would be used up by the gaps.
const leastBorrowed = 256

// borrowedCounters is a follower's table.Counters. Its supplies are ranges that it has drawn at a voter.
type borrowedCounters struct{ counters }

// counterLife tells one life of a counter from another, for a node that cannot see the counter's era. A counter starts again
// below its ceiling only if that is deleted, and a promotion may lose the ceiling's last rise.
type counterLife struct {
	epoch   reflog.Epoch
	ceiling reflog.Position
}

func (t *Tx) counters(database string) table.Counters {
	if t.repo.uplink != nil {
		return borrowedCounters{counters{t, database}}
	}
	return counters{t, database}
}

func (c borrowedCounters) Draw(ctx context.Context, want table.Draw, renamed *table.Renamed) (uint64, error) {
	_, ceiling, err := c.readCeiling(ctx, c.tx.view, want.Table)
	if err != nil {
		return 0, err
	}
	from := counterLife{c.tx.view.Head().Epoch, ceiling.State.Incarnation}
	s := c.lockFrom(from, want)
	seen := s.seen
	s.mu.Unlock()
	stored, err := c.nextStored(ctx, want.Table, renamed, seen)
	if err != nil {
		return 0, err
	}

	s = c.lockFrom(from, want)
	if s.seen < seen { // it was emptied meanwhile
		s.mu.Unlock()
		return c.Draw(ctx, want, renamed)
	}
	s.addAliases(renamed.Names())
	want.AtLeast = max(want.AtLeast, stored)
	s.skipTo(want.AtLeast)
	s.seen = max(s.seen, c.tx.Position())
	if first, enough := s.take(want.Count); enough {
		s.mu.Unlock()
		return first, nil
	}
	// A second range at the same time would be wasted. But the first may be waiting behind a turn that this one holds.
	if reserved := s.reserved; reserved != nil && !parallel.IsClosed(reserved) && len(c.tx.turns) == 0 {
		s.mu.Unlock()
		if err := parallel.Await(ctx, reserved); err != nil {
			return 0, err
		}
		return c.Draw(ctx, want, renamed)
	}
	s.reserved = make(chan struct{})
	defer close(s.reserved)
	asked := drawRequest{Database: c.database, Draw: want, Aliases: s.aliasNames()}
	if asked.AtLeast = s.next; ceiling.State.Exists() {
		room := max(want.Limit, s.next) - s.next
		asked.Count += min(max(2*s.drawn, min(leastBorrowed, room>>32)), maxAhead, room/aheadShare)
	}
	s.drawn = want.Count
	s.mu.Unlock()
	return c.borrow(ctx, from, want, asked)
}

// lockFrom returns the table's supply, which is emptied if it is of another life, or may have to go back.
func (c borrowedCounters) lockFrom(from counterLife, want table.Draw) *supply {
	s, _ := c.lock(want.Table)
	if s.life != from && (s.seen != 0 || s.end != 0) || isLeap(s.end, s.skipped, want.Limit) || isUsedUp(s.next, want.Limit) {
		s.empty()
	}
	s.life = from
	return s
}

// borrow draws at a voter, and keeps what is beyond the wanted values.
func (c borrowedCounters) borrow(ctx context.Context, from counterLife, want table.Draw, asked drawRequest) (uint64, error) {
	said, _, err := c.tx.send(ctx, errand{Draw: &asked}, nil)
	if err != nil {
		return 0, err
	}
	first := *said.Drawn
	s, _ := c.lock(want.Table)
	defer s.mu.Unlock()
	if s.life == from && from.ceiling != 0 && s.end <= first && slices.Equal(s.aliasNames(), asked.Aliases) {
		s.next, s.end = max(s.next, first+want.Count), first+asked.Count
	}
	return first, nil
}

func (c borrowedCounters) Restart(ctx context.Context, name string) error {
	_, _, err := c.tx.send(ctx, errand{Restart: &repo.CounterName{Database: c.database, Table: name}}, nil)
	c.tx.repo.supplies.forget(c.name(name))
	return err
}
