package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const (
	begunAnew = "renamed the table to old and began a new one"
	// newFirst has a key of the old table, and differs from that row only in lanes.
	newFirst = "INSERT INTO t VALUES (1, 7, NULL)"
)

var (
	rotation     = steps("RENAME TABLE t TO old", "CREATE TABLE t LIKE old")
	swapRotation = steps("CREATE TABLE next LIKE t", "RENAME TABLE t TO old, next TO t")
)

func TestAChangeOfATableThatWasSetAsideDoesNotGoIntoItsSuccessor(t *testing.T) {
	server := compattest.Ours(t)
	rotatedBefore := slices.Concat(notes, swapRotation, notes[1:])
	for _, history := range []struct{ base, rotate []string }{
		{notes, rotation},
		{notes, slices.Concat(rotation, steps("INSERT INTO t VALUES (5, 5, NULL), (6, 6, NULL)"))},
		{notes, slices.Concat(rotation, steps("INSERT INTO t SELECT * FROM old", "DROP TABLE old"), rotation)},
		{notes, steps("RENAME TABLE t TO first", "CREATE TABLE t LIKE first", "RENAME TABLE first TO old")},
		{slices.Concat(notes, rotation, steps("INSERT INTO t VALUES (1, 1, NULL), (2, 1, NULL), (4, 1, NULL)")),
			slices.Concat(steps("DROP TABLE old"), rotation)},
		{slices.Concat(rotatedBefore, steps("DROP TABLE old")), swapRotation},
	} {
		for _, change := range []string{editNote, "DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (3, 3, NULL)"} {
			forked{one: slices.Concat(history.rotate, steps(newFirst)), other: steps(change), clash: begunAnew}.
				check(t, server, history.base...)
		}
	}
}

func TestATableThatIsReplacedByItsCopyStillMerges(t *testing.T) {
	server := compattest.Ours(t)
	const copyRows = "INSERT INTO t SELECT * FROM old"
	edits := steps(editNote, "DELETE FROM t WHERE id = 2")
	for _, f := range []forked{
		{one: slices.Concat(rotation, steps(copyRows, "INSERT INTO t VALUES (3, 3, NULL)")), other: edits, rows: "1,1,old column; 3,3,NULL"},
		{one: slices.Concat(rotation, steps(copyRows, "UPDATE t SET lanes = 2 WHERE id = 1", "DROP TABLE old")), other: edits, rows: "1,2,old column"},
		{
			one:   slices.Concat(rotation, steps("INSERT INTO t VALUES (4, 4, NULL)")),
			other: slices.Concat(rotation, steps("INSERT INTO t VALUES (3, 3, NULL)")), rows: "3,3,NULL; 4,4,NULL",
		},
	} {
		f.check(t, server, notes...)
	}
	migration := steps("DROP TABLE old", "CREATE TABLE next LIKE t", "INSERT INTO next SELECT id, 2, note FROM t",
		"RENAME TABLE t TO old, next TO t")
	forked{one: migration, other: steps(editNote), rows: "1,2,old column; 2,2,NULL"}.
		check(t, server, slices.Concat(notes, swapRotation, notes[1:])...)
}

func TestNewRowsMergeOnceATableIsNoLongerSetAsideOnOneSideOnly(t *testing.T) {
	server := compattest.Ours(t)
	const copyRows, rollBack = "INSERT INTO t SELECT * FROM old", "RENAME TABLE t TO failed, old TO t"
	const three, four = "INSERT INTO t VALUES (3, 3, NULL)", "INSERT INTO t VALUES (4, 4, NULL)"
	for _, then := range [][]string{
		{copyRows},
		{copyRows, rollBack},
		{"INSERT INTO t SELECT id, 9, note FROM old", rollBack},
		{rollBack},
		{newFirst, "RENAME TABLE t TO failed", "RENAME TABLE old TO t"},
	} {
		forked{one: slices.Concat(rotation, then, steps(three)), other: steps(four), rows: "1,1,NULL; 2,1,NULL; 3,3,NULL; 4,4,NULL"}.
			check(t, server, notes...)
	}
	forked{
		one:   slices.Concat(rotation, steps("DROP TABLE old", three)),
		other: slices.Concat(rotation, steps(four)), rows: "3,3,NULL; 4,4,NULL",
	}.check(t, server, notes...)
}

func TestAWinnerSettlesTheRowsOfATableThatWasSetAside(t *testing.T) {
	server := compattest.Ours(t)
	for winner, rows := range map[string]string{"--ours": "1,7,NULL", "--theirs": "1,7,NULL; 3,3,NULL"} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')"), rotation, steps(newFirst,
			"INSERT INTO `db/edit`.t VALUES (3, 3, NULL)", "CALL dolt_merge('"+winner+"', 'edit')"))...)
		assert.Equal(t, rows, conn.Ask("SELECT * FROM t ORDER BY id"), winner)
	}
}

func TestARevertPutsNoRowIntoTheSuccessorOfItsTable(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(notes, steps("DELETE FROM t WHERE id = 2"), rotation, steps(newFirst))...)
	assert.Contains(t, conn.Ask("CALL dolt_revert('HEAD~3')"), begunAnew)
	conn.Must(t, "CALL dolt_revert('HEAD')")
	assert.Empty(t, conn.Ask("SELECT * FROM t"))
}

func TestAsManyRowsOfAnotherSchemaAreNoCopy(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')"), rotation, steps(addMemo,
		"INSERT INTO t (id) VALUES (5), (6)", "DELETE FROM `db/edit`.t WHERE id = 2"))...)
	answer := conn.Ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "q13-merge-into-column-added-again", func(t require.TestingT) { require.Contains(t, answer, begunAnew) })
}
