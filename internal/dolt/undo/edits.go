package undo

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A squash, a cherry-pick or a rewritten commit does not name the commits that it copies, here or in Dolt. It shows by
// repeating their edits. One is enough to tell, so only the beginning of a big commit is remembered: about a megabyte of
// each table, and less once a quarter of the room is used. The rest is read again for the rows that others have edited.
const (
	manyLeaves, fewLeaves = 256, 8
	maxHashes             = 1 << 22
)

// edit is a change of a table, or without one of the foreign keys.
type edit struct {
	kind editKind
	key  string
	// field counts in the shape of its table.
	field int
	value string
	// keepsSchema is for setsField, and says that the step has changed only the table's rows.
	keepsSchema bool
}

type editKind uint8

const (
	setsField editKind = iota
	removesRow
	addsRow
	addsDefinition
	dropsDefinition
)

// mark is an edit as it is remembered: by the first names that its table and its column were seen with. A copy under another
// schema may spell a key or a value otherwise, so there are marks without those too.
type mark struct {
	kind                      editKind
	table, column, key, value string
	anyKey, anyValue          bool
}

func (m mark) without(key, value bool) mark {
	if m.anyKey = key; key {
		m.key = ""
	}
	if m.anyValue = value; value {
		m.value = ""
	}
	return m
}

// editedRow is how it is remembered that a row has marks.
type editedRow struct{ table, key string }

// edits has the hashes of those that the user has made.
type edits struct {
	seed   maphash.Seed
	hashes map[uint64]bool
	tables *registry[editedTable]
}

type editedTable struct {
	spelling
	columns *registry[spelling]
	// fields is the spelling of all its values together.
	fields spelling
	// isPartial says that some of its edits were not remembered.
	isPartial bool
}

// spelling has the first name of a table or a column, and the form in which the user wrote its keys or values.
type spelling struct {
	name, form string
	isMixed    bool
}

func (s *spelling) note(form string)         { s.isMixed = s.differs(form) }
func (s *spelling) differs(form string) bool { return s.isMixed || s.form != form }

// registry finds what was renamed by a tag, and what was made anew by its name.
type registry[T any] struct {
	byName map[string]*T
	byTag  map[uint64]*T
}

func newRegistry[T any]() *registry[T] { return &registry[T]{map[string]*T{}, map[uint64]*T{}} }

func (r *registry[T]) find(name string, tags ...uint64) *T {
	found := r.byName[name]
	for _, tag := range tags {
		found = cmp.Or(found, r.byTag[tag])
	}
	return found
}

// add returns what it already has in place of fresh, if anything.
func (r *registry[T]) add(fresh *T, name string, tags ...uint64) *T {
	r.byName[name] = cmp.Or(r.find(name, tags...), fresh)
	for _, tag := range tags {
		r.byTag[tag] = r.byName[name]
	}
	return r.byName[name]
}

func newEdits() edits {
	return edits{seed: maphash.MakeSeed(), hashes: map[uint64]bool{}, tables: newRegistry[editedTable]()}
}

// step leads from one root value to another.
type step struct{ from, to chunk.Addr }

// learn adds the edits of a step, or some of them.
func (known edits) learn(ctx context.Context, source tree.Source, s step) (isPartial bool, _ error) {
	c, room := comparison{source: source, maxLeaves: fewLeaves}, maxHashes
	if len(known.hashes) < maxHashes/4 {
		c.maxLeaves, room = manyLeaves, maxHashes/2
	}
	return known.learnBy(ctx, c, s, room, func(string) bool { return true })
}

func (known edits) learnBy(ctx context.Context, c comparison, of step, room int, wanted func(key string) bool) (isPartial bool, _ error) {
	c.begin = func(name string, s *shape) *visitor {
		fields := fmt.Sprint(s.fields)
		table := known.tables.add(&editedTable{
			spelling: spelling{name: name, form: s.keyForm}, columns: newRegistry[spelling](), fields: spelling{form: fields},
		}, name, s.tags...)
		table.note(s.keyForm)
		table.fields.note(fields)
		skips := func() { table.isPartial, isPartial = true, true }
		columns := make([]*spelling, len(s.fields))
		for i, field := range s.fields {
			columns[i] = table.columns.add(&spelling{name: field.name, form: field.form}, field.name, field.tag)
			columns[i].note(field.form)
		}
		return &visitor{matters: wanted, skips: skips, found: func(e edit) {
			if len(known.hashes) >= room {
				skips()
				return
			}
			m := mark{kind: e.kind, table: table.name, key: e.key, value: e.value}
			if e.kind == setsField {
				m.column = columns[e.field].name
			}
			for _, variant := range []mark{m, m.without(true, false), m.without(false, true), m.without(true, true)} {
				known.hashes[maphash.Comparable(known.seed, variant)] = true
			}
			known.hashes[maphash.Comparable(known.seed, editedRow{table.name, e.key})] = true
		}}
	}
	err := c.roots(ctx, of.from, of.to)
	return isPartial, err
}

