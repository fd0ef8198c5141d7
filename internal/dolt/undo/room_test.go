package undo

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestAnUndoOfMoreRefsThanFitIsRefusedAndCanBeDoneInParts(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	const branches = 50_000
	node := newNode(t)
	refs, start := remotetest.Refs(t, node, "atlas")
	remotetest.Set(t, node, "atlas", func(chunk.ReadWriter) map[string]chunk.Addr {
		made := map[string]chunk.Addr{}
		for n := range branches {
			made[fmt.Sprintf("refs/heads/%d/%d", n%10, n)] = refs["refs/heads/main"]
		}
		return made
	})
	ballast := make([]byte, 64<<20)
	defer runtime.KeepAlive(ballast)
	defer memorytest.SetLimit(memorytest.Live(t) + branches*refBytes/2)()
	plan, err := Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas", Position: start, Apply: true})
	require.ErrorIs(t, err, memory.ErrShort)
	require.Zero(t, plan.Entry)
	plan, err = Run(t.Context(), node, reflog.Author{}, Request{Pattern: "atlas/3/*", Position: start, Apply: true})
	require.NoError(t, err)
	require.Len(t, plan.Steps, branches/10)
}
