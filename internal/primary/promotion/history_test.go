package promotion

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// planBehindSlowLink fills the log in from a source that takes an hour.
func planBehindSlowLink(t *testing.T, opts Options) (plan Plan, waited time.Duration) {
	opts.FetchLog = func(ctx context.Context, _ reflog.Position) error {
		select {
		case <-ctx.Done():
		case <-time.After(time.Hour):
		}
		return ctx.Err()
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
	require.Equal(t, Plan{ShortLog: st.Oldest(), LogObstacle: context.DeadlineExceeded.Error()}, plan)
	require.Equal(t, bridgePatience, waited)
}

func TestAPlanSaysThatASourceOfTheLogFailedBeforeItsTimeRanOut(t *testing.T) {
	st, _ := replicaWithShortLog(t)
	require.NoError(t, st.NoteFloor(0))
	var plan Plan
	plan.fillLog(t.Context(), Options{
		Store: st, Followers: []Follower{{Name: "absent", Role: status.Relay}},
		FetchLog: func(context.Context, reflog.Position) error { return errors.New("it is silent") },
	})
	require.Equal(t, Plan{ShortLog: st.Oldest(), LogObstacle: "it is silent"}, plan)
}

// afterPassingCommits describes a replica whose branch is whole, and was at two commits that it lacks and no relay has.
func afterPassingCommits(t *testing.T, fetchOld Fetch) Options {
	st, point := newReplica(t)
	graph := chunktest.NewGraph(1)
	live := graph.Tree(chunktest.Shape{LeafSize: 100})
	point(live.Root, live.Chunks)
	for range 2 {
		point(graph.Tree(chunktest.Shape{LeafSize: 100}).Root, nil)
		point(live.Root, nil)
	}
	return Options{Store: st, Format: chunktest.Format{}, OnRelays: Stretch{Last: 1}, FetchOld: fetchOld}
}

func TestAPlanCountsTheCommitsThatASurvivorMayHave(t *testing.T) {
	for omitted, result := range map[int]error{0: nil, 2: Omitted{Reason: errors.New("no room")}} {
		var plan Plan
		opts := afterPassingCommits(t, func(context.Context, []chunk.Addr, []chunk.Chunk) error { return result })
		require.NoError(t, plan.fetchLacking(t.Context(), opts))
		require.Len(t, plan.collected, 2)
		require.Equal(t, omitted, plan.Omitted)
	}
}

func TestAPlanCountsTheCommitsThatItHadNoTimeToAskFor(t *testing.T) {
	opts := afterPassingCommits(t, func(context.Context, []chunk.Addr, []chunk.Chunk) error {
		time.Sleep(bridgePatience)
		return nil
	})
	var plan Plan
	synctest.Test(t, func(t *testing.T) { require.NoError(t, plan.fetchLacking(t.Context(), opts)) })
	require.Equal(t, 1, plan.Omitted)
	require.Equal(t, errOutOfTime.Error(), plan.OmittedFor)
}

func TestAPlanCountsACommitWhoseBundleIsUnreadable(t *testing.T) {
	opts, omitted := afterPassingCommits(t, nil), omissions{}
	s := &salvage{store: opts.Store, format: opts.Format, omitted: omitted}
	nobodyHasIt := func(context.Context, []chunk.Addr, []chunk.Chunk) error { return nil }
	require.NoError(t, s.fetchWith(t.Context(), nobodyHasIt, []chunk.Addr{{1}}, []byte("no bundle")))
	commits, reason, err := omitted.count(opts)
	require.NoError(t, err)
	require.Equal(t, 1, commits)
	require.Contains(t, reason, "unpack bundle")
}

func TestAReplicaLacksTheHistoryUnlessARelayInTouchHasIt(t *testing.T) {
	opts := afterPassingCommits(t, nil)
	for onRelays, lacks := range map[Stretch]bool{{}: true, {After: 2, Last: 5}: true, {Last: 5}: false} {
		opts.OnRelays = onRelays
		found, err := lacksHistory(opts)
		require.NoError(t, err)
		require.Equal(t, lacks, found, "%v", onRelays)
	}
}

func TestAPlanAsksForTheCommitsThatNoRelayInTouchHas(t *testing.T) {
	for onRelays, want := range map[Stretch]int{{}: 2, {Last: 3}: 1, {After: 3, Last: 5}: 1, {Last: 5}: 0} {
		asked := 0
		opts := afterPassingCommits(t, func(context.Context, []chunk.Addr, []chunk.Chunk) error { asked++; return nil })
		opts.OnRelays, opts.Followers = onRelays, []Follower{{Name: "relay", Role: status.Relay}}
		require.NoError(t, new(Plan).fetchLacking(t.Context(), opts))
		require.Equal(t, want, asked, "%v", onRelays)
	}
}
