package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// withRealVoters plays a case once the voters, a relay and a replica are ready. The first of the voters leads.
func withRealVoters(t *testing.T, count int, do func(g *realGroup, voters []*realVoter)) {
	t.Parallel()
	scenario := Scenario{
		Seed: 1, Voters: count, Real: &RealVoters{Distance: time.Millisecond, Sync: 2 * time.Millisecond},
		Limits: roster.Limits{Hold: time.Hour, MinHistory: time.Second}, MaxStaleness: 30 * time.Second,
		CollectGap: 10 * time.Second, Rate: 10 << 20,
	}
	scenario.Nodes = []Placement{relay("relay", scenario.voterAddresses()...), replica("replica", "relay")}
	_, err := play(t, scenario, func(w *world) {
		g := w.top.(*realGroup)
		g.checkService()
		w.awaitCurrent(w.nodes...)
		leader := slices.Index(g.voters, g.leader())
		do(g, slices.Concat(g.voters[leader:], g.voters[:leader]))
		w.heal()
		g.checkService()
	})
	require.NoError(t, err)
}

// The disks that are quickest to have the write are the ones that are destroyed.
func TestAConfirmedWriteOutlivesAPowerCutAndTheLossOfAMinority(t *testing.T) {
	for _, count := range []int{3, 5} {
		for _, c := range []struct {
			name               string
			firstQuick, writer int
		}{
			{"a quick leader writes", 0, 0}, {"a slow leader writes", 1, 0},
			{"a slow voter writes to a quick leader", 0, count - 1}, {"a quick voter writes to a slow leader", 1, 1},
		} {
			t.Run(fmt.Sprint(count, " voters, ", c.name), func(t *testing.T) {
				withRealVoters(t, count, func(g *realGroup, voters []*realVoter) {
					quick := voters[c.firstQuick:][:count/2]
					for i, v := range voters {
						if !slices.Contains(quick, v) {
							v.slowDisk(time.Duration(count-i)*200*time.Millisecond, 0)
						}
					}
					g.cutPowerAtConfirmation(voters, quick)
					g.confirm(voters[c.writer].process.create())
				})
			})
		}
	}
}

// A voter applies what a majority has, so it comes back here with its store ahead of its own log.
func TestPowerIsLostWhileOneRaftLogIsSecondsBehind(t *testing.T) {
	for slow, whose := range []string{"the leader's", "another's"} {
		for _, victims := range []string{"it alone", "all"} {
			t.Run(whose+", and it hits "+victims, func(t *testing.T) {
				withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
					voters[slow].slowDisk(slowestSync, 0)
					g.writeFor(voterSyncInterval*3/2, voters...)
					if victims != "all" {
						voters = voters[slow:][:1]
					}
					g.cutPower(voters, nil)
				})
			})
		}
	}
}

// writeFor begins 20 writes a second, at the voters in turn.
func (g *realGroup) writeFor(d time.Duration, voters ...*realVoter) (writes []*write) {
	for end := g.w.now + d; g.w.now < end; g.w.runFor(50 * time.Millisecond) {
		writes = append(writes, voters[len(writes)%len(voters)].process.create())
	}
	return writes
}

// slowestWrite waits for the writes, all of which must land.
func (g *realGroup) slowestWrite(writes []*write) (slowest time.Duration) {
	g.confirm(writes...)
	for _, wr := range writes {
		slowest = max(slowest, wr.took)
	}
	return slowest
}

const promptWrite = 100 * time.Millisecond

func TestASlowVoterThatDoesNotLeadDelaysNoWriteAtTheOthers(t *testing.T) {
	for name, trouble := range map[string]func(*realVoter){
		"slow disk": func(v *realVoter) { v.slowDisk(3*time.Second, 3*time.Second) },
		"starved":   func(v *realVoter) { v.w.starvation("", v, longestStarving).begin() },
		"cut off": func(v *realVoter) {
			for _, l := range v.g.wiresOf(v) {
				l.cut()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var slowest time.Duration
			withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
				trouble(voters[2])
				slowest = g.slowestWrite(g.writeFor(10*time.Second, voters[:2]...))
			})
			require.Less(t, slowest, promptWrite)
		})
	}
}

func TestASlowDiskAtTheLeaderDelaysNoWrite(t *testing.T) { checkSlowDisks(t, 3, 0) }

func TestASlowDiskAtAnotherVoterDelaysNoWrite(t *testing.T) { checkSlowDisks(t, 3, 1) }

func TestSlowDisksAtTwoOfFiveVotersDelayNoWrite(t *testing.T) { checkSlowDisks(t, 5, 0, 1) }

// checkSlowDisks writes at every voter. A leader whose syncs take 3 s also hands over meanwhile.
func checkSlowDisks(t *testing.T, count int, slow ...int) {
	for _, sync := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			var slowest time.Duration
			withRealVoters(t, count, func(g *realGroup, voters []*realVoter) {
				for _, i := range slow {
					voters[i].slowDisk(sync, sync)
				}
				slowest = g.slowestWrite(g.writeFor(10*time.Second, voters...))
			})
			require.Less(t, slowest, promptWrite)
		})
	}
}

