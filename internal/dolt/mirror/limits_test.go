package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Dolt leaves no trace if the branch's tracking ref is still there from an earlier pull.
func TestALoopThroughDoltBringsNoPulledBranchBack(t *testing.T) {
	s := newStory(t, false)
	s.dolt.Set(targets{tracking: s.dolt.Main})
	s.change(topic, s.dolt.Main)
	s.change(topic, chunk.Addr{})
	s.dolt.Set(targets{topic: s.dolt.Main})
	paused := s.voter.pausesOrLeaves(s.refs)
	knownbug.Open(t, "q33-loop-through-dolt", func(t require.TestingT) { require.True(t, paused) })
}

func TestARecreationThatTheSourceKeepsNoRecordOfIsANewIncarnation(t *testing.T) {
	s := newStory(t, true)
	s.change(topic, s.dolt.Main)
	incarnation := func() reflog.Position {
		view, err := s.voter.Read(t.Context(), repo.Need{})
		require.NoError(t, err)
		defer view.Release()
		state, err := view.Ref(reflog.Ref{Database: atlas, Name: topic})
		require.NoError(t, err)
		return state.Incarnation
	}
	first := incarnation()
	require.False(t, s.pauses(func() {
		s.dolt.Push(targets{topic: {}})
		s.dolt.Push(targets{topic: s.dolt.NewCommit("another")})
	}))
	second := incarnation()
	knownbug.Open(t, "q34-recreation-keeps-incarnation", func(t require.TestingT) { require.Greater(t, second, first) })
}

// The feed hides the delete of a ref that its reader may no longer read, so this source answers as for a revoke alone.
func TestADeleteBeforeTheRevokeOfItsGrantIsFollowed(t *testing.T) {
	s, v := clusterNode(t), newGroup(t).start(t.TempDir(), nil)
	s.grant("main", "topic")
	v.insist(s.limitedURL(), true)
	refs := refsOf(t, v)
	v.unwatched(func() {
		remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		s.grant("main")
	})
	paused := v.start(t.TempDir(), nil).pausesOrLeaves(refs)
	knownbug.Open(t, "delete-then-revoke-pauses-mirror", func(t require.TestingT) { require.False(t, paused) })
}
