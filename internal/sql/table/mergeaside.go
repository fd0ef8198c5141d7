package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge knows a table by its name, so that a reloaded dump, or a migration which swaps in a copy, still merges. But once
// the name has passed to another table, a key need not mean the same row there. So such a row takes the other side's
// change only if it is what the base had.
//
// And a table that was set aside for an empty one, as a log is when it is rotated, lives on under its new name. Which of
// the two another side's change is meant for is not known, so new and deleted rows clash too.

// nameEvent is a commit's change of which table has a name. Names are as stored.
type nameEvent struct {
	nameChange
	height uint64
	// table is the one that has moved or gone, or that has been filled. It is nil where a commit only says so.
	table *contents
}

type nameChange struct {
	kind nameEventKind
	name string
	// to is the next name of a table that has moved.
	to string
}

type nameEventKind int

// This is also their order within a commit.
const (
	// moved says that a table with rows gave up the name.
	moved nameEventKind = iota
	// gone says that one was dropped, or gave up the name while it was empty.
	gone
	// begun says that an empty table took it.
	begun
	// filled says that a table got its first rows.
	filled
)

// rowsOf identifies the rows of a table.
type rowsOf struct {
	layout, root chunk.Addr
	count        uint64
}

func rowsIn(table *contents) rowsOf {
	return rowsOf{table.layout.ID, serial.Format{}.Hash(table.maps[0].StoredRoot()), table.count}
}

// isCopy reports whether a table has just the rows of another, in the columns that they share. Either may be nil.
func (r *Root) isCopy(ctx *sql.Context, table, of *contents) (bool, error) {
	switch {
	case table == nil || of == nil || table.count != of.count:
		return false, nil
	case table.layout.ID == of.layout.ID:
		return rowsIn(table) == rowsIn(of), nil
	}
	var own, others []int
	for i, column := range table.layout.Columns {
		if other := sameColumn(table.layout, i, of.layout); other >= 0 && !column.Generated && !of.layout.Columns[other].Generated {
			own, others = append(own, i), append(others, other)
		}
	}
	a, errA := r.digest(ctx, table, own)
	b, errB := r.digest(ctx, of, others)
	return a == b, cmp.Or(errA, errB)
}

// digest sums up some columns of all rows, whatever the order of the rows and wherever their large values are.
func (r *Root) digest(ctx *sql.Context, table *contents, columns []int) (sum uint64, _ error) {
	rows, err := table.maps[0].Tree(ctx, &r.storage, table.layout.Primary)
	if err != nil {
		return 0, err
	}
	err = eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) (err error) {
		var hash uint64
		for _, position := range columns {
			column := &table.layout.Columns[position]
			field := row.At(column.Place)
			if field == nil {
				hash++
			} else if column.MayBeLarge() {
				if field, err = column.Codec.Content(ctx, &r.storage, field); err != nil {
					return err
				}
			}
			hash = xxh3.HashSeed(field, hash)
		}
		sum += hash
		return nil
	})
	return sum, err
}

// nameEventsOf takes the tables that one commit changed. Tags alone cannot tell a move: each new table that is made under
// one name, and then swapped in, has the same.
func nameEventsOf(height uint64, was, is map[string]*contents) (events []nameEvent) {
	left := set[string]{}
	for name, old := range was {
		isEmptied := is[name] == nil || is[name].count == 0
		for other, later := range is {
			if other == name || old.count == 0 || later.count == 0 {
				continue
			}
			isWhole := later.layout.ID == old.layout.ID && later.count == old.count && rowsIn(later) == rowsIn(old)
			if isWhole || isEmptied && was[other] == nil && shareTag(old.layout, later.layout) {
				events, left[name] = append(events, nameEvent{nameChange{moved, name, other}, height, old}), true
			}
		}
		if is[name] == nil && !left[name] {
			events = append(events, nameEvent{nameChange{kind: gone, name: name}, height, old})
		}
	}
	for name, later := range is {
		switch old := was[name]; {
		case later.count == 0 && (old == nil || left[name]):
			events = append(events, nameEvent{nameChange: nameChange{kind: begun, name: name}, height: height})
		case later.count > 0 && (old == nil || old.count == 0):
			events = append(events, nameEvent{nameChange{kind: filled, name: name}, height, later})
		}
	}
	return events
}

func (e nameEvent) isAmong(events []nameEvent) bool {
	return slices.ContainsFunc(events, func(other nameEvent) bool { return other.nameChange == e.nameChange })
}

// succession is what has become of the table that had a name at first.
type succession struct {
	// passed says that another table has the name. A copy of the first one counts as that one.
	passed bool
	// laterName is the one that the first table has in the end, if an empty one has taken its place.
	laterName string
	// movedTo is the one that it has in the end in any case, if it gave up its first.
	movedTo string
	// swaps are those of the name, in their order.
	swaps []swap
}

