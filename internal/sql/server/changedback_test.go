package server

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func (c testClient) mustAll(statements string) {
	if statements != "" {
		c.must(strings.Split(statements, "; ")...)
	}
}

func manyRows(first, count int, format string) string {
	rows := make([]string, count)
	for i := range rows {
		rows[i] = fmt.Sprintf(format, first+i)
	}
	return strings.Join(rows, ",")
}

// setAndUnset changes a row of r, and changes it back.
func setAndUnset(id int) string {
	return fmt.Sprintf("UPDATE r SET v = 7 WHERE id = %d; UPDATE r SET v = 0 WHERE id = %[1]d", id)
}

func addAndRemove(id int, name string) string {
	return fmt.Sprintf("INSERT INTO r VALUES (%d, %s, 'q', 0); DELETE FROM r WHERE id = %[1]d", id, name)
}

func TestAChangeThatWasUndoneStillClashes(t *testing.T) {
	const write = "UPDATE r SET v = 1 WHERE id = 10"
	viaSide := func(id int) string {
		const merge = "CALL dolt_merge('side')"
		return strings.ReplaceAll(strings.Replace(setAndUnset(id), "; ", "; "+merge+"; ", 1), " r ", " `db/side`.r ") + "; " + merge
	}
	undoneBy := func(id int, undo string) string { return fmt.Sprintf("UPDATE r SET v = 7 WHERE id = %d; %s", id, undo) }
	const reset, revert = "CALL dolt_reset('--hard', 'HEAD~1')", "CALL dolt_revert('HEAD')"
	load := func(first int) string { return "INSERT INTO r VALUES " + manyRows(first, 4200, "(%d, NULL, 'q', 0)") }
	cases := map[string]struct{ own, clashes, passes string }{
		"an update": {write, setAndUnset(10), setAndUnset(50)},
		"a delete":  {"DELETE FROM r WHERE id = 10", setAndUnset(10), setAndUnset(50)},
		"an insert": {"INSERT INTO r VALUES (5, NULL, 'q', 0)", addAndRemove(5, "NULL"), addAndRemove(6, "NULL")},
		"a row that came back": {
			write, "DELETE FROM r WHERE id = 10; INSERT INTO r VALUES (10, 'a', 'a', 0)",
			"DELETE FROM r WHERE id = 30; INSERT INTO r VALUES (30, 'c', 'c', 0)",
		},
		"a unique key": {"INSERT INTO r VALUES (5, 'lock', 'q', 0)", addAndRemove(6, "'LOCK'"), addAndRemove(6, "'key'")},
		"a unique key that both gave up": {
			addAndRemove(5, "'lock'"), addAndRemove(6, "'LOCK'"), addAndRemove(6, "'key'"),
		},
		"a unique key that was swapped for another": {
			"UPDATE r SET name = 'lock' WHERE id = 10; UPDATE r SET name = 'done' WHERE id = 10",
			"UPDATE r SET name = 'lock' WHERE id = 50", "UPDATE r SET name = 'key' WHERE id = 50",
		},
		"a key in another spelling": {
			"INSERT INTO word VALUES ('lock')", "INSERT INTO word VALUES ('LOCK '); DELETE FROM word",
			"INSERT INTO word VALUES ('locks '); DELETE FROM word",
		},
		"a computed unique key": {
			"INSERT INTO job (id, busy) VALUES (1, 1)", "INSERT INTO job (id, busy) VALUES (2, 1); UPDATE job SET busy = 0",
			"INSERT INTO job (id, busy) VALUES (2, 0); DELETE FROM job",
		},
		"a key that was taken in another spelling and given up": {
			"INSERT INTO word VALUES ('lock '); DELETE FROM word WHERE w = 'lock '", "INSERT INTO word VALUES ('LOCK')",
			"INSERT INTO word VALUES ('locks')",
		},
		"a reset":            {write, undoneBy(10, reset), undoneBy(50, reset)},
		"a revert":           {write, undoneBy(10, revert), undoneBy(50, revert)},
		"a fast-forward":     {write, viaSide(10), viaSide(50)},
		"a merge":            {write, "DELETE FROM bag; " + viaSide(10), "DELETE FROM bag; " + viaSide(50)},
		"a schema":           {write, "ALTER TABLE r ADD w INT; " + reset, "ALTER TABLE t ADD w INT; " + reset},
		"edits in a tree":    {write + "; SELECT SUM(v) FROM r", setAndUnset(10), setAndUnset(50)},
		"a write of no news": {"UPDATE r SET v = 0 WHERE id = 10", setAndUnset(10), setAndUnset(50)},
		"a lock":             {"SELECT v FROM r WHERE id = 10 FOR UPDATE", setAndUnset(10), setAndUnset(50)},
		"a lock on a gap":    {"SELECT v FROM r WHERE id < 9 FOR UPDATE", addAndRemove(5, "NULL"), addAndRemove(20, "NULL")},
		"a lock by an index": {"SELECT v FROM r WHERE k = 'a' FOR UPDATE", setAndUnset(10), setAndUnset(50)},
		"a row that passed through a range": {
			"SELECT v FROM r WHERE k = 'b' FOR UPDATE", "UPDATE r SET k = 'b' WHERE id = 50; UPDATE r SET k = 'z' WHERE id = 50",
			"UPDATE r SET k = 'y' WHERE id = 50; UPDATE r SET k = 'z' WHERE id = 50",
		},
		"a lock on another branch": {
			"SELECT v FROM `db/side`.r WHERE id = 10 FOR UPDATE", strings.ReplaceAll(setAndUnset(10), " r ", " `db/side`.r "),
			setAndUnset(10),
		},
		"an emptied table": {"DELETE FROM r", addAndRemove(5, "NULL"), "DELETE FROM bag"},
		"a table without a key": {
			"DELETE FROM bag WHERE v = 1; INSERT INTO bag VALUES (2)", "DELETE FROM bag WHERE v = 1; INSERT INTO bag VALUES (1)",
			"DELETE FROM bag WHERE v = 2; INSERT INTO bag VALUES (2)",
		},
		"a big transaction": {load(1000), addAndRemove(5190, "NULL"), addAndRemove(5200, "NULL")},
		"a big rival": {
			"INSERT INTO r VALUES (5190, NULL, 'q', 0)", load(1000) + "; DELETE FROM r WHERE id >= 1000",
			load(6000) + "; DELETE FROM r WHERE id >= 1000",
		},
	}
	const mark = "INSERT INTO mark VALUES (1); "
	ways := map[string]struct{ begin, before, end string }{
		"in the queue":   {"BEGIN", "", mark + "COMMIT"},
		"as it is":       {"BEGIN", "", "COMMIT"},
		"built ahead":    {"BEGIN", "", "INSERT INTO mark VALUES " + manyRows(1, 40, "(%d)") + "; COMMIT"},
		"alone":          {"BEGIN", "SELECT * FROM `db/side`.t FOR SHARE", mark + "COMMIT"},
		"with a message": {"BEGIN", "", mark + "CALL dolt_commit('-m', 'done')"},
		"by DDL":         {"BEGIN", "", mark + "CREATE TABLE fresh (id INT)"},
		"read committed": {"SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN", "", "SELECT 1 FROM mark WHERE id = 0; COMMIT"},
	}
	node := newNode(t)
	server := serve(t, Options{Node: node})
	a := server.withTable()
	rivals := []testClient{server.connect("db"), serve(t, Options{Node: node}).connect("db")}
	a.must("CREATE TABLE r (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci UNIQUE, k CHAR(1), v INT, KEY (k))",
		"INSERT INTO r VALUES (10, 'a', 'a', 0), (30, 'c', 'c', 0), (50, 'e', 'e', 0)", "CREATE TABLE mark (id INT PRIMARY KEY)",
		"CREATE TABLE job (id INT PRIMARY KEY, busy INT, slot INT AS (IF(busy = 1, 1, NULL)) VIRTUAL, UNIQUE (slot))",
		"CREATE TABLE word (w VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY)",
		"CREATE TABLE bag (v INT)", "INSERT INTO bag VALUES (1), (2)", "CALL dolt_tag('start')")
	for name, c := range cases {
		for wayName, way := range ways {
			for voter, b := range rivals {
				for rival, want := range map[string]string{c.clashes: "^error 1213", c.passes: "^(\\w{32})?$"} {
					a.must("ROLLBACK", "CALL dolt_reset('--hard', 'start')", "CALL dolt_branch('-f', 'side')")
					a.mustAll(way.begin + "; " + c.own)
					a.mustAll(way.before)
					b.mustAll(rival)
					answer := ""
					for statement := range strings.SplitSeq(way.end, "; ") {
						if answer == "" {
							answer = a.ask(statement)
						}
					}
					assert.Regexp(t, want, answer, "%s, %s, against voter %d", name, wayName, voter)
				}
			}
		}
	}
}

