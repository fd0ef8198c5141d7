package vcs

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// leastBorrowed is how many values of a 64-bit column a follower draws at once, so that a changeset needs one round trip
// for them. A narrower column would be used up by the gaps.
const leastBorrowed = 256

// borrowedCounters is a follower's table.Counters. Its supplies are ranges that it has drawn at a voter.
type borrowedCounters struct{ counters }

func countersOf(t *Tx, database string) table.Counters {
	if t.repo.uplink != nil {
		return borrowedCounters{counters{t, database}}
	}
	return counters{t, database}
}

// counterLife tells one life of a counter from another, for a node that cannot see the counter's era. A counter repeats
// values only if its ceiling is deleted, or if a promotion loses the ceiling's last rise.
type counterLife struct {
	Epoch reflog.Epoch
	// Ceiling is its incarnation, or zero if there is none.
	Ceiling reflog.Position
	// At is a position at which it was so.
	At reflog.Position
}

func (l counterLife) is(other counterLife) bool {
	return l.Epoch == other.Epoch && l.Ceiling == other.Ceiling
}

func (c counters) lifeIn(view repo.View, name string) (counterLife, error) {
	ceiling, err := view.Ref(reflog.Ref{Database: c.database, Name: string(ceilingOf(name))})
	return counterLife{view.Head().Epoch, ceiling.Incarnation, view.Head().Position}, err
}

// learn empties a supply whose counter has since begun anew. It reports whether life is the supply's.
func (s *supply) learn(life counterLife) bool {
	if life.At >= s.life.At {
		if !life.is(s.life) && s.life.Ceiling != 0 {
			s.empty()
		}
		s.life = life
	}
	return life.is(s.life)
}

// lockBorrowed returns the table's supply, once that has been held against the transaction's view.
func (c counters) lockBorrowed(name string) (*supply, error) {
	life, err := c.lifeIn(c.tx.view, name)
	if err != nil {
		return nil, err
	}
	s, _ := c.lock(name)
	s.learn(life)
	return s, nil
}

// lockFor is lockBorrowed for a draw. It forgets high values, so that the counter may go back if they are gone.
func (c borrowedCounters) lockFor(want table.Draw) (*supply, error) {
	s, err := c.lockBorrowed(want.Table)
	if err == nil && (s.end != 0 && isLeap(s.end, s.skipped, want.Limit) || isUsedUp(s.next, want.Limit)) {
		s.empty()
	}
	return s, err
}

// Draw tries once more for a counter that is used up, without what the supply has remembered or would keep.
func (c borrowedCounters) Draw(ctx context.Context, want table.Draw, renamed *table.Renamed) (uint64, error) {
	first, err := c.draw(ctx, want, renamed, true)
	if isExhausted(err) {
		c.tx.repo.supplies.forget(c.name(want.Table))
		if first, err = c.draw(ctx, want, renamed, false); isExhausted(err) {
			err = table.ErrCounterExhausted
		}
	}
	if err == nil {
		c.noteDrawn(want.Table, valueRange{first, first + want.Count})
	}
	return first, err
}

func isExhausted(err error) bool {
	coded, isCoded := errors.AsType[*repo.CodedError](err)
	return isCoded && coded.Number == table.ErrCounterExhausted.Num || errors.Is(err, table.ErrCounterExhausted)
}

func (c borrowedCounters) draw(ctx context.Context, want table.Draw, renamed *table.Renamed, ahead bool) (uint64, error) {
	for {
		s, err := c.lockPastStored(ctx, want, renamed)
		if err != nil {
			return 0, err
		}
		if first, enough := s.take(want.Count); enough {
			s.mu.Unlock()
			return first, nil
		}
		// A second range at the same time would be wasted. But the first may be waiting behind a turn that this one holds.
		reserved := s.reserved
		if reserved == nil || parallel.IsClosed(reserved) || len(c.tx.turns) > 0 {
			return c.borrow(ctx, s, want, renamed, ahead)
		}
		s.mu.Unlock()
		if err := parallel.Await(ctx, reserved); err != nil {
			return 0, err
		}
	}
}

// lockPastStored returns the table's supply, once that is above the values of every branch that this node shows.
func (c borrowedCounters) lockPastStored(ctx context.Context, want table.Draw, renamed *table.Renamed) (*supply, error) {
	var stored uint64
	for since, until := reflog.Position(math.MaxUint64), reflog.Position(0); ; {
		s, err := c.lockFor(want)
		if err != nil {
			return nil, err
		}
		if s.seen[want.Tag] >= since { // or else it is yet to be read, or was emptied meanwhile
			s.addAliases(renamed.Names())
			s.skipTo(max(stored, want.AtLeast))
			if s.seen[want.Tag] == 0 { // the range is another table's, and a voter has yet to hear of this one
				s.end = 0
			}
			s.see(want.Tag, until)
			return s, nil
		}
		since = s.seen[want.Tag]
		s.mu.Unlock()
		if stored, until, err = c.nextStored(ctx, want.Table, renamed, since, want.AtLeast); err != nil {
			return nil, err
		} else if isUsedUp(max(stored, want.AtLeast), want.Limit) {
			return nil, table.ErrCounterExhausted
		}
	}
}

