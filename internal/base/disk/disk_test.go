package disk_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
)

func write(t *testing.T, name, text string) {
	file, err := disk.System.Create(name)
	require.NoError(t, err)
	_, err = file.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, file.WriteBack(1))
	require.NoError(t, file.SyncData())
	require.NoError(t, file.Close())
}

type withoutLinks struct{ disk.FS }

func (withoutLinks) Link(string, string) error { return syscall.EXDEV }

func TestALinkOrACopyOutlastsANewFileOfTheOldName(t *testing.T) {
	for _, filesystem := range []disk.FS{disk.System, withoutLinks{disk.System}} {
		first, second := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
		write(t, first, "old")
		require.NoError(t, disk.LinkOrCopy(filesystem, first, second))
		write(t, first, "new")
		kept, err := os.ReadFile(second)
		require.NoError(t, err)
		require.Equal(t, "old", string(kept))
	}
}

func TestALockHasOneHolder(t *testing.T) {
	name := filepath.Join(t.TempDir(), "LOCK")
	for range 2 {
		lock, err := disk.System.Lock(name)
		require.NoError(t, err)
		_, err = disk.System.Lock(name)
		require.Error(t, err)
		require.NoError(t, lock.Close())
	}
	_, err := disk.System.Lock(filepath.Join(name, "below a file"))
	require.ErrorAs(t, err, new(*fs.PathError))
}

func TestSpace(t *testing.T) {
	free, total, err := disk.System.Space(t.TempDir())
	require.NoError(t, err)
	require.Positive(t, free)
	require.GreaterOrEqual(t, total, free)
}
