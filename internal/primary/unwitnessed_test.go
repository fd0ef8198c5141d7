package primary

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/clocks"
)

type offClock struct {
	clocks.Source
	by time.Duration
}

func (c offClock) Now() (time.Time, time.Duration) {
	wall, uptime := c.Source.Now()
	return wall.Add(c.by), uptime
}

func withClockOff(by time.Duration) func(*Options) {
	return func(o *Options) {
		o.Clock = offClock{o.Clock, by}
	}
}

// writesAfter makes a write, and reports whether that does not pass for one from before the present.
func (n *node) writesAfter(main *branch) bool {
	before := time.Now()
	n.edit(main, 1)
	view := n.store.View()
	defer view.Release()
	return repo.NewTimeline().Check(n.rig.Context(), view, before) != nil || n.lastEvent().Time.After(before)
}

func TestALoneVotersSlowClockPutsNoWriteBeforeAnEarlierTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, withClockOff(-time.Hour))
		n := r.nodes[0]
		main := n.create("main", small)
		follower, err := n.join("replica-1", 1, "")
		require.NoError(t, err)
		r.await("the follower's report", func() bool {
			follower.UnixMicro = time.Now().UnixMicro()
			follower.tell(n)
			cluster, _ := n.Cluster(t.Context())
			return slices.ContainsFunc(cluster.Nodes, func(m status.Member) bool {
				return m.Name == follower.Name && m.State == status.Ready
			})
		})
		require.True(t, n.writesAfter(main), "the write counts as made before a time that it followed")
	})
}

func TestTheSlowClockOfAClustersOnlyNodePutsNoWriteBeforeAnEarlierTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, withClockOff(-time.Hour)).nodes[0]
		isAfter := n.writesAfter(n.create("main", small))
		knownbug.Open(t, "lone-clock-misleads-undo", "counts as made before", func(t require.TestingT) {
			require.True(t, isAfter, "the write counts as made before a time that it followed")
		})
	})
}

func TestTheDoubtOfASlowClockOutlastsARestartWhileItsFollowerIsSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, withClockOff(-time.Hour))
		n := r.nodes[0]
		main := n.create("main", small)
		n.clocks.NoteFollower("relay", true, time.Now(), n.clocks.Stamp())
		require.True(t, n.writesAfter(main))
		require.NoError(t, n.store.Sync(t.Context()))
		for range 2 {
			n.stop()
			n.start()
			r.awaitReady(n)
			require.True(t, n.writesAfter(main), "the write counts as made before a time that it followed")
		}
	})
}

func TestADoubtThatHasEndedDoesNotComeBackAtARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		for _, skew := range []time.Duration{time.Hour, 0} {
			r.await("the saved doubt to follow the follower's clock", func() bool {
				n.clocks.NoteFollower("relay", true, time.Now().Add(skew), n.clocks.Stamp())
				saved, err := n.leadership.readDoubt()
				return err == nil && (saved.Offset != 0) == (skew != 0)
			})
			n.stop()
			n.start()
			require.Equal(t, skew != 0, n.clocks.Skew() != nil)
		}
	})
}

func TestRebootedVotersServeWhileTheirFollowersAreAway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		r.keepMilestones()
		n := r.nodes[0]
		n.create("main", small)
		r.await("a follower to join", func() bool {
			_, err := n.join("replica-1", 1, "")
			return err == nil
		})
		n.stop()
		n.places.Memory.Remove()
		n.start()
		var refusal error
		r.await("it to serve, or to say that it will not", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			_, refusal = n.Prove(ctx)
			return refusal == nil || slices.ContainsFunc(n.Status().Problems, func(p status.Problem) bool { return p.Kind == Unvouched })
		})
		knownbug.Open(t, "reboot-waits-for-relays", "waits for a witness", func(t require.TestingT) {
			require.NoError(t, refusal, "a voter with all of its data waits for a witness")
		})
	})
}
