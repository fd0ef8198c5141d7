package server

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// In each case the rival lands between the statement's read and its commit. The rows must be those of that order.
func TestWhatAStatementReadStillHoldsWhenItLands(t *testing.T) {
	const claim = "INSERT INTO t SELECT 3, 30 WHERE NOT EXISTS "
	const untouched = "1,10; 2,20"
	for _, c := range []struct{ rival, own, want string }{
		{"INSERT INTO t VALUES (4, 30)", claim + "(SELECT 1 FROM t WHERE v = 30)", untouched + "; 4,30"},
		{"INSERT INTO u VALUES (7)", claim + "(SELECT 1 FROM u WHERE id = 7)", untouched},
		{"INSERT INTO u VALUES (7)", claim + "(SELECT 1 FROM seen)", untouched},
		{"INSERT INTO `db/side`.u VALUES (7)", claim + "(SELECT 1 FROM `db/side`.u)", untouched},
		{"INSERT INTO far.u VALUES (7)", claim + "(SELECT 1 FROM far.u)", untouched},
		{"INSERT INTO u VALUES (7)", "INSERT INTO t VALUES (3, (SELECT COUNT(*) FROM u))", untouched + "; 3,1"},
		{"INSERT INTO u VALUES (7)", "REPLACE INTO t SELECT 1, MAX(id) FROM u", "1,7; 2,20"},
		{"UPDATE t SET v = 11 WHERE id = 1", "INSERT INTO t SELECT 3, v FROM t WHERE id = 1", "1,11; 2,20; 3,11"},
		{"INSERT INTO u VALUES (1)", "UPDATE t LEFT JOIN u ON u.id = t.id SET v = 0 WHERE u.id IS NULL", "1,10; 2,0"},
		{"INSERT INTO u VALUES (1)", "DELETE FROM t WHERE id NOT IN (SELECT id FROM u)", "1,10"},
		{"UPDATE t SET v = 10 WHERE v = 20", "UPDATE t SET v = 20 WHERE v = 10", "1,20; 2,20"},
		{"UPDATE t SET v = 10 WHERE id = 2", "DELETE FROM t WHERE id IN (1, 2) AND v = 10", ""},
		{"INSERT INTO k VALUES (1, 7)", claim + "(SELECT 1 FROM k WHERE code = 7)", untouched},
		{"INSERT INTO k VALUES (1, NULL)", claim + "(SELECT 1 FROM k WHERE code IS NULL)", untouched},
		{"DELETE FROM t", "INSERT IGNORE INTO t VALUES (1, 0), (3, 0)", "1,0; 3,0"},
		{"UPDATE k SET code = 6", "INSERT INTO t SELECT id, 0 FROM k WHERE code = 5", untouched},
	} {
		node := scriptedNode{newNode(t), make(chan func() error, 1)}
		client, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node.Node}).connect("db")
		client.must("CREATE TABLE u (id INT PRIMARY KEY)", "CREATE VIEW seen AS SELECT * FROM u",
			"CREATE TABLE k (id INT PRIMARY KEY, code INT UNIQUE)", "INSERT INTO k VALUES (9, 5)",
			"CALL dolt_branch('side')", "CREATE DATABASE far", "CREATE TABLE far.u LIKE u")
		node.steps <- func() error {
			_, err := rival.ExecContext(t.Context(), c.rival)
			return err
		}
		client.must(c.own)
		assert.Equal(t, c.want, client.ask("SELECT * FROM t ORDER BY id"), c.own)
	}
}

func TestATransactionDependsOnWhatItsWritesSelected(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	a.must("CREATE TABLE copies LIKE t", "CREATE DATABASE far", "CREATE TABLE far.copies LIKE t")
	for _, c := range []struct{ level, own, want string }{
		{"REPEATABLE READ", "REPLACE INTO copies SELECT * FROM t", "^error 1213"},
		{"REPEATABLE READ", "REPLACE INTO far.copies SELECT * FROM t", "^error 1213"},
		{"REPEATABLE READ", "REPLACE INTO far.copies SELECT * FROM t WHERE id = 2", "^$"},
		{"REPEATABLE READ", "UPDATE t x JOIN t y ON y.id = 1 SET x.v = y.v WHERE x.id = 2", "^error 1213"},
		{"REPEATABLE READ", "REPLACE INTO copies SELECT * FROM t AS OF 'HEAD'", "^$"},
		{"READ COMMITTED", "REPLACE INTO copies SELECT * FROM t", "^$"},
	} {
		a.must("SET TRANSACTION ISOLATION LEVEL "+c.level, "BEGIN", c.own)
		b.must("UPDATE t SET v = v + 1 WHERE id = 1")
		assert.Regexp(t, c.want, a.ask("COMMIT"), "%s: %s", c.level, c.own)
	}
}

// Each server stands for a voter. A bot writes one place, and looks in all. Between databases only turns keep the bots
// apart, which voters get from one leader. So there they share a server.
func TestBotsClaimEachTileOnce(t *testing.T) {
	for _, places := range [][2]string{{"db", "db"}, {"db", "`db/side`"}, {"db", "far"}} {
		var node repo.Node = newNode(t)
		voter := serve(t, Options{Node: node})
		c := voter.withTable()
		c.must("CREATE TABLE claims (id INT PRIMARY KEY, tile INT)", "CALL dolt_branch('side')",
			"CREATE DATABASE far", "CREATE TABLE far.claims LIKE claims")
		claims := fmt.Sprintf("(SELECT * FROM %s.claims UNION SELECT * FROM %s.claims) c", places[0], places[1])
		var bots sync.WaitGroup
		for i := range 4 {
			if places[1] != "far" {
				voter = serve(t, Options{Node: node})
			}
			bot := voter.connect("db")
			bots.Go(func() {
				for tile := range 30 {
					assert.Empty(t, bot.ask(fmt.Sprintf("INSERT INTO %s.claims SELECT %d, %d WHERE NOT EXISTS "+
						"(SELECT 1 FROM %s WHERE tile = %[3]d)", places[i%2], 4*tile+i, tile, claims)))
				}
			})
		}
		bots.Wait()
		assert.Equal(t, "30", c.ask("SELECT COUNT(*) FROM "+claims), places)
	}
}
