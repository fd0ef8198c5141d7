package compat_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const (
	dropNote   = "ALTER TABLE t DROP note"
	addNote    = "ALTER TABLE t ADD note VARCHAR(20)"
	addMemo    = "ALTER TABLE t ADD memo VARCHAR(20)"
	renameMemo = "ALTER TABLE t RENAME COLUMN memo TO note"
	editNote   = "UPDATE t SET note = 'old column' WHERE id = 1"
	replaced   = "the other dropped that column and added one of the same name"
)

// forked is a history of two branches. Either their merge has a clash, or it gives the rows.
type forked struct {
	// The steps run in this order. The last are again on the branch of one.
	one, other, last []string
	clash, rows      string
	// flag, if set, has those with which the merge must give the rows. Without them it must clash, and name the first.
	flag string
}

// check merges the branches in both directions.
func (f forked) check(t *testing.T, server *compattest.Server, base ...string) {
	// Equal steps within one millisecond would otherwise be the very same commits.
	f.one = slices.Concat(steps("CREATE TABLE apart (id INT)"), f.one)
	for _, use := range [][2]string{{"USE db", "USE `db/edit`"}, {"USE `db/edit`", "USE db"}} {
		conn, sides := server.Fresh(t), slices.Concat(use[:1], f.one, use[1:], f.other, use[:1], f.last)
		conn.Must(t, slices.Concat(base, steps("CALL dolt_branch('edit')"), sides, steps("USE db"))...)
		clashing := conn.Ask("SELECT COUNT(*) FROM dolt_preview_merge_conflicts_summary('main', 'edit')")
		if answer := conn.Ask("CALL dolt_merge('edit')"); f.flag != "" {
			first, _, _ := strings.Cut(f.flag, ", ")
			assert.Contains(t, answer, first, sides)
			assert.Equal(t, "1", clashing, sides)
			conn.Must(t, "CALL dolt_merge('edit', "+f.flag+")")
			assert.Equal(t, f.rows, conn.Ask("SELECT * FROM t ORDER BY id"), sides)
		} else if f.clash != "" {
			assert.Contains(t, answer, f.clash, sides)
			assert.Equal(t, "1", clashing, sides)
		} else {
			assert.Contains(t, answer, "merge successful", sides)
			assert.Equal(t, "0", clashing, sides)
			assert.Equal(t, f.rows, conn.Ask("SELECT * FROM t ORDER BY id"), sides)
		}
	}
}

func steps(statements ...string) []string { return statements }

var notes = steps("CREATE TABLE t (id INT PRIMARY KEY, lanes INT, note VARCHAR(20))",
	"INSERT INTO t VALUES (1, 1, NULL), (2, 1, NULL)")

func TestAColumnThatIsAddedAgainGetsNoEditOfTheOldOne(t *testing.T) {
	server := compattest.Ours(t)
	for _, again := range [][]string{
		{dropNote, addNote},
		{"ALTER TABLE t DROP note, ADD note VARCHAR(20)"},
		{"ALTER TABLE t DROP note, ADD note VARCHAR(20)", "ALTER TABLE t DROP note, ADD note VARCHAR(20)"},
		{dropNote, "ALTER TABLE t ADD note VARCHAR(30)"},
		{dropNote, addMemo, renameMemo},
		{addMemo, dropNote, renameMemo, dropNote, addMemo, renameMemo},
		{"RENAME TABLE t TO aside", "ALTER TABLE aside DROP note", "RENAME TABLE aside TO t", addNote},
		{dropNote, "CALL dolt_commit('-am', 'drop')", addNote, "CALL dolt_commit('-am', 'add')"},
		{dropNote, addNote, dropNote, "CALL dolt_revert('HEAD')"},
		{dropNote, addNote, "UPDATE t SET lanes = 5", "CALL dolt_revert('HEAD')"},
	} {
		for _, f := range []forked{
			{other: steps(editNote), clash: replaced},
			{other: steps("INSERT INTO t VALUES (3, 1, 'old column')"), clash: replaced},
			{
				other: steps("UPDATE t SET lanes = 2", "DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (3, 3, NULL)"),
				rows:  "1,2,NULL; 3,3,NULL",
			},
		} {
			f.one = again
			f.check(t, server, notes...)
		}
	}
	for _, f := range []forked{
		{one: steps(dropNote, addNote, "UPDATE t SET lanes = 2"), other: steps(editNote), clash: replaced},
		{one: steps(dropNote, addNote), other: steps(editNote, "CREATE INDEX k ON t (note)"), clash: "changed its schema"},
		{
			one:   steps(dropNote, addNote, "UPDATE t SET note = 'new'"),
			other: steps("UPDATE t SET lanes = 2"), rows: "1,2,new; 2,2,new",
		},
	} {
		f.check(t, server, notes...)
	}
}

