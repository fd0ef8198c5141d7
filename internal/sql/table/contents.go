package table

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// contents is one version of a table. It is immutable once others can see it: a change makes a copy.
type contents struct {
	// addr is the DTBL message that holds exactly this, or zero.
	addr         chunk.Addr
	storedSize   int
	storedSchema chunk.Addr
	storedSeal   serial.Seal
	artifacts    chunk.Addr

	layout *layout.Layout
	// maps has the rows, and then an entry for each of the layout's indexes.
	maps []edits.Map
	// count is the number of entries among the rows, pending ones included.
	count uint64
	// autoIncrement is above every value that the column has had.
	autoIncrement uint64
}

func emptyContents(l *layout.Layout) *contents {
	return &contents{layout: l, maps: make([]edits.Map, 1+len(l.Indexes)), autoIncrement: 1}
}

// index describes maps[i].
func (c *contents) index(i int) *layout.Index {
	if i == 0 {
		return c.layout.Primary
	}
	return c.layout.Indexes[i-1]
}

// indexNamed returns a position in maps, or -1.
func (c *contents) indexNamed(name string) int {
	for i := range c.maps {
		if c.index(i).Name == name {
			return i
		}
	}
	return -1
}

func (c *contents) copy() *contents {
	next := *c
	next.addr, next.maps = chunk.Addr{}, slices.Clone(c.maps)
	return &next
}

func (c *contents) pending() (size int) {
	for _, m := range c.maps {
		size += m.Pending()
	}
	return size
}

// store writes the table, and returns it with its address.
func (c *contents) store(ctx context.Context, storage *edits.Storage) (*contents, error) {
	if !c.addr.IsZero() {
		return c, nil
	}
	c, err := c.settle(ctx, storage)
	if err != nil {
		return nil, err
	}
	c = c.copy()
	if c.storedSchema != c.layout.Addr {
		if c.storedSchema, err = storage.Out.Put(ctx, c.layout.Bytes); err != nil {
			return nil, err
		}
	}
	rows, err := c.maps[0].Tree(ctx, storage, c.layout.Primary)
	if err != nil {
		return nil, err
	}
	roots := make(map[string]chunk.Addr, len(c.layout.Indexes))
	for i, index := range c.layout.Indexes {
		if roots[index.Name], err = c.maps[1+i].Store(ctx, storage, index); err != nil {
			return nil, err
		}
		var audit edits.Audit
		if c.maps[1+i].AwaitsAudit() { // or else it agreed with the rows, and our writes keep it so
			audit = agreementOf(c.layout, index, rows.Root)
		}
		c.maps[1+i] = c.maps[1+i].StoredAt(roots[index.Name], audit)
	}
	indexes, err := storage.Source.Empty(tree.Addresses()).SetAddrs(ctx, storage.Out, roots)
	if err != nil {
		return nil, err
	}
	c.storedSeal = c.seal()
	message := serial.Table{
		Schema: c.layout.Addr, Rows: rows.Root.Bytes(), Indexes: indexes.Root.Bytes(), Artifacts: c.artifacts,
		Seal: c.storedSeal,
	}
	if c.autoIncrement > 1 {
		message.AutoIncrement = c.autoIncrement
	}
	data := message.Encode()
	c.storedSize = len(data)
	c.addr, err = storage.Out.Put(ctx, data)
	return c, err
}
