package merge

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// mergeForeignKeys follows the merge of the tables. It joins the keys, and finds the orphans of the result.
func (m *merger) mergeForeignKeys(ctx *sql.Context) error {
	var sides [3][]serial.ForeignKey
	for i, side := range []*table.RootValue{m.base, m.ours, m.theirs} {
		var err error
		if sides[i], err = m.root.LoadForeignKeys(ctx, side.ForeignKeys); err != nil {
			return err
		}
		if sides[i], err = m.withMergedTags(ctx, side, sides[i]); err != nil {
			return err
		}
	}
	var links []*table.Link
	m.root.ForeignKeys = m.ours.ForeignKeys
	err := m.root.EditForeignKeys(ctx, func(keys []serial.ForeignKey) (_ []serial.ForeignKey, err error) {
		copy(keys, sides[1])
		keysChanged := m.theirs.ForeignKeys != m.base.ForeignKeys
		if keysChanged {
			if keys, err = m.mergeKeyLists(ctx, sides[0], keys, sides[2]); err != nil || len(m.clashes) > 0 {
				return keys, err
			}
		}
		if err := m.withLaterNames(ctx, keys, sides[1], sides[2]); err != nil {
			return keys, err
		}
		for i, key := range keys {
			if !m.changesTablesOf(key) && (!keysChanged || table.HasForeignKey(sides[1], key)) {
				continue
			}
			l, err := m.root.LinkOf(ctx, key)
			if err == nil && m.mode == MergeBranches {
				if fault := m.checkActions(ctx, l); fault != nil {
					return keys, m.clashOfKey(key, fault.Error())
				}
			}
			if err == nil {
				keys[i], links = l.Resolved(), append(links, l)
			} else if !m.isAsOnOneSide(ctx, key, sides[1], sides[2]) {
				return keys, m.clashOfKey(key, err.Error())
			}
		}
		return keys, nil
	})
	for _, l := range links {
		if err == nil {
			err = m.findOrphans(ctx, l)
		}
		if err == nil {
			err = m.refuseMovedParents(ctx, l)
		}
	}
	return err
}

// checkActions lets a fault stay that a side has already.
func (m *merger) checkActions(ctx *sql.Context, l *table.Link) error {
	fault := table.CheckActions(l.Resolved(), l.Child.Table.Layout)
	for _, side := range []*table.RootValue{m.ours, m.theirs} {
		if fault == nil {
			break
		}
		if own, _ := m.counterpart(ctx, side, l); own != nil && table.CheckActions(own.Resolved(), own.Child.Table.Layout) != nil {
			return nil
		}
	}
	return fault
}

// clashOfKey is for a key's definition. A preview counts it against the schema of the child.
func (m *merger) clashOfKey(key serial.ForeignKey, reason string) error {
	reason = fmt.Sprintf("foreign key %s: %s", key.Name, reason)
	m.trial.noteTable(key.Child.Table, reason)
	return m.clash("%s", reason)
}

func (m *merger) mergeKeysByName(base, ours, theirs []serial.ForeignKey) ([]serial.ForeignKey, error) {
	for _, key := range slices.Concat(base, theirs) {
		was := table.HasForeignKey(base, key)
		if m.mode == Replay && table.HasForeignKey(ours, key) != was && table.HasForeignKey(theirs, key) != was {
			return ours, m.clashOfKey(key, "both sides changed it")
		}
	}
	var merged []serial.ForeignKey
	for _, key := range slices.Concat(ours, theirs) {
		inBoth := table.HasForeignKey(ours, key) && table.HasForeignKey(theirs, key)
		if table.HasForeignKey(merged, key) || !inBoth && table.HasForeignKey(base, key) {
			continue
		}
		wasDropped := table.ForeignKeyNamed(base, key.Name) >= 0 &&
			(table.ForeignKeyNamed(ours, key.Name) < 0 || table.ForeignKeyNamed(theirs, key.Name) < 0)
		if wasDropped || table.ForeignKeyNamed(merged, key.Name) >= 0 {
			return ours, m.clashOfKey(key, "both sides changed it")
		}
		merged = append(merged, key)
	}
	return merged, nil
}

func (m *merger) changesTablesOf(key serial.ForeignKey) bool {
	for name := range m.root.Changed {
		if table.ForeignKeyInvolves(key, name) {
			return true
		}
	}
	return false
}

// at opens one side of the merge for reading.
func (m *merger) at(side *table.RootValue) *table.Root {
	return &table.Root{
		Store: m.root.Store, Storage: m.root.Storage, Version: table.Version{Base: side, ForeignKeys: side.ForeignKeys},
	}
}

// isAsOnOneSide reports whether the result has a key and both its tables exactly as a side had them.
func (m *merger) isAsOnOneSide(ctx *sql.Context, key serial.ForeignKey, ours, theirs []serial.ForeignKey) bool {
	hasTables := func(side *table.RootValue) bool {
		return !slices.ContainsFunc([]string{key.Child.Table, key.Parent.Table}, func(name string) bool {
			_, merged, mergedErr := m.root.Find(ctx, name)
			_, own, ownErr := m.at(side).Find(ctx, name)
			return mergedErr != nil || ownErr != nil || !table.SameContents(merged, own)
		})
	}
	return table.HasForeignKey(ours, key) && hasTables(m.ours) || table.HasForeignKey(theirs, key) && hasTables(m.theirs)
}

