package server

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const snapshot, sumOfT = "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT SUM(v) FROM t"

func (s testServer) connectOtherProgram() testClient {
	other, err := s.dial(func(c *mysql.Config) { c.DBName, c.ConnectionAttributes = "db", "program_name:other" })
	require.NoError(s.t, err)
	return other
}

func TestAReadLockHoldsBackNoOtherUser(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	writer := server.withTable()
	server.connect("db").must("FLUSH TABLES WITH READ LOCK")
	writer.must("UPDATE t SET v = 0")
	other, err := server.dial(func(c *mysql.Config) { c.User, c.DBName = "other", "db" })
	require.NoError(t, err)
	other.must(snapshot)
	other.expect(sumOfT, "0")
}

func TestAReadLockTakesNoOtherProgramBack(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	writer, holder := server.withTable(), server.connect("db")
	for _, attributes := range []string{"_pid:1", "program_name:tiles", "_pid:"} {
		connect := func() testClient {
			other, err := server.dial(func(c *mysql.Config) { c.DBName, c.ConnectionAttributes = "db", attributes })
			require.NoError(t, err)
			return other
		}
		holder.must("FLUSH TABLES WITH READ LOCK")
		connect().must(snapshot) // nothing has changed yet
		writer.must("UPDATE t SET v = v + 1")
		connect().refused(snapshot, 1297, "another program holds that")

		holder.must("UNLOCK TABLES", "LOCK TABLES t READ")
		writer.must("UPDATE t SET v = v + 1")
		other := connect()
		other.refused(snapshot, 1297, "another program holds that")
		other.expect(sumOfT, writer.ask(sumOfT))
		holder.must("UNLOCK TABLES")
		other.must(snapshot)
		other.expect(sumOfT, writer.ask(sumOfT))
	}
}

func TestAReadLockEndsWithItsConnection(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, worker, writer := server.withTable(), server.connect("db"), server.connectOtherProgram()
	id := holder.ask("SELECT CONNECTION_ID()")
	holder.must("FLUSH TABLES WITH READ LOCK", snapshot)
	writer.must("UPDATE t SET v = 0")
	worker.must(snapshot)
	writer.must("KILL " + id)
	worker.expect(sumOfT, "30")
	worker.must(snapshot)
	worker.expect(sumOfT, "0")
}

type hastyNode struct{ *repotest.Node }

func (hastyNode) MaxStaleness() time.Duration { return time.Millisecond }

func TestASnapshotTakesNoPositionThatIsOlderThanTheNodesBound(t *testing.T) {
	server := serve(t, Options{Node: hastyNode{newNode(t)}})
	worker, writer := server.withTable(), server.connectOtherProgram()
	server.connect("db").must("FLUSH TABLES WITH READ LOCK", "DO SLEEP(0.002)")
	worker.must(snapshot) // nothing has changed yet
	writer.must("UPDATE t SET v = 0")
	worker.refused(snapshot, 1297, "over 1ms old")
}

func TestTheWorkersOfADumpReadOneStateUnderWrites(t *testing.T) {
	whole := newNode(t)
	near := serve(t, Options{Node: whole})
	near.withTable()
	writer := near.connectOtherProgram()
	_, far := serveFar(t, whole, nil)
	for _, server := range []testServer{near, far} {
		for _, lock := range []string{"FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"} {
			holder := server.connect("db")
			holder.must(lock)
			want := holder.ask(sumOfT)
			var workers sync.WaitGroup
			for range 4 {
				worker := server.connect("db")
				writer.must("UPDATE t SET v = v + 1")
				workers.Go(func() {
					assert.Empty(t, worker.ask(snapshot))
					assert.Equal(t, want, worker.ask(sumOfT))
					assert.Empty(t, worker.ask("COMMIT"))
				})
			}
			workers.Wait()
			holder.expect(sumOfT, want)
			holder.must("UNLOCK TABLES")
		}
	}
}

