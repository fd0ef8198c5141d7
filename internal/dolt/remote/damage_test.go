package remote_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// readAllRefs does what a fetch begins with.
func (c *client) readAllRefs() (targets, error) {
	if err := c.rebase(); err != nil {
		return nil, err
	}
	refs, err := commit.LoadRefs(c.ctx, tree.Source{Chunks: c}, c.root)
	if err != nil {
		return nil, err
	}
	all := make(targets)
	for entry, err := range refs.All(c.ctx) {
		if err != nil {
			return nil, err
		}
		all[string(entry.Key)] = chunk.Addr(entry.Value)
	}
	return all, nil
}

func TestDamagedRootsAreMadeAgain(t *testing.T) {
	page := os.Getpagesize()
	for name, damage := range map[string]func(file []byte) []byte{
		"its header":      func(file []byte) []byte { clear(file[:2*page]); return file },
		"all other pages": func(file []byte) []byte { clear(file[2*page:]); return file },
		"its end":         func(file []byte) []byte { return file[:3*page] },
		"a chunk": func(file []byte) []byte {
			return bytes.ReplaceAll(file, []byte("heads/b00150"), []byte("heads/x00150"))
		},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", while stopped"}[restart], func(t *testing.T) {
				w := newWorld(t, 300)
				w.open("writer")
				if restart {
					w.Restart(t)
				}
				path := filepath.Join(w.Dir(), "roots.v1.db")
				file, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, damage(file), 0o600))

				// The call that meets the damage may fail.
				c := w.dial("writer", remotetest.Password)
				_, _ = c.readAllRefs()
				refs, err := c.readAllRefs()
				require.NoError(t, err)
				require.Equal(t, w.refs(), refs)
				c.expect(true, c.prepare(targets{topic: w.main}))
			})
		}
	}
}

func TestRootsWhosePagesLeadInACircleAreMadeAgain(t *testing.T) {
	w := newWorld(t, 2000)
	w.open("writer")
	w.Restart(t)
	path := filepath.Join(w.Dir(), "roots.v1.db")
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	circles := 0
	for page := range slices.Chunk(file, os.Getpagesize()) {
		if isBranch := binary.NativeEndian.Uint16(page[8:]) == 1; isBranch {
			copy(page[24:32], page[:8])
			circles++
		}
	}
	require.Positive(t, circles)
	require.NoError(t, os.WriteFile(path, file, 0o600))
	refs, err := w.dial("writer", remotetest.Password).readAllRefs()
	require.NoError(t, err)
	require.Equal(t, w.refs(), refs)
}
