package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

var acceptWrites = config.Overrides{"accept_writes": "true"}

// openAccepting returns a cluster whose replicas a and b take writes. They follow the relay r, and b keeps nothing.
func openAccepting(t *testing.T, voterNames ...string) *rig {
	topology := shape(config.Overrides{"max_staleness": "30s"}, voters(voterNames...),
		replica("a", "r"), replica("b", "r"), relay("r", voterNames...))
	topology.Nodes[len(voterNames)].Settings = acceptWrites
	topology.Nodes[len(voterNames)+1].Settings = config.Overrides{"keep": keepNone}.Over(acceptWrites)
	r := newRig(t, topology)
	r.provision(localcluster.Options{Topology: topology})
	r.openGateways(0)
	r.up(r.Nodes()...)
	r.must(r.connect(r.Node("a"), ""), "CREATE DATABASE db",
		"CREATE TABLE db.t (id INT PRIMARY KEY, n INT NOT NULL, note LONGTEXT, KEY (n))",
		"CREATE TABLE db.keyed (id BIGINT PRIMARY KEY AUTO_INCREMENT)")
	r.must(r.connect(r.Node("b"), ""), "INSERT INTO db.t (id, n) VALUES (1, 0), (2, 0), (3, 0)")
	return r
}

// editor is one connection.
type editor struct {
	*rig
	conn *sql.Conn
}

func (r *rig) editorAt(name string) editor { return r.editorOf(r.connect(r.Node(name), "db")) }

func (r *rig) editorOf(db *sql.DB) editor {
	var conn *sql.Conn
	r.await("the node has the database and the user", func(ctx context.Context) (err error) {
		conn, err = db.Conn(ctx)
		return err
	})
	r.t.Cleanup(func() { _ = conn.Close() })
	return editor{r, conn}
}

func (e editor) try(statement string) (sql.Result, error) {
	ctx, cancel := context.WithTimeout(e.ctx, *patience)
	defer cancel()
	return e.conn.ExecContext(ctx, statement)
}

// do returns how many rows the last statement changed.
func (e editor) do(statements ...string) (rows int64) {
	e.t.Helper()
	for _, statement := range statements {
		result, err := e.try(statement)
		require.NoError(e.t, err, "%.80s", statement)
		rows, _ = result.RowsAffected()
	}
	return rows
}

func (e editor) refused(number uint16, statement string) {
	e.t.Helper()
	_, err := e.try(statement)
	refusal, ok := errors.AsType[*mysql.MySQLError](err)
	require.True(e.t, ok, "%s: %v", statement, err)
	require.Equal(e.t, number, refusal.Number, "%s: %v", statement, err)
}

func (e editor) sees(want, query string) {
	e.t.Helper()
	var got sql.NullString
	require.NoError(e.t, e.conn.QueryRowContext(e.ctx, query).Scan(&got), query)
	require.Equal(e.t, want, got.String, query)
}

