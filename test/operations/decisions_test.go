package operations_test

import (
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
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
			exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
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
			if way == "promotion" {
				assert.Equal(t, []string{good.ID}, validTokens(t, heir))
				return
			}
			assert.Empty(t, validTokens(t, heir), "a backup cannot know which were revoked since")
			assert.Contains(t, tryJoin(t, 1, good.Token), "restore")
			tryJoin(t, 0, tokenOf(t, heir).Token)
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

func TestAPromotionRestartsNoMirrorThatWasStopped(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	lost, relay := c.Node("primary-1"), c.Node("relay-1")
	mirrorOfAnother(t, lost)
	require.NoError(t, relay.Stop())
	require.NoError(t, relay.SeedFrom(t.Context(), lost))
	start(t, c, relay)
	exits(t, 0, "mirror", "--node", lost.HTTP, "--stop", "atlas")
	addPlaces(t, lost, 2, 2)
	exits(t, 0, "wait", "--whole", "--node", lost.HTTP)
	require.NoError(t, lost.Wipe())
	require.NoError(t, relay.Stop())
	exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, relay)
	addPlaces(t, relay, 3, 3)
	awaitPlaces(t, "1,2,3", relay)
}

func TestAPatternForgetsJoinedReplicasThatHaveStoppedAndNoLaterOnes(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	token, stopped := tokenOf(t, primary).Token, t.TempDir()
	joinForLater(t, stopped, "--name", "web", token)
	exits(t, 0, "forget", "--node", primary.HTTP, "web.*")
	old := join(t, stopped)
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, runWith(t, "", "status", "--node", old.HTTP).stdout, "[forgotten]")
	})
	awaitPlaces(t, "1", join(t, t.TempDir(), "--name", "web", token).Node)
	exits(t, 0, "forget", "--node", primary.HTTP, "--undo", old.Name)
	awaitPlaces(t, "1", old.Node)
}

func TestARelayThatRestartsAloneStillRefusesAForgottenName(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 1))
	primary, relay, out := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
	require.NoError(t, out.Stop())
	exits(t, 0, "forget", "--node", primary.HTTP, out.Name)
	exits(t, 0, "wait", "--node", primary.HTTP)
	require.NoError(t, primary.Stop())
	require.NoError(t, relay.Stop()) // a kill could lose the entry, and with it all that came later
	require.NoError(t, relay.Start())
	require.NoError(t, out.Start())
	awaitFinding(t, out, status.Forgotten, out.Name)
}

func TestAVoterThatIsBehindHeedsNoRemovedAdminAndNoRevokedToken(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	via, late := c.Node("primary-1"), c.Node("primary-3")
	token := tokenOf(t, late)
	govern(t, via, "user add ex --role admin", late)
	require.NoError(t, late.Stop())
	govern(t, via, "user remove ex")
	exits(t, 0, "forget", "--node", via.HTTP, token.ID)
	others := []*localcluster.Node{via, c.Node("primary-2")}
	for _, n := range others {
		require.NoError(t, n.Pause())
	}
	require.NoError(t, late.Start())
	eventually(t, func(c *assert.CollectT) {
		_, err := late.Client.Node(t.Context())
		assert.NoError(c, err)
	})
	ex := clientAs(t, "ex", late)
	_, err := httpapi.Operate[httpapi.PromoteRequest](t.Context(), ex, "/v1/promote",
		httpapi.PromoteRequest{AboveEpoch: new(uint64(0))}, nil)
	require.ErrorContains(t, err, "cannot tell whether ex is still an admin")

	// These requests wait at the late voter while it catches up.
	var requests sync.WaitGroup
	requests.Go(func() {
		assert.NotZero(t, runWith(t, "", "join", "--no-serve", "--dir", t.TempDir(), token.Token).code)
	})
	requests.Go(func() {
		_, err := ex.Token(t.Context(), httpapi.TokenRequest{Lifetime: time.Hour})
		assert.Error(t, err)
	})
	requests.Go(func() {
		_, err := ex.Forget(t.Context(), httpapi.ForgetRequest{Name: "web.abcdefgh"})
		assert.Error(t, err)
	})
	_, err = late.Client.Node(t.Context())
	require.NoError(t, err)
	for _, n := range others {
		require.NoError(t, n.Resume())
	}
	requests.Wait()
}

