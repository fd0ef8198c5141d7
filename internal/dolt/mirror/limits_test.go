package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// The source has the same bytes as after a force.
func TestARecreationThatTheSourceKeepsNoRecordOfIsAForceInAGap(t *testing.T) {
	s := newStory(t, true)
	s.change(topic, s.dolt.NewCommit("first"))
	require.False(t, s.pauses(func() {
		s.dolt.Push(targets{topic: {}})
		s.dolt.Push(targets{topic: s.dolt.NewCommit("another")})
	}))
	s.voter.awaitLog("create topic, gap", "force topic, gap")
}

// The feed hides the delete of a ref that its reader may no longer read, so this source answers as for a revoke alone.
func TestADeleteBeforeTheRevokeOfItsGrantNeedsConsent(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	s.grant("main", "topic")
	v.insist(s.limitedURL(), true)
	refs := refsOf(t, v)
	v.unwatched(func() {
		remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		s.grant("main")
	})
	v = v.start(t.TempDir(), nil)
	require.True(t, v.pausesOrLeaves(refs))
	v.insist(s.limitedURL(), true)
	require.Equal(t, targets{mainRef: s.main}, refsOf(t, v))
}
