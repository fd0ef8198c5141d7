package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// declarations are families of types for the column c, with what may be said of such a column.
var declarations = []struct{ types, attributes, clauses []string }{
	{
		steps("DATETIME", "DATETIME(6)", "DATETIME(3)", "DATE", "VARCHAR(30)"),
		steps("DEFAULT CURRENT_TIMESTAMP", "ON UPDATE CURRENT_TIMESTAMP", "DEFAULT (NOW())", "DEFAULT '2020-01-01 10:00:00'", "NOT NULL",
			"DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6)"),
		steps("ALTER c SET DEFAULT (CURRENT_TIMESTAMP)", "ALTER c SET DEFAULT CURRENT_TIMESTAMP", "ADD KEY (c)"),
	},
	{
		steps("INT", "BIGINT", "TINYINT", "VARCHAR(36)", "DOUBLE", "DECIMAL(20)", "ENUM('1', '7')", "BIT(9)"),
		steps("NOT NULL AUTO_INCREMENT", "DEFAULT 300", "DEFAULT NULL", "NOT NULL", "DEFAULT '7'", "DEFAULT 2", "AS (id + 1) STORED"),
		steps("ALTER c SET DEFAULT 1", "ADD UNIQUE (c)", "DROP KEY k", "ADD f BIGINT AS (c + 1) STORED",
			"ADD FOREIGN KEY (c) REFERENCES p (id) ON DELETE CASCADE", "ADD FOREIGN KEY (c) REFERENCES p (id) ON UPDATE SET NULL"),
	},
	{
		steps("TEXT", "JSON", "BLOB", "VARCHAR(20)", "VARCHAR(1000) CHARACTER SET latin1", "VARCHAR(1000)", "TINYTEXT", "VARBINARY(9)", "INT",
			"TEXT CHARACTER SET latin1 COLLATE latin1_bin", "TEXT COLLATE utf8mb4_general_ci"),
		steps("DEFAULT '1'", "DEFAULT ('1')", "NOT NULL"),
		steps("ADD UNIQUE (c)", "ADD KEY (c)", "ADD KEY (c(15))", "ADD UNIQUE (c(900))", "ADD KEY (c(200))", "ALTER c SET DEFAULT '1'",
			"CONVERT TO CHARACTER SET utf8mb4", "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci"),
	},
	{
		steps("POINT NOT NULL SRID 0", "GEOMETRY NOT NULL SRID 0", "GEOMETRY SRID 0", "MULTIPOINT NOT NULL", "BLOB NOT NULL"),
		steps("COMMENT 'where'"), steps("ADD SPATIAL KEY (c)", "ADD KEY (c(9))", "ADD KEY (c)"),
	},
}

// The oracle is CREATE TABLE itself. Any statement may be refused.
func TestAnAlteredOrMergedTableCanBeDeclared(t *testing.T) {
	server, merged := compattest.Ours(t), 0
	seeds := 400 * *mergeSeeds
	for seed := range seeds {
		random, conn := rand.New(rand.NewPCG(seed, 8)), server.Fresh(t)
		pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		family := declarations[random.IntN(len(declarations))]
		first := pick(family.types...)
		story := steps("CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, c "+first+")")
		conn.Must(t, story...)
		try := func(statement string) bool {
			isTaken := !strings.HasPrefix(conn.Ask(statement), "error")
			if isTaken {
				story = append(story, statement)
				_, definition, _ := strings.Cut(conn.Ask("SHOW CREATE TABLE t"), ",")
				definition = strings.NewReplacer("TABLE `t`", "TABLE u", "CONSTRAINT `", "CONSTRAINT `u").Replace(definition)
				assert.NotRegexp(t, "^error", conn.Ask(definition), "seed %d: %s", seed, strings.Join(story, "; "))
				conn.Must(t, "DROP TABLE IF EXISTS u")
			}
			return isTaken
		}
		if random.IntN(3) == 0 {
			try(alter("ADD KEY k (c)"))
		}
		conn.Must(t, "CALL dolt_branch('edit')")
		for _, use := range []string{"USE db", "USE `db/edit`"} {
			conn.Must(t, use)
			story = append(story, use)
			for taken, tries := random.IntN(2), 0; taken < 2 && tries < 9; tries++ {
				if try(alter(pick("MODIFY c "+pick(family.types...), "MODIFY c "+first+" "+pick(family.attributes...), pick(family.clauses...)))) {
					taken++
				}
			}
		}
		if try("CALL dolt_merge('main')") {
			merged++
		}
		conn.Close()
	}
	require.Greater(t, merged, int(seeds/4))
}