func TestAVoterWithoutDataHeedsNoPasswordThatMayHaveEnded(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	via, emptied := c.Node("primary-1"), c.Node("primary-3")
	cfg, err := config.Load(emptied.Config)
	require.NoError(t, err)
	require.Zero(t, runWith(t, userPassword, "user", "add", "ex", "--role", "admin", "--users", cfg.Users).code)
	exits(t, 0, "user", "import", "--node", via.HTTP, cfg.Users)
	govern(t, via, "user remove ex", c.Nodes()...)
	require.NoError(t, errors.Join(emptied.Wipe(), via.Pause(), c.Node("primary-2").Pause(), emptied.Start()))
	eventually(t, func(c *assert.CollectT) {
		_, err := emptied.Client.Node(t.Context())
		assert.NoError(c, err)
	})

	ex := clientAs(t, "ex", emptied)
	var requests sync.WaitGroup
	requests.Go(func() {
		_, err := ex.EditAccess(t.Context(), access.Edit{Action: access.Protect, Pattern: "atlas"})
		assert.ErrorContains(t, err, "cannot tell whether ex is still an admin")
	})
	_, err = httpapi.Operate[httpapi.PromoteRequest](t.Context(), ex, "/v1/promote",
		httpapi.PromoteRequest{AboveEpoch: new(uint64(0))}, nil)
	assert.ErrorContains(t, err, "cannot tell whether ex is still an admin")
	requests.Wait()
	require.NoError(t, errors.Join(via.Resume(), c.Node("primary-2").Resume()))
}

func TestACutOffVoterIsNotPromotedByAnAccountThatTheClusterCanEnd(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	via, late := c.Node("primary-1"), c.Node("primary-3")
	cfg, err := config.Load(late.Config)
	require.NoError(t, err)
	addOwn := func(name string) {
		require.Zero(t, runWith(t, userPassword, "user", "add", name, "--role", "admin", "--users", cfg.Users).code)
	}
	addOwn("ex")
	exits(t, 0, "user", "import", "--node", via.HTTP, cfg.Users)
	exits(t, 0, "wait", "--whole", "--node", via.HTTP)
	require.NoError(t, errors.Join(late.Stop(), via.Stop(), c.Node("primary-2").Stop()))
	addOwn("oncall")
	require.NoError(t, late.Start())
	var self status.Node
	eventually(t, func(c *assert.CollectT) {
		self, err = late.Client.Node(t.Context())
		assert.NoError(c, err)
	})

	promoteAs := func(user string) error {
		_, err := httpapi.Operate[httpapi.PromoteRequest](t.Context(), clientAs(t, user, late), "/v1/promote",
			httpapi.PromoteRequest{AboveEpoch: &self.Epoch, Force: true}, nil)
		return err
	}
	require.ErrorContains(t, promoteAs("ex"), "cannot tell whether ex is still an admin")
	_ = promoteAs("oncall") // the node may close the connection as it reopens
	eventually(t, func(c *assert.CollectT) {
		now, err := late.Client.Node(t.Context())
		assert.NoError(c, err)
		assert.Greater(c, now.Epoch, self.Epoch)
	})
}