func (r *Root) successionOf(ctx *sql.Context, events []nameEvent, name string) (succession, error) {
	if !slices.ContainsFunc(events, func(e nameEvent) bool { return e.name == name && (e.kind == moved || e.kind == gone) }) {
		return succession{}, nil
	}
	turn := func(e nameEvent) nameEventKind { // a table can take the name only once that is free
		if e.kind == moved && e.to == name {
			return filled
		}
		return e.kind
	}
	events = slices.SortedStableFunc(slices.Values(events), func(a, b nameEvent) int {
		return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(turn(a), turn(b)), cmp.Compare(a.kind, b.kind), cmp.Compare(a.to, b.to))
	})
	// The first table is called at, or nothing if it was dropped. It got that name at the height since, and moves only once in
	// a commit. It was old when it last had the name in question.
	at, since, isAnew := name, uint64(0), false
	var old, last *contents
	var swaps []swap
	for _, e := range events {
		if e.name == name && (e.kind == moved || e.kind == gone) {
			last = e.table
		} else if e.kind == moved && e.to == name && e.table != nil && last != nil {
			swaps = append(swaps, swap{out: last, in: e.table})
		}
		switch {
		case at != name && (e.kind == moved && e.to == name || e.kind == filled && e.name == name):
			isBack, err := r.isCopy(ctx, e.table, old)
			if err != nil {
				return succession{}, err
			}
			if isBack || e.kind == moved && e.name == at && since < e.height {
				at, since = name, e.height
			}
			isAnew = isAnew && e.kind == filled && !isBack
		case (e.kind == moved || e.kind == gone && at == name) && e.name == at && since < e.height:
			if at == name {
				old = e.table
			}
			at, since = e.to, e.height
		case e.kind == begun && e.name == name:
			isAnew = at != name
		}
	}
	if isAnew {
		return succession{passed: true, laterName: at, movedTo: at}, nil
	}
	return succession{passed: at != name, movedTo: at, swaps: swaps}, nil
}

// successionOn also heeds the commits that lead to the base and not to the side, as those before a cherry-pick do.
func (m *merger) successionOn(ctx *sql.Context, side *Traces, name string) (succession, error) {
	ahead, aheadErr := m.root.successionOf(ctx, side.names, name)
	behind, behindErr := m.root.successionOf(ctx, side.namesBehind, name)
	ahead.passed = ahead.passed || behind.passed
	return ahead, cmp.Or(aheadErr, behindErr)
}

// keptAs gives the later name of a table back if a side still has that table, and otherwise "".
func (m *merger) keptAs(ctx context.Context, later string, side *rootValue) (string, error) {
	if later == "" {
		return "", nil
	}
	kept, keptErr := m.root.tablesOf(side).Addr(ctx, later)
	before, beforeErr := m.root.tablesOf(m.base).Addr(ctx, later)
	if err := cmp.Or(keptErr, beforeErr); err != nil || kept.IsZero() || kept == before {
		return "", err
	}
	return later, nil
}

// setAside is keptAs for the later names of both sides. Nothing is in doubt if both have begun the table anew.
func (m *merger) setAside(ctx context.Context, ours, theirs string) (byUs, byThem string, err error) {
	if ours != "" && theirs != "" {
		return "", "", nil
	}
	if byUs, err = m.keptAs(ctx, ours, m.ours); err == nil {
		byThem, err = m.keptAs(ctx, theirs, m.theirs)
	}
	return byUs, byThem, err
}

func setAsideClash(keptAs string) rowClash {
	return rowClash("one side changed it, and the other renamed the table to " + keptAs + " and began a new one")
}

const errAnotherTable rowClash = "one side changed it, and the other replaced the table by one in which that key has another row"

// refuseStrangers precedes the joining of two changes to a row. It takes all three versions in our layout.
func (r *rowMerger) refuseStrangers(ctx *sql.Context, base, ours, theirs layout.Row) error {
	if !base.Exists() || !r.passedByUs && !r.passedByThem {
		return nil
	}
	for i, column := range r.ours.layout.Columns {
		if column.Generated || sameColumn(r.ours.layout, i, r.base.layout) < 0 {
			continue
		}
		weKept, ourErr := r.writer.coder.Same(ctx, i, base, ours)
		theyKept, theirErr := r.writer.coder.Same(ctx, i, base, theirs)
		if err := cmp.Or(ourErr, theirErr); err != nil {
			return err
		} else if r.passedByUs && !weKept || r.passedByThem && !theyKept {
			return errAnotherTable
		}
	}
	return nil
}
