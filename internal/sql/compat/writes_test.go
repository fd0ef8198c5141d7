package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// afterWrites is a query's answer after some statements.
func afterWrites(query, want string, writes ...string) compattest.Case {
	return compattest.Case{Setup: writes, Query: query, Want: want}
}

// failingWrite is a statement that gets an error, after some that do not.
func failingWrite(write, number string, setup ...string) compattest.Case {
	return compattest.Case{Setup: setup, Query: write, Want: "error: " + number}
}

func refusedWrite(write string, setup ...string) compattest.Case {
	return compattest.Case{Setup: setup, Query: write, Want: "error: 1235", Refused: true}
}

func TestAJoinedUpdateAppliesEachTablesOwnRules(t *testing.T) {
	const roads = "SELECT id, name, lanes, km, YEAR(at) = 2000 FROM roads ORDER BY id"
	compattest.Corrects(t, []string{
		"CREATE TABLE fixes (id INT PRIMARY KEY, name TEXT, lanes INT, metres INT, km INT, width INT AS (lanes * 3), " +
			"at DATETIME DEFAULT '2000-01-01' ON UPDATE CURRENT_TIMESTAMP)",
		"CREATE TABLE roads (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, width INT, " +
			"lanes INT DEFAULT 2 CHECK (lanes > 0), metres INT, km INT AS (metres DIV 1000) STORED, " +
			"at DATETIME DEFAULT '2000-01-01' ON UPDATE CURRENT_TIMESTAMP)",
		"INSERT INTO fixes (id, name, lanes, metres) VALUES (1, 'É', 9, 5000)",
		"INSERT INTO roads (id, name, lanes, metres) VALUES (1, 'e', 4, 1000), (2, 'b', 4, 2000), (3, 'c', 4, 0)",
		"CREATE TABLE visits (place INT, n INT)", "INSERT INTO visits VALUES (1, 0), (1, 0), (1, 0), (2, 0)",
	},
		afterWrites(roads, "1,É,4,1,0; 2,b,4,2,1; 3,c,4,0,1",
			"UPDATE roads JOIN fixes ON fixes.id = roads.id SET roads.name = fixes.name"),
		afterWrites(roads, "1,E,4,1,0; 2,b,4,2,1; 3,c,4,0,1",
			"UPDATE roads SET name = UPPER(name) WHERE id IN (SELECT id FROM fixes)"),
		afterWrites(roads, "1,e,2,1,0; 2,b,4,2,1; 3,c,4,0,1",
			"UPDATE fixes f JOIN roads r ON r.id = f.id SET r.lanes = DEFAULT"),
		afterWrites(roads, "1,e,4,5,0; 2,b,4,2,1; 3,c,4,7,0",
			"UPDATE fixes f RIGHT JOIN roads r ON r.id = f.id "+
				"SET r.metres = COALESCE(f.metres, IF(r.id = 2, 2000, 7000))"),
		afterWrites("SELECT f.km, YEAR(f.at) = 2000, r.width FROM fixes f JOIN roads r USING (id)", "1,0,NULL",
			"UPDATE roads r JOIN fixes f USING (id) SET f.km = r.km"),
		afterWrites("SELECT YEAR(f.at), r.width FROM fixes f JOIN roads r USING (id)", "2000,27",
			"UPDATE fixes f JOIN roads r ON r.id = f.id SET r.width = f.width"),
		failingWrite("UPDATE roads r JOIN fixes f ON f.id = r.id SET r.lanes = r.lanes - f.lanes", "3819"),
		failingWrite("UPDATE fixes f JOIN roads r ON f.id = r.id SET r.km = 1", "3105"),
		afterWrites("SELECT SUM(n) FROM visits", "3",
			"UPDATE visits SET n = n + 1 WHERE place IN (SELECT id FROM fixes)"),
		afterWrites("SELECT ROW_COUNT(), SUM(n) FROM visits", "4,4",
			"UPDATE roads JOIN visits ON id >= place SET n = n + 1"),
	)
}

