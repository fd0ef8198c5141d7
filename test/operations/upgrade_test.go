package operations_test

import (
	"archive/tar"
	"database/sql"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// release is a folder of testdata, whose README says what the data holds.
type release struct {
	folder           string
	voters, replicas int
}

var releases = []release{
	{"1252a5d", 3, 2}, {"5677a85", 3, 2}, {"9cc68fa", 3, 2}, {"db34dfc", 3, 2}, {"49fb151c", 3, 2}, {"62e3f35c", 3, 2},
	{"10173b19", 3, 2}, {"1252a5d-lone-voter", 1, 1},
}

func (r release) file(name string) string { return filepath.Join("testdata", r.folder, name) }

func TestDataOfAnEarlierReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.folder, r.testDataOpensWhole)
		if r.voters > 1 {
			t.Run(r.folder+" backup", r.testBackupIsRestored)
		}
	}
}

func (r release) testBackupIsRestored(t *testing.T) {
	t.Parallel()
	c := r.open(t)
	first, backup := c.Node("primary-1"), filepath.Join(string(c.Dir()), "backup")
	exits(t, 0, "verify", "--config", first.Config, "--data", backup)
	for _, n := range c.Nodes() {
		require.NoError(t, n.Wipe())
	}
	require.NoError(t, os.Rename(backup, first.Data))
	exits(t, 0, "promote", "--config", first.Config, "--dir", string(c.Dir()), "--yes", "--all-named",
		"--admit", "relay-*", "--admit", "replica-1")
	nodes, unnamed := append(c.Nodes(status.Relay, status.Replica), first), c.Node("replica-2")
	start(t, c, first, c.Node("relay-1"), c.Node("replica-1"))

	// The backup is a relay's. Before db34dfc that did not know the forgotten names or the revoked tokens.
	if slices.Contains([]string{"1252a5d", "5677a85", "9cc68fa"}, r.folder) {
		require.NoError(t, unnamed.Start())
		awaitFinding(t, unnamed, status.Forgotten, "")
		assert.Contains(t, tryJoin(t, 1, unrecordedToken(t, c, first)), "revoked")
		tryJoin(t, 0, tokenOf(t, first).Token)
		exits(t, 0, "forget", "--node", first.HTTP, "--undo", unnamed.Name)
	}
	start(t, c, nodes...)
	requireAnswers(t, r.answers(t, "backup.json"), nodes...)
}

func TestAnOldBackupOfAFollowerDoesNotPassForASurvivorOnARelay(t *testing.T) {
	t.Parallel()
	c := release{"9cc68fa", 3, 2}.open(t)
	relay, admitted, unnamed := c.Node("relay-1"), c.Node("replica-1"), c.Node("replica-2")
	for _, n := range c.Nodes() {
		require.NoError(t, n.Wipe())
	}
	require.NoError(t, os.Rename(filepath.Join(string(c.Dir()), "backup"), relay.Data))
	promote := []string{"promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--all-named"}
	assert.Contains(t, exits(t, 1, promote...), "--admit")
	require.NoError(t, relay.Start()) // without primaries it learns nothing
	eventually(t, func(c *assert.CollectT) {
		_, err := relay.Client.Status(t.Context())
		assert.NoError(c, err)
	})
	require.NoError(t, relay.Stop())
	assert.Contains(t, exits(t, 1, promote...), "--admit")

	exits(t, 0, append(promote, "--admit", admitted.Name)...)
	start(t, c, relay, admitted)
	require.NoError(t, unnamed.Start())
	awaitFinding(t, unnamed, status.Forgotten, "")
	assert.Contains(t, tryJoin(t, 1, unrecordedToken(t, c, relay)), "revoked")
	requireAnswers(t, release{folder: "9cc68fa"}.answers(t, "backup.json"), relay, admitted)
}

func TestARelayThatWasUpgradedWithItsClusterIsPromotedAsASurvivor(t *testing.T) {
	t.Parallel()
	c := release{"1252a5d-lone-voter", 1, 1}.open(t)
	start(t, c, c.Nodes()...)
	relay := relayTakesOver(t, c)
	assert.Equal(t, 1, asJSON[operate.Spread](t, 0, "wait", "--node", relay.HTTP).Reached)
}

// unrecordedToken is one as 9cc68fa made them, of which the log has no record.
func unrecordedToken(t *testing.T, c *localcluster.Cluster, via *localcluster.Node) string {
	token, err := httpapi.ParseToken(tokenOf(t, via).Token)
	require.NoError(t, err)
	authority, err := c.Dir().Authority()
	require.NoError(t, err)
	secret, err := authority.GroupSecret()
	require.NoError(t, err)
	token.ID = "token.k3f9x2ab"
	return token.Sign(secret)
}