func TestAnImportedPasswordEndsInEveryFile(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary := c.Node("primary-1")
	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	own := func(args ...string) {
		r := runWith(t, userPassword, append(append([]string{"user"}, args...), "--users", cfg.Users)...)
		require.Zero(t, r.code, r.stderr)
	}
	getsIn := func(user string, n *localcluster.Node) bool { return connectAs(t, user, n, "").Ping() == nil }
	own("add", "changed", "--role", "admin")
	own("add", "removed", "--role", "admin")
	for _, n := range c.Nodes() {
		eventually(t, func(c *assert.CollectT) { assert.True(c, getsIn("removed", n)) })
	}
	exits(t, 0, "user", "import", "--node", primary.HTTP, cfg.Users)
	require.Zero(t, runWith(t, "another one", "user", "passwd", "changed", "--node", primary.HTTP).code)
	govern(t, primary, "user remove removed", c.Nodes()...)
	for _, n := range c.Nodes() {
		assert.False(t, getsIn("changed", n), n.Name)
		assert.False(t, getsIn("removed", n), n.Name)
	}
	own("add", "newcomer", "--role", "admin")
	assert.Equal(t, []string{"newcomer"}, asJSON[[]string](t, 0, "user", "import", "--node", primary.HTTP, cfg.Users))
	assert.False(t, getsIn("removed", primary), "a second import brings nobody back")
	own("passwd", "removed") // whoever can write the file can still get in
	eventually(t, func(c *assert.CollectT) { assert.True(c, getsIn("removed", primary)) })
}

func TestSessionsFromBeforeAnImportHaveTheClustersRights(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	addOwn := func(user string) {
		r := runWith(t, userPassword, "user", "add", user, "--role", "read-write", "--users", cfg.Users)
		require.Zero(t, r.code, r.stderr)
	}
	open := func(user string, n *localcluster.Node) *sql.Conn {
		db := connectAs(t, user, n, "atlas")
		eventually(t, func(c *assert.CollectT) { assert.NoError(c, db.Ping()) })
		session, err := db.Conn(t.Context())
		require.NoError(t, err)
		t.Cleanup(func() { _ = session.Close() })
		return session
	}
	try := func(session *sql.Conn, statement string) error {
		_, err := session.ExecContext(t.Context(), statement)
		return err
	}
	addOwn("app")
	writer, reader := open("app", primary), open("app", c.Node("replica-1"))
	require.NoError(t, try(writer, "BEGIN"))
	require.NoError(t, try(writer, "INSERT INTO places VALUES (2, 'across the import')"))
	exits(t, 0, "user", "import", "--node", primary.HTTP, cfg.Users)
	require.NoError(t, try(writer, "COMMIT"))
	addOwn("oncall")
	own := open("oncall", primary)
	govern(t, primary, "user add oncall") // a namesake without rights, which is no copy

	assert.NotContains(t, exits(t, 0, "user", "revoke", "app", "*", "--node", primary.HTTP), "still gets in")
	exits(t, 0, "wait", "--node", primary.HTTP)
	assert.Error(t, try(writer, "INSERT INTO places VALUES (3, 'after the revoke')"))
	assert.Error(t, try(reader, "SELECT * FROM places"))
	assert.NoError(t, try(own, "INSERT INTO places VALUES (4, 'by another account')"))
}

func TestAStoppedNodeCanBeForgottenAfterAPromotion(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 2))
	heir, named, matched := c.Node("relay-1"), c.Node("replica-1"), c.Node("replica-2")
	addPlaces(t, c.Node("primary-1"), 1, 1)
	exits(t, 0, "wait", "--whole", "--node", heir.HTTP)
	require.NoError(t, errors.Join(named.Stop(), matched.Stop(), c.Node("primary-1").Wipe(), heir.Stop()))
	exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--force")
	start(t, c, heir)
	exits(t, 0, "forget", "--node", heir.HTTP, named.Name, "*-2")
	for _, n := range []*localcluster.Node{named, matched} {
		require.NoError(t, n.Start())
		awaitFinding(t, n, status.Forgotten, n.Name)
	}
	exits(t, 0, "forget", "--node", heir.HTTP, "--undo", matched.Name)
	awaitPlaces(t, "1", matched)
}