// Each side takes a value of a unique key, in its own row, and at least one gives it up again.
func TestAValueOfAnyUniqueKeyIsHeldOnce(t *testing.T) {
	long := func(end string) string { return "CONCAT('" + end + "', REPEAT('x', 3000))" }
	const lenient = " COLLATE utf8mb4_general_ci"
	keys := []struct{ definition, own, equal, other string }{
		{"n VARCHAR(9), UNIQUE (n)", "'lock'", "'lock'", "'key'"},
		{"n TEXT, UNIQUE (n)", "'lock'", "'lock'", "'key'"},
		{"n TEXT, UNIQUE (n)", long("a"), long("a"), long("b")},
		{"n TEXT, UNIQUE (n)", "REPEAT('x', 200)", "REPEAT('x', 200)", "REPEAT('x', 201)"},
		{"n BLOB, UNIQUE (n)", long("a"), long("a"), long("b")},
		{"n TEXT COLLATE utf8mb4_bin, UNIQUE (n)", "'lock'", "'lock '", "'locks'"},
		{"n TEXT COLLATE utf8mb4_bin, UNIQUE (n)", "CONCAT(" + long("a") + ", ' ')", long("a"), long("b")},
		{"n TEXT, UNIQUE (n(4))", "'lock1'", "'lock2'", "'loch'"},
		{"n TEXT" + lenient + ", UNIQUE (n(8))", "'lock '", "'LOCK'", "'locks'"},
		{"n TEXT COLLATE utf8mb4_0900_ai_ci, UNIQUE (n(4))", "'lock'", "'löck'", "'löch'"},
		{"n TEXT COLLATE utf8mb4_0900_ai_ci, UNIQUE (n(4))", "'löck1'", "'lock2'", "'loch'"},
		{"n VARCHAR(9)" + lenient + ", UNIQUE (n(4))", "'ḻöck1'", "'locķ2'", "'locḩ'"},
		{"n TEXT" + lenient + ", UNIQUE (n(4))", "CONCAT('löck', " + long("a") + ")", "CONCAT('LOCK', " + long("b") + ")", long("loch")},
		{"n VARCHAR(9)" + lenient + ", UNIQUE ((CONCAT(n, '')))", "'lock'", "'LÖCK '", "'locks'"},
	}
	const take, giveUp = "INSERT INTO u VALUES (%[1]d, %[2]s)", "; DELETE FROM u WHERE id = %[1]d"
	orders := [][2]string{
		{take, take + giveUp}, {take + "; SELECT COUNT(n) FROM u", take + giveUp}, {take + giveUp, take},
		{take + giveUp, take + giveUp}, {take + "; UPDATE u SET n = NULL WHERE id = %[1]d", take},
		{"SAVEPOINT s; " + take + "; ROLLBACK TO s", take},
	}
	node := newNode(t)
	server := serve(t, Options{Node: node})
	a := server.withTable()
	for voter, b := range []testClient{server.connect("db"), serve(t, Options{Node: node}).connect("db")} {
		for _, key := range keys {
			for _, order := range orders {
				for value, want := range map[string]string{key.equal: "^error 1213", key.other: "^$"} {
					a.must("ROLLBACK", "DROP TABLE IF EXISTS u", "CREATE TABLE u (id INT PRIMARY KEY, "+key.definition+")", "BEGIN")
					a.mustAll(fmt.Sprintf(order[0], 1, key.own))
					b.mustAll(fmt.Sprintf(order[1], 2, value))
					assert.Regexp(t, want, a.ask("COMMIT"), "%s, %s, %q, against voter %d", key.definition, value, order, voter)
				}
			}
		}
	}
}

