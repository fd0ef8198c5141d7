package table

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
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

var fragmentName = NewName(FragmentTable)

// Commit is a commit to read from, without a Root.
type Commit struct {
	Cache  *Cache
	Chunks chunk.Getter
	Addr   chunk.Addr
}

// Reader runs one Query after another, in memory that it reuses: what it has read is valid until the next Reset.
type Reader struct {
	table    Table
	contents *Contents
	// root stands in for the Root of a table that was opened without one. It has only its storage and cache.
	root      Root
	selection selection
	scratch   tree.Scratch
}

// Reset ends a query.
func (r *Reader) Reset() {
	r.scratch.Reset()
	if r.selection.search.boxes != nil {
		r.selection.search.reset()
	}
}

// Use turns r to the present version of a table.
func (r *Reader) Use(ctx *sql.Context, t *Table) (err error) {
	r.table = *t
	r.contents, err = t.Current(ctx)
	return err
}

// Open turns r to the table with exactly this name, and reports whether it could.
func (r *Reader) Open(ctx context.Context, at Commit, name *Name) bool {
	addr, err := r.locate(ctx, at, name)
	if err != nil || addr.IsZero() {
		return false
	}
	r.root.Storage.Source, r.root.Store.Cache = r.source(at), at.Cache
	if r.contents, err = at.Cache.table(ctx, r.root.Storage.Source, name.text, addr); err != nil {
		return false
	}
	r.table = Table{Root: &r.root, name: name.text, layout: r.contents.Layout}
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

// Layout is the table's schema.
func (r *Reader) Layout() *layout.Layout { return r.contents.Layout }

// Count is the number of rows.
func (r *Reader) Count() uint64 { return r.contents.Count }

// IsCold reports whether the statement has had to wait for another node.
func (r *Reader) IsCold() bool { return chunk.Cold(r.table.Root.Storage.Source.Chunks) != nil }

// Select is Table.Select. It ends the rows of the one before, whose fields stay valid.
func (r *Reader) Select(ctx *sql.Context, q *Query) (*Rows, error) {
	rows, err := r.selection.start(ctx, &r.table, r.contents, q)
	if err == nil {
		r.contents = rows.table // pending edits are put into the trees only once
	}
	return rows, err
}

// Decode gives the engine's value for a field of a column.
func (r *Reader) Decode(ctx context.Context, column int, field []byte) (any, error) {
	return r.contents.Layout.Columns[column].Codec.Decode(ctx, &r.table.Root.Storage, field)
}

// Content gives the bytes of a text, a document or a shape that is not NULL, wherever they are kept.
func (r *Reader) Content(ctx context.Context, column int, field []byte) ([]byte, error) {
	return r.contents.Layout.Columns[column].Codec.Content(ctx, &r.table.Root.Storage, field)
}

// AppendText appends a field that is not NULL as the text protocol sends it in utf8mb4.
func (r *Reader) AppendText(ctx *sql.Context, dst []byte, column int, field []byte) ([]byte, error) {
	codec := &r.contents.Layout.Columns[column].Codec
	switch e := codec.Encoding; {
	case e == tuple.Text, e == tuple.AdaptiveText, e == tuple.TextAddr:
		content, err := r.Content(ctx, column, field)
		return append(dst, content...), err
	case e == tuple.AdaptiveGeometry:
		if content, blob, err := tuple.Content(e, field); err == nil && blob.IsZero() && geometry.IsStoredAsSent(content) {
			return append(dst, content...), nil
		}
	case len(field) != e.Width():
	case e == tuple.Int8, e == tuple.Int16, e == tuple.Int32, e == tuple.Int64:
		return strconv.AppendInt(dst, tuple.Int(field), 10), nil
	case e == tuple.Uint8, e == tuple.Uint16, e == tuple.Uint32:
		return strconv.AppendUint(dst, tuple.Uint(field), 10), nil
	}
	value, err := r.Decode(ctx, column, field)
	if err != nil {
		return dst, err
	}
	text, err := scalar.WireValue(ctx, codec.Type, dst[len(dst):], value)
	return append(dst, text.Raw()...), err
}
