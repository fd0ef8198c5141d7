package compat_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const (
	unplaced = "may have put another in its place"
	bIsGone  = "'--column=t.b='"
	newPair  = "INSERT INTO t VALUES (3, 50, 60)"
)

var bMovedToC = steps("ALTER TABLE t ADD c INT", "UPDATE t SET c = b", "ALTER TABLE t DROP b")

func TestAValueInALostColumnClashes(t *testing.T) {
	server := compattest.Ours(t)
	for _, key := range []string{"PRIMARY KEY", "NOT NULL UNIQUE"} {
		base := steps("CREATE TABLE t (id INT "+key+", a INT, b INT)", pairs[1])
		for _, work := range [][]string{bMovedToC, reloaded("id INT "+key+", a INT, c INT", "(1, 10, 20), (2, 30, 40)")} {
			forked{one: work, other: steps(newPair), clash: unplaced + " (give '--column=t.b=c' if"}.checkByEachRoute(t, server, base...)
			forked{one: work, other: steps("INSERT INTO t VALUES (3, 50, NULL)"), rows: "1,10,20; 2,30,40; 3,50,NULL"}.check(t, server, base...)
		}
		forked{one: bMovedToC[2:], other: steps(newPair), flag: bIsGone, rows: "1,10; 2,30; 3,50"}.check(t, server, base...)
		forked{one: bMovedToC[2:], other: steps("INSERT INTO t VALUES (3, 50, NULL)", "UPDATE t SET a = 1 WHERE id = 1", "DELETE FROM t WHERE id = 2"),
			rows: "1,1; 3,50"}.checkByEachRoute(t, server, base...)
	}
	// The column that is gained may have the name of another that is lost.
	forked{
		one:   slices.Concat(steps("ALTER TABLE t DROP a"), bMovedToC, steps("ALTER TABLE t RENAME COLUMN c TO a")),
		other: steps("INSERT INTO t VALUES (3, NULL, 60)"), clash: "'--column=t.b=a'",
	}.checkByEachRoute(t, server, pairs...)
}

func TestANewRowLosesNoValueToTheRevertOfARebuildWithAnotherName(t *testing.T) {
	forked{one: steps("CALL dolt_revert('before..HEAD')"), other: steps(newPair), clash: "'--column=t.c=b'"}.check(t, compattest.Ours(t),
		slices.Concat(pairs, steps("CALL dolt_tag('before')"), reloaded("id INT PRIMARY KEY, a INT, c INT", "(1, 10, 20), (2, 30, 40)"))...)
}

func TestAValueClashesInAColumnThatAnInexactCopyReplaced(t *testing.T) {
	server := compattest.Ours(t)
	scaled := slices.Replace(rebuilt("b"), 1, 2, "UPDATE t SET tmp = b * 100")
	for _, work := range [][]string{scaled, slices.Concat(scaled, rebuilt("b")), slices.Concat(rebuilt("b"), scaled)} {
		for _, write := range []string{newPair, "UPDATE t SET b = 21 WHERE id = 1"} {
			forked{one: work, other: steps(write), clash: "'--column=t.b=b'"}.checkByEachRoute(t, server, pairs...)
		}
		forked{one: work, other: steps("UPDATE t SET a = 11 WHERE id = 1"), rows: "1,11,2000; 2,30,4000"}.checkByEachRoute(t, server, pairs...)
	}
	forked{one: scaled, other: append(slices.Clone(scaled), newPair), rows: "1,10,2000; 2,30,4000; 3,50,60"}.check(t, server, pairs...)
	forked{one: steps(addMemo, dropNote, renameMemo), other: steps(editNote), clash: replaced}.checkByEachRoute(t, server, notes...)
}

func TestTwoCopiesThroughOneScratchNameCrossNoColumns(t *testing.T) {
	forked{one: slices.Concat(copiedAside("a"), copiedAside("b")), other: steps(newPair), clash: "--column=t.a="}.
		checkByEachRoute(t, compattest.Ours(t), pairs[0], "INSERT INTO t VALUES (1, NULL, 20)")
}

