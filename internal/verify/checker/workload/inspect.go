package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// inspection is a check that a client makes by itself, in a database whose right content it knows.
type inspection struct {
	name    string
	promise checker.Promise
	// subject says what was looked at, for whoever looks into a violation.
	subject   string
	freshness checker.Read
	// limit replaces callTimeout.
	limit time.Duration
}

// inspect runs look on a session that is fresh enough, and records the result.
func (r *Run) inspect(ctx context.Context, n *node, what inspection, look func(*session) error) error {
	call, q := r.recorder.Now(), what.freshness
	err := n.sessionWithin(ctx, cmp.Or(what.limit, callTimeout), func(s *session) error {
		if err := s.require(q); err != nil {
			return err
		}
		return look(s)
	})
	if errorCode(err) == codeMissing {
		err = fmt.Errorf("%w: %w", errWrong, err)
	}
	if err == nil || errors.Is(err, errWrong) {
		r.note(n, what, err)
	} else {
		q.Style = what.name
		r.recordRead(n, call, q, err)
	}
	return err
}

func (r *Run) note(n *node, what inspection, violation error) {
	if violation != nil {
		violation = fmt.Errorf("%s: %w", what.subject, violation)
	}
	r.Note(n.Name, what.name, what.promise, violation)
}

// wrongUnless returns errWrong, with an explanation, if an answer does not hold.
func wrongUnless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, args...))
}

// send makes one write. Its position is 0 if the client could not ask.
func (n *node) send(ctx context.Context, limit time.Duration, write func(*session) error) (
	outcome checker.Outcome, at checker.Position, err error,
) {
	outcome = checker.Refused // until it is sent
	answered, attempt, last := n.attempt(), checker.Attempt{}, ""
	err = n.sessionWithin(ctx, limit, func(s *session) error {
		err := write(s)
		last = s.last
		if outcome = writeOutcome(err); err == nil {
			at, _ = s.position(lastWrite)
		}
		return err
	})
	if err != nil && !declined(err) && !errors.Is(err, errWrong) {
		attempt.Failure = fmt.Sprintf("%v, at or after %.200q", err, last)
	}
	answered(attempt)
	return outcome, at, err
}

// after is what a read must ask for to see a write that send has returned.
func after(at checker.Position) checker.Read { return checker.Read{Latest: at == 0, MinPosition: at} }

// prepare makes a database and runs statements in it, before the faults begin. It returns the position of the last.
func (r *Run) prepare(ctx context.Context, database string, statements ...string) (checker.Position, error) {
	_, at, err := r.voters()[0].send(ctx, freightTimeout, func(s *session) error {
		s.undo = append(s.undo, "USE "+r.Database())
		return s.execAll(append([]string{"CREATE DATABASE " + database, "USE " + database}, statements...)...)
	})
	return at, err
}

// keep calls work again and again, a pause apart, unless the run is idle.
func (r *Run) keep(pause time.Duration, work func(context.Context)) {
	r.traffic.start(func(ctx context.Context) {
		for sleep(ctx, pause) {
			if !r.idle.Load() {
				work(ctx)
			}
		}
	})
}

func (s *session) scan(query string, into ...any) error {
	return s.conn.QueryRowContext(s.ctx, query).Scan(into...)
}
