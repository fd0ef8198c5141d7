package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A merge knows a table by its name, so that a migration which swaps in a copy still merges. But a table that was set
// aside for an empty one, as a log is when it is rotated, lives on under its new name. Which of the two another side's
// change is meant for is not known, so those rows clash.

// nameEvent is a commit's change of which table has a name. Names are as stored.
type nameEvent struct {
	nameChange
	height uint64
	// table is the one that has moved, or that has been filled.
	table rowsOf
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

// isCopyOf can only count the rows of another layout.
func (r rowsOf) isCopyOf(other rowsOf) bool {
	return r == other || r.layout != other.layout && r.count == other.count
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
				events, left[name] = append(events, nameEvent{nameChange{moved, name, other}, height, rowsIn(old)}), true
			}
		}
	}
	for name, later := range is {
		switch old := was[name]; {
		case later.count == 0 && (old == nil || left[name]):
			events = append(events, nameEvent{nameChange: nameChange{kind: begun, name: name}, height: height})
		case later.count > 0 && (old == nil || old.count == 0):
			events = append(events, nameEvent{nameChange{kind: filled, name: name}, height, rowsIn(later)})
		}
	}
	return events
}

func (e nameEvent) isAmong(events []nameEvent) bool {
	return slices.ContainsFunc(events, func(other nameEvent) bool { return other.nameChange == e.nameChange })
}

// laterName gives the one that the table of a name has in the end, if an empty one has taken its place. A table that
// brings its rows along counts as the old one again, and so does one that is filled with a copy.
func (t *Traces) laterName(name string) string {
	if !(nameEvent{nameChange: nameChange{kind: begun, name: name}}).isAmong(t.names) {
		return ""
	}
	events := slices.SortedStableFunc(slices.Values(t.names), func(a, b nameEvent) int {
		return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.kind, b.kind), cmp.Compare(a.to, b.to))
	})
	// The table got its name at the height since, and moves only once in a commit.
	at, since, isAnew, old := name, uint64(0), false, rowsOf{}
	for _, e := range events {
		switch {
		case e.kind == moved && e.to == name, e.kind == filled && e.name == name && (!isAnew || e.table.isCopyOf(old)):
			at, since, isAnew = name, e.height, false
		case e.kind == moved && e.name == at && since < e.height:
			at, since, old = e.to, e.height, e.table
		case e.kind == begun && e.name == name:
			isAnew = at != name
		}
	}
	if !isAnew {
		return ""
	}
	return at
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

// setAside is keptAs for both sides. Nothing is in doubt if both have begun the table anew.
func (m *merger) setAside(ctx context.Context, name string) (byUs, byThem string, err error) {
	ours, theirs := m.branches.ByUs.laterName(name), m.branches.ByThem.laterName(name)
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