func TestEveryKindOfWriteWorksAtAFollower(t *testing.T) {
	r := openAccepting(t, "p1")
	voter := r.editorAt("p1")
	for _, name := range []string{"a", "b"} {
		e := r.editorAt(name)
		e.sees("0", "SELECT @@read_only")
		e.refused(1007, "CREATE DATABASE db")
		e.do("CALL dolt_tag('start')", "CALL dolt_checkout('-b', 'work')")
		e.refused(1007, "CALL dolt_branch('WORK')")
		e.do("BEGIN", "UPDATE t SET n = 1 WHERE id = 1", "CALL dolt_commit('-m', 'One')",
			"UPDATE t SET n = 2 WHERE id = 2", "CALL dolt_commit('-m', 'Too')", "CALL dolt_commit('--amend', '-m', 'Two')",
			"CALL dolt_revert('HEAD')", "CALL dolt_cherry_pick('HEAD~1')", "CALL dolt_checkout('main')",
			"UPDATE t SET n = 3 WHERE id = 3", "CALL dolt_merge('work')", "ALTER TABLE t ADD m DOUBLE(8,2) DEFAULT 1.5")
		voter.sees("1,2,3/4.50", "SELECT CONCAT(GROUP_CONCAT(n ORDER BY id), '/', SUM(m)) FROM t")

		// Its chunks are too many for one bundle.
		e.do("INSERT INTO t (id, n, note) WITH RECURSIVE s(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM s WHERE i < 209) " +
			"SELECT x.i * 1000 + y.i, 7, SHA2(x.i * 1000 + y.i, 512) FROM s x, s y")
		voter.sees("40000", "SELECT COUNT(*) FROM t WHERE note = SHA2(id, 512)")

		for _, locked := range []string{"t", "`db/work`.t"} {
			e.do("BEGIN", "SELECT n FROM "+locked+" WHERE id = 1 FOR UPDATE", "UPDATE t SET n = 9 WHERE id = 2")
			voter.do("UPDATE " + locked + " SET n = n + 1 WHERE id = 1")
			e.refused(1213, "COMMIT")
		}
		e.do("BEGIN", "UPDATE `db/work`.t SET n = 9")
		voter.do("CALL dolt_branch('-m', 'work', 'old')", "CALL dolt_branch('work', 'old')")
		e.refused(1213, "COMMIT")

		e.do("CALL relaychain_publish('work', 'release', '--tables=t')", "CALL relaychain_publish('main', 'release', '--tables=t')",
			"CALL relaychain_default_branch('work')")
		voter.sees("work", "CALL relaychain_default_branch()")
		e.do("CALL relaychain_default_branch('main')", "CALL dolt_branch('-D', 'work', 'old', 'release')",
			"CALL dolt_reset('--hard', 'start')", "CALL dolt_tag('-d', 'start')", "CREATE DATABASE other", "DROP DATABASE other")
		voter.sees("0", "SELECT SUM(n) FROM t")
	}

	e := r.editorAt("r")
	e.refused(1290, "DELETE FROM t")
	e.refused(1290, "SELECT GET_LOCK('x', 0)")
	for _, setting := range []config.Value{"true", "false"} {
		require.NoError(t, r.Node("r").Set(config.Overrides{"accept_writes": setting}))
		r.await("the relay heeds the setting", func(context.Context) error {
			_, err := e.try("UPDATE t SET n = n + 1")
			return unless((err == nil) == (setting == "true"), "its write ended with %v", err)
		})
	}
}

// Each statement takes a new view and gives up the one before, while the checkout stays as long as its branch does.
func TestReadCommittedWritesGoOnReadingThrough(t *testing.T) {
	r := openAccepting(t, "p1")
	voter := r.editorAt("p1")
	voter.do("INSERT INTO t (id, n, note) WITH RECURSIVE s(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM s WHERE i < 900) "+
		"SELECT i, 0, SHA2(i, 512) FROM s", "CREATE TABLE cold (id INT PRIMARY KEY)")
	e := r.editorAt("b")
	e.do("SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "SELECT n FROM t WHERE id = 1 FOR UPDATE",
		"UPDATE t SET n = 1 WHERE id = 1", "UPDATE t SET n = 1 WHERE id = 500", "INSERT INTO cold VALUES (1)")
	e.sees("891", "SELECT COUNT(*) FROM t WHERE note = SHA2(id, 512)")
	e.do("COMMIT")
	voter.sees("2", "SELECT SUM(n) FROM t, cold")
}

func TestAVoterJudgesTheUserOfAFollower(t *testing.T) {
	r := openAccepting(t, "p1")
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	edit := func(edits ...access.Edit) {
		for _, e := range edits {
			_, err := r.Node("p1").Client.EditAccess(r.ctx, e)
			require.NoError(t, err)
		}
	}
	edit(access.Edit{Action: access.Protect, Pattern: "db/bots/kept"},
		access.Edit{Action: access.AddUser, User: "bot", Hash: string(hash)},
		access.Edit{Action: access.Grant, User: "bot", Pattern: "db/bots/*", Role: access.ReadWrite},
		access.Edit{Action: access.Grant, User: "bot", Pattern: "db", Role: access.ReadOnly})
	db, err := sql.Open("mysql", "bot:secret@tcp("+r.Node("a").SQL+")/db?tls=skip-verify")
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	bot := r.editorOf(db)
	bot.refused(1227, "DELETE FROM t")
	bot.do("CALL dolt_checkout('-b', 'bots/kept')", "INSERT INTO keyed VALUES (NULL)", "DELETE FROM t WHERE id = 1")
	bot.sees("bot", "SELECT committer FROM dolt_log LIMIT 1")
	r.editorAt("p1").sees("bot", "SELECT user FROM relaychain_log ORDER BY position DESC LIMIT 1")
	bot.refused(1227, "CALL dolt_reset('--hard', 'HEAD~1')")
	bot.refused(1227, "CALL dolt_commit('--amend', '-m', 'Other')")

	bot.do("BEGIN", "DELETE FROM t")
	defer r.spoil("a", []string{"r"}, silence)()
	edit(access.Edit{Action: access.Revoke, User: "bot", Pattern: "db/bots/*"})
	bot.refused(1227, "COMMIT")
	r.editorAt("p1").sees("2", "SELECT COUNT(*) FROM `db/bots/kept`.t")
}

