package server

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// The first commit lands, and its writer gives it up, just as the second has its turn and a view without it.
func TestACommitThatWasGivenUpHidesNoRival(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	server := serve(t, Options{Node: sequencedNode{node, watcher}})
	second, first := server.withTable(), server.connect("db")
	for c, id := range map[testClient]string{first: "3", second: "4"} {
		c.must("BEGIN", "SELECT * FROM t WHERE id > 2 FOR UPDATE", "INSERT INTO t VALUES ("+id+", 0)")
	}
	submitted, released := make(chan struct{}), make(chan struct{})
	node.SetFaults(repotest.Faults{AfterSubmit: repo.ErrUnknownOutcome, BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		close(submitted)
		<-released
		return nil
	}})
	var committer sync.WaitGroup
	committer.Go(func() { assert.Contains(t, first.ask("COMMIT"), "error 1180") })
	<-submitted
	var views atomic.Int64
	watcher.inTurn.Store(new(func() {
		if views.Add(1) == 2 { // one is opened before the turn
			close(released)
			committer.Wait()
		}
	}))
	second.refused("COMMIT", 1213, "")
	server.connect("db").expect("SELECT id FROM t WHERE id > 2", "3")
}

const resetLast = "CALL dolt_reset('--hard', 'HEAD~1')"

// The second has its turn on a view whose head the first does not follow. That head is then reset away.
func TestAResetHidesNoRivalUnderWay(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	server := serve(t, Options{Node: sequencedNode{node, watcher}})
	second, first, other := server.withTable(), server.connect("db"), serve(t, Options{Node: node}).connect("db")
	for c, id := range map[testClient]string{first: "3", second: "4"} {
		c.must("BEGIN", "SELECT * FROM t WHERE id > 2 FOR UPDATE", "INSERT INTO t VALUES ("+id+", 0)")
	}
	submitted, released, firstEnd := make(chan struct{}), make(chan struct{}), make(chan string)
	onSubmit(node, func() {
		close(submitted)
		<-released
	})
	go func() { firstEnd <- first.ask("COMMIT") }()
	<-submitted
	other.must("UPDATE t SET v = 0 WHERE id = 1")
	var views atomic.Int64
	watcher.inTurn.Store(new(func() {
		if views.Add(1) == 2 {
			assert.Equal(t, "0", other.ask(resetLast))
			close(released)
		}
	}))
	assert.Regexp(t, "^error 1213", second.ask("COMMIT")+<-firstEnd)
	other.expect("SELECT COUNT(*) FROM t WHERE id > 2", "1")
}

// The rival's voter knows of no turn, as after a change of leader.
func TestAWriteExpectsWhatItReadOfAnotherDatabase(t *testing.T) {
	const book = "INSERT INTO %s.t SELECT 7, 0 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM %s.t WHERE id = 7)"
	node := newNode(t)
	c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	c.must("CREATE DATABASE west", "CREATE TABLE west.t (id INT PRIMARY KEY, v INT)")
	onSubmit(node, func() { assert.Empty(t, rival.ask(fmt.Sprintf(book, "west", "db"))) })
	c.must(fmt.Sprintf(book, "db", "west"))
	c.expect("SELECT 'db' FROM db.t WHERE id = 7 UNION ALL SELECT 'west' FROM west.t", "west")
}

func TestAChangeAndItsResetBetweenTheCheckAndTheEntryClash(t *testing.T) {
	const change = "UPDATE t SET v = 7 WHERE id = %d"
	for _, c := range []struct{ own, branch string }{
		{"SELECT * FROM t WHERE id = 1 FOR UPDATE", "main"},
		{"SELECT * FROM `db/side`.t WHERE id = 1 FOR UPDATE", "side"},
		{"SELECT * FROM t WHERE id = 1 FOR UPDATE; SELECT * FROM `db/side`.t FOR UPDATE", "main"},
	} {
		for id, want := range map[int]string{1: "^error 1213", 2: "^$"} {
			node := newNode(t)
			own := serve(t, Options{Node: node}).withTable()
			own.mustAll("CALL dolt_branch('side'); BEGIN; " + c.own + "; INSERT INTO t VALUES (3, 30)")
			rival := serve(t, Options{Node: node}).connect("db/" + c.branch)
			onSubmit(node, func() { assert.Equal(t, "0", rival.ask(fmt.Sprintf(change, id))+rival.ask(resetLast)) })
			assert.Regexp(t, want, own.ask("COMMIT"), "%s, against row %d", c.own, id)
		}
	}
}

