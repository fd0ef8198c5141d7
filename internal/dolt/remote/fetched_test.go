package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestANodeKnowsThatItHasGivenOutAMirrorsRefs(t *testing.T) {
	w := newWorld(t, 0)
	w.open("reader")
	require.Zero(t, w.Server().MirrorFetched())

	remotetest.Set(t, w, atlas, func(stage chunk.ReadWriter) targets {
		update, err := property.Cursor.Change(t.Context(), stage, property.Value{}, "{}")
		require.NoError(t, err)
		return targets{update.Name: update.Target}
	})
	w.open("reader")
	require.Positive(t, w.Server().MirrorFetched())
	w.Restart(t)
	require.Positive(t, w.Server().MirrorFetched())
}
