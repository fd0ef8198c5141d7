package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// backWithin is how soon after a trouble's end a relay is on its quickest path again.
const backWithin = 5 * time.Second

// discovering plays a case with three voters, in which the nodes have settled in regions. From c, e is twice as far as
// the others, so it passes for another path.
func discovering(t *testing.T, nodes []Placement, do func(w *world)) {
	t.Parallel()
	_, err := play(t, Scenario{
		Seed: 1, Voters: 3, Nodes: nodes, Limits: roster.Limits{Hold: time.Hour, MinHistory: time.Second},
		MaxStaleness: 30 * time.Second, CollectGap: time.Minute, Rate: 10 << 20, Discover: true,
	}, func(w *world) {
		w.hushed = true
		w.awaitCurrent(w.nodes...)
		w.settle(func(from, to string) time.Duration {
			if from == "c" && to == "e" {
				return 2 * byRegion(from, to)
			}
			return byRegion(from, to)
		})
		w.onWires("", "", func(l *wire) { l.grain = 20 * time.Millisecond })
		do(w)
	})
	require.NoError(t, err)
}

// fiveRegions has enough relays for c to fill its feeds without a voter.
func fiveRegions() []Placement {
	return []Placement{relay("a", "voter0"), relay("b", "a"), relay("c", "b"), relay("d", "voter0"), relay("e", "voter0")}
}

// onWires takes the beginnings of the names at the two ends.
func (w *world) onWires(from, to string, do func(*wire)) {
	for _, l := range w.network.wires {
		if strings.HasPrefix(l.from, from) && strings.HasPrefix(l.to, to) {
			do(l)
		}
	}
}

func (w *world) restart(n *node) {
	n.crash(false)
	n.start()
}

// commitFor makes a small and a long commit in each interval.
func (w *world) commitFor(d, interval time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(interval) {
		w.primary.set("small", w.graph.Tree(shape))
		w.primary.set("long", w.graph.Tree(middlingCommit))
	}
}

// requireOneLink demands that changes of both sizes reach every node sooner than two far links could bring them.
func (w *world) requireOneLink() {
	for range 3 {
		for _, n := range w.nodes {
			w.requireShownWithin(n, 50*time.Millisecond)
		}
		w.primary.set("long", w.graph.Tree(bigRecord))
		w.requireCurrentAfter(75*time.Millisecond, w.nodes)
	}
}

func (w *world) requireAtMost(count, most int, what string) {
	if count > most {
		w.fail("%d %s, and %d may", count, what, most)
	}
}

func late(from, to string, lag time.Duration) func(*world) func() {
	return func(w *world) func() {
		w.onWires(from, to, func(l *wire) { l.lag = lag })
		return func() { w.onWires(from, to, (*wire).mend) }
	}
}

func severed(from, to string) func(*world) func() {
	return func(w *world) func() {
		w.onWires(from, to, (*wire).cut)
		return func() { w.onWires(from, to, (*wire).mend) }
	}
}

func onVoters(begin, end func(*voter)) func(*world) func() {
	return func(w *world) func() {
		affected := w.primary.voters
		for _, v := range affected {
			begin(v)
		}
		return func() {
			for _, v := range affected {
				end(v)
			}
		}
	}
}

// Each trouble begins when it is called, and returns its end.
var troubles = map[string]func(*world) (end func()){
	"a queue before the voters": late("c", "voter", 150*time.Millisecond),
	"a queue on the own line":   late("c", "", 300*time.Millisecond),
	"slow voters":               late("", "voter", 700*time.Millisecond),
	"cut from the voters":       severed("c", "voter"),
	"cut from all":              severed("c", ""),
	"voters restart":            onVoters((*voter).stop, (*voter).start),
	"voters pause":              onVoters(func(v *voter) { v.program.paused = true }, func(v *voter) { v.program.resume() }),
	"no leader":                 func(w *world) func() { w.primary.depose(); return w.primary.elect },
	"loss": func(w *world) func() {
		w.awaitCurrent(w.nodes...) // a join that is lost whole, as TCP never loses it, has a timeout of its own
		w.Loss = 0.3
		return func() { w.Loss = 0 }
	},
	"the relay stalls": func(w *world) func() { w.nodes[2].pause(); return w.nodes[2].resume },
	"commits outrun the links": func(w *world) func() {
		w.onWires("", "", func(l *wire) { l.rate = 40e3 })
		return func() { w.onWires("", "", func(l *wire) { l.rate = 10 << 20 }) }
	},
	"commits outrun the short cut": func(w *world) func() {
		w.onWires("c", "voter", func(l *wire) { l.rate = 40e3 })
		return func() { w.onWires("c", "voter", func(l *wire) { l.rate = 10 << 20 }) }
	},
}

