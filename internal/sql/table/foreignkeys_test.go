package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var family = []string{
	"CREATE TABLE p (id INT PRIMARY KEY, v INT)",
	"CREATE TABLE c (id INT PRIMARY KEY, p INT, CONSTRAINT owned FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
	"INSERT INTO p VALUES (1, 0), (2, 0), (3, 0)", "INSERT INTO c VALUES (10, 1), (20, 2)",
}

func TestForeignKeyDefinitions(t *testing.T) {
	const off, on = "SET foreign_key_checks = 0", "SET foreign_key_checks = 1"
	after := func(setup ...string) func(query, want string) compattest.Case {
		return func(query, want string) compattest.Case {
			return compattest.Case{Setup: setup, Query: query, Want: want}
		}
	}
	refused := func(c compattest.Case) compattest.Case { c.Refused = true; return c }
	const orphan = "INSERT INTO c VALUES (30, 9)"
	compattest.Run(t, family,
		after()(orphan, "error: 1452"),
		after()("UPDATE p SET id = 7 WHERE id = 1", "error: 1451"),
		after()("DROP TABLE p", "error: 3730"),
		after()("TRUNCATE p", "error: 1701"),
		after()("ALTER TABLE c DROP INDEX owned", "error: 1553"),
		after()("ALTER TABLE p DROP PRIMARY KEY", "error: 1553"),
		after()("ALTER TABLE c DROP COLUMN p", "error: 1828"),
		after()("ALTER TABLE p DROP COLUMN id", "error"),
		after()("ALTER TABLE p MODIFY id INT AUTO_INCREMENT", "error: foreign key"),
		after("PREPARE s FROM 'DELETE FROM p'", "EXECUTE s")("SELECT COUNT(*) FROM c", "0"),
		after("WITH x AS (SELECT 1 i) DELETE FROM p WHERE id IN (SELECT i FROM x)")("SELECT id FROM c", "20"),
		after("DELETE p, c FROM p JOIN c ON c.p = p.id WHERE p.id = 1")("SELECT id FROM c", "20"),
		after()("UPDATE p JOIN c ON c.p = p.id SET c.p = 9, p.v = 1", "error: 1452"),
		after("CREATE TABLE x LIKE c", "INSERT INTO x VALUES (30, 9)")("INSERT INTO c SELECT * FROM x", "error: 1452"),
		after()("ALTER TABLE p MODIFY id BIGINT", "error: 3780"),
		after()("ALTER TABLE p ADD CONSTRAINT owned FOREIGN KEY (v) REFERENCES c (id)", "error"),
		after()("ALTER TABLE p ADD FOREIGN KEY (v) REFERENCES c (id)", "error: 1452"),
		after("ALTER TABLE p ADD w INT AS (v + 1) VIRTUAL")("DROP TABLE p", "error: 3730"),
		after("ALTER TABLE c ADD w INT AS (p + 1) VIRTUAL")("INSERT INTO c (id, p) VALUES (30, 9)", "error: 1452"),
		after("ALTER TABLE c ADD w INT AS (p + 1) VIRTUAL", "DELETE FROM p")("SELECT COUNT(*) FROM c", "0"),
		after("DROP TABLE p, c")("SHOW TABLES", ""),
		after("RENAME TABLE p TO q, c TO d", "DELETE FROM q WHERE id = 1")("SELECT id FROM d", "20"),
		after("ALTER TABLE p RENAME COLUMN id TO k", "ALTER TABLE c CHANGE p q INT FIRST")(
			"SELECT column_name, referenced_column_name FROM information_schema.key_column_usage "+
				"WHERE constraint_name = 'owned'", "q,k"),
		after("CREATE INDEX wide ON c (p, id)", "ALTER TABLE c RENAME INDEX wide TO w")(orphan, "error: 1452"),
		after("ALTER TABLE c DROP FOREIGN KEY owned", orphan)("SELECT COUNT(*) FROM c", "3"),
		after(off, orphan, "DELETE FROM p", on)("SELECT COUNT(*) FROM c", "3"),
		after(off, "DROP TABLE p", on)("INSERT INTO c VALUES (30, 1)", "error: 1452"),
		after(off, "DROP TABLE p", "CREATE TABLE p (v INT, id INT, UNIQUE KEY (id))", "INSERT INTO p VALUES (0, 1)", on,
			"DELETE FROM p")("SELECT id FROM c", "20"),
		after(off, "CREATE TABLE x (y INT, FOREIGN KEY (y) REFERENCES y (id) ON UPDATE CASCADE)",
			"INSERT INTO x VALUES (1)",
			"CREATE TABLE y (id INT PRIMARY KEY)", "INSERT INTO y VALUES (1)", on,
			"UPDATE y SET id = 4")("SELECT * FROM x", "4"),
		after("CREATE TABLE x (a INT, b INT, PRIMARY KEY (a, b))", "INSERT INTO x VALUES (1, 2), (2, 1)",
			"CREATE TABLE y (b INT, a INT, PRIMARY KEY (a, b), FOREIGN KEY (a, b) REFERENCES x (a, b) ON UPDATE "+
				"CASCADE)",
			"INSERT INTO y VALUES (2, 1)", "UPDATE x SET b = b + 5")("SELECT * FROM y", "7,1"),
		after("CREATE TABLE x (k VARCHAR(9) PRIMARY KEY)", "INSERT INTO x VALUES ('a')",
			"CREATE TABLE y (k VARCHAR(2), FOREIGN KEY (k) REFERENCES x (k) ON UPDATE CASCADE)",
			"INSERT INTO y VALUES ('a')")("UPDATE x SET k = 'long'", "error: 1451"),
		after("CREATE TABLE x (id INT PRIMARY KEY, up INT, FOREIGN KEY (up) REFERENCES x (id) ON DELETE CASCADE)",
			"INSERT INTO x WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 20) "+
				"SELECT i, NULLIF(i - 1, 0) FROM n")("DELETE FROM x WHERE id = 1", "error: 3008"),
		refused(after("CREATE TABLE x (p INT, KEY (p), FOREIGN KEY (p) REFERENCES p (id) ON UPDATE CASCADE)",
			"CREATE TABLE y (p INT PRIMARY KEY, FOREIGN KEY (p) REFERENCES p (id) ON UPDATE CASCADE)",
			"CREATE TABLE z (y INT, FOREIGN KEY (y) REFERENCES y (p))", "INSERT INTO x VALUES (3)",
			"INSERT INTO y VALUES (3)", "INSERT INTO z VALUES (3)")("UPDATE IGNORE p SET id = 7 WHERE id = 3",
			"error: 1451")),
		refused(after("ALTER TABLE c ADD t TEXT")("CREATE FULLTEXT INDEX f ON c (t)", "error: only in Dolt")),
		refused(after()("CREATE TABLE x (t TEXT, FULLTEXT (t))", "error: only in Dolt")),
		refused(after()("CREATE TRIGGER x BEFORE INSERT ON c FOR EACH ROW SET NEW.p = 1", "error: only in Dolt")),
	)
}

