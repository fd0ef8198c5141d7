package room

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// The source's size includes its garbage, so a copy may fit long before that would.
func TestARestEndsOnceTheDiskHasGainedMuchRoom(t *testing.T) {
	r := NewWatch("small")
	r.Note("leader", Report{Used: 900})
	r.Note("small", Report{Used: 200, Capacity: 200})
	require.ErrorIs(t, r.Copying.Run("leader", func() error { return syscall.ENOSPC }), syscall.ENOSPC)

	r.Note("small", Report{Used: 200, Spare: 20, Capacity: 220})
	require.ErrorIs(t, r.Copying.Run("leader", func() error { return nil }), syscall.ENOSPC)

	r.Note("small", Report{Used: 200, Spare: 400, Capacity: 600})
	require.NoError(t, r.Copying.Run("leader", func() error { return nil }))
}

// The source may keep what was deleted for days, because a follower of the small voter holds the floor.
func TestADeleteMakesASnapshotWorthOneMoreTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, tries := NewWatch("small"), 0
		passWith := func(dropped reflog.Position) {
			time.Sleep(time.Second)
			r.Note("leader", Report{Used: 900, Dropped: dropped})
			r.Note("small", Report{Used: 200, Capacity: 200})
			if r.Copying.IsDue("leader", 10) {
				_ = r.Copying.Run("leader", func() error { tries++; return syscall.ENOSPC })
			}
		}
		passWith(10)
		require.Zero(t, tries)
		for range 600 {
			passWith(11)
		}
		require.Equal(t, 1, tries)
		for dropped := range reflog.Position(600) {
			passWith(12 + dropped)
		}
		require.Greater(t, tries, 1)
		require.Less(t, tries, 15, "a stream of deletes has it download without pause")
	})
}

// The leader has deleted nearly all of its data, so a snapshot would fit in the small voter's disk if that were empty.
func TestAFullVoterEmptiesItselfForASnapshotWithoutTheHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		emptiesItself := func(withHistory int64) bool {
			w, f := NewWatch("v2"), factsOf(3)
			f.Current, f.Last = false, consensus.Point{Term: 1, Index: 10}
			saved := consensus.LogEnd{Group: f.Group, Last: consensus.Point{Term: 1, Index: 20}}
			for range 3600 {
				time.Sleep(time.Second)
				w.Note("v0", Report{Used: withHistory, Dropped: 11, Saved: saved})
				w.Note("v1", Report{Used: withHistory, Dropped: 11, Saved: saved})
				w.Note("v2", Report{Used: 200, Capacity: 200})
				_ = w.Copying.Run("v0", func() error { return syscall.ENOSPC })
				if w.isCramped(f) {
					return true
				}
			}
			return false
		}
		require.True(t, emptiesItself(150))
		empties := emptiesItself(900)
		knownbug.Open(t, "snapshot-must-fit-beside-old-data", "it stays full", func(t require.TestingT) {
			require.True(t, empties, "it stays full")
		})
	})
}
