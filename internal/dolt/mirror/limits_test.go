package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Dolt replicates a tag without a tracking ref, so the journal is that of a user who makes the tag again.
func TestALoopThroughDoltBringsNoTagBack(t *testing.T) {
	const release = "refs/tags/v1"
	s := newStory(t, false)
	tag, err := s.dolt.chunks.Put(t.Context(), (&serial.Tag{Commit: s.dolt.main}).Encode())
	require.NoError(t, err)
	s.change(release, tag)
	s.change(release, chunk.Addr{})
	s.dolt.set(targets{release: tag})
	paused := s.voter.pausesOrLeaves(s.refs)
	knownbug.Open(t, "q33-loop-through-dolt", func(t require.TestingT) { require.True(t, paused) })
}

func TestARecreationThatTheSourceKeepsNoRecordOfIsANewIncarnation(t *testing.T) {
	s := newStory(t, true)
	s.change(topic, s.dolt.main)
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
		s.dolt.push(targets{topic: {}})
		s.dolt.push(targets{topic: s.dolt.commit("another")})
	}))
	second := incarnation()
	knownbug.Open(t, "q34-recreation-keeps-incarnation", func(t require.TestingT) { require.Greater(t, second, first) })
}

func TestARestoreThatLostOnlyNewBranchesIsNotFollowed(t *testing.T) {
	s := newStory(t, false)
	backup := s.dolt.backup()
	s.change(topic, s.dolt.commit("lost"))
	paused := s.pauses(func() {
		s.dolt.restore(backup)
		s.dolt.collect()
	})
	knownbug.Open(t, "q1-restore-looks-like-collection", func(t require.TestingT) { require.True(t, paused) })
}