func TestALaggingFollowerJudgesNoWriteByStaleRows(t *testing.T) {
	r := openAccepting(t, "p1")
	e, voter := r.editorAt("a"), r.editorAt("p1")
	defer r.spoil("a", []string{"r"}, Harm{In: faultnet.Conditions{Delay: 200 * time.Millisecond}})()
	for i, opening := range [][]string{nil, {"BEGIN"}, {"SET autocommit = 0", "SELECT n FROM t WHERE id = 1"}, nil} {
		id := 10 + i
		voter.do(fmt.Sprintf("INSERT INTO t (id, n) VALUES (%d, 0)", id))
		require.EqualValues(t, 1, e.do(append(opening, fmt.Sprint("UPDATE t SET n = 5 WHERE id = ", id))...))
		e.do("COMMIT", "SET autocommit = 1")
		e.sees("5", fmt.Sprint("SELECT n FROM t WHERE id = ", id))
	}
	voter.do("DELETE FROM t WHERE id = 1")
	e.do("INSERT INTO t (id, n) VALUES (1, 1)")
	voter.do("CALL dolt_branch('new')")
	e.do("CALL dolt_branch('-d', 'new')")

	voter.do("DO GET_LOCK('x', 0)", "UPDATE t SET n = 8 WHERE id = 2", "DO RELEASE_LOCK('x')")
	e.sees("1", "SELECT GET_LOCK('x', 0)")
	e.sees("8", "SELECT n FROM t WHERE id = 2")

	// Reads need no primary.
	e.do("DELETE FROM t WHERE id = 3")
	defer r.spoil("a", nil, silence)()
	e.do("SELECT n FROM t WHERE id = 1", "START TRANSACTION READ ONLY", "SELECT SUM(n) FROM t", "COMMIT",
		"CALL dolt_checkout('main')")
}

func TestAConnectionsOwnBoundMakesNoTransactionStale(t *testing.T) {
	r := openAccepting(t, "p1")
	e, voter := r.editorAt("a"), r.editorAt("p1")
	defer r.spoil("a", []string{"r"}, Harm{In: faultnet.Conditions{Delay: 200 * time.Millisecond}})()
	for i, bound := range []string{"20s", "10m"} {
		id := 10 + i
		e.do("SET @@relaychain_max_staleness = '" + bound + "'")
		voter.do(fmt.Sprintf("INSERT INTO t (id, n) VALUES (%d, 0)", id))
		require.EqualValues(t, 1, e.do("BEGIN", fmt.Sprint("UPDATE t SET n = 5 WHERE id = ", id)), bound)
		e.do("COMMIT")
	}

	// The bound still serves a node that is cut off.
	defer r.spoil("a", nil, silence)()
	e.do("BEGIN")
	e.sees("10", "SELECT SUM(n) FROM t")
}

