package primary

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestAVoterWhoseStoreCannotWriteRefusesWritesAndGoesOnReading(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n := r.nodes[0]
	main := n.create("main", small)
	n.storeFull.Store(true)
	require.Error(t, n.store.Sync(t.Context()))
	r.await("the voter to notice", func() bool { own, _ := n.rooms.of(n.name); return own.Spare <= 0 })
	require.ErrorIs(t, n.set(main, r.graph.Edit(main.state.Target)), repo.ErrUnavailable)
	n.shows(main)

	n.storeFull.Store(false)
	require.NoError(t, n.store.Sync(t.Context()))
	n.edit(main, 1)
}

func TestAPromotionGivesUpAWriteThatBuildsOnADamagedChunk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n := r.nodes[0]
	main := n.create("main", small)
	require.NoError(t, n.store.Sync(t.Context()))
	whole := main.state.Target
	n.edit(main, 1)
	other := n.create("other", small)
	n.stop()
	names, err := n.disk.List(n.dir)
	require.NoError(t, err)
	for _, name := range names {
		if filepath.Ext(name) == ".pack" {
			file, err := n.disk.OpenReadWrite(filepath.Join(n.dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			const header = 64
			_, err = file.WriteAt(make([]byte, info.Size()-header), header)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}

	plan := n.plan()
	require.Len(t, plan.Lost, 1)
	require.Equal(t, whole, plan.Lost[0].BackTo)
	n.promoteAndStart()
	n.shows(other)
}

func TestOneFullVoterStopsNoMajorityThatHasRoom(t *testing.T) {
	const stored = 10 << 30
	var r rooms
	voters := []string{"a", "b", "c"}
	for name, spare := range map[string]int64{"a": 500 << 20, "b": 500 << 20, "c": 0} {
		r.note(name, room{Spare: spare, Capacity: stored + spare, Margin: maxMargin})
	}
	require.Empty(t, r.claim(voters, "a", 1000))

	r.note("c", room{Capacity: stored + 500<<20, Margin: maxMargin})
	require.Equal(t, []string{"c"}, r.claim(voters, "a", 1000), "a disk of the same size is only collected later")
}

func TestAVoterThatSitsOutTriesASnapshotAsSoonAsItWouldFit(t *testing.T) {
	g := &Group{name: "small"}
	g.rooms.note("small", room{Used: 50, Spare: 10})
	g.rooms.note("leader", room{Used: 90})
	require.ErrorIs(t, g.download(&g.copying, "leader", func() error { return syscall.ENOSPC }), syscall.ENOSPC)
	require.False(t, g.isSnapshotDue("leader"))

	g.rooms.note("small", room{Used: 50, Spare: 10})
	g.rooms.note("leader", room{Used: 20})
	require.True(t, g.isSnapshotDue("leader"))
}

func TestAVoterGivesUpItsDataOnlyIfAllOthersHaveSavedIt(t *testing.T) {
	at := func(group, index uint64) LogEnd {
		return LogEnd{Group: consensus.Group{ID: group}, Last: consensus.Point{Term: 2, Index: index}}
	}
	var r rooms
	voters, own := []string{"a", "b", "c"}, at(1, 10)
	r.note("a", room{Saved: at(1, 12)})
	require.False(t, r.haveSaved(voters, "c", own), "one is silent")
	require.False(t, r.haveSaved([]string{"a", "c"}, "c", own), "the other of two is no majority")
	for saved, want := range map[LogEnd]bool{{}: false, at(1, 9): false, at(2, 12): false, at(1, 10): true} {
		r.note("b", room{Saved: saved})
		require.Equal(t, want, r.haveSaved(voters, "c", own), saved)
	}
}

func TestVotersDoNotEmptyThemselvesOnEachOthersLateReports(t *testing.T) {
	var s standing
	s.Group, s.Last = consensus.Group{ID: 1}, consensus.Point{Term: 2, Index: 10}
	var r rooms
	voters := []string{"a", "b", "c", "d", "own"}
	for _, name := range voters {
		r.note(name, room{Saved: LogEnd{Group: s.Group, Last: s.Last}})
	}
	s.Applied = s.Last
	require.False(t, r.haveSaved(voters, "own", s.toBeSavedByOthers()), "they may be counting on this one")
	s.Applied.Index--
	require.True(t, r.haveSaved(voters, "own", s.toBeSavedByOthers()), "it has never reported that much")
}

func TestTwoCrampedVotersOfFiveDoNotWaitForEachOther(t *testing.T) {
	own := LogEnd{Group: consensus.Group{ID: 1}, Last: consensus.Point{Term: 2, Index: 10}}
	var r rooms
	voters := []string{"a", "b", "c", "cramped", "own"}
	for _, name := range []string{"a", "b", "c", "own"} {
		r.note(name, room{Saved: own})
	}
	require.False(t, r.haveSaved(voters, "own", own), "one is silent")
	r.note("cramped", room{})
	require.True(t, r.haveSaved(voters, "own", own))
	r.note("c", room{})
	require.False(t, r.haveSaved(voters, "own", own), "two others of five are no majority")
}
