package undo

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// beforeNextSubmit lets another writer overtake the next proposal.
func beforeNextSubmit(node *repotest.Node, write func()) {
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		write()
		return nil
	}})
}

func TestACopyOfABadBranchDoesNotOutlastTheUndo(t *testing.T) {
	for _, pattern := range []access.Pattern{"atlas", "atlas/bots/*"} {
		for _, copied := range []string{"refs/heads/bots/new", "refs/heads/bots/2", "refs/tags/bots/1"} {
			node := newNode(t)
			point(t, node, "bots/1")
			point(t, node, "bots/2")
			good, position := remotetest.Refs(t, node, "atlas")
			point(t, node, "bots/1")
			bad, _ := remotetest.Refs(t, node, "atlas")
			beforeNextSubmit(node, func() { remotetest.Point(t, node, "atlas", copied, bad["refs/heads/bots/1"]) })
			_, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: pattern, Position: position, Apply: true})
			require.NoError(t, err)
			refs, _ := remotetest.Refs(t, node, "atlas")
			assert.Equal(t, good, refs, "%s in %s", copied, pattern)
		}
	}
}

func TestAnUndoOfOneUserNamesWhatThatUserDidMeanwhile(t *testing.T) {
	node := newNode(t)
	refs, position := remotetest.Refs(t, node, "atlas")
	create := func(user, branch string) {
		_, err := node.Submit(t.Context(), &reflog.Proposal{
			Author: reflog.Author{Name: user}, Database: "atlas",
			Updates: []reflog.Update{{Name: "refs/heads/" + branch, Target: refs["refs/heads/main"]}},
		}, nil)
		require.NoError(t, err)
	}
	create("bot", "early")
	beforeNextSubmit(node, func() { create("bot", "late"); create("ada", "hers") })
	plan, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", By: "bot", Position: position, Apply: true})
	require.NoError(t, err)
	require.Len(t, plan.Steps, 1)
	assert.Equal(t, []Left{{"refs/heads/late", "bot changed it during the undo; run that again"}}, plan.Left)
}