// counterpart returns a link as one side has it. It is nil if that side did not hold the same columns to the key.
func (m *merger) counterpart(ctx *sql.Context, side *table.RootValue, l *table.Link) (*table.Link, error) {
	keys, err := m.root.LoadForeignKeys(ctx, side.ForeignKeys)
	for _, key := range keys {
		if !table.IsChild(key, l.Key.Child.Table) || !mayBeOneKey(key, l.Key) {
			continue
		}
		own, unenforced := m.at(side).LinkOf(ctx, key)
		if unenforced == nil && own.Child.IsLike(l.Child) && (l.Parent.Table == nil || own.Parent.IsLike(l.Parent)) {
			return own, nil
		}
	}
	return nil, err
}

// findOrphans reports the references without a parent that the merge has brought about. Those that a side had already,
// from a session without foreign_key_checks, stay.
//
// A new orphan differs from each side in a child that has come or a parent that has gone, so it is enough to test the
// rows that differ from one side.
func (m *merger) findOrphans(ctx *sql.Context, l *table.Link) error {
	search := orphanSearch{merger: m, merged: l}
	for _, side := range []*table.RootValue{m.ours, m.theirs} {
		own, err := m.counterpart(ctx, side, l)
		if err != nil {
			return err
		} else if own == nil {
			continue
		} else if table.SameContents(own.Child.Table, l.Child.Table) && table.SameContents(own.Parent.Table, l.Parent.Table) {
			return nil
		}
		search.sides = append(search.sides, own)
	}
	for _, e := range []*table.LinkEnd{&l.Child, &l.Parent} {
		if err := m.settle(ctx, e); err != nil {
			return err
		}
	}
	for i, side := range search.sides {
		if side.Child.HasLayoutOf(l.Child) && side.Parent.HasLayoutOf(l.Parent) {
			search.sides = slices.Delete(search.sides, i, i+1)
			if err := search.testNewReferences(ctx, side.Child, l.Child); err != nil {
				return err
			}
			return search.testNewReferences(ctx, l.Parent, side.Parent)
		}
	}
	nothing := l.Child
	nothing.Table = table.EmptyContents(l.Child.Table.Layout)
	return search.testNewReferences(ctx, nothing, l.Child)
}

// settle makes a table of the result searchable.
func (m *merger) settle(ctx *sql.Context, e *table.LinkEnd) (err error) {
	if e.Table == nil {
		return nil
	}
	if e.Table, err = m.root.Get(ctx, e.Name); err != nil || e.Table.Pending() == 0 {
		return err
	}
	if e.Table, err = e.Table.Settle(ctx, &m.root.Storage); err == nil {
		m.root.Set(e.Name, e.Table)
	}
	return err
}

type orphanSearch struct {
	*merger
	merged *table.Link
	// sides are those whose own orphans may be among the references that are tested.
	sides []*table.Link
	// last is the reference last tested, which the next rows often share.
	last tuple.Tuple
}

// testNewReferences tests each reference that a row has in one version of a table, and lacks in another.
func (s *orphanSearch) testNewReferences(ctx *sql.Context, without, with table.LinkEnd) error {
	return eachNewReference(ctx, s.root, without, with, func(row layout.Row, reference tuple.Tuple) error {
		if slices.Equal(reference, s.last) && s.trial == nil {
			return nil
		}
		s.last = reference
		return s.test(ctx, with, row, reference)
	})
}

func eachNewReference(ctx *sql.Context, r *table.Root, without, with table.LinkEnd, visit func(layout.Row, tuple.Tuple) error) error {
	if table.SameContents(without.Table, with.Table) {
		return nil
	} else if !ordersAlike(without.Table.Layout, with.Table.Layout) {
		without.Table = table.EmptyContents(with.Table.Layout)
	}
	differ, err := r.Differ(ctx, without.Table, with.Table)
	if err != nil {
		return err
	}
	for {
		difference, found, err := differ.Next(ctx)
		if !found {
			return err
		}
		row := layout.Row{Key: difference.To.Key, Value: difference.To.Value}
		reference := with.Reference(row)
		old := without.Reference(layout.Row{Key: difference.From.Key, Value: difference.From.Value})
		if reference == nil || slices.Equal(reference, old) {
			continue
		}
		if err := visit(row, reference); err != nil {
			return err
		}
	}
}

func (s *orphanSearch) test(ctx *sql.Context, at table.LinkEnd, row layout.Row, reference tuple.Tuple) error {
	storage := &s.root.Storage
	if isOrphan, err := s.merged.IsOrphan(ctx, storage, reference); !isOrphan {
		return err
	}
	for _, side := range s.sides {
		if wasOrphan, err := side.IsOrphan(ctx, storage, reference); wasOrphan || err != nil {
			s.replayable = false
			return err
		}
	}
	values, err := coding.NewCoder(at.Table.Layout, at.Name, storage).Decode(ctx, row)
	if err != nil {
		return err
	}
	key := s.merged.Key
	reason := fmt.Sprintf("foreign key %s would refer to %s, which table %s no longer has",
		key.Name, coding.DescribeKey(ctx, at.Table.Layout, at.Columns, values), key.Parent.Table)
	if s.trial != nil {
		return s.trial.note(at.Name, at.Table.Layout, row.Key, reason)
	}
	return s.clash("table %s: %s", key.Child.Table, reason)
}