// Each row's entry stays 'löc', whichever character follows.
func TestAPrefixThatIsCutElsewhereIsHeldOnce(t *testing.T) {
	const change = "UPDATE u SET n = '%s' WHERE id = 1; "
	passing, changing := fmt.Sprintf(change+change, "löck", "löcx"), fmt.Sprintf(change, "löck")
	const take = "INSERT INTO u VALUES (2, '%s'); "
	node := newNode(t)
	server := serve(t, Options{Node: node})
	a := server.withTable()
	for voter, b := range []testClient{server.connect("db"), serve(t, Options{Node: node}).connect("db")} {
		for value, want := range map[string]string{"lock": "^error 1213", "loch": "^$"} {
			taking := fmt.Sprintf(take, value)
			for _, sides := range [][2]string{
				{taking, passing}, {passing, taking}, {changing, taking + "DELETE FROM u WHERE id = 2"},
				{taking + "DELETE FROM u WHERE id = 2", changing}, {"SAVEPOINT s; " + changing + "ROLLBACK TO s", taking},
			} {
				a.must("ROLLBACK", "DROP TABLE IF EXISTS u", "CREATE TABLE u (id INT PRIMARY KEY, n TEXT COLLATE utf8mb4_0900_ai_ci, UNIQUE (n(4)))",
					"INSERT INTO u VALUES (1, 'löcx')", "BEGIN")
				a.mustAll(strings.TrimSuffix(sides[0], "; "))
				b.mustAll(strings.TrimSuffix(sides[1], "; "))
				assert.Regexp(t, want, a.ask("COMMIT"), "%q against voter %d", sides, voter)
			}
		}
	}
}

