package undo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// point gives a branch of atlas a commit of its own.
func point(t *testing.T, node repo.Node, branch string) {
	remotetest.Set(t, node, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		_, position := remotetest.Refs(t, node, "atlas")
		made, err := commit.Initial(t.Context(), stage, 0, commit.Meta{Message: fmt.Sprint(position)})
		require.NoError(t, err)
		return map[string]chunk.Addr{"refs/heads/" + branch: made.Addr}
	})
}

func newNode(t *testing.T) *repotest.Node {
	node := repotest.New(serial.Format{})
	t.Cleanup(func() { assert.Zero(t, node.Open(), "views or stages leaked") })
	point(t, node, "main")
	return node
}

func TestAnUndoGivesTheRefsOfAnyEarlierPosition(t *testing.T) {
	node, random := newNode(t), rand.New(rand.NewPCG(3, 4))
	history := map[reflog.Position]map[string]chunk.Addr{}
	for range 400 {
		refs, position := remotetest.Refs(t, node, "atlas")
		history[position] = refs
		branch := fmt.Sprint("b", random.IntN(5))
		switch choice := random.IntN(5); {
		case choice == 0:
			to := 1 + reflog.Position(random.IntN(int(position)))
			_, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", Position: to, Apply: true})
			require.NoError(t, err)
			refs, after := remotetest.Refs(t, node, "atlas")
			require.Equal(t, history[to], refs)
			require.LessOrEqual(t, after, position+1)
		case choice < 3 && !refs["refs/heads/"+branch].IsZero():
			remotetest.Point(t, node, "atlas", "refs/heads/"+branch, chunk.Addr{})
		default:
			point(t, node, branch)
		}
	}
}

func TestAnUndoThatIsOvertakenPlansAgain(t *testing.T) {
	node := newNode(t)
	good, _ := remotetest.Refs(t, node, "atlas")
	point(t, node, "main")
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		point(t, node, "main")
		point(t, node, "late")
		return nil
	}})
	plan, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", Position: 1, Apply: true})
	require.NoError(t, err)
	refs, position := remotetest.Refs(t, node, "atlas")
	assert.Equal(t, good, refs)
	assert.Equal(t, position, plan.Entry)
}

func TestAnUndoRefusesWhatTheLogCannotTell(t *testing.T) {
	node := newNode(t)
	early := time.Now()
	time.Sleep(time.Millisecond) // entries' times are in microseconds
	point(t, node, "main")
	point(t, node, "main")
	refused := func(request Request, reason string) {
		t.Helper()
		request.Pattern = "atlas"
		_, err := Run(t.Context(), node, reflog.Author{}, request)
		assert.ErrorContains(t, err, reason)
	}
	node.Resync(0, 1)
	refused(Request{Time: early}, "does not go back")
	node.Prune()
	refused(Request{Time: early}, "does not go back")
	refused(Request{Position: 1}, "min_history")
}

// without is a node that lacks one commit of its log, as after a promotion.
type without struct {
	repo.Node
	lost chunk.Addr
}

type viewWithout struct {
	repo.View
	lost chunk.Addr
}

func (n without) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return viewWithout{view, n.lost}, err
}

func (v viewWithout) Has(addr chunk.Addr) (bool, error) {
	present, err := v.View.Has(addr)
	return present && addr != v.lost, err
}

func TestThePlanObjectsToACommitThatAPromotionLost(t *testing.T) {
	node := newNode(t)
	point(t, node, "import")
	refs, imported := remotetest.Refs(t, node, "atlas")
	point(t, node, "import")
	plan, err := Run(t.Context(), without{node, refs["refs/heads/import"]}, reflog.Author{},
		Request{Pattern: "atlas", Position: imported})
	require.NoError(t, err)
	assert.Contains(t, plan.Objection, "refs/heads/import")
}

func TestAPlanSaysThatABranchWouldHideAProtectedTag(t *testing.T) {
	node := newNode(t)
	point(t, node, "v1")
	refs, _ := remotetest.Refs(t, node, "atlas")
	remotetest.Point(t, node, "atlas", "refs/tags/v1", refs["refs/heads/main"])
	_, before := remotetest.Refs(t, node, "atlas")
	remotetest.Point(t, node, "atlas", "refs/heads/v1", chunk.Addr{})
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	policy, err := new(access.Policies).At(view)
	require.NoError(t, err)
	protect, err := policy.Propose(access.Edit{Action: access.Protect, Pattern: "atlas/v1"}, refs["refs/heads/main"])
	require.NoError(t, err)
	_, err = node.Submit(t.Context(), protect, nil)
	require.NoError(t, err)

	plan, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas/v1", Position: before})
	require.NoError(t, err)
	require.Contains(t, plan.Objection, "is protected")
}

func TestAnUndoRefusesATimeAtWhichTheLogIsOutOfOrder(t *testing.T) {
	for _, skew := range []time.Duration{40 * time.Second, -40 * time.Second, time.Hour, -time.Hour} {
		node := newNode(t)
		node.SetFaults(repotest.Faults{Skew: skew})
		point(t, node, "edit")
		node.SetFaults(repotest.Faults{})
		when := time.Now()
		time.Sleep(time.Millisecond)
		point(t, node, "main")
		_, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", Time: when, Apply: true})
		require.ErrorIs(t, err, repo.ErrClocksDisagreed)
	}
}