func TestATableIsUpdatedUnderTwoNames(t *testing.T) {
	const all = "SELECT * FROM t ORDER BY id"
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT AS (a + b) STORED)",
		"INSERT INTO t (id, a, b) VALUES (1, 100, 0), (2, 200, 0)",
	},
		afterWrites(all, "1,10,20,30; 2,10,20,30", "UPDATE t x JOIN t y ON x.id = y.id SET x.a = 10, y.b = 20"),
		afterWrites(all, "1,200,0,200; 2,100,0,100",
			"UPDATE t x JOIN t y ON x.id = 1 AND y.id = 2 SET x.a = y.a, y.a = x.a"),
		afterWrites(all, "1,2,0,2; 2,200,1,201", "UPDATE t x JOIN t y ON x.id + 1 = y.id SET x.a = y.id, y.b = x.id"),
		failingWrite("UPDATE t x JOIN t y ON x.id = y.id SET x.id = x.id + 5, y.b = 20", "1706"),
	)
}

func TestAJoinedDeleteTakesEachRowOnce(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE users (id INT PRIMARY KEY)", "INSERT INTO users VALUES (1), (2)",
		"CREATE TABLE reports (user INT)", "INSERT INTO reports VALUES (1), (1), (1), (7)",
	},
		afterWrites("SELECT ROW_COUNT()", "1", "DELETE users FROM users JOIN reports ON user = id"),
		afterWrites("SELECT ROW_COUNT(), SUM(user) FROM reports", "3,7",
			"DELETE reports FROM users JOIN reports ON user <= id"),
		afterWrites("SELECT ROW_COUNT()", "5", "DELETE users, reports FROM users LEFT JOIN reports ON user = id"),
		refusedWrite("DELETE reports FROM users LEFT JOIN reports ON user = id", "INSERT INTO reports VALUES (NULL)"),
		afterWrites("SELECT ROW_COUNT()", "2",
			"INSERT INTO reports VALUES (NULL)",
			"DELETE reports FROM reports LEFT JOIN users ON user = id WHERE id IS NULL"),
	)
}

func TestAnUnchangedRowWithoutAKeyMayHaveALargeValue(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (body TEXT, n INT)", "INSERT INTO t VALUES (REPEAT('a', 5000), 1)",
	}, afterWrites("SELECT ROW_COUNT()", "0", "UPDATE t SET n = 1"))
}

