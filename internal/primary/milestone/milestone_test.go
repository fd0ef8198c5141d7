package milestone

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