// relearn returns those edits of the partly learnt steps that some others might repeat. It is nil if none could.
func (known edits) relearn(ctx context.Context, source tree.Source, partial, others []step) (*edits, error) {
	keys := map[uint64]bool{}
	for _, s := range others {
		if err := known.addPartialKeys(ctx, source, s, keys); err != nil {
			return nil, err
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	rest, wanted := newEdits(), func(key string) bool { return keys[maphash.String(known.seed, key)] }
	for _, s := range partial {
		if _, err := rest.learnBy(ctx, comparison{source: source}, s, maxHashes, wanted); err != nil {
			return nil, err
		}
	}
	return &rest, nil
}

// addPartialKeys adds the hashes of the keys that a step edits in the partly learnt tables. Of a big step it takes all
// keys in the changed leaves, which needs no room for their rows.
func (known edits) addPartialKeys(ctx context.Context, source tree.Source, of step, keys map[uint64]bool) error {
	add := func(key string) {
		if len(keys) < maxHashes {
			keys[maphash.String(known.seed, key)] = true
		}
	}
	isBig := false
	v := &visitor{matters: func(string) bool { return true }, found: func(e edit) { add(e.key) }, skips: func() { isBig = true }}
	c := comparison{source: source, maxLeaves: manyLeaves, begin: func(name string, s *shape) *visitor {
		if table := known.tables.find(name, s.tags...); table != nil && table.isPartial {
			return v
		}
		return nil
	}}
	if err := c.roots(ctx, of.from, of.to); err != nil || !isBig {
		return err
	}
	c.maxLeaves, v.matters = 0, func(key string) bool {
		add(key)
		return false
	}
	return c.roots(ctx, of.from, of.to)
}

// recurIn reports whether one of them is among the edits of some steps.
func (known edits) recurIn(ctx context.Context, source tree.Source, others ...step) (recurs bool, _ error) {
	c := comparison{source: source}
	c.begin = func(name string, s *shape) *visitor {
		table := known.tables.find(name, s.tags...)
		if table == nil || recurs {
			return nil
		}
		anyKey, hasOtherFields := table.differs(s.keyForm), table.fields.differs(fmt.Sprint(s.fields))
		matters := func(key string) bool { return known.hashes[maphash.Comparable(known.seed, editedRow{table.name, key})] }
		if anyKey {
			matters = firstKeys(maxUnkeyedRows)
		}
		sources := table.sourcesOf(s.fields)
		return &visitor{matters: matters, wantsNulls: anyKey, found: func(e edit) {
			m := mark{kind: e.kind, table: table.name, key: e.key, value: e.value}
			check := func(anyValue bool) {
				recurs = recurs || known.hashes[maphash.Comparable(known.seed, m.without(anyKey, anyValue))]
			}
			switch e.kind {
			case setsField:
				field := s.fields[e.field]
				for _, column := range sources[e.field] {
					m.column = column.name
					check(column.differs(field.form) || field.mergesInParts())
				}
				// Between two shapes, a merge can be told to carry a column's values into any other, though both remain.
				if hasOtherFields && e.keepsSchema && !anyKey {
					isNew := table.columns.find(field.name, field.tag) == nil
					for _, column := range table.columns.byName {
						m.column = column.name
						check(isNew && column.differs(field.form))
					}
				}
			case addsRow: // which has no other mark if it has no fields, or if its columns are gone
				m.value = ""
				check(hasOtherFields && !anyKey)
			default:
				check(false)
			}
		}}
	}
	for _, other := range others {
		if err := c.roots(ctx, other.from, other.to); err != nil || recurs {
			return recurs, err
		}
	}
	return false, nil
}

// sourcesOf gives, for each field of another shape, the user's columns whose edits a copy may have put there: that of its
// name, that of its tag, and each that the shape has lost, since a merge can be told to carry its values into any other.
func (t *editedTable) sourcesOf(fields []column) [][]*spelling {
	sources, lost := make([][]*spelling, len(fields)), map[*spelling]bool{}
	for _, own := range t.columns.byName {
		lost[own] = true
	}
	for i, field := range fields {
		for _, own := range []*spelling{t.columns.byName[field.name], t.columns.byTag[field.tag]} {
			if own != nil {
				sources[i] = append(sources[i], own)
				delete(lost, own)
			}
		}
	}
	for i := range sources {
		sources[i] = slices.AppendSeq(slices.Compact(sources[i]), maps.Keys(lost))
	}
	return sources
}

// maxUnkeyedRows bounds the rows of a commit that are held in memory, where no key says which of them matter.
const maxUnkeyedRows = 1 << 18

func firstKeys(count int) func(key string) bool {
	taken := map[string]bool{}
	return func(key string) bool {
		if len(taken) < count {
			taken[key] = true
		}
		return taken[key]
	}
}
