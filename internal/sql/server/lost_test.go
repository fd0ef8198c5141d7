package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func refuseNextWrite(node *repotest.Node, err error) {
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		return err
	}})
}

// hookedNode runs beforeRead, if it is set, before it next opens a view.
type hookedNode struct {
	repo.Node
	beforeRead *atomic.Pointer[func(context.Context) error]
}

func newHookedNode(t *testing.T) hookedNode {
	return hookedNode{newNode(t), new(atomic.Pointer[func(context.Context) error])}
}

func (n hookedNode) onRead(f func(context.Context) error) { n.beforeRead.Store(&f) }

func (n hookedNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if hook := n.beforeRead.Swap(nil); hook != nil {
		if err := (*hook)(ctx); err != nil {
			return nil, err
		}
	}
	return n.Node.Read(ctx, need)
}

func TestAFailedCommitIsNotConfirmedWhenItIsSentAgain(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("BEGIN", "INSERT INTO t VALUES (3, 30)")
	refuseNextWrite(node, repo.ErrUnavailable)
	c.refused("COMMIT", 1297, "rolled back")
	c.must("SELECT 1")
	c.refused("COMMIT", 1213, "rolled back")
	c.refused("CALL dolt_commit('-m', 'again')", 1213, "rolled back")
	// A pool hands such a connection on without a ROLLBACK.
	c.must("INSERT INTO t VALUES (4, 40)", "COMMIT")
	c.expect("SELECT id FROM t", "1; 2; 4")
}

func TestAnUnknownCommitStaysUnknownWhenItIsSentAgain(t *testing.T) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	c.query("BEGIN")
	c.query("DELETE FROM t")
	refuseNextWrite(node, repo.ErrUnknownOutcome)
	assert.Equal(t, "error 1180 08007", c.query("COMMIT"))
	assert.Equal(t, "error 1180 08007", c.query("COMMIT"))
}

func TestATransactionThatIsDroppedWithout1213RefusesAllUntilItIsEnded(t *testing.T) {
	for _, ending := range []string{
		"CREATE TABLE u (id INT)", "CALL dolt_commit('-m', 'x')", "CALL dolt_branch('x')", "BEGIN",
		"CALL dolt_reset('--hard', 'HEAD~1')", "LOCK TABLES t WRITE", "SET autocommit = 1",
	} {
		t.Run(ending, func(t *testing.T) {
			node := newNode(t)
			c := serve(t, Options{Node: node}).withTable()
			c.must("SET autocommit = 0", "UPDATE t SET v = 0 WHERE id = 1")
			refuseNextWrite(node, repo.ErrUnavailable)
			c.refused(ending, 1297, "rolled back")
			c.refused("UPDATE t SET v = 30 WHERE id = 2", 1213, "ROLLBACK")
			c.refused("SELECT v FROM t WHERE id = 2", 1213, "ROLLBACK")
			assert.Contains(t, c.ask("UPDATE t SET v = ? WHERE id = 2", 30), "error 1213")
			c.refused(ending, 1213, "rolled back")
			c.refused("COMMIT", 1213, "rolled back")
			c.expect("SELECT v FROM t", "10; 20")
			c.must("COMMIT")
		})
	}
}

func TestAPanicDoesNotSplitATransaction(t *testing.T) {
	node := newHookedNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "UPDATE t SET v = 0 WHERE id = 1")
	panics := func(context.Context) error { panic("on purpose") }
	node.onRead(panics)
	c.refused("SELECT SUM(v + 1) FROM t", 1815, "on purpose")
	c.expect("SELECT v FROM t", "0; 20")

	node.onRead(panics)
	c.refused("UPDATE t SET v = 30 WHERE id = 2", 1815, "rolled back")
	c.refused("UPDATE t SET v = 30 WHERE id = 2", 1213, "ROLLBACK")
	c.must("ROLLBACK")
	c.expect("SELECT v FROM t", "10; 20")
}

func TestAStoppedReadLeavesAReadCommittedTransactionWhole(t *testing.T) {
	node := newHookedNode(t)
	server := serve(t, Options{Node: node})
	c, rival := server.withTable(), server.connect("db")
	c.must("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN",
		"INSERT INTO t VALUES ("+strings.Join(numbers(5000)[10:], ", 0), (")+", 0)")
	rival.must("UPDATE t SET v = 11 WHERE id = 1")
	node.onRead(func(ctx context.Context) error { <-ctx.Done(); return nil })
	c.refused("SELECT /*+ MAX_EXECUTION_TIME(1) */ SUM(v) FROM t", 3024, "")
	c.must("INSERT INTO t VALUES (3, 30)", "COMMIT")
	c.expect("SELECT COUNT(*), SUM(v) FROM t", "4993,61")
}

func TestAStatementThatIsKilledWhileItWaitsIsNotInvitedAgain(t *testing.T) {
	node := newHookedNode(t)
	server := serve(t, Options{Node: node})
	c, killer := server.withTable(), server.connect("db")
	id := c.ask("SELECT CONNECTION_ID()")
	node.onRead(func(ctx context.Context) error {
		killer.ask("KILL QUERY " + id)
		<-ctx.Done()
		return fmt.Errorf("%w: %w", repo.ErrStale, ctx.Err())
	})
	c.refused("SELECT SUM(v + 1) FROM t", 1317, "interrupted")
}

