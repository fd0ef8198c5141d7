package server

import (
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
)

// onSubmit runs f once, between the making of the next proposal and its judging.
func onSubmit(node *repotest.Node, f func()) {
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		f()
		return nil
	}})
}

func TestReplicaRefusesWrites(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	node.SetFaults(repotest.Faults{ReadOnly: "primary-1:3306"})
	for _, write := range []string{
		"INSERT INTO t VALUES (3, 30)", "UPDATE t SET v = 1 WHERE FALSE", "CREATE TABLE u (id INT)",
		"CREATE DATABASE other", "DROP DATABASE db",
		"CALL dolt_branch('x')", "CALL dolt_checkout('-b', 'x')", "CALL dolt_commit('-m', 'x')",
		"CALL dolt_merge('main')",
		"CALL dolt_reset('--hard')", "CALL dolt_tag('v')", "LOAD DATA LOCAL INFILE 'x' INTO TABLE t",
	} {
		c.refused(write, 1290, "primary-1:3306")
	}
	c.must("CALL dolt_checkout('main')", "BEGIN", "SELECT * FROM t", "COMMIT")
}

func TestStaleNodeAnswersNothing(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	reads := []string{
		"SELECT v FROM t WHERE id = 1", "SELECT COUNT(*) FROM t", "SHOW DATABASES", "SHOW TABLES",
		"SELECT relaychain_position()",
		"SELECT hashof('main')", "SELECT * FROM information_schema.tables", "USE db", "SELECT * FROM dolt_branches",
	}
	c.must(reads...)
	node.SetFaults(repotest.Faults{Stale: true})
	for _, query := range append(reads, "BEGIN", "DROP DATABASE IF EXISTS db", "SELECT * FROM `db/none`.t") {
		c.refused(query, 1297, "try again")
	}
	c.must("SELECT 1", "SET NAMES utf8mb4")

	node.SetFaults(repotest.Faults{Unproven: true})
	for _, query := range reads {
		c.must(query)
		assert.Regexp(t, "^Warning,1297,[^;]*without proof[^;]*$", c.ask("SHOW WARNINGS"), query)
	}
}

func TestUnknownOutcomeIsNotRetried(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	c := server.withTable()
	node.SetFaults(repotest.Faults{AfterSubmit: repo.ErrUnknownOutcome})
	// The driver closes a connection that has given this error, as it would a lost one.
	server.connect("db").refused("UPDATE t SET v = v + 1", 1180, "unknown")
	server.connect("db").refused("CALL dolt_branch('x')", 1180, "unknown")
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { return repo.ErrUnavailable }})
	c.refused("UPDATE t SET v = v + 1", 1297, "try again")
	c.expect("SELECT v, relaychain_position() FROM t WHERE id = 1", "11,5")
}

func TestAFullDiskRefusesAWriteAsOneToTryAgain(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		full := &fs.PathError{Op: "write", Path: "1.pack", Err: cause}
		node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error { return full }})
		c.refused("UPDATE t SET v = v + 1", 1297, cause.Error())
		c.refused("CALL dolt_branch('x')", 1297, cause.Error())
		c.must("BEGIN", "UPDATE t SET v = v + 1")
		c.refused("COMMIT", 1297, "rolled back")
	}
	c.expect("SELECT relaychain_position()", "3")
}

// The node fails every read but would take a write, as when a majority returns in the middle of a statement.
func TestARefusedStatementWritesNothing(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	for _, write := range []string{
		"CREATE DATABASE other", "CREATE DATABASE IF NOT EXISTS other", "DROP DATABASE db",
		"ALTER DATABASE db COLLATE utf8mb4_general_ci",
		"CREATE TABLE u (id INT)", "UPDATE t SET v = 1 WHERE id = 1", "CALL dolt_branch('x')",
		"CALL dolt_commit('--allow-empty', '-m', 'x')",
	} {
		node.SetFaults(repotest.Faults{Stale: true})
		c.refused(write, 1297, "try again")
		node.SetFaults(repotest.Faults{})
		assert.Equal(t, "3", c.ask("SELECT relaychain_position()"), write)
	}
}

