package reflog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestPromotionsThatDoNotKnowOfEachOtherGetDifferentNumbers(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	first := reflog.NextEpoch(0, now)
	require.Greater(t, reflog.NextEpoch(0, now.Add(time.Millisecond)), first)
	for _, behind := range []time.Time{now, now.Add(-time.Hour), time.Unix(-1, 0)} {
		one, other := reflog.NextEpoch(first, behind), reflog.NextEpoch(first, behind)
		require.Greater(t, min(one, other), first)
		require.NotEqual(t, one, other)
		require.Less(t, max(one, other), uint64(1<<53), "a JSON number must hold it")
	}
}

func TestTheFirstEntryOfAnEpochKeepsItsParentAndWhatWasLost(t *testing.T) {
	head := reflog.Head{Mark: reflog.Mark{Epoch: reflog.Epoch{Number: 2, Start: 3}, Position: 9}}
	require.True(t, head.Epoch.Follows(1), "an epoch that an earlier release counted")
	loss := reflog.Loss{Since: 7, Targets: []chunk.Addr{{1}, {2}}, Changes: []reflog.Change{
		{
			Ref: reflog.Ref{
				Database: "d", Name: "b",
			}, Incarnation: 4, Kind: reflog.Force, Old: chunk.Addr{2}, New: chunk.Addr{3},
		},
	}}
	entry := reflog.BeginEpoch(head, reflog.NextEpoch(2, time.Now()), loss, time.Now())
	reflog.NewSigner([]byte("secret")).Sign(entry)
	decoded, err := reflog.Decode(entry.Bytes())
	require.NoError(t, err)
	require.Equal(t, entry, decoded)
	require.Equal(t, loss.Targets, decoded.Lost)
	require.Equal(t, loss.Since, decoded.LostSince)
	require.True(t, decoded.Epoch.Follows(2))
	require.False(t, decoded.Epoch.Follows(3))
	require.True(t, decoded.Epoch.Skips(3))
	require.False(t, decoded.Epoch.Skips(1))
}

func TestAPromotionExceedsAKnownEpochWhateverTheClock(t *testing.T) {
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	first, slowClock := reflog.NextEpoch(0, now), now.Add(time.Minute-time.Hour)
	require.Greater(t, reflog.NextEpoch(first, slowClock), first, "promoting it again, with --dir, is the cure")
}