func TestFollowersGenerateNoValueTwice(t *testing.T) {
	r := openAccepting(t, "p1")
	editors := []editor{r.editorAt("a"), r.editorAt("a"), r.editorAt("b"), r.editorAt("p1")}
	voter := r.editorAt("p1")
	for range 2 { // the second table counts from 1, while a follower still has values of the first
		var given sync.Map
		insert := func(i, times int) {
			for range times {
				result, err := editors[i].try(fmt.Sprintf("INSERT INTO `db/b%d`.keyed VALUES (NULL), (NULL)", i))
				if !assert.NoError(t, err) {
					return
				}
				id, _ := result.LastInsertId()
				for _, value := range []int64{id, id + 1} {
					_, twice := given.LoadOrStore(value, true)
					assert.False(t, twice, "%d was given twice", value)
				}
			}
		}
		for i := range editors {
			voter.do(fmt.Sprintf("CALL dolt_branch('b%d')", i))
		}
		editors[3].do("BEGIN") // no other node can see these values
		insert(3, 1000)
		insert(0, 3)
		editors[3].do("ROLLBACK")
		var inserting sync.WaitGroup
		for i := range editors {
			inserting.Go(func() { insert(i, 20) })
		}
		inserting.Wait()
		renew := []string{"DROP TABLE keyed", "CREATE TABLE keyed (id BIGINT PRIMARY KEY AUTO_INCREMENT)"}
		voter.do("CALL dolt_branch('-D', 'b0', 'b1', 'b2', 'b3')")
		editors[0].do(renew...)
		editors[0].do(slices.Repeat([]string{"INSERT INTO keyed VALUES (NULL)"}, 3)...)
		editors[0].sees("1,2,3", "SELECT GROUP_CONCAT(id) FROM keyed")
		voter.do(renew...)
	}
}

func TestAFollowerThatLosesItsLocksLandsNoWrite(t *testing.T) {
	r := openAccepting(t, threeVoters...)
	a, b, voter := r.editorAt("a"), r.editorAt("b"), r.editorAt("p1")
	a.sees("1", "SELECT GET_LOCK('tile', 0)")
	a.sees("1", "SELECT IS_USED_LOCK('Tile') = CONNECTION_ID()")
	for _, other := range []editor{b, voter} {
		other.sees("0", "SELECT GET_LOCK('tile', 0.05) + IS_FREE_LOCK('tile') + RELEASE_LOCK('tile')")
		other.sees("0", "SELECT IS_USED_LOCK('tile') = CONNECTION_ID()")
	}
	a.do("UPDATE t SET n = 1 WHERE id = 1", "CALL dolt_commit('-m', 'Under the lock')", "BEGIN", "UPDATE t SET n = 2 WHERE id = 1")

	require.NoError(t, r.Node("a").Pause())
	b.sees("1", "SELECT GET_LOCK('tile', 60)")
	require.NoError(t, r.Node("a").Resume())
	a.refused(1290, "COMMIT")
	a.do("ROLLBACK")
	a.refused(1290, "DELETE FROM t")
	voter.sees("1", "SELECT SUM(n) FROM t")
	a.sees("1", "SELECT RELEASE_ALL_LOCKS()")
	a.do("DELETE FROM t")

	r.Node("b").Kill()
	a.sees("1", "SELECT GET_LOCK('tile', 60)")
	a.sees("1", "SELECT RELEASE_LOCK('tile')")
	voter.sees("1", "SELECT GET_LOCK('tile', 0)")
}

// The branch moves many times in each of the distant editor's round trips.
func TestADistantEditorFinishesOnABusyBranch(t *testing.T) {
	r := openAccepting(t, threeVoters...)
	e := r.editorAt("a")
	e.do("INSERT INTO t (id, n) WITH RECURSIVE s(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM s WHERE i < 999) SELECT i, 0 FROM s")
	for _, name := range []string{"a", "r"} {
		defer r.spoil(name, threeVoters, bothWays(faultnet.Conditions{Delay: 40 * time.Millisecond}))()
	}
	const raise = "UPDATE t SET n = n + 1 WHERE id = 1"
	var raised atomic.Int64
	var stops []func()
	for _, name := range threeVoters {
		near := r.editorAt(name)
		stops = append(stops, r.meanwhile(func(context.Context) {
			if _, err := near.try(raise); assert.NoError(t, err) {
				raised.Add(1)
			}
			time.Sleep(10 * time.Millisecond)
		}))
	}
	e.do("BEGIN")
	for id := 10; id < 1000; id += 20 {
		e.do(fmt.Sprint("SELECT n FROM t WHERE id = ", id), fmt.Sprint("UPDATE t SET n = n + 1 WHERE id = ", id))
	}
	e.do("CALL dolt_commit('-m', 'A changeset')")
	e.do(raise, raise, "CALL dolt_branch('side')", "UPDATE `db/side`.t SET n = 1 WHERE id = 2", "CALL dolt_merge('side')",
		"CALL dolt_revert('side')", "CREATE INDEX again ON t (n, id)")
	for _, stop := range stops {
		stop()
	}
	r.editorAt("p2").sees(fmt.Sprint(raised.Load()+2+50), "SELECT SUM(n) FROM t FORCE INDEX (again) WHERE n >= 0")
}