func TestAChangeAndItsResetClashAfterTheyArePruned(t *testing.T) {
	for _, own := range []string{
		"BEGIN; UPDATE t SET v = 1 WHERE id = 1",
		"BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE; INSERT INTO `db/side`.t VALUES (3, 30)",
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN; SELECT hashof('main'); INSERT INTO `db/side`.t VALUES (3, 30)",
		"SET TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; UPDATE t SET v = 1 WHERE id = 1",
	} {
		node := newNode(t)
		c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
		c.mustAll("CALL dolt_branch('side'); " + own)
		rival.must("UPDATE t SET v = 7 WHERE id = 1", resetLast, "UPDATE t SET v = 7 WHERE id = 2", resetLast)
		node.Prune()
		c.must("SELECT COUNT(*) FROM `db/side`.t")
		assert.Contains(t, c.ask("COMMIT"), "error 1213", own)
	}
}

func TestALockAloneMeetsAChangeThatWasUndoneOnAReadOnlyNode(t *testing.T) {
	for id, want := range map[int]string{1: "^error 1213", 2: "^$"} {
		node := newNode(t)
		rival := serveAt(t, Options{Node: node}).withTable()
		c := serveAt(t, Options{Node: readOnlyNode{node}}).connect("db")
		c.must("BEGIN", "SELECT * FROM t WHERE id = 1 FOR UPDATE")
		rival.must(fmt.Sprint("UPDATE t SET v = 7 WHERE id = ", id), resetLast)
		assert.Regexp(t, want, c.ask("COMMIT"))
	}
}

type readOnlyNode struct{ repo.Node }

func (readOnlyNode) Sequencer() repo.Sequencer { return nil }

func TestAWatchedRefClashesThoughItIsAgainAsItWas(t *testing.T) {
	for read, rivals := range map[string]string{
		"SELECT name FROM dolt_branches WHERE name = 'freeze'": "CALL dolt_branch('%s'); CALL dolt_branch('-D', '%[1]s')",
		"SELECT name FROM dolt_tags WHERE tag_name = 'freeze'": "CALL dolt_tag('%s'); CALL dolt_tag('-d', '%[1]s')",
	} {
		for name, want := range map[string]string{"freeze": "^error 1213", "other": "^$"} {
			server := serve(t, Options{Node: newNode(t)})
			c := server.withTable()
			c.must("BEGIN", strings.Replace(read, "name", "*", 1)+" FOR UPDATE", "INSERT INTO t VALUES (3, 30)")
			server.connect("db").mustAll(fmt.Sprintf(rivals, name))
			assert.Regexp(t, want, c.ask("COMMIT"), read)
		}
	}
}

func TestAReadAsOfABranchLocksThatAndNotItsTwin(t *testing.T) {
	for branch, want := range map[string]string{"one": "^error 1213", "two": "^$"} {
		server := serve(t, Options{Node: newNode(t)})
		c := server.withTable()
		const lock = "SELECT * FROM t AS OF '%s' WHERE id = %d FOR UPDATE"
		c.must("CALL dolt_branch('one')", "CALL dolt_branch('two')", "BEGIN",
			fmt.Sprintf(lock, "one", 2), fmt.Sprintf(lock, "two", 2), fmt.Sprintf(lock, "one", 1), "INSERT INTO t VALUES (3, 30)")
		server.connect("db/" + branch).must("UPDATE t SET v = 0 WHERE id = 1")
		assert.Regexp(t, want, c.ask("COMMIT"), branch)
	}
}