func TestManyValuesThatWereGivenUpClashWithNoOthers(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	for _, kind := range []string{"TEXT", "BLOB", "TEXT COLLATE utf8mb4_bin"} {
		for rival, want := range map[string]string{manyRows(30001, 200, "(%d, 'other %[1]d')"): "^$", "(30001, 'first 777')": "^error 1213"} {
			a.must("DROP TABLE IF EXISTS u", "CREATE TABLE u (id INT PRIMARY KEY, n "+kind+", UNIQUE (n))", "BEGIN",
				"INSERT INTO u VALUES "+manyRows(1, 20000, "(%d, 'first %[1]d')"), "UPDATE u SET n = CONCAT('second ', id)")
			b.must("INSERT INTO u VALUES " + rival)
			assert.Regexp(t, want, a.ask("COMMIT"), kind)
		}
	}
}

// The transaction counts as the later of the two, and its rows are checked against the keys that there are then.
func TestAForeignKeyThatIsAsItWasDoesNotClash(t *testing.T) {
	const link, unlink = "ALTER TABLE c ADD CONSTRAINT f FOREIGN KEY (p) REFERENCES t (id)", "ALTER TABLE c DROP FOREIGN KEY f"
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	a.must("CREATE TABLE c (id INT PRIMARY KEY, p INT, KEY (p))", "BEGIN", "INSERT INTO c VALUES (1, 1)")
	b.must(link, unlink)
	a.must("COMMIT", link, "BEGIN", "INSERT INTO c VALUES (2, 2)")
	b.must(unlink, "DELETE FROM t WHERE id = 2", link)
	assert.Contains(t, a.ask("COMMIT"), "error 1213")
	a.expect("SELECT p FROM c", "1")
}

