package milestone

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

var reached = Milestone{Cluster: "c", Group: consensus.Group{ID: 77}, Applied: consensus.Point{Term: 2, Index: 40}}

func TestNoFlippedBitGivesAnotherMilestone(t *testing.T) {
	places := Places{File: filepath.Join(t.TempDir(), "reached"), Cluster: "c"}
	require.NoError(t, places.Save(reached))
	require.Equal(t, reached, places.Furthest())
	record, err := os.ReadFile(places.File)
	require.NoError(t, err)
	for bit := range 8 * len(record) {
		record[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(places.File, record, 0o600))
		read, _ := places.ReadFile()
		require.Contains(t, []Milestone{{}, reached}, read, string(record))
		record[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAMilestoneWithoutAChecksumIsRead(t *testing.T) {
	places := Places{File: filepath.Join(t.TempDir(), "reached"), Cluster: "c"}
	const record = `{"Cluster":"c","Group":{"Epoch":0,"ID":77},"Applied":{"Term":2,"Index":40}}`
	require.NoError(t, os.WriteFile(places.File, []byte(record), 0o600))
	require.Equal(t, reached, places.Furthest())
}

func TestAMarkOfAnEarlierRunThatIsCopiedOverTheFileIsACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "STARTED")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, MarkOriginal(path))
	earlier, err := os.ReadFile(path)
	require.NoError(t, err)
	if len(earlier) == 0 {
		t.Skip("this filesystem has no times of birth")
	}
	time.Sleep(20 * time.Millisecond) // those times go by the kernel's tick
	require.NoError(t, MarkOriginal(path))
	require.False(t, IsCopy(path))
	require.NoError(t, os.WriteFile(path, earlier, 0o600))
	require.True(t, IsCopy(path))
}

func TestOnlyTheMemoryIsAheadOfTheDisk(t *testing.T) {
	file := filepath.Join(t.TempDir(), "reached")
	places := Places{File: file, Memory: volatile.Of(t.TempDir(), file, ""), Cluster: "c"}
	defer places.Memory.Close()
	require.NoError(t, places.Memory.Write(reached.encode()))
	require.Equal(t, reached, places.Recall(), "earlier releases wrote this")

	saved := consensus.Point{Term: 1, Index: 30}
	ahead := reached.SavedThrough(saved)
	require.NoError(t, errors.Join(places.Save(ahead), places.Remember(ahead)))
	require.Equal(t, ahead, places.Furthest())
	require.False(t, ahead.Reaches(reached), "the disk's catching up is a step forward")
	places.Memory.Remove()
	require.Equal(t, saved, places.Furthest().Applied)
}
