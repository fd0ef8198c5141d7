package node

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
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
		require.NoError(t, finishMove(dir, status.Primary))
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

func TestDamagedDataStaysUntilItIsReplacedOrInTheWay(t *testing.T) {
	following, cutOff := []status.Upstream{{Following: true, Connected: true}}, []status.Upstream{{Following: true}}
	noRoom := []status.Problem{{Kind: status.Disk}}
	for name, c := range map[string]struct {
		self             status.Node
		nearlyFull, drop bool
	}{
		"whole":                 {status.Node{State: status.Ready, Position: 9, Whole: 8}, false, true},
		"reading through":       {status.Node{State: status.Ready, Position: 9}, false, false},
		"filling a small disk":  {status.Node{State: status.Ready, Position: 9}, true, true},
		"copying":               {status.Node{State: status.Copying}, false, false},
		"a copy has not fitted": {status.Node{State: status.Stale, Upstreams: following, Problems: noRoom}, false, true},
		"full, with no source":  {status.Node{State: status.Stale, Upstreams: cutOff, Problems: noRoom}, true, false},
	} {
		assert.Equal(t, c.drop, mayDropKeptData(c.self, c.nearlyFull), name)
	}
}
