package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// These are for the tests that run SQL, which must lie outside the package since its writes and plans do.

func (c *Cache) ForgetTables() { c.tables = NewCache(1 << 20).tables }

func (c *Contents) BuiltAhead(by *edits.Builders, source tree.Source) *Contents {
	return c.builtAhead(by, source)
}

func (r *Root) Redefine(ctx *sql.Context, name string, table *Contents) error {
	return r.redefine(ctx, name, table)
}

func (r *Root) WrittenMarks() []LockMark { return r.Protection.marks.written }

func (t *Table) Writable(ctx *sql.Context) (*Contents, error) { return t.writable(ctx) }

func (t *Table) EachRow(ctx *sql.Context, visit func(layout.Row) error) error {
	return t.eachRow(ctx, visit)
}
