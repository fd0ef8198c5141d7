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

// Contents is one version of a table. It is immutable once others can see it: a change makes a copy.
type Contents struct {
	// Addr is the DTBL message that holds exactly this, or zero.
	Addr         chunk.Addr
	storedSize   int
	storedSchema chunk.Addr
	storedSeal   serial.Seal
	Artifacts    chunk.Addr

	Layout *layout.Layout
	// Maps has the rows, and then an entry for each of the layout's indexes.
	Maps []edits.Map
	// Count is the number of entries among the rows, pending ones included.
	Count uint64
	// AutoIncrement is above every value that the column has had.
	AutoIncrement uint64
}

// EmptyContents gives a table without rows.
func EmptyContents(l *layout.Layout) *Contents {
	return &Contents{Layout: l, Maps: make([]edits.Map, 1+len(l.Indexes)), AutoIncrement: 1}
}

// Index describes maps[i].
func (c *Contents) Index(i int) *layout.Index {
	if i == 0 {
		return c.Layout.Primary
	}
	return c.Layout.Indexes[i-1]
}

// IndexNamed returns a position in maps, or -1.
func (c *Contents) IndexNamed(name string) int {
	for i := range c.Maps {
		if c.Index(i).Name == name {
			return i
		}
	}
	return -1
}

// Copy gives a version that may be changed, and has no address.
func (c *Contents) Copy() *Contents {
	next := *c
	next.Addr, next.Maps = chunk.Addr{}, slices.Clone(c.Maps)
	return &next
}

// Pending is the size of the edits that are in no tree yet.
func (c *Contents) Pending() (size int) {
	for _, m := range c.Maps {
		size += m.Pending()
	}
	return size
}

// store writes the table, and returns it with its address.
func (c *Contents) store(ctx context.Context, storage *edits.Storage) (*Contents, error) {
	if !c.Addr.IsZero() {
		return c, nil
	}
	c, err := c.Settle(ctx, storage)
	if err != nil {
		return nil, err
	}
	c = c.Copy()
	if c.storedSchema != c.Layout.Addr {
		if c.storedSchema, err = storage.Out.Put(ctx, c.Layout.Bytes); err != nil {
			return nil, err
		}
	}
	rows, err := c.Maps[0].Tree(ctx, storage, c.Layout.Primary)
	if err != nil {
		return nil, err
	}
	c.Maps[0] = c.Maps[0].StoredIn(rows.Root)
	roots := make(map[string]chunk.Addr, len(c.Layout.Indexes))
	for i, index := range c.Layout.Indexes {
		if roots[index.Name], err = c.Maps[1+i].Store(ctx, storage, index); err != nil {
			return nil, err
		}
		var audit edits.Audit
		if c.Maps[1+i].AwaitsAudit() { // or else it agreed with the rows, and our writes keep it so
			audit = agreementOf(c.Layout, index, rows.Root)
		}
		c.Maps[1+i] = c.Maps[1+i].StoredAt(roots[index.Name], audit)
	}
	indexes, err := storage.Source.Empty(tree.Addresses()).SetAddrs(ctx, storage.Out, roots)
	if err != nil {
		return nil, err
	}
	if err := c.noteMiscountedIndexes(ctx, storage.Source); err != nil {
		return nil, err
	}
	c.storedSeal = c.seal()
	message := serial.Table{
		Schema: c.Layout.Addr, Rows: rows.Root.Bytes(), Indexes: indexes.Root.Bytes(), Artifacts: c.Artifacts,
		Seal: c.storedSeal,
	}
	if c.AutoIncrement > 1 {
		message.AutoIncrement = c.AutoIncrement
	}
	data := message.Encode()
	c.storedSize = len(data)
	c.Addr, err = storage.Out.Put(ctx, data)
	return c, err
}

// SameContents goes by addresses, and ignores seals. Either may be nil.
func SameContents(a, b *Contents) bool {
	return a == b || a != nil && b != nil && !a.Addr.IsZero() && !b.Addr.IsZero() && (a.Addr == b.Addr || differOnlyInSeal(a, b))
}

// Differ compares the rows of two versions of a table.
func (r *Root) Differ(ctx context.Context, from, to *Contents) (*tree.Differ, error) {
	before, err := from.Maps[0].Tree(ctx, &r.Storage, from.Layout.Primary)
	if err != nil {
		return nil, err
	}
	after, err := to.Maps[0].Tree(ctx, &r.Storage, to.Layout.Primary)
	if err != nil {
		return nil, err
	}
	return tree.NewDiffer(ctx, before, after)
}