// borrow unlocks s, draws at a voter, and keeps what is beyond the wanted values.
func (c borrowedCounters) borrow(ctx context.Context, s *supply, want table.Draw, renamed *table.Renamed, ahead bool) (_ uint64, err error) {
	s.reserved = make(chan struct{})
	defer close(s.reserved)
	asked := drawRequest{Database: c.database, Draw: want, Aliases: s.aliasNames()}
	if asked.AtLeast = s.next; ahead {
		room := max(want.Limit, s.next) - s.next
		asked.Count += min(max(2*s.drawn, min(leastBorrowed, room>>32)), maxAhead, room/aheadShare)
	}
	s.drawn = 0
	s.mu.Unlock()

	if asked.Draw, err = c.withFormerNames(ctx, asked.Draw, renamed); err != nil {
		return 0, err
	}
	said, _, err := visitor{c.tx}.send(ctx, errand{Draw: &asked}, nil)
	if err != nil {
		return 0, err
	}
	first, end := *said.Drawn, *said.Drawn+asked.Count
	s, _ = c.lock(want.Table)
	defer s.mu.Unlock()
	if said.Life == nil || !s.learn(*said.Life) || end < first || s.end > first || s.next > end-want.Count ||
		!slices.Equal(s.aliasNames(), asked.Aliases) {
		return first, nil
	}
	if first != s.end { // otherwise the new range continues the old
		s.next = max(s.next, first)
	}
	s.end = end
	first, _ = s.take(want.Count)
	return first, nil
}

// lend is a voter's side of borrow. The life is nil if the counter may have begun anew since the draw.
func (c counters) lend(ctx context.Context, want drawRequest) (first uint64, _ *counterLife, err error) {
	if first, err = c.Draw(ctx, want.Draw, table.KnownAs(want.Aliases)); err != nil {
		return 0, nil, err
	}
	era := c.era(want.Table)
	view, err := c.tx.repo.progress.Applied(ctx, 0)
	if err != nil {
		return 0, nil, err
	}
	defer view.Release()
	life, err := c.lifeIn(view, want.Table)
	if err != nil || life.Ceiling == 0 || era == 0 || era != c.era(want.Table) {
		return first, nil, err
	}
	return first, &life, nil
}

// surveyRequest has the arguments of nextStored.
type surveyRequest struct {
	repo.CounterName
	Like  *table.Likeness `cbor:",omitempty"`
	Since reflog.Position
	Known uint64
}

// survey is nextStored at a voter, which has all branches. The position is zero if that lacks the transaction's base.
func (c borrowedCounters) survey(
	ctx context.Context, name string, renamed *table.Renamed, since reflog.Position, known uint64,
) (uint64, reflog.Position, error) {
	asked := surveyRequest{repo.CounterName{Database: c.database, Table: name}, renamed.Likeness(), since, known}
	said, _, err := visitor{c.tx}.send(ctx, errand{Survey: &asked}, nil)
	if err != nil {
		return 0, 0, err
	}
	renamed.Add(said.Aliases)
	return *said.Drawn, said.Seen, nil
}

// answerSurvey is a voter's side of survey.
func (c counters) answerSurvey(ctx context.Context, asked surveyRequest) (response, error) {
	said := response{Drawn: new(uint64)}
	renamed, err := asked.Like.Renamed(ctx, c.tx.repo.tables, c.tx.view, asked.Table)
	if chunk.IsMissing(err) {
		return said, nil
	} else if err == nil {
		*said.Drawn, said.Seen, err = c.nextStored(ctx, asked.Table, renamed, asked.Since, asked.Known)
	}
	said.Aliases = renamed.Names()
	return said, err
}

func (c borrowedCounters) PassOn(ctx context.Context, name string) (uint64, error) {
	said, _, err := visitor{c.tx}.send(ctx, errand{PassOn: &repo.CounterName{Database: c.database, Table: name}}, nil)
	if err != nil {
		return 0, err
	}
	return max(*said.Drawn, c.Peek(name)), nil
}

func (c borrowedCounters) Restart(ctx context.Context, name string, tag uint64) error {
	_, _, err := visitor{c.tx}.send(ctx, errand{Restart: &repo.CounterName{Database: c.database, Table: name}, Tag: tag}, nil)
	c.tx.repo.supplies.forget(c.name(name))
	return err
}
