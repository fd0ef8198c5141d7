package refname_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestSelect(t *testing.T) {
	selection, err := refname.Select([]string{"Atlas/release/*", "atlas/v1", "roads"})
	require.NoError(t, err)
	for ref, want := range map[reflog.Ref]bool{
		{Database: "atlas", Name: refname.Branch("release/2027/a")}: true,
		{Database: "atlas", Name: refname.Tag("v1")}:                true,
		{Database: "roads", Name: refname.Branch("bot")}:            true,
		{Database: "atlas", Name: refname.Branch("release")}:        false,
		{Database: "atlas", Name: refname.Branch("V1")}:             false,
	} {
		require.Equal(t, want, selection.Has(ref), ref)
	}

	all, err := refname.Select([]string{"atlas", "*"})
	require.NoError(t, err)
	require.False(t, all.Partial)
	none, err := refname.Select(nil)
	require.NoError(t, err)
	require.False(t, none.Has(reflog.Ref{Database: "atlas", Name: refname.Branch("main")}))
	for _, bad := range []string{"", "atlas/", "/main", "atlas/release/?", "atlas/ main"} {
		_, err := refname.Select([]string{bad})
		require.ErrorContains(t, err, "can match no branch", bad)
	}
}
