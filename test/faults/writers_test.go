package faults

import (
	"context"
	"database/sql"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// Writers on all voters keep chains of commits under way through the leader's queue, while the leader is lost in every
// way. The judge finds a commit that was lost, made twice, or made although it was refused.
func TestACrowdOnOneBranchOutlivesItsLeader(t *testing.T) {
	const branch, writers = "crowded", 12
	r := start(t, group())
	r.branch("p1", branch)
	var confirmed [writers]atomic.Int64
	var stops []func()
	for i := range writers {
		// Two pairs share a cell, and so clash.
		w := checker.Write{Op: checker.Commit, Branch: branch, Cell: i % (writers - 2) % checker.Cells}
		stops = append(stops, r.meanwhile(func(ctx context.Context) {
			if r.run.Write(context.WithoutCancel(ctx), threeVoters[i%3], w).Outcome == checker.OK {
				confirmed[i].Add(1)
			}
		}))
	}
	allGoOn := func(except string) {
		for i := range writers {
			goal := confirmed[i].Load() + 3
			r.await(fmt.Sprint("writer ", i, " goes on"), func(context.Context) error {
				return unless(threeVoters[i%3] == except || confirmed[i].Load() >= goal, "it has not")
			})
		}
	}
	losses := []func(*localcluster.Node) (mend func()){
		func(n *localcluster.Node) func() { r.kill(n); return func() {} },
		func(n *localcluster.Node) func() { return r.isolate(n.Name) },
		func(n *localcluster.Node) func() {
			r.note(n.Name, "pause")
			require.NoError(t, n.Pause())
			return func() { require.NoError(t, n.Resume()) }
		},
	}
	for round := range sized(3, 30) {
		leader, _ := r.roles()
		allGoOn("")
		mend := losses[round%len(losses)](leader)
		allGoOn(leader.Name)
		mend()
	}
	r.roles()
	allGoOn("")
	for _, stop := range stops {
		stop()
	}
	r.finish()
}

// Some of the voter's writes are on their way to the leader's queue when the link fails. It must learn that they will
// never land, and send them again.
func TestAVoterThatLosesItsLinkToTheLeaderLeavesNoWriteInDoubt(t *testing.T) {
	const branch, writers = "crowded", 9
	r := start(t, group())
	r.branch("p1", branch)
	var confirmed [writers]atomic.Int64
	var stops []func()
	for i := range writers {
		w := checker.Write{Op: checker.Commit, Branch: branch, Cell: i}
		stops = append(stops, r.meanwhile(func(ctx context.Context) {
			got := r.run.Write(context.WithoutCancel(ctx), threeVoters[i%3], w)
			if assert.Equal(t, checker.OK, got.Outcome, got.Error) {
				confirmed[i].Add(1)
			}
		}))
	}
	allGoOn := func() {
		for i := range writers {
			goal := confirmed[i].Load() + 3
			r.await(fmt.Sprint("writer ", i, " goes on"), func(context.Context) error {
				return unless(confirmed[i].Load() >= goal || t.Failed(), "it has not")
			})
		}
	}
	// A link that stays down soon brings another leader. These heal before that, but after the connection has ended.
	for range 3 {
		leader, others := r.roles()
		allGoOn()
		heal := r.spoil(others[0].Name, []string{leader.Name}, Harm{Out: silence.Out})
		time.Sleep(1500 * time.Millisecond)
		heal()
	}
	for _, harm := range []Harm{{Out: silence.Out}, {Cut: true}, {In: silence.In}} {
		leader, others := r.roles()
		allGoOn()
		// From afar, the voter would lose every race outside the leader's queue.
		far := r.spoil(others[1].Name, []string{others[0].Name}, bothWays(faultnet.Conditions{Delay: 30 * time.Millisecond}))
		heal := r.spoil(others[0].Name, []string{leader.Name}, harm)
		allGoOn()
		allGoOn()
		heal()
		far()
	}
	for _, stop := range stops {
		stop()
	}
	r.finish()
}

// The voters pass each other's ranges, and so come to draw from the leader's.
func TestVotersThatInsertAtOnceGiveNoValueTwice(t *testing.T) {
	const inserts = 60
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, _ := r.roles()
	r.must(r.connect(leader, ""), "CREATE DATABASE db", "CREATE TABLE db.t (id INT PRIMARY KEY AUTO_INCREMENT)")
	var clients []*sql.DB
	for i, n := range r.Nodes() {
		r.must(r.connect(leader, "db"), fmt.Sprintf("CALL dolt_branch('b%d')", i))
		clients = append(clients, r.connect(n, url.PathEscape(fmt.Sprint("db/b", i))))
	}
	var given sync.Map
	insert := func(db *sql.DB) (id int64) {
		result, err := db.Exec("INSERT INTO t VALUES (NULL), (NULL)")
		if assert.NoError(t, err) {
			id, _ = result.LastInsertId()
			for _, value := range []int64{id, id + 1} {
				_, twice := given.LoadOrStore(value, true)
				assert.False(t, twice, "%d was given twice", value)
			}
		}
		return id
	}
	var highest int64
	for i := range inserts {
		if i%7 == 6 {
			highest += 3
			r.must(clients[i%2], fmt.Sprintf("INSERT INTO t VALUES (%d)", highest))
		}
		id := insert(clients[i%3])
		require.Greater(t, id, highest)
		highest = id + 1
	}
	var inserting sync.WaitGroup
	for _, db := range append(clients, clients...) {
		inserting.Go(func() {
			for range inserts {
				assert.Greater(t, insert(db), highest)
			}
		})
	}
	inserting.Wait()
}

func (r *rig) connect(n *localcluster.Node, database string) *sql.DB {
	db, err := sql.Open("mysql", n.DSN(database))
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = db.Close() })
	return db
}