func TestChangesThatDoNotGoTogetherClash(t *testing.T) {
	server := compattest.Ours(t)
	for _, c := range []struct{ column, one, other, clash string }{
		{"DATETIME", "MODIFY c DATETIME DEFAULT CURRENT_TIMESTAMP", "MODIFY c DATETIME(6)", "Invalid default value"},
		{"DATETIME", "MODIFY c DATETIME ON UPDATE CURRENT_TIMESTAMP", "MODIFY c DATE", "Invalid ON UPDATE"},
		{"INT NOT NULL UNIQUE", "MODIFY c INT NOT NULL AUTO_INCREMENT", "MODIFY c VARCHAR(36) NOT NULL", "Incorrect column specifier"},
		{"TEXT", "ADD UNIQUE (c)", "MODIFY c JSON", "JSON column"},
		{"POINT NOT NULL", "ADD SPATIAL KEY (c)", "MODIFY c POINT", "must be NOT NULL"},
		{"INT", "ADD FOREIGN KEY (c) REFERENCES p (id) ON DELETE CASCADE", "ADD f INT AS (c + 1) STORED", "foreign key"},
		{"VARCHAR(10)", "MODIFY c TINYTEXT", "MODIFY c VARCHAR(100)", "disagree on the type"},
	} {
		base := steps("CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, c "+c.column+")")
		forked{one: steps(alter(c.one)), other: steps(alter(c.other)), clash: c.clash}.check(t, server, base...)
	}
	forked{one: steps(alter("MODIFY c TINYTEXT"), "INSERT INTO t VALUES (1, 'a')"), other: steps(alter("MODIFY c VARCHAR(255)")), rows: "1,a"}.
		check(t, server, "CREATE TABLE t (id INT PRIMARY KEY, c VARCHAR(10))")
}

func TestAnAlterIsRefusedWhatANewTableWouldBe(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, c POINT NOT NULL, SPATIAL KEY k (c), "+
		"p INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)")
	assert.Contains(t, conn.Ask(alter("MODIFY c GEOMETRY")), "error 1252")
	assert.Contains(t, conn.Ask(alter("MODIFY c POINT")), "error 1252")
	assert.Contains(t, conn.Ask(alter("ADD f INT AS (p + 1) STORED")), "error 1215")
	conn.Must(t, alter("ADD f INT AS (p + 1) VIRTUAL"), alter("MODIFY c POINT, DROP KEY k"))
}

func TestAViewIsMergedWhole(t *testing.T) {
	server := compattest.Ours(t)
	const own = `CREATE OR REPLACE VIEW v AS SELECT "a" AS label FROM t`
	for other, theirs := range map[string]string{"b": "20; 40", "id": "1; 2"} {
		base := append(pairs[:2:2], "CREATE VIEW v AS SELECT id FROM t")
		for flag, want := range map[string]string{"--ours": "a; a", "--theirs": theirs} {
			conn := migratedAndEdited(t, server, base, steps(own), "SET sql_mode = 'ANSI'", "CREATE OR REPLACE VIEW v AS SELECT "+other+" FROM t",
				"SET sql_mode = DEFAULT")
			assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), "both sides changed that definition")
			conn.Must(t, "CALL dolt_merge('edit', '"+flag+"')")
			assert.Equal(t, want, conn.Ask("SELECT * FROM v ORDER BY 1"))
		}
	}
}

func TestEachCopyOfANewRowGetsADefaultOfItsOwn(t *testing.T) {
	server := compattest.Ours(t)
	base := steps("CREATE TABLE t (a INT, u INT UNIQUE)", "INSERT INTO t (a) VALUES (1), (1)")
	for value, want := range map[string]string{"UUID()": "5,5", "LEFT(UUID(), 0)": "5,1"} {
		for _, more := range [][]string{nil, steps(alter("ADD KEY (a)"))} {
			conn := migratedAndEdited(t, server, base, steps(alter("ADD c CHAR(36) DEFAULT ("+value+")")), append(more, "INSERT INTO t (a) VALUES (2), (2), (2)")...)
			conn.Must(t, "CALL dolt_merge('edit')")
			assert.Equal(t, want, conn.Ask("SELECT COUNT(*), COUNT(DISTINCT c) FROM t"))
		}
	}
}

func TestAnEditWithoutAKeyGetsNoLaterDefault(t *testing.T) {
	server, work := compattest.Ours(t), steps(alter("ADD c INT DEFAULT 1"), alter("ALTER c SET DEFAULT 2"))
	forked{one: work, other: steps("UPDATE t SET a = 0 WHERE id = 1"), clash: "which new rows of the other are edits"}.check(t, server, pairsWith("")...)
	forked{one: work, other: steps(newPair), rows: "1,10,20,1; 2,30,40,1; 3,50,60,2"}.check(t, server, pairsWith("")...)
	forked{one: work, other: steps("DELETE FROM t WHERE id = 1"), rows: "2,30,40,1"}.check(t, server, pairsWith("")...)
}

