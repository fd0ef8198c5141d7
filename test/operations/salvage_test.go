package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
)

func TestAnArchivesDamagedDataAnswersByHashWhileItsChunksAreSound(t *testing.T) {
	a := upWithArchive(t, 1, "1h")
	a.after("CALL dolt_branch('draft')", "INSERT INTO `atlas/draft`.places VALUES (4, 'only on draft')")
	query := "SELECT name FROM `atlas/" + valueOf(t, a.db, "SELECT hashof('draft')") + "`.places WHERE id = 4"
	a.after("CALL dolt_branch('-D', 'draft')")
	require.NoError(t, a.archive.Stop())

	answerAfter := func(strike func(path string) error, pattern string) (name string, _ error) {
		dir := filepath.Join(t.TempDir(), "damaged.archive")
		require.NoError(t, os.CopyFS(dir, os.DirFS(a.archive.Data)))
		struck, _ := filepath.Glob(filepath.Join(dir, pattern))
		require.NotEmpty(t, struck, pattern)
		for _, path := range struck {
			require.NoError(t, strike(path))
		}
		address, err := localcluster.FreePorts()
		require.NoError(t, err)
		stop := startBackupServer(t, address, dir)
		defer stop()
		err = connect(t, "root@tcp("+address.SQL()+")/").QueryRow(query).Scan(&name)
		return name, err
	}
	empty := func(path string) error { return os.Truncate(path, 0) }
	rot := func(path string) error {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		return os.WriteFile(path, content, 0o600)
	}
	for _, pattern := range []string{"MANIFEST", "*.refs", "*.log", "*.index"} {
		for _, strike := range []func(string) error{rot, empty, os.Remove} {
			name, err := answerAfter(strike, pattern)
			require.NoError(t, err, pattern)
			assert.Equal(t, "only on draft", name, pattern)
		}
	}
	_, err := answerAfter(os.Remove, "*.pack")
	require.ErrorContains(t, err, "it is missing")
}
