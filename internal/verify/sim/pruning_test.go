package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

const hold = 2 * time.Minute

var deep = chunktest.Shape{Depth: 3, Fanout: 3, LeafSize: 100}

// script plays a case on one voter and some followers, with no faults or changes but its own.
// It makes the test parallel.
func script(t *testing.T, nodes []Placement, do func(w *world)) Result {
	t.Helper()
	t.Parallel()
	result, err := play(t, Scenario{
		Seed: 1, Voters: 1, Nodes: nodes, Limits: roster.Limits{Hold: hold, MinHistory: time.Second},
		MaxStaleness: 30 * time.Second, CollectGap: 5 * time.Second, Rate: 100_000,
	}, func(w *world) {
		w.hushed = true // so that only the script's own reads fill caches and hold the floor
		w.awaitCurrent(w.nodes...)
		do(w)
	})
	require.NoError(t, err)
	return result
}

func relay(name string, upstreams ...string) Placement {
	return Placement{Name: name, Role: status.Relay, Upstreams: upstreams}
}

func replica(name string, upstreams ...string) Placement {
	return Placement{Name: name, Role: status.Replica, Upstreams: upstreams}
}

func caching(p Placement) Placement {
	p.Keeps = only()
	return p
}

func (w *world) last() *node { return w.nodes[len(w.nodes)-1] }

func (w *world) awaitCurrent(nodes ...*node) {
	for _, n := range nodes {
		w.await(n.Name+" is current", time.Minute, n.isCurrent)
	}
}

// create makes a branch. It ships the chunks, so that they reach no node which does not keep it.
func (w *world) create(name string, shape chunktest.Shape) chunk.Addr {
	commit := w.graph.Tree(shape)
	s := w.primary.beginShipping(w.primary.voters[0], name, commit)
	s.pack(false)
	s.land()
	return commit.Root
}

// createUnshipped makes a branch whose chunks must be loaded by hash.
func (w *world) createUnshipped(name string, shape chunktest.Shape) chunk.Addr {
	commit := w.graph.Tree(shape)
	w.primary.propose(commit.Chunks, &bundle.Reference{ID: 1<<63 | w.Uint64()}, w.primary.move(name, commit.Root))
	return commit.Root
}

func (w *world) delete(name string) { w.primary.set(name, chunktest.Commit{}) }

// churnFor makes a change and has every hop collect, every few seconds.
func (w *world) churnFor(d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(3 * time.Second) {
		w.primary.set("churn", w.graph.Tree(shape))
		w.collectEverywhere()
	}
}

// beginOnDoomed opens a transaction on the last node, and then deletes a branch that it has not read yet.
func (w *world) beginOnDoomed() (tx *transaction, doomed chunk.Addr) {
	doomed = w.create("doomed", deep)
	w.awaitCurrent(w.nodes...)
	tx = w.last().process.begin()
	w.delete("doomed")
	return tx, doomed
}

func (w *world) requireReads(tx *transaction) {
	w.finish(tx)
	w.must(tx.err, tx.Name, "finish its transaction")
}

// requirePruned churns until no node has a commit, which shows that it was only the hold which kept it.
func (w *world) requirePruned(root chunk.Addr) {
	w.churnFor(30 * time.Second)
	w.checkNoNodeHas(root)
}

func TestALongTransactionOutlastsItsBranch(t *testing.T) {
	for name, nodes := range map[string][]Placement{
		"on a caching replica": {relay("upper", "voter0"), relay("lower", "upper"),
			caching(replica("reader", "lower"))},
		"below a caching relay": {
			relay("upper", "voter0"), caching(relay("lower", "upper")), caching(replica("reader", "lower")),
		},
		"on a caching relay": {caching(relay("upper", "voter0")), caching(relay("reader", "upper"))},
	} {
		t.Run(name, func(t *testing.T) {
			result := script(t, nodes, func(w *world) {
				tx, doomed := w.beginOnDoomed()
				w.churnFor(hold * 3 / 4)
				w.requireReads(tx)
				w.requirePruned(doomed)
			})
			require.Positive(t, result.Seen["read through"])
		})
	}
}