// Long statements are prepared on other cores.
func TestLongStatementsClashAsShortOnesDo(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	a := server.withTable()
	a.must("CREATE TABLE u (id INT PRIMARY KEY, n INT UNIQUE, v INT)", "INSERT INTO u VALUES "+manyRows(1, 1000, "(%d, %[1]d, 0)"),
		"CALL dolt_tag('start')")
	change := func(id int) string { return strings.ReplaceAll(setAndUnset(id), " r ", " u ") }
	hold := func(id, n int) string {
		return fmt.Sprintf("INSERT INTO u VALUES (%d, %d, 0); DELETE FROM u WHERE id = %[1]d", id, n)
	}
	for _, b := range []testClient{server.connect("db"), serve(t, Options{Node: node}).connect("db")} {
		for _, rows := range []int{2, 900} {
			insert, among := "INSERT INTO u VALUES "+manyRows(2001, rows, "(%d, %[1]d, 0)"), " WHERE id IN ("+manyRows(1, rows, "%d")+")"
			upsert := func(row string) string {
				return "INSERT INTO u VALUES " + manyRows(1, rows, row) + " ON DUPLICATE KEY UPDATE n = VALUES(n), v = VALUES(v)"
			}
			last, next := rows, rows+1
			for i, c := range [][3]string{
				{insert, hold(2000+last, 9999), hold(2000+next, 9999)},
				{insert, hold(9999, 2000+last), hold(9999, 2000+next)},
				{insert + "; DELETE FROM u WHERE id IN (" + manyRows(2001, rows, "%d") + ")", hold(9999, 2000+last), hold(9999, 2000+next)},
				{"SAVEPOINT s; " + insert + "; ROLLBACK TO s", hold(9999, 2000+last), hold(9999, 2000+next)},
				{"UPDATE u SET v = 1" + among, change(last), change(next)},
				{"UPDATE u SET v = 0" + among, change(last), change(next)},
				{"UPDATE u SET v = 1" + among + "; UPDATE u SET v = 0" + among, change(last), change(next)},
				{"UPDATE u SET n = n + 2000" + among + "; UPDATE u SET n = n + 2000" + among, hold(9999, 2000+last), hold(9999, 2000+next)},
				{upsert("(%d, %[1]d, 1)"), change(last), change(next)},
				{upsert("(%d, %[1]d, 0)"), change(last), change(next)},
				{upsert("(%d, -%[1]d, 0)") + "; " + upsert("(%d, %[1]d, 1)"), hold(9999, -last), hold(9999, -next)},
			} {
				for rival, want := range map[string]string{c[1]: "^error 1213", c[2]: "^$"} {
					a.must("ROLLBACK", "CALL dolt_reset('--hard', 'start')", "BEGIN")
					a.mustAll(c[0])
					b.mustAll(rival)
					assert.Regexp(t, want, a.ask("COMMIT"), "case %d with %d rows", i, rows)
				}
			}
		}
	}
}

// A row is added and removed by commits that are not in the log when the transaction has its turn.
func TestAChangeUnderWayClashesOnlyIfItLands(t *testing.T) {
	for fate, want := range map[error]string{nil: "^error 1213", repo.ErrUnavailable: "^$"} {
		node := newNode(t)
		watcher := &queueWatcher{Sequencer: node.Sequencer()}
		server := serve(t, Options{Node: sequencedNode{node, watcher}})
		c, adder, remover := server.withTable(), server.connect("db"), server.connect("db")
		c.must("BEGIN", "INSERT INTO t VALUES (3, 30)")
		var release atomic.Pointer[func()]
		wait := keepUnderWay(node, adder, "INSERT INTO t VALUES (3, 0), (4, 0)", &release, fate)
		// This one clashes, and runs again on the commit under way.
		chained, removed := make(chan struct{}), make(chan string)
		watcher.chained.Store(new(sync.OnceFunc(func() { close(chained) })))
		go func() { removed <- remover.ask("DELETE FROM t WHERE id = 2 OR v = 0") }()
		<-chained
		// The transaction opens a view before its turn, and one in it.
		var views atomic.Int64
		watcher.inTurn.Store(new(func() {
			if views.Add(1) == 2 {
				call(release.Load())
			}
		}))
		assert.Regexp(t, want, c.ask("COMMIT"))
		wait()
		assert.Empty(t, <-removed)
	}
}

func TestAChangeThatWasUndoneClashesAfterTheLogIsPruned(t *testing.T) {
	for id, want := range map[int]string{1: "^error 1213", 2: "^$"} {
		node := newNode(t)
		c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
		c.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
		rival.must(fmt.Sprint("UPDATE t SET v = -v WHERE id = ", id), fmt.Sprint("UPDATE t SET v = -v WHERE id = ", id),
			"CALL dolt_commit('-am', 'both')")
		node.Prune()
		assert.Regexp(t, want, c.ask("COMMIT"))
	}
}

