package server

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/relaychain/relaychain/internal/model/repo"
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