func TestTheClientIsToldTheKeyOfItsOwnRow(t *testing.T) {
	for _, server := range []*compattest.Server{compattest.Ours(t), compattest.MySQL(t)} {
		for write, want := range map[string]string{
			"REPLACE INTO t (name) VALUES ('c')":                                   "1 rows, key 3; 3",
			"REPLACE INTO t (name) VALUES ('a')":                                   "2 rows, key 3; 3",
			"REPLACE INTO t VALUES (1, 'b', 0)":                                    "3 rows, key 1; 2",
			"INSERT INTO t SELECT NULL, 'c', 0":                                    "1 rows, key 3; 3",
			"INSERT INTO t VALUES ('0', 'c', 0)":                                   "1 rows, key 3; 3",
			"INSERT INTO t VALUES (7, 'c', 0), (5, 'd', 0)":                        "2 rows, key 5; 2",
			"INSERT INTO t VALUES (100, 'c', 0), (DEFAULT, 'd', 0)":                "2 rows, key 101; 101",
			"INSERT IGNORE INTO t (name) VALUES ('a')":                             "0 rows, key 0; 2",
			"INSERT IGNORE INTO t (name) VALUES ('a'), ('c')":                      "1 rows, key 3; 3",
			"INSERT INTO t (name) VALUES ('a') ON DUPLICATE KEY UPDATE n = 5":      "2 rows, key 1; 2",
			"INSERT INTO t (name) VALUES ('a') ON DUPLICATE KEY UPDATE n = n":      "0 rows, key 0; 2",
			"UPDATE t SET n = LAST_INSERT_ID(42) WHERE id = 1":                     "1 rows, key 42; 42",
			"INSERT INTO t (id) VALUES (1), (DEFAULT) ON DUPLICATE KEY UPDATE n=5": "3 rows, key 3; 3",

			"INSERT INTO t (name) VALUES ('a') ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)": "0 rows, key 1; 1",

			"INSERT INTO t (id) SELECT 1 + LAST_INSERT_ID(MAX(id) + 5) FROM t":    "1 rows, key 7; 7",
			"UPDATE t SET n = 1 WHERE LAST_INSERT_ID(id + 8) ORDER BY id LIMIT 1": "1 rows, key 9; 9",
			"UPDATE t SET n = (SELECT LAST_INSERT_ID(2)) WHERE id = 1":            "1 rows, key 2; 2",
			"UPDATE t SET n = IF(id = 1, 5, LAST_INSERT_ID(id)) WHERE id = 1":     "1 rows, key 0; 2",
			"DELETE FROM t WHERE LAST_INSERT_ID(id + 8) ORDER BY id LIMIT 1":      "1 rows, key 0; 9",
		} {
			if server == nil {
				continue
			}
			conn := server.Fresh(t)
			conn.Must(t, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) UNIQUE, n INT)",
				"INSERT INTO t (name) VALUES ('a')", "INSERT INTO t (name) VALUES ('b')")
			assert.Equal(t, want, conn.Write(write)+"; "+conn.Ask("SELECT LAST_INSERT_ID()"), write)
			conn.Close()
		}
	}
}

func TestGeneratedKeysFollowTheFirst(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) UNIQUE, n INT)",
		"INSERT INTO t (name) VALUES ('a')",
	},
		afterWrites("SELECT id, name FROM t ORDER BY id", "1,a; 2,b; 3,c",
			"INSERT INTO t (name) VALUES ('b'), ('a'), ('c') ON DUPLICATE KEY UPDATE n = 1"),
		afterWrites("SELECT SUM(n) FROM t", "3",
			"INSERT INTO t (n) SELECT LAST_INSERT_ID() FROM (SELECT 1 UNION SELECT 2 UNION SELECT 3) three"),
	)
}

func TestAnUpsertReadsTheRowsThatItNames(t *testing.T) {
	const all = "SELECT name, stock, width FROM t ORDER BY id"
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, name CHAR(9) UNIQUE, stock INT DEFAULT 7, width DECIMAL(4,2) UNIQUE)",
		"INSERT INTO t VALUES (1, 'Mill', 100, 1)",
		"CREATE TABLE s (id INT, width DECIMAL(4,2))", "INSERT INTO s VALUES (1, 3.45)",
	},
		afterWrites(all, "Weir,105,1.00", "INSERT INTO t VALUES (1, 'Weir', 5, 2) "+
			"ON DUPLICATE KEY UPDATE name = VALUES(t.name), stock = stock + VALUES(db.t.stock)"),
		afterWrites(all, "Mill,7,1.00", "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE stock = VALUES(stock)"),
		afterWrites(all, "Mill,7,1.00",
			"INSERT INTO t (id) SELECT id FROM s ON DUPLICATE KEY UPDATE stock = VALUES(t.stock)"),
		afterWrites(all, "Mill,105,1.00",
			"INSERT INTO t (stock, id) VALUES (5, 1) AS n (a, b) ON DUPLICATE KEY UPDATE stock = t.stock + a"),
		afterWrites(all, "Mill,3,3.45", "INSERT INTO t (id, stock) SELECT id, width FROM s "+
			"ON DUPLICATE KEY UPDATE t.width = s.width, stock = VALUES(stock)"),
		refusedWrite("INSERT INTO t VALUES (3, 'Mill', 0, 2) ON DUPLICATE KEY UPDATE stock = 0",
			"INSERT INTO t VALUES (2, 'Weir', 0, 2)"),
		afterWrites(all, "Mill,0,1.00", "INSERT INTO t VALUES (3, 'Mill', 0, 1) ON DUPLICATE KEY UPDATE stock = 0"),
		refusedWrite("UPDATE t SET width = DEFAULT(stock)"),
	)
}

