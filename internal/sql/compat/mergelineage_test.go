package compat_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// rebuilt replaces an INT column by a copy.
func rebuilt(column string) []string {
	return steps("ALTER TABLE t ADD tmp INT AFTER "+column, "UPDATE t SET tmp = "+column, "ALTER TABLE t DROP "+column,
		"ALTER TABLE t RENAME COLUMN tmp TO "+column)
}

// copiedAside is rebuilt, but the old column makes way first.
func copiedAside(column string) []string {
	return steps("ALTER TABLE t RENAME COLUMN "+column+" TO old", "ALTER TABLE t ADD "+column+" INT AFTER old", "UPDATE t SET "+column+" = old",
		"ALTER TABLE t DROP old")
}

func reloaded(columns, rows string) []string {
	return steps("DROP TABLE t", "CREATE TABLE t ("+columns+")", "INSERT INTO t VALUES "+rows)
}

// checkByEachRoute also runs the steps of one on a third branch, and brings them from there.
func (f forked) checkByEachRoute(t *testing.T, server *compattest.Server, base ...string) {
	f.check(t, server, base...)
	base = slices.Concat(base, steps("CALL dolt_tag('fork')", "CALL dolt_branch('work')", "USE `db/work`", "CREATE TABLE own (id INT)"),
		f.one, steps("USE db"))
	for _, call := range []string{"dolt_merge('work')", "dolt_merge('--squash', 'work')", "dolt_cherry_pick('fork..work')"} {
		f.one = steps("CALL " + call)
		f.check(t, server, base...)
	}
}

var pairs = steps("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 10, 20), (2, 30, 40)")

func TestValuesFollowTheirColumnsThroughAnyMigration(t *testing.T) {
	server := compattest.Ours(t)
	const rows = "(1, 10, 20), (2, 30, 40)"
	rename := func(from, to string) []string { return steps("ALTER TABLE t RENAME COLUMN " + from + " TO " + to) }
	swap := slices.Concat(rename("a", "x"), rename("b", "a"), rename("x", "b"))
	for name, c := range map[string]struct {
		before, after []string
		flag          string
	}{
		"a reload after a swap":    {swap, reloaded("id INT PRIMARY KEY, b INT, a INT", rows), ""},
		"a reload after a new key": {rename("id", "k"), slices.Concat(reloaded("k INT PRIMARY KEY, a INT, b INT", rows), rename("k", "id")), ""},
		"a swap and a reload":      {nil, slices.Concat(swap, reloaded("id INT PRIMARY KEY, b INT, a INT", rows)), ""},
		"a rename and a reload":    {nil, slices.Concat(rename("a", "c"), reloaded("id INT PRIMARY KEY, c INT, b INT", rows)), ""},
		"a copy and a rename":      {nil, slices.Concat(rebuilt("a"), rename("a", "c")), "'--column=t.a=c'"},
		"a rename and a late copy": {nil, slices.Concat(rename("a", "c"), copiedAside("c")), "'--column=t.a=c'"},
		"a late copy and a swap":   {nil, slices.Concat(copiedAside("a"), swap), "'--column=t.a=b'"},
		"two copies":               {rebuilt("a"), slices.Concat(rebuilt("a"), rebuilt("b")), "'--column=t.a=a', '--column=t.b=b'"},
		"a copy that is swapped in": {nil, slices.Concat(rebuilt("a")[:2], rename("a", "old"), rename("tmp", "a"),
			steps("ALTER TABLE t DROP old")), "'--column=t.a=a'"},
	} {
		t.Run(name, func(t *testing.T) {
			forked{one: c.after, other: steps("REPLACE INTO t VALUES (2, 31, 40), (3, 50, 60)"), flag: c.flag, rows: "1,10,20; 2,31,40; 3,50,60"}.
				checkByEachRoute(t, server, slices.Concat(pairs, c.before)...)
		})
	}
}

func TestAPickedRowKeepsItsColumnsWhenEachSideRebuiltAnother(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, slices.Concat(pairs, steps("CALL dolt_branch('edit')"), rebuilt("a"), steps("USE `db/edit`"), rebuilt("b"),
		steps("INSERT INTO t VALUES (3, 4, 120)", "USE db"))...)
	assert.Contains(t, conn.Ask("CALL dolt_cherry_pick('edit')"), "'--column=t.a=a'")
	assert.Contains(t, conn.Ask("CALL dolt_cherry_pick('edit', '--column=t.a=a')"), "'--column=t.b=b'")
	conn.Must(t, "CALL dolt_cherry_pick('edit', '--column=t.a=a', '--column=t.b=b')")
	assert.Equal(t, "4,120", conn.Ask("SELECT a, b FROM t WHERE id = 3"))
}

