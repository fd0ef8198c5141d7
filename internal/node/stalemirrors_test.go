package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func TestAStaleMirrorRefusesOnlyItsOwnDatabase(t *testing.T) {
	for mirror, refuses := range map[string]bool{"atlas": true, "ATLAS": false} {
		ctx, node := t.Context(), repotest.New(serial.Format{})
		var head chunk.Addr
		remotetest.Set(t, node, "atlas", func(stage chunk.ReadWriter) map[string]chunk.Addr {
			head = dolttest.Commit(t, stage, "own")
			return map[string]chunk.Addr{"refs/heads/main": head}
		})
		before, err := node.Read(ctx, repo.Need{})
		require.NoError(t, err)
		record := decision.Record{Mirrors: map[string]string{mirror: "source"}, Stale: map[string]time.Time{mirror: time.Unix(1, 0)}}
		mark, err := record.Propose(before, *decision.Blank(head))
		require.NoError(t, err)
		before.Release()
		_, err = node.Submit(ctx, mark, nil)
		require.NoError(t, err)

		view, err := node.Read(ctx, repo.Need{})
		require.NoError(t, err)
		for _, spelling := range []string{"atlas", "Atlas"} {
			if err := new(staleMirrors).check(view, spelling, time.Time{}); refuses {
				require.ErrorIs(t, err, repo.ErrStaleMirror)
			} else {
				require.NoError(t, err)
			}
		}
		view.Release()
	}
}
