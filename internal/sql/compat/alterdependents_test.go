package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAColumnThatACheckReadsKeepsItsName(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (a INT, b INT, CONSTRAINT small CHECK (CASE WHEN a THEN b < 10 ELSE 1 END = 1))"},
		failingWrite("ALTER TABLE t CHANGE b z INT", "3959"), failingWrite("ALTER TABLE t CHANGE b z BIGINT FIRST", "3959"),
		failingWrite("INSERT INTO t (a, z) VALUES (1, 20)", "3819",
			"ALTER TABLE t CHANGE b z INT, DROP CHECK small, ADD CHECK (z < 10)"),
	)
}

func TestAComputedColumnReadsOnlyThoseBeforeIt(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (a INT, b INT, g INT AS (a + 1) STORED, h INT AS (g + 1) STORED)", "INSERT INTO t (a, b) VALUES (1, 5)",
	},
		failingWrite("ALTER TABLE t MODIFY b INT AS (b) STORED", "3107"),
		failingWrite("ALTER TABLE t MODIFY h INT AS (g + 1) STORED FIRST", "3107"),
		failingWrite("ALTER TABLE t MODIFY b INT DEFAULT (g)", "3767"),
		failingWrite("CREATE TABLE u (a INT, h INT AS (g + 1), g INT AS (a + 1))", "3107"),
		failingWrite("ALTER TABLE t MODIFY h INT AS (g + 1) STORED FIRST, ADD KEY (a), RENAME TO u", "3107"),
		afterWrites("SELECT * FROM t", "2,3,1,5",
			"ALTER TABLE t MODIFY h INT AS (g + 1) STORED FIRST, MODIFY g INT AS (a + 1) STORED FIRST"),
		afterWrites("SELECT * FROM t", "1,5,6,7",
			"ALTER TABLE t MODIFY g INT AS (h + 1) STORED AFTER h, MODIFY h INT AS (a + 5) STORED"),
		afterWrites("SELECT * FROM t", "5,8,9,7", "ALTER TABLE t MODIFY a INT AFTER h", "UPDATE t SET a = 7"),
	)
}

func TestAForeignKeySetsNoGeneratedColumn(t *testing.T) {
	const key = "ALTER TABLE c ADD FOREIGN KEY (g) REFERENCES p (id) "
	compattest.Run(t, []string{"CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE c (a INT, g INT AS (a + 1) STORED)"},
		failingWrite(key+"ON UPDATE CASCADE", "3104"), failingWrite(key+"ON DELETE SET NULL", "3104"),
		failingWrite("INSERT INTO c (a) VALUES (1)", "1452", key+"ON DELETE CASCADE"),
	)
}

func TestANumberBecomesTheMemberOfItsName(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, n TINYINT)", "INSERT INTO t VALUES (1, 1), (2, 2)"},
		afterWrites("SELECT n FROM t ORDER BY id", "1; 2", "ALTER TABLE t MODIFY n ENUM('0', '1', '2')"),
		afterWrites("SELECT n FROM t ORDER BY id", "1; 2", "ALTER TABLE t MODIFY n SET('2', '1')"),
		afterWrites("SELECT n FROM t ORDER BY id", "a; b", "ALTER TABLE t MODIFY n ENUM('a', 'b')"),
	)
}

func TestDroppingAColumnLeavesTheRestOfThePrimaryKey(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (a INT, b INT, c INT, v INT, PRIMARY KEY (c, a, b), KEY (v, a))",
		"INSERT INTO t VALUES (1, 1, 2, 10), (2, 1, 1, 20), (3, 2, 1, 20)",
	},
		afterWrites("SELECT * FROM t WHERE v = 20 ORDER BY b", "1,1,20; 2,1,20", "ALTER TABLE t DROP a"),
		afterWrites("SELECT v FROM t WHERE a = 3", "20", "ALTER TABLE t DROP b, DROP c"),
		failingWrite("INSERT INTO t VALUES (1, 2, 0)", "1062", "ALTER TABLE t DROP a"),
		failingWrite("ALTER TABLE t DROP a, DROP b", "1062"),
		refusedWrite("ALTER TABLE t DROP b, ADD b INT NOT NULL DEFAULT 0"),
	)
}

func TestAForeignKeysColumnMoves(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE p (id INT PRIMARY KEY, name VARCHAR(9))", "INSERT INTO p VALUES (7, 'p')",
		"CREATE TABLE c (p INT, name VARCHAR(9), big BIGINT, FOREIGN KEY (p) REFERENCES p (id))", "INSERT INTO c VALUES (7, 'c', 1)",
	},
		afterWrites("SELECT * FROM c", "c,7,1", "ALTER TABLE c MODIFY p INT AFTER name"),
		afterWrites("SELECT * FROM p", "p,7", "ALTER TABLE p MODIFY id INT AFTER name"),
		failingWrite("INSERT INTO c (q) VALUES (8)", "1452", "ALTER TABLE c CHANGE p q INT AFTER name"),
		failingWrite("DELETE FROM p", "1451", "ALTER TABLE p MODIFY id INT AFTER name"),
		failingWrite("ALTER TABLE c MODIFY p BIGINT AFTER big", "3780"),
	)
}

func TestAKeyThatRestrictsComesInItsTurn(t *testing.T) {
	const counts = "SELECT (SELECT COUNT(*) FROM projects), (SELECT SUM(tenant) FROM tasks)"
	compattest.Run(t, []string{
		"CREATE TABLE tenants (id INT PRIMARY KEY)",
		"CREATE TABLE projects (id INT PRIMARY KEY, tenant INT, FOREIGN KEY (tenant) REFERENCES tenants (id) " +
			"ON DELETE CASCADE ON UPDATE CASCADE)",
		"CREATE TABLE tasks (project INT, tenant INT, FOREIGN KEY (project) REFERENCES projects (id) ON DELETE CASCADE, " +
			"FOREIGN KEY (tenant) REFERENCES tenants (id) ON UPDATE CASCADE)",
		"INSERT INTO tenants VALUES (1), (2)", "INSERT INTO projects VALUES (1, 1), (2, 2)",
		"INSERT INTO tasks VALUES (1, 1), (2, 2), (NULL, 2)",
	},
		afterWrites(counts, "1,4", "DELETE FROM tenants WHERE id = 1"),
		afterWrites(counts, "2,11", "UPDATE tenants SET id = 5 WHERE id = 2"),
		failingWrite("DELETE FROM tenants WHERE id = 2", "1451"),
	)
}
