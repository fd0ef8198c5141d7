package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var threeHundredJobs = []string{
	"CREATE TABLE jobs (id INT PRIMARY KEY, arm CHAR(36))", "CREATE TABLE split (id INT, part CHAR(5))",
	"INSERT INTO jobs (id) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) SELECT i FROM n",
}

func TestARandomTableHasOneSetOfRowsInAStatement(t *testing.T) {
	const sample = "(SELECT id FROM jobs ORDER BY RAND() LIMIT 150)"
	const lowAndHigh = "(SELECT IF(RAND() < 0.5, 0, 1000) AS shift) x"
	compattest.Run(t, threeHundredJobs,
		afterWrites("SELECT COUNT(*) FROM jobs", "150", "DELETE FROM jobs WHERE id IN (SELECT id FROM "+sample+" x)"),
		afterWrites("SELECT COUNT(*) FROM jobs", "150", "DELETE FROM jobs WHERE id NOT IN (SELECT id FROM "+sample+" x)"),
		afterWrites("SELECT COUNT(DISTINCT arm) FROM jobs", "1", "UPDATE jobs SET arm = (SELECT u FROM (SELECT UUID() u) x)"),
		afterWrites("SELECT COUNT(*) FROM jobs WHERE arm = 'a'", "150",
			"UPDATE jobs JOIN "+sample+" x ON x.id = jobs.id SET arm = 'a'"),
		afterWrites("SELECT COUNT(DISTINCT id) FROM split", "300", "INSERT INTO split WITH s AS "+sample+
			" SELECT id, 'test' FROM s UNION ALL SELECT id, 'train' FROM jobs WHERE id NOT IN (SELECT id FROM s)"),
		compattest.Case{Query: "WITH c AS (SELECT UUID() u) SELECT a.u = b.u FROM c a, c b", Want: "1"},
		compattest.Case{Query: "WITH c AS (SELECT UUID() u) SELECT u = (SELECT u FROM c) FROM c", Want: "1"},
		compattest.Case{Query: "WITH c AS (SELECT UUID() u), d AS (SELECT u FROM c) SELECT d.u = c.u FROM c, d", Want: "1"},
		compattest.Case{Query: "WITH RECURSIVE r (i, u) AS (SELECT 1, UUID() UNION ALL SELECT i + 1, UUID() FROM r " +
			"WHERE i < 5) SELECT COUNT(*) FROM r a JOIN r b ON a.u = b.u", Want: "5"},
		compattest.Case{Query: "WITH s AS " + sample + " SELECT COUNT(*) FROM s a, s b WHERE a.id = b.id AND a.id > 0",
			Want: "150"},
		compattest.Case{Query: "SELECT COUNT(DISTINCT (SELECT shift + jobs.id - jobs.id FROM " + lowAndHigh + ")) FROM jobs",
			Want: "1"},
		compattest.Case{Query: "SELECT a.u = b.u FROM (SELECT UUID() u) a, (SELECT UUID() u) b", Want: "0"},
		compattest.Case{Query: "SELECT COUNT(DISTINCT u) FROM jobs, LATERAL (SELECT CONCAT(id, UUID()) u) x", Want: "300"},
		compattest.Case{Query: "SELECT COUNT(DISTINCT (SELECT u FROM (SELECT CONCAT(jobs.id, UUID()) u) x)) FROM jobs",
			Want: "300"},
	)
}

func TestARandomOperandIsDrawnOnceForItsRow(t *testing.T) {
	const arm = "CASE FLOOR(RAND() * 3) WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END"
	const arms = "SELECT COUNT(arm) + COUNT(DISTINCT arm) FROM "
	compattest.Run(t, threeHundredJobs,
		afterWrites(arms+"jobs", "303", "UPDATE jobs SET arm = "+arm),
		afterWrites(arms+"trial", "303", "CREATE TABLE trial (id INT PRIMARY KEY, arm CHAR(1) DEFAULT ("+arm+"))",
			"INSERT INTO trial (id) SELECT id FROM jobs"),
		afterWrites("SELECT COUNT(late) FROM jobs", "300", "ALTER TABLE jobs ADD late CHAR(1) DEFAULT ("+arm+")"),
		compattest.Case{Query: "SELECT COUNT(CASE UUID_SHORT() % 2 WHEN 0 THEN 1 WHEN 1 THEN 2 END) FROM jobs", Want: "300"},
		compattest.Case{Query: "SELECT COUNT(CASE (SELECT FLOOR(RAND() * 2)) WHEN 0 THEN 1 WHEN 1 THEN 2 END) FROM jobs", Want: "300"},
		afterWrites("SELECT COUNT(part) FROM split", "300", "INSERT INTO split SELECT id, "+arm+" FROM jobs"),
		afterWrites("SELECT COUNT(part) FROM split", "40",
			"INSERT INTO split VALUES "+strings.Repeat("(1, "+arm+"), ", 39)+"(1, "+arm+")"),
		compattest.Case{Query: arms + "(SELECT " + arm + " AS arm FROM jobs LIMIT 300) x", Want: "303"},
		compattest.Case{Query: "SELECT COUNT(*) FROM jobs WHERE FLOOR(RAND() * 2) * 10 BETWEEN 4 AND 6", Want: "0"},
		compattest.Case{Query: "SELECT SUM(FLOOR(RAND() * 2) * 10 NOT BETWEEN 4 AND 6) FROM jobs", Want: "300"},
		compattest.Case{Query: "SELECT COUNT(*) FROM jobs WHERE FLOOR(RAND() * 3) IN (0, 1, 2)", Want: "300"},
		compattest.Case{Query: "SELECT COUNT(*) FROM jobs WHERE FLOOR(RAND() * 3) IN (0, '1', id - id + 2)", Want: "300"},
		compattest.Case{Query: "SELECT COUNT(*) FROM (SELECT DISTINCT g FROM (SELECT g, COUNT(*) FROM " +
			"(SELECT FLOOR(RAND() * 3) g FROM jobs) x GROUP BY g) y) z", Want: "3"},
		compattest.Case{Query: "SELECT " + strings.Repeat("CASE ", 14) + "FLOOR(RAND() * 2)" +
			strings.Repeat(" WHEN 0 THEN 1 WHEN 1 THEN 0 END", 14) + " IN (0, 1)", Want: "1"},
		compattest.Case{Query: "SELECT CASE FLOOR(RAND()) WHEN 0 THEN 1.50 WHEN 1 THEN 2 END", Want: "1.50"},
		compattest.Case{Query: "SELECT COUNT(*) FROM (SELECT COUNT(*) FROM jobs GROUP BY IFNULL(arm, UUID())) x", Want: "300"},
		refusedWrite("SELECT FLOOR(RAND() * 3), COUNT(*) FROM jobs GROUP BY 1"),
		refusedWrite("SELECT FLOOR(RAND() * 3) g, COUNT(*) FROM jobs GROUP BY g"),
	)
}

// Were the set drawn for each row, about half of the equal values would be in it.
func TestARandomSetOfATablesRowsIsDrawnOnce(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, threeHundredJobs...)
	assert.Equal(t, "1", c.Ask("SELECT COUNT(DISTINCT id - id + 1 IN (SELECT id FROM jobs WHERE RAND() < 0.5)) FROM jobs"))
	assert.Equal(t, "2", c.Ask("SELECT COUNT(DISTINCT id - id IN (SELECT FLOOR(RAND() * 2))) FROM jobs"))
}
