package undo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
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

// Users push chains of commits and merges to new and old branches, before and after the position.
func TestAnUndoOfOneUserListsExactlyTheBranchesThatReachItsPushedCommits(t *testing.T) {
	for seed := range uint64(150) {
		node, random := newNode(t), rand.New(rand.NewPCG(seed, 2))
		heads, _ := remotetest.Refs(t, node, "atlas")
		commits, hasBots := []chunk.Addr{heads["refs/heads/main"]}, map[chunk.Addr]bool{}
		request := Request{Pattern: "atlas", By: "bot"}
		for step := range 12 {
			if step == 4 {
				_, request.Position = remotetest.Refs(t, node, "atlas")
			}
			as := login{node, []string{"bot", "ada"}[random.IntN(2)]}
			ref := fmt.Sprint("refs/heads/", as.user, random.IntN(3))
			remotetest.Set(t, as, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
				parents, count := []chunk.Addr{commits[random.IntN(len(commits))]}, random.IntN(3)
				if !heads[ref].IsZero() {
					parents, count = slices.Compact([]chunk.Addr{heads[ref], parents[0]}), count+1
				}
				for i := range count {
					made := dolttest.Commit(t, stage, fmt.Sprint(step, " ", i), parents...)
					hasBots[made] = as.user == "bot" && step >= 4 || hasBots[parents[0]] || hasBots[parents[len(parents)-1]]
					commits, parents = append(commits, made), []chunk.Addr{made}
				}
				heads[ref] = parents[0]
				return map[string]chunk.Addr{ref: parents[0]}
			})
		}
		plan, err := Run(t.Context(), node, reflog.Author{Name: "root"}, request)
		require.NoError(t, err)
		var want []Left
		for ref, head := range heads {
			if hasBots[head] && strings.HasPrefix(ref, "refs/heads/ada") {
				want = append(want, Left{ref, "ada has given it a commit of bot"})
			}
		}
		require.ElementsMatch(t, want, plan.Left, "seed %d", seed)
	}
}