func TestAColumnThatARevertBringsBackIsNotItsNamesake(t *testing.T) {
	swappedIn := func(change string) []string {
		return steps("CREATE TABLE ghost LIKE t", change, "INSERT INTO ghost SELECT * FROM t", "RENAME TABLE t TO retired, ghost TO t", "DROP TABLE retired")
	}
	forked{
		one:   slices.Concat(steps("ALTER TABLE t RENAME COLUMN grade TO code", "CALL dolt_revert('before..HEAD')"), swappedIn("DO 1")),
		other: steps("INSERT INTO t VALUES (2, NULL, 3)"), clash: "--column=t.grade=",
	}.check(t, compattest.Ours(t), slices.Concat(steps("CREATE TABLE t (id INT PRIMARY KEY, code INT)", "INSERT INTO t VALUES (1, 101)",
		"CALL dolt_tag('before')", "ALTER TABLE t ADD grade INT"), swappedIn("ALTER TABLE ghost RENAME COLUMN code TO ref"))...)
}

// migratedAndEdited gives main a migration, and the branch edit some writes.
func migratedAndEdited(t *testing.T, server *compattest.Server, base, migration []string, writes ...string) compattest.Conn {
	conn := server.Fresh(t)
	conn.Must(t, slices.Concat(base, steps("CALL dolt_branch('edit')", "CALL dolt_tag('fork')"), migration, steps("USE `db/edit`"), writes,
		steps("USE db"))...)
	return conn
}

func TestAStatedPairingCarriesValuesByEachKindOfMerge(t *testing.T) {
	server := compattest.Ours(t)
	const flag = ", '--column=T.B=C')"
	for _, key := range []string{"PRIMARY KEY", "NOT NULL UNIQUE", ""} {
		base := steps("CREATE TABLE t (id INT "+key+", a INT, b INT)", pairs[1], "INSERT INTO t VALUES (4, 4, 4)")
		writes := steps(newPair, "UPDATE t SET b = 21 WHERE id = 1", "DELETE FROM t WHERE id = 4")
		for _, way := range [][2]string{
			{"USE db", "CALL dolt_merge('edit'"},
			{"USE db", "CALL dolt_merge('edit', '--squash'"},
			{"USE db", "CALL dolt_cherry_pick('fork..edit'"},
			{"USE `db/edit`", "CALL dolt_merge('main'"},
			{"USE `db/edit`", "CALL dolt_cherry_pick('fork..main'"},
		} {
			conn := migratedAndEdited(t, server, base, bMovedToC, writes...)
			conn.Must(t, way[0])
			assert.Contains(t, conn.Ask(way[1]+")"), "'--column=t.b=c'", key, way)
			conn.Must(t, way[1]+flag)
			assert.Equal(t, "1,10,21; 2,30,40; 3,50,60", conn.Ask("SELECT id, a, c FROM t ORDER BY id"), key, way)
		}
		conn := server.Fresh(t)
		conn.Must(t, slices.Concat(base, bMovedToC, steps(newPair, "UPDATE t SET c = 21 WHERE id = 1"))...)
		assert.Contains(t, conn.Ask("CALL dolt_revert('HEAD~5..HEAD~2')"), "'--column=t.c=b'", key)
		conn.Must(t, "CALL dolt_revert('HEAD~5..HEAD~2', '--column=t.c=b')")
		assert.Equal(t, "1,10,21; 2,30,40; 3,50,60; 4,4,4", conn.Ask("SELECT id, a, b FROM t ORDER BY id"), key)
	}
}

