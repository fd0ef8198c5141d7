package bundle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
)

func TestOnlyManyCommitsAreARush(t *testing.T) {
	var rush bundle.Rush
	now := time.Unix(1e9, 0)
	offer := func(perSecond, chunks, commits int) (rushed int) {
		for range commits {
			if now = now.Add(time.Second / time.Duration(perSecond)); rush.Count(chunks, now) {
				rushed++
			}
		}
		return rushed
	}
	require.Zero(t, offer(15, 110, 1000))
	require.Zero(t, offer(15, 10_000, 3), "a few big ones")
	require.Greater(t, offer(200, 110, 1000), 950)
	require.Less(t, offer(15, 110, 1000), 60, "it ends within seconds")
	require.False(t, (*bundle.Rush)(nil).Count(1e6, now))
}