func TestAColumnThatWasCopiedAsideAndCopiedAgainClashes(t *testing.T) {
	server := compattest.Ours(t)
	for _, again := range [][]string{
		slices.Concat(copiedAside("b"), copiedAside("a")), rebuilt("a"), steps("ALTER TABLE t RENAME COLUMN e TO old"),
	} {
		one := slices.Concat(steps("ALTER TABLE t ADD e INT"), copiedAside("a"), again, steps("ALTER TABLE t RENAME COLUMN a TO c"))
		forked{one: one, other: steps("INSERT INTO t VALUES (3, 50, NULL)"), clash: "'--column=t.a=c'"}.check(t, server, pairs...)
		conn := migratedAndEdited(t, server, pairs, one, newPair)
		assert.Regexp(t, `merge refused.*'--column=t\.(a=c|b=b)'`, conn.Ask("CALL dolt_merge('edit')"), again)
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--column=t.b=b')"), "'--column=t.a=c'", again)
		conn.Must(t, "CALL dolt_merge('edit', '--column=t.a=c', '--column=t.b=b')")
		assert.Equal(t, "50,60", conn.Ask("SELECT c, b FROM t WHERE id = 3"), again)
	}
}

func TestAColumnThatIsRetiredGivesNothingToItsNamesake(t *testing.T) {
	forked{
		one:   steps("ALTER TABLE t RENAME COLUMN b TO legacy", "ALTER TABLE t ADD b INT", "ALTER TABLE t DROP legacy"),
		other: steps("INSERT INTO t VALUES (3, 50, 60)"), clash: replaced,
	}.checkByEachRoute(t, compattest.Ours(t), pairs...)
}

func TestANewRowLosesNoValueToATableThatWasMadeAnewWithAnotherColumn(t *testing.T) {
	forked{
		one:   reloaded("id INT PRIMARY KEY, a INT, c INT", "(1, 10, 20), (2, 30, 40)"),
		other: steps("INSERT INTO t VALUES (3, 50, 60)"), clash: "may have put another in its place",
	}.check(t, compattest.Ours(t), pairs...)
}

func TestAColumnThatOnceHadADroppedOnesNameKeepsANewRowsValue(t *testing.T) {
	server := compattest.Ours(t)
	for _, away := range []string{"ALTER TABLE t RENAME COLUMN b TO c", "ALTER TABLE t RENAME COLUMN b TO a", "CALL dolt_revert('HEAD')"} {
		one := steps("ALTER TABLE t DROP b", "ALTER TABLE t RENAME COLUMN a TO b", away)
		forked{one: one, other: steps("INSERT INTO t VALUES (3, 50, 60)"), flag: bIsGone, rows: "1,10; 2,30; 3,50"}.checkByEachRoute(t, server, pairs...)
		forked{one: one, other: steps("INSERT INTO t VALUES (3, NULL, 60)"), clash: "may have put another in its place"}.check(t, server, pairs...)
	}
}

func TestATableThatBothSidesRenamedIsStillOneAfterARevertedRebuild(t *testing.T) {
	server := compattest.Ours(t)
	for _, rebuild := range [][]string{
		steps("CREATE TABLE fresh LIKE t", "ALTER TABLE fresh ADD c INT", "INSERT INTO fresh SELECT *, 0 FROM t",
			"RENAME TABLE t TO retired, fresh TO t", "DROP TABLE retired"),
		reloaded("id INT PRIMARY KEY, a INT, b INT", "(1, 10, 20), (2, 30, 41)"),
	} {
		const rename = "RENAME TABLE first TO t"
		forked{
			one:   slices.Concat(steps(rename), rebuild, steps(fmt.Sprintf("CALL dolt_revert('HEAD~%d..HEAD')", len(rebuild)))),
			other: steps("UPDATE first SET a = 11 WHERE id = 1", rename), rows: "1,11,20; 2,30,40",
		}.check(t, server, "CREATE TABLE first (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO first VALUES (1, 10, 20), (2, 30, 40)")
	}
}

func TestARevertBringsBackAColumnThatWasDroppedAfterARebuild(t *testing.T) {
	server := compattest.Ours(t)
	for _, amend := range []string{"DO 1", "CALL dolt_commit('--amend', '-m', 'back')"} {
		forked{
			one: steps("CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t", "DROP TABLE old",
				"ALTER TABLE t RENAME COLUMN b TO x", "ALTER TABLE t DROP x", "CALL dolt_revert('HEAD~6..HEAD')", amend,
				"ALTER TABLE t RENAME COLUMN b TO c"),
			other: steps("INSERT INTO t VALUES (3, 50, 60)"), rows: "1,10,20; 2,30,40; 3,50,60",
		}.checkByEachRoute(t, server, pairs...)
	}
}

