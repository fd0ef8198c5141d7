package undo

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// comparison finds the edits between two root values. It decodes no value, and so does not know the order of the rows.
type comparison struct {
	source tree.Source
	// maxLeaves, unless it is zero, bounds the changed leaves that are read of each table.
	maxLeaves int
	// begin says what to do with the edits of a table, or gives nil to pass over it.
	begin func(name string, s *shape) *visitor
}

type visitor struct {
	matters func(key string) bool
	found   func(edit)
	// skips is told when maxLeaves leaves some out.
	skips func()
	// wantsNulls makes an edit of each field of a new row. Under another form of the key, every row is new.
	wantsNulls bool
}

// version is a table in one root value, or nothing.
type version struct {
	name  string
	table serial.Table
	shape *shape
}

func (c comparison) roots(ctx context.Context, from, to chunk.Addr) error {
	before, beforeErr := commit.LoadRoot(ctx, c.source, from)
	after, afterErr := commit.LoadRoot(ctx, c.source, to)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return err
	}
	if before.ForeignKeys != after.ForeignKeys {
		if v := c.begin("", &shape{}); v != nil {
			v.found(edit{kind: addsDefinition, value: string(after.ForeignKeys[:])})
		}
	}
	var pairs [][2]version
	for d, err := range tree.Diff(ctx, before.Tables, after.Tables) {
		if err != nil {
			return err
		}
		was, wasErr := c.load(ctx, d.From)
		is, isErr := c.load(ctx, d.To)
		if err := cmp.Or(wasErr, isErr); err != nil {
			return err
		}
		pairs = append(pairs, [2]version{was, is})
	}
	for _, pair := range pairs {
		isRenamed := func(other [2]version) bool { return other[1].name == "" && other[0].shape.sharesTag(pair[1].shape) }
		if pair[0].name == "" {
			if at := slices.IndexFunc(pairs, isRenamed); at >= 0 {
				pair[0] = pairs[at][0]
			}
		}
		if err := c.table(ctx, pair[0], pair[1]); err != nil {
			return err
		}
	}
	return nil
}

func (c comparison) load(ctx context.Context, entry tree.Entry) (version, error) {
	v := version{name: string(entry.Key), shape: &shape{}}
	if entry.Key == nil {
		return v, nil
	}
	data, err := c.source.Chunks.Get(ctx, chunk.Addr(entry.Value))
	if err != nil || serial.KindOf(data) != serial.KindTable {
		return v, err
	}
	if v.table, err = serial.DecodeTable(data); err == nil {
		v.shape, err = loadShape(ctx, c.source.Chunks, v.table.Schema)
	}
	return v, err
}

func (c comparison) table(ctx context.Context, was, is version) error {
	if is.name == "" {
		if v := c.begin(was.name, was.shape); v != nil {
			v.found(edit{kind: dropsDefinition})
		}
		return nil
	}
	v := c.begin(is.name, is.shape)
	if v == nil {
		return nil
	}
	for part := range was.shape.parts {
		if !is.shape.parts[part] {
			v.found(edit{kind: dropsDefinition, value: part})
		}
	}
	for part := range is.shape.parts {
		if !was.shape.parts[part] {
			v.found(edit{kind: addsDefinition, value: part})
		}
	}
	keepsSchema := was.table.Schema == is.table.Schema
	if !keepsSchema {
		v.found(edit{kind: addsDefinition, value: string(is.table.Schema[:])})
	}
	rows, err := c.changedRows(ctx, [2]serial.Table{was.table, is.table}, v)
	sources := is.shape.sourcesIn(was.shape)
	for key, values := range rows {
		switch before, after := values[0], values[1]; {
		case after == nil:
			v.found(edit{kind: removesRow, key: key})
		default:
			added := edit{kind: addsRow, key: key}
			for i, source := range sources {
				var old []byte
				if source >= 0 {
					old = before.Field(source)
				}
				isSet := !bytes.Equal(old, after.Field(i)) || before == nil && v.wantsNulls
				if isSet && (before != nil || !is.shape.fields[i].isCount) {
					v.found(edit{kind: setsField, key: key, field: i, value: string(after.Field(i)), keepsSchema: keepsSchema})
					added.value = "with fields"
				}
			}
			if before == nil {
				v.found(added)
			}
		}
	}
	return err
}

// changedRows has, by key, both values of the rows in the leaves that two tables do not share.
func (c comparison) changedRows(ctx context.Context, tables [2]serial.Table, v *visitor) (map[string][2]tuple.Tuple, error) {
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
			if key := string(entry.Key); v.matters(key) {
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
		for side, addrs := range c.unshared(below[level], v) {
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

func (c comparison) unshared(sides [2][]chunk.Addr, v *visitor) [2][]chunk.Addr {
	counts := map[chunk.Addr]int{}
	for _, addr := range slices.Concat(sides[:]...) {
		counts[addr]++
	}
	for side, addrs := range sides {
		sides[side] = slices.DeleteFunc(addrs, func(addr chunk.Addr) bool { return counts[addr] > 1 })
		if c.maxLeaves > 0 && len(sides[side]) > c.maxLeaves {
			sides[side] = sides[side][:c.maxLeaves]
			v.skips()
		}
	}
	return sides
}
