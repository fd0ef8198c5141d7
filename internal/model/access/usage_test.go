package access

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADoltClientCountsForItsAccountAndNotForALaterNamesake(t *testing.T) {
	var usage Usage
	removed, namesake := Holding("ann", ReadOnly), Holding("ann", ReadOnly)
	removed.Limits.Connections, namesake.Limits.Connections, namesake.Account = 1, 1, removed.Account+1
	leave, err := usage.ServeDolt(removed, "client")
	require.NoError(t, err)
	_, err = usage.OpenFeed(removed)
	require.ErrorIs(t, err, ErrLimit)
	_, err = usage.ServeDolt(namesake, "other")
	require.NoError(t, err)
	leave()
	_, err = usage.OpenFeed(removed)
	require.NoError(t, err)
}