func TestReplayLeavesNoOrphan(t *testing.T) {
	const addChild, dropParent = "INSERT INTO c VALUES (30, 3)", "DELETE FROM p WHERE id = 3"
	for _, race := range []struct{ slow, fast, want string }{
		{addChild, dropParent, "1213"},
		{dropParent, addChild, "1213"},
		{"UPDATE c SET p = 3 WHERE id = 10", "UPDATE p SET id = 4 WHERE id = 3", "1213"},
		{"DELETE FROM p WHERE id = 1", "INSERT INTO c VALUES (30, 1)", "1213"},
		{addChild, "UPDATE p SET v = 1", "^$"},
		{addChild, "DELETE FROM p WHERE id = 1", "^$"},
		{addChild, "ALTER TABLE p ADD w INT FIRST", "^$"},
		{"INSERT INTO free VALUES (9)", "ALTER TABLE free ADD FOREIGN KEY (p) REFERENCES p (id)", "1213"},
		{dropParent, "ALTER TABLE free ADD FOREIGN KEY (p) REFERENCES p (id)", "1213"},
	} {
		server := compattest.Ours(t)
		slow, fast := server.Fresh(t), server.Connect(t)
		slow.Must(t, family...)
		slow.Must(t, "CREATE TABLE free (p INT, KEY (p))", "INSERT INTO free VALUES (3)",
			"START TRANSACTION", race.slow)
		fast.Must(t, "USE db", race.fast)
		require.Regexp(t, race.want, slow.Ask("COMMIT"), race)
	}
}

