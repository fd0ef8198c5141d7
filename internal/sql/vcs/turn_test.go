package vcs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// Without commands, a voter whose disk is stuck would go on counting as current, and keep the turn.
func TestCommandsGoThroughTheGroupWhileATurnIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, fenced := repotest.New(serial.Format{}), make(chan struct{}, 1)
		node.SetFaults(repotest.Faults{Fence: func() error {
			parallel.Wake(fenced)
			return nil
		}})
		turn, err := New(node, 1<<20, 1<<20, t.TempDir()).holdHere(t.Context(), reflog.Ref{Database: "db", Name: "b"})
		require.NoError(t, err)
		defer turn.release()
		time.Sleep(2 * fenceInterval)
		require.Len(t, fenced, 1)
	})
}
