package volatile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newOwner(t *testing.T) string {
	owner := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(owner, nil, 0o600))
	return owner
}

func TestARecordLastsAsLongAsItsOwner(t *testing.T) {
	dir, stays, goes := t.TempDir(), newOwner(t), newOwner(t)
	for _, owner := range []string{stays, goes} {
		r := Of(dir, owner)
		require.NoError(t, errors.Join(r.Write([]byte("one")), r.Write([]byte("t\x00o"))))
		r.Close()
	}
	require.NoError(t, errors.Join(os.Remove(goes), os.Symlink(stays, stays+".link")))
	Sweep(dir)

	record, err := Of(dir, stays+".link").Read()
	require.NoError(t, err)
	require.Equal(t, "t\x00o", string(record))
	_, err = Of(dir, goes).Read()
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestALinkInThePlaceOfARecordIsNotFollowed(t *testing.T) {
	for _, link := range []func(from, to string) error{os.Symlink, os.Link} {
		target := newOwner(t)
		r := Of(t.TempDir(), newOwner(t))
		require.NoError(t, link(target, r.path))
		_, err := r.Read()
		require.Error(t, err)
		require.Error(t, r.Write([]byte("record")))
		content, err := os.ReadFile(target)
		require.NoError(t, err)
		require.Empty(t, content)
	}
}