func TestALookupThatWaitsForAPositionCanBeKilled(t *testing.T) {
	for _, setting := range []string{"min_position = 1", "consistency = 'latest'", "max_staleness = '1s'"} {
		node := newHookedNode(t)
		server := serve(t, Options{Node: node})
		killer, c := server.withTable(), server.connect("db")
		id := c.ask("SELECT CONNECTION_ID()")
		c.must("SET @@relaychain_" + setting)
		c.expect("SELECT v FROM t WHERE id = 1", "10")
		node.onRead(func(ctx context.Context) error {
			killer.ask("KILL QUERY " + id)
			return cmp.Or(ctx.Err(), repo.ErrStale)
		})
		c.refused("SELECT v FROM t WHERE id = 1", 1317, "interrupted")
	}
}

// changingRights lets anybody in, with rights that a test replaces.
type changingRights struct {
	access.Authenticator
	now atomic.Pointer[access.Rights]
}

func (u *changingRights) Login(string, string) (func() *access.Rights, error) { return u.now.Load, nil }

func (u *changingRights) grant(patterns ...access.Pattern) {
	rights := &access.Rights{Role: access.Limited, Grants: map[access.Pattern]access.Role{}}
	for _, pattern := range patterns {
		rights.Grants[pattern] = access.ReadWrite
	}
	u.now.Store(rights)
}

func TestANewGrantEndsATransactionWith1213(t *testing.T) {
	node, users := newNode(t), &changingRights{}
	serve(t, Options{Node: node}).withTable()
	users.grant("db")
	c := serve(t, Options{Node: node, Users: users}).connect("db")
	c.must("BEGIN", "UPDATE t SET v = 0 WHERE id = 1")
	users.grant("db", "other")
	assert.Regexp(t, "^error 1213.*rights", c.ask("UPDATE t SET v = ? WHERE id = 2", 30))
	c.expect("SELECT v FROM t", "10; 20")
}

func TestPreparingMeetsNoClash(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	rival := server.withTable()
	c, _ := server.dialRaw(t, utf8mb4Collation)
	c.query("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
	c.query("BEGIN")
	c.query("UPDATE t SET v = 0 WHERE id = 1")
	rival.must("UPDATE t SET v = 11 WHERE id = 1", "CREATE TABLE later (id INT)")
	id := c.prepare("INSERT INTO later VALUES (1)")
	assert.Equal(t, "error 1213 40001", c.ask(mysql.ComStmtExecute, id+"\x00"+number(1)))
}

func TestPreparingDoesNotUseUpTheErrorOfAnOldTransaction(t *testing.T) {
	node := newNode(t)
	serve(t, Options{Node: node}).withTable()
	c, _ := serve(t, Options{Node: node, Limits: Limits{MaxTransactionAge: time.Second}}).dialRaw(t, utf8mb4Collation)
	c.query("BEGIN")
	eventually(t, func() bool { return node.Open() == 0 })
	id := c.prepare("DELETE FROM t")
	assert.Equal(t, "error 1213 40001", c.ask(mysql.ComStmtExecute, id+"\x00"+number(1)))
}

func TestAPreparedStatementKeepsItsDatabase(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CALL dolt_branch('x')", "UPDATE t SET v = v + 1", "USE `db/x`")
	read, err := c.PrepareContext(t.Context(), "SELECT v FROM t WHERE id = ?")
	require.NoError(t, err)
	defer func() { _ = read.Close() }()
	remove, err := c.PrepareContext(t.Context(), "DELETE FROM t WHERE id = ?")
	require.NoError(t, err)
	defer func() { _ = remove.Close() }()
	c.must("USE db")
	var v int
	require.NoError(t, read.QueryRowContext(t.Context(), 1).Scan(&v))
	assert.Equal(t, 10, v)
	_, err = remove.ExecContext(t.Context(), 1)
	require.NoError(t, err)
	c.expect("SELECT DATABASE(), COUNT(*), (SELECT COUNT(*) FROM `db/x`.t) FROM t", "db,2,1")
}

func TestAPieceThatIsTooLargeFailsItsExecutionOnce(t *testing.T) {
	server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxPacket: 8 << 10}})
	admin := server.withTable()
	admin.must("CREATE TABLE files (body LONGBLOB)")
	c, _ := server.dialRaw(t, utf8mb4Collation)
	id := c.prepare("INSERT INTO files VALUES (?)")
	for _, size := range []int{12 << 10, 10} {
		c.write(0, string([]byte{mysql.ComStmtSendLongData})+id+"\x00\x00"+strings.Repeat("x", size))
	}
	assert.Equal(t, "error 1153 HY000", c.ask(mysql.ComStmtExecute, id+"\x00"+number(1)+"\x00\x01\xfc\x00"))
	require.Equal(t, "\x0210", c.query("SELECT v FROM t WHERE id = 1"))
	admin.expect("SELECT COUNT(*) FROM files", "0")
}

func TestASecondRunFindsTheSessionAsTheFirstDid(t *testing.T) {
	node := newNode(t)
	c, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
	c.must("CREATE TABLE ways (id INT PRIMARY KEY AUTO_INCREMENT) AUTO_INCREMENT = 70",
		"CREATE TABLE nodes (id INT PRIMARY KEY AUTO_INCREMENT, way INT, rows_before INT)", "INSERT INTO ways VALUES ()")
	onSubmit(node, func() { rival.must("ALTER TABLE nodes ADD COLUMN name TEXT") })
	c.must("INSERT INTO nodes (way, rows_before) VALUES (LAST_INSERT_ID(), ROW_COUNT()), (70, 1)")
	c.expect("SELECT way, rows_before FROM nodes", "70,1; 70,1")
}
