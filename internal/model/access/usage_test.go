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
	_, err = usage.OpenFeed(removed, "elsewhere")
	require.ErrorIs(t, err, ErrLimit)
	_, err = usage.ServeDolt(namesake, "other")
	require.NoError(t, err)
	leave()
	_, err = usage.OpenFeed(removed, "elsewhere")
	require.NoError(t, err)
}

func TestAMirrorIsOneConnection(t *testing.T) {
	var usage Usage
	partner := &Rights{}
	partner.Limits.Connections = 1
	_, err := usage.ServeDolt(partner, "mirror:1")
	require.NoError(t, err)
	release, err := usage.OpenFeed(partner, "mirror:2")
	require.NoError(t, err)
	_, err = usage.OpenFeed(partner, "mirror:3")
	require.ErrorIs(t, err, ErrLimit)
	release()
	_, err = usage.OpenFeed(partner, "mirror:3")
	require.NoError(t, err)
}
