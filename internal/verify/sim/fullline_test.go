package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestARelayKeepsAParentWhoseShipmentsDelayItsOffers(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		throttle(r.relay)
		r.create("import", several)
		changes, parent := 0, r.relay.process.followed()
		for end := r.now + 90*time.Second; !r.relay.isCurrent(); r.runFor(100 * time.Millisecond) {
			if now := r.relay.process.followed(); now != parent {
				changes, parent = changes+1, now
			}
			if changes > 12 || r.now > end {
				r.fail("the relay has changed its parent %d times, and lacks a commit that its line carries in 45 s", changes)
			}
		}
	})
}

func TestReplicasAskTheirRelayAgainOnceItIsBack(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		r.keepNothing()
		r.createUnshipped("first", shape)
		r.runFor(time.Second)
		r.relay.pause()
		r.readEverywhere() // each finds that the relay has stalled
		r.runFor(6 * time.Second)
		r.relay.resume()
		r.runFor(10 * time.Second)
		r.createUnshipped("import", several)
		r.runFor(time.Second / 2)
		r.requireCopies(r.copiesOf(several, r.readEverywhere), 2.2) // the relay's fill, and what queries could not wait for
	})
}

func TestAFloodOfTinyCommitsOverManyBranchesDelaysNoEntry(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		for _, n := range r.replicas[1:] {
			n.crash(false)
		}
		r.replicas, r.otherBots = r.replicas[:1], 1000
		r.write(tinyCommit, 1.6, 5*time.Second)
		r.worstLag = 0
		r.write(tinyCommit, 1.6, 2*time.Second)
		r.requireLagWithin(time.Second)
	})
}

// When the relay is healed, it pushes its backlog to replicas that are just coming home. None may be left with half of it.
func TestAnElectionIsNotTakenForASlowLinkIntoTheRegion(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		r.write(smallCommit, 0.1, time.Second)
		for _, l := range r.network.wires {
			l.down.cut, l.up.cut = l.from == r.relay.Name, l.to == r.relay.Name // it hears nothing
		}
		isAway := func(n *node) bool { return n.process.followed() != r.relay.Name }
		r.write(smallCommit, 0.1, time.Second)
		for !slices.ContainsFunc(r.replicas, isAway) {
			r.runFor(10 * time.Millisecond)
		}
		r.primary.depose() // the deaf relay is now the only upstream that claims to have a route
		r.runFor(2500 * time.Millisecond)
		r.primary.elect()
		r.write(smallCommit, 0.1, 2*time.Second)
		for _, n := range r.replicas {
			if !isAway(n) {
				r.fail("%s stays with a relay that has no route", n.Name)
			}
		}
		r.write(smallCommit, 0.1, 4*time.Second)
	})
}

// keepNothing has the replicas read everything through.
func (r *region) keepNothing() {
	for _, n := range r.replicas {
		n.crash(false)
		n.Keeps, n.cacheSize = only(), 1<<30
		n.start()
	}
	r.runFor(5 * time.Second)
}

func TestEntriesStillGoFirstWhenARelayBehindAFullLinkSubscribesAgain(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.write(middlingCommit, 2, 4*time.Second)
		r.worstLag = 0
		for range 6 {
			for _, l := range r.relay.wires {
				l.reset()
			}
			r.write(middlingCommit, 2, 1900*time.Millisecond)
		}
		r.requireLagWithin(3 * time.Second) // each connection has a new window, for which the link needs a second
	})
}

func TestReplicasFillTheirGapsFromTheCopyThatTheirRelayIsTaking(t *testing.T) {
	const commits = 8
	var copies float64
	inRegion(t, nil, func(r *region) {
		all := append([]*node{r.relay}, r.replicas...)
		for _, n := range all {
			n.crash(false)
		}
		for i := range commits {
			r.createUnshipped(fmt.Sprint("import", i), several)
		}
		for range 300 { // so that the relay takes a copy
			r.primary.set("churn", r.graph.Tree(tinyCommit))
		}
		r.Discover = false
		copies = r.copiesOf(several, func() {
			for _, n := range all {
				n.start()
			}
			r.awaitCurrent(all...)
		})
	})
	require.LessOrEqual(t, copies, commits*1.3, "the data crosses again")
}

func TestARelayThatReturnsTakesFromItsRegionWhatHasCrossedAlready(t *testing.T) {
	var copies float64
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.write(tinyCommit, 0.01, 5*time.Second)
		r.createUnshipped("import", several)
		r.awaitCurrent(r.replicas...)
		copies = r.copiesOf(several, func() {
			r.relay.start()
			r.awaitCurrent(r.relay)
		})
	})
	knownbug.Open(t, "cold-read-outlasts-full-link", "crosses again", func(t require.TestingT) {
		require.Less(t, copies, 0.5, "the data crosses again")
	})
}

// Each fault comes with a burst that the line cannot carry. A replica is excused only until the end of its own fault's round.
func TestAStormBehindANarrowLineLeavesSoundReplicasAvailable(t *testing.T) {
	const maxStaleness = 10 * time.Second // as in the storms of real processes
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inRegionBoundBy(t, maxStaleness, []string{"east"}, func(r *region) {
				random, all := rand.New(rand.NewPCG(seed, 0)), r.replicas[:6]
				for _, n := range r.replicas[len(all):] {
					n.crash(false)
				}
				for round := range 4 {
					victim := r.relay
					if round%2 == 1 {
						victim = all[random.IntN(len(all))]
					}
					r.replicas = slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return n == victim })
					courierFaults[[]string{"killed", "paused"}[random.IntN(2)]](victim)
					r.write(middlingCommit, 2, time.Duration(2+random.IntN(4))*time.Second)
					victim.start()
					victim.resume()
					r.write(smallCommit, 0.5, 6*time.Second)
					r.requireLagWithin(maxStaleness)
				}
				r.runFor(30 * time.Second) // the backlog needs up to a minute, with a copy for the relay and one for the courier
				r.awaitCurrent(all...)
			})
		})
	}
}