func TestMergeLeavesNoOrphan(t *testing.T) {
	const (
		addChild, dropParent = "INSERT INTO c VALUES (30, 3)", "DELETE FROM p WHERE id = 3"
		addTable             = "CREATE TABLE x (p INT, FOREIGN KEY (p) REFERENCES p (id))"
		clash, merged        = "^error.*foreign key", "merge successful$"
	)
	for _, c := range []struct {
		one, other []string
		want       string
	}{
		{[]string{addChild}, []string{dropParent}, clash},
		{[]string{addChild, "ALTER TABLE c ADD w INT"}, []string{dropParent, "ALTER TABLE p ADD w INT"}, clash},
		{[]string{addTable, "INSERT INTO x VALUES (3)"}, []string{dropParent}, clash},
		{[]string{addTable}, []string{"DROP TABLE c, p"}, clash},
		{[]string{addChild}, []string{"DELETE FROM p WHERE id = 1"}, merged},
		{[]string{addTable}, []string{"CREATE TABLE y (p INT, FOREIGN KEY (p) REFERENCES p (id))"}, merged},
		{[]string{"ALTER TABLE c DROP FOREIGN KEY owned", addChild}, []string{dropParent}, merged},
		{[]string{"SET foreign_key_checks = 0", "INSERT INTO c VALUES (30, 9)"}, []string{dropParent}, merged},
	} {
		for _, sides := range [][2][]string{{c.one, c.other}, {c.other, c.one}} {
			conn := compattest.Ours(t).Fresh(t)
			conn.Must(t, family...)
			conn.Must(t, "CALL dolt_branch('side')", "USE `db/side`")
			conn.Must(t, sides[0]...)
			conn.Must(t, "SET foreign_key_checks = 1", "USE db")
			conn.Must(t, sides[1]...)
			require.Regexp(t, c.want, conn.Ask("CALL dolt_merge('side')"), sides)
		}
	}
}

func TestRevertAndCherryPickLeaveNoOrphan(t *testing.T) {
	const clash = "^error.*foreign key owned"
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, family...)
	conn.Must(t, "CALL dolt_branch('side')", "INSERT INTO p VALUES (4, 0)", "INSERT INTO c VALUES (40, 4)")
	require.Regexp(t, clash, conn.Ask("CALL dolt_revert('HEAD~1')"))
	conn.Must(t, "USE `db/side`")
	require.Regexp(t, clash, conn.Ask("CALL dolt_cherry_pick('main')"))
	conn.Must(t, "CALL dolt_cherry_pick('main~1')", "CALL dolt_cherry_pick('main')")
	require.Equal(t, "40,4", conn.Ask("SELECT * FROM c WHERE id = 40"))
}

func TestResolvingAClashLeavesNoOrphan(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, family...)
	conn.Must(t, "CALL dolt_branch('side')", "DELETE FROM p WHERE id = 1", "USE `db/side`",
		"UPDATE c SET p = 3 WHERE id = 10", "USE db", "DELETE FROM p WHERE id = 3")
	require.Regexp(t, "^error.*foreign key owned", conn.Ask("CALL dolt_merge('--theirs', 'side')"))
	conn.Must(t, "CALL dolt_merge('--ours', 'side')")
}
