package node

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMoveOfDamagedDataIsFinishedFromAnyStep(t *testing.T) {
	for name, c := range map[string]struct{ before, after []string }{
		"not begun": {
			[]string{"MANIFEST", "raft/log"},
			[]string{"MANIFEST", "raft/log"},
		},
		"half done": {
			[]string{"damaged.moving/MANIFEST", "lost+found/x", "raft/log"},
			[]string{"damaged/MANIFEST", "damaged/raft/log", "lost+found/x"},
		},
		"damaged again before it caught up": {
			[]string{"damaged.moving/MANIFEST", "damaged/first", "raft/log"},
			[]string{"damaged/first"},
		},
	} {
		dir, before := t.TempDir(), fstest.MapFS{}
		for _, path := range c.before {
			before[path] = &fstest.MapFile{}
		}
		require.NoError(t, os.CopyFS(dir, before))
		require.NoError(t, finishMove(dir))
		var after []string
		require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				after = append(after, path)
			}
			return err
		}))
		assert.Equal(t, c.after, after, name)
	}
}
