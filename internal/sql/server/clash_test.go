package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestRivals has a transaction do its own statements and write to another table, while a rival commits first.
func TestRivals(t *testing.T) {
	const serializable = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; "
	const change, other = "UPDATE r SET v = 7 WHERE id = 10", "UPDATE r SET v = 7 WHERE id = 50"
	cases := []struct{ own, clashes, passes string }{
		{"UPDATE r SET v = 0 WHERE id = 10", change, other},
		{"UPDATE r SET v = v WHERE k = 'a'", "DELETE FROM r WHERE id = 10", other},
		{"UPDATE r x SET x.v = (id = 30) WHERE id + 0 < 40", change, other},
		{"UPDATE t JOIN r ON r.id = t.v SET r.v = 0, t.v = 99 WHERE t.id = 1", change, other},
		{"UPDATE t LEFT JOIN r x ON x.id = t.v SET x.v = 0", change, "DELETE FROM bag"},
		{"REPLACE INTO r VALUES (10, 'a', 0)", "DELETE FROM r WHERE id = 10", other},
		{"INSERT INTO r VALUES (10, 'z', 0) ON DUPLICATE KEY UPDATE v = 0", change, other},
		{"INSERT INTO r VALUES (10, 'z', 1), (10, 'z', 0) ON DUPLICATE KEY UPDATE v = VALUES(v)", change, other},
		{"UPDATE r SET v = 1 WHERE id = 10; UPDATE r SET v = 0 WHERE id = 10", change, other},
		{"UPDATE r SET id = 11 WHERE id = 10; UPDATE r SET id = 10 WHERE id = 11", change, other},
		{"INSERT INTO r VALUES (5, 'q', 0); DELETE FROM r WHERE id = 5", "INSERT INTO r VALUES (5, 'p', 1)", other},
		{"DELETE FROM r WHERE id = 10", "DELETE FROM r WHERE id = 10", other},
		{"INSERT INTO r VALUES (5, 'q', 0)", "INSERT INTO r VALUES (5, 'q', 0)", other},
		{"DELETE FROM r", "INSERT INTO r VALUES (5, 'q', 0)", "DELETE FROM t"},
		{"UPDATE bag SET v = 1 WHERE v = 1", "DELETE FROM bag WHERE v = 1", "DELETE FROM bag WHERE v = 2"},
		{"SELECT v FROM r WHERE id = 10 FOR UPDATE", change, other},
		{"SELECT v FROM r WHERE id = 11 FOR SHARE", "INSERT INTO r VALUES (11, 'q', 0)", change},
		{"SELECT v FROM r WHERE id < 20 LOCK IN SHARE MODE", "INSERT INTO r VALUES (-4, 'q', 0)", other},
		{"SELECT id FROM r WHERE k = 'b' FOR SHARE OF r", "UPDATE r SET k = 'B' WHERE id = 50", other},
		{"SELECT COUNT(*) FROM r FOR UPDATE", "INSERT INTO r VALUES (60, 'q', 0)", "DELETE FROM t"},
		{"SELECT MAX(id) FROM r FOR UPDATE", "INSERT INTO r VALUES (60, 'q', 0)", "DELETE FROM t"},
		{"SELECT (SELECT v FROM r WHERE id = 10 FOR UPDATE) UNION SELECT 1", change, other},
		{"PREPARE p FROM 'SELECT v FROM r WHERE id = 10 FOR UPDATE'; EXECUTE p", change, other},
		{"SELECT 1 FROM r WHERE id = 10 FOR UPDATE", "ALTER TABLE r ADD w INT", "ALTER TABLE t ADD w INT"},
		{"SELECT 1 FROM `db/side`.r WHERE id = 10 FOR UPDATE", "DELETE FROM `db/side`.r WHERE id = 10", change},
		{"SELECT 1 FROM `db/side`.r FOR UPDATE", "CALL dolt_branch('-D', 'side')", change},
		// Two holders of one lock meet in what they go on to read.
		{"SELECT 1 FROM t WHERE id = 1 FOR UPDATE; SELECT v FROM r WHERE id = 10", change, other},
		{"UPDATE t SET v = v WHERE id = 1; SELECT SUM(v) FROM r WHERE id < 20", change, other},
		{serializable + "SELECT SUM(v) FROM r", other, "DELETE FROM t"},
		{serializable + "SELECT v FROM r WHERE id = 10", change, other},
		{serializable + "UPDATE r SET k = 'z' WHERE v = 7", other, "DELETE FROM t"},
		{serializable + "UPDATE r SET v = 1 WHERE id = 11", "INSERT INTO r VALUES (11, 'q', 0)", other},
		{serializable + "DELETE FROM r WHERE id < 20 AND v = 7", change, other},
		{serializable + "DELETE FROM r WHERE k = 'c' AND v = 0", "INSERT INTO r VALUES (5, 'c', 0)", other},
	}
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	a.must("CREATE TABLE r (id INT PRIMARY KEY, k VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, v INT, KEY (k))",
		"INSERT INTO r VALUES (10, 'a', 0), (30, 'c', 0), (50, 'e', 0)", "CREATE TABLE mark (id INT PRIMARY KEY)",
		"CREATE TABLE bag (v INT)", "INSERT INTO bag VALUES (1), (2)", "CALL dolt_tag('start')")
	for _, c := range cases {
		own, isSerializable := strings.CutPrefix(c.own, serializable)
		for rival, want := range map[string]string{c.clashes: "^error 1213", c.passes: "^$"} {
			for _, last := range []string{"INSERT INTO mark VALUES (1)", ""} {
				a.must("CALL dolt_reset('--hard', 'start')", "CALL dolt_branch('-f', 'side')")
				if isSerializable {
					a.must(strings.TrimSuffix(serializable, "; "))
				}
				a.must("BEGIN")
				a.must(strings.Split(own, "; ")...)
				b.must(rival)
				if last != "" {
					a.must(last)
				} else if isSerializable && strings.HasPrefix(own, "SELECT") {
					// Everything that it read was true at one position.
					assert.Empty(t, a.ask("COMMIT"))
					continue
				}
				assert.Regexp(t, want, a.ask("COMMIT"), "%s, and %s, against %s", c.own, last, rival)
			}
		}
	}
}