func TestAColumnThatASquashAddsAgainGetsNoEditOfTheOldOne(t *testing.T) {
	server := compattest.Ours(t)
	const squash, onEdit, onMain = "CALL dolt_merge('--squash', 'work', '-m', 'Migrate')", "USE `db/edit`", "USE db"
	for _, fold := range [][]string{
		{squash},
		{squash, "CALL dolt_commit('--amend', '-m', 'Renamed')"},
		{"CALL dolt_cherry_pick('main..work')"},
		{"CALL dolt_branch('stage')", "USE `db/stage`", squash, onMain, "CALL dolt_cherry_pick('stage', '-m', 'Again')"},
		{"CALL dolt_branch('stage')", "USE `db/stage`", squash, onMain, "CALL dolt_merge('--squash', 'stage')"},
	} {
		for _, work := range [][]string{
			{dropNote, addNote, "UPDATE t SET lanes = 2 WHERE id = 2"},
			{dropNote, addNote, "CREATE TABLE u (id INT)"},
			{"RENAME TABLE t TO aside", "ALTER TABLE aside DROP note", "RENAME TABLE aside TO t", addNote, "DELETE FROM t WHERE id = 2"},
		} {
			conn := server.Fresh(t)
			history := slices.Concat(steps("CALL dolt_branch('edit')", "CALL dolt_checkout('-b', 'work')"), work,
				steps("CALL dolt_checkout('main')"), fold, steps(onEdit, "UPDATE t SET lanes = 3 WHERE id = 1", onMain,
					"CALL dolt_merge('edit')", onEdit, editNote, onMain))
			conn.Must(t, slices.Concat(notes, history)...)
			assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), replaced, history)
		}
	}
}

func TestASquashNamesOnlyADropThatStillCounts(t *testing.T) {
	server := compattest.Ours(t)
	const squash, fill = "CALL dolt_merge('--squash', 'work', '-m', 'Migrate')", "UPDATE t SET lanes = 2 WHERE id = 2"
	const named = "Migrate\n\nDropped and added again: column \"note\" of table \"t\""
	for _, c := range []struct {
		work, after []string
		message     string
	}{
		{work: steps(fill), message: "Migrate"},
		{work: steps(dropNote, "CALL dolt_revert('HEAD')", fill), message: "Migrate"},
		{work: steps(addMemo, "ALTER TABLE t DROP memo", addMemo), message: "Migrate\n\nAdded and dropped: column \"memo\" of table \"t\""},
		{work: steps(dropNote, addNote, fill), after: steps("CALL dolt_revert('HEAD')"), message: named},
	} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')", "CALL dolt_checkout('-b', 'work')"), c.work,
			steps("CALL dolt_checkout('main')", squash))...)
		assert.Equal(t, c.message, conn.Ask("SELECT message FROM dolt_log LIMIT 1"), c.work)
		conn.Must(t, slices.Concat(c.after, steps("USE `db/edit`", editNote, "USE db", "CALL dolt_merge('edit')"))...)
		assert.Equal(t, "old column", conn.Ask("SELECT note FROM t WHERE id = 1"), c.work)
	}
}

func TestABranchThatIsMergedAfterItsSquashLosesNoValue(t *testing.T) {
	server := compattest.Ours(t)
	const fill, other, revert = "UPDATE t SET note = 'new'", "UPDATE t SET lanes = 2", "CALL dolt_revert('HEAD~1')"
	for _, c := range []struct {
		work, after []string
		want        string
	}{
		{after: steps(other, revert), want: "NULL; NULL"},
		{work: steps(fill), after: steps(other, revert), want: "new; new"},
		{work: steps(fill), after: steps("UPDATE t SET note = NULL WHERE id = 1"), want: "refused"},
	} {
		for _, merge := range []string{"CALL dolt_merge('work')", "CALL dolt_merge('--squash', 'work')"} {
			conn := server.Fresh(t)
			conn.Must(t, slices.Concat(notes, steps("UPDATE t SET note = 'old'", "CALL dolt_branch('work')", "USE `db/work`",
				dropNote, addNote), c.work, steps("USE db", "CALL dolt_merge('--squash', 'work')"), c.after)...)
			answer := conn.Ask(merge)
			if strings.Contains(answer, "merge successful") {
				answer = conn.Ask("SELECT note FROM t ORDER BY id")
			}
			assert.Contains(t, answer, c.want, c)
		}
	}
}