// TestTimeADistantEditor is a benchmark. The editor and its replica are 80 ms from the voters.
func TestTimeADistantEditor(t *testing.T) {
	if !*full {
		t.Skip("it only measures, with -full")
	}
	r := openAccepting(t, threeVoters...)
	far := faultnet.Conditions{Delay: 40 * time.Millisecond}
	nearby := r.editorAt("a")
	nearby.do("INSERT INTO t (id, n) WITH RECURSIVE s(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM s WHERE i < 999) SELECT i, 0 FROM s")
	for _, name := range []string{"a", "r"} {
		defer r.spoil(name, threeVoters, bothWays(far))()
	}
	leader, _ := r.roles()
	proxy, err := faultnet.Listen(leader.SQL)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, proxy.Close()) })
	proxy.Set(far)
	db, err := sql.Open("mysql", strings.Replace(leader.DSN("db"), leader.SQL, proxy.Addr(), 1))
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	distant := r.editorOf(db)

	changeset := []string{"BEGIN"}
	for id := 10; id < 1000; id += 50 {
		changeset = append(changeset, fmt.Sprint("SELECT * FROM t WHERE id = ", id), fmt.Sprint("UPDATE t SET n = n + 1 WHERE id = ", id))
	}
	changeset = append(append(changeset, slices.Repeat([]string{"INSERT INTO keyed VALUES (NULL)"}, 5)...), "COMMIT")
	measure := func(name string, e editor, statements ...string) {
		times := make([]time.Duration, 5)
		for i := range times {
			began := time.Now()
			e.do(statements...)
			times[i] = time.Since(began).Round(time.Millisecond)
		}
		t.Logf("%s, %d statements: %v", name, len(statements), times)
	}
	const raise = "UPDATE t SET n = n + 1 WHERE id = 1"
	measure("at a primary", distant, changeset...)
	measure("at a primary", distant, raise)
	measure("at the replica", nearby, changeset...)
	measure("at the replica", nearby, raise)
	nearby.do("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
	measure("at the replica, READ COMMITTED", nearby, changeset...)
}

// Commits are always under way when a fault strikes. The judge finds one that was lost, made twice, or made although it
// was refused. Only the death of its own follower may leave one in doubt.
func TestWritesAtFollowersOutliveTheirVoters(t *testing.T) {
	const branch, writers = "crowded", 6
	r := openAccepting(t, threeVoters...)
	r.churn(workload.Options{Branches: 8, WritesPerSecond: 20, ReadsPerSecond: 50, Accepting: []string{"a", "b"}, Seed: 1})
	r.branch("p1", branch)
	var confirmed [writers]atomic.Int64
	var stops []func()
	for i := range writers {
		node, w := []string{"a", "b"}[i%2], checker.Write{Op: checker.Commit, Branch: branch, Cell: i % (writers - 1)}
		stops = append(stops, r.meanwhile(func(ctx context.Context) {
			got := r.run.Write(context.WithoutCancel(ctx), node, w)
			if got.Outcome == checker.OK {
				confirmed[i].Add(1)
			}
			assert.False(t, node == "a" && got.Outcome == checker.Unknown, got.Error)
		}))
	}
	allGoOn := func() {
		for i := range writers {
			goal := confirmed[i].Load() + 2
			r.await(fmt.Sprint("writer ", i, " goes on"), func(context.Context) error {
				return unless(confirmed[i].Load() >= goal, "it has not")
			})
		}
	}
	for _, name := range []string{"p1", "p2", "p3", "b"} {
		allGoOn()
		r.kill(r.Node(name))
		if name != "b" {
			allGoOn()
		}
		r.up(r.Node(name))
		r.roles()
	}
	// The voters get the writes, and the follower never gets their answers.
	heal := r.spoil("a", threeVoters, Harm{In: silence.In})
	time.Sleep(300 * time.Millisecond)
	r.spoil("a", threeVoters, Harm{Cut: true})
	heal()
	allGoOn()
	for _, stop := range stops {
		stop()
	}
	r.finish()
}

