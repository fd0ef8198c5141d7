package undo

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// sameArchive has no more than the voter.
type sameArchive struct{ chunk.Getter }

func (sameArchive) Oldest() reflog.Position { return 0 }

func (sameArchive) Supplier() chunk.Supplier {
	return chunk.Supplier{Fetch: func(context.Context, []chunk.Addr, func(chunk.Chunk, chunk.Packed) error) error { return nil }}
}

func (sameArchive) Entries(context.Context, reflog.Position) iter.Seq2[*reflog.Entry, error] {
	return func(func(*reflog.Entry, error) bool) {}
}

func TestAnUndoFromAnArchiveOutlastsACollection(t *testing.T) {
	node := newNode(t)
	good, _ := remotetest.Refs(t, node, "atlas")
	point(t, node, "main")
	node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		return chunk.Missing(p.Targets()...)
	}})
	_, err := RunWith(t.Context(), node, sameArchive{node}, reflog.Author{}, Request{Pattern: "atlas", Position: 1, Apply: true})
	require.NoError(t, err)
	refs, _ := remotetest.Refs(t, node, "atlas")
	require.Equal(t, good, refs)
}

// emptyArchive has no chunk.
type emptyArchive struct{ sameArchive }

func (emptyArchive) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	return nil, chunk.Missing(addr)
}

func TestAnUndoTakesFromAnArchiveACommitThatAPromotionGaveUp(t *testing.T) {
	node := newNode(t)
	good, _ := remotetest.Refs(t, node, "atlas")
	point(t, node, "main")
	undo := func(apply bool, archives ...Archive) (Plan, error) {
		return RunAsking(t.Context(), without{node, good["refs/heads/main"]}, func() []Archive { return archives },
			reflog.Author{}, Request{Pattern: "atlas", Position: 1, Apply: apply})
	}
	plan, err := undo(false, emptyArchive{})
	require.NoError(t, err)
	require.Contains(t, plan.Objection, "a promotion has lost")
	_, err = undo(true, emptyArchive{})
	require.ErrorContains(t, err, "a promotion has lost")

	_, err = undo(true, emptyArchive{}, sameArchive{node})
	require.NoError(t, err)
	refs, _ := remotetest.Refs(t, node, "atlas")
	require.Equal(t, good, refs)
}

// archiveWithout lacks one commit.
type archiveWithout struct {
	sameArchive
	lost chunk.Addr
}

func (a archiveWithout) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if addr == a.lost {
		return nil, chunk.Missing(addr)
	}
	return a.sameArchive.Get(ctx, addr)
}

func TestAnUndoBlamesTheCommitThatTheArchivesLackToo(t *testing.T) {
	node := newNode(t)
	point(t, node, "a")
	point(t, node, "z")
	good, position := remotetest.Refs(t, node, "atlas")
	point(t, node, "a")
	point(t, node, "z")
	a, z := good["refs/heads/a"], good["refs/heads/z"]
	archives := []Archive{emptyArchive{}, archiveWithout{sameArchive{node}, z}, emptyArchive{}}
	undo := func(apply bool) (Plan, error) {
		return RunAsking(t.Context(), without{without{node, a}, z}, func() []Archive { return archives },
			reflog.Author{}, Request{Pattern: "atlas", Position: position, Apply: apply})
	}
	plan, err := undo(false)
	require.NoError(t, err)
	require.Contains(t, plan.Objection, "refs/heads/z was")
	_, err = undo(true)
	require.ErrorContains(t, err, "refs/heads/z was")
}

// promoted has given up one commit, at a position.
type promoted struct {
	*repotest.Node
	givenUp chunk.Addr
	at      reflog.Position
}

type promotedView struct {
	repo.View
	node promoted
}

func (p promoted) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := p.Node.Read(ctx, need)
	return promotedView{view, p}, err
}

func (v promotedView) Has(addr chunk.Addr) (bool, error) {
	present, err := v.View.Has(addr)
	return present && addr != v.node.givenUp, err
}

func (v promotedView) Head() reflog.Head {
	head := v.View.Head()
	head.Epoch.Start = v.node.at
	return head
}

func TestAnUndoOfOneUserListsWhatMayBeACopyOfACommitThatAPromotionGaveUp(t *testing.T) {
	node := newNode(t)
	first, _ := remotetest.Refs(t, node, "atlas")
	base, err := commit.Load(t.Context(), node, first["refs/heads/main"])
	require.NoError(t, err)
	write := func(user, branch string) (made *commit.Commit) {
		remotetest.Set(t, login{node, user}, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
			made, err = commit.Write(t.Context(), stage, nil, base.Root, commit.Meta{Message: branch}, base)
			require.NoError(t, err)
			return map[string]chunk.Addr{"refs/heads/" + branch: made.Addr}
		})
		return made
	}
	write("ada", "earlier")
	bots := write("bot", "bots")
	write("ada", "main")
	remotetest.Point(t, login{node, "ada"}, "atlas", "refs/heads/bots", chunk.Addr{})
	_, last := remotetest.Refs(t, node, "atlas")
	write("ada", "pushed-later")

	plan, err := Run(t.Context(), promoted{node, bots.Addr, last + 1}, reflog.Author{}, botsChanges)
	require.NoError(t, err)
	require.Len(t, plan.Left, 2)
	require.ElementsMatch(t, []string{"refs/heads/main", "refs/heads/pushed-later"}, []string{plan.Left[0].Ref, plan.Left[1].Ref})
}

func TestAnUndoOfOneUserListsALaterSquashOfACopyOfACommitThatAPromotionGaveUp(t *testing.T) {
	node := newNode(t)
	first, _ := remotetest.Refs(t, node, "atlas")
	base, err := commit.Load(t.Context(), node, first["refs/heads/main"])
	require.NoError(t, err)
	root, err := commit.LoadRoot(t.Context(), tree.Source{Chunks: node}, base.Root)
	require.NoError(t, err)
	makeSameEdit := func(user, branch string) (made *commit.Commit) {
		remotetest.Set(t, login{node, user}, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
			root.ForeignKeys, err = stage.Put(t.Context(), serial.EncodeForeignKeys([]serial.ForeignKey{{Name: "mistake"}}))
			require.NoError(t, err)
			edited, err := root.Write(t.Context(), stage)
			require.NoError(t, err)
			made, err = commit.Write(t.Context(), stage, nil, edited, commit.Meta{Message: branch}, base)
			require.NoError(t, err)
			return map[string]chunk.Addr{"refs/heads/" + branch: made.Addr}
		})
		return made
	}
	bots := makeSameEdit("bot", "bots")
	makeSameEdit("ada", "staging")
	remotetest.Point(t, login{node, "ada"}, "atlas", "refs/heads/bots", chunk.Addr{})
	_, last := remotetest.Refs(t, node, "atlas")
	makeSameEdit("ada", "main")

	listedBy := func(primary repo.Node) (refs []string) {
		plan, err := Run(t.Context(), primary, reflog.Author{}, Request{Pattern: "atlas", Position: 1, By: "bot"})
		require.NoError(t, err)
		for _, left := range plan.Left {
			refs = append(refs, left.Ref)
		}
		return refs
	}
	require.Contains(t, listedBy(node), "refs/heads/main")
	listed := listedBy(promoted{node, bots.Addr, last + 1})
	require.Contains(t, listed, "refs/heads/staging")
	require.Contains(t, listed, "refs/heads/main", "it misses the second squash")
}
