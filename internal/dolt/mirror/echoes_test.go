package mirror_test

import (
	"fmt"
	"net/http"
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
		for _, together := range []bool{false, true} {
			t.Run(fmt.Sprintf("new leader %t, one root %t", newLeader, together), func(t *testing.T) {
				s := newStory(t, false)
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
