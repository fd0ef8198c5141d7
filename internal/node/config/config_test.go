package config_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

const (
	replica  = "name = 'r'\nrole = 'replica'\nupstreams = ['relay.example:7401']\n"
	topology = `
[settings]
hold = "3d"
cpus = 2

[[node]]
name = "p"
role = "Primary"
host = "10.0.0.1"

[[node]]
name = "r"
role = "replica"
host = "10.0.0.2"
sql_port = 3307
upstreams = ["p"]
settings = { cpus = 4, serve_without_proof = true }
`
)

func write(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "file.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	clean := replica + "max_staleness = '90s'\n"
	want, err := config.Read(write(t, clean))
	require.NoError(t, err)
	require.Equal(t, 90*time.Second, want.MaxStaleness.Duration)
	require.Equal(t, 7*24*time.Hour, want.Hold.Duration)

	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, text := range []string{"\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), utf16,
		strings.ReplaceAll(clean, "replica", "Replica")} {
		got, err := config.Read(write(t, text))
		require.NoError(t, err)
		assert.Equal(t, want, got)
	}
}

func TestABadFileNamesItselfTheKeyAndTheFix(t *testing.T) {
	for text, want := range map[string]string{
		replica + "max_stalenes = '1s'":                   ":4: max_stalenes: unknown key",
		replica + "hold = 'a week'":                       `:4: hold: "a week" is not a duration: write one such as`,
		replica + "hold = 30":                             `:4: hold: "30" is not a duration`,
		replica + "min_history = '-1s'":                   `min_history: "-1s" is not a duration`,
		replica + "max_staleness = '0s'":                  "max_staleness: 0s is out of range",
		replica + "cache_size = '1,5GB'":                  `cache_size: "1,5GB" is not a size`,
		replica + "cpus = 'many'":                         ":4: cpus: ",
		replica + "format = 2":                            "upgrade relaychain",
		replica + "sql_port = 7400":                       "two are the same",
		replica + "host = '10.0.0.1'":                     "users: 10.0.0.1 is beyond loopback",
		replica + "bind = '0.0.0.0'":                      "users: 0.0.0.0 is beyond loopback",
		replica + "host = '0.0.0.0'":                      "use bind",
		replica + "data = '.'":                            "a data directory may be wiped",
		replica + "[listen]\nsql = 1":                     ":4: listen: unknown key",
		replica + "hold =\u00a0'1s'":                      "U+00A0 (NO-BREAK SPACE)",
		replica + "hold = “1s”":                           "U+201C (LEFT DOUBLE QUOTATION MARK)",
		replica + "\u00a0hold = '1s'":                     "U+00A0 (NO-BREAK SPACE)",
		replica + "oops":                                  ":4: ",
		strings.Replace(replica, "replica", "primary", 1): "upstreams: a primary follows no one",
		strings.Replace(replica, ":7401", "", 1):          `upstreams: "relay.example" is not an address`,
		"name = '../x'\nrole = 'relay'":                   `name: "../x" is not a node's name`,
		"name = 'x'\nrole = 'relay'":                      "upstreams: a relay needs",
	} {
		path := write(t, text)
		_, err := config.Load(path)
		assert.ErrorContains(t, err, path, text)
		assert.ErrorContains(t, err, want, text)
	}
}

func TestOverrides(t *testing.T) {
	s := config.DefaultSettings()
	require.NoError(t, s.Apply(config.Overrides{
		"min_history": "0", "serve_without_proof": "true", "cpus": "3", "max_log_bytes": "2GB", "log_level": "warn",
	}))
	assert.Zero(t, s.MinHistory.Duration)
	assert.True(t, s.ServeWithoutProof)
	assert.Equal(t, 3, s.CPUs)
	assert.EqualValues(t, 2e9, s.MaxLogBytes.Bytes)
	assert.Equal(t, slog.LevelWarn, s.LogLevel)
	assert.ErrorContains(t, s.Apply(config.Overrides{"name": "x"}), "name: unknown key")
	assert.ErrorContains(t, s.Apply(config.Overrides{"hold": "1s\"\ncpus = 9"}), "is not a duration")
}

func TestWhatIsWrittenReadsBack(t *testing.T) {
	path := write(t, replica)
	n, err := config.Read(path)
	require.NoError(t, err)
	rapid.Check(t, func(t *rapid.T) {
		n.MinHistory.Duration = time.Duration(rapid.Int64Range(0, 100_000).Draw(t, "count")) *
			rapid.SampledFrom([]time.Duration{1, time.Second, time.Hour, 24 * time.Hour}).Draw(t, "unit")
		n.MaxLogBytes.Bytes = rapid.Int64Range(0, 1<<20).Draw(t, "size") << rapid.IntRange(0, 30).Draw(t, "shift")
		require.NoError(t, n.Write(path))
		again, err := config.Read(path)
		require.NoError(t, err)
		require.Equal(t, n, again)
	})
}

