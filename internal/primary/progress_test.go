package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAVoterThatCannotWriteGivesBackWhatTheLeaderKeepsForIt(t *testing.T) {
	checkGivesBack(t, func(holder *node) func() {
		holder.full.Store(true)
		return func() { holder.full.Store(false) }
	})
}

// It still applies what the others have saved.
func TestAVoterWhoseDiskHangsGivesBackWhatTheLeaderKeepsForIt(t *testing.T) {
	checkGivesBack(t, func(holder *node) func() { return holder.rig.stall(holder) })
}

// Or else a long statement on a busy branch would lose its turn in every run.
func TestAVoterWhoseDiskIsOnlySlowKeepsItsTurnUntilThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, holder, _, _ := r.lend()
		write := func(lasting time.Duration) {
			resume := r.stall(holder)
			require.NoError(t, sequencer{leader.Group}.Fence(t.Context()))
			time.Sleep(lasting)
			resume()
			time.Sleep(time.Second)
		}
		write(8 * time.Second)
		answer, err := sequencer{holder.Group}.AskLeader(t.Context(), repo.Question{}, nil)
		require.NoError(t, err)
		for _, seconds := range []int{3, 9, 6} {
			write(time.Duration(seconds) * time.Second)
			require.False(t, parallel.IsClosed(answer.Lost))
		}
		write(11 * time.Second)
		require.True(t, parallel.IsClosed(answer.Lost))
	})
}

func checkGivesBack(t *testing.T, strike func(holder *node) (mend func())) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, holder, answer, released := r.lend()
		defer strike(holder)()
		require.NoError(t, sequencer{leader.Group}.Fence(t.Context()))
		r.await("the holder to give it back", func() bool { return len(released) > 0 && parallel.IsClosed(answer.Lost) })
	})
}

// lend has the leader keep something for another voter. released gets a value once the leader has that back.
func (r *rig) lend() (leader, holder *node, answer repo.Answer, released chan struct{}) {
	released = make(chan struct{}, 1)
	for _, n := range r.nodes {
		sequencer{n.Group}.Serve(func(context.Context, repo.Question, repo.Stage) ([]byte, func()) {
			return nil, func() { parallel.Wake(released) }
		})
	}
	r.await("the leader to keep something", func() bool {
		var others []*node
		var err error
		leader, others = r.roles()
		holder = others[0]
		answer, err = sequencer{holder.Group}.AskLeader(r.Context(), repo.Question{}, nil)
		return err == nil
	})
	return leader, holder, answer, released
}

// orphan leaves a commit on one voter alone, as a write that was interrupted does.
func (n *node) orphan() chunk.Addr {
	r := n.rig
	commit, stage := r.graph.Tree(small), n.store.NewStage()
	defer stage.Close()
	for _, c := range commit.Chunks {
		require.NoError(r, stage.PutChunk(r.Context(), c))
	}
	lease, err := stage.Admit(r.Context(), []chunk.Addr{commit.Root})
	require.NoError(r, err)
	lease.Release()
	return commit.Root
}

func (n *node) has(addr chunk.Addr) bool {
	view := n.store.View()
	defer view.Release()
	has, err := view.Has(addr)
	require.NoError(n.rig, err)
	return has
}

func TestWhatAWriteBuildsOnReachesAMajorityBeforeItsEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		others[1].stop()
		root := leader.orphan()
		stage, err := leader.NewStage()
		require.NoError(t, err)
		defer stage.Close()
		require.NoError(t, stage.Spread(t.Context(), []chunk.Addr{root}))
		require.True(t, others[0].has(root))
	})
}

func TestAPullDoesNotWaitForOneFromAVoterThatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		puller, gone := others[0], others[1]
		root := leader.orphan()
		puller.supply.pulls.Store(root, &runningPull{from: gone.name, ended: make(chan struct{})})
		gone.stop()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		lease, err := puller.supply.pull(ctx, leader.name, []chunk.Addr{root}, nil)
		require.NoError(t, err)
		lease.Release()
	})
}

func TestALinkDropsAQueueThatHasWaitedTooLong(t *testing.T) {
	for waited, left := range map[time.Duration]int{-time.Hour: 2, 2 * linkPatience: 0} {
		l := &link{queue: make(chan frame, 3)}
		for range cap(l.queue) {
			l.queue <- frame{posted: time.Now().Add(-waited)}
		}
		_, err := l.next(t.Context())
		require.NoError(t, err)
		require.Len(t, l.queue, left)
	}
}

func TestABigCommitIsTakenByHashBeyondTheLimitOfShipments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		for _, n := range []*node{leader, others[1]} {
			for id := range uint64(1100) {
				defer n.transfer.Ship(bundle.Notice{Reference: bundle.Reference{ID: 1<<63 + id}}).Release()
			}
		}
		r.agree(others[0].create("imported", big))
	})
}

func TestAVoterThatIsFarFromTheLeaderCanAskIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		for _, n := range r.nodes {
			sequencer{n.Group}.Serve(func(context.Context, repo.Question, repo.Stage) ([]byte, func()) { return nil, nil })
			n.distance.Store(int64(askPatience * 5 / 4))
		}
		r.await("an answer", func() bool {
			_, others := r.roles()
			_, err := sequencer{others[0].Group}.AskLeader(t.Context(), repo.Question{}, nil)
			return err == nil
		})
	})
}
