package primary

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func (n *node) stageOf(commit chunktest.Commit) repo.Stage {
	stage, err := n.NewStage()
	require.NoError(n.rig, err)
	n.rig.Cleanup(stage.Close)
	for _, c := range commit.Chunks {
		_, err := stage.Put(n.rig.Context(), c.Data)
		require.NoError(n.rig, err)
	}
	return stage
}

func moveOf(b *branch, to chunk.Addr) *reflog.Proposal {
	return &reflog.Proposal{Database: database, Updates: []reflog.Update{{Name: b.name, Expect: b.state, Target: to}}}
}

// edits returns commits that each follow the one before.
func (r *rig) edits(from chunk.Addr, count int) (commits []chunktest.Commit) {
	for range count {
		commits = append(commits, r.graph.Edit(from))
		from = commits[len(commits)-1].Root
	}
	return commits
}

// chain submits all the commits at once, and moves b to the last that was confirmed.
func (n *node) chain(b *branch, commits []chunktest.Commit) (errs []error) {
	errs = make([]error, len(commits))
	var writers sync.WaitGroup
	var earlier repo.Link
	tip := *b
	for i, commit := range commits {
		link := n.Sequencer().Chain(moveOf(&tip, commit.Root), n.stageOf(commit), earlier)
		earlier, tip.state.Target = link, commit.Root
		writers.Go(func() { _, errs[i] = link.Submit(n.rig.Context()) })
	}
	writers.Wait()
	for i, err := range errs {
		if err == nil {
			b.state.Target = commits[i].Root
		}
	}
	return errs
}

func TestEachLinkOfAChainIsOneEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)
		for _, n := range []*node{leader, others[0]} {
			n.shows(main)
			before := n.store.Head().Position
			require.Equal(t, make([]error, 50), n.chain(main, r.edits(main.state.Target, 50)))
			require.Equal(t, before+50, n.store.Head().Position)
			r.agree(main)
		}

		// A voter whose store has none of it must make the same entries from its Raft log.
		disk := others[1].copyDisk()
		others[1].stop()
		others[1].restartFrom(disk)
		r.agree(main)
	})
}

func TestAChainEndsAtItsFirstFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, others := r.roles()
		n := others[0]
		main := n.create("main", small)
		commits := r.edits(main.state.Target, 10)
		commits[4].Chunks = commits[4].Chunks[1:]
		errs := n.chain(main, commits)
		require.Equal(t, make([]error, 4), errs[:4])
		require.True(t, chunk.IsMissing(errs[4]), errs[4])
		for _, err := range errs[5:] {
			require.ErrorAs(t, err, new(*reflog.ConflictError))
		}
		r.agree(main)
	})
}

func TestVotersFetchTheExternalChunksOfAChainedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, others := r.roles()
		n := others[0]
		main := n.create("main", small)
		private, own := r.graph.Tree(small), n.store.NewStage()
		defer own.Close()
		for _, c := range private.Chunks {
			require.NoError(t, own.PutChunk(t.Context(), c))
		}
		lease, err := own.Admit(t.Context(), []chunk.Addr{private.Root})
		require.NoError(t, err)
		defer lease.Release()

		top := chunktest.New([]byte("top"), main.state.Target, private.Root)
		require.Equal(t, []error{nil}, n.chain(main, []chunktest.Commit{{Root: top.Addr, Chunks: []chunk.Chunk{top}}}))
		n.stop()
		r.agree(main)
	})
}

func TestALeaderWritesForAnotherVoter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := others[0].create("main", small)
		commit := r.graph.Edit(main.state.Target)
		p := moveOf(main, commit.Root)

		released := make(chan struct{})
		leader.Sequencer().Serve(func(ctx context.Context, q repo.Question, stage repo.Stage) ([]byte, func()) {
			if _, err := leader.Sequencer().Chain(p, stage, nil).Submit(ctx); err != nil {
				return []byte(err.Error()), nil
			}
			return q.Body, func() { close(released) }
		})
		asker := others[0].Sequencer()
		question := repo.Question{Position: others[0].store.Head().Position, Body: []byte("done")}
		var answer repo.Answer
		var err error
		r.await("the voter to have dialled the leader", func() bool {
			answer, err = asker.AskLeader(t.Context(), question, others[0].stageOf(commit), p.Updates...)
			return !errors.Is(err, repo.ErrNotAsked)
		})
		require.NoError(t, err)
		require.Equal(t, "done", string(answer.Body))
		main.state.Target = commit.Root
		r.agree(main)

		leader.stop()
		<-released
		<-answer.Lost
	})
}

