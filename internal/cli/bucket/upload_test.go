package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestASeedNamesOnlyTheLastBackupsFilesAmongAMillionObjects(t *testing.T) {
	last := []httpapi.File{{SHA256: "kept"}}
	require.Equal(t, []string{"kept"}, likelyShared(make([]string, 1_000_000), last))
	require.Equal(t, []string{"left", "kept"}, likelyShared([]string{"left", "kept"}, last))
}