func TestAResetClashesAfterAnOlderPartOfTheLogIsPruned(t *testing.T) {
	node := newNode(t)
	c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	c.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
	rival.must("UPDATE t SET v = 7 WHERE id = 2")
	node.Prune()
	rival.must("UPDATE t SET v = 7 WHERE id = 1", "CALL dolt_reset('--hard', 'HEAD~1')")
	c.refused("COMMIT", 1213, "")
}

// The voter still remembers the moves to and from a commit that was reset away, pruned from the log and collected. Nothing
// tells any more which rows it changed.
func TestATransactionClashesWithACollectedCommit(t *testing.T) {
	const change = "UPDATE t SET v = -v WHERE id = 1"
	for _, c := range []struct{ pruned, logged, want string }{
		{want: "^error 1213.*log that is gone"},
		{pruned: change + "; " + change, want: "^error 1213"},
		{logged: change + "; CALL dolt_reset('--hard', 'HEAD~1')", want: "^error 1213"},
	} {
		node := newNode(t)
		server := serve(t, Options{Node: node})
		own, neighbour, rival := server.withTable(), server.connect("db"), serve(t, Options{Node: node}).connect("db")
		own.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
		rival.must("UPDATE t SET v = 7 WHERE id = 2")
		discarded, err := chunk.ParseAddr(rival.ask("SELECT HASHOF('HEAD')"))
		require.NoError(t, err)
		rival.must("CALL dolt_reset('--hard', 'HEAD~1')")
		rival.mustAll(c.pruned)
		onSubmit(node, node.Prune)
		neighbour.must("INSERT INTO t VALUES (3, 30)")
		node.Collect(discarded)
		rival.mustAll(c.logged)
		assert.Regexp(t, c.want, own.ask("COMMIT"))
	}
}

func TestATransactionThatOnlyLocksClashesWithAPrunedReset(t *testing.T) {
	node := newNode(t)
	own, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	own.must("BEGIN", "SELECT v FROM t WHERE id = 1 FOR UPDATE")
	rival.must("UPDATE t SET v = 7 WHERE id = 1", "CALL dolt_reset('--hard', 'HEAD~1')")
	node.Prune()
	assert.Regexp(t, "^error 1213.*log that is gone", own.ask("COMMIT"))

	own.must("BEGIN", "SELECT v FROM t WHERE id = 1 FOR UPDATE")
	rival.must("UPDATE t SET v = 7 WHERE id = 2")
	own.must("COMMIT")
}

// unsummarized is a voter whose summaries have fallen behind for good.
type unsummarized struct{ repo.Sequencer }

func (unsummarized) Await(ctx context.Context, _ reflog.Position) error {
	<-ctx.Done()
	return ctx.Err()
}

// logMeter counts the entries that writers read of the log.
type logMeter struct {
	repo.Sequencer
	entries *atomic.Int64
}

type meteredLog struct {
	repo.View
	entries *atomic.Int64
}

func (m logMeter) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := m.Sequencer.Applied(ctx, atLeast)
	return meteredLog{view, m.entries}, err
}

func (m meteredLog) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range m.View.Events(after) {
			if m.entries.Add(1); !yield(event, err) {
				return
			}
		}
	}
}

func TestUnrelatedCommitsAreReadOnceAtMost(t *testing.T) {
	const commits = 300
	for elsewhere, most := range map[bool]int{false: 5, true: commits + 5} {
		node, entries := newNode(t), new(atomic.Int64)
		server := serve(t, Options{Node: sequencedNode{node, logMeter{unsummarized{node.Sequencer()}, entries}}})
		c, rival, overtaker := server.withTable(), server.connect("db"), serve(t, Options{Node: node}).connect("db")
		if elsewhere {
			rival = overtaker
		}
		c.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
		for range commits {
			rival.must("UPDATE t SET v = v + 1 WHERE id = 2")
		}
		onSubmit(node, func() { assert.Empty(t, overtaker.ask("UPDATE t SET v = 0 WHERE id = 2")) })
		entries.Store(0)
		c.must("COMMIT")
		assert.LessOrEqual(t, int(entries.Load()), most)
		c.expect("SELECT v FROM t", "1; 0")
	}
}