func (r release) testDataOpensWhole(t *testing.T) {
	t.Parallel()
	c, recorded := r.open(t), r.answers(t, "answers.json")
	nodes, primary := c.Nodes(), c.Node("primary-1")
	// The followers' old data must be whole before any upstream could make up for it.
	for _, n := range c.Nodes(status.Relay, status.Replica) {
		exits(t, 0, "verify", "--config", n.Config)
	}
	firstPacks := readFirstPacks(t, nodes)
	start(t, c, nodes...)
	requireAnswers(t, recorded, nodes...)
	require.Equal(t, firstPacks, readFirstPacks(t, nodes), "no node may discard its data and copy afresh")

	// A new node copies the old data, and the old nodes collect and restart.
	added, err := c.Add(config.Member{Name: "new", Role: status.Replica, Upstreams: []string{"relay-1"}})
	require.NoError(t, err)
	start(t, c, added...)
	for _, n := range nodes {
		_, err := n.Client.Collect(t.Context(), httpapi.CollectRequest{Full: true})
		require.NoError(t, err)
		require.NoError(t, n.Stop())
	}
	start(t, c, nodes...)
	requireAnswers(t, recorded, c.Nodes()...)

	if r.folder == "db34dfc" { // which stored these with the latitude first, and could not search them
		const nearBonn = "ST_GeomFromText('POLYGON((50 7,50 8,51 8,51 7,50 7))', 4258)"
		requireAnswers(t, []answer{{
			"SELECT id, ST_Longitude(spot) FROM parcels WHERE MBRWithin(spot, " + nearBonn + ")", []string{"1\t7.1"},
		}}, primary)
	}
	db := connect(t, primary.DSN("atlas"))
	_, err = db.Exec("INSERT INTO places VALUES (901, 'place 77', 0, 0, '', POINT(0, 0))")
	require.ErrorContains(t, err, "1062")
	for _, statement := range []string{
		"INSERT INTO ledger.tickets (what) VALUES ('fifth')",
		"INSERT INTO places VALUES (901, 'new place', 1, 2000, '', POINT(50, 50))",
		"CALL dolt_merge('edit')",
	} {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
	requireAnswers(t, []answer{
		{"SELECT what FROM ledger.tickets WHERE id > 3 ORDER BY id", []string{"fourth", "fifth"}},
		{"SELECT * FROM atlas.peaks WHERE height > 1500", []string{"901\t2000"}},
		{"SELECT id FROM atlas.places WHERE ST_Intersects(spot, POINT(50, 50))", []string{"901"}},
		{"SELECT height FROM atlas.places WHERE id = 2", []string{"75"}},
	}, c.Nodes()...)
}

// open gives the old data directories new certificates and ports.
func (r release) open(t *testing.T) *localcluster.Cluster {
	topology := config.Standard(r.voters, 1, r.replicas)
	if r.voters > 1 && r.folder != "1252a5d" {
		topology.Nodes[len(topology.Nodes)-1].Settings = config.Overrides{"keep": `["*/main"]`}
	}
	c := localtest.Open(t, localcluster.Options{Topology: topology})
	identity, err := os.ReadFile(r.file("cluster"))
	require.NoError(t, err)
	authority, err := peer.NewAuthority(string(identity))
	require.NoError(t, err)
	dir := string(c.Dir())
	require.NoError(t, os.WriteFile(c.Dir().AuthorityCert(), authority.Cert, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "ca-key.pem"), authority.Key, 0o600))
	for _, n := range c.Nodes() {
		var written config.Node
		require.NoError(t, n.Edit(func(cfg *config.Node) error { written = *cfg; return nil }))
		require.NoError(t, provision.Install(authority, written, n.Config))
		require.NoError(t, n.Wipe())
	}
	unpack(t, r.file("data.tar.zst"), dir)
	return c
}

func readFirstPacks(t *testing.T, nodes []*localcluster.Node) (contents [][]byte) {
	for _, n := range nodes {
		paths, err := filepath.Glob(filepath.Join(n.Data, "*.pack"))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		contents = append(contents, content)
	}
	return contents
}

func unpack(t *testing.T, path, dir string) {
	compressed, err := os.Open(path)
	require.NoError(t, err)
	defer func() { _ = compressed.Close() }()
	plain, err := zstd.NewReader(compressed)
	require.NoError(t, err)
	defer plain.Close()
	root, err := os.OpenRoot(dir)
	require.NoError(t, err)
	defer func() { _ = root.Close() }()
	archive := tar.NewReader(plain)
	for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, root.MkdirAll(header.Name, 0o750))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, root.WriteFile(header.Name, content, 0o600))
	}
}

// answer has each row as the mysql client prints it, with tabs between the values.
type answer struct {
	Query string
	Rows  []string
}

func (r release) answers(t *testing.T, name string) (answers []answer) {
	recorded, err := os.ReadFile(r.file(name))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(recorded, &answers))
	return answers
}

// requireAnswers also verifies each node.
func requireAnswers(t *testing.T, answers []answer, nodes ...*localcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		db := connect(t, n.DSN("atlas"))
		eventually(t, func(c *assert.CollectT) {
			for _, want := range answers {
				assert.Equal(c, want.Rows, rowsAsText(c, db, want.Query), "%s: %s", n.Name, want.Query)
			}
		})
		verified, err := n.Client.Verify(t.Context(), func(httpapi.Progress) {})
		require.NoError(t, err)
		require.Empty(t, verified.Problems, n.Name)
		require.Zero(t, verified.Repaired, n.Name)
	}
}

func rowsAsText(t require.TestingT, db *sql.DB, query string) (lines []string) {
	rows, err := db.Query(query)
	require.NoError(t, err, query)
	defer func() { _ = rows.Close() }()
	columns, err := rows.Columns()
	require.NoError(t, err)
	values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for i := range values {
		targets[i] = &values[i]
	}
	for rows.Next() {
		require.NoError(t, rows.Scan(targets...))
		texts := make([]string, len(values))
		for i, value := range values {
			if texts[i] = value.String; !value.Valid {
				texts[i] = "NULL"
			}
		}
		lines = append(lines, strings.Join(texts, "\t"))
	}
	require.NoError(t, rows.Err(), query)
	return lines
}
