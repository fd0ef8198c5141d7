package table

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// mergeForeignKeys follows the merge of the tables. It joins the keys, and finds the orphans of the result.
func (m *merger) mergeForeignKeys(ctx *sql.Context) error {
	var sides [3][]serial.ForeignKey
	for i, side := range []*rootValue{m.base, m.ours, m.theirs} {
		var err error
		if sides[i], err = m.root.loadForeignKeys(ctx, side.foreignKeys); err != nil {
			return err
		}
		if sides[i], err = m.withMergedTags(ctx, side, sides[i]); err != nil {
			return err
		}
	}
	var links []*link
	m.root.foreignKeys = m.ours.foreignKeys
	err := m.root.editForeignKeys(ctx, func(keys []serial.ForeignKey) (_ []serial.ForeignKey, err error) {
		copy(keys, sides[1])
		keysChanged := m.theirs.foreignKeys != m.base.foreignKeys
		if keysChanged {
			if keys, err = m.mergeKeyLists(ctx, sides[0], keys, sides[2]); err != nil || len(m.clashes) > 0 {
				return keys, err
			}
		}
		if err := m.withLaterNames(ctx, keys, sides[1], sides[2]); err != nil {
			return keys, err
		}
		for i, key := range keys {
			if !m.changesTablesOf(key) && (!keysChanged || hasForeignKey(sides[1], key)) {
				continue
			}
			l, err := m.root.link(ctx, key)
			if err == nil {
				keys[i], links = l.resolved(), append(links, l)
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
	}
	return err
}

// clashOfKey is for a key's definition. A preview counts it against the schema of the child.
func (m *merger) clashOfKey(key serial.ForeignKey, reason string) error {
	reason = fmt.Sprintf("foreign key %s: %s", key.Name, reason)
	m.trial.noteTable(key.Child.Table, reason)
	return m.clash("%s", reason)
}

func hasForeignKey(keys []serial.ForeignKey, key serial.ForeignKey) bool {
	i := foreignKeyNamed(keys, key.Name)
	return i >= 0 && sameForeignKey(keys[i], key)
}

func (m *merger) mergeKeysByName(base, ours, theirs []serial.ForeignKey) ([]serial.ForeignKey, error) {
	for _, key := range slices.Concat(base, theirs) {
		was := hasForeignKey(base, key)
		if m.mode == Replay && hasForeignKey(ours, key) != was && hasForeignKey(theirs, key) != was {
			return ours, m.clashOfKey(key, "both sides changed it")
		}
	}
	var merged []serial.ForeignKey
	for _, key := range slices.Concat(ours, theirs) {
		inBoth := hasForeignKey(ours, key) && hasForeignKey(theirs, key)
		if hasForeignKey(merged, key) || !inBoth && hasForeignKey(base, key) {
			continue
		}
		wasDropped := foreignKeyNamed(base, key.Name) >= 0 &&
			(foreignKeyNamed(ours, key.Name) < 0 || foreignKeyNamed(theirs, key.Name) < 0)
		if wasDropped || foreignKeyNamed(merged, key.Name) >= 0 {
			return ours, m.clashOfKey(key, "both sides changed it")
		}
		merged = append(merged, key)
	}
	return merged, nil
}

func (m *merger) changesTablesOf(key serial.ForeignKey) bool {
	for name := range m.root.changed {
		if involves(key, name) {
			return true
		}
	}
	return false
}

// at opens one side of the merge for reading.
func (m *merger) at(side *rootValue) *Root {
	return &Root{
		store: m.root.store, storage: m.root.storage, version: version{base: side, foreignKeys: side.foreignKeys},
	}
}

// isAsOnOneSide reports whether the result has a key and both its tables exactly as a side had them.
func (m *merger) isAsOnOneSide(ctx *sql.Context, key serial.ForeignKey, ours, theirs []serial.ForeignKey) bool {
	hasTables := func(side *rootValue) bool {
		return !slices.ContainsFunc([]string{key.Child.Table, key.Parent.Table}, func(name string) bool {
			_, merged, mergedErr := m.root.find(ctx, name)
			_, own, ownErr := m.at(side).find(ctx, name)
			return mergedErr != nil || ownErr != nil || !sameContents(merged, own)
		})
	}
	return hasForeignKey(ours, key) && hasTables(m.ours) || hasForeignKey(theirs, key) && hasTables(m.theirs)
}

// counterpart returns a link as one side has it. It is nil if that side did not hold the same columns to the key.
func (m *merger) counterpart(ctx *sql.Context, side *rootValue, l *link) (*link, error) {
	keys, err := m.root.loadForeignKeys(ctx, side.foreignKeys)
	for _, key := range keys {
		if !isChild(key, l.key.Child.Table) || !mayBeOneKey(key, l.key) {
			continue
		}
		own, unenforced := m.at(side).link(ctx, key)
		if unenforced == nil && own.child.isLike(l.child) && (l.parent.table == nil || own.parent.isLike(l.parent)) {
			return own, nil
		}
	}
	return nil, err
}

func (e *end) isLike(other end) bool {
	if !strings.EqualFold(e.name, other.name) || len(e.columns) != len(other.columns) {
		return false
	}
	for i := range e.columns {
		if e.column(i).Tag != other.column(i).Tag || !areComparable(e.column(i).Codec, other.column(i).Codec) {
			return false
		}
	}
	return true
}

// findOrphans reports the references without a parent that the merge has brought about. Those that a side had already,
// from a session without foreign_key_checks, stay.
//
// A new orphan differs from each side in a child that has come or a parent that has gone, so it is enough to test the
// rows that differ from one side.
func (m *merger) findOrphans(ctx *sql.Context, l *link) error {
	search := orphanSearch{merger: m, merged: l}
	for _, side := range []*rootValue{m.ours, m.theirs} {
		own, err := m.counterpart(ctx, side, l)
		if err != nil {
			return err
		} else if own == nil {
			continue
		} else if sameContents(own.child.table, l.child.table) && sameContents(own.parent.table, l.parent.table) {
			return nil
		}
		search.sides = append(search.sides, own)
	}
	for _, e := range []*end{&l.child, &l.parent} {
		if err := m.settle(ctx, e); err != nil {
			return err
		}
	}
	for i, side := range search.sides {
		if side.child.hasLayoutOf(l.child) && side.parent.hasLayoutOf(l.parent) {
			search.sides = slices.Delete(search.sides, i, i+1)
			if err := search.testNewReferences(ctx, side.child, l.child); err != nil {
				return err
			}
			return search.testNewReferences(ctx, l.parent, side.parent)
		}
	}
	nothing := l.child
	nothing.table = emptyContents(l.child.table.layout)
	return search.testNewReferences(ctx, nothing, l.child)
}

func (e *end) hasLayoutOf(other end) bool {
	return e.table != nil && other.table != nil && e.table.layout.ID == other.table.layout.ID
}

// settle makes a table of the result searchable.
func (m *merger) settle(ctx *sql.Context, e *end) (err error) {
	if e.table == nil {
		return nil
	}
	if e.table, err = m.root.get(ctx, e.name); err != nil || e.table.pending() == 0 {
		return err
	}
	if e.table, err = e.table.settle(ctx, &m.root.storage); err == nil {
		m.root.set(e.name, e.table)
	}
	return err
}

type orphanSearch struct {
	*merger
	merged *link
	// sides are those whose own orphans may be among the references that are tested.
	sides []*link
	// last is the reference last tested, which the next rows often share.
	last tuple.Tuple
}

// testNewReferences tests each reference that a row has in one version of a table, and lacks in another.
func (s *orphanSearch) testNewReferences(ctx *sql.Context, without, with end) error {
	if sameContents(without.table, with.table) {
		return nil
	}
	differ, err := s.root.differ(ctx, without.table, with.table)
	if err != nil {
		return err
	}
	for {
		difference, found, err := differ.Next(ctx)
		if !found {
			return err
		}
		row := layout.Row{Key: difference.To.Key, Value: difference.To.Value}
		reference := with.reference(row)
		old := without.reference(layout.Row{Key: difference.From.Key, Value: difference.From.Value})
		if reference == nil || slices.Equal(reference, old) || slices.Equal(reference, s.last) && s.trial == nil {
			continue
		}
		s.last = reference
		if err := s.test(ctx, with, row, reference); err != nil {
			return err
		}
	}
}

func (s *orphanSearch) test(ctx *sql.Context, at end, row layout.Row, reference tuple.Tuple) error {
	storage := &s.root.storage
	if isOrphan, err := s.merged.isOrphan(ctx, storage, reference); !isOrphan {
		return err
	}
	for _, side := range s.sides {
		if wasOrphan, err := side.isOrphan(ctx, storage, reference); wasOrphan || err != nil {
			s.replayable = false
			return err
		}
	}
	values, err := newCoder(at.table.layout, at.name, storage).Decode(ctx, row)
	if err != nil {
		return err
	}
	key := s.merged.key
	reason := fmt.Sprintf("foreign key %s would refer to %s, which table %s no longer has",
		key.Name, describeKey(ctx, at.table.layout, at.columns, values), key.Parent.Table)
	if s.trial != nil {
		return s.trial.note(at.name, at.table.layout, row.Key, reason)
	}
	return s.clash("table %s: %s", key.Child.Table, reason)
}

// isOrphan reports whether a child has a reference that no parent has. Both tables must be settled.
func (l *link) isOrphan(ctx *sql.Context, storage *edits.Storage, reference tuple.Tuple) (bool, error) {
	if hasParent, err := l.parent.has(ctx, storage, reference); hasParent || err != nil {
		return false, err
	}
	return l.child.has(ctx, storage, reference)
}

func (e *end) has(ctx *sql.Context, storage *edits.Storage, reference tuple.Tuple) (bool, error) {
	if e.table == nil {
		return false, nil
	}
	for entry, err := range e.search(ctx, storage, e.table.maps[e.position], reference) {
		if err != nil || !e.mayHaveLeftovers() {
			return err == nil, err
		}
		if row, err := e.table.maps[0].Find(ctx, storage, e.table.layout.Primary, e.rowKey(entry)); row.Exists() || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
