package remote_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
)

func (w *world) dialAsDolt(version string) *client {
	return w.dial("writer", remotetest.Password, grpc.WithUserAgent("dolt_cli "+version+" linux amd64"))
}

func (w *world) openAsDolt(version string) *client {
	c := w.dialAsDolt(version)
	c.askMetadata()
	require.NoError(w.t, c.rebase())
	return c
}

// openByHand returns a client that has begun as `dolt push` does.
func (w *world) openByHand(database string) *client {
	c := w.dialAsDolt("2.3.0")
	c.path = database
	c.askMetadata()
	require.NoError(w.t, c.rebase())
	c.reread()
	return c
}

func (c *client) askMetadata() {
	format := &remotesapi.StorageFormat{Name: serial.FormatName, StoreVersion: serial.StoreVersion}
	reply, err := c.GetRepoMetadata(c.ctx, &remotesapi.MetadataRequest{Path: c.path, Format: format})
	require.NoError(c.t, err)
	c.token = reply.Token
}

// reread is what Dolt does before a push by hand, and after each Commit.
func (c *client) reread() {
	require.NoError(c.t, c.rebase())
	c.askMetadata()
}

func TestADeleteOnWriteIsToldFromOneByHand(t *testing.T) {
	for name, tc := range map[string]struct {
		version                                      string
		followsFetch, rereads, reconnects, isRefused bool
	}{
		"on write, after a fetch":         {version: "2.3.0", followsFetch: true, isRefused: true},
		"by hand, after a fetch":          {version: "2.3.0", followsFetch: true, rereads: true},
		"on write":                        {version: "2.3.0", isRefused: true},
		"on write, after an outage":       {version: "2.3.0", reconnects: true, isRefused: true},
		"by hand":                         {version: "2.3.0", rereads: true},
		"by hand, over a new connection":  {version: "2.3.0", rereads: true, reconnects: true, isRefused: true},
		"by a Dolt that does not show it": {version: "1.50.0", isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			w.commit(topic, "confirmed by the cluster")
			if tc.followsFetch {
				w.openAsDolt(tc.version).reread()
			}
			c := w.openAsDolt(tc.version)
			if tc.rereads {
				c.reread()
			}
			if tc.reconnects {
				c.ChunkStoreServiceClient = w.dialAsDolt(tc.version).ChunkStoreServiceClient
			}
			if tc.isRefused {
				_, err := c.prepareBare(targets{topic: {}})()
				require.ErrorContains(t, err, "dolt_replicate_to_remote")
				require.Contains(t, w.refs(), topic)
				return
			}
			w.commit(topic, "a race, after which Dolt tries again")
			c.expect(false, c.prepareBare(targets{topic: {}}))
			c.reread()
			c.expect(true, c.prepareBare(targets{topic: {}}))
			c.reread()

			w.commit(topic, "for another push over the same connection")
			c.reread()
			c.expect(true, c.prepareBare(targets{topic: {}}))
		})
	}
}

func TestADeleteByHandThatLostItsConnectionPassesWhenRunAgain(t *testing.T) {
	for name, between := range map[string]func(*world, *client){
		"a cut": func(w *world, c *client) {
			c.ChunkStoreServiceClient = w.dialAsDolt("2.3.0").ChunkStoreServiceClient
			c.askMetadata()
		},
		"another client": func(_ *world, c *client) {
			c.askMetadata()
			c.askMetadata()
			require.NoError(c.t, c.rebase())
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			w.commit(topic, "confirmed by the cluster")
			c := w.openAsDolt("2.3.0")
			require.NoError(t, c.rebase())
			between(w, c)
			_, err := c.prepareBare(targets{topic: {}})()
			require.ErrorContains(t, err, "CALL dolt_branch('-D', 'topic')")
			require.Contains(t, w.refs(), topic)

			c = w.openByHand(atlas)
			c.expect(true, c.prepareBare(targets{topic: {}}))
			require.NotContains(t, w.refs(), topic)
		})
	}
}

