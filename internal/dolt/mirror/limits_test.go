package mirror_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A Dolt server that replicates from a lagging replica of its own mirror creates again what was just deleted.
func TestALoopThroughDoltBringsNoBranchBack(t *testing.T) {
	s := newStory(t, false)
	s.change(topic, s.dolt.main)
	s.change(topic, chunk.Addr{})
	s.dolt.set(targets{topic: s.dolt.main, "refs/remotes/cluster/topic": s.dolt.main})
	paused := s.voter.pausesOrLeaves(s.refs)
	knownbug.Open(t, "q33-loop-through-dolt", func(t require.TestingT) { require.True(t, paused) })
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

// Dolt's collection waits for every answer that it is sending, and has no deadline for one.
func TestEveryDownloadFitsTheSocketOfAFrozenLeader(t *testing.T) {
	const socketBuffer = 64 << 10
	s := newStory(t, false)
	content := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	s.change(topic, s.dolt.commit(string(content)))
	s.voter.await(mirror.Following, "")
	knownbug.Open(t, "q26-paused-leader-hangs-dolt-gc", func(t require.TestingT) {
		require.LessOrEqual(t, s.dolt.largestRange.Load(), int64(socketBuffer))
	})
}