func TestTheCleanUpAfterAClashIsNotCommitted(t *testing.T) {
	const lock, unlock = "UPDATE t SET v = 1 WHERE id = 1", "UPDATE t SET v = 10 WHERE id = 1"
	for _, interrupted := range []string{
		"CREATE TABLE u (id INT)", "TRUNCATE t", "CALL dolt_branch('x')", "BEGIN", "LOCK TABLES t WRITE", "SELECT SUM(v) FROM t",
	} {
		for _, ending := range []string{"ROLLBACK", "BEGIN", "COMMIT", "SET autocommit = 0"} {
			server := serve(t, Options{Node: newNode(t)})
			loser, winner := server.withTable(), server.connect("db")
			loser.must("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", lock)
			winner.must(lock)
			loser.refused(interrupted, 1213, "")
			loser.refused(unlock, 1213, "ROLLBACK")
			assert.Contains(t, loser.ask("UPDATE t SET v = ? WHERE id = 1", 10), "error 1213")
			loser.refused("DROP TABLE t", 1213, "ROLLBACK")
			loser.expect("SELECT v FROM t WHERE id = 1", "1")
			if ending == "COMMIT" {
				loser.refused(ending, 1213, "rolled back")
			} else {
				loser.must(ending)
			}
			loser.must("UPDATE t SET v = 2 WHERE id = 2", "COMMIT")
			winner.expect("SELECT v FROM t", "1; 2")
		}
	}
}

// Without autocommit the client's own COMMIT decides, so a loop that only sends its statements again goes on working.
func TestWithoutAutocommitAClashAtDDLNeedsNoRollback(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	c, rival := server.withTable(), server.connect("db")
	c.must("SET autocommit = 0", "UPDATE t SET v = v + 1 WHERE id = 1")
	rival.must("UPDATE t SET v = v + 1 WHERE id = 1")
	c.refused("CREATE TABLE u (id INT)", 1213, "")
	c.must("UPDATE t SET v = v + 1 WHERE id = 1", "CREATE TABLE u (id INT)")
	rival.expect("SELECT v FROM t", "12; 20")
}

// leaderLink takes a voter's questions to the leader's answerer, which may then read the voter's stage.
type leaderLink struct {
	repo.Sequencer
	leads    bool
	answerer *repo.Answerer
	asked    *atomic.Int64
}

func (l leaderLink) Leading() bool             { return l.leads }
func (l leaderLink) Contested(reflog.Ref) bool { return false }

func (l leaderLink) Serve(answerer repo.Answerer) {
	if l.leads {
		*l.answerer = answerer
	}
}

func (l leaderLink) AskLeader(ctx context.Context, q repo.Question, stage repo.Stage, _ ...reflog.Update) (repo.Answer, error) {
	l.asked.Add(1)
	body, _ := (*l.answerer)(ctx, q, stage)
	return repo.Answer{Body: body, End: func() {}}, nil
}

func TestTheLeaderChecksATransactionThatItHasFarOvertaken(t *testing.T) {
	node, answerer, asked := newNode(t), new(repo.Answerer), new(atomic.Int64)
	rival := serve(t, Options{Node: sequencedNode{node, leaderLink{node.Sequencer(), true, answerer, asked}}}).withTable()
	voter := serve(t, Options{Node: sequencedNode{node, leaderLink{unsummarized{node.Sequencer()}, false, answerer, asked}}})
	loser, bystander := voter.connect("db"), voter.connect("db")
	loser.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
	bystander.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 2")
	for range 200 {
		rival.must("UPDATE t SET v = -v WHERE id = 1")
	}
	loser.refused("COMMIT", 1213, "both sides changed it")
	bystander.must("COMMIT")
	assert.EqualValues(t, 2, asked.Load())
	rival.expect("SELECT v FROM t", "10; 1")
}
