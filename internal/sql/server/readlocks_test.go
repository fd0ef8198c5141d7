package server

import (
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const snapshot, sumOfT = "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT SUM(v) FROM t"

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
		other.must(snapshot)
		other.expect(sumOfT, writer.ask(sumOfT))
		holder.must("UNLOCK TABLES")
	}
}

// Containers behind one balancer can have the same host, user and process id, as all connections of this test do.
func TestAReadLockTakesNoNamesakeOfItsProgramBack(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	writer, holder := server.withTable(), server.connect("db")
	for _, lock := range []string{"FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"} {
		for _, query := range []string{sumOfT, "SELECT v FROM t WHERE id = 1"} {
			holder.must(lock)
			writer.must("UPDATE t SET v = v + 1")
			server.connect("db").must(snapshot)

			namesake := server.connect("db")
			namesake.ask(query)
			writer.must("KILL " + namesake.ask("SELECT CONNECTION_ID()"))
			server.connect("db").refused(snapshot, 1297, "has read something newer")
			holder.must("UNLOCK TABLES")
		}
	}
}

func TestAReadLockEndsWithItsConnection(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	writer, holder, worker := server.withTable(), server.connect("db"), server.connect("db")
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
	writer, worker := server.withTable(), server.connect("db")
	server.connect("db").must("FLUSH TABLES WITH READ LOCK", "DO SLEEP(0.002)")
	worker.must(snapshot) // nothing has changed yet
	writer.must("UPDATE t SET v = 0")
	worker.refused(snapshot, 1297, "over 1ms old")
}

func TestTheWorkersOfADumpReadOneStateUnderWrites(t *testing.T) {
	whole := newNode(t)
	near := serve(t, Options{Node: whole})
	writer := near.withTable()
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
