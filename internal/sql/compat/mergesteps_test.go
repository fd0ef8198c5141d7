package compat_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// assertNoWinner is for a clash of main and edit that no side can win.
func assertNoWinner(t *testing.T, conn compattest.Conn, clash string) {
	for _, call := range []string{"dolt_merge('edit', '--ours')", "dolt_merge('edit', '--theirs')", "dolt_cherry_pick('fork..edit', '--theirs')"} {
		assert.Contains(t, conn.Ask("CALL "+call), clash, call)
	}
}

func TestNoValueSkipsATypeThatItsColumnWentThrough(t *testing.T) {
	server := compattest.Ours(t)
	for name, c := range map[string]struct {
		types             []string
		old, added, after string
	}{
		"members as numbers": {steps("ENUM('30', '50', '80')", "VARCHAR(3)", "INT"), "'80'", "'30'", "1,1,80; 2,2,30"},
		"a mended encoding":  {steps("VARCHAR(9) CHARACTER SET latin1", "BLOB", "TEXT CHARACTER SET utf8mb4"), "'Ã©'", "'Ã¼'", "1,1,é; 2,2,ü"},
		"there and back":     {steps("DOUBLE", "INT", "DOUBLE"), "2", "2.75", "1,1,2; 2,2,3"},
		"moved members":      {steps("ENUM('a', 'b')", "ENUM('b', 'a')", "INT"), "'a'", "'b'", "1,1,2; 2,2,1"},
	} {
		t.Run(name, func(t *testing.T) {
			base := steps("CREATE TABLE t (id INT PRIMARY KEY, a INT, b "+c.types[0]+")", "INSERT INTO t VALUES (1, 1, "+c.old+")")
			work, added := steps(alter("MODIFY b "+c.types[1]), alter("MODIFY b "+c.types[2])), "INSERT INTO t VALUES (2, 2, "+c.added+")"
			for _, write := range []string{added, "UPDATE t SET b = " + c.added} {
				forked{one: work, other: steps(write), clash: "run that migration on both sides"}.checkByEachRoute(t, server, base...)
			}
			forked{one: work, other: append(steps(added), work...), rows: c.after}.check(t, server, base...)
			conn := migratedAndEdited(t, server, base, work, "UPDATE t SET a = 5")
			was := conn.Ask("SELECT b FROM t")
			conn.Must(t, "CALL dolt_merge('edit')")
			assert.Equal(t, "5,"+was, conn.Ask("SELECT a, b FROM t"))
			conn = migratedAndEdited(t, server, slices.Concat(base, steps(added, "DELETE FROM t WHERE id = 2")), work)
			assert.Contains(t, conn.Ask("CALL dolt_revert('fork')"), "one side set b")
		})
	}
}

func TestNoStatementTakesAColumnThroughTwoTypes(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, pairs...)
	for _, clauses := range []string{"MODIFY b TEXT, MODIFY B INT", "MODIFY b TEXT, ADD KEY (a), CHANGE b c INT"} {
		assert.Contains(t, conn.Ask(alter(clauses)), "error 1054", clauses)
	}
	assert.Contains(t, conn.Ask(alter("CHANGE b c TEXT, MODIFY c INT")), "error 1235")
	conn.Must(t, alter("CHANGE b c TEXT, MODIFY a BIGINT"))
	assert.Equal(t, "10,20; 30,40", conn.Ask("SELECT a, c FROM t"))
}