func TestATransactionPastTheHoldGetsARetryableError(t *testing.T) {
	result := script(t, []Placement{relay("relay", "voter0"), caching(replica("reader", "relay"))}, func(w *world) {
		tx, _ := w.beginOnDoomed()
		w.churnFor(hold + 30*time.Second)
		w.finish(tx)
	})
	require.Equal(t, 1, result.Seen["chunks pruned past a hold"])
}

func TestFillingOtherGapsDoesNotProlongATransactionsHold(t *testing.T) {
	reader := replica("reader", "voter0")
	reader.Keeps = only("main")
	result := script(t, []Placement{reader}, func(w *world) {
		tx, _ := w.beginOnDoomed()
		for end := w.now + hold + 30*time.Second; w.now < end; w.churnFor(5 * time.Second) {
			w.createUnshipped("main", shape)
		}
		w.finish(tx)
	})
	require.Equal(t, 1, result.Seen["chunks pruned past a hold"])
}

func TestATransactionMovesToARelayThatWasJustWiped(t *testing.T) {
	nodes := []Placement{relay("first", "voter0"), relay("second", "voter0"),
		caching(replica("reader", "first", "second"))}
	// The delays catch the second relay before it joins, in its first copy, as it fills in its log, and afterwards.
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, time.Second, 2 * time.Second, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			script(t, nodes, func(w *world) {
				first, second := w.nodes[0], w.nodes[1]
				w.churnFor(10 * time.Second)
				tx, _ := w.beginOnDoomed()
				w.churnFor(hold / 4)
				second.wipe()
				second.start()
				first.crash(true)
				w.runFor(delay)
				w.collectEverywhere()
				w.requireReads(tx)
			})
		})
	}
}

func TestABranchIsCreatedAgainAtAnOrphan(t *testing.T) {
	nodes := []Placement{
		relay("upper", "voter0"), caching(relay("lower", "upper")), replica("whole", "lower"),
		caching(replica("reader", "lower")),
		caching(replica("holder", "voter0")),
	}
	result := script(t, nodes, func(w *world) {
		// The holder's transaction keeps the orphan on the primary, while the whole replica prunes it.
		tx, orphan := w.beginOnDoomed()
		w.churnFor(20 * time.Second)
		w.checkLacks("whole", w.nodes[2].process.store, orphan)
		if !w.primary.set("doomed", chunktest.Commit{Root: orphan}) {
			w.fail("the primary has pruned the orphan")
		}
		w.requireReads(tx)
		w.churnFor(20 * time.Second)
	})
	require.Positive(t, result.Seen["chunks fetched by hash"])
}

func TestASpoiltCacheCostsOnlyTime(t *testing.T) {
	for name, fault := range map[string]cacheFault{"flipped": flipBits, "truncated": truncate, "wiped": remove} {
		t.Run(name, func(t *testing.T) {
			result := script(t, []Placement{caching(relay("relay", "voter0")), caching(replica("reader", "relay"))},
				func(w *world) {
					w.create("main", deep)
					w.awaitCurrent(w.nodes...)
					w.checkReads(w.last())
					for _, n := range w.nodes {
						n.spoilCache(fault)
					}
					w.checkReads(w.last())
					for _, n := range w.nodes {
						n.crash(false)
						n.spoilCache(fault)
						n.start()
					}
					w.awaitCurrent(w.nodes...)
					w.checkReads(w.last())
				})
			require.GreaterOrEqual(t, result.Seen["cached file spoilt"], 2)
			require.GreaterOrEqual(t, result.Seen["read through"], 2)
		})
	}
}

