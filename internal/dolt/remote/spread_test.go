package remote_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// The other voters may have collected a deleted branch, or never have had the chunks of an interrupted push.
func TestAPushSpreadsWhatItBuildsOnBeforeItsEntry(t *testing.T) {
	w := newWorld(t, 0)
	leftOver := w.commit(topic, "left over")
	w.point(topic, chunk.Addr{})
	c, before := w.open("writer"), w.position()
	var mu sync.Mutex
	var spread []chunk.Addr
	w.SetFaults(repotest.Faults{Spread: func(_ context.Context, roots []chunk.Addr) error {
		mu.Lock()
		defer mu.Unlock()
		if w.position() == before {
			spread = append(spread, roots...)
		}
		return nil
	}})
	child := dolttest.Commit(t, c, "on top", leftOver)
	require.NoError(t, c.add())
	c.expect(true, c.prepare(targets{topic: child}))
	mu.Lock()
	defer mu.Unlock()
	require.Contains(t, spread, leftOver)
	require.NotContains(t, spread, child)
}
