package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const (
	begunAnew    = "renamed the table to old and began a new one"
	anotherTable = "replaced the table by one in which that key has another row"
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
	migration := steps("DROP TABLE old", "CREATE TABLE next LIKE t", "INSERT INTO next SELECT id, id, note FROM t",
		"RENAME TABLE t TO old, next TO t")
	base := slices.Concat(notes, swapRotation, notes[1:])
	forked{one: migration, other: steps(editNote), rows: "1,1,old column; 2,2,NULL"}.check(t, server, base...)
	forked{one: migration, other: steps("UPDATE t SET note = 'x' WHERE id = 2"), clash: anotherTable}.check(t, server, base...)
}

func TestAnEditGoesIntoNoStrangerOfATableThatTookTheName(t *testing.T) {
	server := compattest.Ours(t)
	const drop = "DROP TABLE t"
	for _, replace := range [][]string{
		{drop, notes[0], newFirst},
		{"DELETE FROM t", drop, notes[0], newFirst},
		slices.Concat(steps("TRUNCATE t"), rotation, steps(newFirst)),
		{drop, notes[0], addMemo, "INSERT INTO t VALUES (1, 7, NULL, NULL), (2, 1, NULL, NULL)"},
		slices.Concat(rotation, steps(newFirst, "DROP TABLE old")),
		slices.Concat(rotation, steps(newFirst, "RENAME TABLE t TO next, old TO t", "RENAME TABLE t TO old, next TO t")),
		{"CALL dolt_checkout('-b', 'work')", drop, notes[0], newFirst, "CALL dolt_checkout('main')", "CALL dolt_merge('--squash', 'work')"},
	} {
		for _, merge := range []string{"CALL dolt_merge('edit')", "CALL `db/edit`.dolt_merge('main')", "CALL dolt_cherry_pick('edit')"} {
			conn := server.Fresh(t)
			conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')", "UPDATE `db/edit`.t SET note = 'Ada' WHERE id = 1"), replace)...)
			assert.Contains(t, conn.Ask(merge), anotherTable, replace)
		}
	}
	conn := server.Fresh(t)
	conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')", drop, notes[0], newFirst, editNote))...)
	assert.Contains(t, conn.Ask("CALL `db/edit`.dolt_cherry_pick('main')"), anotherTable)
}

func TestATableThatIsLoadedAgainStillMerges(t *testing.T) {
	server := compattest.Ours(t)
	changes := steps(editNote, "INSERT INTO t (id, lanes) VALUES (3, 3)")
	reload := steps("DROP TABLE t", notes[0], "INSERT INTO t VALUES (1, 1, NULL)", "INSERT INTO t VALUES (2, 5, NULL)")
	for _, f := range []forked{
		{one: reload, rows: "1,1,old column; 2,5,NULL; 3,3,NULL"},
		{one: slices.Concat(reload, steps(addMemo, "UPDATE t SET memo = 1")), rows: "1,1,old column,1; 2,5,NULL,1; 3,3,NULL,NULL"},
		{one: steps("DROP TABLE t", "CALL dolt_revert('HEAD')", "UPDATE t SET lanes = 2"), rows: "1,2,old column; 2,2,NULL; 3,3,NULL"},
		{
			one:  slices.Concat(rotation, steps(addMemo, "INSERT INTO t SELECT *, 1 FROM old", "UPDATE t SET lanes = 2")),
			rows: "1,2,old column,1; 2,2,NULL,1; 3,3,NULL,NULL",
		},
	} {
		f.other = changes
		f.check(t, server, notes...)
	}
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
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), begunAnew)
}