func TestNoProcedureCommitsPastAChangeOfALockedTable(t *testing.T) {
	for _, call := range []string{
		"dolt_reset('--hard', 'HEAD~1')", "dolt_merge('side')", "dolt_cherry_pick('side')", "dolt_revert('HEAD')",
		"dolt_branch('-f', 'side')", "dolt_tag('v1')", "`db/side`.dolt_reset('--hard', 'HEAD~1')",
	} {
		for _, autocommit := range []string{"0", "1"} {
			for table, want := range map[string]string{"t": "^error 1213", "u": `^\w+(,|$)`} {
				node := newNode(t)
				c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
				c.must("CREATE TABLE u LIKE t", "CALL dolt_branch('side')", "INSERT INTO `db/side`.t VALUES (3, 30)",
					"INSERT INTO t VALUES (4, 40)", "SET autocommit = "+autocommit, "LOCK TABLES t WRITE")
				onSubmit(node, func() { assert.Empty(t, rival.ask("INSERT INTO "+table+" VALUES (5, 50)")) })
				assert.Regexp(t, want, c.ask("CALL "+call), "%s against a change of %s", call, table)
			}
		}
	}
}

func TestNoDatabaseIsMadeOrDroppedPastAChangeOfALockedTable(t *testing.T) {
	for _, statement := range []string{"DROP DATABASE db", "CREATE DATABASE other"} {
		for table, want := range map[string]string{"t": "^error 1213", "u": "^$"} {
			node := newNode(t)
			c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
			c.must("CREATE TABLE u LIKE t", "LOCK TABLES t WRITE")
			onSubmit(node, func() { assert.Empty(t, rival.ask("INSERT INTO "+table+" VALUES (5, 50)")) })
			assert.Regexp(t, want, c.ask(statement), "%s against a change of %s", statement, table)
		}
	}
}

func TestATransactionCommitsAcrossAPromotion(t *testing.T) {
	for id, want := range map[int]string{1: "^error 1213", 2: "^$"} {
		node := newNode(t)
		server := serve(t, Options{Node: node})
		c, rival := server.withTable(), server.connect("db")
		c.must("BEGIN", "INSERT INTO t VALUES (3, 30)", "SELECT * FROM t WHERE id = 4", "UPDATE t SET v = 0 WHERE id = 1")
		assert.NoError(t, node.Promote())
		rival.must(fmt.Sprint("UPDATE t SET v = 7 WHERE id = ", id), resetLast)
		assert.Regexp(t, want, c.ask("COMMIT"))
	}
}

func TestOnlyAQueryKeepsANamedLockFromTakingANewPosition(t *testing.T) {
	for before, want := range map[string]string{
		"INSERT INTO audit VALUES (1)":             "3",
		"UPDATE audit SET id = 2":                  "3",
		"CALL dolt_checkout('main')":               "3",
		"SET @@relaychain_min_position = 1":        "3",
		"SELECT * FROM audit":                      "2",
		"SELECT v FROM t WHERE id = 1":             "2",
		"SELECT relaychain_position()":             "2",
		"SET @rows = (SELECT COUNT(*) FROM audit)": "2",
	} {
		server := serve(t, Options{Node: newNode(t)})
		c := server.withTable()
		c.must("CREATE TABLE audit (id INT PRIMARY KEY)", "BEGIN", before)
		server.connect("db").must("INSERT INTO t VALUES (3, 30)")
		c.must("DO GET_LOCK('seat', 0)")
		assert.Equal(t, want, c.ask("SELECT COUNT(*) FROM t"), before)
		c.must("COMMIT")
	}
}

// needsNoted keeps what the last read has needed.
type needsNoted struct {
	repo.Node
	last *atomic.Pointer[repo.Need]
}

func (n needsNoted) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	n.last.Store(&need)
	return n.Node.Read(ctx, need)
}

func TestASetThatOpensATransactionReadsTheLatestPosition(t *testing.T) {
	node := needsNoted{newNode(t), new(atomic.Pointer[repo.Need])}
	voter := serveAt(t, Options{Node: node})
	voter.withTable()
	for set, want := range map[string]bool{
		"SET autocommit = 0, @n = (SELECT COUNT(*) FROM t)":             true,
		"SET @n = (SELECT COUNT(*) FROM t), @@autocommit = 0":           true,
		"SET @@SESSION.AUTOCOMMIT = OFF, @n = (SELECT COUNT(*) FROM t)": true,
		"SET collation_connection = @@collation_database":               false,
		"SET autocommit = 1, @n = (SELECT COUNT(*) FROM t)":             false,
		"SET @n = (SELECT COUNT(*) FROM t)":                             false,
	} {
		voter.follower().connect("db").must(set)
		assert.Equal(t, want, node.last.Load().ForWriting, set)
	}
}