func TestUnlockingFailsIfAWorkerHasReadPastTheLock(t *testing.T) {
	const global, ofTable, ownProgram = "FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ", ""
	server := serve(t, Options{Node: newNode(t)})
	server.withTable().must("CREATE TABLE quiet (id INT)")
	writer := server.connectOtherProgram()
	for _, dump := range []struct {
		holder, user, worker string
		isTorn               bool
	}{
		{global, "other", snapshot, true},
		{ofTable, ownProgram, "BEGIN", true},

		{global, ownProgram, snapshot + "; " + sumOfT, false},
		{global, ownProgram, "SELECT 1; USE db", false},
		{global, "other", "DELETE FROM t WHERE id = 2; " + sumOfT, false},
		{global + "; " + snapshot, "other", sumOfT, false},
		{global + "; " + sumOfT, "other", sumOfT, false},
		{ofTable + "; " + sumOfT, ownProgram, sumOfT, false},
		{ofTable, "other", sumOfT, false},
		{"LOCK TABLES quiet READ", ownProgram, sumOfT, false},
	} {
		holder := server.connect("db")
		holder.must(strings.Split(dump.holder, "; ")...)
		writer.must("UPDATE t SET v = v + 1")
		worker, err := server.dial(func(c *mysql.Config) { c.User, c.DBName = cmp.Or(dump.user, c.User), "db" })
		require.NoError(t, err)
		worker.must(strings.Split(dump.worker, "; ")...)
		if answer := holder.ask("UNLOCK TABLES"); dump.isTorn {
			assert.Regexp(t, "^error 1213: .*read past", answer, dump)
		} else {
			assert.Empty(t, answer, dump)
		}
		holder.must("UPDATE t SET v = v + 1", "UNLOCK TABLES")
	}
}

func TestAWorkerOnAnotherNodeReadsThePositionOfTheLockOrIsRefused(t *testing.T) {
	node := newNode(t)
	here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node})
	writer, holder := there.withTable(), here.connect("db")
	for _, lock := range []string{"FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"} {
		holder.must(lock)
		early, late := there.connect("db"), there.connect("db")
		early.must(snapshot)
		writer.must("UPDATE t SET v = v + 1")
		early.expect(sumOfT, holder.ask(sumOfT))
		late.refused(snapshot, 1297, "on another node")
		writer.must(snapshot, "COMMIT")
		there.connectOtherProgram().must(snapshot)
		holder.must("UNLOCK TABLES")
		late.must(snapshot)
		late.expect(sumOfT, writer.ask(sumOfT))
	}
}

func TestALockOnTheWorkersNodeHidesNoneElsewhere(t *testing.T) {
	for _, second := range []string{"FLUSH TABLES WITH READ LOCK", "LOCK TABLES other READ"} {
		node := newNode(t)
		here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node})
		here.withTable().must("CREATE TABLE other (id INT)", "FLUSH TABLES WITH READ LOCK")
		there.connectOtherProgram().must("UPDATE t SET v = 0")
		there.connect("db").must(second)
		there.connect("db").refused(snapshot, 1297, "on another node")
	}
}

// electingNode has lost a voter. led is the last term before the present one that had a leader.
type electingNode struct {
	*repotest.Node
	term, led *atomic.Uint64
}

func (n electingNode) PostLock(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	news, err := n.Node.PostLock(ctx, note)
	news.Term, news.PriorTerm = n.term.Load(), n.led.Load()
	return news, err
}

func (n electingNode) CallRoll(ctx context.Context, order repo.RollOrder) (repo.Roll, error) {
	roll, err := n.Node.CallRoll(ctx, order)
	roll.LacksVoter = true
	return roll, err
}

func (n electingNode) elect(terms uint64) {
	n.led.Store(n.term.Load())
	n.term.Add(terms)
}

func TestUnlockingFailsIfALeaderNeverHeardOfTheLock(t *testing.T) {
	node := electingNode{newNode(t), new(atomic.Uint64), new(atomic.Uint64)}
	holder := serve(t, Options{Node: node}).withTable()
	for elections, answer := range []string{"^$", "^$", "^error 1213"} {
		holder.must("FLUSH TABLES WITH READ LOCK", snapshot, sumOfT)
		for range elections {
			node.elect(1)
		}
		assert.Regexp(t, answer, holder.ask("UNLOCK TABLES"))
	}
}

func TestASplitVoteFailsNoDump(t *testing.T) {
	node := electingNode{newNode(t), new(atomic.Uint64), new(atomic.Uint64)}
	holder := serve(t, Options{Node: node}).withTable()
	holder.must("FLUSH TABLES WITH READ LOCK")
	node.elect(2)
	holder.must("UNLOCK TABLES")
}

// laggingReplica shows an old view until a read asks for more.
type laggingReplica struct {
	*repotest.Node
	old *atomic.Pointer[lentView]
}

func (r laggingReplica) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if old := r.old.Load(); old != nil && need.MinPosition <= old.Head().Position {
		return old, nil
	}
	r.old.Store(nil)
	return r.Node.Read(ctx, need)
}

