package primary

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// giveUpLogged leaves a write that creates the ref "late" in the log of a leader, whose group's disks must be stalled.
func (n *node) giveUpLogged(like *branch) {
	ctx, giveUp := context.WithCancel(n.rig.Context())
	_, err := n.writer.submitWrite(ctx, &command.Write{Proposal: creationOf("late", like)}, order{placed: giveUp})
	require.ErrorIs(n.rig, err, repo.ErrUnknownOutcome)
}

func (n *node) awaitOverdue() {
	n.rig.await("the write to be overdue", func() bool {
		round, err := n.seat.passRound(n.rig.Context())
		return err == nil && round.unsaved.Overdue != consensus.Point{}
	})
}

func creationOf(name string, like *branch) *reflog.Proposal {
	return &reflog.Proposal{Database: database, Updates: []reflog.Update{{Name: name, Target: like.state.Target}}}
}

// finds reports whether a read shows a ref. It gives up after patience.
func (n *node) finds(name string, need repo.Need, patience time.Duration) (bool, error) {
	ctx, cancel := context.WithTimeout(n.rig.Context(), patience)
	defer cancel()
	view, err := n.Read(ctx, need)
	if err != nil {
		return false, err
	}
	defer view.Release()
	state, err := view.Ref(reflog.Ref{Database: database, Name: name})
	return state.Exists(), err
}

func TestNoReadContradictsTheTimeOfAWriteThatWaitsForDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, voters := range []int{1, 3} {
			r := newRig(t, voters, nil)
			leader, _ := r.roles()
			main := leader.create("main", small)
			r.agree(main)
			resume := r.stall(r.nodes...)
			leader.giveUpLogged(main)
			_, err := leader.finds("late", repo.Need{Latest: true}, 30*time.Millisecond)
			require.ErrorIs(t, err, repo.ErrStale, "though the write is not overdue yet")
			strict := []repo.Need{{Latest: true}, {Latest: true, TakenBy: time.Now()}, {}}
			leader.awaitOverdue()
			for _, n := range r.nodes {
				for _, need := range strict {
					_, err := n.finds("late", need, 30*time.Millisecond)
					require.ErrorIs(t, err, repo.ErrStale)
				}
				found, err := n.finds("late", repo.Need{MaxStaleness: time.Minute}, patience)
				require.NoError(t, err)
				require.False(t, found)
			}
			proof, err := r.nodes[0].Answer(t.Context(), protocol.Ask{})
			require.NoError(t, err)
			require.True(t, proof.Pending)

			resume()
			for _, n := range r.nodes {
				for _, need := range strict {
					found, err := n.finds("late", need, patience)
					require.NoError(t, err)
					require.True(t, found)
				}
			}
		}
	})
}

func TestReadsGoOnWhileStalledDisksHoldNoWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		n.create("main", small)
		r.stall(n)
		brief, cancel := context.WithTimeout(t.Context(), 2*repo.LandingTime)
		defer cancel()
		require.Error(t, n.Sequencer().Fence(brief))
		found, err := n.finds("main", repo.Need{Latest: true}, patience)
		require.NoError(t, err)
		require.True(t, found)
	})
}

func TestAVoterAnswersAllButLatestReadsWhileStalledDisksHoldAWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ voters, from, to int }{
		"alone": {1, 0, 1}, "all": {3, 0, 3}, "all but the leader": {3, 0, 2}, "the leader and another": {3, 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, c.voters, nil)
				leader, others := r.roles()
				main := leader.create("main", small)
				r.agree(main)
				resume := r.stall(append(others, leader)[c.from:c.to]...)
				leader.giveUpLogged(main)
				leader.awaitOverdue()
				var reads sync.WaitGroup
				var ofOtherBranch error
				reads.Go(func() { _, ofOtherBranch = leader.finds("main", repo.Need{Latest: true}, patience) })
				for _, n := range r.nodes {
					reads.Go(func() {
						_, err := n.finds("late", repo.Need{Latest: true}, patience)
						assert.ErrorIs(t, err, errStillLanding, "AS OF this time may yet show the write")
					})
					reads.Go(func() {
						for _, limit := range []time.Duration{patience, readPatience / 2} { // only the first waits
							found, err := n.finds("main", repo.Need{}, limit)
							assert.NoError(t, err)
							assert.True(t, found)
						}
					})
				}
				reads.Wait()
				knownbug.Open(t, "stalled-disks-refuse-reads", "still saving", func(t require.TestingT) {
					require.NoError(t, ofOtherBranch)
				})

				resume()
				for _, n := range r.nodes {
					found, err := n.finds("late", repo.Need{Latest: true}, patience)
					require.NoError(t, err)
					require.True(t, found)
				}
			})
		})
	}
}

func TestALeaderWhoseDiskStallsStaysIfAnotherStallsSoonAfter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)
		r.agree(main)
		r.stall(leader)
		others[0].edit(new(*main), 1)
		time.Sleep(time.Second) // so the other still says that it is fit when the leader would give way
		r.stall(others[1])
		leader.giveUpLogged(main)
		time.Sleep(2 * time.Second)
		found, err := others[0].finds("main", repo.Need{}, patience)
		require.NoError(t, err)
		require.True(t, found)
	})
}

func TestALeaderWhoseDiskStallsStaysIfAnotherMayNotVote(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		sound, wiped, main := others[0], others[1], leader.create("main", small)
		r.agree(main)
		wiped.stop()
		wiped.disk = emptyDisk()
		r.stall(leader)
		leader.giveUpLogged(main)
		wiped.start()
		time.Sleep(3 * time.Second) // past the time at which the leader would give way
		found, err := sound.finds("main", repo.Need{}, patience)
		require.NoError(t, err)
		require.True(t, found)
	})
}