func TestAllVotersLearnThatARefIsContested(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		ref := reflog.Ref{Database: database, Name: "main"}
		r.await("they have heard", func() bool {
			others[0].Sequencer().Contest(ref)
			return leader.Sequencer().Contested(ref) && others[1].Sequencer().Contested(ref)
		})
		require.False(t, leader.Sequencer().Contested(reflog.Ref{Database: database, Name: "other"}))
	})
}

// link prepares the first link of a chain, and packs it.
func (n *node) link(b *branch, commit chunktest.Commit) *command.Write {
	l := n.Sequencer().Chain(moveOf(b, commit.Root), n.stageOf(commit), nil).(*chainLink)
	w, fits, err := l.pack(n.rig.Context(), nil)
	require.NoError(n.rig, err)
	require.True(n.rig, fits)
	return w
}

func TestAChainedWriteThatOnlyItsOriginCanReadIsNotConfirmed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)
		for _, n := range []*node{leader, others[0]} {
			n.shows(main)
			w := n.link(main, r.graph.Edit(main.state.Target))
			w.Fencing.Ticket = n.tickets.next()
			data := w.Encode()
			prepared, err := n.prepared.prepare(t.Context(), slices.Clone(data), nil)
			require.NoError(t, err)
			data[len(data)-len(w.Bundle)/2] ^= 1

			brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			var release func()
			o := n.seat.execute(brief, len(data), func(core *consensus.Core, id consensus.ID) {
				release = n.prepared.share(id, prepared)
				core.Submit(data)
			})
			cancel()
			release()
			require.ErrorIs(t, o.Err, repo.ErrUnknownOutcome)
			n.edit(main, 1)
			r.agree(main)
		}
	})
}

// Every voter must decide alike, also from its Raft log.
func TestAWriteLandsOnlyWhileItsSourceReachesACommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main, side := leader.create("main", small), leader.create("side", small)
		first, commits := side.state.Target, r.edits(side.state.Target, 4)
		require.Equal(t, make([]error, len(commits)), leader.chain(side, commits))
		land := func(reaches chunk.Addr) error {
			next := r.graph.Edit(main.state.Target)
			p := moveOf(main, next.Root)
			p.Guards = []reflog.Guard{{Name: side.name, Incarnation: side.state.Incarnation, Reaches: reaches}}
			_, err := leader.Sequencer().Chain(p, leader.stageOf(next), nil).Submit(t.Context())
			if err == nil {
				main.state.Target = next.Root
			}
			return err
		}
		require.NoError(t, land(side.state.Target))
		require.NoError(t, land(first))

		reset := moveOf(side, commits[1].Root)
		reset.Updates[0].Force, side.state.Target = true, commits[1].Root
		_, err := leader.Submit(t.Context(), reset, nil)
		require.NoError(t, err)
		var conflict *reflog.ConflictError
		require.ErrorAs(t, land(commits[2].Root), &conflict)
		require.Equal(t, side.name, conflict.Ref.Name)
		require.NoError(t, land(commits[0].Root))
		r.agree(main)

		disk := others[1].copyDisk()
		others[1].stop()
		others[1].restartFrom(disk)
		r.agree(main)
	})
}

// Some voters have applied such a merge under that build, and the others must agree with them.
func TestAMergeOfAnEarlierBuildIsJudgedByTheCommitsOfItsSource(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		main, side := leader.create("main", small), leader.create("side", small)
		kept := side.state.Target
		leader.edit(side, 1)
		taken, reset := side.state.Target, moveOf(side, kept)
		reset.Updates[0].Force = true
		_, err := leader.Submit(t.Context(), reset, nil)
		require.NoError(t, err)

		land := func(reaches chunk.Addr) error {
			w := leader.link(main, r.graph.Edit(main.state.Target))
			w.Guards = []reflog.Guard{{Name: side.name, Incarnation: side.state.Incarnation, Reaches: reaches}}
			w.Fencing.Ticket = leader.tickets.next()
			data := w.Encode()
			o := leader.seat.execute(t.Context(), len(data), func(core *consensus.Core, _ consensus.ID) { core.Submit(data) })
			if o.Err == nil {
				main.state.Target = w.Updates[0].Target
			}
			return o.Err
		}
		require.ErrorAs(t, land(taken), new(*reflog.ConflictError))
		require.NoError(t, land(kept))
		r.agree(main)
	})
}
