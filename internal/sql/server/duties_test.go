package server

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// waysToRead has each form of lookup, and a query for the planner.
var waysToRead = map[string]string{
	"planned": "SELECT SUM(id + 0) FROM roads",
	"key":     "SELECT name FROM roads WHERE id = 7",
	"range":   "SELECT name FROM roads WHERE id BETWEEN 5 AND 50",
	"index":   "SELECT name FROM roads WHERE lanes = 2",
	"list":    "SELECT name FROM roads WHERE id IN (3, 5, 70)",
	"sorted":  "SELECT name FROM roads WHERE id < 50 ORDER BY name LIMIT 3",
	"join":    "SELECT b.name FROM roads a JOIN roads b ON b.id = a.lanes WHERE a.id = 7",
	"totals":  "SELECT COUNT(*), SUM(lanes) FROM roads WHERE id < 50",
	"tag":     "SELECT tags->>'$.name' FROM roads WHERE id < 50 AND tags->>'$.kind' = 'lane'",
	"window":  "SELECT id FROM roads WHERE MBRIntersects(shape, ST_MakeEnvelope(POINT(0, 0), POINT(9, 9)))",
	"nearest": "SELECT id FROM roads ORDER BY ST_Distance(shape, POINT(3.1, 4.3)) LIMIT 2",
}

func nodeWithRoads(t *testing.T, rows int) *repotest.Node {
	node := newNode(t)
	serveAt(t, Options{Node: node}).withTable().must(
		`CREATE TABLE roads (id INT PRIMARY KEY, lanes INT, name VARCHAR(2000), tags JSON, shape GEOMETRY NOT NULL SRID 0,
			KEY (lanes), SPATIAL KEY (shape))`,
		fmt.Sprintf(`INSERT INTO roads WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 99)
			SELECT i, i %% 4, REPEAT(MD5(i), 40), JSON_OBJECT('name', MD5(i), 'kind', 'lane'), POINT(i %% 100, i DIV 100)
			FROM (SELECT a.i * 100 + b.i i FROM n a, n b) m WHERE i < %d`, rows))
	return node
}

// chunkHookNode calls a hook at each read of a chunk.
type chunkHookNode struct {
	repo.Node
	hook func(context.Context) error
}

type chunkHookView struct {
	repo.View
	hook func(context.Context) error
}

func (n chunkHookNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return chunkHookView{view, n.hook}, err
}

func (v chunkHookView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if err := v.hook(ctx); err != nil {
		return nil, err
	}
	return v.View.Get(ctx, addr)
}

// hastyUser has a timeout, and any other user is an admin without one.
const hastyUser = "hasty"

type usersWithTimeout struct{}

func (usersWithTimeout) Login(name, _ string) (func() *access.Rights, error) {
	rights := access.Holding(name, access.Admin)
	if name == hastyUser {
		rights.Limits.Timeout = 20 * time.Millisecond
	}
	return func() *access.Rights { return rights }, nil
}

func (s testServer) connectAs(user string) testClient {
	c, err := s.dial(func(c *mysql.Config) { c.User, c.DBName = user, "db" })
	require.NoError(s.t, err)
	return c
}

func (c testClient) isListed(query string) bool {
	return strings.Contains(c.ask("SHOW FULL PROCESSLIST"), query)
}

// endlessRead is a statement that has begun, and ends only if it is made to.
type endlessRead struct {
	server testServer
	admin  testClient
	id     string
	answer chan string
	hangUp func()
}

func beginEndlessRead(t *testing.T, server testServer, user, query string) endlessRead {
	reader := server.connectAs(user)
	ctx, hangUp := context.WithCancel(t.Context())
	r := endlessRead{server, server.connectAs("root"), "", make(chan string, 1), hangUp}
	if user != hastyUser {
		r.id = reader.ask("SELECT CONNECTION_ID()")
	}
	go func() {
		rows, err := reader.QueryContext(ctx, query)
		if err == nil {
			for rows.Next() {
			}
			err = rows.Err()
		}
		r.answer <- describe(fmt.Errorf("%w", err))
	}()
	if user != hastyUser {
		eventually(t, func() bool { return r.admin.isListed(query) })
	}
	return r
}

