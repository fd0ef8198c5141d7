package table

import (
	"bytes"
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// ReadMode says whether what is read goes into the Footprint.
type ReadMode uint8

const (
	// SnapshotReads are left out, until the Root holds a lock.
	SnapshotReads ReadMode = iota
	// SerializableReads go in.
	SerializableReads
	// LockingReads go in, and count as locks.
	LockingReads
)

// maxRanges bounds a footprint. Past it neighbours are joined, which may cause a clash but cannot hide one.
const maxRanges = 16384

// protection gathers a Root's footprint. Like a lock, an entry outlasts a rollback to a savepoint.
type protection struct {
	ranges Footprint
	// count is the number of ranges, and kept what it was after they were last thinned.
	count, kept int
	// locked is set by a locking read, and by a write that leaves a row as it was. Neither leaves a mark that would
	// stop a rival with the same lock. So all later reads are protected, and the rival's effects are met there.
	locked  bool
	written map[string]*writtenKeys
}

func (p *protection) add(table, index string, keys KeyRange) {
	if p.ranges == nil {
		p.ranges = Footprint{}
	}
	if p.ranges[table] == nil {
		p.ranges[table] = map[string]KeyRanges{}
	}
	p.ranges[table][index] = append(p.ranges[table][index], keys)
	if p.count++; p.count > max(maxRanges, 2*p.kept) {
		p.thin()
	}
}

// thin makes room for as many ranges again, as far as it can: each index keeps at least one.
func (p *protection) thin() {
	p.replaceAll(KeyRanges.tidied)
	for p.kept = 0; p.count > maxRanges/2 && p.count != p.kept; {
		p.kept = p.count
		p.replaceAll(KeyRanges.halved)
	}
	p.kept = p.count
}

func (p *protection) replaceAll(replace func(KeyRanges) KeyRanges) {
	p.count = 0
	for _, indexes := range p.ranges {
		for name, ranges := range indexes {
			indexes[name] = replace(ranges)
			p.count += len(indexes[name])
		}
	}
}

func (p *protection) addTable(table string) { p.add(table, layout.PrimaryName, KeyRange{}) }

func (p *protection) lockRow(table string, primary *layout.Index, key tuple.Tuple) {
	p.locked = true
	if primary.HasLargeField {
		p.addTable(table)
		return
	}
	sortKey := primary.Order.AppendSortKey(nil, key)
	p.add(table, layout.PrimaryName, keysBetween(sortKey, sortKey))
}

// Footprint returns what has been gathered so far. It is valid until the Root is used again.
func (r *Root) Footprint() Footprint {
	r.protection.replaceAll(KeyRanges.tidied)
	return r.protection.ranges
}

// HoldsLocks reports whether the footprint must be checked even if nothing has changed.
func (r *Root) HoldsLocks() bool { return r.protection.locked }

// LockTable puts every row that a table has or may get into the footprint. The name must be spelled as it is stored.
func (r *Root) LockTable(name string) {
	r.protection.locked = true
	r.protection.addTable(name)
}

// Succeed takes over the footprint of the Root that this one replaces in a transaction.
func (r *Root) Succeed(old *Root) { r.protection = old.protection }

func (r *Root) readMode() ReadMode {
	if r.protection.locked {
		return LockingReads
	}
	if r.store.ReadMode == nil {
		return SnapshotReads
	}
	return *r.store.ReadMode
}

// protectRead notes the spans of a read that is about to start, whether or not it will reach their ends.
func (r *Root) protectRead(table string, index *layout.Index, spans []span) {
	mode := r.readMode()
	if mode == SnapshotReads {
		return
	}
	r.protection.locked = mode == LockingReads
	if index.HasPrefix || index.HasLargeField || index.Spatial { // their spans are not ranges of sort keys
		r.protection.addTable(table)
		return
	}
	for i := range spans {
		r.protection.add(table, index.Name, spans[i].keys())
	}
}

// keys gives a range that holds the span. It includes both ends.
func (s *span) keys() KeyRange {
	var low, high []byte
	for _, field := range s.fields[:s.contiguous] {
		if field.low.set {
			low = field.order.AppendSortKey(low, field.low.field)
		}
		if field.high.set {
			high = field.order.AppendSortKey(high, field.high.field)
		}
	}
	return keysBetween(low, high)
}

// writtenKeys is enough about a transaction's writes to a table to tell, for most, that they undo no earlier one.
type writtenKeys struct {
	highest tuple.Tuple
	// layout is the one that highest belongs to.
	layout  *layout.Layout
	removed bool
}

// protectWrite locks a row that a change leaves as the transaction found it. Any other shows in the transaction's
// edits, where a replay finds it. Both rows have the same key, and one may be the zero Row.
func (r *Root) protectWrite(ctx context.Context, name string, l *layout.Layout, before, after layout.Row) error {
	key := after.Key
	if !after.Exists() {
		key = before.Key
	}
	written := r.protection.written[name]
	if written == nil || written.layout.Addr != l.Addr {
		if r.protection.written == nil {
			r.protection.written = make(map[string]*writtenKeys)
		}
		written = &writtenKeys{layout: l}
		r.protection.written[name] = written
	}
	first := written.highest == nil || !l.Primary.HasLargeField && l.Primary.Order.Compare(key, written.highest) > 0
	if first {
		written.highest = append(written.highest[:0], key...)
	}
	written.removed = written.removed || !after.Exists()
	original := before
	if !first && (before.Exists() || written.removed) {
		base, err := r.getFrom(ctx, r.base, name)
		if err != nil || base == nil || base.layout.Addr != l.Addr { // then any other change of the table clashes
			return err
		}
		if original, err = base.maps[0].Find(ctx, &r.storage, l.Primary, key); err != nil {
			return err
		}
	}
	// Without a key, a removed copy is hidden among those that the transaction has added.
	hidden := l.Keyless && original.Exists() && copiesOf(original) < copiesOf(after) && copiesOf(after) < copiesOf(before)
	if sameRow(original, after) || hidden {
		r.protection.lockRow(name, l.Primary, key)
	}
	return nil
}

// protectReplace is protectWrite for a change that may give the row another key.
func (r *Root) protectReplace(ctx context.Context, name string, l *layout.Layout, before, after layout.Row) error {
	if !before.Exists() || !after.Exists() || bytes.Equal(before.Key, after.Key) {
		return r.protectWrite(ctx, name, l, before, after)
	}
	if err := r.protectWrite(ctx, name, l, before, layout.Row{}); err != nil {
		return err
	}
	return r.protectWrite(ctx, name, l, layout.Row{}, after)
}
