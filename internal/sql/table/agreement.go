package table

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// agreement compares a stored index with the rows that it was stored with: see layout.Layout.MayDisagree.
// The hashes of its entries must add up to those of the entries that the rows call for.
type agreement struct {
	layout *layout.Layout
	index  *layout.Index
	rows   *tree.Node
	passed atomic.Bool
}

// agreementOf returns nil for an index that is beyond doubt.
func agreementOf(l *layout.Layout, index *layout.Index, rows *tree.Node) edits.Audit {
	if !l.MayDisagree(index) {
		return nil
	}
	return &agreement{layout: l, index: index, rows: rows}
}

func (a *agreement) Passed() bool { return a.passed.Load() }

func (a *agreement) Run(ctx context.Context, storage *edits.Storage, entries tree.Tree) error {
	rows := tree.Tree{Source: storage.Source, Layout: a.layout.Primary.TreeLayout(storage), Root: a.rows}
	h := newEntryHasher(ctx, a.layout, a.index, storage)
	h.skipsNulls = entries.Count() < rows.Count() && a.layout.MayBeShort(a.index)
	if entries.Count() != rows.Count() && !h.skipsNulls {
		return a.refusal(fmt.Sprintf("%d entries for %d rows", entries.Count(), rows.Count()))
	}
	wanted, err := rows.Sum(ctx, tree.Measure{ID: a.measureID("rows", h), Of: h.ofRow})
	if err != nil {
		return err
	}
	found, err := entries.Sum(ctx, tree.Measure{ID: a.measureID("entries", h), Of: h.ofEntry})
	if err != nil {
		return err
	} else if found != wanted {
		return a.refusal("entries that are not those of the rows")
	}
	a.passed.Store(true)
	return nil
}

func (a *agreement) measureID(side string, h *entryHasher) chunk.Addr {
	if h.skipsNulls {
		side += " without nulls"
	}
	return serial.Format{}.Hash(fmt.Appendln(nil, a.layout.Addr, side, a.index.Name))
}

func (a *agreement) refusal(fault string) error {
	return fmt.Errorf("%w: %s has %s, as Dolt 2.7.8 or later, or an earlier RelayChain, can leave an index; "+
		"drop it and make it again", serial.ErrUnsupported, a.layout.DescribeIndex(a.index), fault)
}

// entryHasher gives a row and its entry in an index the same bytes to hash.
type entryHasher struct {
	// ctx has no client's session, since all of them share the sums.
	ctx   *sql.Context
	coder *coding.Coder
	index *layout.Index
	// computed is empty unless the index is searched. Dolt may compute the virtual columns of another differently.
	computed []int
	// skipsNulls leaves out the keys that a short index may lack.
	skipsNulls bool

	// Scratch space.
	values sql.Row
	key    tuple.Tuple
	hashed []byte
}

func newEntryHasher(ctx context.Context, l *layout.Layout, index *layout.Index, blobs layout.Blobs) *entryHasher {
	h := &entryHasher{
		ctx: coding.ContextForKeys(ctx, l), coder: coding.NewCoder(l, index.Name, blobs), index: index,
		values: make(sql.Row, len(l.Columns)),
	}
	if index.Searchable {
		h.computed = l.VirtualInputs(index)
	}
	return h
}

func (h *entryHasher) ofRow(stored tree.Entry) (_ []byte, err error) {
	row := layout.Row{Key: stored.Key, Value: stored.Value}
	if err := row.Check(); err != nil {
		return nil, err
	}
	if len(h.computed) > 0 {
		if h.values, err = h.coder.DecodeForKeys(h.ctx, row, h.computed); err != nil {
			// Only Dolt can have written such a row. A read of its value fails, so no search goes wrong by it.
			if key, doltErr := h.coder.KeyByDolt(h.ctx, h.index, row); doltErr == nil {
				return h.ofKey(key)
			}
			return nil, err
		}
	}
	if h.key, err = h.coder.EncodeIndexKey(h.ctx, h.index, row, h.values, h.key); err != nil {
		return nil, err
	}
	return h.ofKey(h.key)
}

func (h *entryHasher) ofEntry(stored tree.Entry) ([]byte, error) {
	if err := tuple.Tuple(stored.Key).Check(); err != nil {
		return nil, err
	}
	return h.ofKey(stored.Key)
}

// ofKey goes by the spelling of a text, which a read may take from the index, and by the value of any other field.
func (h *entryHasher) ofKey(key tuple.Tuple) ([]byte, error) {
	if h.skipsNulls && h.index.HasNull(key) {
		return nil, nil
	}
	h.hashed = h.hashed[:0]
	for i := range h.index.Fields {
		part := &h.index.Fields[i]
		field, err := part.Inline(h.ctx, h.coder.Blobs, key.Field(i))
		switch {
		case err != nil:
			return nil, err
		case h.mayBeComputedOtherwise(part, field):
		case h.index.Order[i].Collation != nil:
			h.hashed = append(h.hashed, field...)
		default:
			h.hashed = h.index.Order[i].AppendSortKey(h.hashed, field)
		}
		h.hashed = binary.BigEndian.AppendUint32(h.hashed, uint32(len(h.hashed))) // keeps the fields apart
	}
	return h.hashed, nil
}

// mayBeComputedOtherwise is true only of values that no search looks for in the index.
func (h *entryHasher) mayBeComputedOtherwise(part *layout.KeyField, field []byte) bool {
	return part.Column >= 0 && h.coder.Layout.Columns[part.Column].Virtual &&
		(!h.index.Searchable || h.index.HasJSONText && coding.OddNumber.Match(bytes.TrimSuffix(field, []byte{0})))
}
