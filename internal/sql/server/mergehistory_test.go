package server

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAMergeThatIsTriedAgainKnowsOfAColumnThatWasAddedAgain(t *testing.T) {
	node := newNode(t)
	ours, theirs := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	ours.must("UPDATE t SET v = NULL", "CALL dolt_branch('x')", "ALTER TABLE t DROP v", "ALTER TABLE t ADD v INT",
		"INSERT INTO `db/x`.t VALUES (3, NULL)")
	onSubmit(node, func() { theirs.must("INSERT INTO t VALUES (4, 4)", "UPDATE `db/x`.t SET v = 1 WHERE id = 1") })
	assert.Contains(t, ours.ask("CALL dolt_merge('x')"), "dropped that column")
}

// Dolt gives a column that it adds again the tag that it had, so its squash has the bytes of an UPDATE.
func TestAColumnThatOneCommitOfDoltsDropsAndAddsCountsAsUpdated(t *testing.T) {
	ctx, node := t.Context(), newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("UPDATE t SET v = NULL WHERE id = 1", "CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET v = 1 WHERE id = 1",
		"CALL dolt_branch('work')", "ALTER TABLE `db/work`.t DROP v", "ALTER TABLE `db/work`.t ADD v INT")
	refs, _ := remotetest.Refs(t, node, "db")
	view, err := node.Read(ctx, repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	head, headErr := commit.Load(ctx, view, refs["refs/heads/main"])
	work, workErr := commit.Load(ctx, view, refs["refs/heads/work"])
	require.NoError(t, errors.Join(headErr, workErr))
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		squash, err := commit.Write(ctx, stage, nil, work.Root, commit.Meta{Message: "from Dolt"}, head)
		require.NoError(t, err)
		return map[string]chunk.Addr{"refs/heads/main": squash.Addr}
	})
	c.must("CALL dolt_branch('updated', 'main~')", "UPDATE `db/updated`.t SET v = NULL")
	c.expect("SELECT COUNT(*) FROM dolt_diff_summary('main', 'updated')", "0")
	c.must("CALL dolt_merge('edit')")
	c.expect("SELECT v FROM t ORDER BY id", "1; NULL")
}

func TestAColdPreviewDoesNotWaitForEachCommit(t *testing.T) {
	const commits = 300
	trips := newWalked(t, commits).roundTrips(t, "SELECT * FROM dolt_preview_merge_conflicts_summary('main', 'b000')")
	assert.Less(t, trips, commits/4)
}
