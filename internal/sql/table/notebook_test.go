package table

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
)

// restartWithNotebook is restart for a node that keeps its findings at path.
func (f *fixture) restartWithNotebook(path string) {
	if last := f.store.Cache.Nodes().Notebook(); last != nil {
		stopped, stop := context.WithCancel(f.Context())
		stop()
		last.Run(stopped, slog.Default())
	}
	f.restart()
	f.store.Cache.Nodes().Consult(tree.NewNotebook(path))
}

func TestWhatANodeHasCheckedIsNotReadAgainAfterAStart(t *testing.T) {
	f, path := newFixture(t), filepath.Join(t.TempDir(), "notebook")
	mirrored := f.unsealed(f.withNames("PRIMARY KEY (name), KEY ix (id)", "utf8mb4_0900_ai_ci", numberedNames(200_000)))
	next := f.unsealed(f.commit(mirrored, "UPDATE t SET id = -1 WHERE id = 7"))
	damaged := f.unsealed(f.withIndexOf(next, mirrored, "ix"))
	counted := &countedChunks{ReadWriter: f.chunks}
	f.store.Chunks = counted
	readsAfterAStart := func(version chunk.Addr) int64 {
		f.restartWithNotebook(path)
		counted.gets.Store(0)
		require.Equal(t, "3", f.open(version).ask("SELECT n FROM t WHERE id = 3"))
		return counted.gets.Load()
	}
	whole := readsAfterAStart(mirrored)
	require.Less(t, readsAfterAStart(mirrored), whole/20)
	require.Less(t, readsAfterAStart(next), whole*2/3, "only the subtrees that have changed")
	for range 2 {
		f.restartWithNotebook(path)
		require.Regexp(t, disagrees, f.open(damaged).ask("SELECT n FROM t WHERE id = 3"))
	}

	f.restartWithNotebook(path)
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	saved[len(saved)-10]++
	require.NoError(t, os.WriteFile(path, saved, 0o600))
	require.Greater(t, readsAfterAStart(mirrored), whole*9/10, "a damaged file is not believed")
}

func TestNoNotePassesATreeThatIsOutOfOrder(t *testing.T) {
	f, path := newFixture(t), filepath.Join(t.TempDir(), "notebook")
	names := persianNames(rand.New(rand.NewPCG(1, 1)), 60_000, 5000)
	sound := f.unsealed(f.withNames("PRIMARY KEY (name)", "utf8mb4_0900_ai_ci", names))
	unsorted := f.unsealed(f.reordered(sound, func(int) bool { return false }))
	require.NotEqual(t, sound, unsorted)
	for _, version := range []chunk.Addr{sound, unsorted, unsorted} {
		f.restartWithNotebook(path)
		s := f.open(version)
		for i := 0; i < len(names); i += 500 {
			require.Equal(t, fmt.Sprint(i), s.ask("SELECT id FROM t WHERE name = '"+names[i]+"'"))
		}
	}
	require.FileExists(t, path)
}