func TestStepsThatKeepValuesNeedNoFlagHoweverManyTheyAre(t *testing.T) {
	modified := func(types ...string) (work []string) {
		for _, typ := range types {
			work = append(work, alter("MODIFY b "+typ))
		}
		return work
	}
	server := compattest.Ours(t)
	for _, work := range [][]string{
		modified("SMALLINT", "INT UNSIGNED", "BIGINT"),
		modified("VARCHAR(9)"),
		modified("BIGINT", "VARCHAR(9)", "TEXT"),
		modified("DECIMAL(12)", "DECIMAL(16)"),
		modified("MEDIUMINT", "DOUBLE"),
		append(modified("TEXT"), "CALL dolt_revert('HEAD')", alter("MODIFY b BIGINT")),
	} {
		forked{one: work, other: steps(newPair), rows: "1,10,20; 2,30,40; 3,50,60"}.checkByEachRoute(t, server, pairs...)
	}
	for _, c := range []struct {
		types       []string
		value, want string
	}{
		{steps("CHAR(3) CHARACTER SET latin1", "VARCHAR(9) CHARACTER SET latin1", "TEXT", "LONGTEXT"), "'é'", "é"},
		{steps("DATE", "DATETIME", "DATETIME(3)"), "'2020-01-02'", "2020-01-02 00:00:00.000"},
		{steps("DECIMAL(10, 2)", "DECIMAL(10, 4)", "DECIMAL(14, 4)"), "1.25", "1.2500"},
		{steps("TEXT", "LONGTEXT", "JSON"), "'[1]'", "[1]"},
	} {
		forked{one: modified(c.types[1:]...), other: steps("INSERT INTO t VALUES (1, " + c.value + ")"), rows: "1," + c.want}.
			checkByEachRoute(t, server, "CREATE TABLE t (id INT PRIMARY KEY, b "+c.types[0]+")")
	}
	for _, corrected := range []string{"DECIMAL(8, 3) NOT NULL DEFAULT 0", "DOUBLE NOT NULL"} {
		work := steps(alter("ADD c DECIMAL(8, 2) NOT NULL DEFAULT 0"), alter("MODIFY c "+corrected))
		for _, more := range [][]string{nil, work} {
			forked{one: work, other: append(steps("DELETE FROM t"), more...), rows: ""}.checkByEachRoute(t, server, pairs...)
		}
	}
}

func TestAStatedColumnTakesValuesExactlyAfterOtherTypes(t *testing.T) {
	server, work := compattest.Ours(t), steps(alter("MODIFY b DECIMAL(6, 1)"), alter("MODIFY b VARCHAR(3)"))
	base := steps(pairs[0], "INSERT INTO t VALUES (1, 1, 1), (2, 2, NULL)")
	forked{
		one: work, other: steps("UPDATE t SET b = 7 WHERE id = 2", newPair), flag: "'--column=t.b=b'", rows: "1,1,1.0; 2,2,7; 3,50,60",
	}.checkByEachRoute(t, server, base...)
	conn := migratedAndEdited(t, server, base, work, "INSERT INTO t VALUES (3, 3, 1234)")
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--column=t.b=b')"), "does not fit")
	conn = migratedAndEdited(t, server, steps("CREATE TABLE t (id INT PRIMARY KEY, b ENUM('30'))"),
		steps(alter("MODIFY b TEXT"), alter("MODIFY b INT")), "INSERT INTO t VALUES (1, '30')")
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--column=t.b=b')"), "does not hold every value")
}

func TestAStatedColumnTakesNoTextThatAMendedEncodingWouldHaveChanged(t *testing.T) {
	server, work := compattest.Ours(t), steps(alter("MODIFY b BLOB"), alter("MODIFY b TEXT CHARACTER SET utf8mb4"))
	base := steps("CREATE TABLE t (id INT PRIMARY KEY, a INT, b TEXT CHARACTER SET latin1)", "INSERT INTO t VALUES (1, 1, 'Ã©')")
	forked{one: work, other: steps("UPDATE t SET a = 2", "INSERT INTO t VALUES (2, 2, 'plain')"), flag: "'--column=t.b=b'", rows: "1,2,é; 2,2,plain"}.
		checkByEachRoute(t, server, base...)
	conn := migratedAndEdited(t, server, base, work, "INSERT INTO t VALUES (2, 2, 'Ã¼')")
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--column=t.b=b')"), "its bytes would be another text")
}

func TestADeleteIsNotLostWhenBothSidesLoadUnderOtherKeys(t *testing.T) {
	const columns = "id INT PRIMARY KEY, a INT, b INT"
	conn := migratedAndEdited(t, compattest.Ours(t), pairs, reloaded(columns, "(11, 10, 20), (12, 30, 40)"), reloaded(columns, "(11, 10, 20)")...)
	answer := conn.Ask("CALL dolt_merge('edit')")
	knownbug.Open(t, "two-reloads-lose-a-delete", "merge successful", func(t require.TestingT) { assert.Contains(t, answer, "merge refused") })
}

