package workload

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// Read sends one read to a node, records it, and returns it with its answer.
func (r *Run) Read(ctx context.Context, node string, q checker.Read) checker.Read {
	return r.read(ctx, r.node(node), q, style{})
}

func (r *Run) read(ctx context.Context, n *node, q checker.Read, how style) checker.Read {
	call := r.recorder.Now()
	err := n.session(ctx, func(s *session) error {
		if err := s.require(q); err != nil {
			return err
		}
		if q.Branch == "" {
			return s.listBranches(&q)
		}
		return r.readAlone(s, &q, how)
	})
	return r.recordRead(n, call, q, err)
}

// readAlone reads outside a transaction.
func (r *Run) readAlone(s *session, q *checker.Read, how style) error {
	err := r.readRows(s, q, how)
	if errorCode(err) == codeMissing || err == nil && q.Bare {
		q.AtMost, _ = s.position("relaychain_position()")
	}
	return err
}

// readInTurn sends reads on one session, a pause apart, and prepares no statement twice. None may show what the server
// remembers of an earlier one.
func (r *Run) readInTurn(ctx context.Context, n *node, reads []checker.Read, how style, pause time.Duration) {
	_ = n.sessionFor(ctx, len(reads), func(s *session) error {
		for _, q := range reads {
			q.Latest, q.MinPosition = false, 0
			call := r.recorder.Now()
			err := s.call(func() error { return r.readAlone(s, &q, how) })
			if !answered(r.recordRead(n, call, q, err)) {
				return err
			}
			sleep(ctx, pause)
		}
		return nil
	})
}

// readTogether sends reads in one transaction, a pause apart. All must show the position that it began at.
func (r *Run) readTogether(ctx context.Context, n *node, reads []checker.Read, how []style, pause time.Duration) {
	call := r.recorder.Now()
	_ = n.sessionFor(ctx, 1+len(reads), func(s *session) error {
		var position checker.Position
		err := s.call(func() (err error) {
			position, err = s.begin()
			return err
		})
		if err != nil {
			r.recordRead(n, call, reads[0], err)
			return err
		}
		for i, q := range reads {
			sleep(ctx, pause)
			q.Latest, q.MinPosition = false, 0
			err := s.call(func() error { return r.readRows(s, &q, how[i]) })
			q.Position = position
			if !answered(r.recordRead(n, call, q, err)) {
				return err
			}
		}
		return nil
	})
}

// sessionFor is a session for several calls, each of which has callTimeout. If they shared it, a node that answered
// each in time would be blamed for the last.
func (n *node) sessionFor(ctx context.Context, calls int, use func(*session) error) error {
	return n.sessionWithin(ctx, time.Duration(calls+1)*callTimeout, use)
}

// call runs do within callTimeout.
func (s *session) call(do func() error) error {
	whole := s.ctx
	limited, cancel := context.WithTimeout(whole, callTimeout)
	defer cancel()
	s.ctx = limited
	defer func() { s.ctx = whole }()
	return do()
}

func answered(q checker.Read) bool { return q.Outcome == checker.OK || q.Outcome == checker.Missing }

func (r *Run) recordRead(n *node, call checker.Time, q checker.Read, err error) checker.Read {
	q.Outcome = checker.OK
	if err != nil {
		q.Error, q.Hash, q.Tokens = err.Error(), "", nil
		switch errorCode(err) {
		case codeMissing:
			q.Outcome, q.Error = checker.Missing, ""
		case 0, codeStale, codeClash, codeShutdown:
			q.Outcome = checker.Refused
		default:
			q.Outcome = checker.Broken
		}
	}
	r.recorder.Add(checker.Event{Node: n.Name, Call: call, Read: &q})
	return q
}

// require sets the session's demands on freshness.
func (s *session) require(q checker.Read) error {
	switch {
	case q.MaxStaleness != 0:
		s.undo = append(s.undo, "SET @@relaychain_max_staleness = DEFAULT")
		return s.exec("SET @@relaychain_max_staleness = ?", q.MaxStaleness.String())
	case q.Latest:
		s.undo = append(s.undo, "SET @@relaychain_consistency = 'bounded'")
		return s.exec("SET @@relaychain_consistency = 'latest'")
	case q.MinPosition != 0:
		s.undo = append(s.undo, "SET @@relaychain_min_position = 0")
		return s.exec(fmt.Sprint("SET @@relaychain_min_position = ", q.MinPosition))
	}
	return nil
}

func (s *session) listBranches(q *checker.Read) (err error) {
	if q.Position, err = s.begin(); err != nil {
		return err
	}
	return s.query(func(rows *sql.Rows) error {
		var name, hash string
		err := rows.Scan(&name, &hash)
		q.Digest += checker.BranchDigest(name, hash)
		return err
	}, "SELECT name, hash FROM dolt_branches")
}

// readLogTable records the last entries of a node's relaychain_log, if it answers.
func (r *Run) readLogTable(ctx context.Context, n *node, span checker.Position) {
	var entries []*checker.Delivery
	var resync checker.Position
	call, after := r.recorder.Now(), max(r.Confirmed(), r.header.Start+span)-span
	err := n.session(ctx, func(s *session) error {
		return s.query(func(rows *sql.Rows) error {
			var position checker.Position
			var c checker.Change
			var ref, before, now sql.NullString
			var incarnation sql.Null[checker.Position]
			if err := rows.Scan(&position, &ref, &incarnation, &c.Kind, &before, &now); err != nil {
				return err
			}
			c.Branch, c.Incarnation = strings.TrimPrefix(ref.String, branchPrefix), incarnation.V
			c.Old, c.New = before.String, now.String
			// The table does not say where a resync starts, so only the change feed's are judged.
			if c.Kind == "resync" || position == resync {
				entries, resync = nil, position
				return nil
			}
			if len(entries) == 0 {
				entries = append(entries, &checker.Delivery{After: position - 1, Position: position, FromTable: true})
			} else if previous := entries[len(entries)-1].Position; previous != position {
				entries = append(entries, &checker.Delivery{After: previous, Position: position, FromTable: true})
			}
			entry := entries[len(entries)-1]
			entry.Changes = append(entry.Changes, c)
			return nil
		}, "SELECT position, ref, incarnation, kind, old_hash, new_hash FROM relaychain_log "+
			"WHERE position > ? ORDER BY position", after)
	})
	if err != nil {
		return // the range may well be pruned
	}
	for _, entry := range entries {
		r.recorder.Add(checker.Event{Node: n.Name, Call: call, Delivery: entry})
	}
}