func TestLocksThatCannotBeKeptAreRefused(t *testing.T) {
	a := serve(t, Options{Node: newNode(t)}).withTable()
	for _, clause := range []string{"UPDATE NOWAIT", "UPDATE SKIP LOCKED", "SHARE NOWAIT", "UPDATE OF t SKIP LOCKED"} {
		a.refused("SELECT * FROM t FOR "+clause, 1235, "SKIP LOCKED")
	}
	a.refused("CREATE VIEW locking AS SELECT * FROM t FOR UPDATE", 1235, "view")
	a.must("CREATE DATABASE far", "CREATE TABLE far.t (id INT)", "BEGIN", "SELECT * FROM t FOR UPDATE",
		"INSERT INTO far.t VALUES (1)")
	a.refused("COMMIT", 1235, "protect rows of another")
	a.expect("SELECT COUNT(*) FROM far.t", "0")
}

func TestAWideFootprintStillClashes(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	rows := make([]string, 40_000)
	for i := range rows {
		rows[i] = fmt.Sprintf("(%d, 0)", 10+i)
	}
	a.must("INSERT INTO t VALUES " + strings.Join(rows, ","))
	for id, want := range map[int]string{10: "^error 1213", 20_001: "^error 1213", 40_009: "^error 1213", 2: "^$"} {
		a.must("BEGIN", "UPDATE t SET v = v WHERE id >= 10")
		b.must(fmt.Sprintf("UPDATE t SET v = v + 1 WHERE id = %d", id))
		require.Regexp(t, want, a.ask("COMMIT"), id)
	}
}

func TestOneRowStaysLive(t *testing.T) {
	node := newNode(t)
	first := serve(t, Options{Node: node}).withTable()
	clients := []testClient{first, serve(t, Options{Node: node}).connect("db")}
	for range 50 {
		first.must("UPDATE t SET v = 0")
		var group sync.WaitGroup
		for i, c := range clients {
			group.Go(func() { assert.Empty(t, c.ask(fmt.Sprintf("UPDATE t SET v = (id = %d)", i+1))) })
		}
		group.Wait()
		first.expect("SELECT SUM(v) FROM t", "1")
	}
}