func TestAKillAtEveryStepOfFillingIn(t *testing.T) {
	for _, victim := range []Placement{relay("victim", "relay"), replica("victim", "relay")} {
		t.Run(string(victim.Role), func(t *testing.T) {
			result := script(t, []Placement{relay("relay", "voter0"), victim}, func(w *world) {
				w.create("main", deep)
				w.churnFor(10 * time.Second)
				for step, n := 1, w.last(); ; step++ {
					n.wipe()
					n.killIn = step
					n.start()
					w.primary.set("churn", w.graph.Tree(shape))
					w.await("it is whole or killed", time.Minute, func() bool {
						return n.process == nil || n.isCurrent()
					})
					if n.process != nil {
						return
					}
					w.collectEverywhere()
					n.start()
					w.awaitCurrent(n)
					w.checkReads(n)
				}
			})
			require.Greater(t, result.Seen["killed while filling in"], deep.Depth)
		})
	}
}

func TestNodesReturnAfterALongAbsence(t *testing.T) {
	nodes := []Placement{
		relay("upper", "voter0"), caching(relay("lower", "upper")), replica("whole", "lower"),
		caching(replica("reader", "lower")),
	}
	// A hold stands for a week here, so the first is three days.
	for away, resyncs := range map[time.Duration]int{hold * 3 / 7: 0, hold * 10 / 7: 3} {
		t.Run(away.String(), func(t *testing.T) {
			result := script(t, nodes, func(w *world) {
				w.create("main", deep)
				tx, _ := w.beginOnDoomed()
				w.runFor(3 * time.Second)
				w.nodes[1].crash(true)
				w.nodes[2].crash(true)
				w.last().pause()
				w.create("main", deep)
				w.churnFor(away)
				w.heal()
				w.awaitCurrent(w.nodes...)
				if w.finish(tx); resyncs == 0 {
					w.must(tx.err, tx.Name, "finish its transaction")
				}
			})
			require.Equal(t, resyncs, result.Seen["resync"])
		})
	}
}

func TestKeepChangesUnderATransaction(t *testing.T) {
	selections := []reflog.Selection{{}, only(), only("doomed"), only("main")}
	for i, from := range selections {
		for j, to := range selections {
			t.Run(fmt.Sprint(i, " to ", j), func(t *testing.T) {
				nodes := []Placement{relay("relay", "voter0"), replica("reader", "relay")}
				nodes[0].Keeps, nodes[1].Keeps = from, from
				script(t, nodes, func(w *world) {
					w.create("main", deep)
					tx, _ := w.beginOnDoomed()
					for _, n := range w.nodes {
						n.keep(to)
					}
					w.churnFor(15 * time.Second)
					w.requireReads(tx)
				})
			})
		}
	}
}

func TestASlowFirstCopyKeepsItsHold(t *testing.T) {
	for way, create := range map[string]func(*world, string, chunktest.Shape) chunk.Addr{
		"as a shipment": (*world).create, "by hash": (*world).createUnshipped,
	} {
		for role, place := range map[string]func(string, ...string) Placement{"relay": relay, "replica": replica} {
			t.Run(way+" to a "+role, func(t *testing.T) {
				result := script(t, []Placement{relay("relay", "voter0"), place("fresh", "relay")}, func(w *world) {
					n := w.last()
					n.wipe()
					create(w, "doomed", chunktest.Shape{Depth: 2, Fanout: 100, LeafSize: 600})
					w.Limits.Hold = 30 * time.Second
					w.nodes[0].wires[0].rate = 10 << 20
					w.awaitCurrent(w.nodes[0])
					n.wires[0].rate = 50_000
					n.start()
					w.runFor(10 * time.Second)
					if role == "relay" { // a replica would give the branch up, and be done
						w.delete("doomed")
					}
					w.churnFor(w.Limits.Hold + 10*time.Second)
					if !n.process.store.HasGap() {
						w.fail("the copy was not slow")
					}
				})
				require.Zero(t, result.Seen["hold ran out"])
			})
		}
	}
}
