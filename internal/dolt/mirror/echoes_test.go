package mirror_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
)

const tracking = "refs/remotes/cluster/topic"

var justFetched = func(node *status.Member) { node.MirrorFetched = time.Millisecond }

// A Dolt server that replicates from a lagging replica of its own mirror creates again what was just deleted.
func TestALoopThroughDoltBringsNoBranchBack(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		for _, together := range []bool{false, true} {
			t.Run(fmt.Sprintf("new leader %t, one root %t", newLeader, together), func(t *testing.T) {
				s := newStory(t, false)
				s.voter.describe.Store(&justFetched)
				s.change(topic, s.dolt.Main)
				s.change(topic, chunk.Addr{})
				roots := []targets{{topic: s.dolt.Main}, {tracking: s.dolt.Main}, {tracking: {}}}
				if together {
					roots = []targets{{topic: s.dolt.Main, tracking: s.dolt.Main}}
				}
				if newLeader {
					require.True(t, s.pauses(func() { s.dolt.setInAMoment(roots) }))
				} else {
					s.dolt.setInAMoment(roots)
				}
				s.voter.await(mirror.Paused, "replicate from this cluster")
				require.Equal(t, s.refs, refsOf(t, s.voter))
			})
		}
	}
}

// setInAMoment makes roots so far apart that a mirror may read each by itself. However slow the machine, a request that
// comes 100 ms after the first root finds them all.
func (d *fakeDolt) setInAMoment(roots []targets) {
	began, done := time.Now(), make(chan struct{})
	defer close(done)
	d.BeforeAnswer.Store(new(func(*http.Request) {
		if time.Since(began) > 100*time.Millisecond {
			<-done
		}
	}))
	for _, root := range roots {
		d.Set(root)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestRemotesOfTheSourceAreNoLoop(t *testing.T) {
	d, v := followFakeDolt(t)
	for _, root := range []targets{
		{topic: d.Main}, {tracking: d.Main}, // a new branch is pushed
		{topic: {}}, {topic: d.Main}, // and checked out again
		{"refs/remotes/cluster/main": d.Main},
	} {
		d.Set(root)
	}
	v.awaitLog("create topic", "delete topic", "create topic")
}

// The source's journal is the same whether a loop or a user checks out a branch that has its tracking ref.
func TestTheNodesDecideWhetherAPulledBranchReturnsByALoop(t *testing.T) {
	for name, c := range map[string]struct {
		describe func(*status.Member)
		pauses   bool
	}{
		"a fetch just now":        {justFetched, true},
		"no fetch":                {func(*status.Member) {}, false},
		"a fetch long ago":        {func(n *status.Member) { n.MirrorFetched = time.Hour }, false},
		"a node that lags":        {func(n *status.Member) { n.Position = 1 }, true},
		"an unheard node":         {func(n *status.Member) { n.Age = -1 }, true},
		"one long dead":           {func(n *status.Member) { n.Position, n.Age = 1, time.Hour }, false},
		"one that needs no proof": {func(n *status.Member) { n.Position, n.Age, n.Unbounded = 1, time.Hour, true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, false)
			s.voter.describe.Store(&c.describe)
			s.dolt.Set(targets{"refs/remotes/backup/main": s.dolt.Main, tracking: s.dolt.Main})
			s.change(topic, s.dolt.Main)
			s.change(topic, chunk.Addr{})
			s.voter.awaitRound()
			s.dolt.Set(targets{topic: s.dolt.Main})
			require.Equal(t, c.pauses, s.voter.pausesOrLeaves(s.refs))
		})
	}
}

func TestFetchesPauseNoReturnThatTheSourceDoesNotTrack(t *testing.T) {
	d, v := followFakeDolt(t)
	v.describe.Store(&justFetched)
	d.Set(targets{tracking: d.NewCommit("elsewhere"), tracking + "2": d.Main})
	d.flicker()
	d.flicker()
	v.awaitLog("create topic", "delete topic", "create topic", "delete topic")
}

func TestACollectionHidesNoLoop(t *testing.T) {
	for _, fetched := range []bool{false, true} {
		s := newStory(t, false)
		if fetched {
			s.voter.describe.Store(&justFetched)
		}
		s.change(topic, s.dolt.Main)
		s.change(topic, chunk.Addr{})
		s.change(mainRef, s.dolt.NewCommit("so that no restore explains the return"))
		require.Equal(t, fetched, s.pausesWhileWatching(func() {
			s.dolt.Set(targets{topic: s.dolt.Main})
			s.dolt.Collect()
		}))
	}
}
