package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// These cases have a region behind a capped link, with one relay and its replicas. The voters' region has two relays.
const (
	regionRate     = 300_000
	regionReplicas = 12
	// heartbeats is the most bytes a second that a replica's links to other regions may carry besides the log.
	heartbeats = 1500
)

// A small commit races down the feeds, and a middling one travels in its record.
var (
	smallCommit    = chunktest.Shape{Depth: 1, Fanout: 3, LeafSize: 6 << 10}
	middlingCommit = chunktest.Shape{Depth: 1, Fanout: 3, LeafSize: 32 << 10}
)

type region struct {
	*world
	relay    *node
	replicas []*node
	link     *line
	// worstLag is the longest that a watched replica has lacked an entry.
	worstLag  time.Duration
	mayRefuse bool
	// otherBots is how many more branches the bot spreads its commits over.
	otherBots int
}

// inRegion plays a case in which each replica lists its relay, and then the spares.
func inRegion(t *testing.T, spares []string, do func(r *region)) {
	inRegionBoundBy(t, 30*time.Second, spares, do)
}

func inRegionBoundBy(t *testing.T, maxStaleness time.Duration, spares []string, do func(r *region)) {
	inRegionListing(t, maxStaleness, append([]string{"own"}, spares...), do)
}

func inRegionListing(t *testing.T, maxStaleness time.Duration, upstreams []string, do func(r *region)) {
	t.Parallel()
	nodes := []Placement{relay("east", "voter0"), relay("west", "voter0"), relay("own", "voter0")}
	for i := range regionReplicas {
		nodes = append(nodes, replica(fmt.Sprint("replica", i), upstreams...))
	}
	for i := 2; i < len(nodes); i++ {
		nodes[i].Region = 1
	}
	_, err := play(t, Scenario{
		Seed: 1, Voters: 1, Nodes: nodes, Limits: roster.Limits{Hold: time.Hour, MinHistory: time.Second},
		MaxStaleness: maxStaleness, CollectGap: time.Minute, Rate: 50 << 20, RegionRate: regionRate, Discover: true,
	}, func(w *world) {
		w.hushed = true
		w.primary.set("main", w.graph.Tree(shape))
		w.runFor(20 * time.Second) // so that all have measured the others
		do(&region{world: w, relay: w.nodes[2], replicas: w.nodes[3:], link: w.network.entrance(1)})
	})
	require.NoError(t, err)
}

// write has a bot fill a share of the link for a while, and returns how many copies of that the link carried.
func (r *region) write(commit chunktest.Shape, share float64, d time.Duration) (copies float64) {
	before, written := r.link.bytes, 0
	for end := r.now + d; r.now < end; {
		branch := "bot"
		if r.otherBots > 0 {
			branch += fmt.Sprint(int(r.primary.truth.head()) % r.otherBots)
		}
		r.primary.set(branch, r.graph.Tree(commit))
		records, err := r.primary.store.Records(r.primary.store.Head().Position-1, 0)
		r.must(err, "the primary", "read its log")
		size := len(records[0].Entry.Bytes()) + len(records[0].Bundle)
		written += size
		r.runFor(time.Duration(float64(size) / (share * regionRate) * float64(time.Second)))
		r.watch()
	}
	return (float64(r.link.bytes-before) - regionReplicas*heartbeats*d.Seconds()) / float64(written)
}

// watch notes the lag, and demands that no replica refuses reads.
func (r *region) watch() {
	for _, n := range r.replicas {
		if node := n.process.follower.Status(); node.State != status.Ready && !r.mayRefuse {
			r.fail("%s refuses reads: %+v", n.Name, node)
		}
		r.worstLag = max(r.worstLag, r.lagOf(n))
	}
}

func (w *world) lagOf(n *node) time.Duration {
	if position := n.process.store.Head().Position; position < w.primary.truth.head() {
		return w.now - w.primary.truth.after(position).at
	}
	return 0
}

func (r *region) requireCopies(copies, most float64) {
	if copies > most {
		r.fail("the link carried %.1f copies, and may carry %.1f", copies, most)
	}
}

func (r *region) requireLagWithin(limit time.Duration) {
	if r.worstLag > limit {
		r.fail("a replica lagged by %s, and may lag by %s", r.worstLag, limit)
	}
	r.worstLag = 0
}

