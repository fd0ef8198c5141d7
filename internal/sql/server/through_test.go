package server

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

func serveFar(t *testing.T, whole repo.Node, await func(context.Context, int) error) (*repotest.Far, testServer) {
	far := repotest.NewFar(whole, await)
	return far, serve(t, Options{Node: far})
}

func fillPlaces(c testClient, rows int) {
	c.must("CREATE DATABASE db", "USE db",
		"CREATE TABLE p (id INT PRIMARY KEY, kind INT, other INT, name VARCHAR(300), KEY (kind))",
		"CREATE TABLE notes (id INT PRIMARY KEY, body LONGTEXT)")
	var values []string
	for id := range rows {
		values = append(values, fmt.Sprintf("(%d, %d, %d, REPEAT(MD5(%[1]d), 6))", id, id%97, id*7919%rows))
	}
	c.must("INSERT INTO p VALUES " + strings.Join(values, ","))
}

func TestColdReadsTakeFewRoundTripsAndLittleElse(t *testing.T) {
	whole := newNode(t)
	c := serve(t, Options{Node: whole}).connect("")
	fillPlaces(c, 30_000)
	c.must("INSERT INTO notes SELECT id, REPEAT(name, 60) FROM p WHERE id < 200", "SET group_concat_max_len = 10000000",
		"INSERT INTO notes SELECT 1000, GROUP_CONCAT(name) FROM p")
	for i := range 100 {
		c.must(fmt.Sprintf("UPDATE p SET other = 1 WHERE id = %d", i*300))
	}
	var listed []string
	for i := range 200 {
		listed = append(listed, fmt.Sprint(i*149))
	}
	const all = 10_000
	for _, want := range []struct {
		query              string
		roundTrips, chunks int
	}{
		{"SELECT name FROM p WHERE id = 12345", 6, 6},
		{"SELECT * FROM p LIMIT 10", 8, 15},
		{"SELECT * FROM p ORDER BY id DESC LIMIT 10", 8, 15},
		{"SELECT name FROM p WHERE id BETWEEN 5000 AND 5200", 10, 25},
		{"SELECT name FROM p WHERE id BETWEEN 5000 AND 5200 ORDER BY id DESC", 10, 25},
		{"SELECT name FROM p WHERE kind = 5 LIMIT 3", 11, 50},
		{"SELECT SUM(CRC32(name)) FROM p", 18, all},
		{"SELECT id, name FROM p WHERE id > 5 ORDER BY id DESC", 22, all},
		{"SELECT id, name FROM p WHERE kind = 5", 18, 400},
		{"SELECT SUM(CRC32(name)) FROM p WHERE kind < 4", 22, all},
		{"SELECT name FROM p WHERE id IN (" + strings.Join(listed, ",") + ")", 14, 250},
		{"SELECT MD5(body) FROM notes WHERE id < 200", 20, all},
		{"SELECT MD5(body) FROM notes WHERE id = 1000", 10, all},
		{"SELECT commit_hash FROM dolt_log", 10, 120},
	} {
		far, server := serveFar(t, whole, nil)
		require.Equal(t, c.ask(want.query), server.connect("db").ask(want.query), want.query)
		t.Logf("%.70s: %d round trips, %d chunks", want.query, far.RoundTrips(), far.Fetched())
		assert.LessOrEqual(t, far.RoundTrips(), want.roundTrips, "%.70s", want.query)
		assert.LessOrEqual(t, far.Fetched(), want.chunks, "%.70s", want.query)
	}
}

