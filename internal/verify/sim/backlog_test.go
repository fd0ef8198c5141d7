package sim

import (
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func (r *region) keepReplicas(count int) {
	for _, n := range r.replicas[count:] {
		n.crash(false)
	}
	r.replicas = r.replicas[:count]
}

func TestAReadPullsItsBranchOutOfAFlood(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.keepReplicas(3)
		r.otherBots = 1000
		r.write(smallCommit, 2, 8*time.Second)
		head := r.graph.Tree(smallCommit) // it is detached with the flood
		r.primary.set("main", head)
		edit := func() {
			head = r.graph.Edit(head.Root)
			r.primary.set("main", head)
			r.write(smallCommit, 2, time.Second)
		}
		edit()
		edit()
		for _, n := range r.replicas {
			n.process.begin().read(head.Root)
		}
		r.write(smallCommit, 2, time.Second)
		r.requireOnReplicas(head.Root) // the flood's backlog needs 10 s
		r.write(smallCommit, 0.1, 19*time.Second)
		r.requireWell(smallCommit)
	})
}

func TestARegionThatReturnsAfterManyChangesShowsThemBeforeItHasTheirData(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		const changes = 9000
		r.keepReplicas(1)
		r.relay.pause()
		r.replicas[0].pause()
		for range changes {
			r.primary.set("bot", r.graph.Tree(chunktest.Shape{LeafSize: 1200}))
		}
		r.runFor(time.Second)
		r.relay.crash(false)
		r.relay.start()
		r.replicas[0].resume()
		r.runFor(14 * time.Second) // the entries need 10 s of the link, and their bundles 36
		if lag := r.lagOf(r.replicas[0]); lag > 0 {
			r.fail("the replica lags by %s", lag)
		}
		r.runFor(50 * time.Second)
		r.requireWell(smallCommit)
	})
}

// The relay has a backlog, and then lacks its data. But so do the replicas, and no other upstream has less for them.
func TestARegionThatWasCutOffCatchesUpByItsRelayAlone(t *testing.T) {
	for list, spares := range spareLists {
		t.Run(list, func(t *testing.T) {
			inRegion(t, spares, func(r *region) {
				r.keepReplicas(4)
				r.mayRefuse = true
				onEntrance := func(do func(*wire)) {
					for _, n := range r.nodes[2:] {
						for _, far := range []string{"voter0", "east", "west"} {
							do(r.wire(r.dice, n.Name, far))
						}
					}
				}
				onEntrance((*wire).cut)
				r.write(smallCommit, 0.4, 35*time.Second)
				onEntrance((*wire).mend)
				for end := r.now + 22*time.Second; r.now < end; { // the backlog needs 16 s
					r.write(smallCommit, 0.1, time.Millisecond)
					for _, n := range r.replicas {
						r.requireParent(n, r.relay.Name)
					}
				}
				r.requireWell(smallCommit)
			})
		})
	}
}