// Each write lands while its answer cannot reach the follower, which then loses the connection.
func TestAFollowersWriteWhoseAnswerIsDroppedLandsOnce(t *testing.T) {
	r := openAccepting(t, "p1")
	e, voter := r.editorAt("a"), r.editorAt("p1")
	e.do("CREATE TABLE bag (n INT)", "CALL dolt_branch('side')", "UPDATE `db/side`.t SET n = 7 WHERE id = 3")
	entries := func() (count int) {
		require.NoError(t, voter.conn.QueryRowContext(r.ctx, "SELECT relaychain_position()").Scan(&count))
		return count
	}
	for _, statements := range [][]string{
		{"UPDATE t SET n = n + 1 WHERE id = 1"},
		{"INSERT INTO bag VALUES (1)"},
		{"BEGIN", "UPDATE t SET n = n + 1 WHERE id = 1", "COMMIT"},
		{"CALL dolt_merge('side')"},
		{"CALL dolt_branch('new')"},
		{"CALL dolt_reset('--hard', 'HEAD~1')"},
	} {
		last := len(statements) - 1
		e.do(append([]string{"DELETE FROM `db/side`.bag", "INSERT INTO `db/side`.bag VALUES (2)"}, statements[:last]...)...)
		before, ended := entries(), make(chan error, 1)
		heal := r.spoil("a", []string{"p1"}, Harm{In: silence.In})
		go func() {
			_, err := e.try(statements[last])
			ended <- err
		}()
		r.await("the write lands", func(context.Context) error { return unless(entries() > before, "it has not") })
		require.Empty(t, ended, "the answer was not dropped")
		r.spoil("a", []string{"p1"}, Harm{Cut: true})
		heal()
		require.NoError(t, <-ended, statements)
		require.Equal(t, before+1, entries(), statements)
	}
	voter.sees("2/1", "SELECT CONCAT(SUM(n), '/', (SELECT COUNT(*) FROM bag)) FROM t")
}

// The write is on the link from its voter to the leader throughout, so only the follower's own token can stop it.
func TestALookAtARestartedFollowerIsFinal(t *testing.T) {
	r := openAccepting(t, threeVoters...)
	leader, others := r.roles()
	carrier, rest := others[0].Name, []string{leader.Name, others[1].Name}
	r.spoil("r", []string{carrier}, Harm{Cut: true})
	e := r.editorAt("a")
	reconnect := r.spoil("a", rest, Harm{Cut: true})
	e.do("DELETE FROM t WHERE id = 3", "BEGIN", "UPDATE t SET n = 1")
	deliver := r.spoil(carrier, rest, Harm{Out: silence.Out})
	ctx, cancel := context.WithTimeout(r.ctx, 100*time.Millisecond)
	defer cancel()
	_, err := e.conn.ExecContext(ctx, "COMMIT")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	r.Node("a").Kill()
	reconnect()
	r.spoil("a", []string{carrier}, Harm{Cut: true})
	r.up(r.Node("a"))

	e = r.editorAt("a")
	e.do("SET @@relaychain_consistency = 'latest'")
	e.sees("0", "SELECT SUM(n) FROM t")
	deliver()
	r.await("the voter has sent all that it had", func(context.Context) error {
		_, err := r.editorAt(carrier).try("CREATE TABLE IF NOT EXISTS later (id INT PRIMARY KEY)")
		return err
	})
	e.sees("0", "SELECT SUM(n) FROM t")
}

func TestAFollowersWriteOfAnUnknownCommitWaitsForNoSilentVoter(t *testing.T) {
	r := openAccepting(t, threeVoters...)
	_, others := r.roles()
	require.NoError(t, others[1].Pause())
	defer func() { require.NoError(t, others[1].Resume()) }()
	e := r.editorAt("b")
	e.do("UPDATE t SET n = 1 WHERE id = 1")

	var head string
	require.NoError(t, e.conn.QueryRowContext(e.ctx, "SELECT dolt_hashof('main')").Scan(&head))
	e.do("CALL dolt_branch('known', '" + head + "')")

	ctx, cancel := context.WithTimeout(e.ctx, 4*time.Second) // a voter bears with a silent one for five
	defer cancel()
	_, err := e.conn.ExecContext(ctx, "CALL dolt_branch('unknown', '70n00e60ge8f8ipjlbm2dqir6rgijaps')")
	require.ErrorContains(t, err, "not found")
}