func TestAColdSearchByPlaceSendsForItsRowsTogether(t *testing.T) {
	whole := newNode(t)
	c := serve(t, Options{Node: whole}).connect("")
	fillPlaces(c, 10_000)
	c.must("CREATE TABLE roads (id INT PRIMARY KEY, name VARCHAR(300), g GEOMETRY NOT NULL SRID 0, SPATIAL KEY (g))",
		"INSERT INTO roads SELECT id, name, LINESTRING(POINT(kind, other % 99), POINT(kind + 0.5, other % 99 + 1)) FROM p")
	const search = "SELECT id, name FROM roads WHERE MBRIntersects(g, ST_MakeEnvelope(POINT(40, 40), POINT(55, 55)))"
	// After some short searches the long one begins warm, and has taken candidates by the time that it first waits.
	for shortSearches, roundTrips := range map[int]int{0: 30, 3: 20} {
		far, server := serveFar(t, whole, nil)
		for range shortSearches {
			require.Equal(t, c.ask(search+" LIMIT 3"), server.connect("db").ask(search+" LIMIT 3"))
		}
		assert.LessOrEqual(t, far.Fetched(), 100)
		before := far.RoundTrips()
		require.Equal(t, c.ask(search), server.connect("db").ask(search))
		t.Logf("%d round trips, %d chunks", far.RoundTrips()-before, far.Fetched())
		assert.LessOrEqual(t, far.RoundTrips()-before, roundTrips)
	}
}

func TestAColdSearchChecksTheOrderOfAnIndexInFewRoundTrips(t *testing.T) {
	whole := newNode(t)
	c := serve(t, Options{Node: whole}).connect("")
	fillPlaces(c, 10_000)
	c.must("CREATE TABLE words (word VARCHAR(300) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY)",
		"INSERT INTO words SELECT name FROM p", "INSERT INTO words VALUES ('ff\u200cf')")
	far, server := serveFar(t, whole, nil)
	for _, start := range []string{"5a", "ff"} {
		query := "SELECT word FROM words WHERE word LIKE '" + start + "%'"
		require.Equal(t, c.ask(query), server.connect("db").ask(query), query)
	}
	assert.LessOrEqual(t, far.RoundTrips(), 15)
	assert.LessOrEqual(t, far.Fetched(), 1000)
}

// askEach gives the first error of some statements, or else the last answer.
func (c testClient) askEach(queries string) (answer string) {
	for query := range strings.SplitSeq(queries, "; ") {
		if answer = c.ask(query); strings.HasPrefix(answer, "error") {
			break
		}
	}
	return answer
}

// The engine passes over some errors, so each statement is tried with each of its reads failing in turn.
func TestAFailedReadThroughIsError1297AndIsNotRemembered(t *testing.T) {
	t.Run("on all cores", failEachReadInTurn)
	t.Run("on one core", func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		failEachReadInTurn(t)
	})
}

// goroutineID reads the number from the first line of a trace, "goroutine 7 [running]:".
func goroutineID() string { return strings.Fields(string(debug.Stack()))[1] }