func (r *region) requireOnReplicas(root chunk.Addr) {
	for _, n := range r.replicas {
		view := n.process.store.View()
		_, err := chunktest.Walk(ctx, view, root)
		view.Release()
		r.must(err, n.Name, "read a commit that came after the burst")
	}
}

// requireWell demands that the replicas follow their relay, and get a commit and its data at once.
func (r *region) requireWell(commit chunktest.Shape) {
	r.worstLag = 0
	r.write(commit, 0.1, time.Second)
	r.requireLagWithin(time.Second / 2)
	r.runFor(time.Second / 2)
	for _, n := range r.replicas {
		if !n.isCurrent() || n.process.followed() != r.relay.Name {
			r.fail("%s is not well: %+v", n.Name, n.process.follower.Status())
		}
	}
}

var spareLists = map[string][]string{"no spare": nil, "a far spare": {"east"}}

func TestARegionIsBackSoonAfterABurst(t *testing.T) {
	for list, spares := range spareLists {
		for size, commit := range map[string]chunktest.Shape{"small": smallCommit, "middling": middlingCommit} {
			t.Run(list+", "+size, func(t *testing.T) {
				inRegion(t, spares, func(r *region) {
					r.write(commit, 2, 10*time.Second)
					r.write(commit, 0.1, 22*time.Second) // the backlog needs 11 s
					r.requireWell(commit)
				})
			})
		}
	}
}

func TestARegionIsBackSoonAfterABurstThatMadeItStale(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.mayRefuse = true
		r.write(smallCommit, 8, 5*time.Second)
		r.write(smallCommit, 0.1, 78*time.Second) // the backlog needs 39 s
		r.requireWell(smallCommit)
	})
}

func TestSiblingsFillTheirGapsFromTheirCourier(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.write(smallCommit, 0.2, 5*time.Second)
		before, received := r.link.bytes, r.replicas[0].process.follower.Status().BytesReceived
		r.createUnshipped("import", several)
		r.awaitCurrent(r.replicas...)
		received = r.replicas[0].process.follower.Status().BytesReceived - received
		r.requireCopies(float64(r.link.bytes-before)/float64(received), 2.2)
	})
}

func TestABurstDelaysNoOtherBranch(t *testing.T) {
	for name, fault := range map[string]func(*node){"with a relay": func(*node) {}, "without": func(n *node) { n.crash(false) }} {
		t.Run(name, func(t *testing.T) {
			inRegion(t, nil, func(r *region) {
				fault(r.relay)
				r.write(middlingCommit, 0.2, 5*time.Second)
				r.worstLag = 0
				for range 5 {
					r.write(middlingCommit, 2, 2*time.Second)
					r.primary.set("main", r.graph.Tree(smallCommit))
				}
				// The link needs a second for the window, which is more than in a real region.
				r.requireLagWithin(1500 * time.Millisecond)
				edit := r.graph.Tree(middlingCommit)
				r.primary.set("main", edit)
				r.runFor(2500 * time.Millisecond) // in its turn, and not after the bot's backlog
				r.requireOnReplicas(edit.Root)
				r.runFor(12500 * time.Millisecond) // that backlog needs 10 s
				if i := slices.IndexFunc(r.replicas, func(n *node) bool { return !n.isCurrent() }); i >= 0 {
					r.fail("%s is not whole", r.replicas[i].Name)
				}
			})
		})
	}
}

func TestAShipmentEntersARegionWithoutItsRelayOnce(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.write(smallCommit, 0.2, 5*time.Second)
		before, received := r.link.bytes, r.replicas[0].process.follower.Status().BytesReceived
		const shipments = 10
		for i := range shipments {
			r.create(fmt.Sprint("import", i), long)
			r.runFor(time.Second)
		}
		r.awaitCurrent(r.replicas...)
		received = r.replicas[0].process.follower.Status().BytesReceived - received
		r.requireCopies(float64(r.link.bytes-before)/float64(received), 1.5)
	})
}

func TestTheCopiesThatEnterARegionDoNotGrowWithItsReplicas(t *testing.T) {
	for list, spares := range spareLists {
		t.Run(list, func(t *testing.T) {
			inRegion(t, spares, func(r *region) {
				const relayFeeds = 3
				r.requireCopies(r.write(smallCommit, 0.1, 20*time.Second), relayFeeds+float64(len(spares))+0.2)
			})
		})
	}
}

