package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// readCounter counts the positions that transactions take. A statement takes one for each run on the whole table.
type readCounter struct {
	repo.Node
	reads *atomic.Int64
}

func (n readCounter) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	n.reads.Add(1)
	return n.Node.Read(ctx, need)
}

// raceAlter lands one of writes before each proposal of an ALTER TABLE. The outcome must be that of the same statements
// in a row. It reports whether the table was altered in one run.
func raceAlter(t *testing.T, key, alter string, writes ...string) (oneRun bool) {
	if !strings.HasPrefix(alter, "CREATE ") {
		alter = "ALTER TABLE places " + alter
	}
	prepare := func(c testClient) {
		c.must("CREATE TABLE places (id INT NOT NULL"+key+", a INT, u INT, name VARCHAR(20), note TEXT, KEY by_a (a))",
			"INSERT INTO places WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20) "+
				"SELECT i, 1 + i % 2, i, CONCAT(i, ''), REPEAT('x', 400 * i) FROM n")
	}
	outcome := func(c testClient, answer string) []string {
		rows := strings.Split(strings.ReplaceAll(c.ask("SELECT * FROM places"), strings.Repeat("x", 400), "X"), "; ")
		slices.Sort(rows)
		return []string{
			answer, c.ask("SHOW WARNINGS"), c.ask("SHOW TABLES"), c.ask("SHOW CREATE TABLE places"),
			strings.Join(rows, "; "), c.ask("SELECT COUNT(*) FROM places"),
			c.ask("SELECT COUNT(*) FROM places WHERE a = 1"), c.ask("SELECT COUNT(*) FROM places WHERE u = 2"),
			c.ask("SELECT * FROM t"),
		}
	}
	node, reads := newNode(t), new(atomic.Int64)
	rival := serve(t, Options{Node: node}).withTable()
	prepare(rival)
	c, landed := serve(t, Options{Node: readCounter{node, reads}}).connect("db"), 0
	var rivalWrites atomic.Bool
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		if !rivalWrites.Load() && landed < len(writes) {
			rivalWrites.Store(true)
			defer rivalWrites.Store(false)
			rival.ask(writes[landed])
			landed++
		}
		return nil
	}})
	reads.Store(0)
	answer := c.ask(alter)
	oneRun = reads.Load() == 1
	got := outcome(c, answer)

	model := serve(t, Options{Node: newNode(t)}).withTable()
	prepare(model)
	for _, write := range writes[:landed] {
		model.ask(write)
	}
	assert.Equal(t, outcome(model, model.ask(alter)), got, "%s, after %q", alter, writes[:landed])
	assert.Positive(t, landed, alter)
	return oneRun
}

var rowWiseAlters = []string{
	"ADD COLUMN b INT", "ADD COLUMN b INT NOT NULL DEFAULT 7 FIRST", "ADD COLUMN b INT NOT NULL",
	"ADD COLUMN b INT DEFAULT (a + u)", "ADD COLUMN b INT AS (a * u) STORED", "ADD COLUMN b INT AS (a * u), ADD KEY (b)",
	"DROP COLUMN name", "DROP COLUMN u, DROP COLUMN name, DROP COLUMN note", "DROP COLUMN u, ADD COLUMN u INT DEFAULT 2",
	"MODIFY name BIGINT", "MODIFY u VARCHAR(9)", "MODIFY u INT NOT NULL", "MODIFY note LONGBLOB", "CHANGE name title CHAR(5)",
	"ADD KEY (u)", "ADD UNIQUE (u)", "DROP KEY by_a", "ADD CHECK (u < 100)", "CONVERT TO CHARACTER SET latin1",
	"ADD FOREIGN KEY (a) REFERENCES t (id)", "ALTER COLUMN u SET DEFAULT 5", "CREATE INDEX by_u ON PLACES (u)",
}