func TestAFormulaKeepsTheZoneOfTheSideThatAddedIt(t *testing.T) {
	added := func(name, zone string) []string {
		return steps("SET time_zone = '"+zone+"'", alter("ADD "+name+" INT AS (HOUR(seen)) STORED"), "SET time_zone = '+00:00'")
	}
	base := steps("SET time_zone = '+00:00'", "CREATE TABLE t (id INT PRIMARY KEY, a INT, seen TIMESTAMP NULL)", "INSERT INTO t VALUES (1, 1, '2026-01-02 10:00:00')")
	server := compattest.Ours(t)
	for _, edit := range []string{"DO 1", "UPDATE t SET a = 2"} {
		for _, call := range []string{"dolt_merge('edit')", "`db/edit`.dolt_merge('main')"} {
			conn := migratedAndEdited(t, server, base, added("east", "+09:00"), append(added("west", "-05:00"), edit)...)
			conn.Must(t, "CALL "+call, "CALL dolt_merge('edit')")
			assert.Equal(t, "19,5", conn.Ask("SELECT east, west FROM t"), "%s; %s", edit, call)
		}
	}
}

func TestAFormulaThatFailsOnAMergedRowIsAClash(t *testing.T) {
	server := compattest.Ours(t)
	for _, formula := range []string{"TINYINT AS (a + b) STORED", "BIGINT AS ((a + b) * 90000000000000000) STORED", "CHAR(2) AS (a + b) STORED"} {
		added := alter("ADD f " + formula)
		for _, f := range []forked{
			{one: steps(added), other: steps("INSERT INTO t VALUES (3, 100, 100)")},
			{one: steps(added), other: steps("UPDATE t SET a = 100, b = 100 WHERE id = 1")},
			{one: steps(added), other: steps("INSERT INTO t VALUES (3, 100, 100)", alter("ADD KEY (a)"))},
			{one: steps(added, "UPDATE t SET a = 70 WHERE id = 1"), other: steps(added, "UPDATE t SET b = 70 WHERE id = 1")},
		} {
			f.clash = "merge refused"
			f.check(t, server, pairs...)
		}
	}
}

func TestAReferenceDoesNotPassToAnotherParentOfAReloadedTable(t *testing.T) {
	server := compattest.Ours(t)
	const parent, refused = "CREATE TABLE p (id INT PRIMARY KEY, name VARCHAR(9))", "is not seen to have as it was"
	base := steps(parent, "INSERT INTO p VALUES (1, 'Kiel'), (2, 'Bonn')", "CREATE TABLE t (id INT PRIMARY KEY, p INT, a INT, CONSTRAINT fk FOREIGN KEY (p) REFERENCES p (id))",
		"INSERT INTO t VALUES (1, 1, 0)")
	reload := func(rows string) []string {
		return steps("SET foreign_key_checks = 0", "DROP TABLE p", parent, "INSERT INTO p VALUES "+rows, "SET foreign_key_checks = 1")
	}
	moved := reload("(1, 'Kiel'), (2, 'Ulm'), (3, 'Bonn')")
	for _, write := range []string{"INSERT INTO t VALUES (2, 2, 0)", "UPDATE t SET p = 2"} {
		forked{one: moved, other: steps(write), clash: refused}.check(t, server, base...)
		conn := migratedAndEdited(t, server, base, moved, write)
		assertNoWinner(t, conn, "give --theirs=t")
		conn.Must(t, "CALL dolt_merge('edit', '--theirs=t')")
	}
	relinked := func(change ...string) []string {
		return slices.Concat(steps(alter("DROP FOREIGN KEY fk")), change, steps(alter("ADD CONSTRAINT later FOREIGN KEY (p) REFERENCES p (id)")))
	}
	for _, work := range [][]string{
		append(moved[:5:5], alter("RENAME COLUMN p TO q")),
		append(moved[:5:5], "ALTER TABLE p RENAME COLUMN id TO k"),
		append(moved[:5:5], "RENAME TABLE p TO towns"),
		append(moved[:5:5], "RENAME TABLE t TO roads"),
		relinked(append(moved[:5:5], "ALTER TABLE p MODIFY id BIGINT", alter("MODIFY p BIGINT"))...),
		relinked("ALTER TABLE p ADD n INT FIRST", "UPDATE p SET n = 3 - id", "ALTER TABLE p DROP id", "ALTER TABLE p CHANGE n id INT PRIMARY KEY"),
	} {
		conn := migratedAndEdited(t, server, base, work, "INSERT INTO t VALUES (2, 2, 0)")
		assert.Contains(t, conn.Ask("CALL dolt_merge('edit')"), refused, work)
		assert.Contains(t, conn.Ask("CALL `db/edit`.dolt_merge('main')"), refused, work)
	}
	forked{one: steps("ALTER TABLE p DROP name"), other: steps("UPDATE t SET p = 2"), rows: "1,2,0"}.check(t, server, base...)
	forked{one: moved, other: steps("INSERT INTO p VALUES (7, 'Gera')", "INSERT INTO t VALUES (2, 1, 0), (3, 7, 0)", "UPDATE t SET a = 5 WHERE id = 1"),
		rows: "1,1,5; 2,1,0; 3,7,0"}.check(t, server, base...)
	forked{one: slices.Concat(reload("(1, 'Kiel'), (2, 'Bonn')"), steps("UPDATE p SET name = 'BONN' WHERE id = 2")),
		other: steps("UPDATE t SET p = 2"), rows: "1,2,0"}.check(t, server, base...)
}