// A statement needs chunks that the other voters could give at once.
func TestSlowReadsOfAVotersDiskDelayNoClient(t *testing.T) {
	var took time.Duration
	withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
		saved := g.w.graph.Tree(shape)
		g.confirm(voters[0].process.write(saved.Chunks, g.move("saved", saved.Root)))
		g.w.runFor(recovery)
		p, began, isRead := voters[0].process, g.w.now, false
		p.read.Store(int64(time.Second))
		p.tasks.Go(func() {
			view, err := p.group.Read(p.life, repo.Need{})
			if err == nil {
				_, err = view.Get(p.life, saved.Root)
				view.Release()
			}
			p.tell(func() {
				g.w.must(err, p.name, "read a chunk")
				took, isRead = g.w.now-began, true
			})
		})
		g.w.await("the chunk is read", time.Minute, func() bool { return isRead })
		p.read.Store(0)
	})
	knownbug.Open(t, "slow-reads-hold-a-primarys-clients", "is not less than", func(t require.TestingT) {
		require.Less(t, took, promptWrite)
	})
}

func TestAStarvedLeaderGivesWay(t *testing.T) {
	var slowest time.Duration
	withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
		g.w.starvation("", voters[0], 180*time.Millisecond).begin()
		g.confirm(g.writeFor(2*time.Second, voters[1:]...)...)
		slowest = g.slowestWrite(g.writeFor(10*time.Second, voters[1:]...))
	})
	require.Less(t, slowest, promptWrite)
}

// The Raft log and the store of one voter are each slow or not by chance, and that changes every few seconds.
func TestSlowDisksOfAMinorityExcuseNothing(t *testing.T) {
	for slow := range 3 {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			var slowest time.Duration
			var refused int
			withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
				d, refusedBefore := newDice(uint64(slow), 0), g.w.result.Seen["voter's read refused"]
				var writes []*write
				for range 5 {
					voters[slow].slowDisk(d.upTo(pick(d, []time.Duration{time.Second, slowestSync})), d.upTo(d.upTo(slowestSync)))
					writes = append(writes, g.writeFor(time.Second+d.upTo(3*time.Second), voters...)...)
				}
				slowest, refused = g.slowestWrite(writes), g.w.result.Seen["voter's read refused"]-refusedBefore
			})
			require.Less(t, slowest, promptWrite)
			require.Zero(t, refused)
		})
	}
}

// keepNothing makes the followers read through, and returns the voter that the relay asks.
func (g *realGroup) keepNothing() (parent *realVoter) {
	for _, n := range g.w.nodes {
		n.keep(only())
	}
	g.w.runFor(5 * time.Second)
	followed := hostOf(g.w.nodes[0].process.followed())
	return g.voters[slices.IndexFunc(g.voters, func(v *realVoter) bool { return v.name == followed })]
}

// createUncached leaves the chunks of a new branch on the voters alone.
func (g *realGroup) createUncached(writer *realVoter) {
	g.confirm(writer.process.create())
	g.w.awaitCurrent(g.w.nodes...)
	for _, n := range g.w.nodes {
		n.process.collect(true)
		n.spoilCache(func(_ dice, path string, _ []byte) error { return os.Truncate(path, 0) }) // a removed file is still open
	}
}

// The relay has had no word of the power loss, so it still asks that voter first.
func TestAnEmptyVoterPassesOnTheReadsOfFollowers(t *testing.T) {
	withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
		parent := g.keepNothing()
		g.createUncached(voters[0])
		parent.wipe()
		parent.start()
		g.w.checkReads(g.w.nodes[1])
	})
}

func TestAReadWaitsForTheOnlyVoterThatHasItsChunks(t *testing.T) {
	withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
		w, parent := g.w, g.keepNothing()
		others := slices.DeleteFunc(slices.Clone(voters), func(v *realVoter) bool { return v == parent })
		sound, behind := others[0], others[1]
		behind.crash(false)
		w.runFor(10 * time.Second)
		g.createUncached(parent)
		tx := w.nodes[1].process.begin()
		sound.crash(false)
		parent.wipe()
		parent.start()
		behind.start()
		w.runFor(3 * time.Second)
		w.after(3*time.Second, sound.start)
		w.finish(tx)
		w.await("the voter is back", time.Minute, func() bool { return sound.process != nil })
		knownbug.Open(t, "lagging-voters-say-chunks-are-gone", "got it from no upstream", func(t require.TestingT) {
			require.NoError(t, tx.err)
		})
	})
}

func TestTheLastCheckWaitsForAVoterThatIsStopping(t *testing.T) {
	withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
		stopped := voters[2].process
		voters[2].stopGently()
		g.checkService()
		require.NotSame(t, stopped, voters[2].process)
	})
}

func TestADiskThatHangsAtAnyVoterHoldsUpNoWriteForLong(t *testing.T) {
	for hung, whose := range []string{"the leader's", "another's"} {
		t.Run(whose, func(t *testing.T) {
			withRealVoters(t, 3, func(g *realGroup, voters []*realVoter) {
				voters[hung].diskHangs.Store(true)
				require.Less(t, g.slowestWrite(g.writeFor(11*time.Second, voters[2])), 5*time.Second)
				require.True(t, voters[hung].process.group.StandsAside())
				require.NotSame(t, voters[hung], g.leader())

				big := g.w.graph.Tree(shipped)
				refused := voters[hung].process.write(big.Chunks, g.move("refused", big.Root))
				g.w.await("the large write ends", 5*time.Second, func() bool { return refused.answered })
				require.True(t, refused.isRefused())
				g.confirm(voters[2].process.write(big.Chunks, g.move("taken", big.Root)))
				g.w.awaitCurrent(g.w.nodes...)
			})
		})
	}
}
