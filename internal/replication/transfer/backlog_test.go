package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// fallFarBehind gives the store one whole commit, and then a long gap. It returns the last entry.
func fallFarBehind(t *testing.T, st *store.Store) (last *reflog.Entry) {
	for i := range shortGap + 2 {
		root := chunktest.New(fmt.Append(nil, i))
		updates := []reflog.Update{{Name: fmt.Sprint("b", i), Target: root.Addr}}
		view := st.View()
		proposal := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: updates}
		entry, err := reflog.Next(view.Head(), view, proposal, time.Now())
		view.Release()
		require.NoError(t, err)
		batch := store.Batch{Record: store.Record{Entry: entry}, MayLack: i > 0}
		if i == 0 {
			batch.Chunks = append(batch.Chunks, root)
		}
		require.NoError(t, st.Apply(t.Context(), batch))
		last = entry
	}
	return last
}

func TestANodeThatIsFarBehindAsksOnlyForRecentShipments(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		entry, reference := fallFarBehind(t, x.store), bundle.Reference{ID: 1 << 63}
		require.Nil(t, x.Expect(reference, entry, false))
		recent := x.Expect(reference, entry, true)
		defer recent.Release()
		require.NotNil(t, recent)
	})
}

func TestAShipmentThatIsPushedAfterItsEntryWasPassedOverLands(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		entry, reference := fallFarBehind(t, x.store), bundle.Reference{ID: 1 << 63}
		require.Nil(t, x.Expect(reference, entry, false))
		x.Defer(store.Record{Entry: entry}, []bundle.Reference{reference})
		pushed := x.Receive(bundle.NoticeOf(reference, entry), "")
		defer pushed.Release()
		pushed.spool.end(nil)

		began := time.Now() // the clock moves only while all wait
		require.NoError(t, x.Replay(t.Context(), entry.Position))
		require.Zero(t, time.Since(began))
	})
}