func (r *rig) must(db *sql.DB, statements ...string) {
	for _, statement := range statements {
		ctx, cancel := context.WithTimeout(r.ctx, *patience)
		_, err := db.ExecContext(ctx, statement)
		cancel()
		require.NoError(r.t, err, "%.80s", statement)
	}
}

// Each long statement clashes with the small writers, or loses the race to them, until it holds the turn of the group.
func TestLongStatementsFinishBesideWritersOnOtherVoters(t *testing.T) {
	const rows = 60_000
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	connect, must := r.connect, r.must
	values := make([]string, rows)
	for id := range values {
		values[id] = fmt.Sprintf("(%d, 0, 0)", id)
	}
	must(connect(leader, ""), "CREATE DATABASE db")
	must(connect(leader, "db"), "CREATE TABLE t (id INT PRIMARY KEY, small INT, big INT)",
		"INSERT INTO t VALUES "+strings.Join(values, ","))

	var increments atomic.Int64
	var writing sync.WaitGroup
	done, finish := context.WithCancel(r.ctx)
	defer writing.Wait()
	defer finish()
	for i, n := range r.Nodes() {
		db := connect(n, "db")
		writing.Go(func() {
			for ; done.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if _, err := db.Exec(fmt.Sprint("UPDATE t SET small = small + 1 WHERE id = ", i%2)); assert.NoError(t,
					err) {
					increments.Add(1)
				}
			}
		})
	}
	for i, n := range []*localcluster.Node{leader, others[0]} {
		must(connect(n, "db"), "UPDATE t SET big = big + 1", "UPDATE t SET big = big + 1 WHERE id >= 2",
			fmt.Sprintf("CREATE INDEX i%d ON t (small, big)", i), fmt.Sprintf("CALL dolt_branch('b%d')", i),
			fmt.Sprintf("UPDATE `db/b%d`.t SET big = big + 1 WHERE id >= 2", i),
			fmt.Sprintf("CALL dolt_merge('b%d')", i))
	}
	finish()
	writing.Wait()
	for _, source := range []string{"t", "t WHERE small >= 0"} {
		var small, big int64
		require.NoError(t,
			connect(others[1], "db").QueryRow("SELECT SUM(small), SUM(big) FROM "+source).Scan(&small, &big))
		require.Equal(t, increments.Load(), small)
		require.EqualValues(t, 2*(rows+2*(rows-2)), big)
	}
}
