package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/tomlfile"
)

func TestATopologyTakesAListForKeep(t *testing.T) {
	for text, want := range map[string][]string{
		`settings = { keep = [] }`:                                 {},
		`settings = { keep = ["db/main", 'db/r/*'], hold = "1h" }`: {"db/main", "db/r/*"},
		"[settings]\nkeep = [\r\n  \"db/a\", # why\n]\ncpus = 2\n": {"db/a"},
	} {
		var read, again Topology
		require.NoError(t, tomlfile.Decode([]byte(text), &read))
		written, err := toml.Marshal(read)
		require.NoError(t, err)
		require.NoError(t, tomlfile.Decode(written, &again))
		settings := DefaultSettings()
		require.NoError(t, settings.Apply(again.Settings))
		require.Equal(t, want, settings.Keep)
	}
	settings := DefaultSettings()
	require.ErrorContains(t, settings.Apply(Overrides{"keep": "[db/main]"}), "no list of quoted patterns")
}
