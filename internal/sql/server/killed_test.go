package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// lingeringNode has views that are slow to release.
type lingeringNode struct{ *repotest.Node }

type lingeringView struct{ repo.View }

func (n lingeringNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return lingeringView{view}, err
}

func (v lingeringView) Release() {
	time.Sleep(20 * time.Millisecond)
	v.View.Release()
}

func TestKillReturnsOnlyOnceTheConnectionHoldsNothing(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: lingeringNode{node}})
	holder, killer := server.withTable(), server.connectOtherProgram()
	id := holder.ask("SELECT CONNECTION_ID()")
	holder.must("FLUSH TABLES WITH READ LOCK")
	killer.must("UPDATE t SET v = 0")
	holder.must("BEGIN")
	holder.refused(sumOfT, 1297, underLock)
	require.Equal(t, 2, node.Open(), "the views of the lock and of the transaction")
	killer.must("KILL " + id)
	require.Zero(t, node.Open())
}