func TestARelayIsBackOnItsShortCutSoonAfterAnyTrouble(t *testing.T) {
	for name, trouble := range troubles {
		for when, restarts := range map[string]bool{"at its start": true, "later": false} {
			t.Run(name+", "+when, func(t *testing.T) {
				discovering(t, fiveRegions(), func(w *world) {
					for _, lasts := range []time.Duration{7 * time.Second, 70 * time.Second} {
						if restarts {
							w.restart(w.nodes[2])
						}
						end := trouble(w)
						w.commitFor(lasts, time.Second)
						end()
						w.runFor(backWithin)
						w.requireOneLink()
					}
				})
			})
		}
	}
}

func TestAReplicaIsBackAtItsRelaySoonAfterLossOrOverload(t *testing.T) {
	for _, name := range []string{"loss", "commits outrun the links"} {
		t.Run(name, func(t *testing.T) {
			discovering(t, append(fiveRegions(), replica("c-replica", "c")), func(w *world) {
				end := troubles[name](w)
				w.commitFor(70*time.Second, time.Second)
				end()
				w.runFor(backWithin)
				w.requireOneLink()
			})
		})
	}
}

func TestBriefTroublesDoNotAddUp(t *testing.T) {
	discovering(t, fiveRegions(), func(w *world) {
		for range 6 {
			end := late("c", "voter", 600*time.Millisecond)(w)
			w.commitFor(time.Second, time.Second)
			end()
			w.runFor(backWithin)
			w.requireOneLink()
		}
	})
}

func (w *world) requireParent(n *node, name string) {
	if feeds := n.process.follower.Status().Feeds; len(feeds) == 0 || feeds[0] != name {
		w.fail("%s should follow %s, and takes from %v", n.Name, name, feeds)
	}
}

func TestTheMishapsOfAParentDoNotAddUp(t *testing.T) {
	script(t, twoRelays(), func(w *world) {
		w.settle(tenMilliseconds)
		for range 4 {
			end := late("tip", "left", 600*time.Millisecond)(w)
			w.commitFor(time.Second, time.Second)
			w.requireParent(w.last(), "right")
			end()
			w.runFor(backWithin)
			w.requireParent(w.last(), "left")
		}
	})
}

func TestShipmentsAreBackOnAShortCutSoonAfterItWasOftenTooNarrow(t *testing.T) {
	var byShortCut int
	discovering(t, fiveRegions(), func(w *world) {
		end := troubles["commits outrun the short cut"](w)
		w.commitFor(50*time.Second, time.Second)
		end()
		w.runFor(backWithin)
		w.onWires("c", "voter", func(l *wire) { l.bulkBytes = 0 })
		w.create("import", several)
		w.awaitCurrent(w.nodes...)
		w.onWires("c", "voter", func(l *wire) { byShortCut += l.bulkBytes })
	})
	knownbug.Open(t, "narrow-link-is-avoided-after-its-cure", "the long way", func(t require.TestingT) {
		require.Greater(t, byShortCut, 1<<20, "the shipment went the long way")
	})
}

func TestAReplicaDoesNotGoBackToAParentThatCannotHearIt(t *testing.T) {
	script(t, twoRelays(), func(w *world) {
		w.settle(tenMilliseconds)
		tip := w.last()
		tip.wires[0].up.cut = true
		w.runFor(backWithin)
		for range 30 {
			w.commitFor(time.Second, time.Second)
			w.requireParent(tip, "right")
		}
		tip.wires[0].mend()
		w.runFor(backWithin)
		w.requireParent(tip, "left")
	})
}

// Here c cannot reach the voters, and its quickest path is through c2, which it does not list.
func TestARelayIsBackOnAShortCutThroughAnotherRelay(t *testing.T) {
	nodes := []Placement{relay("a", "voter0"), relay("b", "a"), relay("c", "b"), relay("c2", "voter0"), relay("d", "voter0")}
	for name, c := range map[string]struct {
		trouble  func(*world) func()
		restarts bool
	}{
		"its link is late":           {trouble: late("c", "c2", 300*time.Millisecond)},
		"its link is cut":            {trouble: severed("c", "c2")},
		"a full line from the start": {trouble: late("c", "", 300*time.Millisecond), restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			discovering(t, nodes, func(w *world) {
				for _, v := range w.primary.voters {
					w.wire(w.dice, "c", v.name).cut()
				}
				w.runFor(time.Minute)
				w.requireOneLink()
				if c.restarts {
					w.restart(w.nodes[2])
				}
				end := c.trouble(w)
				w.commitFor(70*time.Second, time.Second)
				end()
				w.runFor(backWithin)
				w.requireOneLink()
			})
		})
	}
}

