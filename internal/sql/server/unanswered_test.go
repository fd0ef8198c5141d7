package server

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// unansweredNode is a voter whose questions are lost on their way to a leader that goes on leading, until it is asked
// to hand over.
type unansweredNode struct {
	repo.Node
	losing *atomic.Bool
}

func (n unansweredNode) Sequencer() repo.Sequencer {
	return unansweredSequencer{n.Node.Sequencer(), n.losing}
}

type unansweredSequencer struct {
	repo.Sequencer
	losing *atomic.Bool
}

func (s unansweredSequencer) Contested(reflog.Ref) bool { return s.losing.Load() }
func (s unansweredSequencer) TermOver(uint64) bool      { return !s.losing.Load() }
func (s unansweredSequencer) EndTerm(uint64)            { s.losing.Store(false) }

func (s unansweredSequencer) AskLeader(
	context.Context, repo.Question, repo.Stage, ...reflog.Update,
) (repo.Answer, error) {
	if !s.losing.Load() {
		return repo.Answer{}, repo.ErrNotAsked
	}
	return repo.Answer{}, &repo.UnansweredError{Term: 1, Cause: errors.New("timeout")}
}

func TestAWriteThatTheLeaderNeverGotIsMadeAfterAHandover(t *testing.T) {
	t.Parallel()
	node := unansweredNode{newNode(t), new(atomic.Bool)}
	c := serve(t, Options{Node: node}).withTable()
	c.must("UPDATE t SET v = 0")
	node.losing.Store(true)
	c.must("UPDATE t SET v = v + 1 WHERE id = 1")
	if node.losing.Load() {
		t.Error("the leader was not asked to hand over")
	}
	c.expect("SELECT v FROM t WHERE id = 1", "1")
}
