package vcs

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// loans lets the statements that wait to run again on a voter share one turn of the leader's queue. They use it through
// their own voter's queue, and so together hold the branch no longer than one would.
type loans struct {
	mu sync.Mutex
	// asked has yet to be answered, or is nil. A loan takes no borrower after that, so that it ends.
	asked *loan
}

type loan struct {
	borrowers int // guarded by loans.mu
	// turn and given may be read once answered is closed.
	turn     heldTurn
	given    bool
	answered chan struct{}
}

// borrow waits for the next answer of ask, and returns the position of the turn, or zero if none was given.
// giveBack must be called, even after an error.
func (ls *loans) borrow(
	ctx context.Context, ask func() (heldTurn, bool),
) (_ reflog.Position, giveBack func(), _ error) {
	ls.mu.Lock()
	isFirst := ls.asked == nil
	if isFirst {
		ls.asked = &loan{answered: make(chan struct{})}
	}
	l := ls.asked
	l.borrowers++
	ls.mu.Unlock()
	if isFirst {
		l.turn, l.given = ask()
		ls.mu.Lock()
		ls.asked = nil
		ls.mu.Unlock()
		close(l.answered)
	}
	giveBack = func() { ls.giveBack(l) }
	if err := parallel.Await(ctx, l.answered); err != nil {
		return 0, giveBack, err
	}
	return l.turn.position, giveBack, nil
}

func (ls *loans) giveBack(l *loan) {
	ls.mu.Lock()
	l.borrowers--
	isLast := l.borrowers == 0
	ls.mu.Unlock()
	if isLast && l.given {
		l.turn.release()
	}
}
