package table

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/boxes"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Cache holds decoded roots, tables and schemas by address. One serves a whole node; it is safe for concurrent use.
// Nothing in it refers to a store, so it pins no view and no stage.
type Cache struct {
	nodes       *tree.Cache
	roots       *addrcache.Cache[*RootValue]
	tables      *addrcache.Cache[*Contents]
	layouts     *addrcache.Cache[*layout.Layout]
	foreignKeys *addrcache.Cache[[]serial.ForeignKey]
	// located has the address of a table, or zero, by Name.in.
	located *addrcache.Cache[chunk.Addr]
	boxes   *boxes.Cache
}

// NewCache returns a cache of about maxBytes, tree nodes included, which it takes only as it fills.
func NewCache(maxBytes int64) *Cache {
	const overhead, locatedBytes = 400, 80
	nodes := tree.NewCache(maxBytes * 10 / 16)
	return &Cache{
		nodes: nodes,
		roots: addrcache.New(maxBytes/32, 512,
			func(r *RootValue) int { return overhead + len(r.tables.Bytes()) }),
		tables: addrcache.NewSharing(maxBytes*3/16, 2<<10, (*Contents).weight,
			func(c *Contents) *layout.Layout { return c.Layout }, WeightOf),
		layouts: addrcache.New(maxBytes/32, 4<<10, WeightOf),
		foreignKeys: addrcache.New(maxBytes/128, 4<<10,
			func(keys []serial.ForeignKey) int { return overhead * len(keys) }),
		located: addrcache.New(maxBytes*2/16, locatedBytes, func(chunk.Addr) int { return locatedBytes }),
		boxes:   boxes.NewCache(maxBytes/10, nodes),
	}
}

// weight is about the memory that a stored table keeps alive, beside its layout.
func (c *Contents) weight() int {
	const tableBytes, indexBytes = 640, 192
	return tableBytes + indexBytes*len(c.Maps) + c.storedSize*5/4
}

// WeightOf is about the memory that a layout takes.
func WeightOf(l *layout.Layout) int { return 8 * len(l.Bytes) }

// Nodes is the part that keeps tree nodes, for others that read trees.
func (c *Cache) Nodes() *tree.Cache { return c.nodes }

// Boxes is the part that speeds up searches by place.
func (c *Cache) Boxes() *boxes.Cache { return c.boxes }

// Holds reports whether something that was decoded from a chunk is kept.
func (c *Cache) Holds(addr chunk.Addr) bool {
	return c.nodes.Holds(addr) || c.roots.Has(addr) || c.tables.Has(addr) || c.layouts.Has(addr)
}

// RootValue is a commit.Root without its store.
type RootValue struct {
	Addr        chunk.Addr
	tables      *tree.Node
	ForeignKeys chunk.Addr
	Collation   uint16
}

// RootValue loads one. The zero address gives that of an empty database.
func (c *Cache) RootValue(ctx context.Context, source tree.Source, addr chunk.Addr) (*RootValue, error) {
	if addr.IsZero() {
		return &RootValue{tables: source.Empty(tree.Addresses()).Root, Collation: serial.DefaultCollation}, nil
	}
	return c.roots.Load(addr, func() (*RootValue, error) {
		root, err := commit.LoadRoot(ctx, source, addr)
		if err != nil {
			return nil, err
		}
		return &RootValue{Addr: addr, tables: root.Tables.Root, ForeignKeys: root.ForeignKeys,
			Collation: root.Collation}, nil
	})
}

func (c *Cache) layout(ctx context.Context, source tree.Source, addr chunk.Addr) (*layout.Layout, error) {
	return c.layouts.Load(addr, func() (*layout.Layout, error) {
		data, err := source.Chunks.Get(ctx, addr)
		if err != nil {
			return nil, err
		}
		return layout.ParseStored(data)
	})
}

func (c *Cache) foreignKeysAt(ctx context.Context, source tree.Source, addr chunk.Addr) ([]serial.ForeignKey, error) {
	return c.foreignKeys.Load(addr, func() ([]serial.ForeignKey, error) {
		data, err := source.Chunks.Get(ctx, addr)
		if err != nil {
			return nil, err
		}
		return serial.DecodeForeignKeys(data)
	})
}

func (c *Cache) table(ctx context.Context, source tree.Source, name string, addr chunk.Addr) (*Contents, error) {
	if table, found := c.tables.Get(addr); found {
		return table, nil
	}
	if source.Scratch != nil && c.tables.Wants(addr) {
		source = source.Lasting()
	}
	table, err := c.loadTable(ctx, source, addr)
	if err != nil {
		return nil, fmt.Errorf("cannot read table %s: %w", name, err)
	}
	if source.Scratch == nil {
		c.tables.Set(addr, table)
	}
	return table, nil
}

func (c *Cache) loadTable(ctx context.Context, source tree.Source, addr chunk.Addr) (*Contents, error) {
	data, err := source.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	message, err := serial.DecodeTable(data)
	if err != nil {
		return nil, err
	}
	l, err := c.layout(ctx, source, message.Schema)
	if err != nil {
		return nil, err
	}
	rows, err := source.Embedded(l.Primary.TreeLayout(nil), message.Rows)
	if err != nil {
		return nil, err
	}
	table := &Contents{
		Addr: addr, storedSize: len(data), storedSchema: message.Schema, Artifacts: message.Artifacts,
		Layout: l, Count: rows.Count(), AutoIncrement: max(message.AutoIncrement, 1),
		Maps: append(make([]edits.Map, 0, 1+len(l.Indexes)), edits.FromRoot(rows.Root)),
	}
	indexes, err := source.Embedded(tree.Addresses(), message.Indexes)
	if err != nil {
		return nil, err
	}
	for _, index := range l.Indexes {
		root, err := indexes.Addr(ctx, index.Name)
		if err != nil {
			return nil, err
		}
		if root.IsZero() && index.Searchable {
			return nil, fmt.Errorf("%w: index %s has no data", serial.ErrMalformed, index.Name)
		}
		table.Maps = append(table.Maps, edits.FromAddr(root, agreementOf(l, index, rows.Root)))
	}
	table.heed(message.Seal)
	return table, table.noteMiscountedIndexes(ctx, source)
}
