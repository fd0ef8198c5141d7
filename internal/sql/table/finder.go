package table

import (
	"cmp"
	"io"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// finder searches one end of a link for the engine, and sees the edits of the statement under way.
//
// A writer can look up only unique keys. For other keys the finder takes a snapshot of the index, and notes the rows
// written since. Both give candidates, each of which is then read as it is now.
type finder struct {
	// enforcer is nil if the table does not exist.
	*enforcer
	end LinkEnd
	// readsRows is false if the engine only asks whether there is a row.
	readsRows bool
	// findsChildren is false if it finds parents.
	findsChildren bool
	coder         *coding.Coder
	// parents is nil unless this finds children, under a key in which the parents may have twins.
	parents *finder

	snapshot edits.Map
	// written has the keys of rows by the sort keys of their references. It is nil while there is no snapshot.
	written     map[string][]tuple.Tuple
	writtenSize int
}

func (f *finder) noteWritten(row layout.Row) {
	const overhead = 64
	if f.written == nil {
		return
	}
	if reference := f.end.Reference(row); reference != nil {
		sortKey := string(f.end.order().AppendSortKey(nil, reference))
		f.written[sortKey] = append(f.written[sortKey], slices.Clone(row.Key))
		f.writtenSize += len(sortKey) + len(row.Key) + overhead
	}
	if f.writtenSize > f.Table.Root.Store.EditMemory { // the next search takes a new snapshot
		f.written = nil
	}
}

// takeSnapshot settles the index, with what the statement has written to it.
func (f *finder) takeSnapshot(ctx *sql.Context) (err error) {
	root, position := f.Table.Root, f.end.position
	w := root.writers[f.end.Name]
	var table *Contents
	if w != nil {
		table, err = w.Finish()
	} else {
		table, err = f.Table.Current(ctx)
	}
	if err != nil {
		return err
	}
	if table.Maps[position].Pending() > 0 {
		table = table.Copy()
		if table.Maps[position], err = table.Maps[position].Settle(ctx, &root.Storage, f.end.index()); err != nil {
			return err
		}
		if w == nil {
			root.Set(f.end.Name, table)
		}
	}
	if w != nil {
		next := root.NewWriter(w.Name, table)
		next.changed, next.Protector = w.changed, w.Protector
		*w = *next
	}
	f.snapshot, f.written, f.writtenSize = table.Maps[position], map[string][]tuple.Tuple{}, 0
	return nil
}

// find looks a key up in the unique index at a position, as it is now.
func (f *finder) find(ctx *sql.Context, position int, key tuple.Tuple) (layout.Row, error) {
	root := f.Table.Root
	if w := root.writers[f.end.Name]; w != nil && position == 0 {
		return w.Rows.Find(ctx, key)
	} else if w != nil {
		return w.Indexes[position-1].Find(ctx, key)
	}
	return f.end.Table.Maps[position].Find(ctx, &root.Storage, f.end.Table.Index(position), key)
}

// isLeftover reports whether the row of an entry is missing. Another entry may then have the same unique key.
func (f *finder) isLeftover(ctx *sql.Context, rowKey tuple.Tuple) (bool, error) {
	if !f.end.mayHaveLeftovers() {
		return false, nil
	}
	row, err := f.find(ctx, 0, rowKey)
	return err == nil && !row.Exists(), err
}

// candidates lists the keys of all rows that have a reference, and of some that no longer have it.
func (f *finder) candidates(ctx *sql.Context, reference tuple.Tuple) iter.Seq2[tuple.Tuple, error] {
	return func(yield func(tuple.Tuple, error) bool) {
		if f.end.isUniqueIn(f.end.index()) {
			switch entry, err := f.find(ctx, f.end.position, reference); {
			case err != nil:
				yield(nil, err)
				return
			case entry.Exists() && f.end.order().Compare(f.end.referenceOf(entry.Key), reference) == 0: // and not a look-alike
				key := slices.Clone(f.end.rowKey(entry.Key))
				if hides, err := f.isLeftover(ctx, key); !hides {
					yield(key, err)
					return
				}
			case !edits.MayHaveTwins(f.end.index()): // or else the key may be stored in another spelling
				return
			}
		}
		if f.written == nil {
			if err := f.takeSnapshot(ctx); err != nil {
				yield(nil, err)
				return
			}
		}
		written := f.written[string(f.end.order().AppendSortKey(nil, reference))]
		for entry, err := range f.end.search(ctx, &f.Table.Root.Storage, f.snapshot, reference) {
			if err != nil {
				yield(nil, err)
				return
			} else if !yield(f.end.rowKey(entry), nil) {
				return
			}
		}
		for _, key := range written {
			if !yield(key, nil) {
				return
			}
		}
	}
}

// keySearch is a search for a reference at one end of a foreign key. The zero keySearch is none.
type keySearch struct {
	end       *LinkEnd
	reference tuple.Tuple
}

func (s keySearch) addTo(reads *rangeSet) {
	if s.end != nil {
		reads.AddPrefix(s.end.Name, s.end.index(), len(s.end.Columns), s.reference)
	}
}

// belongsToTwin reports whether a child is spelt as another parent is than the one with the sought key. Dolt, and
// earlier releases, let both spellings into a unique key, and gave each its own children.
func (f *finder) belongsToTwin(ctx *sql.Context, child layout.Row, sought tuple.Tuple) (bool, error) {
	if f.parents == nil {
		return false, nil
	}
	spelt := f.end.spelling(child)
	if f.end.order().Compare(spelt, sought) == 0 {
		return false, nil
	}
	twin, err := f.parents.find(ctx, f.parents.end.position, spelt)
	if err != nil || !twin.Exists() {
		return false, err
	}
	if isLeftover, err := f.parents.isLeftover(ctx, f.parents.end.rowKey(twin.Key)); isLeftover || err != nil {
		return false, cmp.Or(err, DanglingEntryError(f.parents.end.Name, f.parents.end.index()))
	}
	isItself, err := f.parents.wasRespelt(ctx, twin, sought)
	return !isItself, err
}

// wasRespelt reports whether an entry is that of the row which an update has just taken from the sought key. The
// actions of an update run after it, when the parent already has its new spelling.
func (f *finder) wasRespelt(ctx *sql.Context, entry layout.Row, sought tuple.Tuple) (_ bool, err error) {
	if f.updatedFrom == nil || !slices.Equal(f.end.rowKey(entry.Key), f.updatedKey) {
		return false, nil
	}
	fields := make([][]byte, len(f.end.Columns))
	for i, column := range f.end.Columns {
		if f.updatedFrom[column] == nil {
			return false, nil
		}
		if fields[i], err = f.end.column(i).Codec.Append(ctx, nil, nil, f.updatedFrom[column]); err != nil {
			return false, err
		}
	}
	return f.end.order().Compare(tuple.Append(nil, fields...), sought) == 0, nil
}

// rows lists the rows that have a key, in any spelling. The table may change between two of them.
func (f *finder) rows(ctx *sql.Context, sought tuple.Tuple) iter.Seq2[sql.Row, error] {
	reference := f.end.referenceOf(sought)
	f.Cascade.lastSearch = keySearch{&f.end, reference}
	if root := f.Table.Root; root.ReadMode() >= SerializableReads {
		f.Cascade.lastSearch.addTo(&root.Protection.rangeSet)
	}
	return func(yield func(sql.Row, error) bool) {
		for key, err := range f.candidates(ctx, reference) {
			var row layout.Row
			if err = cmp.Or(err, ctx.Err()); err == nil {
				row, err = f.find(ctx, 0, key)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if present := f.end.Reference(row); present == nil || f.end.order().Compare(present, reference) != 0 {
				continue
			}
			if others, err := f.belongsToTwin(ctx, row, sought); err != nil {
				yield(nil, err)
				return
			} else if others {
				continue
			}
			copies := uint64(1)
			if f.end.Table.Layout.Keyless {
				copies = tuple.Copies(row.Value)
			}
			values, err := f.decode(ctx, row)
			for range copies {
				if !yield(values, err) {
					return
				}
			}
		}
		if f.findsChildren { // The parent gives up its key because there are no others. A later one need not be an orphan.
			keySearch{&f.end, reference}.addTo(&f.Table.Root.Protection.rangeSet)
		}
	}
}

func (f *finder) decode(ctx *sql.Context, row layout.Row) (sql.Row, error) {
	if !f.readsRows {
		return nil, nil
	}
	if f.coder == nil {
		f.coder = coding.NewCoder(f.end.Table.Layout, f.end.Name, &f.Table.Root.Storage)
	}
	return f.coder.Decode(ctx, row)
}

// IndexedAccess implements sql.IndexAddressable.
func (f *finder) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable {
	return &found{finder: f}
}

// found is one search of a finder, as the table, and then the rows, that the engine expects.
type found struct {
	sql.Table
	finder *finder
	sought tuple.Tuple
	next   func() (sql.Row, error, bool)
	stop   func()
}

func (s *found) LookupPartitions(ctx *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	if s.finder.enforcer == nil {
		return sql.PartitionsToPartitionIter(), nil
	}
	point := lookup.Ranges.(sql.MySQLRangeCollection)[0]
	fields := make([][]byte, len(point))
	for i, column := range point {
		value := sql.GetMySQLRangeCutKey(column.LowerBound)
		field, err := s.finder.end.column(i).Codec.Append(ctx, nil, nil, value)
		if err != nil {
			return nil, err
		}
		fields[i] = field
	}
	s.sought = tuple.Append(nil, fields...)
	return &partition{}, nil
}

func (s *found) PartitionRows(ctx *sql.Context, _ sql.Partition) (sql.RowIter, error) {
	if s.finder.readsRows {
		if err := s.finder.Cascade.levels.descend(ctx, s.finder, s.sought); err != nil {
			return nil, err
		}
		s.next, s.stop = iter.Pull2(s.finder.rows(ctx, s.sought))
		return s, nil
	}
	for row, err := range s.finder.rows(ctx, s.sought) {
		return sql.RowsToRowIter(row), err
	}
	return sql.RowsToRowIter(), nil
}

func (s *found) Next(*sql.Context) (sql.Row, error) {
	row, err, more := s.next()
	if !more {
		return nil, io.EOF
	}
	return row, err
}

func (s *found) Close(*sql.Context) error {
	s.stop()
	s.finder.Cascade.levels.ascend()
	return nil
}

// anyIndex stands for the index of a finder, of which the engine needs to know nothing.
type anyIndex struct{ sql.Index }

func (anyIndex) CanSupport(*sql.Context, ...sql.Range) bool                    { return true }
func (anyIndex) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType { return nil }
