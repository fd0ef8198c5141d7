package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAMergeThatIsTriedAgainKnowsOfAColumnThatWasAddedAgain(t *testing.T) {
	node := newNode(t)
	ours, theirs := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	ours.must("UPDATE t SET v = NULL", "CALL dolt_branch('x')", "ALTER TABLE t DROP v", "ALTER TABLE t ADD v INT",
		"INSERT INTO `db/x`.t VALUES (3, NULL)")
	onSubmit(node, func() { theirs.must("INSERT INTO t VALUES (4, 4)", "UPDATE `db/x`.t SET v = 1 WHERE id = 1") })
	assert.Contains(t, ours.ask("CALL dolt_merge('x')"), "dropped that column")
}

func TestAColdPreviewDoesNotWaitForEachCommit(t *testing.T) {
	const commits = 300
	trips := newWalked(t, commits).roundTrips(t, "SELECT * FROM dolt_preview_merge_conflicts_summary('main', 'b000')")
	assert.Less(t, trips, commits/4)
}
