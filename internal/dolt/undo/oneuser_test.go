package undo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// login is a node whose writes are one user's.
type login struct {
	*repotest.Node
	user string
}

func (l login) Submit(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (reflog.Position, error) {
	p.Author.Name = l.user
	return l.Node.Submit(ctx, p, stage)
}

var botsChanges = Request{Pattern: "atlas", Position: 1, By: "bot", Apply: true}

func TestAnUndoOfOneUserLeavesEachRefAsTheOthersLeftIt(t *testing.T) {
	for seed := range uint64(200) {
		node, random := newNode(t), rand.New(rand.NewPCG(seed, 1))
		want, _ := remotetest.Refs(t, node, "atlas")
		// hasBots says whether a ref has a change of the bot, and builtOn whether it had when ada last changed it.
		hasBots, builtOn := map[string]bool{}, map[string]bool{}
		for range 12 {
			as, branch := login{node, []string{"bot", "ada"}[random.IntN(2)]}, fmt.Sprint("b", random.IntN(4))
			ref := "refs/heads/" + branch
			if refs, _ := remotetest.Refs(t, node, "atlas"); !refs[ref].IsZero() && random.IntN(3) == 0 {
				remotetest.Point(t, as, "atlas", ref, chunk.Addr{})
				hasBots[ref] = false
			} else {
				point(t, as, branch)
				hasBots[ref] = hasBots[ref] || as.user == "bot"
			}
			if refs, _ := remotetest.Refs(t, node, "atlas"); as.user == "ada" {
				want[ref], builtOn[ref] = refs[ref], hasBots[ref]
			}
		}
		plan, err := Run(t.Context(), node, reflog.Author{Name: "root"}, botsChanges)
		require.NoError(t, err)
		refs, _ := remotetest.Refs(t, node, "atlas")
		for ref := range hasBots {
			require.Equal(t, want[ref], refs[ref], "seed %d: %s", seed, ref)
			if builtOn[ref] {
				require.Contains(t, plan.Left, Left{ref, "ada has built on a change of bot"}, "seed %d", seed)
			}
		}
		again, err := Run(t.Context(), node, reflog.Author{Name: "root"}, botsChanges)
		require.NoError(t, err)
		require.Empty(t, again.Steps)
		require.Equal(t, plan.Left, again.Left)
	}
}

func TestAnUndoOfOneUserNamesWhatThatUserChangedMeanwhile(t *testing.T) {
	node := newNode(t)
	point(t, login{node, "bot"}, "spam")
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		point(t, login{node, "ada"}, "work")
		point(t, login{node, "bot"}, "more")
		return nil
	}})
	plan, err := Run(t.Context(), node, reflog.Author{}, botsChanges)
	require.NoError(t, err)
	require.Len(t, plan.Steps, 1)
	require.Equal(t, []Left{{"refs/heads/more", "bot changed it during the undo; run that again"}}, plan.Left)
}

// push adds two commits to a branch in one entry, under any name. The first also has the merged ones as parents.
func (l login) push(t *testing.T, branch, claimed string, merged ...*commit.Commit) (first *commit.Commit) {
	refs, _ := remotetest.Refs(t, l, "atlas")
	remotetest.Set(t, l, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		base, err := commit.Load(t.Context(), stage, refs["refs/heads/main"])
		require.NoError(t, err)
		meta := commit.Meta{Author: serial.Signer{Name: claimed}, Message: branch}
		first, err = commit.Write(t.Context(), stage, nil, base.Root, meta, append(merged, base)...)
		require.NoError(t, err)
		second, err := commit.Write(t.Context(), stage, nil, base.Root, meta, first)
		require.NoError(t, err)
		return map[string]chunk.Addr{"refs/heads/" + branch: second.Addr}
	})
	return first
}

func TestAPushedCommitIsThePushersWhateverItClaims(t *testing.T) {
	node := newNode(t)
	bot, ada := login{node, "bot"}, login{node, "ada"}
	old := ada.push(t, "main", "bot")
	_, position := remotetest.Refs(t, node, "atlas")
	bad, good := bot.push(t, "import", "ada"), ada.push(t, "hers", "bot")
	remotetest.Point(t, bot, "atlas", "refs/heads/import", good.Addr)
	remotetest.Point(t, bot, "atlas", "refs/heads/import", old.Addr)
	ada.push(t, "spoilt", "ada", bad)
	ada.push(t, "clean", "ada", good)

	plan, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", Position: position, By: "bot"})
	require.NoError(t, err)
	require.Equal(t, []Step{{Ref: "refs/heads/import", Action: "delete", From: old.Addr}}, plan.Steps)
	require.Equal(t, []Left{{"refs/heads/spoilt", "ada has given it a commit of bot"}}, plan.Left)
}