func TestADeleteOnWriteThatLooksLikeOneByHandIsRefused(t *testing.T) {
	reconnect := func(w *world, c *client) { c.ChunkStoreServiceClient = w.dialAsDolt("2.3.0").ChunkStoreServiceClient }
	for name, tc := range map[string]struct {
		version string
		before  func(*world, *client)
	}{
		"by a Dolt before 2.0":                  {"1.50.0", func(*world, *client) {}},
		"by one that reads as later ones do":    {"1.59.0", func(_ *world, c *client) { c.reread() }},
		"by one that does not tell its release": {"", func(*world, *client) {}},
		"after an outage, and a fetch by its user": {"2.3.0", func(w *world, c *client) {
			reconnect(w, c)
			w.openByHand(atlas)
		}},
		"after a cut between a Commit and its read": {"2.3.0", func(w *world, c *client) {
			reconnect(w, c)
			c.reread()
		}},
		"through a proxy, over the connection of a fetch": {"2.3.0", func(w *world, c *client) {
			c.ChunkStoreServiceClient = w.openByHand(atlas).ChunkStoreServiceClient
		}},
		"through a proxy, in the middle of a push by hand": {"2.3.0", func(w *world, c *client) {
			other := w.openByHand(atlas)
			other.prepare(targets{"refs/heads/other": w.main})
			c.ChunkStoreServiceClient = other.ChunkStoreServiceClient
		}},
		"from the address of a fetch that has ended": {"2.3.0", func(w *world, c *client) {
			onePort := func(_ http.ResponseWriter, r *http.Request) bool { r.RemoteAddr = "127.0.0.1:40000"; return true }
			w.Intercept.Store(&onePort)
			w.openByHand(atlas)
			reconnect(w, c)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			w.commit(topic, "confirmed by the cluster")
			c := w.openAsDolt(tc.version)
			tc.before(w, c)
			_, err := c.prepareBare(targets{topic: {}})()
			require.ErrorContains(t, err, "dolt_replicate_to_remote", "the delete was taken")
			require.ErrorContains(t, err, "CALL dolt_branch('-D', 'topic')")
			require.Contains(t, w.refs(), topic)
		})
	}
}

func TestADoltBefore2CreatesATagButNeitherMovesNorDeletesIt(t *testing.T) {
	const tag = "refs/tags/it's"
	w := newWorld(t, 0)
	first := w.refs()["refs/tags/v1"]
	c := w.openAsDolt("1.50.0")
	c.expect(true, c.prepareBare(targets{tag: first}))
	c.reread()

	move := func(c *client) func() (bool, error) {
		second, err := c.Put(c.ctx, (&serial.Tag{Commit: w.main, Message: "moved"}).Encode())
		require.NoError(t, err)
		return c.prepareBare(targets{tag: second})
	}
	_, err := move(c)()
	require.ErrorContains(t, err, "CALL dolt_tag('-d', 'it''s'); CALL dolt_tag('it''s', 'COMMIT')")
	_, err = c.prepareBare(targets{tag: {}})()
	require.ErrorContains(t, err, "CALL dolt_tag('-d', 'it''s')")
	require.Equal(t, first, w.refs()[tag])
	require.Empty(t, w.Server().PushedOnWrite(), "they may have been by hand")

	c = w.openByHand(atlas)
	c.expect(true, move(c))
	require.NotEqual(t, first, w.refs()[tag])
}

func TestADoltServerThatPushesOnWriteCannotBeginWithADeleteOrATag(t *testing.T) {
	t.Parallel()
	dolt, w := dolttest.NewDolt(t), newWorld(t, 0)
	ours := clone(w, dolt, atlas)
	ours.Run("sql", "-q", "CALL dolt_branch('a'); CALL dolt_push('origin', 'a')")
	ours.Run("config", "--local", "--add", "sqlserver.global.dolt_replicate_to_remote", "origin")
	before := w.refs()
	ours.Run("sql", "-q", "CALL dolt_branch('-D', 'a')")
	ours.Run("sql", "-q", "CALL dolt_tag('fresh')")
	require.Equal(t, before, w.refs())
	require.Equal(t, []string{atlas}, w.Server().PushedOnWrite())

	ours.Run("push", "origin", ":a")
	ours.Run("push", "origin", "fresh")
	require.NotContains(t, w.refs(), "refs/heads/a")
	require.Contains(t, w.refs(), "refs/tags/fresh")
}

func TestADoltServerThatPushesOnWriteDeletesNothingAfterAFetch(t *testing.T) {
	t.Parallel()
	dolt, w := dolttest.NewDolt(t), newWorld(t, 0)
	ours := clone(w, dolt, atlas)
	ours.Run("sql", "-q", "CALL dolt_branch('a'); CALL dolt_branch('b'); CALL dolt_push('origin', 'a'); CALL dolt_push('origin', 'b')")
	ours.Run("config", "--local", "--add", "sqlserver.global.dolt_replicate_to_remote", "origin")
	before := w.refs()
	ours.Run("fetch")
	ours.Run("sql", "-q", "CALL dolt_branch('-D', 'a')")
	require.Equal(t, before, w.refs())
	ours.Run("sql", "-q", "CALL dolt_fetch(); CALL dolt_branch('-D', 'b')")
	require.Equal(t, before, w.refs())
}

func TestADoltServerPushesTagsAndDeletesByHand(t *testing.T) {
	t.Parallel()
	dolt, w := dolttest.NewDolt(t), newWorld(t, 0)
	server := clone(w, dolt, atlas).Serve()
	for _, call := range []string{
		"branch('a')", "tag('one')", "tag('two')", "push('origin', 'a')", "push('origin', 'one')", "push('origin', ':a')", "push('origin', 'two')",
	} {
		w.commit(topic, "before "+call)
		_, err := server.Exec("CALL dolt_" + call)
		require.NoError(t, err, call)
	}
	require.Contains(t, w.refs(), "refs/tags/two")
	require.Empty(t, w.Server().PushedOnWrite())
}
