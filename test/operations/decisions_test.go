package operations_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func validTokens(t *testing.T, n *localcluster.Node) (ids []string) {
	for _, token := range asJSON[[]decision.Token](t, 0, "token", "--list", "--node", n.HTTP) {
		ids = append(ids, token.ID)
	}
	return ids
}

func tryJoin(t *testing.T, code int, args ...string) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "new")
	return exits(t, code, append([]string{"join", "--no-serve", "--dir", dir}, args...)...)
}

// mirrorOfAnother has a cluster follow the places of a second one, which it returns.
func mirrorOfAnother(t *testing.T, via *localcluster.Node) (source *localcluster.Node) {
	source = localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, source, 1, 1)
	govern(t, source, "user add copier --role read-only")
	exits(t, 0, "mirror", "--node", via.HTTP, "--follow",
		"http://copier:"+userPassword+"@"+source.HTTP+"/atlas", "atlas")
	return source
}

func TestDecisionsOutlastTheLossOfAllPrimaries(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"promotion", "restore"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(1, 1, 2))
			lost, relay, kept, out := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1"), c.Node("replica-2")
			require.NoError(t, lost.Set(config.Overrides{"min_history": "30d"}))
			source := mirrorOfAnother(t, lost)
			good, revoked := tokenOf(t, lost), tokenOf(t, lost)
			require.NoError(t, out.Stop())
			exits(t, 0, "forget", "--node", lost.HTTP, out.Name, revoked.ID)
			eventually(t, func(c *assert.CollectT) { assert.True(c, holdsText(t, relay.Data, "decided/retention")) })
			exits(t, 0, "wait", "--whole", "--node", lost.HTTP)
			backup := filepath.Join(t.TempDir(), "backup")
			exits(t, 0, "seed", "--node", relay.HTTP, backup)
			assert.False(t, holdsText(t, backup, userPassword), "a follower must not learn the source's password")

			require.NoError(t, lost.Wipe())
			heir := relay
			if way == "restore" {
				heir = lost
				require.NoError(t, os.CopyFS(lost.Data, os.DirFS(backup)))
				require.NoError(t, lost.Set(config.Overrides{"min_history": "7d"}))
			}
			require.NoError(t, relay.Stop())
			plan := exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes")
			assert.Contains(t, plan, "The mirror atlas goes on if "+heir.Name+" can reach http://"+source.HTTP)
			require.NoError(t, heir.Start())
			if heir != relay {
				require.NoError(t, relay.Start())
			}

			addPlaces(t, source, 2, 2)
			awaitPlaces(t, "1,2", heir, kept)
			require.NoError(t, out.Start())
			awaitFinding(t, out, status.Forgotten, out.Name)
			self, err := heir.Client.Node(t.Context())
			require.NoError(t, err)
			ownFile := fmt.Sprintf("retention/%s@%d", heir.Name, self.Epoch)
			eventually(t, func(c *assert.CollectT) { assert.True(c, holdsText(t, kept.Data, ownFile)) })
			awaitFinding(t, heir, status.Retention, "the cluster keeps min_history = 720h")
			assert.Equal(t, []string{good.ID}, validTokens(t, heir))
			assert.Contains(t, tryJoin(t, 1, "--primary", heir.HTTP, revoked.Token), "revoked")
			tryJoin(t, 0, "--primary", heir.HTTP, good.Token)
		})
	}
}

func holdsText(t *testing.T, dir, text string) (found bool) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // it may be a directory, or have gone since it was listed
		found = found || strings.Contains(string(content), text)
		return nil
	}))
	return found
}

