package operations_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestANodeOutlastsTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	t.Run("stalled", func(t *testing.T) {
		t.Parallel()
		reader, writer := pipe(t)
		// The pipe is filled through an end of its own, so that the node's end still blocks.
		filler, err := syscall.Open(fmt.Sprint("/proc/self/fd/", writer.Fd()), syscall.O_WRONLY|syscall.O_NONBLOCK, 0)
		require.NoError(t, err)
		for err == nil {
			_, err = syscall.Write(filler, []byte("."))
		}
		require.ErrorIs(t, err, syscall.EAGAIN)
		require.NoError(t, syscall.Close(filler))
		_, stop := serveWithLog(t, writer)
		stop()
		require.NoError(t, reader.Close())
	})
	t.Run("gone", func(t *testing.T) {
		t.Parallel()
		reader, writer := pipe(t)
		require.NoError(t, reader.Close())
		n, stop := serveWithLog(t, writer)
		answer, err := http.Get("http://" + n.HTTP + "/metrics")
		require.NoError(t, err)
		defer answer.Body.Close()
		metrics, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		require.Regexp(t, `\nrelaychain_stderr_dropped_lines_total [1-9]`, string(metrics))
		stop()
	})
}

func pipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

// serveWithLog returns once a lone primary has taken a write. stop requires it to end in order.
func serveWithLog(t *testing.T, stderr *os.File) (_ *localcluster.Node, stop func()) {
	n := localtest.Open(t, localcluster.Options{Topology: config.Standard(1, 0, 0)}).Node("primary-1")
	process := exec.CommandContext(t.Context(), n.Command()[0], n.Command()[1:]...)
	process.Stderr = stderr
	require.NoError(t, process.Start())
	db := connect(t, n.DSN("")+"?readTimeout=10s")
	eventually(t, func(c *assert.CollectT) {
		_, err := db.Exec("CREATE DATABASE IF NOT EXISTS atlas")
		assert.NoError(c, err)
	})
	return n, func() {
		require.NoError(t, db.Close())
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		require.NoError(t, process.Wait())
	}
}
