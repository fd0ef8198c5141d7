package workload

import (
	"bytes"
	"fmt"
	"sort"
)

// NoBranch is the answer of a server that says that the branch does not exist. Any other answer is rows,
// as mapdata writes them.
const NoBranch = "(no such branch)"

// Window bounds the moments that one read may have seen. Changes are named by their index.
type Window interface {
	// Shown reports whether the node was known to show a change before the read began.
	Shown(change int) bool
	// Sent reports whether a change had been submitted when the read ended.
	Sent(change int) bool
}

// Moment is the Window of a node that shows the first so many changes and no others.
type Moment int

// Shown implements Window.
func (m Moment) Shown(change int) bool { return change < int(m) }

// Sent implements Window.
func (m Moment) Sent(change int) bool { return m.Shown(change) }

// Checker judges answers against a plan. It is not safe for concurrent use.
type Checker struct {
	Plan *Plan
	want []byte
}

// Check returns an error unless the answer is right for some state that q's branch had within the window.
func (c *Checker) Check(q Query, answer []byte, w Window) error {
	steps := c.Plan.history[q.Branch]
	shown := sort.Search(len(steps), func(i int) bool { return !w.Shown(steps[i].change) })
	oldest := c.Plan.first(q.Branch)
	if shown > 0 {
		oldest = steps[shown-1].state
	}
	if bytes.Equal(answer, c.answer(q, oldest)) {
		return nil
	}
	for _, later := range steps[shown:] {
		if !w.Sent(later.change) {
			break
		}
		if bytes.Equal(answer, c.answer(q, later.state)) {
			return nil
		}
	}
	return fmt.Errorf("%s: got %.200q, want %.200q or a later state",
		c.Plan.AppendSQL(nil, q, false), answer, c.answer(q, oldest))
}

// answer is valid until the next call.
func (c *Checker) answer(q Query, s state) []byte {
	if !s.exists {
		return []byte(NoBranch)
	}
	key, step, end := q.Key, int64(1), q.Key+1
	switch q.Shape {
	case Range:
		end = min(key+q.Length, c.Plan.Rows(q.Table))
	case Index:
		key, step = c.Plan.Neighbours(q.Key)
		end = c.Plan.Rows(q.Table)
	case Area:
		c.want = c.Plan.AppendStreetsIn(c.want[:0], q.Key)
		return c.want
	case Point:
	}
	for c.want = c.want[:0]; key < end; key += step {
		c.want = c.Plan.AppendRow(c.want, q.Table, key, s.head.revisionOf(Row{q.Table, key}))
	}
	return c.want
}

// LastWord returns a read that shows whether a node has all of the plan, or the last of the prepared branches.
func (p *Plan) LastWord() Query {
	if n := len(p.Changes); n > 0 {
		return p.Changes[n-1].Probe
	}
	b := Branch(p.Branches - 1)
	return p.first(b).probe(b)
}

// Review returns reads that cover what the plan leaves of a branch: each row that any of its commits edited,
// and each that the plan's changes to it were probed by.
func (p *Plan) Review(b Branch) []Query {
	rows := map[Row]bool{p.first(b).probe(b).Row: true}
	for head := p.last(b).head; head != nil; head = head.parent {
		rows[head.row] = true
	}
	for _, step := range p.history[b] {
		rows[p.Changes[step.change].Probe.Row] = true
	}
	queries := make([]Query, 0, len(rows))
	for row := range rows {
		queries = append(queries, Query{Shape: Point, Branch: b, Row: row})
	}
	return queries
}
