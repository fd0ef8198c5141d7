package undo

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A squash, a cherry-pick or a rewritten commit does not name the commits that it copies, here or in Dolt. It shows by
// repeating their edits. One is enough to tell, so only the beginning of a big commit is remembered.
const (
	sampledLeaves = 8
	maxEdits      = 1 << 21
)

// place is a row, or without a key its table's definition, or without a table the foreign keys.
type place struct{ table, key string }

// edit is a new value of one field at a place.
type edit struct {
	place
	field int
	value string
}

// The fields of an edit that has no value.
const (
	removed = -1 - iota
	addedEmpty
)

// edits has the hashes of those that the user has made, and of their places and tables.
type edits struct {
	seed   maphash.Seed
	hashes map[uint64]bool
}

func newEdits() edits { return edits{seed: maphash.MakeSeed(), hashes: map[uint64]bool{}} }

// learn adds the edits between two root values.
func (known edits) learn(ctx context.Context, source tree.Source, from, to chunk.Addr) error {
	c := comparison{source: source, maxLeaves: sampledLeaves, matters: func(place) bool { return len(known.hashes) < maxEdits }}
	c.found = func(e edit) {
		known.hashes[maphash.Comparable(known.seed, e)] = true
		known.hashes[maphash.Comparable(known.seed, e.place)] = true
		known.hashes[maphash.Comparable(known.seed, place{table: e.table})] = true
	}
	return c.roots(ctx, from, to)
}

// recurIn reports whether one of them is among the edits between two root values.
func (known edits) recurIn(ctx context.Context, source tree.Source, from, to chunk.Addr) (recurs bool, _ error) {
	c := comparison{source: source}
	c.matters = func(p place) bool { return !recurs && known.hashes[maphash.Comparable(known.seed, p)] }
	c.found = func(e edit) { recurs = recurs || known.hashes[maphash.Comparable(known.seed, e)] }
	err := c.roots(ctx, from, to)
	return recurs, err
}

// comparison finds the edits at the places that matter. It reads no schema, and so does not know the order of the rows.
type comparison struct {
	source tree.Source
	// maxLeaves, unless it is zero, bounds the changed leaves that are read of each table.
	maxLeaves int
	matters   func(place) bool
	found     func(edit)
}

func (c comparison) roots(ctx context.Context, from, to chunk.Addr) error {
	before, err := commit.LoadRoot(ctx, c.source, from)
	if err != nil {
		return err
	}
	after, err := commit.LoadRoot(ctx, c.source, to)
	if err != nil {
		return err
	}
	if before.ForeignKeys != after.ForeignKeys {
		c.found(edit{value: string(after.ForeignKeys[:])})
	}
	for d, err := range tree.Diff(ctx, before.Tables, after.Tables) {
		if err == nil && c.matters(place{table: string(d.Key())}) {
			err = c.table(ctx, d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c comparison) table(ctx context.Context, d tree.Difference) error {
	at := place{table: string(d.Key())}
	if d.To.Key == nil {
		c.found(edit{place: at, field: removed})
		return nil
	}
	var tables [2]serial.Table
	for side, entry := range [2]tree.Entry{d.From, d.To} {
		if entry.Key == nil {
			continue
		}
		data, err := c.source.Chunks.Get(ctx, chunk.Addr(entry.Value))
		if err != nil || serial.KindOf(data) != serial.KindTable {
			return err
		}
		if tables[side], err = serial.DecodeTable(data); err != nil {
			return err
		}
	}
	if tables[0].Schema != tables[1].Schema {
		c.found(edit{place: at, value: string(tables[1].Schema[:])})
	}
	rows, err := c.changedRows(ctx, at.table, tables)
	for key, values := range rows {
		c.row(place{at.table, key}, values[0], values[1])
	}
	return err
}

func (c comparison) row(at place, before, after tuple.Tuple) {
	switch {
	case after == nil:
		c.found(edit{place: at, field: removed})
	case before == nil && after.Count() == 0:
		c.found(edit{place: at, field: addedEmpty})
	default:
		for i := range max(before.Count(), after.Count()) {
			if !bytes.Equal(before.Field(i), after.Field(i)) {
				c.found(edit{at, i, string(after.Field(i))})
			}
		}
	}
}

// changedRows has, by key, both values of the rows in the leaves that two tables do not share.
func (c comparison) changedRows(ctx context.Context, name string, tables [2]serial.Table) (map[string][2]tuple.Tuple, error) {
	layout, rows := tree.Tuples(nil, nil), map[string][2]tuple.Tuple{}
	// below has the nodes that are still to be read, by level and side.
	below := map[int][2][]chunk.Addr{}
	read := func(side int, node tree.Tree) (err error) {
		if level := node.Root.Level(); level > 0 {
			children := below[level-1]
			children[side], err = serial.Format{}.Children(children[side], node.Root.Bytes())
			below[level-1] = children
			return err
		}
		for entry, err := range node.All(ctx) {
			if err != nil {
				return err
			}
			if key := string(entry.Key); c.matters(place{name, key}) {
				values := rows[key]
				values[side] = bytes.Clone(entry.Value)
				rows[key] = values
			}
		}
		return ctx.Err()
	}
	top := 0
	for side, table := range tables {
		root, err := c.source.Embedded(layout, table.Rows)
		if err == nil {
			top, err = max(top, root.Root.Level()), read(side, root)
		}
		if err != nil {
			return nil, err
		}
	}
	for level := top - 1; level >= 0; level-- {
		for side, addrs := range c.unshared(below[level]) {
			for _, addr := range addrs {
				node, err := c.source.Load(ctx, layout, addr)
				if err == nil {
					err = read(side, node)
				}
				if err != nil {
					return nil, err
				}
			}
		}
	}
	return rows, nil
}

func (c comparison) unshared(sides [2][]chunk.Addr) [2][]chunk.Addr {
	counts := map[chunk.Addr]int{}
	for _, addr := range slices.Concat(sides[:]...) {
		counts[addr]++
	}
	for side, addrs := range sides {
		sides[side] = slices.DeleteFunc(addrs, func(addr chunk.Addr) bool { return counts[addr] > 1 })
		if c.maxLeaves > 0 {
			sides[side] = sides[side][:min(len(sides[side]), c.maxLeaves)]
		}
	}
	return sides
}