func TestAnErrorAfterTheWriteSaysThatItHappened(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	c, killer := server.withTable(), server.connect("db")
	kill := "KILL QUERY " + c.ask("SELECT CONNECTION_ID()")
	for _, write := range []string{
		"CALL dolt_branch('x')", "CALL dolt_tag('v')", "CREATE DATABASE other", "DROP DATABASE other", "DELETE FROM t",
	} {
		before := c.ask("SELECT relaychain_position()")
		onSubmit(node, func() { killer.must(kill) })
		assert.Regexp(t, "^(0?$|error 1180)", c.ask(write), write)
		assert.NotEqual(t, before, c.ask("SELECT relaychain_position()"), write)
	}

	c.must("BEGIN", "SELECT * FROM t")
	c.refused("CALL dolt_branch('x')", 1007, "exists")
	c.must("BEGIN", "INSERT INTO t VALUES (3, 30)")
	c.refused("CALL dolt_branch('x')", 1180, "transaction was committed.*exists")
	c.must("BEGIN", "INSERT INTO t VALUES (4, 40)")
	onSubmit(node, func() { node.SetFaults(repotest.Faults{Stale: true}) })
	c.refused("BEGIN", 1180, "transaction was committed")
	node.SetFaults(repotest.Faults{})
	c.must("ROLLBACK")
	c.expect("SELECT id FROM t", "3; 4")

	c.must("CREATE TABLE many (id INT PRIMARY KEY)")
	onSubmit(node, func() { killer.must(kill) })
	c.refused("INSERT INTO many VALUES ("+strings.Join(numbers(2*fastpath.BatchRows), "), (")+") RETURNING id", 1180,
		"write happened")
	killer.expect("SELECT COUNT(*) FROM many", fmt.Sprint(2*fastpath.BatchRows))
}

func numbers(n int) (texts []string) {
	for i := range n {
		texts = append(texts, fmt.Sprint(i))
	}
	return texts
}

func TestPanicEndsOneTransaction(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	onSubmit(node, func() { panic("on purpose") })
	c.refused("DELETE FROM t", 1815, "on purpose")
	c.must("INSERT INTO t VALUES (3, 30)")
	c.expect("SELECT COUNT(*) FROM t", "3")
}

// TestRaces lets a writer on another voter in just before a proposal is judged.
func TestRaces(t *testing.T) {
	const recreate = "CALL dolt_branch('-D', 'x')|CALL dolt_branch('x')"
	for _, race := range []struct{ ours, theirs, answer, check, want string }{
		{"CALL dolt_branch('y', 'x')", "DELETE FROM `db/x`.t", "^0$", "SELECT COUNT(*) FROM `db/y`.t", "0"},
		{"CALL dolt_branch('y', 'x')", "CALL dolt_branch('-D', 'x')", "1049", "SELECT name FROM dolt_branches", "main"},
		{"CALL dolt_branch('y')", "CALL dolt_branch('y')", "1007", "SELECT relaychain_position()", "5"},
		{
			"CALL dolt_branch('-d', 'x')", "DELETE FROM `db/x`.t", "not fully merged",
			"SELECT COUNT(*) FROM `db/x`.t", "0",
		},
		{"CALL dolt_branch('-m', 'x', 'y')", "DELETE FROM `db/x`.t", "^0$", "SELECT COUNT(*) FROM `db/y`.t", "0"},
		{"CALL dolt_branch('-D', 'x')", recreate, "1213", "SELECT COUNT(*) FROM `db/x`.t", "2"},
		{
			"CALL dolt_branch('-D', 'x')", "CALL relaychain_default_branch('x')", "default",
			"SELECT active_branch()", "x",
		},
		{
			"CALL relaychain_default_branch('x')", "CALL dolt_branch('-D', 'x')", "1049",
			"SELECT active_branch()", "main",
		},
		{
			"CALL dolt_branch('Fix')", "CALL dolt_branch('fix')", "1007", "SELECT name FROM dolt_branches",
			"fix; main; x",
		},
		{
			"CALL dolt_branch('-m', 'x', 'Y')", "CALL dolt_branch('y')", "1007", "SELECT name FROM dolt_branches",
			"main; x; y",
		},
		{"CREATE DATABASE Maps", "CREATE DATABASE maps", "1007", "SELECT relaychain_position()", "5"},
		{"DELETE FROM `db/x`.t", recreate, "1213", "SELECT COUNT(*) FROM `db/x`.t", "2"},
		{"UPDATE t SET v = v + 1", "UPDATE t SET v = v * 2", "^$", "SELECT v FROM t", "21; 41"},
		{"UPDATE t SET v = 1 WHERE id = 1", "UPDATE t SET v = 2", "^$", "SELECT v FROM t", "1; 2"},
		{"UPDATE t SET v = 1 WHERE id = 1", "UPDATE t SET v = 2 WHERE id = 2", "^$", "SELECT v FROM t", "1; 2"},
		{"UPDATE t SET v = 1 WHERE id = 1", "DELETE FROM t WHERE id = 1", "^$", "SELECT id FROM t", "2"},
		{"UPDATE `db/x`.t SET v = 1 WHERE id = 1", recreate, "1213", "SELECT v FROM `db/x`.t", "10; 20"},
		{"INSERT INTO t VALUES (3, 1)", "INSERT INTO t VALUES (3, 2)", "1062", "SELECT v FROM t WHERE id = 3", "2"},
		{"CREATE DATABASE other", "CREATE DATABASE other", "1007", "SELECT relaychain_position()", "5"},
	} {
		t.Run(race.ours+" against "+race.theirs, func(t *testing.T) {
			node := newNode(t)
			ours, theirs := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
			ours.must("CALL dolt_branch('x')")
			onSubmit(node, func() {
				for query := range strings.SplitSeq(race.theirs, "|") {
					assert.NotContains(t, theirs.ask(query), "error")
				}
			})
			assert.Regexp(t, race.answer, ours.ask(race.ours))
			ours.expect(race.check, race.want)
		})
	}
}

