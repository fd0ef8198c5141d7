package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// laggingVoter has applied no more than a view, while it has one. Only a read of the latest shows it more.
type laggingVoter struct {
	*repotest.Node
	applied *atomic.Pointer[lentView]
}

func (v laggingVoter) Sequencer() repo.Sequencer {
	return laggingSequencer{v.Node.Sequencer(), v.applied}
}

type laggingSequencer struct {
	repo.Sequencer
	applied *atomic.Pointer[lentView]
}

func (s laggingSequencer) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	if view := s.applied.Load(); view != nil && atLeast <= view.Head().Position {
		return view, nil
	}
	return s.Sequencer.Applied(ctx, atLeast)
}

type lentView struct{ repo.View }

func (lentView) Release() {}

func TestAnOpenTransactionPassesOverKeysThatHaveYetToReachItsVoter(t *testing.T) {
	node := laggingVoter{newNode(t), new(atomic.Pointer[lentView])}
	c, other := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node.Node}).connect("db")
	c.must("CREATE TABLE n (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO n VALUES (NULL)", "CALL dolt_branch('import')", "BEGIN")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	node.applied.Store(&lentView{view})
	other.must("INSERT INTO `db/import`.n VALUES (2), (3)")
	c.must("INSERT INTO n VALUES (NULL)")
	node.applied.Store(nil)
	c.must("COMMIT")
	keys := c.ask("SELECT id FROM n")
	assert.Equal(t, "1; 4", keys)
}

func TestAStatementOnAViewThatWasBehindPassesOverTheKeysThatItLacked(t *testing.T) {
	node := laggingVoter{newNode(t), new(atomic.Pointer[lentView])}
	voter := distantLeader{node.Sequencer(), make(chan repo.EarlyView, 1)}
	c, other := serve(t, Options{Node: sequencedNode{node.Node, voter}}).withTable(), serve(t, Options{Node: node.Node}).connect("db")
	c.must("CREATE TABLE n (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO n VALUES (NULL)", "CALL dolt_branch('import')")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	node.applied.Store(&lentView{view})
	other.must("INSERT INTO `db/import`.n VALUES (2), (3)")
	heard := make(chan struct{})
	close(heard)
	voter.next <- slowView{View: lentView{view}, heard: heard}
	c.must("INSERT INTO n VALUES (NULL)")
	c.expect("SELECT id FROM n", "1; 4")
}
