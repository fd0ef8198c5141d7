package table

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/dolt/tree"
)

// Name is a table's name, prepared for Reader.Open.
type Name struct {
	text string
	hash chunk.Addr
}

// NewName prepares a name. That takes about as long as opening the table.
func NewName(text string) *Name {
	hash := sha256.Sum256([]byte(text))
	return &Name{text, chunk.Addr(hash[:])}
}

func (n *Name) String() string { return n.text }

// in gives the table of this name in a commit an address of its own.
func (n *Name) in(commit chunk.Addr) chunk.Addr {
	subtle.XORBytes(commit[:], commit[:], n.hash[:])
	return commit
}

var fragmentName = NewName(fragmentTable)

// Commit is a commit to read from, without a Root.
type Commit struct {
	Cache  *Cache
	Chunks chunk.Getter
	Addr   chunk.Addr
}

// Reader runs one Query after another, in memory that it reuses: what it has read is valid until the next Reset.
type Reader struct {
	table    Table
	contents *contents
	// root stands in for the Root of a table that was opened without one. It has only its storage.
	root      Root
	selection selection
	scratch   tree.Scratch
}

// Reset ends a query.
func (r *Reader) Reset() { r.scratch.Reset() }

// Use turns r to the present version of a table.
func (r *Reader) Use(ctx *sql.Context, t *Table) (err error) {
	r.table = *t
	r.contents, err = t.current(ctx)
	return err
}

// Open turns r to the table with exactly this name, and reports whether it could.
func (r *Reader) Open(ctx context.Context, at Commit, name *Name) bool {
	addr, err := r.locate(ctx, at, name)
	if err != nil || addr.IsZero() {
		return false
	}
	r.root.storage.Source = r.source(at)
	if r.contents, err = at.Cache.table(ctx, r.root.storage.Source, name.text, addr); err != nil {
		return false
	}
	r.table = Table{root: &r.root, name: name.text, layout: r.contents.layout}
	return true
}

// MayHaveViews is false for a commit that surely has none.
func (r *Reader) MayHaveViews(ctx context.Context, at Commit) bool {
	addr, err := r.locate(ctx, at, fragmentName)
	return err != nil || !addr.IsZero()
}

func (r *Reader) source(at Commit) tree.Source {
	return tree.Source{Chunks: at.Chunks, Cache: at.Cache.nodes, Scratch: &r.scratch}
}

// locate returns the address of a table, or zero.
func (r *Reader) locate(ctx context.Context, at Commit, name *Name) (chunk.Addr, error) {
	return at.Cache.located.Load(name.in(at.Addr), func() (chunk.Addr, error) {
		return commit.FindTable(ctx, r.source(at), at.Addr, name.text)
	})
}

// Name is the table's name as it is stored.
func (r *Reader) Name() string { return r.table.name }

// SchemaAddr identifies the table's schema, so that a plan can be cached by it.
func (r *Reader) SchemaAddr() chunk.Addr { return r.contents.layout.Addr }

// Schema lists the table's columns.
func (r *Reader) Schema() sql.Schema { return r.contents.layout.Schema("", r.table.name) }

// Keys lists the indexes that Select can use, the primary key first. It is empty if the table needs the engine.
func (r *Reader) Keys() []Key { return keysOf(r.contents.layout) }

// Select is Table.Select.
func (r *Reader) Select(ctx *sql.Context, q Query) (*Rows, error) {
	return r.selection.start(ctx, &r.table, r.contents, q)
}
