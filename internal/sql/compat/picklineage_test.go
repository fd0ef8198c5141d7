package compat_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// picksOf picks the last commits of the branch edit, oldest first.
func picksOf(count int) (calls []string) {
	for back := count - 1; back >= 0; back-- {
		calls = append(calls, fmt.Sprintf("CALL dolt_cherry_pick('edit~%d')", back))
	}
	return calls
}

// parting gives main a commit of its own, since equal steps within one millisecond would be the very same commits.
var parting = steps("CALL dolt_branch('edit')", "CREATE TABLE own (id INT)")

var (
	copiedThroughScratch = steps("CREATE TABLE scratch LIKE t", "INSERT INTO scratch SELECT * FROM t", "DROP TABLE t", "RENAME TABLE scratch TO t")
	widerScratch         = steps("CREATE TABLE scratch LIKE t", "ALTER TABLE scratch ADD c INT", "INSERT INTO scratch SELECT *, 5 FROM t")
)

func TestAPickedSwapKeepsItsTableThoughTheScratchNameWasUsedBefore(t *testing.T) {
	server := compattest.Ours(t)
	for rows, fill := range map[string][]string{
		"1,10,20,5; 2,30,40,5": widerScratch,
		"1,11,20; 2,31,40":     {"CREATE TABLE scratch LIKE t", "INSERT INTO scratch SELECT id, a + 1, b FROM t"},
	} {
		for old, swap := range map[string]string{"old": "t TO old, scratch TO t", "scratch": "t TO x, scratch TO t, x TO scratch"} {
			for _, users := range [][]string{{"main"}, {"edit"}, {"main", "edit"}} {
				t.Run(fmt.Sprint(rows, old, users), func(t *testing.T) {
					conn := server.Fresh(t)
					conn.Must(t, slices.Concat(pairs, parting)...)
					for _, branch := range users {
						conn.Must(t, slices.Concat(steps("USE `db/"+branch+"`"), copiedThroughScratch)...)
					}
					conn.Must(t, slices.Concat(steps("USE `db/edit`"), fill, steps("RENAME TABLE "+swap, "USE db"),
						picksOf(len(fill) + 1)[:len(fill)])...)
					answer, newer, older := conn.Ask("CALL dolt_cherry_pick('edit')"), "t", old
					if len(users) == 1 { // the sides have made different tables of t
						assert.Contains(t, answer, "merge refused")
						newer, older = "scratch", "t"
					}
					assert.Equal(t, rows, conn.Ask("SELECT * FROM "+newer+" ORDER BY id"))
					assert.Equal(t, "1,10,20; 2,30,40", conn.Ask("SELECT * FROM "+older+" ORDER BY id"))
				})
			}
		}
	}
}

func TestAPickedRenameOntoATableThatOnceHadThatNameIsRefused(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	built := func(row string) []string {
		return steps("CREATE TABLE scratch (id INT PRIMARY KEY)", "INSERT INTO scratch VALUES "+row, "RENAME TABLE scratch TO t")
	}
	conn.Must(t, slices.Concat(parting, built("(1)"), steps("USE `db/edit`"), built("(2)"), steps("USE db"),
		picksOf(3)[:2])...)
	assert.Contains(t, conn.Ask("CALL dolt_cherry_pick('edit')"), "both sides created it")
	assert.Equal(t, "2", conn.Ask("SELECT * FROM scratch"))
}

func TestAPickedSwapOfATableThatWasNotPickedIsRefused(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(pairs, parting, copiedThroughScratch, steps("USE `db/edit`"), widerScratch,
		steps("RENAME TABLE t TO old, scratch TO t", "USE db"))...)
	for _, spec := range []string{"edit~2..edit", "edit"} {
		assert.Contains(t, conn.Ask("CALL dolt_cherry_pick('"+spec+"')"), "error 1105")
	}
}

func TestAMigrationThatIsPickedAgainAfterItsRevertTakesLaterEdits(t *testing.T) {
	server := compattest.Ours(t)
	for column, migration := range map[string][]string{
		"a": rebuilt("a"),
		"b": {"ALTER TABLE t DROP b", "ALTER TABLE t ADD b INT"},
		"c": {"ALTER TABLE t ADD c INT"},
		"d": {"ALTER TABLE t ADD c INT DEFAULT 1", "ALTER TABLE t RENAME COLUMN c TO d"},
	} {
		t.Run(column, func(t *testing.T) {
			conn := server.Fresh(t)
			picks := picksOf(len(migration) + 1)
			conn.Must(t, slices.Concat(pairs, steps("CALL dolt_branch('edit')", "INSERT INTO t (id) VALUES (3)", "USE `db/edit`"), migration,
				steps("UPDATE t SET "+column+" = 5", "USE db"))...)
			for range 2 {
				conn.Must(t, picks[:len(migration)]...)
				for undone := range migration {
					conn.Must(t, fmt.Sprintf("CALL dolt_revert('HEAD~%d')", 2*undone))
				}
			}
			conn.Must(t, picks...)
			assert.Equal(t, "1; 2", conn.Ask("SELECT id FROM t WHERE "+column+" = 5 ORDER BY id"))
		})
	}
}

func TestAPickedColumnTakesEditsThoughAnEarlierOneOfItsNameCameAndWent(t *testing.T) {
	server := compattest.Ours(t)
	for _, removal := range []string{"ALTER TABLE t DROP c", "CALL dolt_revert('HEAD', '-m', 'too early')"} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(pairs, parting, steps("ALTER TABLE t ADD c INT", removal,
			"USE `db/edit`", "ALTER TABLE t ADD c INT", "REPLACE INTO t VALUES (2, 30, 40, 5), (3, 3, 3, 3)", "USE db"), picksOf(2))...)
		assert.Equal(t, "NULL; 5; 3", conn.Ask("SELECT c FROM t ORDER BY id"))
	}
}

func TestAColumnFromEitherOfTwoBasesGivesNoEditToItsNamesake(t *testing.T) {
	server := compattest.Ours(t)
	for _, higher := range []string{"adds", "edits"} {
		forked{
			one:   steps("CALL dolt_merge('adds')", "CALL dolt_merge('edits')", "ALTER TABLE t DROP c", "ALTER TABLE t ADD c INT"),
			other: steps("CALL dolt_merge('edits')", "CALL dolt_merge('adds')", "UPDATE t SET c = 5 WHERE id = 1"), clash: replaced,
		}.check(t, server, slices.Concat(pairs, steps("CALL dolt_branch('adds')", "CALL dolt_branch('edits')",
			"USE `db/adds`", "ALTER TABLE t ADD c INT", "USE `db/edits`", "UPDATE t SET a = 0",
			"USE `db/"+higher+"`", "UPDATE t SET b = 0", "USE db"))...)
	}
}
