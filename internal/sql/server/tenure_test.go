package server

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// tenuredNode is a voter whose place as the first changes when a test says so.
type tenuredNode struct {
	hookedNode
	tenure  *atomic.Uint64
	deposed *atomic.Bool
}

type tenuredSequencer struct {
	repo.Sequencer
	tenure *atomic.Uint64
}

func (s tenuredSequencer) Tenure() uint64 { return s.tenure.Load() }

func (n tenuredNode) Sequencer() repo.Sequencer {
	return tenuredSequencer{n.Node.Sequencer(), n.tenure}
}

func (n tenuredNode) Coordinates() error {
	if n.deposed.Load() {
		return errors.New("connect to another")
	}
	return nil
}

func newTenuredNode(t *testing.T) tenuredNode {
	return tenuredNode{newHookedNode(t), new(atomic.Uint64), new(atomic.Bool)}
}

func TestALockStaysVoidWhenItsNodeIsFirstAgain(t *testing.T) {
	node := newTenuredNode(t)
	server := serve(t, Options{Node: node})
	old, next := server.withTable(), server.connect("db")
	old.expect("SELECT GET_LOCK('job', 0)", "1")
	node.tenure.Add(1)
	old.refused("DELETE FROM t", 1290, "void")
	next.expect("SELECT GET_LOCK('job', 0)", "1")
	old.expect("SELECT RELEASE_LOCK('job')", "0")
	old.must("DELETE FROM t")
	old.expect("SELECT GET_LOCK('job', 0)", "0")
}

func TestAHolderCannotCommitAtAVoterThatIsBehindOnItsDeposal(t *testing.T) {
	node := newTenuredNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("SELECT GET_LOCK('job', 0)", "BEGIN", "DELETE FROM t")
	node.onRead(func(context.Context) error { node.deposed.Store(true); return nil })
	c.refused("COMMIT", 1290, "void")
	c.expect("SELECT COUNT(*) FROM t", "2")
}

func TestTheFirstLockOfATenureWaitsForTheLoggedWritesOfEarlierHolders(t *testing.T) {
	const take, look = "SELECT GET_LOCK('job', 0)", "SELECT v FROM t WHERE id = 1"
	log := newNode(t)
	node := newTenuredNode(t)
	node.Node = log
	elsewhere, c := serve(t, Options{Node: log}).withTable(), serve(t, Options{Node: node}).connect("db")
	log.SetFaults(repotest.Faults{Fence: func() error { return repo.ErrUnknownOutcome }})
	c.refused(take, 1297, "may still land")
	c.expect("SELECT IS_FREE_LOCK('job')", "1")

	log.SetFaults(repotest.Faults{Fence: func() error {
		elsewhere.ask("UPDATE t SET v = v + 1 WHERE id = 1")
		return nil
	}})
	for _, want := range []string{"11", "12"} {
		for range 2 { // of which only the first needs a fence
			c.expect(take, "1")
			c.expect(look, want)
			c.must("SELECT RELEASE_LOCK('job')")
		}
		node.tenure.Add(1)
	}
}

func TestAWriteThatTheLeaderGetsAfterARestartDoesNotLandUnderTheNextHolder(t *testing.T) {
	node, answer := newNode(t), new(repo.Answerer)
	atLeader := serve(t, Options{Node: sequencedNode{node, leaderSide{node.Sequencer(), answer}}}).withTable()
	// The leader thus has the chunks of the write that is delayed.
	atLeader.must("UPDATE t SET v = 11 WHERE id = 1", "UPDATE t SET v = 10 WHERE id = 1")
	link := slowLink{node.Sequencer(), answer, make(chan repo.Question), new(atomic.Bool)}
	before := serve(t, Options{Node: sequencedNode{node, link}})
	holder, outcome := before.connect("db"), make(chan string)
	id := holder.ask("SELECT CONNECTION_ID()")
	holder.expect("SELECT GET_LOCK('job', 0)", "1")
	go func() { outcome <- holder.ask("UPDATE t SET v = 11 WHERE id = 1") }()
	late := <-link.delayed

	next := serve(t, Options{Node: node}).connect("db") // which knows as little of that write as after a restart
	next.expect("SELECT GET_LOCK('job', 0)", "1")
	next.expect("SELECT v FROM t WHERE id = 1", "10")
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	(*answer)(t.Context(), late, stage)
	after := next.ask("SELECT v FROM t WHERE id = 1")
	before.connect("db").must("KILL QUERY " + id)
	<-outcome
	knownbug.Open(t, "lock-holders-write-outlives-restart", func(t require.TestingT) { require.Equal(t, "10", after) })
}
