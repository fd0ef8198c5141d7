package repo_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// datedLog is a view of nothing but the times of entries, of which the first pruned are gone.
type datedLog struct {
	repo.View
	events []reflog.Event
	pruned reflog.Position
	reads  int
}

var start = time.Unix(1_800_000_000, 0)

func second(n int) time.Time { return start.Add(time.Duration(n) * time.Second) }

func (l *datedLog) add(at time.Time, margin reflog.Margin) {
	l.events = append(l.events, reflog.Event{Position: l.Head().Position + 1, Time: at, Margin: margin})
}

func (l *datedLog) Head() reflog.Head {
	return reflog.Head{Mark: reflog.Mark{Position: reflog.Position(len(l.events))}}
}
func (l *datedLog) OldestEvent() reflog.Position { return l.pruned }
func (*datedLog) PrunedUntil() time.Time         { return time.Time{} }
func (*datedLog) Jumps() []repo.Jump             { return nil }

func (*datedLog) Refs(string, string) iter.Seq2[reflog.LiveRef, error] {
	return func(func(reflog.LiveRef, error) bool) {}
}

func (l *datedLog) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for _, event := range l.events[after:] {
			if l.reads++; !yield(event, nil) {
				return
			}
		}
	}
}

// positionAt is what AS OF and undo make of a time.
func (l *datedLog) positionAt(t *testing.T, when time.Time) reflog.Position {
	position, _, err := repo.LogBefore(l, when)
	require.NoError(t, err)
	for int(position) < len(l.events) && !l.events[position].Time.After(when) {
		position++
	}
	return position
}

// Entry n is made at second 10n. Some are dated by a wrong clock, as an earlier release did.
func TestATimeThatPassesTheCheckGivesTheTruePosition(t *testing.T) {
	const entries = 200
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, log, timeline := rand.New(rand.NewPCG(seed, 0)), new(datedLog), repo.NewTimeline()
			for n := 1; n <= entries; n++ {
				var skew int
				if n%40 == 20 {
					skew = (11 + random.IntN(150)) * (1 - 2*random.IntN(2))
				}
				log.add(second(10*n+skew), reflog.Margin{})
				if random.IntN(10) == 0 {
					_ = timeline.Check(t.Context(), log, start) // so that it reads the log in pieces
				}
			}
			var answered int
			for when := 5; when < 10*entries; when += 10 {
				if err := timeline.Check(t.Context(), log, second(when)); err != nil {
					require.ErrorIs(t, err, repo.ErrClocksDisagreed)
					continue
				}
				answered++
				require.EqualValues(t, when/10, log.positionAt(t, second(when)))
			}
			require.Greater(t, answered, entries/2)
		})
	}
}

func TestTheTimesWithinAMarginAreRefused(t *testing.T) {
	log := new(datedLog)
	log.add(second(0), reflog.Margin{})
	log.add(second(10), reflog.Margin{Later: time.Hour})
	log.add(second(20), reflog.Margin{})
	log.add(second(30), reflog.Margin{})
	log.add(second(40), reflog.Margin{})
	log.add(second(40), reflog.Margin{Earlier: 5 * time.Second})
	log.add(second(50), reflog.Margin{})
	timeline := repo.NewTimeline()
	for when, refused := range map[int]bool{5: false, 15: true, 25: false, 37: true, 45: true, 55: false} {
		require.Equal(t, refused, timeline.Check(t.Context(), log, second(when)) != nil, when)
	}
}

func TestAnEntryFromTheFarFutureIsInTheWayOnlyUntilItIsPruned(t *testing.T) {
	log, timeline := new(datedLog), repo.NewTimeline()
	for _, at := range []int{0, 1e8, 20, 30} {
		log.add(second(at), reflog.Margin{})
	}
	require.ErrorIs(t, timeline.Check(t.Context(), log, second(25)), repo.ErrClocksDisagreed)
	log.pruned = 2
	require.NoError(t, timeline.Check(t.Context(), log, second(25)))
}

func TestThePartOfALogThatIsKnownToBeInOrderIsNotRead(t *testing.T) {
	const entries = 100_000
	log := new(datedLog)
	log.add(second(50), reflog.Margin{}) // by a fast clock, under an earlier release
	for n := range entries {
		log.add(second(n), reflog.Margin{})
		log.events[n+1].OrderedFrom = 2
	}
	timeline := repo.NewTimeline()
	require.ErrorIs(t, timeline.Check(t.Context(), log, second(25)), repo.ErrClocksDisagreed)
	require.NoError(t, timeline.Check(t.Context(), log, second(entries/2)))
	require.Less(t, log.reads, 200)
}
