package table

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge must know which tables, and which columns, are the same on its three sides. A column's tag outlasts a rename
// of the column and of its table.

// sameColumn gives the position in other of l's column at a position, or -1. It is the one with the same tag, or else
// one that has replaced it, or that it has replaced, under the same name.
func sameColumn(l *layout.Layout, position int, other *layout.Layout) int {
	column := &l.Columns[position]
	if same := other.ColumnByTag(column.Tag); same >= 0 {
		return same
	}
	if namesake := other.ColumnByName(column.Name); namesake >= 0 && l.ColumnByTag(other.Columns[namesake].Tag) < 0 {
		return namesake
	}
	return -1
}

// inconvertible names the change after which the rows of one layout have no sure counterparts in another, or gives "".
func inconvertible(from, to *layout.Layout) string {
	if from.ID == to.ID {
		return ""
	}
	if !hasKeyOf(to, from) && !shareTag(from, to) {
		return "its primary key, by giving its name to another table,"
	} else if !hasKeyOf(to, from) {
		return "its primary key"
	}
	for i, was := range from.Columns {
		if from.Keyless && to.ColumnByTag(was.Tag) < 0 {
			return "what tells its rows apart, by dropping " + was.Name + ","
		}
		position := sameColumn(from, i, to)
		if position < 0 {
			continue
		}
		switch is := to.Columns[position]; {
		case is.Generated && (!was.Generated || was.Place.InKey && is.Default != was.Default):
			return "the formula of " + is.Name
		case types.IsTimestampType(was.Codec.Type) != types.IsTimestampType(is.Codec.Type):
			return is.Name + " to or from TIMESTAMP, in a time zone that is not known,"
		case was.Place.InKey && collatesOtherwise(was.Codec.Type, is.Codec.Type):
			return "the collation of its key " + is.Name
		}
	}
	return ""
}

func hasKeyOf(l, other *layout.Layout) bool {
	return slices.Equal(tagsOf(l, l.Primary), tagsOf(other, other.Primary))
}

func convertible(from, to *layout.Layout) bool { return inconvertible(from, to) == "" }

func collatesOtherwise(a, b sql.Type) bool {
	one, isCollated := a.(sql.TypeWithCollation)
	other, staysCollated := b.(sql.TypeWithCollation)
	return isCollated && staysCollated && one.Collation() != other.Collation()
}

// extends reports whether the same bytes are the same row in both layouts, which a diff of their trees relies on.
func extends(from, to *layout.Layout) bool {
	if from.ID == to.ID {
		return true
	}
	kept := 0
	for _, column := range to.Columns {
		if position := from.ColumnByTag(column.Tag); position >= 0 && storesAlike(from.Columns[position], column) {
			kept++
		} else if position >= 0 || !column.Virtual && (column.Default != "" || !column.Nullable) {
			return false
		}
	}
	return kept == len(from.Columns)
}

func storesAlike(was, is layout.Column) bool {
	return was.Place == is.Place && was.Encoding == is.Encoding && !isRetyped(was, is) &&
		(!is.Generated || hasSameFormula(was, is))
}

func shareTag(a, b *layout.Layout) bool {
	return slices.ContainsFunc(a.Columns, func(c layout.Column) bool { return b.ColumnByTag(c.Tag) >= 0 })
}

// kin lists the tables of one root value that another lacks, and that may be a given table under another name.
func (m *merger) kin(ctx context.Context, of *contents, in, notIn *rootValue) (names []string, _ error) {
	for difference, err := range tree.Diff(ctx, m.root.tablesOf(notIn), m.root.tablesOf(in)) {
		if err != nil {
			return nil, err
		}
		if difference.From.Key != nil {
			continue
		}
		name := string(difference.Key())
		table, err := m.root.getFrom(ctx, in, name)
		if err != nil {
			return nil, err
		}
		if shareTag(of.layout, table.layout) {
			names = append(names, name)
		}
	}
	return names, nil
}

// formerSelf finds what a table that both sides have added was before they renamed it. It is empty if both created it,
// and nil if the sides do not agree on that.
func (m *merger) formerSelf(ctx context.Context, ours, theirs *contents) (*contents, error) {
	ourNames, err := m.kin(ctx, ours, m.base, m.ours)
	if err != nil {
		return nil, err
	}
	theirNames, err := m.kin(ctx, theirs, m.base, m.theirs)
	switch {
	case err != nil || len(ourNames) > 1 || !slices.Equal(ourNames, theirNames):
		return nil, err
	case len(ourNames) == 1:
		return m.root.getFrom(ctx, m.base, ourNames[0])
	case ours.layout.ID != theirs.layout.ID:
		return nil, nil
	}
	return emptyContents(ours.layout), nil
}

// checkGone takes a table that neither side has any more. Unless both did the same with it, its rows would be in two
// tables, or come back after a drop.
func (m *merger) checkGone(ctx context.Context, name string, base *contents) error {
	if m.mode == Replay {
		return m.clash("table %s: both sides dropped or renamed it", name)
	}
	ourNames, err := m.kin(ctx, base, m.ours, m.base)
	if err != nil {
		return err
	}
	theirNames, err := m.kin(ctx, base, m.theirs, m.base)
	if err != nil || slices.Equal(ourNames, theirNames) {
		return err
	}
	return m.clash("table %s: one side renamed it, and the other dropped it or gave it another name", name)
}
