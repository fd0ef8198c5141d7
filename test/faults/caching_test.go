package faults

import (
	"database/sql"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/config"
)

func TestLongTransactionsThatReadThroughOutlastTheirBranch(t *testing.T) {
	topology := cascade(nil)
	last := &topology.Nodes[len(topology.Nodes)-1]
	last.Settings = config.Overrides{"keep": keepNone}
	r := start(t, topology)
	a, reader := r.atlas(r.Node("p1")), r.Node(last.Name)
	p := places{"doomed", 1, 20_000}
	r.reach(a.load(p), r.Nodes()...)
	orphan := a.head(p)

	tx, err := r.sql(reader, "").BeginTx(r.ctx, &sql.TxOptions{})
	require.NoError(t, err)
	require.NoError(t, tx.QueryRowContext(r.ctx, "SELECT id FROM "+p.table()+" WHERE id = 0").Scan(new(int)))
	r.reach(a.drop(p), r.Nodes()...)
	time.Sleep(3 * r.settings.MinHistory.Duration) // without the reader, the floor would have passed the delete by then
	r.collect(r.Nodes()...)

	fetched := r.status(reader).RemoteChunks
	require.NoError(t, p.scan(r.ctx, tx))
	require.NoError(t, tx.Commit())
	require.Greater(t, r.status(reader).RemoteChunks, fetched, "the rows were on the node already")
	for _, n := range r.Nodes() {
		a.awaitCollected(orphan, n) // nothing but that reader kept it
	}
	r.finish()
}