func TestAStatedPairingOutranksTheGuess(t *testing.T) {
	server := compattest.Ours(t)
	again := steps("ALTER TABLE t DROP b", "ALTER TABLE t ADD b INT")
	for _, c := range []struct {
		migration     []string
		flags, answer string
	}{
		{bMovedToC, "'--column=t.b='", "3,50,NULL"},
		{bMovedToC, "'--theirs'", "'--column=t.b=c'"},
		{bMovedToC, "'--theirs', '--column=t.b='", "3,50,NULL"},
		{bMovedToC[2:], "'--theirs'", "3,50"},
		{again, "'--column=t.b=b'", "3,50,60"},
		{again, "'--column=t.b='", "3,50,NULL"},
		{again, "'--column=t.a=b', '--column=t.b=a'", "3,60,50"},
		{bMovedToC, "'--column=t.a=a'", "one side set b"},
		{bMovedToC[2:], "'--column=t.b=a'", "one side set a"},
		{bMovedToC[2:], "'--column=t.b=a', '--column=t.a='", "3,60"},
	} {
		conn := migratedAndEdited(t, server, pairs, c.migration, newPair)
		if answer := conn.Ask("CALL dolt_merge('edit', " + c.flags + ")"); strings.HasPrefix(answer, "error") {
			assert.Contains(t, answer, c.answer, c)
		} else {
			assert.Equal(t, c.answer, conn.Ask("SELECT * FROM t WHERE id = 3"), c)
		}
	}
	conn := migratedAndEdited(t, server, pairs, bMovedToC, "UPDATE t SET b = 21 WHERE id = 1")
	assert.Contains(t, conn.Ask("CALL dolt_merge('edit', '--column=t.b=')"), "one side changed b and the other dropped that column")

	conn = migratedAndEdited(t, server, pairs, slices.Concat(steps("UPDATE t SET b = 41 WHERE id = 2"), bMovedToC),
		slices.Concat(bMovedToC, steps("UPDATE t SET c = 21 WHERE id = 1"))...)
	conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=c')")
	assert.Equal(t, "1,10,21; 2,30,41", conn.Ask("SELECT * FROM t"), "both sides ran the migration")
}

func TestAForeignKeyFollowsAStatedPairing(t *testing.T) {
	base := steps("CREATE TABLE p (id INT PRIMARY KEY)", "INSERT INTO p VALUES (20), (40), (60)", pairs[0], pairs[1], "ALTER TABLE t ADD KEY (b)")
	conn := migratedAndEdited(t, compattest.Ours(t), base, append(slices.Clone(bMovedToC), "ALTER TABLE t ADD KEY (c)"),
		newPair, "ALTER TABLE t ADD CONSTRAINT fk FOREIGN KEY (b) REFERENCES p (id)")
	conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=c')")
	assert.Contains(t, conn.Ask("INSERT INTO t VALUES (4, 20, 99)"), "error 1452")
}

func TestAClashNamesAFlagThatCanBePasted(t *testing.T) {
	const table, old, later = "`a.b`", "`it's=`", "`x``\\y`"
	conn := migratedAndEdited(t, compattest.Ours(t), steps("CREATE TABLE "+table+" (id INT PRIMARY KEY, "+old+" INT)"),
		steps("ALTER TABLE "+table+" ADD "+later+" INT", "ALTER TABLE "+table+" DROP "+old), "INSERT INTO "+table+" VALUES (1, 2)")
	_, advice, _ := strings.Cut(conn.Ask("CALL dolt_merge('edit')"), "(give ")
	flag, _, _ := strings.Cut(advice, " if it lives on")
	conn.Must(t, "CALL dolt_merge('edit', "+flag+")")
	assert.Equal(t, "1,2", conn.Ask("SELECT * FROM "+table))
}

