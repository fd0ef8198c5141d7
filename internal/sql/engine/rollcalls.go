package engine

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// No read needs the leader, so a worker of a dump may read past its lock on another node. Each node remembers which
// positions its programs took, and UNLOCK TABLES asks them all. It fails unless it can rule such a read out.

// absencePatience is how long a global lock waits for a follower that is out of touch to return, or to grow too stale to
// answer. It covers the default of max_staleness.
const absencePatience = 45 * time.Second

func unvouchedLock(format string, args ...any) error {
	return &table.ClashError{Clashes: []string{
		"the lock is released, but a worker on another node may have read past it: " + fmt.Sprintf(format, args...),
	}}
}

// noteReader comes before the client learns anything of a position that it may read as a worker.
func (l *lockWitness) noteReader() {
	s := l.session
	node, inCluster := s.engine.config.Node.(repo.Attended)
	position := s.tx.Position()
	if position == s.tx.noted || position == 0 || !inCluster || s.client.Process == "" {
		return
	}
	if l.reader == nil {
		l.reader = node.Readers().Open(l.program(), s.engine.id)
	}
	s.tx.noted = position
	l.reader.Took(position, s.lastWrite)
}

// callRoll fills in the call's ID.
func (e *Engine) callRoll(ctx context.Context, call *repo.RollCall, began time.Time) (roll repo.Roll, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*leaderPatience)
	defer cancel()
	err = retryLeader(ctx, func() (err error) {
		call.ID = rand.Text()
		roll, err = e.config.Node.(repo.Attended).CallRoll(ctx, repo.RollOrder{RollCall: *call, Age: time.Since(began)})
		return err
	})
	return roll, err
}

// awaitAbsent comes before a global lock takes its position, so that a follower which has just died costs the dump only
// time. The lock is granted whatever comes of it. It returns a RollCall.Opening.
func (e *Engine) awaitAbsent(ctx context.Context, note repo.LockNote) (opening string) {
	note.Follows = true // of a lock that is not held, which only shows whether the leader answers
	if _, err := e.askLeaderBriefly(ctx, note); err != nil {
		return ""
	}
	var call repo.RollCall
	for began := time.Now(); ; {
		if roll, err := e.callRoll(ctx, &call, time.Now()); err != nil {
			return ""
		} else if len(roll.Absent) == 0 || time.Since(began) > absencePatience {
			return call.ID
		}
	}
}

// checkElsewhere follows the end of a lock that may have had workers. p may be nil.
func (e *Engine) checkElsewhere(ctx context.Context, p *lockPost) error {
	if p == nil {
		return nil
	}
	roll, err := e.callRoll(ctx, &p.call, p.began)
	switch {
	case err != nil:
		return unvouchedLock("the leader cannot ask the nodes: %v", err)
	case roll.Worst.ClearFor < time.Since(p.began):
		return unvouchedLock("%s has shown this process another position, or has just started", roll.Worst.Node)
	case len(roll.Absent) > 0:
		return unvouchedLock("%s does not answer", roll.Absent[0])
	}
	// A voter that does not answer has compared its snapshots with the locks that the leader knew.
	if missed := p.awaitWithdrawal(ctx); missed && roll.LacksVoter {
		return unvouchedLock("a primary does not answer, and a leader could not be told of the lock")
	}
	return nil
}
