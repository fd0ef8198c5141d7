package server

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

type chainCounter struct {
	repo.Sequencer
	links atomic.Int64
}

func (c *chainCounter) Chain(p *reflog.Proposal, stage repo.Stage, earlier repo.Link) repo.Link {
	c.links.Add(1)
	return c.Sequencer.Chain(p, stage, earlier)
}

// withWideTable makes 4,096 rows of 1 kB.
func (s testServer) withWideTable() testClient {
	c := s.withTable()
	c.must("CREATE TABLE wide (id INT PRIMARY KEY, v INT, pad VARCHAR(1000))", "INSERT INTO wide VALUES (1, 0, REPEAT('x', 1000))")
	for range 12 {
		c.must("INSERT INTO wide SELECT id + (SELECT MAX(id) FROM wide), v, pad FROM wide")
	}
	return c
}

func TestScatteredEditsThatWereReadBackStillTakeTheQueue(t *testing.T) {
	node := newNode(t)
	counter := &chainCounter{Sequencer: node.Sequencer()}
	c := serve(t, Options{Node: sequencedNode{node, counter}}).withWideTable()
	for every, links := range map[string]int64{"8": 1, "1": 0} {
		counter.links.Store(0)
		c.must("BEGIN", "UPDATE wide SET v = v + 1 WHERE id % "+every+" = 0", "SELECT SUM(v) FROM wide", "COMMIT")
		require.Equal(t, links, counter.links.Load(), "one row in %s", every)
	}
	c.expect("SELECT SUM(v) FROM wide", "4608")

	counter.links.Store(0)
	c.must("BEGIN", "UPDATE wide SET v = v + (id > 2) WHERE id % 2 = 0", "COMMIT")
	require.EqualValues(t, 1, counter.links.Load(), "a row that is left as it was is locked, and makes the edits no bigger")
}

// outrunNode lets a rival write during each round in which a transaction catches up.
type outrunNode struct {
	repo.Node
	rival func()
}

func (n outrunNode) NewStage() (repo.Stage, error) {
	stage, err := n.Node.NewStage()
	return outrunStage{stage, n.rival}, err
}

func (n outrunNode) Submit(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (reflog.Position, error) {
	return n.Node.Submit(ctx, p, stage.(outrunStage).Stage)
}

type outrunStage struct {
	repo.Stage
	rival func()
}

func (s outrunStage) SendAhead(context.Context, *reflog.Proposal) error {
	s.rival()
	time.Sleep(11 * time.Millisecond) // a quicker round is the last
	return nil
}

func TestABigCommitCatchesUpOnlyWhileThatGainsOrIsCheap(t *testing.T) {
	for rivalsRows, wantRounds := range map[string]int{"id % 4 = 0": 1, "id = 4": 8} {
		node := newNode(t)
		rival := serve(t, Options{Node: node}).withWideTable()
		c := serve(t, Options{Node: outrunNode{node, func() {
			assert.Empty(t, rival.ask("UPDATE wide SET v = v + 1 WHERE "+rivalsRows))
		}}}).connect("db")
		c.must("BEGIN", "UPDATE wide SET v = -1, pad = REPEAT('y', 1000) WHERE id % 4 > 0", "SELECT SUM(v) FROM wide")
		rival.must("UPDATE wide SET v = v + 1 WHERE " + rivalsRows)
		c.must("COMMIT")
		c.expect("SELECT COUNT(*) FROM wide WHERE v = -1", "3072")
		c.expect("SELECT v - 1 FROM wide WHERE id = 4", strconv.Itoa(wantRounds))
	}
}

// unheardVoter does not lead, and has drafts that are too long to send to the leader.
type unheardVoter struct{ *chainCounter }

func (unheardVoter) Contested(reflog.Ref) bool { return true }
func (unheardVoter) Leading() bool             { return false }

func TestScatteredEditsDoNotRaceTheLeadersQueue(t *testing.T) {
	node := newNode(t)
	serve(t, Options{Node: node}).withWideTable()
	counter := &chainCounter{Sequencer: node.Sequencer()}
	c := serve(t, Options{Node: sequencedNode{node, unheardVoter{counter}}}).connect("db")
	c.must("UPDATE wide SET v = v + 1 WHERE id % 8 = 0")
	require.Zero(t, counter.links.Load())
	c.expect("SELECT SUM(v) FROM wide", "512")
}
