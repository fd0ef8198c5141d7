package volatile

import (
	"crypto/sha256"
	"errors"
	"fmt"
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
		r := Of(dir, owner, "")
		require.NoError(t, errors.Join(r.Write([]byte("one")), r.Write([]byte("t\x00o"))))
		r.Close()
	}
	require.NoError(t, errors.Join(os.Remove(goes), os.Symlink(stays, stays+".link")))
	Sweep(dir)

	record, err := Of(dir, stays+".link", "").Read()
	require.NoError(t, err)
	require.Equal(t, "t\x00o", string(record))
	_, err = Of(dir, goes, "").Read()
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestALinkInThePlaceOfARecordIsNotFollowed(t *testing.T) {
	for _, link := range []func(from, to string) error{os.Symlink, os.Link} {
		target := newOwner(t)
		r := Of(t.TempDir(), newOwner(t), "")
		require.NoError(t, link(target, r.path))
		_, err := r.Read()
		require.Error(t, err)
		require.Error(t, r.Write([]byte("record")))
		content, err := os.ReadFile(target)
		require.NoError(t, err)
		require.Empty(t, content)
	}
}

func TestARecordOutlastsTheSweepOfOneWhoSeesAnotherVolume(t *testing.T) {
	dir, owner := t.TempDir(), newOwner(t)
	r, volume := Of(dir, owner, ""), filepath.Dir(owner)
	defer r.Close()
	require.NoError(t, errors.Join(r.Write([]byte("record")), os.Rename(volume, volume+".unseen"), os.Mkdir(volume, 0o700)))
	Sweep(dir)
	_, err := r.Read()
	require.NoError(t, err)
}

func TestARecordThatHasVanishedIsMadeAgain(t *testing.T) {
	r := Of(t.TempDir(), newOwner(t), "")
	defer r.Close()
	require.NoError(t, errors.Join(r.Write([]byte("one")), os.Remove(r.path), r.Write([]byte("two"))))
	record, err := r.Read()
	require.NoError(t, err)
	require.Equal(t, "two", string(record))
}

func TestOwnersOfOnePathHaveARecordEach(t *testing.T) {
	dir, owner := t.TempDir(), newOwner(t)
	for _, key := range []string{"one", "two"} {
		r := Of(dir, owner, key)
		require.NoError(t, r.Write([]byte(key)))
		r.Close()
	}
	record, err := Of(dir, owner, "one").Read()
	require.NoError(t, err)
	require.Equal(t, "one", string(record))
}

func TestTheRecordOfAnEarlierReleaseIsInherited(t *testing.T) {
	dir, owner := t.TempDir(), resolve(newOwner(t))
	former := filepath.Join(dir, fmt.Sprintf("relaychain-%d-%.12x", os.Geteuid(), sha256.Sum256([]byte(owner))))
	require.NoError(t, os.WriteFile(former, []byte(owner+"\x00record"), 0o600))
	r := Of(dir, owner, "key")
	r.Inherit()
	Sweep(dir)
	record, err := r.Read()
	require.NoError(t, err)
	require.Equal(t, "record", string(record))
}