func TestIgnoreDoesNotExcuseTheQuery(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1), (2), (2), (3)"},
		failingWrite("INSERT IGNORE INTO t SELECT n FROM t a WHERE (SELECT n FROM t b WHERE b.n = a.n) > 0 ORDER BY n",
			"1242"))
}

func TestAListThatWasCutIsNotStored(t *testing.T) {
	const list = "SELECT GROUP_CONCAT(n) AS n FROM (SELECT 'abc' AS n UNION SELECT 'def') two"
	compattest.Corrects(t, []string{
		"SET group_concat_max_len = 4", "CREATE TABLE t (n TEXT)", "INSERT INTO t VALUES ('')",
	},
		failingWrite("INSERT INTO t "+list, "1260"), failingWrite("UPDATE t SET n = ("+list+")", "1260"),
		failingWrite("CREATE TABLE u AS "+list, "1260"),
		afterWrites("SELECT MAX(n) FROM t", "abc,", "INSERT IGNORE INTO t "+list),
	)
}

func TestRowsAreCounted(t *testing.T) {
	const found = "SELECT FOUND_ROWS()"
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 5), (2, 4), (3, 3), (4, 2), (5, 1)",
	},
		afterWrites(found, "5", "SELECT SQL_CALC_FOUND_ROWS * FROM t ORDER BY id LIMIT 2 OFFSET 2"),
		afterWrites(found, "5", "SELECT SQL_CALC_FOUND_ROWS * FROM t ORDER BY n LIMIT 1 OFFSET 2"),
		afterWrites(found, "5", "SELECT SQL_CALC_FOUND_ROWS id FROM t ORDER BY n LIMIT 2 OFFSET 9"),
		afterWrites(found, "2", "SELECT SQL_CALC_FOUND_ROWS DISTINCT id % 2 FROM t LIMIT 1, 1"),
		afterWrites(found, "5", "SELECT SQL_CALC_FOUND_ROWS id FROM t UNION SELECT n FROM t ORDER BY id LIMIT 1, 2"),
		afterWrites("SELECT SQL_CALC_FOUND_ROWS id FROM t UNION SELECT n FROM t ORDER BY id DESC LIMIT 1, 2", "4; 3"),
		afterWrites("SELECT ROW_COUNT()", "5", "DELETE FROM t"),
		afterWrites("SELECT ROW_COUNT()", "0", "TRUNCATE t"),
		afterWrites("SELECT ROW_COUNT()", "5", "CREATE TABLE u AS SELECT * FROM t"),
	)
}

func TestErrorsAboutKeysHaveTheWordsThatDriversParse(t *testing.T) {
	const key = " row: a foreign key constraint fails (`db`.`posts`, CONSTRAINT `author` FOREIGN KEY (`user`) " +
		"REFERENCES `users` (`id`))"
	compattest.Corrects(t, []string{
		"CREATE TABLE users (id INT PRIMARY KEY, a INT, b CHAR(1), UNIQUE KEY by_both (a, b))",
		"CREATE TABLE posts (user INT, CONSTRAINT author FOREIGN KEY (user) REFERENCES users (id))",
		"INSERT INTO users VALUES (1, 1, 'x'), (2, 1, 'y')", "INSERT INTO posts VALUES (1)",
	},
		failingWrite("INSERT INTO users (id) VALUES (1)", "1062: Duplicate entry '1' for key 'users.PRIMARY'"),
		failingWrite("UPDATE users SET b = 'x'", "1062: Duplicate entry '1-x' for key 'users.by_both'"),
		failingWrite("ALTER TABLE users ADD UNIQUE k (a)", "1062: Duplicate entry '1' for key 'users.k'"),
		failingWrite("INSERT INTO posts VALUES (9)", "1452: Cannot add or update a child"+key),
		failingWrite("DELETE FROM users", "1451: Cannot delete or update a parent"+key),
	)
}

