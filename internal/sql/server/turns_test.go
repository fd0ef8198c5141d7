package server

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// contestCounter tells of each writer that asks to hold a turn.
type contestCounter struct {
	repo.Sequencer
	contested atomic.Bool
	asked     atomic.Pointer[func()]
}

func (c *contestCounter) Contest(reflog.Ref) { c.contested.Store(true) }

func (c *contestCounter) Contested(reflog.Ref) bool {
	call(c.asked.Load())
	return c.contested.Load()
}

func TestEveryMoveOfABranchWaitsForATurnThatIsHeld(t *testing.T) {
	for move, rows := range map[string]string{
		"CALL dolt_merge('ahead')":                "1,13; 2,0",
		"CALL dolt_cherry_pick('ahead')":          "1,13; 2,0",
		"CALL dolt_revert('ahead~2')":             "1,13; 2,20",
		"CALL dolt_reset('--hard', 'ahead')":      "1,12; 2,0",
		"CALL dolt_branch('-f', 'main', 'ahead')": "1,12; 2,0",
	} {
		node := newNode(t)
		contests := &contestCounter{Sequencer: node.Sequencer()}
		scripted := scriptedNode{sequencedNode{node, contests}, make(chan func() error, 2)}
		server := serve(t, Options{Node: scripted})
		holder, mover, rival := server.withTable(), server.connect("db"), serve(t, Options{Node: node}).connect("db")
		holder.must("UPDATE t SET v = 21 WHERE id = 2", "CALL dolt_branch('side')")
		scripted.steps <- func() error {
			rival.must("UPDATE t SET v = 12 WHERE id = 1", "CALL dolt_branch('ahead')", "UPDATE `db/ahead`.t SET v = 0 WHERE id = 2")
			return nil
		}
		var moving sync.WaitGroup
		scripted.steps <- func() error { // the second run, which holds the turn since it reads another branch
			arrived := make(chan struct{})
			arrive := sync.OnceFunc(func() { close(arrived) })
			contests.asked.Store(&arrive)
			moving.Go(func() {
				defer arrive()
				assert.NotRegexp(t, "^error", mover.ask(move))
			})
			<-arrived
			return nil
		}
		holder.must("UPDATE t SET v = v + (SELECT MIN(id) FROM `db/side`.t) WHERE id = 1")
		moving.Wait()
		assert.Equal(t, "1", mover.ask("SELECT @@relaychain_last_write > "+holder.ask("SELECT @@relaychain_last_write")), move)
		assert.Equal(t, rows, holder.ask("SELECT * FROM t"), move)
	}
}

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
