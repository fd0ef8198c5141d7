package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestALoopThroughDoltBringsNoTagBack(t *testing.T) {
	const release = "refs/tags/v1"
	s := newStory(t, false)
	s.voter.describe.Store(&justFetched)
	var tag chunk.Addr
	for _, message := range []string{"first", "made anew"} {
		var err error
		tag, err = s.dolt.Chunks.Put(t.Context(), (&serial.Tag{Commit: s.dolt.Main, Message: message}).Encode())
		require.NoError(t, err)
		s.change(release, tag)
		s.change(release, chunk.Addr{})
	}
	s.dolt.Set(targets{release: tag})
	s.voter.await(mirror.Paused, "deleted tag 'v1'")
	require.Equal(t, s.refs, refsOf(t, s.voter))
}
