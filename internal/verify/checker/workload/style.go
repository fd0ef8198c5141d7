package workload

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// style is a way to ask for rows. Between them the styles take the server's direct path and its full engine.
type style struct {
	route                route
	asOf, prepared, bare bool
}

// route is a way to find a range of cells.
type route int

const (
	byKey route = iota
	backwards
	withLimit
	throughEngine
	byIndex
	byIndexAlone // it asks only for the index's own columns
	byText
	routes
)

func randomStyle(random *rand.Rand) style {
	coin := func() bool { return random.IntN(2) == 0 }
	how := style{asOf: coin(), prepared: coin(), bare: coin()}
	if random.IntN(4) > 0 {
		how.route = route(random.IntN(int(routes)))
	}
	return how
}

// filter returns the end of a query for the cells from first to last.
func (way route) filter(first, last int) (string, []any) {
	key := "id"
	switch way {
	case backwards:
		return "id >= ? AND id < ? ORDER BY id DESC", []any{first, last + 1}
	case withLimit:
		return fmt.Sprint("id > ? ORDER BY id LIMIT ", last-first+1), []any{first - 1}
	case byText:
		return "label >= ? AND label < ? ORDER BY label", []any{label(first, 0), label(last+1, 0)}
	case throughEngine:
		key = "id + 0"
	case byIndex, byIndexAlone:
		key = "twin"
	}
	if first == last {
		return key + " = ?", []any{first}
	}
	return key + " BETWEEN ? AND ? ORDER BY " + key, []any{first, last}
}

// readRows fills in the answer to q.
func (r *Run) readRows(s *session, q *checker.Read, how style) error {
	q.Bare, q.Style = how.bare, fmt.Sprintf("%+v", how)
	var cell int
	var token checker.Token
	var text string
	columns, into := "id, token", []any{&cell, &token}
	if how.route != byIndexAlone {
		columns, into = columns+", padding", append(into, &text)
	}
	if !how.bare {
		columns += fmt.Sprintf(", relaychain_position(), hashof('%s')", q.Branch)
		into = append(into, &q.Position, &q.Hash)
	}
	table := r.qualified(q.Branch) + ".cells"
	filter, args := how.route.filter(q.First, q.First+q.Count-1)
	if how.asOf {
		table, args = "cells AS OF ?", slices.Insert(args, 0, any(q.Branch))
	}

	next, stride, query := q.First, 1, s.query
	if how.route == backwards {
		next, stride = q.First+q.Count-1, -1
		defer func() { slices.Reverse(q.Tokens) }()
	}
	if how.prepared {
		query = s.queryPrepared
	}
	return query(func(rows *sql.Rows) error {
		if err := rows.Scan(into...); err != nil {
			q.Garbled = err.Error()
		} else if cell != next || how.route != byIndexAlone && text != padding(cell, token) {
			q.Garbled = fmt.Sprintf("row %d has token %d and padding %.40q", cell, token, text)
		}
		next, q.Tokens = next+stride, append(q.Tokens, token)
		return nil
	}, fmt.Sprintf("SELECT %s FROM %s WHERE %s", columns, table, filter), args...)
}
