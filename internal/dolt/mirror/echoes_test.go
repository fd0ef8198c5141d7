package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const tracking = "refs/remotes/cluster/topic"

// A Dolt server that replicates from a lagging replica of its own mirror creates again what was just deleted.
func TestALoopThroughDoltBringsNoBranchBack(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		s := newStory(t, false)
		s.change(topic, s.dolt.main)
		s.change(topic, chunk.Addr{})
		pull := func() {
			for _, root := range []targets{{topic: s.dolt.main}, {tracking: s.dolt.main}, {tracking: {}}} {
				s.dolt.set(root)
				time.Sleep(10 * time.Millisecond) // the mirror may read each root by itself
			}
		}
		if newLeader {
			require.True(t, s.pauses(pull))
		} else {
			pull()
		}
		s.voter.await(mirror.Paused, "replicate from this cluster")
		require.Equal(t, s.refs, refsOf(t, s.voter))
	}
}

func TestRemotesOfTheSourceAreNoLoop(t *testing.T) {
	d, v := followFakeDolt(t)
	for _, root := range []targets{
		{topic: d.main}, {tracking: d.main}, // a new branch is pushed
		{topic: {}}, {topic: d.main}, // and checked out again
		{"refs/remotes/cluster/main": d.main},
	} {
		d.set(root)
	}
	v.awaitLog("create topic", "delete topic", "create topic")
}