func TestABadPairingChangesNothing(t *testing.T) {
	conn := migratedAndEdited(t, compattest.Ours(t), append(slices.Clone(pairs), "CREATE TABLE u (id INT PRIMARY KEY, a INT)"),
		append(slices.Clone(bMovedToC), "ALTER TABLE t ADD small TINYINT, ADD words TEXT, ADD g INT AS (a + 1)", "INSERT INTO u VALUES (1, 1)"),
		"INSERT INTO u VALUES (2, 2)", "CALL dolt_branch('onlyu')", newPair, "CALL dolt_branch('renamed')", "USE `db/renamed`",
		"ALTER TABLE t RENAME COLUMN a TO z")
	conn.Must(t, "CALL dolt_branch('ahead')", "INSERT INTO `db/ahead`.u VALUES (3, 3)")
	head := conn.Ask("SELECT hashof('HEAD')")
	for call, answer := range map[string]string{
		"merge('edit', '--column=t.b')":                     "TABLE.OLD=NEW",
		"merge('edit', '--column=b=c')":                     "TABLE.OLD=NEW",
		"merge('edit', '--column=t.=c')":                    "TABLE.OLD=NEW",
		"merge('edit', '--column=')":                        "TABLE.OLD=NEW",
		"merge('edit', '--column=db.t.b=c')":                "in backticks",
		"merge('edit', '--column=t.b=c=d')":                 "in backticks",
		"merge('edit', '--column=x.b=c')":                   "error 1146",
		"merge('edit', '--column=t.x=c')":                   "had no column x",
		"merge('edit', '--column=t.c=b')":                   "had no column c",
		"merge('edit', '--column=t.b=x')":                   "has no column x",
		"merge('edit', '--column=t.b=c', '--column=T.B=')":  "is about the same column",
		"merge('edit', '--column=t.b=c', '--column=t.a=C')": "leads to the same column",
		"merge('edit', '--column=t.b=small')":               "the type tinyint does not hold every value of int",
		"merge('edit', '--column=t.b=words')":               "does not hold every value",
		"merge('edit', '--column=t.b=g')":                   "g is generated",
		"merge('edit', '--column=t.b=c', '--column=t.id=')": "primary key",
		"merge('edit', '--column=t.b=c', '--column=u.a=')":  "nothing to pair",
		"merge('onlyu', '--column=t.b=c')":                  "nothing to pair",
		"merge('ahead', '--column=t.b=c')":                  "nothing to pair",
		"merge('fork', '--column=t.b=c')":                   "nothing to pair",
		"merge('renamed', '--column=t.b=c')":                "column g reads a",
		"merge('renamed', '--column=t.a=z')":                "in different ways",
		"cherry_pick('onlyu', '--column=t.b=c')":            "nothing to pair",
		"revert('HEAD', '--column=t.c=b')":                  "nothing to pair",
		"revert('HEAD', 'fork..HEAD~', '--column=t.c=b')":   "one revision or range",
	} {
		assert.Contains(t, conn.Ask("CALL dolt_"+call), answer, call)
		assert.Equal(t, head, conn.Ask("SELECT hashof('HEAD')"), call)
	}
}

func TestAnEditToTheDefaultOfAColumnThatBothSidesMovedIsNotLost(t *testing.T) {
	server := compattest.Ours(t)
	for _, key := range []string{"PRIMARY KEY", "NOT NULL UNIQUE"} {
		base := steps("CREATE TABLE t (id INT "+key+", a INT, b INT)", pairs[1])
		for value, declaration := range map[string]string{"NULL": "INT", "0": "INT DEFAULT 0"} {
			moved := slices.Concat(steps("ALTER TABLE t ADD c "+declaration), bMovedToC[1:])
			for _, edited := range [][]string{
				slices.Concat(steps("UPDATE t SET a = 11, b = "+value+" WHERE id = 1"), moved),
				slices.Concat(moved, steps("UPDATE t SET a = 11, c = "+value+" WHERE id = 1")),
			} {
				forked{one: moved, other: edited, clash: "'--column=t.b=c'"}.check(t, server, base...)
				conn := migratedAndEdited(t, server, base, moved, edited...)
				conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=c')")
				assert.Equal(t, "1,11,"+value+"; 2,30,40", conn.Ask("SELECT * FROM t ORDER BY id"))
			}
			forked{one: moved, other: append(slices.Clone(moved), newPair), rows: "1,10,20; 2,30,40; 3,50,60"}.check(t, server, base...)
		}
	}
}