func TestATokenEndsWithItsMakersRight(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	tokenBy := func(user string) (token httpapi.IssuedToken) {
		eventually(t, func(c *assert.CollectT) {
			var err error
			token, err = clientAs(t, user, primary).Token(t.Context(), httpapi.TokenRequest{Lifetime: time.Hour})
			assert.NoError(c, err)
		})
		assert.Equal(t, []string{token.ID}, validTokens(t, primary))
		return token
	}
	govern(t, primary, "user add ann --role admin")
	for _, commands := range [][]string{
		{"user remove ann", "user add ann --role admin"},
		{"user grant ann * --role read-write", "user grant ann * --role admin"},
		{"user passwd ann"},
	} {
		token := tokenBy("ann")
		assert.Regexp(t, token.ID+` .* ann\n`, exits(t, 0, "token", "--list", "--node", primary.HTTP))
		tryJoin(t, 0, token.Token)
		for _, command := range commands {
			govern(t, primary, command)
			assert.Empty(t, validTokens(t, primary), command)
			assert.Contains(t, tryJoin(t, 1, token.Token), "ended with its maker's rights", command)
		}
	}

	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	own := func(args ...string) {
		r := runWith(t, userPassword, append(append([]string{"user"}, args...), "--users", cfg.Users)...)
		require.Zero(t, r.code, r.stderr)
	}
	own("add", "bob", "--role", access.Admin.String())
	token := tokenBy("bob")
	tryJoin(t, 0, token.Token)
	own("remove", "bob")
	eventually(t, func(c *assert.CollectT) { assert.Empty(c, validTokens(t, primary)) })
	assert.Contains(t, tryJoin(t, 1, token.Token), "ended with its maker's rights")
}

func TestAMirrorWithoutItsSourceIsStaleOnEveryNode(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	primary := c.Node("primary-1")
	source := mirrorOfAnother(t, primary)
	writer := connect(t, primary.DSN(""))
	for _, statement := range []string{"CREATE DATABASE own", "CREATE TABLE own.t (id INT PRIMARY KEY)"} {
		_, err := writer.Exec(statement)
		require.NoError(t, err)
	}
	hash := valueOf(t, connect(t, primary.DSN("atlas")), "SELECT dolt_hashof('main')")
	awaitStale := func() {
		for _, n := range c.Nodes() {
			db := connect(t, n.DSN(""))
			eventually(t, func(c *assert.CollectT) {
				_, err := db.Exec("SELECT name FROM atlas.places WHERE id = 1")
				assert.ErrorContains(c, err, "the mirror atlas has been without its source")
			})
		}
	}

	require.NoError(t, source.Pause()) // it refuses no connection, and answers nothing
	awaitStale()
	awaitFinding(t, primary, "mirror", "atlas is stale")
	refusesAll(t, writer, "1297", "INSERT INTO own.t SELECT id FROM atlas.places")
	for _, n := range c.Nodes() {
		db := connect(t, n.DSN(""))
		refusesAll(t, db, "1297", "SELECT * FROM `ATLAS/main`.places", "SELECT * FROM atlas.dolt_branches",
			"SELECT * FROM atlas.places AS OF 'main'", "SELECT * FROM `atlas/"+hash+"`.dolt_branches",
			"SHOW TABLES FROM atlas", "SELECT * FROM information_schema.tables WHERE table_schema = 'atlas'")
		assert.Equal(t, "0", valueOf(t, db, "SELECT COUNT(*) FROM own.t"))
		assert.Equal(t, "t",
			valueOf(t, db, "SELECT table_name FROM information_schema.tables WHERE table_schema = 'own'"))
		assert.Equal(t, "1", valueOf(t, db, "SELECT id FROM `atlas/"+hash+"`.places"), "a commit cannot be stale")
		assert.Equal(t, "1", valueOf(t, db, "SELECT id FROM atlas.places AS OF '"+hash+"'"))
		for _, path := range []string{"/v1/ref?database=atlas&ref=main", "/v1/log?database=atlas"} {
			_, err := httpapi.Get[struct{}](t.Context(), n.Client, path)
			assert.Equal(t, http.StatusServiceUnavailable, httpStatus(err), path)
		}
		assert.Contains(t, exits(t, 1, "mirror", "--node", primary.HTTP, "http://"+n.HTTP+"/atlas", "copy"),
			"without its source")
	}
	require.NoError(t, source.Resume())
	awaitPlaces(t, "1", c.Nodes()...)

	source.Kill()
	awaitStale()
	exits(t, 0, "mirror", "--node", primary.HTTP, "--stop", "atlas")
	awaitPlaces(t, "1", c.Nodes()...)
}