func TestARevertOfASquashBringsTheOldColumnBack(t *testing.T) {
	server := compattest.Ours(t)
	for reverts, want := range map[int]string{1: "merge successful", 2: replaced, 3: "merge successful"} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(notes, steps("UPDATE t SET note = 'old' WHERE id = 2", "CALL dolt_branch('edit')",
			"CALL dolt_branch('work')", "USE `db/edit`", editNote, "USE `db/work`", dropNote, addNote, "USE db",
			"CALL dolt_merge('--squash', 'work')"),
			slices.Repeat(steps("UPDATE t SET lanes = lanes + 1", "CALL dolt_revert('HEAD~1')"), reverts))...)
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), want, reverts)
	}
}

func TestAColumnThatBothSidesHaveAlikeTakesEdits(t *testing.T) {
	server := compattest.Ours(t)
	for _, f := range []forked{
		{one: steps(dropNote, addNote), other: steps(dropNote, addNote, editNote)},
		{one: steps(dropNote, addNote, "CALL dolt_revert('HEAD', 'HEAD~1')"), other: steps(editNote)},
		{one: steps(dropNote, "CALL dolt_revert('HEAD')"), other: steps(editNote)},
		{one: steps("ALTER TABLE t ADD x INT", "ALTER TABLE t DROP x"), other: steps(editNote)},
		{one: steps("CREATE TABLE u LIKE t", "ALTER TABLE u DROP note"), other: steps(editNote)},
	} {
		f.rows = "1,1,old column; 2,1,NULL"
		f.check(t, server, notes...)
	}
	forked{
		one: steps(addMemo, "UPDATE t SET memo = note", dropNote, renameMemo), other: steps(editNote),
		flag: "'--column=t.note=note'", rows: "1,1,old column; 2,1,a",
	}.check(t, server, slices.Concat(notes, steps("UPDATE t SET note = 'a' WHERE id = 2"))...)
	// The branch that is merged in lacks the column only because it is older.
	forked{
		one: steps("CALL dolt_merge('old')"), other: steps("UPDATE t SET note = 'kept'"), rows: "1,2,kept",
	}.check(t, server, "CREATE TABLE t (id INT PRIMARY KEY, lanes INT)", "INSERT INTO t VALUES (1, 1)",
		"CALL dolt_branch('old')", "UPDATE `db/old`.t SET lanes = 2", addNote)
}

func TestOnlyADropThatStillCountsMakesAColumnAnother(t *testing.T) {
	server := compattest.Ours(t)
	filled := slices.Concat(notes, steps("UPDATE t SET note = 'a'", "CALL dolt_commit('-am', 'filled')"))
	forked{
		one:   steps(dropNote, addNote, "CALL dolt_commit('-am', 'migration')", "CALL dolt_revert('HEAD')"),
		other: steps(editNote), rows: "1,1,old column; 2,1,a",
	}.check(t, server, filled...)
	forked{
		one: steps("ALTER TABLE archive DROP note"), other: steps(editNote), rows: "1,1,old column; 2,1,NULL",
	}.check(t, server, slices.Concat(notes[:1], steps("RENAME TABLE t TO archive"), notes)...)
}

func TestAColumnThatBothSidesAddedAgainKeepsWhatEachFilledIn(t *testing.T) {
	server := compattest.Ours(t)
	const gone = "'--column=t.note='"
	again := func(fill ...string) []string { return slices.Concat(steps(dropNote, addNote), fill) }
	for _, f := range []forked{
		{one: again("UPDATE t SET note = 'a'"), other: again(), flag: gone, rows: "1,1,a; 2,1,a"},
		{one: again("UPDATE t SET note = 'a' WHERE id = 1"), other: again("UPDATE t SET note = 'b' WHERE id = 2"), flag: gone, rows: "1,1,a; 2,1,b"},
		{one: again("UPDATE t SET note = 'a'"), other: again("UPDATE t SET note = 'b'"), clash: "both sides changed note"},
	} {
		f.check(t, server, slices.Concat(notes, steps("UPDATE t SET note = 'a'"))...)
	}
}