func TestASettingCanBeAddedToAWrittenFile(t *testing.T) {
	path := write(t, replica)
	n, err := config.Read(path)
	require.NoError(t, err)
	require.NoError(t, n.Write(path))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	n, err = config.Read(write(t, string(text)+"serve_without_proof = true\n"))
	require.NoError(t, err)
	assert.True(t, n.ServeWithoutProof)
}

func TestATopologyGivesEachNodeItsConfiguration(t *testing.T) {
	read, err := config.ReadTopology(write(t, topology))
	require.NoError(t, err)
	nodes, err := read.Configs("users.toml")
	require.NoError(t, err)
	p, r := nodes[0], nodes[1]
	assert.Equal(t, map[string]string{"p": "10.0.0.1:7401"}, p.Voters)
	assert.Equal(t, []string{"10.0.0.1:7401"}, r.Upstreams)
	assert.Equal(t, "10.0.0.2:3307", r.SQL())
	assert.Equal(t, []int{2, 4}, []int{p.CPUs, r.CPUs})
	assert.Equal(t, []bool{false, true}, []bool{p.ServeWithoutProof, r.ServeWithoutProof})
	assert.Equal(t, 72*time.Hour, r.Hold.Duration)
}

func TestBadTopologies(t *testing.T) {
	for change, want := range map[[2]string]string{
		{`["p"]`, `["q"]`}:           `node "r": upstreams: no node is named "q"`,
		{`["p"]`, `["r"]`}:           "cannot follow itself",
		{`["p"]`, `["p", "p"]`}:      "listed twice",
		{`name = "r"`, `name = "p"`}: "used twice",
		{"Primary", "relay"}:         "primaries, not 0",
		{"Primary", "master"}:        `role: "master" is not one`,
		{"10.0.0.2", "10.0.0.1"}:     "10.0.0.1:7401 is also used by p",
		{"cpus = 4", "cpu = 4"}:      `node "r": cpu: unknown key`,
		{"3d", "soon"}:               `hold: "soon" is not a duration`,
		{"sql_port", "sql"}:          "node.sql: unknown key",
	} {
		read, err := config.ReadTopology(write(t, strings.Replace(topology, change[0], change[1], 1)))
		if err == nil {
			_, err = read.Configs("users.toml")
		}
		assert.ErrorContains(t, err, want)
	}
}

func TestTheStandardShape(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		primaries, relays := rapid.IntRange(1, 5).Draw(t, "primaries"), rapid.IntRange(0, 9).Draw(t, "relays")
		replicas := rapid.IntRange(1, 30).Draw(t, "replicas")
		shape := config.Standard(primaries, relays, replicas)
		require.NoError(t, shape.Check())
		require.Len(t, shape.Nodes, primaries+relays+replicas)
		depth, deepRelays := map[string]int{}, 0
		for _, m := range shape.Nodes[primaries:] {
			if depth[m.Name] = depth[m.Upstreams[0]] + 1; depth[m.Name] == 1 {
				require.ElementsMatch(t, shape.Named(status.Primary), m.Upstreams)
			} else if m.Role == status.Relay {
				deepRelays++
			}
		}
		require.Equal(t, relays/2, deepRelays)
		require.Equal(t, min(relays, 2)+1, depth[shape.Nodes[len(shape.Nodes)-1].Name])
	})
}

func TestEverySettingIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/settings.md")
	require.NoError(t, err)
	text, err := toml.Marshal(config.DefaultNode())
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		if key, _, found := strings.Cut(line, " = "); found && !strings.HasPrefix(key, "#") {
			assert.True(t, strings.Contains(string(page), "`"+key+"`"), key)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(replica + "hold = '2d'\ncache_size = '1GiB'")
	f.Add(topology)
	f.Fuzz(func(t *testing.T, text string) {
		path := write(t, text)
		if read, err := config.ReadTopology(path); err == nil {
			_, _ = read.Configs("users.toml")
		}
		if n, err := config.Read(path); err == nil {
			require.NoError(t, n.Write(path))
			_, err := config.Read(path)
			require.NoError(t, err)
		}
	})
}

func TestOnlyTheDefaultHistoryGivesWay(t *testing.T) {
	const day = 24 * time.Hour
	for line, want := range map[string][2]time.Duration{
		"": {day, 7 * day}, "min_history = 'auto'": {day, 7 * day},
		"min_history = '1d'": {day, 0}, "min_history = '7d'": {7 * day, 0},
	} {
		path := write(t, replica+line)
		for range 2 {
			n, err := config.Read(path)
			require.NoError(t, err)
			assert.Equal(t, want, [2]time.Duration{n.MinHistory.Duration, n.MinHistory.WithRoom()}, line)
			require.NoError(t, n.Write(path))
		}
	}
}
