package serial

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// DefaultCollation is MySQL's number for utf8mb4_0900_bin.
const DefaultCollation = 309

const conflictsSlots = 4

// RootValue is a RTVL message: the whole content of a commit.
type RootValue struct {
	// Tables is the root node of the map from table names to DTBL messages.
	Tables []byte
	// ForeignKeys is the address of a DFKC message, or zero.
	ForeignKeys chunk.Addr
	Collation   uint16
}

// DecodeRootValue reads a RTVL message, and refuses one of a newer feature version.
func DecodeRootValue(data []byte) (RootValue, error) {
	var r reader
	o := r.openAs(KindRootValue, data)
	r.featureVersion(o)
	v := RootValue{Tables: r.bytes(o, 1), ForeignKeys: r.addr(o, 2), Collation: r.uint16(o, 3)}
	if len(r.vector(o, 4, 4)) > 0 && r.err == nil {
		r.err = fmt.Errorf("%w: the database has Doltgres schemas", ErrUnsupported)
	}
	return v, r.err
}

func (r *reader) featureVersion(rootValue object) {
	if version := int64(r.uint64(rootValue, 0)); version > FeatureVersion && r.err == nil {
		r.err = fmt.Errorf("%w: the database has Dolt feature version %d, and this release reads up to %d",
			ErrUnsupported, version, FeatureVersion)
	}
}

// Encode writes a RTVL message of the current feature version.
func (v *RootValue) Encode() []byte {
	b := newBuilder(128 + len(v.Tables))
	tables, foreignKeys := b.CreateByteVector(v.Tables), b.addr(v.ForeignKeys)
	b.StartObject(KindRootValue.slots())
	b.PrependInt64Slot(0, FeatureVersion, 0)
	b.PrependUint16Slot(3, v.Collation, 0)
	b.set(1, tables)
	b.set(2, foreignKeys)
	return b.finish(KindRootValue)
}

// Table is a DTBL message.
type Table struct {
	Schema chunk.Addr
	// Rows is the root node of the rows.
	Rows []byte
	// Indexes is the root node of the map from index names to their roots. It is an empty node if there are none.
	Indexes []byte
	// AutoIncrement is the next value.
	AutoIncrement uint64
	// Artifacts is the root of a merge's conflicts and violations, or zero.
	Artifacts chunk.Addr
	Seal      Seal

	LegacyConflicts  [conflictsSlots]chunk.Addr
	LegacyViolations chunk.Addr
}

// DecodeTable reads a DTBL message.
func DecodeTable(data []byte) (Table, error) {
	var r reader
	o := r.openAs(KindTable, data)
	t := Table{
		Schema: r.addr(o, 0), Rows: r.bytes(o, 1), Indexes: r.bytes(o, 2), AutoIncrement: r.uint64(o, 3),
		LegacyViolations: r.addr(o, 5), Artifacts: r.addr(o, 6),
	}
	conflicts := r.object(o, 4, conflictsSlots)
	for slot := range t.LegacyConflicts {
		t.LegacyConflicts[slot] = r.addr(conflicts, slot)
	}
	t.Seal = r.seal(o, 0, &t)
	return t, r.err
}

// Encode writes a DTBL message.
func (t *Table) Encode() []byte {
	b := newBuilder(384 + len(t.Rows) + len(t.Indexes))
	if t.Seal != 0 {
		b.trailer(t.Seal.encodeFor(t))
	}
	schema, rows, indexes := b.addr(t.Schema), b.CreateByteVector(t.Rows), b.CreateByteVector(t.Indexes)
	var conflictAddrs [conflictsSlots]offset
	for slot, addr := range t.LegacyConflicts {
		conflictAddrs[slot] = b.addr(addr)
	}
	b.StartObject(conflictsSlots)
	for slot, addr := range conflictAddrs {
		b.set(slot, addr)
	}
	conflicts := b.EndObject()
	violations, artifacts := b.addr(t.LegacyViolations), b.addr(t.Artifacts)
	b.StartObject(KindTable.slots())
	b.set(0, schema)
	b.set(1, rows)
	b.set(2, indexes)
	b.PrependUint64Slot(3, t.AutoIncrement, 0)
	b.set(4, conflicts)
	b.set(5, violations)
	b.set(6, artifacts)
	return b.finish(KindTable)
}