func TestAnErrorFromWithinACascadeHasTheWordsThatDriversParse(t *testing.T) {
	const fails = "1451: Cannot delete or update a parent row: a foreign key constraint fails (`db`."
	compattest.Run(t, []string{
		"CREATE TABLE p (id INT PRIMARY KEY)",
		"CREATE TABLE c (id INT PRIMARY KEY, p INT, q INT, CONSTRAINT a FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE, " +
			"CONSTRAINT b FOREIGN KEY (q) REFERENCES p (id))",
		"CREATE TABLE g (c INT, CONSTRAINT z FOREIGN KEY (c) REFERENCES c (id))",
		"INSERT INTO p VALUES (1), (2), (3)", "INSERT INTO c VALUES (1, 1, 2), (2, 3, NULL), (3, 3, NULL)", "INSERT INTO g VALUES (3)",
	},
		failingWrite("DELETE FROM p WHERE id = 2", fails+"`c`, CONSTRAINT `b`"),
		failingWrite("DELETE FROM p WHERE id = 3", fails+"`g`, CONSTRAINT `z`"),
		failingWrite("DELETE FROM p", fails+"`g`, CONSTRAINT `z`"),
	)
}

func TestASubqueryInValuesSeesTheEarlierRows(t *testing.T) {
	const next, all = "(SELECT MAX(n) + 1 FROM lines_ x)", "SELECT * FROM lines_ ORDER BY id"
	setup := []string{
		"CREATE TABLE lines_ (id INT PRIMARY KEY AUTO_INCREMENT, n INT UNIQUE, parent INT, " +
			"FOREIGN KEY (parent) REFERENCES lines_ (id))",
		"INSERT INTO lines_ (n) VALUES (1)",
	}
	compattest.Run(t, setup,
		afterWrite("INSERT INTO lines_ (n) VALUES ("+next+"), ("+next+"), (9), (1 + "+next+")",
			"SELECT n, id - (SELECT id FROM lines_ WHERE n = 2) FROM lines_ WHERE n > 1 ORDER BY n", "2,0; 3,1; 9,2; 11,3"),
		afterWrite("INSERT INTO lines_ VALUES (5, 5, NULL), (6, 6, (SELECT id FROM lines_ x WHERE n = 5)), "+
			"(7, 7, (SELECT 6 WHERE EXISTS (SELECT 1 FROM lines_ x WHERE id = 6)))", all, "1,1,NULL; 5,5,NULL; 6,6,5; 7,7,6"),
	)
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, append(setup, "BEGIN")...)
	assert.Contains(t, conn.Ask("INSERT INTO lines_ (n) VALUES (2), ("+next+"), (1)"), "error 1062")
	conn.Must(t, "COMMIT")
	assert.Equal(t, "1,1,NULL", conn.Ask(all))
}

func TestAnAssignmentSeesNoneThatIsWrittenAfterIt(t *testing.T) {
	const (
		update = "UPDATE card c JOIN account a ON a.id = c.account SET "
		both   = "SELECT balance, amount, spare FROM account a JOIN card c ON a.id = c.account WHERE a.id = 2"
	)
	// MySQL's answer depends on the table with which its plan begins, and here that is account.
	compattest.Run(t, []string{
		"CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
		"CREATE TABLE card (id INT PRIMARY KEY, account INT, amount INT, spare INT, KEY (account))",
		"INSERT INTO account VALUES (1, 100), (2, 100)", "INSERT INTO card VALUES (1, 1, 10, 0), (2, 2, 10, 0), (3, 1, 10, 0)",
	},
		afterWrite(update+"a.balance = a.balance + c.amount, c.amount = 0 WHERE a.id = 2", both, "110,0,0"),
		afterWrite(update+"c.spare = 1, a.balance = a.balance + c.amount, c.amount = 0 WHERE a.id = 2", both, "110,0,1"),
	)
}