func TestAColumnThatBothSidesAddedAgainStartsFromItsNewDefault(t *testing.T) {
	server := compattest.Ours(t)
	for _, d := range []struct{ was, is, oldDefault, newDefault string }{
		{"INT DEFAULT 0", "INT DEFAULT 5", "0", "5"},
		{"INT", "INT DEFAULT 5", "NULL", "5"},
		{"INT NOT NULL", "INT", "0", "NULL"},
		{"INT", "INT NOT NULL", "1", "0"},
		{"INT DEFAULT 0", "INT DEFAULT 5, ADD more INT", "0,NULL", "5,NULL"},
	} {
		again := func(write string) []string { return steps("ALTER TABLE t DROP d", "ALTER TABLE t ADD d "+d.is, write) }
		written, _, _ := strings.Cut(d.oldDefault, ",")
		for _, f := range []forked{
			{one: again("UPDATE t SET d = " + written + " WHERE id = 1"), rows: "1,1," + d.oldDefault + "; 2,2," + d.newDefault},
			{one: again("DELETE FROM t WHERE id = 1"), rows: "2,2," + d.newDefault},
		} {
			f.other, f.flag = again("UPDATE t SET n = 2 WHERE id = 2"), "'--column=t.d='"
			f.check(t, server, "CREATE TABLE t (id INT PRIMARY KEY, n INT, d "+d.was+")",
				"INSERT IGNORE INTO t VALUES (1, 1, 3), (2, 1, NULL)")
		}
	}
}

func TestAnEditIsPickedIntoAColumnThatCameTheSameWay(t *testing.T) {
	server := compattest.Ours(t)
	const onEdit, onMain, pick = "USE `db/edit`", "USE db", "CALL dolt_cherry_pick('edit')"
	for _, history := range [][]string{
		{onEdit, dropNote, addNote, "UPDATE t SET note = 'a'", onMain, "CALL dolt_merge('--squash', 'edit')"},
		{onEdit, dropNote, onMain, pick, onEdit, addNote, onMain, pick},
	} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')", "CREATE TABLE apart (id INT)"), history,
			steps(onEdit, editNote, onMain, pick))...)
		assert.Equal(t, "old column", conn.Ask("SELECT note FROM t WHERE id = 1"), history)
	}
}

func TestAWinnerSettlesAnEditOfAColumnThatWasAddedAgain(t *testing.T) {
	server := compattest.Ours(t)
	for winner, want := range map[string]string{"'--ours'": "NULL", "'--theirs', '--column=t.note=note'": "old column"} {
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')", dropNote, addNote, "USE `db/edit`", editNote, "USE db"))...)
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--theirs')"), replaced)
		conn.Must(t, fmt.Sprintf("CALL dolt_merge('edit', %s)", winner))
		assert.Equal(t, want, conn.Ask("SELECT note FROM t WHERE id = 1"))
	}
}

func TestAPickedEditStaysOutOfAColumnThatWasAddedAgain(t *testing.T) {
	server := compattest.Ours(t)
	const pick, onEdit, onMain = "CALL dolt_cherry_pick('edit')", "USE `db/edit`", "USE db"
	for _, history := range [][]string{
		{dropNote, addNote, onEdit, editNote, onMain, pick},
		{editNote, "UPDATE t SET note = NULL", "CALL dolt_tag('cleared')", dropNote, addNote, "CALL dolt_revert('cleared')"},
	} {
		conn, last := server.Fresh(t), len(history)-1
		conn.Must(t, slices.Concat(notes, steps("CALL dolt_branch('edit')"), history[:last])...)
		assert.Contains(t, conn.Ask(history[last]), replaced, history)
	}
}

func TestEqualRowsWithKeysFromTwoCountersAreNotTakenForOne(t *testing.T) {
	server := compattest.Ours(t)
	const (
		away, back = "RENAME TABLE t TO aside", "RENAME TABLE aside TO t"
		// These are the keys that two transactions at once would generate.
		intoT, intoAside = "INSERT INTO t VALUES (2, 1)", "INSERT INTO aside VALUES (2, 1)"
		givenKey         = "INSERT INTO t VALUES (9, 1)"
		twice            = "may have generated its key"
	)
	for _, f := range []forked{
		{one: steps(away, intoAside), other: steps(intoT), last: steps(back), clash: twice},
		{one: steps(away, intoAside), other: steps(intoT, givenKey), last: steps(back), clash: twice},
		{one: steps(away, intoAside), other: steps(intoT, away), clash: twice},
		{one: steps(away, back, givenKey), other: steps(givenKey), rows: "1,1; 9,1"},
		{one: steps(away, intoAside, back), other: steps(givenKey), rows: "1,1; 2,1; 9,1"},
	} {
		f.check(t, server, "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, lanes INT)", "INSERT INTO t VALUES (1, 1)")
	}
}
