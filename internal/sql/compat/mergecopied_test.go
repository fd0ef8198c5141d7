package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// copyAndSwap fills the copy with a list of expressions, after some changes of its schema.
func copyAndSwap(list string, clauses ...string) []string {
	statements := steps("CREATE TABLE next LIKE t")
	for _, clause := range clauses {
		statements = append(statements, "ALTER TABLE next "+clause)
	}
	return slices.Clip(append(statements, "INSERT INTO next SELECT "+list+" FROM t", "RENAME TABLE t TO old, next TO t"))
}

func TestEditsFollowACopyThatWasSwappedIn(t *testing.T) {
	const merged, unrelated, dropOld = "1,1,old column; 3,3,new", "one side changed its primary key", "DROP TABLE old"
	const rename = "RENAME COLUMN note TO memo"
	edits, plain := steps(editNote, "DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (3, 3, 'new')"), copyAndSwap("*")
	checkForks(t, notes, map[string]forked{
		"kept":                  {one: plain, other: edits, rows: merged},
		"dropped after":         {one: append(plain, dropOld), other: edits, rows: merged},
		"dropped first":         {one: append(plain[:2:2], "DROP TABLE t", "RENAME TABLE next TO t"), other: edits, rows: merged},
		"twice":                 {one: slices.Concat(plain, steps(dropOld), plain), other: edits, rows: merged},
		"on both":               {one: append(plain, dropOld), other: slices.Concat(edits, plain, steps(dropOld)), rows: merged},
		"wider":                 {one: copyAndSwap("*", "MODIFY id BIGINT", "ADD KEY (note)"), other: edits, rows: merged},
		"a new column":          {one: copyAndSwap("7, t.*", "ADD w INT DEFAULT 7 FIRST"), other: edits, rows: "7,1,1,old column; 7,3,3,new"},
		"edited after":          {one: append(plain, "UPDATE t SET lanes = 5 WHERE id = 1"), other: edits, rows: "1,5,old column; 3,3,new"},
		"renamed after":         {one: append(plain, alter(rename)), other: edits, rows: merged},
		"a name used again":     {one: append(plain, alter(rename), addNote), other: edits, clash: unrelated},
		"renamed in one of two": {one: copyAndSwap("*", rename), other: slices.Concat(edits[2:], plain), clash: unrelated},
		"beside a migration": {
			one: plain, other: append(edits, alter(rename), alter("ADD w INT")), rows: "1,1,old column,NULL; 3,3,new,NULL",
		},
		"a column left out":   {one: copyAndSwap("id, lanes", "DROP note"), other: edits, clash: "changed note and the other dropped"},
		"left out, and added": {one: append(copyAndSwap("id, lanes", "DROP note"), addNote), other: edits, clash: unrelated},
		"added again":         {one: append(plain, dropNote, addNote), other: edits, clash: unrelated},
		"renamed in the copy": {one: copyAndSwap("*", rename), other: edits[2:], clash: unrelated},
		"other rows":          {one: copyAndSwap("id, 7, note"), other: edits[:1], clash: unrelated},
		"one cell":            {one: append(plain, "UPDATE t SET note = 'x'"), other: edits[:1], clash: "both sides changed note"},
		"a new foreign key": {
			one: plain, other: steps(alter("ADD FOREIGN KEY (lanes) REFERENCES t (id)")), clash: unrelated,
		},
	})
}

func TestNoEditFollowsATableThatWasSwappedInWithOtherRows(t *testing.T) {
	const like, swap, wider = "CREATE TABLE next LIKE t", "RENAME TABLE t TO old, next TO t", "MODIFY id BIGINT, MODIFY lanes BIGINT"
	const unrelated = "one side changed its primary key"
	for _, edit := range [][]string{{"INSERT INTO t VALUES (3, 3, 'new')"}, {"DELETE FROM t WHERE id = 2"}} {
		forks := map[string]forked{}
		for name, migration := range map[string][]string{
			"other keys":          copyAndSwap("id + 10, lanes, note"),
			"other, wider keys":   copyAndSwap("id + 10, lanes, note", wider),
			"other, wider values": copyAndSwap("id, lanes * 100, note", wider),
			"a new key":           copyAndSwap("t.*, id", "DROP PRIMARY KEY, ADD n INT PRIMARY KEY", wider),
			"some rows":           {like, "INSERT INTO next SELECT * FROM t WHERE id = 1", swap},
			"rotated":             {like, "INSERT INTO next VALUES (9, 9, 'first')", swap},
		} {
			forks[name] = forked{one: migration, other: edit, clash: unrelated}
		}
		checkForks(t, notes, forks)
		checkForks(t, slices.Concat(notes, steps(like, "INSERT INTO next VALUES (2, 1, NULL), (8, 8, NULL)")), map[string]forked{
			"traded names": {one: steps("RENAME TABLE t TO old, next TO t, old TO next"), other: edit, clash: unrelated},
			"taken over":   {one: steps(swap), other: edit, clash: unrelated},
		})
	}
}

func TestACopyThatWasSwappedInKeepsItsRulesInAMerge(t *testing.T) {
	const link = "ALTER TABLE signs ADD CONSTRAINT on_road FOREIGN KEY (road) REFERENCES t (id)"
	server := compattest.Ours(t)
	for edit, want := range map[string]string{
		"DELETE FROM t WHERE id = 1":                "would refer to [1]",
		"DELETE FROM t WHERE id = 2":                "one side deleted it",
		"INSERT INTO t VALUES (3, 1, 'x')":          "duplicate unique key",
		"UPDATE t SET note = 'y' WHERE id = 2":      "both sides changed note",
		"UPDATE t SET lanes = 4 WHERE id IN (1, 2)": "successful",
	} {
		for _, merge := range []string{"CALL dolt_merge('edit')", "CALL `db/edit`.dolt_merge('main')"} {
			conn := server.Fresh(t)
			conn.Must(t, slices.Concat(notes, steps("CREATE TABLE signs (id INT PRIMARY KEY, road INT)", link,
				"CALL dolt_branch('edit')", "ALTER TABLE signs DROP FOREIGN KEY on_road"), copyAndSwap("*", "ADD UNIQUE (note)"),
				steps(link, "INSERT INTO signs VALUES (1, 1)", "UPDATE t SET note = 'x' WHERE id = 2", "USE `db/edit`", edit, "USE db"))...)
			assert.Contains(t, conn.Ask(merge), want, edit)
		}
	}
}

func TestPreviewsPicksAndRevertsCrossASwap(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(notes, steps("INSERT INTO t VALUES (3, 3, NULL)", "CALL dolt_tag('third')", "CALL dolt_branch('edit')"),
		copyAndSwap("*"), steps("UPDATE t SET lanes = 5 WHERE id = 1", "UPDATE `db/edit`.t SET lanes = 6 WHERE id = 1",
			"UPDATE `db/edit`.t SET lanes = 7 WHERE id = 2"))...)
	assert.Equal(t, "1,5,6", conn.Ask("SELECT base_lanes, our_lanes, their_lanes FROM dolt_preview_merge_conflicts('main', 'edit', 't')"))
	conn.Must(t, "CALL dolt_cherry_pick('edit')", "CALL dolt_revert('third')")
	assert.Equal(t, "1,5; 2,7", conn.Ask("SELECT id, lanes FROM t"))
	conn.Must(t, "CALL dolt_merge('edit', '--theirs')", "UPDATE `db/edit`.t SET lanes = 8 WHERE id = 2", "CALL dolt_merge('edit')")
	assert.Equal(t, "1,6; 2,8", conn.Ask("SELECT id, lanes FROM t"))
}