func TestAnAlterThatOthersOvertakeIsNotRunOnTheWholeTableAgain(t *testing.T) {
	for _, key := range []string{" PRIMARY KEY", " PRIMARY KEY AUTO_INCREMENT", ""} {
		for _, alter := range rowWiseAlters {
			assert.True(t, raceAlter(t, key, alter,
				"UPDATE places SET u = 3 - u, a = 3 - a, name = '99', note = REPEAT('x', 9200) WHERE id < 3",
				"INSERT INTO places VALUES (30, 1, 30, '30', NULL), (31, 2, 31, NULL, '')",
				"DELETE FROM places WHERE id IN (1, 5, 31)"), "%s:%s", alter, key)
		}
	}
	for _, alter := range []string{"DROP PRIMARY KEY", "DROP PRIMARY KEY, ADD PRIMARY KEY (u)", "MODIFY id CHAR(3)"} {
		assert.True(t, raceAlter(t, " PRIMARY KEY", alter, "UPDATE places SET u = 3 - u WHERE id < 3"), alter)
	}
	assert.True(t, raceAlter(t, "", "DROP COLUMN id, DROP COLUMN u, DROP COLUMN name, DROP COLUMN note",
		"INSERT INTO places SELECT * FROM places WHERE id < 4", "DELETE FROM places WHERE id = 2 LIMIT 1"))
}

func TestAnAlterMeetsWhatOthersWroteMeanwhile(t *testing.T) {
	for _, race := range [][2]string{
		{"ADD UNIQUE (u)", "UPDATE places SET u = 9 WHERE id = 1"},
		{"DROP PRIMARY KEY, ADD PRIMARY KEY (u)", "UPDATE places SET u = 9 WHERE id = 1"},
		{"MODIFY u INT NOT NULL", "UPDATE places SET u = NULL WHERE id = 9"},
		{"MODIFY name BIGINT", "UPDATE places SET name = 'nine' WHERE id = 9"},
		{"ADD CHECK (u < 100)", "UPDATE places SET u = 100 WHERE id = 9"},
		{"ADD FOREIGN KEY (a) REFERENCES t (id)", "UPDATE places SET a = 3 WHERE id = 9"},
		{"ADD FOREIGN KEY (a) REFERENCES t (id)", "DELETE FROM t WHERE id = 2"},
		{"ADD FOREIGN KEY (a) REFERENCES places (id)", "DELETE FROM places WHERE id = 2"},
		{"DROP PRIMARY KEY, ADD COLUMN n INT PRIMARY KEY AUTO_INCREMENT", "INSERT INTO places (id) VALUES (0)"},
		{"DROP PRIMARY KEY", "ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES places (id)"},
		{"ADD COLUMN b INT", "ALTER TABLE places ADD COLUMN c INT DEFAULT 4"},
		{"ADD COLUMN b INT", "DROP TABLE places"},
		{"ADD COLUMN b INT DEFAULT 1", "TRUNCATE places"},
		{"ADD COLUMN b INT DEFAULT 1, RENAME TO spots", "DELETE FROM places WHERE id = 2"},
	} {
		raceAlter(t, " PRIMARY KEY", race[0], race[1])
	}
}

func TestAnAlterBesideRandomWrites(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(of ...string) string { return of[random.IntN(len(of))] }
		number := func() string { return pick("1", "2", "NULL", "200", fmt.Sprint(random.IntN(40))) }
		writes := []string{"UPDATE places SET note = '' WHERE id = 1"}
		for range 4 {
			writes = append(writes, strings.ReplaceAll(pick(
				"UPDATE places SET "+pick("a", "u", "name", "id")+" = "+number()+" WHERE id = #",
				"INSERT INTO places VALUES (#, "+number()+", "+number()+", "+number()+", 'z')",
				"DELETE FROM places WHERE id = #", "UPDATE t SET v = #", "DELETE FROM t WHERE id = 2",
			), "#", fmt.Sprint(1+random.IntN(30))))
		}
		raceAlter(t, pick(" PRIMARY KEY", ""), pick(rowWiseAlters...), writes...)
	}
}

func TestAnAlterWithARandomDefaultGivesEachRowAValue(t *testing.T) {
	node := newNode(t)
	c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	onSubmit(node, func() { assert.Empty(t, rival.ask("REPLACE INTO t VALUES (2, 21), (3, 30)")) })
	c.must("ALTER TABLE t ADD COLUMN token CHAR(36) NOT NULL DEFAULT (UUID()), ADD UNIQUE (token)")
	c.expect("SELECT GROUP_CONCAT(v ORDER BY id), COUNT(DISTINCT token) FROM t", "10,21,30,3")
}