// eachEndlessRead has check end every way to read, on a node that computes for ever and on one that waits for its upstream.
func eachEndlessRead(t *testing.T, user string, check func(*testing.T, endlessRead)) {
	whole := nodeWithRoads(t, 100)
	nodes := map[string]func() repo.Node{
		"computing": func() repo.Node {
			return chunkHookNode{whole, func(ctx context.Context) error {
				for ctx.Err() == nil {
					runtime.Gosched()
				}
				return ctx.Err()
			}}
		},
		"reading through": func() repo.Node {
			return repotest.NewFar(whole, func(ctx context.Context, _ int) error {
				<-ctx.Done()
				return ctx.Err()
			})
		},
	}
	for state, node := range nodes {
		for way, query := range waysToRead {
			t.Run(way+" "+state, func(t *testing.T) {
				server := serveAt(t, Options{Node: node(), Users: usersWithTimeout{}})
				r := beginEndlessRead(t, server, user, query)
				defer r.hangUp()
				check(t, r)
				eventually(t, func() bool { return !r.admin.isListed(query) })
			})
		}
	}
}

func TestTheWaysToReadAreLookups(t *testing.T) {
	server := serveAt(t, Options{Node: nodeWithRoads(t, 100)})
	for way, query := range waysToRead {
		before := server.Stats().Direct
		server.connect("db").must(query)
		assert.Equal(t, way != "planned", server.Stats().Direct > before, way)
	}
}

func TestEveryWayToReadIsListedAndEndedByKill(t *testing.T) {
	eachEndlessRead(t, "root", func(t *testing.T, r endlessRead) {
		r.admin.must("KILL QUERY " + r.id)
		assert.Regexp(t, "^error 1317", <-r.answer)
	})
}

func TestEveryWayToReadEndsAtItsUsersTimeout(t *testing.T) {
	eachEndlessRead(t, hastyUser, func(t *testing.T, r endlessRead) { assert.Regexp(t, "^error 3024", <-r.answer) })
}

func TestEveryWayToReadEndsWhenItsClientLeaves(t *testing.T) {
	eachEndlessRead(t, "root", func(_ *testing.T, r endlessRead) { r.hangUp() })
}

func TestEveryWayToReadIsStoppedNearTheMemoryLimit(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	ballast := make([]byte, 256<<20) // beside which other changes of the heap are small
	defer runtime.KeepAlive(ballast)
	eachEndlessRead(t, "root", func(t *testing.T, r endlessRead) {
		defer memorytest.SetLimit(memorytest.Live(t) / 4 * 5)()
		eventually(t, func() bool {
			runtime.GC()
			return len(r.answer) > 0
		})
		assert.Regexp(t, "^error 3170", <-r.answer)
	})
}

// All its rows are cached, so only its own steps can end it. It would take minutes.
func TestALookupOfFewCostlyRowsCanBeEnded(t *testing.T) {
	var ring []string
	for i := range 150 {
		ring = append(ring, fmt.Sprintf("%.4f %d", float64(i)/1000, 1+i%2))
	}
	server := serveAt(t, Options{Node: newNode(t), Users: usersWithTimeout{}})
	c := server.withTable()
	c.must("CREATE TABLE areas (id INT PRIMARY KEY, shape GEOMETRY NOT NULL SRID 4326)",
		"SET @shape = ST_GeomFromText('LINESTRING("+strings.Join(ring[:100], ",")+")', 4326)",
		`INSERT INTO areas WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 62)
			SELECT a.i * 63 + b.i, @shape FROM n a, n b`, "SELECT SUM(LENGTH(shape)) FROM areas")
	query := "SELECT id FROM areas ORDER BY ST_Distance(shape, ST_GeomFromText('LINESTRING(" +
		strings.ReplaceAll(strings.Join(ring, "0,"), " ", " -") + "0)', 4326)), id LIMIT 3"
	before := server.Stats().Direct
	r := beginEndlessRead(t, server, "root", query)
	defer r.hangUp()
	c.must("KILL QUERY " + r.id)
	assert.Regexp(t, "^error 1317", <-r.answer)
	assert.Regexp(t, "^error 3024", <-beginEndlessRead(t, server, hastyUser, query).answer)
	assert.Equal(t, before+2, server.Stats().Direct)
}