func TestAMergeKeepsTheInstantsOfARepeatedHour(t *testing.T) {
	const first, second = "'2025-10-26 00:30:00'", "'2025-10-26 01:30:00'" // both are 02:30 in Berlin
	server := compattest.Ours(t)
	merged := func(definition string, migration []string, writes ...string) string {
		base := steps("SET time_zone = '+00:00'", "CREATE TABLE t ("+definition+")", "INSERT INTO t VALUES (1, "+first+"), (2, "+second+")")
		conn := migratedAndEdited(t, server, base, migration, writes...)
		conn.Must(t, "SET time_zone = 'Europe/Berlin'", "CALL dolt_merge('edit')", "SET time_zone = '+00:00'")
		return conn.Ask("SELECT id, HOUR(seen) FROM t ORDER BY id")
	}
	wider, writes := alter("MODIFY seen TIMESTAMP(6) NOT NULL"), steps("UPDATE t SET seen = "+second, "INSERT INTO t VALUES (3, "+second+")")
	for _, more := range [][]string{nil, steps(wider), steps(alter("ADD KEY (seen)"))} {
		assert.Equal(t, "1,1; 2,1; 3,1", merged("id INT PRIMARY KEY, seen TIMESTAMP NOT NULL", steps(wider), slices.Concat(writes, more)...), more)
	}
	assert.Equal(t, "1,0", merged("id INT, seen TIMESTAMP PRIMARY KEY", steps(wider), "DELETE FROM t WHERE id = 2"))
	// The later time is the earlier on the wall.
	early, late := "UPDATE t SET seen = '2025-10-26 00:50:00'", "UPDATE t SET seen = '2025-10-26 01:10:00'"
	const stamped = "id INT PRIMARY KEY, seen TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP"
	assert.Equal(t, "1,1; 2,1", merged(stamped, steps(early), late))
	assert.Equal(t, "1,1; 2,1", merged(stamped, steps(late), early))
}

func TestNoEditIsLostInAColumnThatBothSidesAddedWithAnUnknownStart(t *testing.T) {
	server := compattest.Ours(t)
	const unknown, filled, cleared = "it is not known what that began with", "UPDATE t SET c = 5", "UPDATE t SET c = NULL WHERE id = 2"
	added := steps(alter("ADD c INT DEFAULT (FLOOR(RAND()) + 5)"))
	for _, more := range [][]string{nil, steps(alter("ADD KEY (a)"))} {
		edited := slices.Concat(added, steps(cleared), more)
		forked{one: added, other: edited, clash: unknown}.check(t, server, pairs...)
		forked{one: append(steps("DELETE FROM t WHERE id = 2"), added...), other: edited, clash: unknown}.check(t, server, pairs...)
		forked{one: added, other: slices.Concat(added, steps("UPDATE t SET a = id"), more), rows: "1,1,20,5; 2,2,40,5"}.check(t, server, pairs...)
		for winner, want := range map[string]string{"--ours": "2,7,40,5", "--theirs": "2,7,40,NULL"} {
			conn := migratedAndEdited(t, server, pairs, append(added[:1:1], "UPDATE t SET a = 7"), edited...)
			conn.Must(t, "CALL dolt_merge('edit', '"+winner+"')")
			assert.Equal(t, want, conn.Ask("SELECT * FROM t WHERE id = 2"))
		}
	}
	plain := steps(alter("ADD c INT DEFAULT 7"), filled, alter("ALTER c DROP DEFAULT"))
	forked{one: plain, other: steps(alter("ADD c INT DEFAULT 5"), plain[2], cleared), clash: unknown}.check(t, server, pairs...)

	enum := steps(alter("ADD c ENUM('old') NOT NULL"), alter("MODIFY c ENUM('new', 'old') NOT NULL"))
	forked{one: enum, other: append(enum[:2:2], "UPDATE t SET c = 'new' WHERE id = 2"), rows: "1,10,20,old; 2,30,40,new"}.check(t, server, pairs...)
	text := steps(alter("ADD c INT NOT NULL"), alter("MODIFY c VARCHAR(9) NOT NULL"))
	emptied := append(text[:2:2], "UPDATE t SET c = '' WHERE id = 2")
	forked{one: text, other: emptied, clash: "both sides changed c"}.check(t, server, pairs...)
	forked{one: emptied, other: steps("DELETE FROM t WHERE id = 2"), clash: "one side deleted it"}.checkByEachRoute(t, server, pairs...)
}