func failEachReadInTurn(t *testing.T) {
	// A scan's other goroutines may each have begun a read when one fails. On one core there are none.
	underWay := parallel.Ways() - 1
	whole := newNode(t)
	c := serve(t, Options{Node: whole}).connect("")
	fillPlaces(c, 300)
	hash := c.ask("SELECT HASHOF('main')")
	c.must("CREATE VIEW few AS SELECT id FROM db.p WHERE id < 3",
		"INSERT INTO notes SELECT id, REPEAT(name, 60) FROM p WHERE id < 2",
		"CALL dolt_branch('other')", "CALL dolt_tag('v1')", "UPDATE p SET kind = 1 WHERE id = 0")
	for _, query := range []string{
		"SELECT name FROM db.p WHERE id = 7",
		"SELECT COUNT(*), MAX(id) FROM db.p",
		"SELECT SUM(CRC32(name)) FROM db.p WHERE kind < 3",
		"SELECT a.id FROM db.p a LEFT JOIN db.p b ON b.id = a.other WHERE a.id > 298 AND b.kind >= 0",
		"SELECT id FROM db.p WHERE id < 3 AND EXISTS (SELECT 1 FROM db.notes n WHERE n.id = p.id AND body LIKE '%a%')",
		"SELECT MD5(body) FROM db.notes",
		"USE db; SELECT * FROM few",
		"SELECT kind FROM `db/other`.p WHERE id = 0",
		"SELECT kind FROM `db/v1`.p WHERE id = 0",
		"SELECT kind FROM `db/" + hash + "`.p WHERE id = 0",
		"SELECT kind FROM db.p AS OF '" + hash + "' WHERE id = 0",
		"SELECT kind FROM db.p AS OF 'HEAD~1' WHERE id = 0",
		"SELECT commit_hash FROM db.dolt_log",
		"SELECT name, hash FROM db.dolt_branches",
		"SELECT tag_name FROM db.dolt_tags",
		"USE `db/" + hash + "`",
		"SHOW FULL TABLES FROM db",
		"SHOW CREATE TABLE db.p",
		"SHOW CREATE VIEW db.few",
		"SHOW INDEX FROM db.p",
		"SHOW TRIGGERS FROM db",
		"USE db; DESCRIBE few",
		"SELECT table_name, table_rows FROM information_schema.tables WHERE table_schema = 'db' ORDER BY 1",
		"SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'db' ORDER BY 1, 2",
		"SELECT table_name FROM information_schema.views",
		"SELECT index_name FROM information_schema.statistics WHERE table_schema = 'db' ORDER BY 1",
	} {
		want := serve(t, Options{Node: whole}).connect("").askEach(query)
		require.NotRegexp(t, "^error", want, query)
		for failing, reached := 1, true; reached; failing++ {
			var failedIn string
			var answered atomic.Bool
			far, server := serveFar(t, whole, func(_ context.Context, number int) error {
				if number == failing {
					failedIn = goroutineID()
					return fmt.Errorf("%w: no upstream", repo.ErrStale)
				}
				if number > failing && !answered.Load() {
					assert.NotEqual(t, failedIn, goroutineID(), "the goroutine that failed waited again: %s", query)
				}
				return nil
			})
			client := server.connect("")
			if got := client.askEach(query); got != want {
				assert.Regexp(t, "^error 1297", got, "read %d of %s", failing, query)
			}
			answered.Store(true)
			assert.LessOrEqual(t, far.RoundTrips(), failing+underWay, "it waited again: %s", query)
			reached = far.RoundTrips() >= failing
			assert.Equal(t, want, client.askEach(query), "after read %d of %s", failing, query)
		}
	}
}

func TestAReadThatWaitsCanBeEnded(t *testing.T) {
	whole := newNode(t)
	serve(t, Options{Node: whole}).withTable()
	for _, query := range []string{"SELECT v FROM db.t WHERE id = 1", "SELECT SUM(v + 1) FROM db.t"} {
		waiting := make(chan struct{}, 100)
		_, server := serveFar(t, whole, func(ctx context.Context, _ int) error {
			waiting <- struct{}{}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(10 * time.Second):
				return repo.ErrStale
			}
		})
		reader, answer := server.connect(""), make(chan string)
		id := reader.ask("SELECT CONNECTION_ID()")
		go func() { answer <- reader.ask(query) }()
		<-waiting
		server.connect("").must("SHOW PROCESSLIST", "KILL QUERY "+id)
		assert.Regexp(t, "^error 1317", <-answer, query)
		reader.must("SET max_execution_time = 20")
		reader.refused(query, 3024, "")
	}
}

// A replica that keeps only another branch must take connections to the plain database while it has no upstream.
func TestChoosingADatabaseFetchesNothing(t *testing.T) {
	whole := newNode(t)
	fillPlaces(serve(t, Options{Node: whole}).connect(""), 1)
	far, server := serveFar(t, whole, nil)
	c := server.connect("db")
	c.must("USE `db/main`", "USE db")
	c.refused("USE `db/none`", 1049, "none")
	require.Zero(t, far.Fetched())
	c.expect("SELECT id FROM p", "0")
}