func TestATableThatBothSidesRenamedMergesAgainstWhatItWas(t *testing.T) {
	server := compattest.Ours(t)
	const draft = "CREATE TABLE draft (id INT PRIMARY KEY, lanes INT)"
	base := steps(draft, "INSERT INTO draft VALUES (1, 2)", "RENAME TABLE draft TO t", draft, "INSERT INTO draft VALUES (1, 99), (2, 99)")
	for _, both := range [][]string{
		{"DROP TABLE t", "RENAME TABLE draft TO t"},
		{"DROP TABLE t", "RENAME TABLE draft TO t", draft},
		{"RENAME TABLE t TO old, draft TO t"},
		{"RENAME TABLE t TO x, draft TO t, x TO draft"},
	} {
		forked{
			one:   slices.Concat(both, steps("INSERT INTO t VALUES (3, 3)")),
			other: slices.Concat(both, steps("DELETE FROM t WHERE id = 2", "UPDATE t SET lanes = 2")), rows: "1,2; 3,3",
		}.checkByEachRoute(t, server, base...)
	}
}

func TestARowOfATableThatBothSidesBeganAnewIsNewThoughTheOldOneHadIt(t *testing.T) {
	forked{
		one:   slices.Concat(rotation, steps("INSERT INTO t VALUES (2, 30, 40)")),
		other: slices.Concat(rotation, steps("INSERT INTO t VALUES (3, 3, 3)")), rows: "2,30,40; 3,3,3",
	}.check(t, compattest.Ours(t), pairs...)
}

func TestATableStaysSetAsideByEachRoute(t *testing.T) {
	server := compattest.Ours(t)
	for _, then := range [][]string{nil, {"UPDATE old SET a = 0 WHERE id = 1"}} {
		forked{
			one:   slices.Concat(steps("RENAME TABLE t TO old", pairs[0], "INSERT INTO t VALUES (9, 9, 9)"), then),
			other: steps("DELETE FROM t WHERE id = 2"), clash: begunAnew,
		}.checkByEachRoute(t, server, pairs...)
	}
}

func TestOnlyTheFirstDefaultOfAnAddedColumnIsNoEdit(t *testing.T) {
	server := compattest.Ours(t)
	for _, add := range []string{"ADD c INT", "ADD c INT DEFAULT 3", "ADD c INT NOT NULL", "DROP b, ADD c INT"} {
		work := steps("ALTER TABLE t "+add, "UPDATE t SET c = 7 WHERE id = 1", "ALTER TABLE t ALTER c SET DEFAULT 7")
		forked{one: work, other: steps("DELETE FROM t WHERE id = 1"), clash: "one side deleted it"}.checkByEachRoute(t, server, pairs...)
	}
	forked{
		one:   steps("ALTER TABLE t ADD c INT", "UPDATE t SET c = 7 WHERE id = 1", "ALTER TABLE t ALTER c SET DEFAULT 7"),
		other: steps("DELETE FROM t WHERE id = 2", "REPLACE INTO t VALUES (1, 1, 1), (3, 3, 3)"), rows: "1,1,1,7; 3,3,3,7",
	}.checkByEachRoute(t, server, pairs...)
	forked{
		one:   steps("ALTER TABLE t DROP b", "ALTER TABLE t ADD b INT", "UPDATE t SET b = 20"),
		other: steps("DELETE FROM t WHERE id = 1"), clash: "one side deleted it",
	}.checkByEachRoute(t, server, pairs...)
}

func TestAFirstDefaultThatNoLongerSuitsItsColumnStopsNoMerge(t *testing.T) {
	server := compattest.Ours(t)
	for _, work := range [][]string{
		{"ALTER TABLE t ADD c VARCHAR(9) DEFAULT 'none'", "UPDATE t SET c = 7", "ALTER TABLE t MODIFY c INT"},
		{"ALTER TABLE t ADD c INT DEFAULT (b + 1)", "UPDATE t SET c = 7", "ALTER TABLE t MODIFY c INT", "ALTER TABLE t RENAME COLUMN b TO d"},
	} {
		forked{one: work, other: steps("UPDATE t SET a = 0"), rows: "1,0,20,7; 2,0,40,7"}.checkByEachRoute(t, server, pairs...)
	}
}