func TestADeleteClashesWithAnEditOfAColumnWhoseDefaultVaries(t *testing.T) {
	server := compattest.Ours(t)
	for _, key := range pairingKeys {
		for _, value := range []string{"NULL", "2"} {
			work := steps(alter("ADD c DOUBLE DEFAULT (RAND())"), "UPDATE t SET c = "+value+" WHERE id = 1")
			for _, more := range [][]string{nil, steps(alter("ADD KEY (a)"))} {
				forked{one: work, other: append(more, "DELETE FROM t WHERE id = 1"), clash: "the other changed c"}.check(t, server, pairsWith(key)...)
				forked{one: work, other: append(more, "DELETE FROM t WHERE id = 2"), rows: "1,10,20," + value}.check(t, server, pairsWith(key)...)
			}
		}
	}
}

func TestNoChangeCrossesAKeyThatWasReplaced(t *testing.T) {
	server := compattest.Ours(t)
	const refused = "dropped or replaced id"
	for key, replace := range map[string][]string{
		"PRIMARY KEY":     steps(alter("DROP PRIMARY KEY, DROP id, ADD PRIMARY KEY (n)")),
		"NOT NULL UNIQUE": steps(alter("DROP id"), alter("MODIFY n INT NOT NULL UNIQUE")),
	} {
		renumbered := func(value string) []string {
			return slices.Concat(steps(alter("ADD n INT FIRST"), "UPDATE t SET n = "+value), replace, steps(alter("RENAME COLUMN n TO id")))
		}
		base, edit := pairsWith(key), "UPDATE t SET a = 0 WHERE id = 2"
		for _, other := range [][]string{steps(edit), steps("DELETE FROM t WHERE id = 1"), append(renumbered("id + 1"), edit)} {
			forked{one: renumbered("id + 1"), other: other, clash: refused}.checkByEachRoute(t, server, base...)
		}
		assertNoWinner(t, migratedAndEdited(t, server, base, renumbered("id + 1"), edit), refused)
		forked{one: renumbered("id"), other: steps(edit), flag: "'--column=t.id=id'", rows: "1,10,20; 2,0,40"}.check(t, server, base...)
	}
}

func TestAReloadThatLacksAColumnDoesNotShowThatARowIsAsItWas(t *testing.T) {
	server := compattest.Ours(t)
	const refused, columns = "a table without b", "id INT PRIMARY KEY, a INT, c INT"
	base, edit := steps(pairs[0], "INSERT INTO t VALUES (1, 0, 20), (2, 0, 40)"), "UPDATE t SET a = 1 WHERE id = 1"
	for _, reload := range [][]string{reloaded(columns, "(1, 0, 40), (2, 0, 20)"), reloaded("id INT PRIMARY KEY, a INT", "(1, 0), (2, 0)")} {
		for _, change := range []string{edit, "DELETE FROM t WHERE id = 1"} {
			forked{one: reload, other: steps(change), clash: refused}.checkByEachRoute(t, server, base...)
			assertNoWinner(t, migratedAndEdited(t, server, base, reload, change), refused)
		}
	}
	forked{one: reloaded(columns, "(1, 0, 40), (2, 0, NULL)"), other: steps(edit), clash: refused}.
		check(t, server, pairs[0], "INSERT INTO t VALUES (1, 0, NULL), (2, 0, 40)")
	conn := migratedAndEdited(t, server, base, reloaded(columns, "(1, 0, 40), (2, 0, 20)"), edit)
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit', "+flagFromBToC+")"), anotherTable)
	forked{one: reloaded(columns, "(1, 0, 20), (2, 0, 40)"), other: steps(edit), flag: flagFromBToC, rows: "1,1,20; 2,0,40"}.check(t, server, base...)
}

func TestADeleteIsNotLostToAReloadUnderOtherKeys(t *testing.T) {
	forked{
		one: reloaded("id INT PRIMARY KEY, a INT, b INT", "(11, 10, 20), (12, 30, 40)"), other: steps("DELETE FROM t WHERE id = 1"),
		clash: "may have it under another key",
	}.checkByEachRoute(t, compattest.Ours(t), pairs...)
}

func TestAnEditIsNotLostToAnotherRowThatLooksLikeItsResult(t *testing.T) {
	forked{
		one: reloaded("id INT PRIMARY KEY, a INT, b INT", "(2, 10, 20), (1, 30, 40)"), other: steps("UPDATE t SET a = 30, b = 40"), clash: anotherTable,
	}.checkByEachRoute(t, compattest.Ours(t), pairs...)
}

