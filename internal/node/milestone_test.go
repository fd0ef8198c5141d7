package node

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVoterKeepsItsMilestoneWhereItCanWriteOrDoesNotStart(t *testing.T) {
	p := milestonePlaces{filepath.Join(t.TempDir(), "config.reached"), filepath.Join(t.TempDir(), "data.reached")}
	choose := func(readOnly ...string) (string, error) {
		return p.choose(func(path string) error {
			if slices.Contains(readOnly, path) {
				return fs.ErrPermission
			}
			return checkReplaceable(path)
		})
	}
	chosen := func(readOnly ...string) string {
		path, err := choose(readOnly...)
		require.NoError(t, err)
		return path
	}
	require.Equal(t, p.besideConfig, chosen())
	require.Equal(t, p.besideData, chosen(p.besideConfig))
	_, err := choose(p.besideConfig, p.besideData)
	require.ErrorIs(t, err, fs.ErrPermission)

	require.NoError(t, os.WriteFile(p.besideConfig, []byte("so far"), 0o600))
	moved, err := os.ReadFile(chosen(p.besideConfig))
	require.NoError(t, err)
	require.Equal(t, "so far", string(moved))
	require.Equal(t, p.besideData, chosen(), "the other file is out of date by now")
}
