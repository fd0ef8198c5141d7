package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

// With @@dolt_replicate_to_remote, Dolt drops a push that fails. Its next one edits the remote's own map of refs.
func TestADeleteThatDoltFailedToPushArrivesWithTheNextPush(t *testing.T) {
	w := newWorld(t, 0)
	w.commit(topic, "deleted in Dolt during an outage")
	c := w.open("writer")
	later := dolttest.Commit(t, c, "later", w.main)
	c.expect(true, c.prepare(targets{mainRef: later}))
	refs := w.refs()
	knownbug.Open(t, "q32-push-on-write-loses-delete", func(t require.TestingT) { require.NotContains(t, refs, topic) })
}

// Dolt sends nothing under a chunk that is here, and gives up if it then finds a child absent.
func TestAFreshLeftoverUploadCountsOnlyWithAllThatIsUnderIt(t *testing.T) {
	w := newWorld(t, 0)
	draft, twin := w.commit(topic, "draft"), w.open("writer")
	leftover := dolttest.Commit(t, twin, "lost its race", draft)
	require.NoError(t, twin.add())
	w.deleteAndCollect(topic)
	c := w.open("writer")
	hasHead, hasParent := c.has(leftover), c.has(draft)
	knownbug.Open(t, "twins-leftover-fails-pushes", func(t require.TestingT) { require.True(t, !hasHead || hasParent) })
}
