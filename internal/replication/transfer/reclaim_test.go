package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

func TestCommitsThatAPromotionGaveUpAreReclaimedAsACopy(t *testing.T) {
	p := newPair(t)
	p.to = openStoreWith(t, store.Options{FS: disktest.Memory(), Format: chunktest.Format{}, KeepHistory: true})
	p.client = newExchange(t, p.credentials, p.to, chunktest.Format{})
	old, other := p.scatter(t), p.graph.Tree(chunktest.Shape{LeafSize: 100})
	records, err := p.from.Records(0, 1<<30)
	require.NoError(t, err)
	var loss reflog.Loss
	for _, record := range records {
		loss.Targets = append(loss.Targets, record.Entry.Targets()...)
	}
	p.point(t, other)
	first := reflog.BeginEpoch(p.from.Head(), reflog.NextEpoch(0, time.Now()), loss, time.Now())
	require.NoError(t, p.from.Apply(t.Context(), store.Batch{Record: store.Record{Entry: first}}))
	p.resync(t, other.Root)
	require.NoError(t, p.client.Backfill(t.Context(), p.address, 0))

	require.NoError(t, p.client.Reclaim(t.Context(), []string{p.address}, 0))
	p.requireWhole(t, old)
	require.Less(t, p.client.Received(), uint64(1<<20), "by hash it takes 4 MB")
}