func TestConcurrentWritersAllSucceed(t *testing.T) {
	const writers, rounds = 12, 15
	node := newNode(t)
	voters := []testServer{serve(t, Options{Node: node}), serve(t, Options{Node: node})}
	c := voters[0].withTable()
	c.must("CREATE TABLE events (id INT PRIMARY KEY AUTO_INCREMENT, writer INT)")
	var group sync.WaitGroup
	for w := range writers {
		writer := voters[w%2].connect("db")
		group.Go(func() {
			for round := range rounds {
				assert.Empty(t, writer.ask("UPDATE t SET v = v + 1 WHERE id = 1"))
				assert.Empty(t, writer.ask("INSERT INTO events (writer) VALUES (?)", w))
				assert.Equal(t, fmt.Sprint(round+1), writer.ask("SELECT COUNT(*) FROM events WHERE writer = ?", w))
				assert.Equal(t, "0", writer.ask("CALL dolt_branch('-f', ?)", fmt.Sprint("w", w)))
			}
		})
	}
	group.Wait()
	c.expect("SELECT v FROM t WHERE id = 1", fmt.Sprint(10+writers*rounds))
	c.expect("SELECT COUNT(*) FROM dolt_log", fmt.Sprint(4+2*writers*rounds))
	c.expect("SELECT COUNT(*) FROM (SELECT * FROM relaychain_log ORDER BY position DESC) l",
		fmt.Sprint(4+3*writers*rounds))
}

func TestLogShowsGaps(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('x')", "CALL dolt_branch('y')")
	node.Resync(2, 3)
	c.expect("SELECT position, kind, ref FROM relaychain_log",
		"3,move,refs/heads/main; 5,resync,NULL; 5,create,refs/heads/x; 5,create,refs/heads/y")
	assert.Contains(t, c.ask("SHOW WARNINGS"), "pruned")
	c.expect("SELECT kind FROM relaychain_log WHERE position > 4 LIMIT 1", "resync")
	c.expect("SELECT COUNT(*) FROM relaychain_log WHERE position > 2", "4")
	c.refused("SELECT * FROM relaychain_log WHERE position > 1", 1105, "pruned")
}

func TestACommitThatIsCollectedBeforeItsBranchLandsIsNotFound(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	hash := c.ask("SELECT HASHOF('main')")
	node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error { return chunk.Missing(p.Targets()...) }})
	c.refused("CALL dolt_branch('old', '"+hash+"')", 1049, "not found: "+hash)
	c.refused("CALL dolt_tag('old', '"+hash+"~1')", 1049, "not found: "+hash)
	c.refused("CALL dolt_branch('old', 'main')", 1105, "missing") // a ref keeps its commit, so that is damage
}