func TestAWorkerOnANodeThatLagsWaitsForThePositionOfTheLock(t *testing.T) {
	node := laggingReplica{newNode(t), new(atomic.Pointer[lentView])}
	holder, worker := serve(t, Options{Node: node.Node}).withTable(), serve(t, Options{Node: node}).connect("db")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	node.old.Store(&lentView{view})
	holder.must("UPDATE t SET v = 0", "FLUSH TABLES WITH READ LOCK")
	worker.must(snapshot)
	worker.expect(sumOfT, "0")
}

// Containers behind one balancer can have the same host, user and process id, as all connections of this test do.
func TestAReadLockTakesNoNamesakeOfItsProgramBack(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, writer := server.withTable(), server.connectOtherProgram()
	for _, query := range []string{sumOfT, "SELECT v FROM t WHERE id = 1", "SELECT hash FROM dolt_branches"} {
		holder.must(tableLock) // the global one would refuse the query
		writer.must("UPDATE t SET v = v + 1")
		server.connect("db").must(snapshot)

		namesake := server.connect("db")
		namesake.must(query)
		writer.must("KILL " + namesake.ask("SELECT CONNECTION_ID()"))
		server.connect("db").refused(snapshot, 1297, "has read something newer")
		holder.ask("UNLOCK TABLES")
	}
}

func namesakeReadsItsWrite(here, writtenAt testServer) string {
	writer, reader := writtenAt.withTable(), here.connect("db")
	here.connect("db").must("FLUSH TABLES WITH READ LOCK")
	writer.must("UPDATE t SET v = 0")
	return reader.ask(snapshot) + reader.ask(sumOfT)
}

func TestANamesakeOfALocksProgramSeesItsOwnWriteOnANewConnection(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	require.Regexp(t, "^0$|error 1297", namesakeReadsItsWrite(server, server))
}

func TestANamesakeOfALocksProgramSeesItsWriteAtAnotherPrimary(t *testing.T) {
	for _, write := range []string{"UPDATE t SET v = 0", "CALL dolt_branch('new')"} {
		node := newNode(t)
		here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node})
		writer := there.withTable()
		here.connect("db").must("FLUSH TABLES WITH READ LOCK")
		there.connectOtherProgram().must("UPDATE t SET v = v + 1")
		here.connect("db").must(snapshot)
		writer.must(write)
		here.connect("db").refused(snapshot, 1297, "has written")
	}
}

func TestANamesakeOfALocksProgramThatHasOnlyReadElsewhereSharesItsPosition(t *testing.T) {
	node := newNode(t)
	here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node})
	here.withTable().must("FLUSH TABLES WITH READ LOCK")
	there.connectOtherProgram().must("UPDATE t SET v = 0")
	there.connect("db").expect(sumOfT, "0")
	reader := here.connect("db")
	reader.must(snapshot)
	reader.expect(sumOfT, "30")
}

func TestUnlockingFailsIfAPlainReaderOnAnotherNodeHasReadPastTheLock(t *testing.T) {
	const global, ofTable = "FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"
	node := newNode(t)
	here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node})
	here.withTable().must("CREATE TABLE quiet (id INT)")
	writer, holder := there.connectOtherProgram(), here.connect("db")
	for _, dump := range []struct {
		holder, worker string
		isTorn         bool
	}{
		{global, "BEGIN", true},
		{global, sumOfT, true},
		{global, "SELECT v FROM t WHERE id = 1; COMMIT RELEASE", true},
		{global, ofTable + "; " + sumOfT + "; UNLOCK TABLES", true},
		{global, "SELECT to_v FROM dolt_diff('HEAD~1', 'HEAD', 't')", true},
		{ofTable, "BEGIN", true},

		{global, "SELECT 1; USE db", false},
		{global, "BEGIN; UPDATE t SET v = v + 1; COMMIT; " + sumOfT, false},
		{ofTable + "; " + sumOfT, sumOfT, false},
		{"LOCK TABLES quiet READ", sumOfT, false},
	} {
		worker := there.connect("db")
		worker.must(sumOfT)
		writer.must("UPDATE t SET v = v + 1")
		holder.must(strings.Split(dump.holder, "; ")...)
		worker.must("BEGIN", sumOfT, "COMMIT")
		writer.must("UPDATE t SET v = v + 1", sumOfT)
		worker.must(strings.Split(dump.worker, "; ")...)
		if answer := holder.ask("UNLOCK TABLES"); dump.isTorn {
			assert.Regexp(t, "^error 1213: .*another position", answer, dump)
		} else {
			assert.Empty(t, answer, dump)
		}
	}
}
