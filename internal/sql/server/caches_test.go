package server

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func numbered(count int, format string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, ", ")
}

func TestWhatReadsLeaveInTheHeapIsWithinTheCachesSize(t *testing.T) {
	// The cache of shapes has 8 MiB of its own. Little goes to the cache of tree nodes, which is most of cacheBytes.
	const cacheBytes, mostLeft = 16 << 20, 12 << 20
	for name, c := range map[string]struct {
		tables  int
		columns string
	}{
		"many columns": {150, numbered(400, "answer_%d INT")},
		"many members": {150, "kind ENUM(" + numbered(1000, "'member %d'") + ")"},
		"many indexes": {300, "a INT, b INT, " + numbered(60, "KEY k%d (a, b)")},
		"many tables":  {2000, "a INT"},
	} {
		t.Run(name, func(t *testing.T) {
			if memorytest.RanElsewhere(t) {
				return
			}
			node := newNode(t)
			writer := serveAt(t, Options{Node: node, CacheBytes: 1 << 20}).withTable()
			const inDatabase = 10
			for n := range c.tables {
				writer.must(fmt.Sprint("CREATE DATABASE IF NOT EXISTS d", n/inDatabase),
					fmt.Sprintf("CREATE TABLE d%d.t%d (id%[2]d INT PRIMARY KEY, %s)", n/inDatabase, n, c.columns))
			}
			reader := serveAt(t, Options{Node: fillingNode{node}, CacheBytes: cacheBytes}).connect("db")
			before := memorytest.Live(t)
			for n := range c.tables {
				reader.must(fmt.Sprintf("SELECT * FROM d%d.t%d", n/inDatabase, n))
				if (n+1)%(c.tables/10) == 0 {
					require.Less(t, memorytest.Live(t)-before, int64(mostLeft))
				}
			}
		})
	}
}

func TestACommittedTransactionLeavesNoEditsInTheHeap(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	const rows, rowBytes, transactions = 500, 1300, 40
	c := serveAt(t, Options{Node: nodeWithRoads(t, rows)}).connect("db")
	// The rows take two states in turn, so that the node stores few new chunks. The counter makes each version of the table new.
	update := func(n int) {
		c.must("BEGIN", fmt.Sprintf("UPDATE roads SET name = IF(id = 0, %d, REVERSE(name))", n), "COMMIT")
	}
	update(10)
	update(11)
	before := memorytest.Live(t)
	for n := range transactions {
		update(12 + n)
	}
	assert.Less(t, memorytest.Live(t)-before, int64(transactions*rows*rowBytes/3))
}

func TestAFirstStatementThatKeepsMuchIsRefusedWhileMemoryIsShort(t *testing.T) {
	for name, c := range map[string]struct {
		statement string
		goesOn    bool
	}{
		"rows":        {"UPDATE roads SET lanes = 9 WHERE id < 150", true},
		"long values": {"INSERT INTO notes SELECT id, CONCAT(name, name, name, id) FROM roads WHERE id < 150", false},
	} {
		t.Run(name, func(t *testing.T) {
			if memorytest.RanElsewhere(t) {
				return
			}
			node := nodeWithRoads(t, 150)
			client := serveAt(t, Options{Node: node}).connect("db")
			client.must("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "BEGIN", "UPDATE t SET v = 0")
			ballast := make([]byte, 256<<20)
			defer runtime.KeepAlive(ballast)
			memorytest.LeaveRoom(t, -memorytest.Live(t)/8)
			client.refused(c.statement, 3170, "memory_limit")
			if c.goesOn {
				client.must("COMMIT")
				client.expect("SELECT MAX(v), (SELECT MAX(lanes) FROM roads) FROM t", "0,3")
				return
			}
			require.Zero(t, node.Open(), "its values are freed only with the transaction")
			client.must("ROLLBACK")
			client.expect("SELECT MAX(v), (SELECT COUNT(*) FROM notes) FROM t", "20,0")
		})
	}
}

// sampledVoter calls a hook at each chunk that its summarizers read.
type sampledVoter struct {
	*summarizedVoter
	hook func(context.Context) error
}

func (v sampledVoter) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := v.summarizedVoter.Applied(ctx, atLeast)
	return chunkHookView{view, v.hook}, err
}

func TestASummaryHoldsTheKeysOfFewMovesAtOnce(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	const rows, indexes, moves = 400, 12, 64
	node := newNode(t)
	rival := serveAt(t, Options{Node: sequencedNode{node, unsummarized{node.Sequencer()}}}).withTable()
	rival.must("CREATE TABLE places (id INT PRIMARY KEY, n INT, "+numbered(indexes, "c%d VARCHAR(99), KEY (c%[1]d)")+")",
		fmt.Sprintf(`INSERT INTO places WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
			SELECT i, 0, %s FROM n`, rows, numbered(indexes, "SHA2(i + %d, 256)")),
		"CREATE TABLE jobs (id INT PRIMARY KEY, state INT, KEY (state))")
	written, reads, most := make(chan struct{}), 0, int64(0)
	voter := sampledVoter{&summarizedVoter{Sequencer: node.Sequencer()}, func(context.Context) error {
		if <-written; reads%500 == 0 {
			most = max(most, memorytest.Live(t))
		}
		reads++
		return nil
	}}
	idle := serveAt(t, Options{Node: sequencedNode{node, voter}, CacheBytes: 64 << 10}).connect("db")
	idle.must("BEGIN", "SELECT * FROM jobs WHERE state = 0 FOR UPDATE")
	for range moves {
		rival.must("UPDATE places SET n = 1 - n")
	}
	before := memorytest.Live(t)
	close(written)
	voter.catchUp(t)
	require.Greater(t, reads, 2000)
	assert.Less(t, most-before, int64(32<<20), "two generations of touches, and a few more")
}

// trackedNode knows which of its views are still in memory.
type trackedNode struct {
	repo.Node
	mu    sync.Mutex
	views []weak.Pointer[fillingView]
}

func (n *trackedNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	tracked := &fillingView{view}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.views = append(n.views, weak.Make(tracked))
	return tracked, err
}

func (n *trackedNode) keepsNoView() bool {
	runtime.GC()
	n.mu.Lock()
	defer n.mu.Unlock()
	return !slices.ContainsFunc(n.views, func(view weak.Pointer[fillingView]) bool { return view.Value() != nil })
}

// A store's view has all chunks that were not yet on disk when it was taken, which may be tens of megabytes.
func TestNoViewStaysInMemoryAfterItsStatement(t *testing.T) {
	whole := nodeWithRoads(t, 100)
	statements := maps.Clone(waysToRead)
	statements["a position"] = "SELECT relaychain_position()"
	statements["a transaction"] = "BEGIN; SELECT SUM(id + 0) FROM roads; SELECT name FROM roads WHERE id = 1; COMMIT"
	statements["a write"] = "UPDATE roads SET lanes = lanes + 1 WHERE id = 1"
	statements["a transaction that writes"] = "BEGIN; UPDATE roads SET lanes = lanes + 1 WHERE id = 1; COMMIT"
	statements["a branch"] = "USE `db/main`; CALL dolt_branch('other')"
	for name, statement := range statements {
		t.Run(name, func(t *testing.T) {
			node := &trackedNode{Node: whole}
			serveAt(t, Options{Node: node}).connect("db").mustAll(statement)
			eventually(t, node.keepsNoView)
		})
	}
}
