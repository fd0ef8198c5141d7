package server

import (
	"context"
	"io"
	"regexp"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// scriptedNode runs the next of its steps, if there is one, whenever it has opened a view.
type scriptedNode struct {
	repo.Node
	steps chan func() error
}

func (n scriptedNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	if err != nil {
		return nil, err
	}
	select {
	case step := <-n.steps:
		if err := step(); err != nil {
			view.Release()
			return nil, err
		}
	default:
	}
	return view, nil
}

func TestAStatementThatCannotRunAgainSaysWhyAndReportsNoClash(t *testing.T) {
	node := scriptedNode{newNode(t), make(chan func() error, 2)}
	client, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node.Node}).connect("db")
	client.must("CREATE TABLE counters (id INT PRIMARY KEY, n INT)", "INSERT INTO counters VALUES (1, 0)")
	node.steps <- func() error {
		_, err := rival.ExecContext(t.Context(), "UPDATE counters SET n = n + 10")
		return err
	}
	node.steps <- func() error { return repo.ErrUnavailable }

	client.refused("UPDATE counters SET n = n + 1", 1297, "safe to try again")
	client.must("UPDATE counters SET n = n + 1")
	client.expect("SELECT n FROM counters", "11")
}

// overtaken gives a client on a table t. After overtake, a rival's statement lands once the next view has been opened.
func overtaken(t *testing.T, options Options) (server testServer, client testClient, overtake func(string)) {
	node := scriptedNode{newNode(t), make(chan func() error, 1)}
	options.Node = node
	server = serve(t, options)
	client, rival := server.withTable(), serve(t, Options{Node: node.Node}).connect("db")
	return server, client, func(statement string) {
		node.steps <- func() error {
			_, err := rival.ExecContext(t.Context(), statement)
			return err
		}
	}
}

func TestALoadChecksTheRowsThatItSkipped(t *testing.T) {
	server, client, overtake := overtaken(t, Options{})
	mysql.RegisterReaderHandler("skipping", func() io.Reader { return strings.NewReader("1\t0\n2\t0\n3\t0\n") })
	defer mysql.DeregisterReaderHandler("skipping")
	const load = "LOAD DATA LOCAL INFILE 'Reader::skipping' INTO TABLE t"
	overtake("DELETE FROM t WHERE id = 2")
	client.refused(load, 1213, "table t")
	client = server.connect("db") // the driver closes its connection after a load that fails
	overtake("INSERT INTO t VALUES (4, 40)")
	client.must(load)
	client.expect("SELECT * FROM t", "1,10; 2,0; 3,0; 4,40")
}

func TestOnlyTheLastRunOfAStatementTakesAndReleasesNamedLocks(t *testing.T) {
	_, client, overtake := overtaken(t, Options{})
	overtake("UPDATE t SET v = 11 WHERE id = 1")
	client.must("UPDATE t SET v = v + 1 WHERE id = 1 AND GET_LOCK('job', 0) AND GET_LOCK(v, 0)")
	client.expect("SELECT IS_FREE_LOCK(10), RELEASE_LOCK(11), RELEASE_ALL_LOCKS()", "1,1,1")

	for _, release := range []string{"RELEASE_LOCK('job')", "RELEASE_ALL_LOCKS()"} {
		client.must("DO GET_LOCK('job', 0)")
		overtake("UPDATE t SET v = 20 WHERE id = 1")
		client.must("UPDATE t SET v = v + IS_FREE_LOCK('job') WHERE id = 1 AND " + release)
		client.expect("SELECT v, IS_FREE_LOCK('job') FROM t WHERE id = 1", "21,1")
	}
}

func TestASecondRunThatWaitsForANamedLockKeepsNoWriterWaiting(t *testing.T) {
	// A statement that reads another branch holds the turn, where others take a place in the queue.
	for _, value := range []string{"0", "(SELECT MIN(id) - 1 FROM `db/side`.t)"} {
		server, worker, overtake := overtaken(t, Options{})
		holder := server.connect("db")
		holder.must("CALL dolt_branch('side')", "DO GET_LOCK('job 2', 0)")
		worker.must("DO GET_LOCK('worker', 0)")
		overtake("UPDATE t SET v = 0 WHERE id = 1")
		claimed := make(chan string)
		go func() {
			claimed <- worker.ask("UPDATE t SET v = " + value + " WHERE v > 0 AND GET_LOCK(CONCAT('job ', id), 20) LIMIT 1")
		}()
		require.Eventually(t, isWaitingForANamedLock, time.Minute, time.Millisecond)
		holder.must("INSERT INTO t VALUES (3, 0)")
		holder.expect("SELECT IS_FREE_LOCK('job 1'), RELEASE_LOCK('job 2')", "1,1")
		require.Empty(t, <-claimed)
		worker.expect("SELECT SUM(v), RELEASE_ALL_LOCKS() FROM t", "0,2")
	}
}

var lockWait = regexp.MustCompile(`\[select.*\]:\n.*keptLocks\)\.take\(`)

func isWaitingForANamedLock() bool {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	return lockWait.MatchString(stacks.String())
}

func TestAFirstRunUsesUpNeitherKeysNorBytes(t *testing.T) {
	_, client, overtake := overtaken(t, Options{Limits: Limits{MaxTransactionBytes: 3 << 20}})
	client.must("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 100) SELECT i, 0 FROM n",
		"CREATE TABLE stops (id TINYINT AUTO_INCREMENT PRIMARY KEY, v INT)")
	overtake("UPDATE t SET v = v + 1 WHERE id = 1")
	client.must("INSERT INTO stops (v) SELECT v FROM t", "INSERT INTO stops (v) VALUES (0)")
	client.expect("SELECT MIN(id), MAX(id), COUNT(*), SUM(v) FROM stops", "1,101,101,31")

	client.must("CREATE TABLE tiles (id INT PRIMARY KEY, v INT, bytes BLOB)")
	overtake("UPDATE t SET v = v + 1 WHERE id = 1")
	client.must("INSERT INTO tiles SELECT id, v, REPEAT(RANDOM_BYTES(1000), 20) FROM t")
	client.expect("SELECT SUM(v) FROM tiles", "32")
}

func TestASecondRunUsesTheKeysOfTheFirstUnlessARivalHasPassedThem(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", "UNIQUE"} {
		for rival, want := range map[string]string{"100": "7,100,101,102,103", "-1": "-1,1,2,7,8", "2": "2,7,8,9,10"} {
			server := serve(t, Options{Node: newNode(t)})
			client, other, copied := server.withTable(), server.connect("db"), make(chan string)
			other.must("CREATE TABLE n (id TINYINT AUTO_INCREMENT "+key+", v INT)", "INSERT INTO t VALUES (3, 0), (4, 0)",
				"DO GET_LOCK(4, 0)")
			go func() { copied <- client.ask("INSERT INTO n SELECT IF(id = 3, 7, NULL), GET_LOCK(id, -1) FROM t") }()
			require.Eventually(t, isWaitingForANamedLock, time.Minute, time.Millisecond)
			other.must("INSERT INTO n VALUES ("+rival+", 0)", "UPDATE t SET v = 1", "DO RELEASE_LOCK(4)")
			require.Empty(t, <-copied)
			client.expect("SELECT GROUP_CONCAT(id ORDER BY id) FROM n", want)
		}
	}
}