// GDAL creates a table with its key and its shape, and adds the other columns one by one.
func TestAReloadMayAddItsColumnsBeforeItsRows(t *testing.T) {
	server := compattest.Ours(t)
	imported := func(rows string) []string {
		return steps("DROP TABLE t", "CREATE TABLE t (id INT NOT NULL UNIQUE)", alter("ADD a INT"), alter("ADD b INT"), "INSERT INTO t VALUES "+rows)
	}
	base, changes := pairsWith("NOT NULL UNIQUE"), steps("UPDATE t SET b = 21 WHERE id = 1", "DELETE FROM t WHERE id = 2", newPair)
	forked{one: imported("(1, 10, 20), (2, 30, 40)"), other: changes, rows: "1,10,21; 3,50,60"}.checkByEachRoute(t, server, base...)
	forked{one: imported("(2, 10, 20), (1, 30, 40)"), other: changes[:1], clash: anotherTable}.checkByEachRoute(t, server, base...)
	late := steps("DROP TABLE t", "CREATE TABLE t (id INT NOT NULL UNIQUE, a INT)", "INSERT INTO t VALUES (1, 10)", "DELETE FROM t", alter("ADD b INT"))
	forked{one: late, other: steps(newPair), clash: "'--column=t.b=b'"}.check(t, server, base...)
}

func TestAMergedRowGetsAFormulaOfTheColumnsThatItReadsNow(t *testing.T) {
	server := compattest.Ours(t)
	base := steps("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, f INT AS (a + 1) STORED, UNIQUE (f))", "INSERT INTO t (id, a, b) VALUES (1, 10, 20)")
	work := steps(alter("RENAME COLUMN a TO x"), alter("RENAME COLUMN b TO a"), alter("MODIFY f INT AS (a + 1) STORED"))
	for _, more := range [][]string{nil, steps(alter("ADD KEY (b)"))} {
		forked{one: work, other: append(steps("INSERT INTO t (id, a, b) VALUES (2, 30, 40)", "UPDATE t SET b = 5 WHERE id = 1"), more...),
			rows: "1,10,5,6; 2,30,40,41"}.check(t, server, base...)
	}
	forked{one: work, other: steps("INSERT INTO t (id, a, b) VALUES (2, 30, 20)"), clash: "duplicate unique key"}.check(t, server, base...)
	forked{
		one:   steps(work[0], work[1], alter("MODIFY f CHAR(9) AS (LOWER(a)) STORED")),
		other: steps("INSERT INTO t (id, a, b) VALUES (2, 'Roma', 'Rome')"), rows: "2,Roma,Rome,rome",
	}.checkByEachRoute(t, server, "CREATE TABLE t (id INT PRIMARY KEY, a CHAR(9), b CHAR(9), f CHAR(9) AS (LOWER(a)) STORED)")
	conn := migratedAndEdited(t, server, base, steps(alter("ADD c INT")), "INSERT INTO t (id, a, b) VALUES (2, 30, 40)")
	conn.Must(t, "CALL dolt_merge('edit', '--column=t.a=b', '--column=t.b=a')")
	assert.Equal(t, "40,41", conn.Ask("SELECT a, f FROM t WHERE id = 2"))
}

func TestARowIsCheckedBesideAColumnThatWasAddedAgain(t *testing.T) {
	added := steps(alter("ADD seats INT NOT NULL DEFAULT 20"), alter("ADD CONSTRAINT fits CHECK (booked <= seats)"))
	forked{
		one: append(steps(alter("DROP CHECK fits"), alter("DROP seats")), added...), other: steps("UPDATE t SET booked = 50"), clash: "Check constraint",
	}.checkByEachRoute(t, compattest.Ours(t), "CREATE TABLE t (id INT PRIMARY KEY, booked INT)", added[0], added[1], "INSERT INTO t VALUES (1, 0, 60)")
}

func TestASquashTellsOfAColumnThatWasAddedAgainBesideOurMigration(t *testing.T) {
	for _, how := range []string{"--no-ff", "--squash"} {
		conn := migratedAndEdited(t, compattest.Ours(t), append(pairs[:2:2], "CALL dolt_branch('old')", "INSERT INTO `db/old`.t VALUES (3, 50, 60)"),
			steps(alter("ADD KEY (a)")), dropB, alter("ADD b INT"))
		conn.Must(t, "CALL dolt_merge('edit', '"+how+"', "+bIsGone+")")
		assert.Contains(t, conn.Ask("CALL dolt_merge('old')"), "'--column=t.b=b'", how)
	}
}
