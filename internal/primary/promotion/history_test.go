package promotion

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestAPromotionDoesNotWaitLongForAnOldLogThatARelayKeeps(t *testing.T) {
	st, _ := replicaWithShortLog(t)
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		slowly := func(ctx context.Context, _ reflog.Position) {
			select {
			case <-ctx.Done():
			case <-time.After(time.Hour):
			}
		}
		began := time.Now()
		require.Zero(t, fillLog(t.Context(), Options{Store: st, OnRelays: Stretch{Last: st.Head().Position}, FetchLog: slowly}))
		waited = time.Since(began)
	})
	knownbug.Open(t, "promotion-waits-for-whole-log", "waits for the whole log", func(t require.TestingT) {
		require.LessOrEqual(t, waited, bridgePatience, "it waits for the whole log")
	})
}
