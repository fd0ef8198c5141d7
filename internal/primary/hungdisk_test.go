package primary

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
)

var shipped = chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 4000}

// hang holds up the syncs of some voters, and gives each one to wait for that is not its Raft log's.
func (r *rig) hang(nodes ...*node) (resume func()) {
	resume = r.stall(nodes...)
	for _, n := range nodes {
		go func() {
			_, _ = disk.WriteDraft(n.opts.FS, n.opts.Dir+"/scratch", nil)
		}()
	}
	return resume
}

func TestALargeWriteEndsWhoeverHasTheDiskThatHangs(t *testing.T) {
	for name, voters := range map[string]struct{ count, hung int }{
		"alone": {1, 1}, "a follower": {3, 1}, "both followers": {3, 2}, "all": {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, voters.count, nil)
				leader, others := r.roles()
				main := leader.create("main", small)
				r.agree(main)
				hung := append(others, leader)[:voters.hung]
				resume := r.hang(hung...)

				refusedWithin := func(most time.Duration) {
					began := time.Now()
					require.ErrorIs(t, hung[0].set(main, r.graph.Tree(shipped)), repo.ErrUnavailable)
					require.Less(t, time.Since(began), most)
				}
				// Other voters would wait for the mutex of a write that hangs, and simulated time would stand still.
				if voters.count == 1 {
					leader.stallsWrites.Store(true)
					refusedWithin(12 * time.Second)
				} else {
					time.Sleep(12 * time.Second)
				}
				refusedWithin(time.Second)
				require.Equal(t, name == "a follower", hung[0].StandsAside())
				require.False(t, leader.StandsAside())
				for _, n := range r.nodes {
					n.shows(main)
				}

				resume()
				time.Sleep(time.Second)
				require.False(t, hung[0].StandsAside())
				require.NoError(t, hung[0].set(main, r.graph.Tree(shipped)))
				r.agree(main)
			})
		})
	}
}

func TestASmallWriteIsRefusedOnlyIfItWouldWaitForTheDiskThatHangs(t *testing.T) {
	for name, voters := range map[string]int{"alone": 1, "one of three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, voters, nil)
				leader, others := r.roles()
				main := leader.create("main", small)
				r.agree(main)
				hung := append(others, leader)[0]
				resume := r.hang(hung)
				first := hung.set(main, r.graph.Tree(small))
				time.Sleep(12 * time.Second)
				began := time.Now()
				second := hung.set(main, r.graph.Tree(small))
				require.Less(t, time.Since(began), time.Second)
				if voters == 1 {
					require.ErrorIs(t, first, repo.ErrUnknownOutcome)
					require.ErrorIs(t, second, repo.ErrUnavailable)
					require.NotErrorIs(t, second, repo.ErrUnknownOutcome)
				} else {
					require.NoError(t, first)
					require.NoError(t, second)
				}
				resume()
				time.Sleep(time.Second)
				hung.create("other", small)
			})
		})
	}
}

func TestAnIdleLeaderWhoseDiskHangsGivesWay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		r.agree(leader.create("main", small))
		time.Sleep(time.Minute)
		r.hang(leader)
		time.Sleep(disk.HangsAfter + time.Second)
		require.True(t, others[0].seat.standing().isLedByOtherThan(leader.name))
		require.True(t, leader.StandsAside())
	})
}

func TestAStageThatOutgrowsMemoryFailsWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		only, _ := r.roles()
		staged := only.writer.newStage()
		defer staged.Close()
		put := func() (err error) {
			for i := 0; i < 1000 && err == nil; i++ {
				c := chunktest.New(bytes.Repeat([]byte(rand.Text()), 2000))
				err = staged.PutPacked(t.Context(), c, chunk.Pack(c.Data))
			}
			return err
		}
		only.stallsWrites.Store(true)
		r.stall(only)
		require.ErrorIs(t, put(), disk.ErrHung)
	})
}

func TestAVoterWhoseDiskHangsStillGetsShortTurns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, holder, _, _ := r.lend()
		r.hang(holder)
		time.Sleep(time.Minute)
		answer, err := sequencer{holder.Group}.AskLeader(t.Context(), repo.Question{}, nil)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.False(t, parallel.IsClosed(answer.Lost))
		time.Sleep(2 * time.Second)
		require.True(t, parallel.IsClosed(answer.Lost))
	})
}

func TestAStatementThatOnlyComputesKeepsItsTurnAtAVoterWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, holder, _, _ := r.lend()
		r.hang(holder)
		time.Sleep(time.Minute)
		answer, err := sequencer{holder.Group}.AskLeader(t.Context(), repo.Question{}, nil)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		knownbug.Open(t, "long-statement-at-hung-voter-clashes", "it has lost its turn", func(t require.TestingT) {
			require.False(t, parallel.IsClosed(answer.Lost), "it has lost its turn")
		})
	})
}