func TestASecondRunOnAnotherDefaultBranchStaysOutOfTheOldQueue(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	scripted := scriptedNode{sequencedNode{node, watcher}, make(chan func() error, 1)}
	server := serve(t, Options{Node: scripted})
	c, neighbour, rival := server.withTable(), server.connect("db/main"), serve(t, Options{Node: node}).connect("db")
	c.must("CALL dolt_branch('next')")
	scripted.steps <- func() error {
		rival.must("UPDATE t SET v = 11 WHERE id = 1", "CALL relaychain_default_branch('next')")
		onSubmit(node, func() { assert.Empty(t, neighbour.ask("UPDATE t SET v = 0 WHERE id = 2")) })
		return nil
	}
	c.must("UPDATE t SET v = v + 1 WHERE id = 1")
	neighbour.expect("SELECT v FROM t", "11; 0")
}

// Neither commit changes the lock row, but MySQL would have kept the two apart.
func TestARowThatIsAddedAndRemovedInOneTransactionGuardsTheReadsBetween(t *testing.T) {
	for _, c := range []struct{ locks, first, second, want string }{
		{"name CHAR(9) PRIMARY KEY", "a", "a", "^error 1213"},
		{"name CHAR(9) PRIMARY KEY", "a", "b", "^$"},
		{"id INT PRIMARY KEY AUTO_INCREMENT, name CHAR(9) UNIQUE", "a", "a", "^error 1213"},
	} {
		server := serve(t, Options{Node: newNode(t)})
		first, second := server.withTable(), server.connect("db")
		first.must("CREATE TABLE locks (" + c.locks + ")")
		book := func(teller testClient, lock string, id int) {
			teller.must("BEGIN", "INSERT INTO locks (name) VALUES ('"+lock+"')", "SELECT * FROM t WHERE id > 2",
				fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", id), "DELETE FROM locks WHERE name = '"+lock+"'")
		}
		book(first, c.first, 3)
		book(second, c.second, 4)
		first.must("COMMIT")
		assert.Regexp(t, c.want, second.ask("COMMIT"), "%+v", c)
	}
}

// prunedVoter has lost the log up to its position.
type prunedVoter struct{ repo.Sequencer }

type prunedView struct{ repo.View }

func (v prunedVoter) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := v.Sequencer.Applied(ctx, atLeast)
	return prunedView{view}, err
}

func (v prunedView) OldestEvent() reflog.Position { return v.Head().Position }

type highFloor struct{ repo.Node }

func (highFloor) Floor() reflog.Position { return math.MaxUint64 }

// prunedFollower is the same for a follower.
type prunedFollower struct{ highFloor }

func (f prunedFollower) Sequencer() repo.Sequencer { return prunedVoter{f.Node.Sequencer()} }

func TestAFollowersTransactionIsCheckedByWhicheverNodeHasTheLog(t *testing.T) {
	for _, atVoter := range []bool{false, true} {
		for id, want := range map[int]string{1: "^error 1213", 2: "^$"} {
			node := newNode(t)
			var voter, follower repo.Node = sequencedNode{node, prunedVoter{node.Sequencer()}}, highFloor{node}
			if atVoter {
				voter, follower = node, prunedFollower{highFloor{node}}
			}
			rival := serveAt(t, Options{Node: node}).withTable()
			newGuest := serveAt(t, Options{Node: voter}).NewGuest
			c := serveAt(t, Options{Node: repotest.Follower{Node: follower, NewGuest: newGuest}}).connect("db")
			c.must("BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
			rival.must(fmt.Sprint("UPDATE t SET v = 7 WHERE id = ", id), resetLast)
			assert.Regexp(t, want, c.ask("COMMIT"), atVoter)
		}
	}
}
