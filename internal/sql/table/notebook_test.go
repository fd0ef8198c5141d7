package table_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// restartWithNotebook is restart for a node that keeps its findings at path.
func restartWithNotebook(f *tabletest.Fixture, path string) {
	if last := f.Store.Cache.Nodes().Notebook(); last != nil {
		stopped, stop := context.WithCancel(f.Context())
		stop()
		last.Run(stopped, slog.Default())
	}
	restart(f)
	f.Store.Cache.Nodes().Consult(tree.NewNotebook(path))
}

func TestWhatANodeHasCheckedIsNotReadAgainAfterAStart(t *testing.T) {
	f, path := tabletest.New(t), filepath.Join(t.TempDir(), "notebook")
	mirrored := unsealed(f, withNames(f, "PRIMARY KEY (name), KEY ix (id)", "utf8mb4_0900_ai_ci", numberedNames(200_000)))
	next := unsealed(f, f.Commit(mirrored, "UPDATE t SET id = -1 WHERE id = 7"))
	damaged := unsealed(f, withIndexOf(f, next, mirrored, "ix"))
	counted := &countedChunks{ReadWriter: f.Chunks}
	f.Store.Chunks = counted
	readsAfterAStart := func(version chunk.Addr) int64 {
		restartWithNotebook(f, path)
		counted.gets.Store(0)
		require.Equal(t, "3", f.Open(version).Ask("SELECT n FROM t WHERE id = 3"))
		return counted.gets.Load()
	}
	whole := readsAfterAStart(mirrored)
	require.Less(t, readsAfterAStart(mirrored), whole/20)
	require.Less(t, readsAfterAStart(next), whole*2/3, "only the subtrees that have changed")
	for range 2 {
		restartWithNotebook(f, path)
		require.Regexp(t, disagrees, f.Open(damaged).Ask("SELECT n FROM t WHERE id = 3"))
	}

	restartWithNotebook(f, path)
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	saved[len(saved)-10]++
	require.NoError(t, os.WriteFile(path, saved, 0o600))
	require.Greater(t, readsAfterAStart(mirrored), whole*9/10, "a damaged file is not believed")
}

func TestNoNotePassesATreeThatIsOutOfOrder(t *testing.T) {
	f, path := tabletest.New(t), filepath.Join(t.TempDir(), "notebook")
	names := persianNames(rand.New(rand.NewPCG(1, 1)), 60_000, 5000)
	sound := unsealed(f, withNames(f, "PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", names))
	unsorted := unsealed(f, reordered(f, sound, func(int) bool { return false }))
	require.NotEqual(t, sound, unsorted)
	for _, version := range []chunk.Addr{sound, unsorted, unsorted} {
		restartWithNotebook(f, path)
		s := f.Open(version)
		for i := 0; i < len(names); i += 500 {
			require.Equal(t, fmt.Sprint(i), s.Ask("SELECT id FROM t WHERE name = '"+names[i]+"'"))
		}
	}
	require.FileExists(t, path)
}