func TestReplicasWhoseHomeIsInAnotherRegionShareACopy(t *testing.T) {
	var copies float64
	inRegionListing(t, 30*time.Second, []string{"east"}, func(r *region) {
		r.relay.crash(false)
		r.write(middlingCommit, 0.02, 5*time.Second)
		copies = r.write(middlingCommit, 0.02, 10*time.Second)
	})
	knownbug.Open(t, "far-home-multiplies-the-copies", "copies cross", func(t require.TestingT) {
		require.Less(t, copies, 2.2, "too many copies cross the link")
	})
}

func TestAFarSpareHidesAPauseOfTheRelayFromAllReplicas(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		r.write(shape, 0.01, 3*time.Second)
		r.relay.pause()
		r.write(shape, 0.01, time.Second/2)
		r.requireLagWithin(100 * time.Millisecond)
	})
}

func TestOneReplicaFeedsARegionWithoutItsRelay(t *testing.T) {
	faults := map[string]func(*node){"killed": func(n *node) { n.crash(false) }, "paused": (*node).pause}
	copies := map[string]float64{"killed": 1.2, "paused": 2.2} // a paused relay is still sent its own
	for list, spares := range spareLists {
		for name, fault := range faults {
			t.Run(list+", "+name, func(t *testing.T) {
				inRegion(t, spares, func(r *region) {
					fault(r.relay)
					r.write(middlingCommit, 0.2, 5*time.Second)
					r.requireCopies(r.write(middlingCommit, 0.2, 10*time.Second), copies[name])
					r.requireLagWithin(2 * time.Second)
					r.relay.start()
					r.relay.resume()
					r.write(middlingCommit, 0.2, 15*time.Second)
					r.requireLagWithin(2 * time.Second)
					r.requireWell(middlingCommit)
				})
			})
		}
	}
}

// courier returns the replica that has taken the most records from another region.
func (r *region) courier() *node {
	taken := map[string]int{}
	for _, l := range r.network.wires {
		if r.network.regions[l.to] != 1 {
			taken[l.from] += l.records
		}
	}
	return slices.MaxFunc(r.replicas, func(a, b *node) int { return taken[a.Name] - taken[b.Name] })
}

func onWiresTo(spoil func(*wire)) func(*node) {
	return func(n *node) {
		for _, l := range n.w.network.wires {
			if l.to == n.Name {
				spoil(l)
			}
		}
	}
}

var courierFaults = map[string]func(*node){
	"killed":      func(n *node) { n.crash(false) },
	"paused":      (*node).pause,
	"unreachable": onWiresTo((*wire).cut),
	"garbling":    onWiresTo(func(l *wire) { l.garbled = true }),
}

func TestAFaultyCourierCostsItsSiblingsAMoment(t *testing.T) {
	for name, fault := range courierFaults {
		t.Run(name, func(t *testing.T) {
			inRegion(t, nil, func(r *region) {
				r.relay.crash(false)
				r.write(smallCommit, 0.2, 10*time.Second)
				r.requireLagWithin(2 * time.Second)
				courier := r.courier()
				r.replicas = slices.DeleteFunc(slices.Clone(r.replicas), func(n *node) bool { return n == courier })
				fault(courier)
				r.write(smallCommit, 0.2, 5*time.Second)
				r.requireCopies(r.write(smallCommit, 0.2, 10*time.Second), 2.2)
				r.requireLagWithin(2500 * time.Millisecond)
			})
		})
	}
}

func TestOnePausedCourierAfterAnotherMakesNoSiblingStale(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.write(smallCommit, 0.2, 10*time.Second)
		for range 6 {
			courier := r.courier()
			r.replicas = slices.DeleteFunc(slices.Clone(r.replicas), func(n *node) bool { return n == courier })
			courier.pause()
			r.write(smallCommit, 0.05, 12*time.Second) // little, since each paused one is still sent its copy
			r.requireLagWithin(r.MaxStaleness/6 + 1500*time.Millisecond)
		}
	})
}

// A slowed replica can pass on a quarter of what trickle writes.
var (
	slowed     = onWiresTo(func(l *wire) { l.rate = regionRate / 40 })
	tinyCommit = chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 600}
)

func (r *region) trickle(d time.Duration) { r.write(tinyCommit, 0.1, d) }

