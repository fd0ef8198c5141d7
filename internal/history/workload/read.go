package workload

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/history"
)

// style is a way to ask for rows. Between them they take the server's direct path and its full engine.
type style int

const (
	byName style = iota
	asOf
	prepared
	throughEngine
	styles
)

// Read sends one read to a node, records it, and returns it with its answer.
func (r *Run) Read(ctx context.Context, node string, q history.Read) history.Read {
	return r.read(ctx, r.node(node), q, byName)
}

func (r *Run) read(ctx context.Context, n *node, q history.Read, how style) history.Read {
	call := r.recorder.Now()
	err := n.session(ctx, func(s *session) error {
		if err := s.require(q); err != nil {
			return err
		}
		if q.Branch == "" {
			return s.listBranches(&q)
		}
		err := r.readRows(s, &q, how)
		if errorCode(err) == codeMissing {
			q.AtMost, _ = s.position("relaychain_position()")
		}
		return err
	})
	return r.recordRead(n, call, q, err)
}

// readTogether sends reads in one transaction, a pause apart. All must show the position that it began at.
func (r *Run) readTogether(ctx context.Context, n *node, reads []history.Read, pause time.Duration) {
	call := r.recorder.Now()
	_ = n.session(ctx, func(s *session) error {
		position, err := s.begin()
		if err != nil {
			r.recordRead(n, call, reads[0], err)
			return err
		}
		for i, q := range reads {
			sleep(ctx, pause)
			q.Latest, q.MinPosition = false, 0
			err := r.readRows(s, &q, style(i)%styles)
			q.Position = position
			if got := r.recordRead(n, call, q, err); got.Outcome != history.OK && got.Outcome != history.Missing {
				return err
			}
		}
		return nil
	})
}

func (r *Run) recordRead(n *node, call history.Time, q history.Read, err error) history.Read {
	q.Outcome = history.OK
	if err != nil {
		q.Error, q.Hash, q.Tokens = err.Error(), "", nil
		switch errorCode(err) {
		case codeMissing:
			q.Outcome, q.Error = history.Missing, ""
		case 0, codeStale, codeClash, codeShutdown:
			q.Outcome = history.Refused
		default:
			q.Outcome = history.Broken
		}
	}
	r.recorder.Add(history.Event{Node: n.Name, Call: call, Read: &q})
	return q
}

// require sets the session's demands on freshness.
func (s *session) require(q history.Read) error {
	switch {
	case q.Latest:
		s.undo = append(s.undo, "SET @@relaychain_consistency = 'bounded'")
		return s.exec("SET @@relaychain_consistency = 'latest'")
	case q.MinPosition != 0:
		s.undo = append(s.undo, "SET @@relaychain_min_position = 0")
		return s.exec(fmt.Sprint("SET @@relaychain_min_position = ", q.MinPosition))
	}
	return nil
}

func (r *Run) readRows(s *session, q *history.Read, how style) error {
	table, key := r.qualified(q.Branch)+".cells", "id"
	switch how {
	case asOf:
		table = "cells AS OF '" + q.Branch + "'"
	case throughEngine:
		key = "id + 0"
	}
	filter, args := key+" BETWEEN ? AND ? ORDER BY id", []any{q.First, q.First + q.Count - 1}
	if q.Count == 1 {
		filter, args = key+" = ?", args[:1]
	}
	query := fmt.Sprintf("SELECT relaychain_position(), hashof('%s'), id, token, padding FROM %s WHERE %s", q.Branch, table, filter)
	scan := func(rows *sql.Rows) error {
		var cell int
		var token history.Token
		var text string
		if err := rows.Scan(&q.Position, &q.Hash, &cell, &token, &text); err != nil {
			q.Garbled = err.Error()
		} else if cell != q.First+len(q.Tokens) || text != padding(cell, token) {
			q.Garbled = fmt.Sprintf("row %d has token %d and padding %.40q", cell, token, text)
		}
		q.Tokens = append(q.Tokens, token)
		return nil
	}
	if how != prepared {
		return s.query(scan, query, args...)
	}
	statement, err := s.conn.PrepareContext(s.ctx, query)
	if err != nil {
		return err
	}
	defer func() { _ = statement.Close() }()
	rows, err := statement.QueryContext(s.ctx, args...)
	if err != nil {
		return err
	}
	return each(rows, scan)
}

func (s *session) listBranches(q *history.Read) (err error) {
	if q.Position, err = s.begin(); err != nil {
		return err
	}
	return s.query(func(rows *sql.Rows) error {
		var name, hash string
		err := rows.Scan(&name, &hash)
		q.Digest += history.BranchDigest(name, hash)
		return err
	}, "SELECT name, hash FROM dolt_branches")
}

// readLogTable records the last entries of a node's relaychain_log, if it answers.
func (r *Run) readLogTable(ctx context.Context, n *node, span history.Position) {
	var entries []*history.Delivery
	var resync history.Position
	call, after := r.recorder.Now(), max(r.Confirmed(), r.header.Start+span)-span
	err := n.session(ctx, func(s *session) error {
		return s.query(func(rows *sql.Rows) error {
			var position history.Position
			var c history.Change
			var ref, before, now sql.NullString
			var incarnation sql.Null[history.Position]
			if err := rows.Scan(&position, &ref, &incarnation, &c.Kind, &before, &now); err != nil {
				return err
			}
			c.Branch, c.Incarnation, c.Old, c.New = strings.TrimPrefix(ref.String, branchPrefix), incarnation.V, before.String, now.String
			if c.Kind == "resync" || position == resync { // the table does not say where a resync starts, so only the feed's are judged
				entries, resync = nil, position
				return nil
			}
			if len(entries) == 0 {
				entries = append(entries, &history.Delivery{After: position - 1, Position: position, FromTable: true})
			} else if previous := entries[len(entries)-1].Position; previous != position {
				entries = append(entries, &history.Delivery{After: previous, Position: position, FromTable: true})
			}
			entry := entries[len(entries)-1]
			entry.Changes = append(entry.Changes, c)
			return nil
		}, "SELECT position, ref, incarnation, kind, old_hash, new_hash FROM relaychain_log WHERE position > ? ORDER BY position", after)
	})
	if err != nil {
		return // the range may well be pruned
	}
	for _, entry := range entries {
		r.recorder.Add(history.Event{Node: n.Name, Call: call, Delivery: entry})
	}
}

func (s *session) query(scan func(*sql.Rows) error, query string, args ...any) error {
	rows, err := s.conn.QueryContext(s.ctx, query, args...)
	if err != nil {
		return err
	}
	return each(rows, scan)
}

func each(rows *sql.Rows, scan func(*sql.Rows) error) error {
	defer func() { _ = rows.Close() }()
	for rows.Next() {
		if err := scan(rows); err != nil {
			return err
		}
	}
	return rows.Err()
}
