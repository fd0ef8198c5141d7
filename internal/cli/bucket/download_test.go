package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

const leftPack, leftPackSize = "00000001.pack", 100 << 10

// resumeAfter has leave write the first half of a file, as an earlier restore did. The next download of it, on the filesystem
// that leave returns, must put it whole on the disk. resumeAfter returns the range that the bucket was asked for.
func resumeAfter(t *testing.T, leave func(mem *vfs.MemFS, half []byte) vfs.FS) string {
	content := make([]byte, leftPackSize)
	_, _ = rand.Read(content)
	hash := sha256.Sum256(content)
	pack := httpapi.File{Name: leftPack, Size: leftPackSize, SHA256: hex.EncodeToString(hash[:])}
	var asked atomic.Pointer[string]
	serve(t, func(w http.ResponseWriter, r *http.Request) {
		asked.CompareAndSwap(nil, new(r.Header.Get("Range")))
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
	})
	t.Setenv("AWS_REGION", "here")

	mem := vfs.NewCrashableMem()
	filesystem := disktest.Over(leave(mem, content[:leftPackSize/2]))
	manifest := pack
	manifest.Name = "MANIFEST"
	require.NoError(t, run(t, defaultPatience, func(ctx context.Context, p place) error {
		found, err := download{from: p, fs: filesystem, dir: "/"}.all(ctx, []httpapi.File{pack, manifest}, func(httpapi.Progress) {})
		require.Empty(t, found.Problems)
		return err
	}))

	file, err := mem.CrashClone(vfs.CrashCloneCfg{}).Open(leftPack)
	require.NoError(t, err)
	saved, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, saved), "the disk lacks what was restored")
	return *asked.Load()
}

func writeLeftPack(t *testing.T, filesystem vfs.FS, content []byte) (syncing error) {
	file, err := disktest.Over(filesystem).Create("/" + leftPack)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err)
	return file.Sync()
}

func TestARestoreWritesAgainWhatAKilledOneFailedToSync(t *testing.T) {
	asked := resumeAfter(t, func(mem *vfs.MemFS, half []byte) vfs.FS {
		fails := true
		cache := disktest.PageCache(mem, func(string) bool { return fails })
		require.ErrorIs(t, writeLeftPack(t, cache, half), syscall.EIO)
		fails = false
		return cache
	})
	require.Equal(t, "bytes=51200-", asked)
}

func TestARestoreFetchesAgainWhatItCanNoLongerRead(t *testing.T) {
	asked := resumeAfter(t, func(mem *vfs.MemFS, half []byte) vfs.FS {
		require.NoError(t, writeLeftPack(t, mem, half))
		return errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead {
				return syscall.EIO
			}
			return nil
		}))
	})
	require.Empty(t, asked)
}

func TestARestoreThatHasNoRoomForWhatWasLeftStartsOver(t *testing.T) {
	resumeAfter(t, func(mem *vfs.MemFS, half []byte) vfs.FS {
		require.NoError(t, writeLeftPack(t, mem, half))
		var isCopying atomic.Bool
		return errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead {
				isCopying.Store(true)
			} else if op.Kind == errorfs.OpFileWrite && isCopying.Swap(false) {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
}