func TestReplicasThatAreAllSlowCouriersTakeTheirOwnCopiesInTime(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		for _, n := range r.replicas {
			for _, sibling := range r.replicas {
				r.wire(r.dice, sibling.Name, n.Name)
			}
			slowed(n)
		}
		r.trickle(80 * time.Second)
		r.requireLagWithin(3 * slowCourierCosts)
	})
}

// slowCourierCosts is the most lag that one slow courier may cause: a heartbeat, the patience of 2 s, and the least term of
// a successor that was refused before.
const slowCourierCosts = 4 * time.Second

// throttle gives each link that a node has dialled a slow line of its own, until release.
func throttle(n *node) (release func()) {
	rates := map[*wire]float64{}
	for _, l := range n.w.network.wires {
		if l.from == n.Name {
			rates[l] = l.rate
			l.rate, l.up.line, l.down.line = regionRate/20, &line{}, &line{}
		}
	}
	return func() {
		for l, rate := range rates {
			l.rate = rate
		}
	}
}

func TestOneSlowCourierAfterAnotherCostsItsSiblingsAMomentEach(t *testing.T) {
	for name, fault := range map[string]func(*node){"in sending": slowed, "in receiving": func(n *node) { throttle(n) }} {
		t.Run(name, func(t *testing.T) {
			inRegion(t, nil, func(r *region) {
				r.relay.crash(false)
				r.trickle(5 * time.Second)
				for range 3 {
					for _, l := range r.network.wires {
						l.records = 0
					}
					r.trickle(time.Second)
					courier := r.courier()
					r.replicas = slices.DeleteFunc(slices.Clone(r.replicas), func(n *node) bool { return n == courier })
					fault(courier)
					r.trickle(8 * time.Second)
					r.requireLagWithin(slowCourierCosts)
				}
			})
		})
	}
}

func TestReplicasThatCannotReachEachOtherTakeTheirOwnCopies(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		for _, from := range r.replicas {
			for _, to := range r.replicas {
				r.wire(r.dice, from.Name, to.Name).cut()
			}
		}
		r.relay.crash(false)
		r.write(shape, 0.002, time.Minute)
		r.requireLagWithin(6 * time.Second)
	})
}

func TestReplicasGoBackToARelayThatTheyStarve(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		r.Discover = false
		for _, n := range r.replicas {
			n.crash(false)
			n.start()
		}
		r.runFor(5 * time.Second)
		r.relay.crash(false)
		r.write(middlingCommit, 0.2, 5*time.Second)
		r.relay.start()
		r.write(middlingCommit, 0.2, 25*time.Second)
		r.requireWell(middlingCommit)
	})
}

func TestReplicasLeaveARelayThatAdvancesTooLateForThem(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		throttle(r.relay)
		r.write(smallCommit, 0.2, time.Minute)
	})
}

// copiesOf returns how many copies of a commit the link carried while do ran.
func (r *region) copiesOf(commit chunktest.Shape, do func()) float64 {
	size, before, began := 0, r.link.bytes, r.now
	for _, c := range r.graph.Tree(commit).Chunks {
		size += len(chunk.Pack(c.Data))
	}
	do()
	return (float64(r.link.bytes-before) - regionReplicas*heartbeats*(r.now-began).Seconds()) / float64(size)
}

// readEverywhere has each replica read all its branches at once.
func (r *region) readEverywhere() {
	var open []*transaction
	for _, n := range r.replicas {
		tx := n.process.begin()
		tx.readAll()
		open = append(open, tx)
	}
	for _, tx := range open {
		for !tx.done {
			r.runFor(100 * time.Millisecond)
		}
		r.must(tx.err, tx.Name, "read all")
	}
}

func TestColdReadsEnterARegionOnce(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"through a relay that lacks the data": func(n *node) { n.keep(only()) },
		"without a relay":                     func(n *node) { n.crash(false) },
	} {
		t.Run(name, func(t *testing.T) {
			inRegion(t, []string{"east"}, func(r *region) {
				r.keepNothing()
				fault(r.relay)
				r.write(smallCommit, 0.1, 3*time.Second)
				r.createUnshipped("import", several)
				r.runFor(time.Second)
				r.requireCopies(r.copiesOf(several, r.readEverywhere), 1.5)
			})
		})
	}
}