// Each server stands for a primary, and a new one for a restart.
func TestNoValueIsGivenTwice(t *testing.T) {
	node := newNode(t)
	start := func() testClient { return serve(t, Options{Node: node}).connect("db") }
	serve(t, Options{Node: node}).withTable().must("CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT, v INT)",
		"CALL dolt_branch('b0')", "CALL dolt_branch('b1')", "CALL dolt_branch('b2')")
	clients := []testClient{start(), start(), start()}
	random := rand.New(rand.NewPCG(1, 2))
	highest := 0
	for range 600 {
		i, table := random.IntN(3), fmt.Sprintf("`db/b%d`.n", random.IntN(3))
		switch n := random.IntN(60); {
		case n == 0:
			clients[i] = start()
		case n == 1:
			node.LoseCounters()
		case n < 4:
			clients[i].must("TRUNCATE " + table)
		case n < 10:
			highest += 1 + random.IntN(3)
			clients[i].must(fmt.Sprintf("INSERT INTO %s VALUES (%d, 0)", table, highest))
		default:
			rows, first := 1+random.IntN(3), 0
			clients[i].must("INSERT INTO " + table + " (v) VALUES (1)" + strings.Repeat(", (1)", rows-1))
			_, err := fmt.Sscan(clients[i].ask("SELECT LAST_INSERT_ID()"), &first)
			require.NoError(t, err)
			require.Greater(t, first, highest)
			highest = first + rows - 1
			clients[i].expect("SELECT MAX(id) FROM "+table, fmt.Sprint(highest))
		}
	}
}

func TestALostCounterRepeatsNoValueThatNoBranchHas(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	const create = "CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT)"
	c.must(create, "CALL dolt_branch('gone')", "INSERT INTO `db/gone`.n VALUES (NULL), (NULL)",
		"CALL dolt_branch('-D', 'gone')", "BEGIN", "INSERT INTO n VALUES (NULL)", "ROLLBACK")
	node.LoseCounters()
	c = serve(t, Options{Node: node}).connect("db")
	c.must("INSERT INTO n VALUES (NULL)")
	c.expect("SELECT id > 3 FROM n", "1")

	node.LoseCounters()
	c.must("DROP TABLE n", create, "INSERT INTO n VALUES (NULL)")
	c.expect("SELECT id FROM n", "1")
}

func TestALoneClientSeldomReserves(t *testing.T) {
	node := newNode(t)
	a := serve(t, Options{Node: node}).withTable()
	a.must("CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT)")
	for range 500 {
		a.must("INSERT INTO n VALUES (NULL)")
	}
	a.expect("SELECT MIN(id), MAX(id) FROM n", "1,500")
	require.Less(t, node.Reservations(), 12)
}

// Earlier releases knew only the counters of names, as they are still stored, and the ceilings in the log.
func TestARenamedTableGoesOnAboveTheValuesOfOtherNodes(t *testing.T) {
	for _, lost := range []bool{false, true} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must("CREATE TABLE a (id INT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO a () VALUES (), (), ()")
		c.must("INSERT INTO a () VALUES ()") // which leaves this node some values
		other := serve(t, Options{Node: node}).connect("db")
		other.must("BEGIN", "INSERT INTO a () VALUES ()", "ROLLBACK")
		if lost {
			node.LoseCounters()
		}
		c.must("RENAME TABLE a TO b", "INSERT INTO b () VALUES ()")
		c.expect("SELECT MAX(id) > "+other.ask("SELECT LAST_INSERT_ID()")+" FROM b", "1")
	}
}

func TestARenamedTableGoesOnAboveTheCounterOfItsFormerName(t *testing.T) {
	for _, lost := range []bool{false, true} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		c.must("CREATE TABLE a (id INT PRIMARY KEY AUTO_INCREMENT)", "CALL dolt_branch('edit')", "RENAME TABLE a TO b")
		c.must("CALL dolt_tag('renamed')", "CALL dolt_reset('--hard', 'edit')") // so that no draw under a knows of b
		c.must("BEGIN", "INSERT INTO a () VALUES (), (), ()", "ROLLBACK", "CALL dolt_reset('--hard', 'renamed')")
		if lost {
			node.LoseCounters()
		}
		restarted := serve(t, Options{Node: node}).connect("db")
		restarted.must("INSERT INTO b () VALUES ()")
		restarted.expect("SELECT id > 3 FROM b", "1")
	}
}
