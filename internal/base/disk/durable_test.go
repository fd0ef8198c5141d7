package disk_test

import (
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
)

func contentOf(t *testing.T, filesystem vfs.FS, name string) string {
	file, err := filesystem.Open(name)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(content)
}

func TestTheTestDiskForgetsAFailedSyncAsLinuxDoes(t *testing.T) {
	mem, isFailing := vfs.NewCrashableMem(), true
	cache := disktest.PageCache(mem, func(string) bool { return isFailing })
	file, err := disktest.Over(cache).Create("/file")
	require.NoError(t, err)
	require.NoError(t, disk.SyncDir(disktest.Over(cache), "/"))
	_, err = file.Write([]byte("ab"))
	require.NoError(t, err)
	require.ErrorIs(t, file.WriteBack(2), syscall.EIO)

	isFailing = false
	require.NoError(t, file.Sync())
	require.Equal(t, "ab", contentOf(t, cache, "/file"))
	require.Equal(t, "\x00\x00", contentOf(t, mem.CrashClone(vfs.CrashCloneCfg{}), "/file"))

	_, err = file.Write([]byte("c")) // which makes the whole page dirty
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Equal(t, "abc", contentOf(t, mem.CrashClone(vfs.CrashCloneCfg{}), "/file"))
}

func TestASmallFileNeverHasContentThatFailedToSync(t *testing.T) {
	mem, isFailing := vfs.NewCrashableMem(), false
	cache := disktest.PageCache(mem, func(string) bool { return isFailing })
	require.NoError(t, disk.Replace(disktest.Over(cache), "/file", []byte("old")))
	isFailing = true
	require.ErrorIs(t, disk.Replace(disktest.Over(cache), "/file", []byte("new")), syscall.EIO)
	require.Equal(t, "old", contentOf(t, cache, "/file"))
	isFailing = false
	require.NoError(t, disk.Replace(disktest.Over(cache), "/file", []byte("new")))
	require.Equal(t, "new", contentOf(t, mem.CrashClone(vfs.CrashCloneCfg{}), "/file"))
}
