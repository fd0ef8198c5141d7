package rawio_test

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/rawio"
)

func TestSyncGivesTheSystemsAnswerWhileStacksAreScanned(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	pipe, other, err := os.Pipe()
	require.NoError(t, err)
	defer pipe.Close()
	defer other.Close()

	var all sync.WaitGroup
	for _, call := range []func(uintptr) error{rawio.Sync, rawio.SyncData, rawio.WriteBack} {
		all.Go(func() {
			for range 20 {
				_, err := file.WriteString("more")
				assert.NoError(t, err)
				assert.NoError(t, call(file.Fd()))
				assert.ErrorAs(t, call(pipe.Fd()), new(syscall.Errno))
			}
		})
	}
	for range 20 {
		runtime.GC()
	}
	all.Wait()
}
