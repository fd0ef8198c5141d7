package primary

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

func (n *node) lastEvent() (last reflog.Event) {
	view := n.store.View()
	defer view.Release()
	for event, err := range view.Events(view.Head().Position - 1) {
		require.NoError(n.rig, err)
		last = event
	}
	return last
}

func (n *node) reportsItsClock() bool {
	return slices.ContainsFunc(n.Status().Problems, func(p status.Problem) bool { return p.Kind == status.Clock })
}

func TestOneWrongClockDatesNoEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, atLeader := range []bool{true, false} {
			r := newRig(t, 3, nil)
			wrong, others := r.roles()
			main := wrong.create("main", small)
			if !atLeader {
				wrong = others[0]
			}
			var last time.Time
			for _, skew := range []time.Duration{40 * time.Second, -40 * time.Second, 400 * time.Hour, -400 * time.Hour} {
				wrong.skew.Store(int64(skew))
				for _, origin := range r.nodes {
					origin.shows(main)
					origin.edit(main, 1)
					event := origin.lastEvent()
					require.WithinDuration(t, time.Now(), event.Time, 20*time.Second)
					require.False(t, event.Time.Before(last))
					last = event.Time
				}
			}
			r.await("the status to name the clock", wrong.reportsItsClock)
			require.False(t, others[1].reportsItsClock())
			r.agree(main)
		}
	})
}

func TestALoneVotersJumpingClockLeavesTimesInOrderAndInDoubt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, skew := range []time.Duration{time.Hour, -time.Hour} {
			r := newRig(t, 1, nil)
			n := r.nodes[0]
			main := n.create("main", small)
			first := n.lastEvent()
			n.skew.Store(int64(skew))
			n.edit(main, 1)
			n.skew.Store(0)
			require.WithinRange(t, n.lastEvent().Time, first.Time, time.Now())
			view := n.store.View()
			require.ErrorIs(t, repo.NewTimeline().Check(t.Context(), view, time.Now()), repo.ErrClocksDisagreed)
			view.Release()

			time.Sleep(time.Microsecond) // or the next entry would have the very time that is in doubt
			n.edit(main, 1)
			view = n.store.View()
			require.NoError(t, repo.NewTimeline().Check(t.Context(), view, time.Now()))
			view.Release()
		}
	})
}

func TestTimesRiseAcrossARestartWithASlowerClock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		first := n.lastEvent()
		require.NoError(t, n.store.Sync(t.Context()))
		n.stop()
		n.start()
		r.awaitReady(n)
		n.edit(main, 1)
		require.Equal(t, first.Position, n.lastEvent().OrderedFrom)
		first = n.lastEvent()
		require.NoError(t, n.store.Sync(t.Context()))
		n.stop()
		n.skew.Store(int64(-time.Hour))
		n.start()
		r.awaitReady(n)
		n.edit(main, 1)
		require.Equal(t, first.Time, n.lastEvent().Time)
		require.Equal(t, first.Position+1, n.lastEvent().OrderedFrom)
		require.Greater(t, n.lastEvent().Margin.Earlier, 50*time.Minute)
	})
}

func TestWhatAFastClockDatedBeforeAnyFollowerSpokeIsPutInDoubt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, restarts := range []bool{false, true} {
			r := newRig(t, 1, withClockOff(time.Hour))
			n := r.nodes[0]
			n.create("main", small)
			written := time.Now()
			if restarts {
				require.NoError(t, n.store.Sync(t.Context()))
				n.stop()
				n.start()
				r.awaitReady(n)
			}
			r.await("the time after the write to be refused", func() bool {
				n.clocks.NoteFollower("relay", true, time.Now(), n.clocks.Stamp())
				return n.doubts(written)
			})
		}
	})
}

func (n *node) doubts(when time.Time) bool {
	view := n.store.View()
	defer view.Release()
	return errors.Is(repo.NewTimeline().Check(n.rig.Context(), view, when), repo.ErrClocksDisagreed)
}

func TestWhatASlowClockDatedBeforeAnyFollowerSpokeIsPutInDoubt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, restarts := range []bool{false, true} {
			r := newRig(t, 1, withClockOff(-time.Hour))
			n := r.nodes[0]
			beforeTheWrite := time.Now()
			main := n.create("main", small)
			if restarts {
				require.NoError(t, n.store.Sync(t.Context()))
				n.stop()
				n.start()
				r.awaitReady(n)
			}
			dated := n.lastEvent().Time
			hears := func() { n.clocks.NoteFollower("relay", true, time.Now(), n.clocks.Stamp()) }
			r.await("the times before the write to be refused", func() bool {
				hears()
				return n.doubts(dated) && n.doubts(beforeTheWrite)
			})

			require.NoError(t, n.store.Sync(t.Context()))
			n.stop()
			n.skew.Store(int64(time.Hour)) // which sets it right
			n.start()
			r.awaitReady(n)
			hears()
			n.edit(main, 1)
			require.True(t, n.doubts(dated), "setting the clock does not mend what it has dated")
			require.False(t, n.doubts(time.Now()))
		}
	})
}

func TestTheDoubtOfEarlierEntriesEndsIfTheFollowersClockWasTheWrongOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		n.create("main", small)
		written := time.Now()
		for _, skew := range []time.Duration{time.Hour, 0} {
			r.await("the doubt to follow the follower's clock", func() bool {
				n.clocks.NoteFollower("relay", true, time.Now().Add(skew), n.clocks.Stamp())
				return n.doubts(written) == (skew != 0)
			})
		}
	})
}

func TestTheDoubtOfEarlierEntriesStaysIfTheirClockIsSlewedRight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, withClockOff(-time.Minute))
		n := r.nodes[0]
		n.create("main", small)
		isRecorded := func() bool {
			view := n.store.View()
			defer view.Release()
			recorded, err := repo.Latenesses(view)
			require.NoError(t, err)
			return len(recorded) > 0
		}
		// The leader saves its doubt after it has looked at the lateness.
		savesDoubt := func() bool {
			n.clocks.NoteFollower("relay", true, time.Now(), n.clocks.Stamp())
			saved, _ := n.leadership.readDoubt()
			return saved.Offset != 0
		}
		r.await("the lag to be recorded", func() bool { return savesDoubt() && isRecorded() })
		n.slew.Store(int64(time.Minute))
		r.await("the clocks to agree", func() bool { return !savesDoubt() })
		require.True(t, isRecorded(), "a slew does not mend what the clock has dated")
	})
}

func TestOnlyASlewThatMayHaveEndedALagKeepsItsDoubt(t *testing.T) {
	const before, ms = time.Hour, time.Millisecond
	for _, c := range []struct {
		lag, slew time.Duration
		keeps     bool
	}{{time.Hour, 300 * ms, true}, {time.Hour, 200 * ms, false}, {time.Hour, -time.Minute, false}, {400 * ms, 150 * ms, true}} {
		own := ownLateness{slewedThen: before, firstLag: c.lag}
		require.Equal(t, c.keeps, own.mayBeSetRight(before+c.slew), "%+v", c)
	}
}

func TestWhatASlowClockDatedAloneIsPutInDoubtByAnAddedVoter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, withClockOff(-time.Hour))
		n := r.nodes[0]
		n.create("main", small)
		dated := n.lastEvent().Time
		added := r.addNode()
		added.skew.Store(int64(time.Hour)) // which sets it right
		added.start()
		require.NoError(t, n.AddVoter(t.Context(), added.voter))
		r.await("the time of the write to be refused", func() bool { return n.doubts(dated) })
	})
}