func TestAMigrationMergesWhetherOneSideRanItOrBoth(t *testing.T) {
	server := compattest.Ours(t)
	for _, key := range []string{"PRIMARY KEY", "NOT NULL UNIQUE"} {
		base := steps(fmt.Sprintf("CREATE TABLE t (id INT %s, kind ENUM('road', 'path'), km DECIMAL(4,1), name VARCHAR(9), x INT)", key),
			"INSERT INTO t VALUES (1, 'road', 1, 'a', 0), (2, 'road', 2, 'b', 0), (3, 'path', 3, 'c', 0)")
		for alter, rows := range map[string]string{
			"ADD lanes INT NOT NULL DEFAULT 2":          "1,path,1.5,z,0,2; 2,road,2.0,B,0,2",
			"ADD lanes INT FIRST":                       "NULL,1,path,1.5,z,0; NULL,2,road,2.0,B,0",
			"DROP x":                                    "1,path,1.5,z; 2,road,2.0,B",
			"MODIFY kind ENUM('ferry', 'path', 'road')": "1,path,1.5,z,0; 2,road,2.0,B,0",
			"MODIFY kind ENUM('path', 'road')":          "1,path,1.5,z,0; 2,road,2.0,B,0",
			"MODIFY km DECIMAL(12,2)":                   "1,path,1.50,z,0; 2,road,2.00,B,0",
			"MODIFY name TEXT":                          "1,path,1.5,z,0; 2,road,2.0,B,0",
			"MODIFY id BIGINT NOT NULL":                 "1,path,1.5,z,0; 2,road,2.0,B,0",
		} {
			edits := steps("UPDATE t SET kind = 'path', km = 1.5 WHERE id = 1", "UPDATE t SET name = 'B' WHERE id = 2", "DELETE FROM t WHERE id = 3")
			for _, other := range [][]string{edits, slices.Concat(edits, steps("ALTER TABLE t "+alter))} {
				forked{one: steps("ALTER TABLE t "+alter, "UPDATE t SET name = 'z' WHERE id = 1"), other: other, rows: rows}.check(t, server, base...)
			}
		}
	}
}

func TestATableThatBothSidesReloadedStaysEmptied(t *testing.T) {
	reload := append(reloaded("id INT PRIMARY KEY, a INT, b INT", "(1, 10, 20)"), "INSERT INTO t VALUES (2, 30, 40)")
	forked{one: slices.Concat(reload, steps("DELETE FROM t")), other: slices.Concat(reload, steps("INSERT INTO t VALUES (3, 3, 3)")), rows: "3,3,3"}.
		check(t, compattest.Ours(t), pairs...)
}

func TestEqualMigrationsMergeThoughTheOldRowsWouldFailThem(t *testing.T) {
	migration := steps("UPDATE t SET b = id", "ALTER TABLE t ADD c INT DEFAULT 1, MODIFY b INT NOT NULL UNIQUE, ADD CHECK (b < 9)")
	forked{
		one:   slices.Concat(migration, steps("UPDATE t SET a = 0 WHERE id = 1")),
		other: slices.Concat(migration, steps("UPDATE t SET c = 2 WHERE id = 2")), rows: "1,0,1,1; 2,30,2,2; 3,0,3,1; 4,0,4,1",
	}.check(t, compattest.Ours(t), slices.Concat(pairs, steps("INSERT INTO t VALUES (3, 0, NULL), (4, 0, 40)"))...)
}

func TestAForeignKeyKeepsItsColumnWhenTheOtherSideReloadedTheTable(t *testing.T) {
	server := compattest.Ours(t)
	for _, sides := range [][2]string{{"main", "edit"}, {"edit", "main"}} {
		conn := server.Fresh(t)
		conn.Must(t, "CREATE TABLE p (id INT PRIMARY KEY)", "INSERT INTO p VALUES (10), (20)",
			"CREATE TABLE t (id INT PRIMARY KEY, b INT, x INT, KEY i (b), KEY j (x))", "INSERT INTO t VALUES (1, 10, 20)",
			"ALTER TABLE t RENAME COLUMN b TO a", "ALTER TABLE t RENAME COLUMN x TO b", "CALL dolt_branch('edit')")
		conn.Must(t, reloaded("id INT PRIMARY KEY, a INT, b INT, KEY i (a), KEY j (b)", "(1, 10, 20)")...)
		conn.Must(t, "USE `db/edit`", "ALTER TABLE t ADD CONSTRAINT fk FOREIGN KEY (a) REFERENCES p (id)",
			"USE `db/"+sides[0]+"`", "CALL dolt_merge('"+sides[1]+"')", "INSERT INTO t VALUES (2, 10, 99)")
		assert.Contains(t, conn.Ask("INSERT INTO t VALUES (3, 99, 10)"), "error 1452")
	}
}
