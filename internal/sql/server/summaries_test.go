package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// summarizedVoter counts the entries and chunks that its writers read, and tells how far it has summarized one branch.
type summarizedVoter struct {
	repo.Sequencer
	reads   atomic.Int64
	awaited atomic.Uint64
	changed parallel.Signal

	mu sync.Mutex
	// newest is the highest position that a released view was asked for, and releases counts those views.
	newest   reflog.Position
	releases int
}

type meteredChunks struct {
	repo.View
	reads    *atomic.Int64
	released func()
}

func (m meteredChunks) Release() {
	m.View.Release()
	m.released()
}

func (m meteredChunks) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	m.reads.Add(1)
	return m.View.Get(ctx, addr)
}

func (v *summarizedVoter) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := v.Sequencer.Applied(ctx, atLeast)
	return meteredLog{meteredChunks{view, &v.reads, func() { v.countRelease(atLeast) }}, &v.reads}, err
}

func (v *summarizedVoter) countRelease(position reflog.Position) {
	defer v.changed.Raise()
	v.mu.Lock()
	defer v.mu.Unlock()
	if position > v.newest {
		v.newest, v.releases = position, 0
	}
	if position == v.newest {
		v.releases++
	}
}

// hasSummarized reports whether the log's reader waits beyond head, and both it and the summarizer are done with the last
// whole window.
func (v *summarizedVoter) hasSummarized(head reflog.Position) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.awaited.Load() > uint64(head) && v.releases >= 2
}

func (v *summarizedVoter) Await(ctx context.Context, position reflog.Position) error {
	v.awaited.Store(uint64(position))
	v.changed.Raise()
	defer v.awaited.Store(0)
	return v.Sequencer.Await(ctx, position)
}

func (v *summarizedVoter) catchUp(t *testing.T) {
	view, err := v.Sequencer.Applied(t.Context(), 0)
	require.NoError(t, err)
	defer view.Release()
	for next := v.changed.Next(); !v.hasSummarized(view.Head().Position); next = v.changed.Next() {
		require.NoError(t, parallel.Await(t.Context(), next))
	}
}

// longTransaction has its own voter, and a rival on another.
type longTransaction struct {
	own, rival testClient
	voter      *summarizedVoter
	prune      func()
}

func beginLongTransaction(t *testing.T, statements string) longTransaction {
	node := newNode(t)
	l := longTransaction{voter: &summarizedVoter{Sequencer: node.Sequencer()}, prune: node.Prune}
	l.rival = serve(t, Options{Node: sequencedNode{node, unsummarized{node.Sequencer()}}}).withTable()
	l.rival.must("CREATE TABLE r (id INT PRIMARY KEY, k INT, v INT, KEY (k))", "INSERT INTO r VALUES (1, 1, 0), (2, 2, 0)")
	l.own = serve(t, Options{Node: sequencedNode{node, l.voter}}).connect("db")
	l.own.mustAll("BEGIN; " + statements)
	return l
}

func (l longTransaction) overtake(first, commits int) {
	for id := first; id < first+commits; id++ {
		l.rival.must(fmt.Sprintf("INSERT INTO r VALUES (%d, %[1]d, 0)", id))
	}
}

// stakes each depend on row 1 of r, and on no other row there.
var stakes = map[string]string{
	"a write":            "UPDATE r SET v = 1 WHERE id = 1",
	"a lock":             "SELECT v FROM r WHERE id < 2 FOR UPDATE; UPDATE t SET v = 1 WHERE id = 1",
	"a lock by an index": "SELECT v FROM r WHERE k = 1 FOR UPDATE; UPDATE t SET v = 1 WHERE id = 1",
	"a read after it":    "UPDATE r SET v = 1 WHERE id = 1; SELECT v FROM t WHERE id = 1",
}

func TestUnrelatedCommitsDoNotAddToTheCostOfACommit(t *testing.T) {
	for name, stake := range stakes {
		var reads []int64
		for _, commits := range []int{64, 64 * 20} { // which leave as many after the last summary
			l := beginLongTransaction(t, stake)
			l.overtake(10, commits)
			l.voter.catchUp(t)
			l.voter.reads.Store(0)
			l.own.must("COMMIT")
			reads = append(reads, l.voter.reads.Load())
		}
		assert.LessOrEqual(t, reads[1], reads[0]+10, "%s: the trees are a little deeper", name)
	}
}

func TestSummariesHideNoClash(t *testing.T) {
	for name, stake := range stakes {
		for _, before := range []int{0, 58, 300, 560} {
			l := beginLongTransaction(t, stake)
			l.overtake(10, before)
			l.rival.mustAll(setAndUnset(1))
			l.overtake(1000, 560-before)
			l.voter.catchUp(t)
			assert.Contains(t, l.own.ask("COMMIT"), "error 1213", "%s, after %d commits", name, before)
		}
	}
}

func TestSummariesHideNoLock(t *testing.T) {
	l := beginLongTransaction(t, stakes["a read after it"])
	l.overtake(10, 100)
	l.rival.must("BEGIN", "SELECT v FROM r WHERE id = 1 FOR UPDATE", "UPDATE t SET v = 1 WHERE id = 1", "COMMIT")
	l.overtake(1000, 100)
	l.voter.catchUp(t)
	l.own.refused("COMMIT", 1213, "")
}

func TestAPrunedWindowIsNotTakenForAnEmptyOne(t *testing.T) {
	l := beginLongTransaction(t, stakes["a write"])
	l.rival.mustAll(setAndUnset(1))
	l.prune()
	l.overtake(10, 560)
	l.voter.catchUp(t)
	l.own.refused("COMMIT", 1213, "")
}
