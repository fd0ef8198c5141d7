package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// copyAt creates a branch by a write that was proposed at a time, and returns the time of its entry.
func (n *node) copyAt(b *branch, name string, proposed time.Time) time.Time {
	update := reflog.Update{Name: "refs/heads/" + name, Target: b.state.Target}
	p := &reflog.Proposal{Database: database, Updates: []reflog.Update{update}}
	data := (&write{Proposal: p, time: proposed}).encode()
	require.NoError(n.rig, n.execute(n.life, len(data), func(consensus.ID) { n.core.Submit(data) }).err)
	return time.UnixMicro(n.store.Head().Time)
}

func TestNoEntryIsGivenATimeThatWasSettled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	main := r.nodes[0].create("main", small)
	proposed := time.Now()
	settled, err := r.nodes[1].Settle(t.Context(), time.Now())
	require.NoError(t, err)
	require.NoError(t, r.nodes[1].store.Sync(t.Context())) // one voter has the clock in its notes, and the others replay
	for _, n := range r.nodes {
		n.restartFrom(n.copyDisk())
	}
	r.awaitReady(r.nodes...)
	late := r.nodes[2].copyAt(main, "late", proposed)
	require.Greater(t, late.UnixMicro(), settled.Until)
	require.Greater(t, r.nodes[0].copyAt(main, "slow-clock", proposed.Add(-time.Hour)), late)
	r.agree(main)
	_, err = r.nodes[0].Settle(t.Context(), time.Now().Add(time.Hour))
	require.ErrorContains(t, err, "yet to come")
}

func TestEntriesAreTimedAsByAnEarlierReleaseUntilTheClockStarts(t *testing.T) {
	var m machine
	proposed := time.UnixMicro(5)
	require.Equal(t, proposed, m.stamp(proposed))
	m.shownClock.Store(5)
	require.Equal(t, time.UnixMicro(6), m.stamp(proposed))
}

func TestAClockThatHasJumpedIsOutvoted(t *testing.T) {
	for _, c := range []struct {
		others []time.Duration
		want   time.Duration
	}{
		{nil, 0}, {[]time.Duration{time.Hour, 0}, 0}, {[]time.Duration{-time.Hour, 0}, 0},
		{[]time.Duration{time.Hour}, 0}, {[]time.Duration{-time.Hour}, -time.Hour},
		{[]time.Duration{time.Hour, time.Hour}, time.Hour}, {[]time.Duration{-time.Hour, -time.Hour}, -time.Hour},
	} {
		g := &Group{name: "self"}
		for i, offset := range c.others {
			g.rooms.note(string(rune('a'+i)), room{Clock: time.Now().Add(offset).UnixMicro()})
		}
		require.WithinDuration(t, time.Now().Add(c.want), g.now(), time.Minute, "%v", c.others)
	}
}