func TestAColdLookupGivesEachRowOnce(t *testing.T) {
	whole := nodeWithRoads(t, 2000)
	c := serveAt(t, Options{Node: whole}).connect("db")
	c.must("UPDATE roads SET tags = JSON_SET(tags, '$.note', REPEAT('x', 30000)) WHERE id = 1500")
	const query = "SELECT id, tags->>'$.name' FROM roads WHERE name > '0'"
	_, far := serveFar(t, whole, nil)
	require.Equal(t, c.ask(query), far.connect("db").ask(query))
	require.EqualValues(t, 1, far.Stats().Direct)
}

func TestALookupIsNamedAsByThePlannerWhateverItsSpacing(t *testing.T) {
	node := nodeWithRoads(t, 10)
	fast := serveAt(t, Options{Node: node})
	a, fromFast := record(fast)
	b, fromFull := record(serveAt(t, Options{Node: node, engineOnly: true}))
	var asked uint64
	for _, item := range []string{
		"tags->>'$.name'", "tags -> '$.name'", "JSON_EXTRACT( tags , '$.name' )", "ST_AsGeoJSON(shape , 3)", "hashof( 'main' )",
		"ST_AsText( shape )",
	} {
		for _, comma := range []string{",", " ,", ", ", " , ", "\n,\n", "\t,  "} {
			query := "SELECT  id" + comma + item + comma + item + " \nFROM roads WHERE id = 1"
			require.Equal(t, b.ask(query), a.ask(query), query)
			require.Equal(t, fromFull.take(), fromFast.take(), query)
			asked++
		}
	}
	require.Equal(t, asked, fast.Stats().Direct)
}

// A lookup that is held up half way has all that it will keep while a slow client reads.
func TestALookupKeepsItsFieldsAndNotTheirLeaves(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	const rows, leafBytes = 4000, 1300
	var reads atomic.Int64
	reached, goOn := make(chan struct{}), make(chan struct{})
	server := serveAt(t, Options{CacheBytes: 256 << 10, Node: fillingNode{chunkHookNode{nodeWithRoads(t, rows), func(context.Context) error {
		if reads.Add(1) == rows/5 {
			close(reached)
			<-goOn
		}
		return nil
	}}}})
	c, answer := server.connect("db"), make(chan string)
	c.must("SELECT id FROM roads WHERE id < 2 ORDER BY lanes, id LIMIT 1")
	before := memorytest.Live(t)
	go func() { answer <- c.ask("SELECT id FROM roads WHERE id < 4000 ORDER BY lanes, id LIMIT 1") }()
	<-reached
	assert.Less(t, memorytest.Live(t)-before, int64(rows*leafBytes/5))
	close(goOn)
	assert.Equal(t, "0", <-answer)
	assert.EqualValues(t, 2, server.Stats().Direct)
}

func TestLargeLookupsTakeTheSlowerWayWhileOthersHaveBorrowedAll(t *testing.T) {
	server := serveAt(t, Options{Node: nodeWithRoads(t, 3000)})
	c := server.connect("db")
	defer memorytest.SetLimit(64 << 30)()
	keys := make([]string, 3000)
	for i := range keys {
		keys[i] = fmt.Sprint(i)
	}
	var others memory.Client
	defer others.Repay()
	for _, query := range []string{
		"SELECT name FROM roads WHERE id < 500 ORDER BY name", "SELECT COUNT(*) FROM roads WHERE id IN (" + strings.Join(keys, ",") + ")",
	} {
		others.Repay()
		before, want := server.Stats().Direct, c.ask(query)
		require.Equal(t, before+1, server.Stats().Direct)
		require.True(t, others.Borrow(memory.Limit()/memory.PoolPart-1), "the lookup has repaid")
		c.expect(query, want)
		require.Equal(t, before+1, server.Stats().Direct)
		c.must(waysToRead["sorted"])
		require.Equal(t, before+2, server.Stats().Direct, "a small one borrows nothing")
	}
}