func TestTheMigratedSideCannotWinAwayANewRowThatItNeverHad(t *testing.T) {
	server := compattest.Ours(t)
	for _, way := range [][2]string{{"USE db", "CALL dolt_merge('edit', '--ours'"}, {"USE `db/edit`", "CALL dolt_merge('main', '--theirs'"}} {
		conn := migratedAndEdited(t, server, pairs, steps("ALTER TABLE t DROP b", "ALTER TABLE t ADD b INT"), newPair)
		conn.Must(t, way[0])
		assert.Contains(t, conn.Ask(way[1]+")"), "'--column=t.b=b'", way)

		conn = migratedAndEdited(t, server, pairs, bMovedToC, newPair)
		conn.Must(t, way[0])
		assert.Contains(t, conn.Ask(way[1]+")"), "'--column=t.b=c'", way)
		conn.Must(t, way[1]+", '--column=t.b=c')")
		assert.Equal(t, "3,50,60", conn.Ask("SELECT * FROM t WHERE id = 3"), way)
	}
}

func TestANullInALostColumnDoesNotBecomeADefault(t *testing.T) {
	server, moved := compattest.Ours(t), slices.Concat(steps("ALTER TABLE t ADD c INT DEFAULT 5"), bMovedToC[1:])
	const newRow = "INSERT INTO t VALUES (3, 50, NULL)"
	forked{one: moved, other: steps(newRow), clash: "'--column=t.b=c'"}.checkByEachRoute(t, server, pairs...)
	for flag, row := range map[string]string{"t.b=c": "3,50,NULL", "t.b=": "3,50,5"} {
		conn := migratedAndEdited(t, server, pairs, moved, newRow)
		conn.Must(t, "CALL dolt_merge('edit', '--column="+flag+"')")
		assert.Equal(t, row, conn.Ask("SELECT * FROM t WHERE id = 3"))
	}
}

func TestAGeneratedColumnThatWasCopiedToAPlainOneLosesNoValue(t *testing.T) {
	server := compattest.Ours(t)
	for _, kind := range []string{"STORED", "VIRTUAL"} {
		base := steps("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT AS (a + 1) "+kind+")", "INSERT INTO t (id, a) VALUES (1, 10)")
		for write, rows := range map[string]string{
			"INSERT INTO t (id, a) VALUES (2, 20)": "1,10,11; 2,20,21",
			"UPDATE t SET a = 20":                  "1,20,21",
		} {
			forked{one: bMovedToC, other: steps(write), clash: "'--column=t.b=c'"}.check(t, server, base...)
			conn := migratedAndEdited(t, server, base, bMovedToC, write)
			conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=c')")
			assert.Equal(t, rows, conn.Ask("SELECT * FROM t"), kind)
		}
	}
}

func TestEditsOfAColumnThatBothSidesAddedMergeOnceTheirDropIsStated(t *testing.T) {
	const add, drop = "ALTER TABLE t ADD c INT", "ALTER TABLE t DROP b"
	conn := migratedAndEdited(t, compattest.Ours(t), pairs, steps(add, "UPDATE t SET c = 1 WHERE id = 1", drop),
		add, "UPDATE t SET c = b WHERE id = 2", drop)
	conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=')")
	assert.Equal(t, "1,10,1; 2,30,40", conn.Ask("SELECT * FROM t"))
}

func TestAnEditToNullIsNotLostInANamesakeThatIsNullToo(t *testing.T) {
	server := compattest.Ours(t)
	base, cleared := steps(pairs[0], "INSERT INTO t VALUES (1, NULL, 20)"), "UPDATE t SET b = NULL"
	for _, added := range []string{"ADD x INT, ADD y INT", "ADD y INT, ADD x INT"} {
		exchanged := steps("ALTER TABLE t "+added, "UPDATE t SET x = b, y = a", "ALTER TABLE t DROP a, DROP b",
			"ALTER TABLE t RENAME COLUMN x TO a", "ALTER TABLE t RENAME COLUMN y TO b")
		forked{one: exchanged, other: steps(cleared), clash: "'--column=t.b=a'"}.check(t, server, base...)
		conn := migratedAndEdited(t, server, base, exchanged, cleared)
		conn.Must(t, "CALL dolt_merge('edit', '--column=t.b=a', '--column=t.a=b')")
		assert.Equal(t, "1,NULL,NULL", conn.Ask("SELECT * FROM t"))
	}
}