func TestEachPartnerOfARowSeesItsNewValues(t *testing.T) {
	const update, rates = "UPDATE orders o JOIN line l ON l.ord = o.id SET ", "SELECT rate, was FROM line ORDER BY id"
	compattest.Run(t, []string{
		"CREATE TABLE orders (id INT PRIMARY KEY, rate INT, other INT)", "INSERT INTO orders VALUES (1, 10, 1)",
		"CREATE TABLE line (id INT PRIMARY KEY, ord INT, rate INT, was INT, KEY (ord))",
		"INSERT INTO line VALUES (1, 1, 0, 0), (2, 1, 0, 0), (3, 1, 0, 0)",
	},
		afterWrite(update+"o.rate = o.rate + 10, l.rate = o.rate WHERE o.id = 1", rates, "20,0; 20,0; 20,0"),
		compattest.Case{
			Setup: []string{update + "o.rate = 20, l.rate = o.rate, l.was = o.other, o.other = 2 WHERE o.id = 1"},
			Query: rates, Want: "20,1; 20,1; 20,1", Refused: true, // MySQL shows the later assignment too
		},
	)
}

func TestARequiredDocumentThatIsNotGivenIsNull(t *testing.T) {
	const add, show = "ALTER TABLE t ADD meta JSON NOT NULL", "SELECT JSON_TYPE(meta), meta IS NULL FROM t ORDER BY id"
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"},
		afterWrites(show, "NULL,0", add),
		afterWrites(show, "NULL,0; NULL,0", add, "INSERT IGNORE INTO t (id) VALUES (2)"),
		afterWrites(show, "NULL,0; NULL,0", add, "INSERT IGNORE INTO t VALUES (2, NULL)"),
		compattest.Case{Setup: []string{add}, Query: "INSERT INTO t (id) VALUES (2)", Want: "error: 1364"},
	)
}

func TestAMemberIsANumberInAColumnOfBits(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (e ENUM('a', 'b'), s SET('a', 'b'), x BIT(16), y BIT(16))", "INSERT INTO t (e, s) VALUES ('b', 'a,b')",
	}, afterWrite("UPDATE t SET x = e, y = s", "SELECT x + 0, y + 0 FROM t", "2,3"))
}

func TestARowRefersToItselfUnderItsCollation(t *testing.T) {
	const all = "SELECT id FROM t"
	compattest.Run(t, []string{
		"CREATE TABLE t (id VARCHAR(5) PRIMARY KEY, up VARCHAR(5), FOREIGN KEY (up) REFERENCES t (id)) COLLATE utf8mb4_general_ci",
	},
		afterWrite("INSERT INTO t VALUES ('a', 'A ')", all, "a"),
		afterWrite("INSERT INTO t VALUES ('a', NULL), ('b', 'a ')", all+" ORDER BY id", "a; b"),
		failingWrite("INSERT INTO t VALUES ('a', 'b ')", "1452"),
	)
}

func TestAJoinedUpdateMayCompareWhatAnIndexComputes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE u (id INT PRIMARY KEY, n VARCHAR(20), c INT)", "INSERT INTO u VALUES (1, 'a', 0), (2, 'b', 0)",
		"CREATE TABLE o (id INT PRIMARY KEY, n VARCHAR(20), c INT, KEY ((LOWER(n))))", "INSERT INTO o VALUES (1, 'A', 0), (2, 'c', 0)",
	},
		afterWrites("SELECT c FROM u ORDER BY id", "1; 0", "UPDATE u JOIN o ON LOWER(o.n) = LOWER(u.n) SET u.c = 1"),
		afterWrites("SELECT c FROM o ORDER BY id", "1; 0", "UPDATE u JOIN o ON LOWER(o.n) = LOWER(u.n) SET o.c = 1"),
	)
}
