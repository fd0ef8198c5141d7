package promotion

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// planBehindSlowLink fills the log in from a source that takes an hour.
func planBehindSlowLink(t *testing.T, opts Options) (plan Plan, waited time.Duration) {
	opts.FetchLog = func(ctx context.Context, _ reflog.Position) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Hour):
		}
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		plan.fillLog(t.Context(), opts)
		waited = time.Since(began)
	})
	return plan, waited
}

func TestAPromotionDoesNotWaitLongForAnOldLogThatARelayKeeps(t *testing.T) {
	st, _ := replicaWithShortLog(t)
	plan, waited := planBehindSlowLink(t, Options{Store: st, OnRelays: Stretch{Last: st.Head().Position}})
	require.Zero(t, plan)
	require.LessOrEqual(t, waited, spareLogPatience)
}

func TestAPlanSaysThatItsTimeRanOutForALogThatNoRelayInTouchKeeps(t *testing.T) {
	st, _ := replicaWithShortLog(t)
	require.NoError(t, st.NoteFloor(0))
	plan, waited := planBehindSlowLink(t, Options{Store: st, Followers: []Follower{{Name: "absent", Role: status.Relay}}})
	require.Equal(t, Plan{ShortLog: st.Oldest(), LogIsComing: true}, plan)
	require.Equal(t, bridgePatience, waited)
}