func TestAReplicaFindsASecondFeedThatSeemedFarUnderLoad(t *testing.T) {
	discovering(t, []Placement{relay("a1", "voter0"), relay("a2", "voter0"), replica("a-replica", "a1")}, func(w *world) {
		w.restart(w.last())
		w.runFor(time.Millisecond)
		end := late("a-replica", "", 100*time.Millisecond)(w)
		late("a-replica", "a2", 300*time.Millisecond)(w)
		w.runFor(20 * time.Second)
		end()
		w.runFor(2 * backWithin) // a replica measures its links less often
		if feeds := w.last().process.follower.Status().Feeds; !slices.Equal(feeds, []string{"a1", "a2"}) {
			w.fail("the replica takes from %v", feeds)
		}
	})
}

func TestExtraFeedsAreBackSoonAfterOthersHaveCrowdedTheLine(t *testing.T) {
	script(t, twoRelays(), func(w *world) {
		w.settle(tenMilliseconds)
		end := late("tip", "", 600*time.Millisecond)(w)
		w.runFor(35 * time.Second)
		end()
		w.runFor(backWithin)
		if feeds := w.last().process.follower.Status().Feeds; len(feeds) != 2 {
			w.fail("the replica takes from %v", feeds)
		}
	})
}

func TestANarrowShortCutIsSeldomTried(t *testing.T) {
	discovering(t, fiveRegions(), func(w *world) {
		w.onWires("c", "voter", func(l *wire) { l.rate = 100e3 })
		delayed := 0
		for range 100 {
			w.primary.set("long", w.graph.Tree(bigRecord))
			if w.runFor(150 * time.Millisecond); !w.nodes[2].showsAll() {
				delayed++
			}
			w.runFor(2850 * time.Millisecond)
		}
		t.Logf("%d commits were delayed", delayed)
		w.requireAtMost(delayed, 10, "commits were delayed")
	})
}

func TestAQuietClusterDoesNotDialTheVoters(t *testing.T) {
	const relays, replicasEach, watched = 8, 3, 2 * time.Minute
	nodes := []Placement{relay("v-relay", "voter0")}
	for i, region := range "abcdvvv" { // those in the voters' region can gain nothing
		name := fmt.Sprintf("%c-relay%d", region, i)
		nodes = append(nodes, relay(name, "v-relay"))
		for j := range replicasEach {
			nodes = append(nodes, replica(fmt.Sprintf("%c-replica%d-%d", region, i, j), name))
		}
	}
	discovering(t, nodes, func(w *world) {
		count := func(to string) (dials, messages int) {
			w.onWires("", to, func(l *wire) { dials, messages, l.dials, l.messages = dials+l.dials, messages+l.messages, 0, 0 })
			return dials, messages
		}
		count("")
		w.runFor(watched)
		dials, messages := count("voter")
		others, _ := count("")
		t.Logf("in %s the voters had %d dials and %d messages, and the relays %d dials", watched, dials, messages, others)
		w.requireAtMost(dials, 0, "dials reached the voters")
		w.requireAtMost(others, 2*relays*relays, "dials reached the relays")

		w.primary.voters[2].stop()
		w.runFor(watched)
		dials, _ = count("voter")
		w.requireAtMost(dials, relays*int(watched/time.Second), "dials went to a voter that is down")
	})
}

// A dial that gets no answer opens another socket each second, so one that may take minutes holds over a hundred.
func TestARelayThatIsWalledOffFromTheVotersOnlyKnocks(t *testing.T) {
	discovering(t, fiveRegions(), func(w *world) {
		end := severed("c", "voter")(w)
		w.restart(w.nodes[2])
		w.runFor(15 * time.Second)
		const seconds = 30
		w.onWires("c", "voter", func(l *wire) { l.dials = 0 })
		for range seconds {
			var earlier []context.Context
			w.onWires("c", "voter", func(l *wire) {
				w.requireAtMost(len(l.dialling), 1, "dials are open to a voter")
				earlier = append(earlier, l.dialling...)
			})
			if w.runFor(time.Second); slices.ContainsFunc(earlier, func(dial context.Context) bool { return dial.Err() == nil }) {
				w.fail("a dial has lasted for long enough to send a second packet")
			}
		}
		w.onWires("c", "voter", func(l *wire) { w.requireAtMost(l.dials, seconds*3/4, "dials went to a voter") })
		end()
		w.runFor(backWithin)
		w.requireOneLink()
	})
}

func TestARaceDoesNotFillALineThatHasRoomForOneCopy(t *testing.T) {
	const gap, copiesThatFit, recordSize = 100 * time.Millisecond, 1.3, 99e3
	discovering(t, fiveRegions(), func(w *world) {
		end := troubles["commits outrun the short cut"](w)
		w.commitFor(70*time.Second, time.Second)
		end()
		own := &line{shared: true}
		w.onWires("c", "", func(l *wire) { l.down.line, l.rate = own, copiesThatFit*recordSize/gap.Seconds() })
		lag := slices.Max(w.sortedLags(10*time.Second, gap))
		w.requireAtMost(lag, 500, "ms of lag were seen")
	})
}
