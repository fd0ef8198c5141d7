package mirror_test

import (
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
)

func noise(seed byte, size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return string(content)
}

// Dolt's collection waits for every answer that it is sending, and has no deadline for one.
func TestEveryDownloadFitsTheSocketOfAFrozenLeader(t *testing.T) {
	const socketBuffer = 64 << 10
	for _, pushes := range []bool{false, true} {
		s := newStory(t, pushes)
		s.change(topic, s.dolt.NewCommit(noise(0, 1<<20)))
		s.voter.await(mirror.Following, "")
		require.LessOrEqual(t, s.dolt.LargestRange.Load(), int64(socketBuffer))
	}
}

func TestPiecesOfTwoJournalsAreNotJoined(t *testing.T) {
	s := newStory(t, false)
	s.voter.await(mirror.Following, "")
	before := s.dolt.Backup()
	// The journal loses its unsynced end after the first piece, and gains another of the same size.
	var replaced sync.Once
	kept := s.dolt.NewCommit(noise(2, 100<<10))
	s.dolt.BeforeAnswer.Store(new(func(r *http.Request) {
		first, _, _ := strings.Cut(strings.TrimPrefix(r.Header.Get("Range"), "bytes="), "-")
		start, _ := strconv.Atoi(first)
		// Only the second piece waits. Pieces begin in any order and two at a time, so two that waited could shut out the first.
		if past := start - len(before.Journal); past > 32<<10 && past < 128<<10 {
			replaced.Do(func() {
				require.Eventually(t, func() bool { return s.dolt.LargestRange.Load() == 64<<10 }, time.Minute, time.Millisecond)
				s.dolt.Restore(before)
				s.dolt.Set(targets{draft: kept})
			})
		}
	}))
	s.dolt.Set(targets{topic: s.dolt.NewCommit(noise(1, 100<<10))})
	s.voter.awaitLog("create draft")
}