func TestACheckAndAFormulaSeeADocumentAsItIsStored(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, d JSON, kind VARCHAR(9) AS (JSON_TYPE(d->'$.p')) STORED)",
		"CREATE TABLE u (id INT PRIMARY KEY, d JSON, CHECK (JSON_TYPE(d->'$.p') IN ('INTEGER', 'DECIMAL')))", "INSERT INTO u VALUES (9, '{\"p\": 1}')")
	for i, value := range []string{"19.99", "DATE '2020-01-01'", "7"} {
		conn.Must(t, fmt.Sprintf("INSERT INTO t (id, d) VALUES (%d, JSON_OBJECT('p', %s))", i, value))
	}
	assert.Equal(t, "0", conn.Ask("SELECT COUNT(*) FROM t WHERE kind <> JSON_TYPE(d->'$.p')"))
	assert.Contains(t, conn.Ask("INSERT INTO u VALUES (1, JSON_OBJECT('p', 19.99))"), "error 3819")
	assert.Contains(t, conn.Ask("UPDATE u SET d = JSON_OBJECT('p', 19.99)"), "error 3819")
}

func TestAReferenceDoesNotCrossAKeyThatPointsElsewhere(t *testing.T) {
	server := compattest.Ours(t)
	base := steps("CREATE TABLE p (id INT PRIMARY KEY, code INT UNIQUE)", "INSERT INTO p VALUES (1, 2), (2, 1)",
		"CREATE TABLE t (id INT PRIMARY KEY, p INT, a INT, CONSTRAINT fk FOREIGN KEY (p) REFERENCES p (id))", "INSERT INTO t VALUES (1, 1, 0)")
	pointed := func(at string, change ...string) []string {
		return slices.Concat(steps(alter("DROP FOREIGN KEY fk")), change, steps(alter("ADD CONSTRAINT later FOREIGN KEY (p) REFERENCES "+at)))
	}
	const added, mend = "INSERT INTO t VALUES (2, 1, 0)", "UPDATE t SET p = 3 - p"
	for _, moved := range [][]string{
		pointed("p (code)", mend),
		pointed("p (id)", "ALTER TABLE p RENAME COLUMN id TO old", "ALTER TABLE p RENAME COLUMN code TO id", mend),
		pointed("q (id)", "CREATE TABLE q (id INT PRIMARY KEY)", "INSERT INTO q VALUES (1), (2)", "DROP TABLE p", mend),
	} {
		forked{one: moved, other: steps(added), clash: "is not seen to have as it was"}.check(t, server, base...)
		forked{one: moved, other: steps("UPDATE t SET a = 7", "INSERT INTO t VALUES (2, NULL, 0)"), rows: "1,2,7; 2,NULL,0"}.check(t, server, base...)
		forked{one: moved, other: append(slices.Clone(moved), added), rows: "1,2,0; 2,1,0"}.check(t, server, base...)
		migratedAndEdited(t, server, base, moved, added).Must(t, "CALL dolt_merge('edit', '--theirs=t')")
	}
	for _, same := range [][]string{
		pointed("p (id)"), pointed("q (id)", "RENAME TABLE p TO q"), pointed("p (k)", "ALTER TABLE p RENAME COLUMN id TO k"),
		pointed("p (id)", "ALTER TABLE p MODIFY id BIGINT", alter("MODIFY p BIGINT")),
	} {
		forked{one: same, other: steps(added), rows: "1,1,0; 2,1,0"}.check(t, server, base...)
	}
}

func TestAnyTypeMayDefaultToTheClockInBrackets(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY)", alter("ADD a DATE DEFAULT (CURRENT_TIMESTAMP(6)) NOT NULL"), alter("ADD b DATE DEFAULT (now())"),
		alter("ADD c VARCHAR(30) DEFAULT (CURRENT_TIMESTAMP)"), "INSERT INTO t (id) VALUES (1)")
	assert.Equal(t, "1,1,1", conn.Ask("SELECT COUNT(a), COUNT(b), COUNT(c) FROM t"))
}
