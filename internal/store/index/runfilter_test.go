package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

// randomRuns writes runs of the given sizes, and returns all their entries too.
func randomRuns(t testing.TB, on disk.FS, sizes ...int) (dir *files.Dir, runs []*Run, all []Entry) {
	dir, err := files.Lock(on, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = dir.Close() })
	random := rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		entries := make([]Entry, size)
		for i := range entries {
			_, _ = random.Read(entries[i].Addr[:])
		}
		run, err := WriteUnsorted(t.Context(), dir, entries)
		require.NoError(t, err)
		t.Cleanup(run.File.Release)
		require.NoError(t, run.File.Sync())
		runs, all = append(runs, run), append(all, entries...)
	}
	return dir, runs, all
}

func requireFound(t testing.TB, runs []*Run, trust Trust, entries ...Entry) {
	for _, want := range entries {
		if entry, _, err := Find(runs, nil, want.Addr, trust); err != nil || entry != want {
			t.Fatal(want, entry, err)
		}
	}
}

func TestAFilterPassesAllThatIsPresentAndLittleElse(t *testing.T) {
	_, runs, entries := randomRuns(t, disktest.Memory(), 20_000, 20_000)
	requireFound(t, runs, Quick, entries...)
	passed := 0
	for _, absent := range entries[20_000:] {
		if runs[0].mayHave(&absent.Addr, Checked) {
			passed++
		}
	}
	require.Less(t, passed, 20_000/120)
	require.False(t, runs[0].Degraded())
}

func TestADamagedFilterHidesNothingFromACheckedLookUp(t *testing.T) {
	_, runs, entries := randomRuns(t, disktest.Memory(), 1000)
	filter := runs[0].File.Mapped()[runs[0].blockOffset(0):]
	for i := 0; i < len(filter); i += 7 {
		filter[i] = ^filter[i]
		requireFound(t, runs, Checked, entries...)
		filter[i] = ^filter[i]
	}
	require.True(t, runs[0].Degraded())
	clear(filter)
	marks := NewMarks(runs)
	for _, entry := range entries {
		_, outcome, err := marks.Mark(entry.Addr)
		require.NoError(t, err)
		require.Equal(t, Marked, outcome)
	}
}

func TestARunWithoutAFilterIsSearchedAndGetsOneInAMerge(t *testing.T) {
	dir, runs, entries := randomRuns(t, disktest.Memory(), 1000, 1000)
	clear(runs[0].File.Mapped()[runs[0].blockOffset(0):])
	runs[0].FilterBlocks = 0
	requireFound(t, runs, Quick, entries...)
	unfound, err := Unfound(runs, nil, []chunk.Addr{entries[0].Addr, {1}, entries[1999].Addr})
	require.NoError(t, err)
	require.Equal(t, []chunk.Addr{{1}}, unfound)

	merged, err := Merge(t.Context(), dir, runs)
	require.NoError(t, err)
	require.NotZero(t, merged.FilterBlocks)
	requireFound(t, []*Run{merged}, Quick, entries...)
}
