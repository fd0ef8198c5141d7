package merge

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge knows a table by its name, so that a reloaded dump, or a migration which swaps in a copy, still merges. But once
// the name has passed to another table, a key need not mean the same row there. So such a row takes the other side's
// change only if it is what the base had.
//
// And a table that was set aside for an empty one, as a log is when it is rotated, lives on under its new name. Which of
// the two another side's change is meant for is not known, so new and deleted rows clash too.

// keptAs gives the later name of a table back if a side still has that table, and otherwise "".
func (m *merger) keptAs(ctx context.Context, later string, side *table.RootValue) (string, error) {
	if later == "" {
		return "", nil
	}
	kept, keptErr := m.root.TablesOf(side).Addr(ctx, later)
	before, beforeErr := m.root.TablesOf(m.base).Addr(ctx, later)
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

// refuseUncomparable takes the base's version of a changed row. A table that has taken the name, and lacks a column,
// cannot show that it has the row as it was. No side can win that, since it is not known which rows meet.
func (r *rowMerger) refuseUncomparable(base layout.Row) error {
	for _, source := range r.lost {
		if old := &r.base.Layout.Columns[source]; r.byUs.passed && r.keptAs == "" && !old.Generated && base.Exists() {
			return schemaClash("one side changed its rows, and the other replaced it by a table without " + old.Name +
				", in which a key may have another row" + r.advice[old.Tag])
		}
	}
	return nil
}

const errMayHaveMoved rowClash = "one side deleted it, and the other replaced the table by one that may have it under another key"

// refuseStrangers precedes the joining of two changes to a row. It takes all three versions in our layout.
func (r *rowMerger) refuseStrangers(ctx *sql.Context, base, ours, theirs layout.Row) error {
	if !base.Exists() || !r.byUs.passed && !r.byThem.passed {
		return nil
	}
	for i, column := range r.ours.Layout.Columns {
		if column.Generated || sameColumn(r.ours.Layout, i, r.base.Layout) < 0 {
			continue
		}
		weKept, ourErr := r.writer.Coder.Same(ctx, i, base, ours)
		theyKept, theirErr := r.writer.Coder.Same(ctx, i, base, theirs)
		if err := cmp.Or(ourErr, theirErr); err != nil {
			return err
		} else if r.byUs.passed && !weKept || r.byThem.passed && !theyKept {
			return errAnotherTable
		}
	}
	return nil
}
