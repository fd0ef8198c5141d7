package table

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Some tools migrate by filling a table of another name, and swapping that in. Its columns have new tags. A merge gives
// those to the versions from before the swap, by the names that the columns had then, and so sees an ordinary migration.

// swap is the rename of a table with rows to a name that another had before. It has both as they were then.
type swap struct{ out, in *contents }

// retagging leads from the tags of a table to those of its copy.
type retagging map[uint64]uint64

// retaggingOf gives nil unless swaps lead from the base to a side. It also does if a copy both lacks a column and has a
// new one, since that may be a rename, and the other side's new rows would lose a value.
func retaggingOf(base, side *layout.Layout, swaps []swap) retagging {
	if len(swaps) == 0 || shareTag(base, side) || base.Keyless || !shareTag(base, swaps[0].out.layout) ||
		!shareTag(swaps[len(swaps)-1].in.layout, side) {
		return nil
	}
	tags := retagging{}
	for _, column := range base.Columns {
		tags[column.Tag] = column.Tag
	}
	isWritten := func(c *layout.Column) bool { return !c.Generated }
	for _, swap := range swaps {
		from, to := swap.out.layout, swap.in.layout
		if lacking(to, from, isWritten) != nil && lacking(from, to, isWritten) != nil {
			return nil
		}
		for first, tag := range tags {
			if at := from.ColumnByTag(tag); at >= 0 && sameColumn(from, at, to) >= 0 {
				tags[first] = to.Columns[sameColumn(from, at, to)].Tag
			} else {
				delete(tags, first)
			}
		}
	}
	for _, column := range base.Columns {
		if _, isCopied := tags[column.Tag]; !isCopied && side.ColumnByName(column.Name) >= 0 {
			return nil // another column has taken its name
		}
	}
	return tags
}

// followCopy takes the base, ours and theirs. It leaves them as they are if anything is in doubt, and they then clash.
func (m *merger) followCopy(
	ctx *sql.Context, name string, sides [3]*contents, byUs, byThem succession,
) (base, ours, theirs *contents, err error) {
	base, ours, theirs = sides[0], sides[1], sides[2]
	tags, others := retaggingOf(base.layout, ours.layout, byUs.swaps), retaggingOf(base.layout, theirs.layout, byThem.swaps)
	other, otherRoot := theirs.layout, m.theirs
	if tags == nil {
		tags, others, other, otherRoot = others, nil, ours.layout, m.ours
	}
	// Foreign keys name columns by their tags too.
	otherStayed := otherRoot.foreignKeys == m.base.foreignKeys && hasKeyOf(other, base.layout)
	if tags == nil || m.mode == Replay || !otherStayed && !maps.Equal(tags, others) || m.lostAny(name, tags) {
		return base, ours, theirs, nil
	}
	for _, swap := range slices.Concat(byUs.swaps, byThem.swaps) {
		if kept, err := swap.keepsRows(ctx, m.root, name); err != nil || !kept {
			return base, ours, theirs, err
		}
	}
	for _, tag := range tags {
		m.copied.add(tag)
	}
	for i, side := range sides {
		if err == nil && shareTag(base.layout, side.layout) {
			sides[i], err = tags.apply(ctx, &m.root.storage, side)
		}
	}
	return sides[0], sides[1], sides[2], err
}

// keepsRows is isCopy for columns that may have other types. Nothing else tells a copy from a table that merely has
// columns of the same names, or whose keys and values have come to mean something else.
func (s swap) keepsRows(ctx *sql.Context, root *Root, name string) (bool, error) {
	if same, err := root.isCopy(ctx, s.in, s.out); err != nil || same {
		return same, err
	}
	from, to := s.out.layout, s.in.layout
	t := newTranslation(from, newCoder(to, name, &root.storage))
	comesFrom := func(position, source int) bool { return t.sources[position] == source }
	if s.in.count != s.out.count || to.Keyless || !slices.EqualFunc(to.Primary.Declared, from.Primary.Declared, comesFrom) {
		return false, nil
	}
	rows, err := s.out.maps[0].Tree(ctx, &root.storage, from.Primary)
	if err != nil {
		return false, err
	}
	err = eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error { return s.checkCopied(ctx, root, t, row) })
	if errors.Is(err, errAnotherTable) {
		return false, nil
	}
	return err == nil, err
}

// checkCopied gives errAnotherTable unless the table that came in has a row of the one that went out.
func (s swap) checkCopied(ctx *sql.Context, root *Root, t *translation, row layout.Row) error {
	expected, found, err := t.beside(ctx, root, s.in, row)
	if err != nil {
		return err
	} else if found == nil {
		return errAnotherTable
	}
	for i, source := range t.sources {
		if source >= 0 && !s.in.layout.Columns[i].Generated && !isSameValue(ctx, expected[i], found[i]) {
			return errAnotherTable
		}
	}
	return nil
}

func (m *merger) lostAny(name string, tags retagging) bool {
	for was, is := range tags {
		for _, side := range []*Traces{&m.branches.ByUs, &m.branches.ByThem} {
			if side.lost(name, was) || side.lost(name, is) {
				return true
			}
		}
	}
	return false
}

// apply shares the trees, which hold no tags.
func (tags retagging) apply(ctx context.Context, storage *edits.Storage, table *contents) (_ *contents, err error) {
	message := *table.layout.Message
	message.Columns = slices.Clone(message.Columns)
	for i, column := range message.Columns {
		if tag, isCopied := tags[column.Tag]; isCopied {
			message.Columns[i].Tag = tag
		}
	}
	retagged := table.copy()
	if retagged.layout, err = layout.FromMessage(message); err != nil {
		return nil, err
	}
	return retagged.store(ctx, storage)
}
