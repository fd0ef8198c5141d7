package merge

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Only a merge that is carried out shows whether its result breaks a unique key, a foreign key or a check. So a preview
// tries the merge, once for each side that could win.

// maxViolations bounds the rows that one trial finds.
const maxViolations = 10_000

// Violations has the rows for which a merge would be refused, by table and stored key.
type Violations map[string]map[string]brokenRow

// wholeTable is the key for a constraint that is tested only once all rows are merged.
const wholeTable = ""

// wholeDatabase stands for a table, where a clash is of none.
const wholeDatabase = "__DATABASE__"

type brokenRow struct {
	// layout is that of the key.
	layout *layout.Layout
	reason string
}

// trial collects the violations of one merge.
type trial struct {
	found Violations
	count int
	// hadConflict says that another winner could give another result.
	hadConflict bool
}

var errTrialEnded = errors.New("no more violations are wanted")

func (t *trial) note(table string, l *layout.Layout, key []byte, reason string) error {
	if t.found.add(table, string(key), brokenRow{l, reason}) {
		t.count++
	}
	if t.count == maxViolations {
		return errTrialEnded
	}
	return nil
}

// noteTable is for a clash that shows only once all tables are merged. It may be called on nil.
func (t *trial) noteTable(table, reason string) {
	if t != nil {
		t.found.add(table, wholeTable, brokenRow{reason: reason})
	}
}

// noteConflict may be called on nil.
func (t *trial) noteConflict() {
	if t != nil {
		t.hadConflict = true
	}
}

// add keeps the first reason of each row.
func (v Violations) add(table, key string, broken brokenRow) (isNew bool) {
	if _, known := v[table][key]; known {
		return false
	} else if v[table] == nil {
		v[table] = map[string]brokenRow{}
	}
	v[table][key] = broken
	return true
}

// FindViolations takes a store whose chunks may be thrown away. A reason that holds for only one winner names its flag.
func FindViolations(ctx *sql.Context, store table.Store, branches Branches) (Violations, error) {
	ifOurs, err := tryMerge(ctx, store, branches, Ours)
	if err != nil || !ifOurs.hadConflict {
		return ifOurs.found, err
	}
	ifTheirs, err := tryMerge(ctx, store, branches, Theirs)
	if err != nil {
		return nil, err
	}
	all := Violations{}
	all.addOf(ifOurs.found, ifTheirs.found, "with --ours: ")
	all.addOf(ifTheirs.found, ifOurs.found, "with --theirs: ")
	return all, nil
}

// addOf adds the violations under one winner, and marks those that the other does not have.
func (v Violations) addOf(own, other Violations, mark string) {
	for table, rows := range own {
		for key, broken := range rows {
			if _, either := other[table][key]; !either {
				broken.reason = mark + broken.reason
			}
			v.add(table, key, broken)
		}
	}
}

// tryMerge ignores the clashes of whole tables, which the preview finds by itself.
func tryMerge(ctx *sql.Context, store table.Store, branches Branches, winner Side) (*trial, error) {
	t := &trial{found: Violations{}}
	m, err := newMerger(ctx, store, branches)
	if err == nil {
		m.winners, m.trial = Winners{AnyTable: winner}, t
		err = m.merge(ctx)
	}
	if _, clashes := errors.AsType[*table.ClashError](err); clashes || errors.Is(err, errTrialEnded) {
		err = nil
	}
	return t, err
}

// canBreakNothing reports whether a winner settles each conflict of a table, and no constraint depends on the result. It is
// false where it cannot tell.
func (m *merger) canBreakNothing(ctx *sql.Context, name string) bool {
	t, err := m.trioNamed(ctx, name)
	if err != nil || m.branches.ByUs.MayHideDrops || m.branches.ByThem.MayHideDrops || table.IsSystemTable(name) ||
		!m.isPlain(name, t.base, t.ours, t.theirs) || !isUnconstrained(t.base.Layout) {
		return false
	}
	involvesIt := func(key serial.ForeignKey) bool { return table.ForeignKeyInvolves(key, name) }
	return !slices.ContainsFunc([]*table.RootValue{m.ours, m.theirs}, func(side *table.RootValue) bool {
		keys, err := m.root.LoadForeignKeys(ctx, side.ForeignKeys)
		return err != nil || slices.ContainsFunc(keys, involvesIt)
	})
}

// isUnconstrained counts a primary key as a constraint if equal keys may be spelled in several ways.
func isUnconstrained(l *layout.Layout) bool {
	return len(l.Message.Checks) == 0 && edits.FindsRivals(l.Primary) &&
		!slices.ContainsFunc(l.Indexes, func(index *layout.Index) bool { return index.Unique }) &&
		!slices.ContainsFunc(l.Columns, func(c layout.Column) bool { return c.Generated })
}
