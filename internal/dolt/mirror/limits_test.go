package mirror_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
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

	view, err := s.voter.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	isDelete := func(c reflog.Change) bool { return c.Ref.Name == topic && c.Kind == reflog.Delete }
	var isLogged bool
	for event, err := range view.Events(1) {
		require.NoError(t, err)
		isLogged = isLogged || slices.ContainsFunc(event.Changes, isDelete)
	}
	knownbug.Open(t, "q34-recreation-keeps-incarnation", "the delete", func(t require.TestingT) {
		require.True(t, isLogged, "the log has the delete")
	})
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