func TestWipedReplicasFillInFromTheirCourier(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		r.createUnshipped("import", several)
		r.awaitCurrent(r.replicas...)
		r.relay.crash(false)
		r.write(shape, 0.02, 10*time.Second)
		courier := r.courier()
		r.requireCopies(r.copiesOf(several, func() {
			for _, n := range slices.DeleteFunc(slices.Clone(r.replicas[:5]), func(n *node) bool { return n == courier }) {
				n.crash(false)
				n.wipe()
				n.start()
				r.awaitCurrent(n)
			}
		}), 1)
	})
}

func TestReplicasWaitForARelayWhoseLinkIsFull(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		for _, n := range r.replicas {
			n.keep(only("wanted"))
		}
		const ahead = 12
		r.requireCopies(r.copiesOf(several, func() {
			for i := range ahead {
				r.create(fmt.Sprint("ahead", i), several)
			}
			r.create("wanted", several)
			r.awaitCurrent(append(r.replicas, r.relay)...)
		}), ahead+2)
	})
}

func TestReplicasDoNotGoBackToARelayThatIsFarBehindThem(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.write(smallCommit, 0.3, 20*time.Second)
		pauseCourier := func() {
			courier := r.courier()
			r.replicas = slices.DeleteFunc(slices.Clone(r.replicas), func(n *node) bool { return n == courier })
			courier.pause()
			r.write(smallCommit, 0.3, 4*time.Second)
			courier.crash(false)
		}
		pauseCourier()
		pauseCourier() // the next is borne for nearly 3 s
		r.relay.start()
		r.write(smallCommit, 0.3, 11*time.Second)
		r.worstLag = 0
		pauseCourier()
		for _, n := range r.replicas {
			if n.process.followed() == r.relay.Name {
				r.fail("%s has gone back to a relay that is %s behind", n.Name, r.lagOf(r.relay))
			}
		}
	})
}

func TestAFullLinkDoesNotMultiplyTheCouriers(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.write(smallCommit, 0.2, 3*time.Second)
		r.mayRefuse = true
		r.write(smallCommit, 8, 4*time.Second)
		r.write(smallCommit, 0.1, 62*time.Second) // the backlog needs 31 s
		r.worstLag = 0
		r.requireCopies(r.write(smallCommit, 0.2, 5*time.Second), 1.2)
		r.requireLagWithin(time.Second / 2)
	})
}

func TestNodesThatReturnBehindANearlyFullLinkSoonServe(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		away := []*node{r.relay, r.replicas[0], r.replicas[1], r.replicas[2]}
		r.replicas = r.replicas[3:]
		for _, n := range away {
			n.crash(false)
			r.write(middlingCommit, 0.8, 6*time.Second)
		}
		for _, n := range away {
			n.start()
		}
		r.write(middlingCommit, 0.8, 15*time.Second)
		r.replicas = append(r.replicas, away...)
		r.worstLag = 0
		r.write(middlingCommit, 0.8, 5*time.Second)
		r.requireLagWithin(3 * time.Second)
	})
}

func TestAFloodOfSmallCommitsDelaysNoOtherBranch(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.write(smallCommit, 2, 5*time.Second) // the extra feeds take a moment to stop
		r.worstLag = 0
		r.write(smallCommit, 2, 5*time.Second)
		r.requireLagWithin(time.Second)
		r.write(smallCommit, 0.1, 16*time.Second) // the backlog needs 11 s, if it crosses once
		r.requireWell(smallCommit)
	})
}

func TestAFloodOverManyBranchesDelaysNoOtherBranch(t *testing.T) {
	for _, branches := range []int{20, 1000} {
		t.Run(fmt.Sprint(branches), func(t *testing.T) {
			inRegion(t, nil, func(r *region) {
				r.otherBots = branches
				r.write(smallCommit, 2, 5*time.Second)
				r.worstLag = 0
				r.write(smallCommit, 2, 4*time.Second)
				edit := r.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 200})
				r.primary.set("main", edit)
				r.write(smallCommit, 2, time.Second)
				r.requireLagWithin(time.Second)
				r.requireOnReplicas(edit.Root)
				r.write(smallCommit, 0.1, 16*time.Second) // the backlog needs 11 s, if it crosses once
				r.requireWell(smallCommit)
			})
		})
	}
}
