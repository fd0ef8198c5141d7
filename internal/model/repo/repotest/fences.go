package repotest

import (
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// fences are those of a group in which one voter takes tickets.
type fences struct {
	mu                    sync.Mutex
	last, abandoned, void uint64
	tenuresEnded          uint64
}

// ReplaceRun stands for a new process of the voter, and voids all tickets so far.
func (n *Node) ReplaceRun() {
	n.fences.abandon(n.fences.newTicket())
	n.fences.fence()
}

// EndTenure stands for another voter's having kept the named locks for a while.
func (n *Node) EndTenure() {
	n.fences.mu.Lock()
	defer n.fences.mu.Unlock()
	n.fences.tenuresEnded++
}

func (f *fences) tenure() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tenuresEnded + 1
}

func (f *fences) newTicket() reflog.Ticket {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last++
	return reflog.Ticket{Number: f.last}
}

func (f *fences) abandon(t reflog.Ticket) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.abandoned = max(f.abandoned, t.Number)
}

func (f *fences) fence() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.void = f.abandoned
}

func (f *fences) check(w reflog.Fencing) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case w.Ticket.Number != 0 && w.Ticket.Number <= f.void:
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, reflog.ErrVoidTicket)
	case w.Tenure != 0 && w.Tenure != f.tenuresEnded+1:
		return reflog.ErrVoidLocks
	}
	return nil
}
