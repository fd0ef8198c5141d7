package disk_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
)

func TestAWatchTellsAHungDiskFromASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w disk.Watch
		// during returns what the watch says just before the end of a call that takes so long.
		during := func(took time.Duration) (said [3]bool) {
			require.NoError(t, w.Call(func() error {
				time.Sleep(took)
				said = [3]bool{w.IsStuck(), w.Hangs(), w.Check() != nil}
				return nil
			}))
			require.Zero(t, w.Longest())
			return said
		}
		require.Equal(t, [3]bool{}, during(time.Second))
		require.Equal(t, [3]bool{true}, during(3*time.Second))
		require.Equal(t, [3]bool{}, during(6*time.Second))
		require.Equal(t, [3]bool{true, true, true}, during(11*time.Second))
		time.Sleep(2 * time.Minute)
		require.Equal(t, [3]bool{true, true}, during(6*time.Second))
		for took := 6 * time.Second; took > 5900*time.Millisecond; took -= time.Millisecond {
			require.Equal(t, [3]bool{}, during(took-time.Millisecond), "it has always been so slow")
		}
	})
}
