package remote_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func clone(w *world, dolt dolttest.Dolt, name string, flags ...string) dolttest.Dolt {
	dolt.Run(append(append([]string{"clone"}, flags...), w.URL(atlas), name)...)
	return dolt.In(name)
}

func TestDoltClonesPullsAndPushes(t *testing.T) {
	t.Parallel()
	dolt, w := dolttest.NewDolt(t), newWorld(t, 300)
	ours, shallow := clone(w, dolt, "full"), clone(w, dolt, "shallow", "--depth", "1")
	require.Contains(t, ours.Run("fsck"), "No problems found")
	dolt.Run("backup", "restore", w.URL(atlas), "restored")
	require.Contains(t, dolt.In("restored").Run("fsck"), "No problems found")
	require.Equal(t, "302", dolt.In("restored").Query("SELECT COUNT(*) FROM dolt_branches"))
	require.Equal(t, "900001", shallow.Query("SELECT MAX(LENGTH(body)) FROM notes"))
	require.Equal(t, "302", ours.Query("SELECT COUNT(*) FROM dolt_remote_branches"))
	pushed := func(ref, revision string, args ...string) {
		before := w.position()
		ours.Run(append([]string{"push"}, args...)...)
		require.Equal(t, before+1, w.position())
		require.Equal(t, ours.Query("SELECT hashof('"+revision+"')"), w.refs()[ref].String())
	}

	// Enough new chunks for an archive with a dictionary, and for a file on disk.
	ours.Query("UPDATE notes SET body = CONCAT(TO_BASE64(RANDOM_BYTES(500)), body); CALL dolt_commit('-am', 'Edit')")
	pushed(mainRef, "main", "origin", "main")
	// A bare pull fetches the other branches too, and in a shallow clone Dolt fails at that with its own remotes as
	// well.
	shallow.Run("pull", "origin", "main")
	const checksum = "SELECT SUM(CRC32(LEFT(body, 100))) FROM notes"
	require.Equal(t, ours.Query(checksum), shallow.Query(checksum))

	pushed(topic, "main", "origin", "main:topic")
	ours.Run("commit", "--amend", "-m", "Amended")
	_, err := ours.Try("push", "origin", "main:topic")
	require.Error(t, err)
	pushed(topic, "main", "--force", "origin", "main:topic")
	ours.Run("commit", "--allow-empty", "-m", "Empty")
	pushed(topic, "main", "origin", "main:topic")
	ours.Run("push", "origin", ":topic")
	require.NotContains(t, w.refs(), topic)
	ours.Run("tag", "v2")
	ours.Run("push", "origin", "v2")
	require.Contains(t, w.refs(), "refs/tags/v2")
}

func TestDoltCreatesADatabaseAndIsToldOfRefusals(t *testing.T) {
	t.Parallel()
	dolt, w := dolttest.NewDolt(t).With("DOLT_REMOTE_PASSWORD="+remotetest.Password), newWorld(t, 0)
	ours := dolt.In("ours")
	ours.Run("init")
	ours.Run("remote", "add", "origin", w.URL("fresh"))
	refused := func(complaint string, args ...string) {
		output, err := ours.Try(args...)
		require.Error(t, err)
		require.Contains(t, output, complaint)
	}
	refused("wrong user or password", "push", "--user", "nobody", "origin", "main")
	ours.Run("push", "--user", "writer", "origin", "main")
	refs, _ := remotetest.Refs(t, w, "fresh")
	require.Len(t, refs, 1)

	ours.Query("CREATE TABLE t (id INT PRIMARY KEY); CALL dolt_commit('-Am', 'Table'); CALL dolt_branch('other')")
	refused("may not push", "push", "--user", "reader", "origin", "main")
	ours.Run("gc")
	ours.Run("backup", "sync-url", w.URL("fresh"))
	refs, _ = remotetest.Refs(t, w, "fresh")
	require.Equal(t, ours.Query("SELECT hashof('other')"), refs["refs/heads/other"].String())

	w.SetFaults(repotest.Faults{ReadOnly: "primary-1"})
	refused("primary-1", "push", "origin", "main:third")
}

func TestADoltServerThatPushesOnWriteChangesNothingAndOutlivesCollection(t *testing.T) {
	t.Parallel()
	dolt, w := dolttest.NewDolt(t), newWorld(t, 1000)
	ours := clone(w, dolt, atlas, "--single-branch")
	ours.Run("config", "--local", "--add", "sqlserver.global.dolt_replicate_to_remote", "origin")
	w.commit("refs/heads/b00500", "its neighbours are edited after it is collected")
	server := ours.Serve()
	run := func(statement string) {
		_, err := server.Exec(statement)
		require.NoError(t, err)
	}
	run("CALL dolt_branch('a')")
	require.NotContains(t, w.refs(), "refs/heads/a")
	require.Equal(t, []string{atlas}, w.Server().PushedOnWrite())
	run("CALL dolt_push('origin', 'a')")
	require.Contains(t, w.refs(), "refs/heads/a")

	w.deleteAndCollect("refs/heads/b00500")
	w.Restart(t)
	w.open("reader")
	require.NoError(t, w.Server().TidyAfter(1000*time.Hour))
	w.Resync(w.position(), w.position())
	before := w.refs()
	run("CALL dolt_branch('-m', 'a', 'c')")
	run("CALL dolt_branch('b00500a')")
	require.Equal(t, before, w.refs())

	// Even on a node that has lost its roots, the server only fails to push.
	w.Wipe(t)
	run("CALL dolt_branch('b00200a')")
	require.NoError(t, server.Ping())
}
