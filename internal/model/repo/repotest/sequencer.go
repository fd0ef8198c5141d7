package repotest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Sequencer implements repo.Node, as a voter that leads.
func (n *Node) Sequencer() repo.Sequencer { return sequencer{n} }

type sequencer struct{ node *Node }

func (s sequencer) Applied(context.Context, reflog.Position) (repo.View, error) {
	s.node.open.Add(1)
	return &view{snapshot: s.node.latest.Load(), node: s.node}, nil
}

func (s sequencer) Await(ctx context.Context, position reflog.Position) error {
	for {
		changed := s.node.changed.Next()
		if s.node.latest.Load().head.Position >= position {
			return nil
		} else if err := parallel.Await(ctx, changed); err != nil {
			return err
		}
	}
}

// Early declines, so that every view comes from Read, which tests can make fail.
func (sequencer) Early(context.Context, repo.EarlyScope) repo.EarlyView { return nil }

func (s sequencer) Chain(p *reflog.Proposal, stage repo.Stage, earlier repo.Link) repo.Link {
	l := &link{node: s.node, proposal: p, stage: stage, done: make(chan struct{})}
	if earlier != nil {
		l.earlier.Store(earlier.(*link))
	}
	return l
}

func (sequencer) Contest(reflog.Ref)        {}
func (sequencer) Contested(reflog.Ref) bool { return false }
func (sequencer) Leading() bool             { return true }
func (sequencer) Serve(repo.Answerer)       {}

func (s sequencer) HoldDeletes(time.Duration) {
	if hold := s.node.faults.Load().HoldDeletes; hold != nil {
		hold()
	}
}

func (s sequencer) NewTicket(context.Context) (reflog.Ticket, error) {
	return s.node.fences.newTicket(), nil
}
func (s sequencer) Abandon(t reflog.Ticket) { s.node.fences.abandon(t) }
func (s sequencer) Tenure() uint64          { return s.node.fences.tenure() }

func (s sequencer) Fence(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if fence := s.node.faults.Load().Fence; fence != nil {
		if err := fence(); err != nil {
			return err
		}
	}
	s.node.fences.fence()
	return nil
}

func (sequencer) AskLeader(context.Context, repo.Question, repo.Stage, ...reflog.Update) (repo.Answer, error) {
	return repo.Answer{}, repo.ErrNotAsked
}

type link struct {
	node     *Node
	proposal *reflog.Proposal
	stage    repo.Stage
	earlier  atomic.Pointer[link]
	done     chan struct{}
}

func (l *link) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	for ; l != nil; l = l.earlier.Load() {
		if data, err := l.stage.Get(ctx, addr); err == nil {
			return data, nil
		}
	}
	return nil, chunk.Missing(addr)
}

func (l *link) Submit(ctx context.Context) (reflog.Position, error) {
	defer close(l.done)
	if earlier := l.earlier.Load(); earlier != nil {
		<-earlier.done
		l.earlier.Store(nil)
	}
	return l.node.Submit(ctx, l.proposal, l.stage)
}