func TestATokenOutlastsThePrimaryInWhoseFileItsMakerIs(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	for _, n := range c.Nodes() {
		own := filepath.Join(t.TempDir(), "users.toml")
		cfg, err := config.Load(n.Config)
		require.NoError(t, err)
		text, err := os.ReadFile(cfg.Users)
		require.NoError(t, errors.Join(err, os.WriteFile(own, text, 0o600), n.Stop()))
		require.Zero(t, runWith(t, userPassword, "user", "add", "ops", "--role", "admin", "--users", own).code)
		require.NoError(t, n.Edit(func(n *config.Node) error { n.Users = own; return nil }))
	}
	start(t, c, c.Nodes()...)
	first := c.Node("primary-1")
	token := tokenOf(t, first, "--user", "ops", "--password", userPassword)
	require.NoError(t, first.Stop())
	eventually(t, func(c *assert.CollectT) {
		assert.Zero(c, runWith(t, "", "join", "--no-serve", "--dir", t.TempDir(), token.Token).code)
	})
}

func TestAPlainCopyOfAPrimaryBringsNoRevokedTokenBack(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary, copied := c.Node("primary-1"), filepath.Join(t.TempDir(), "copy")
	token := tokenOf(t, primary)
	require.NoError(t, errors.Join(primary.Stop(), os.CopyFS(copied, os.DirFS(primary.Data))))
	start(t, c, primary)
	exits(t, 0, "forget", "--node", primary.HTTP, token.ID)
	require.NoError(t, primary.Stop())
	restore(t, primary, copied)
	start(t, c, primary)
	assert.Contains(t, tryJoin(t, 1, token.Token), "restore")
}

func TestRevokingAMistypedTokenFails(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	token := tokenOf(t, primary)
	id := token.ID
	for _, slip := range []string{id + "a", id + "a", id[1:], id[:len(id)-1], id[:7] + id[8:], "token.00000000a"} {
		assert.Contains(t, exits(t, 1, "forget", "--node", primary.HTTP, slip), "token --list", slip)
	}
	assert.Len(t, validTokens(t, primary), 1)
	for range 2 {
		exits(t, 0, "forget", "--node", primary.HTTP, token.ID)
	}
}

func TestABackupOnARelayBringsNoRevokedTokenBack(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay, backup := c.Node("primary-1"), c.Node("relay-1"), filepath.Join(t.TempDir(), "backup")
	token := tokenOf(t, primary)
	exits(t, 0, "seed", "--node", primary.HTTP, backup)
	exits(t, 0, "forget", "--node", primary.HTTP, token.ID)
	require.NoError(t, errors.Join(primary.Stop(), relay.Wipe(), os.CopyFS(relay.Data, os.DirFS(backup))))
	exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, relay)
	assert.Empty(t, validTokens(t, relay))
}

func TestUndoingAPatternOfNodesBringsNoTokenBack(t *testing.T) {
	t.Parallel()
	for name, revoking := range map[string]func(id string) []string{
		"by its ID":     func(id string) []string { return []string{id, "replica-1"} },
		"as a token":    func(string) []string { return []string{"token.*", "replica-1"} },
		"with the rest": func(string) []string { return []string{"*"} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := localtest.Up(t, config.Standard(1, 0, 1)).Node("primary-1")
			govern(t, primary, "user add ann --role admin")
			forget := func(args ...string) string {
				return exits(t, 0, append([]string{"forget", "--node", primary.HTTP}, args...)...)
			}
			token := tokenOf(t, primary)
			forget(revoking(token.ID)...)
			assert.Contains(t, forget("--undo", "*"), "replica-1 may join again")
			assert.Contains(t, tryJoin(t, 1, token.Token), "was revoked")
			forget("--undo", "token.*")
			tryJoin(t, 0, token.Token)
		})
	}
}
