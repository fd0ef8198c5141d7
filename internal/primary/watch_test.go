package primary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestWatchesSurviveEncoding(t *testing.T) {
	w := sampleWrite()
	w.Author = reflog.Author{Name: "ada", Account: 3}
	w.Watches = []reflog.Watch{{Database: "db", Name: "refs/heads/*", Digest: reflog.Digest{1, 2}}, {Name: "*"}}
	require.True(t, isWrite(w.encode()))
	decoded, err := decodeWrite(w.encode())
	require.NoError(t, err)
	require.Equal(t, w, decoded)
}
