package table

import (
	"context"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Counters gives out the AUTO_INCREMENT values of one database. Tables of one name share a counter, on all branches.
type Counters interface {
	// Draw returns the first of some consecutive values that nobody else is given, under any name that the table has on
	// a branch. They are above those that it has there.
	Draw(ctx context.Context, want Draw, renamed *Renamed) (uint64, error)
	// Spare hands over the next range of values that an earlier run of the statement drew, or zeros.
	Spare(table string) (from, to uint64)
	// GiveBack returns the unused end of a draw.
	GiveBack(table string, from, to uint64)
	// Skip passes over the values below next, as a client has chosen one itself.
	Skip(table string, next uint64)
	// Peek gives the value that would probably be drawn next, or zero.
	Peek(table string) uint64
	// PassOn is above every value that any node has given, for a table that takes another name.
	PassOn(ctx context.Context, table string) (uint64, error)
	// Restart is told of a table that takes a name, and may count from 1 if no branch has one of that name. The tag is that of
	// a new table's AUTO_INCREMENT column, or else zero.
	Restart(ctx context.Context, table string, tag uint64) error
}

// Draw asks for Count values, none below AtLeast. Limit is the largest that the column holds.
type Draw struct {
	Table                 string
	AtLeast, Count, Limit uint64
	// Tag is that of the column. Counters fills in the other names under which it has drawn, and how far it had come
	// under those that are forgotten.
	Tag         uint64   `cbor:",omitempty"`
	FormerNames []string `cbor:",omitempty"`
	FormerNext  uint64   `cbor:",omitempty"`
}

const erAutoIncrementFailed = 1467

// ErrCounterExhausted refuses a row for which there is no new value.
var ErrCounterExhausted = mysql.NewSQLError(erAutoIncrementFailed, mysql.SSUnknownSQLState,
	"the AUTO_INCREMENT column has used up its values, on this branch or another; give it a wider type")

// drawn has the values that the statement under way has taken for a table.
type drawn struct {
	table     string
	next, end uint64
	// rows is how many to draw next.
	rows uint64
	// A value is offset plus a multiple of step, which is zero before the first draw.
	step, offset uint64
}

// maxRowsAhead bounds a draw for a statement whose rows are not counted.
const maxRowsAhead = 1 << 16

// ExpectRows keeps the values of an INSERT ... VALUES consecutive, as in MySQL, since drivers work out the other keys
// from the first.
func (t *Table) ExpectRows(count int) {
	t.Root.giveBack()
	t.Root.drawn = drawn{table: t.name, rows: uint64(count)} //nolint:gosec // a count of rows
}

// giveBack ends a statement's draws.
func (r *Root) giveBack() {
	if d := r.drawn; d.next < d.end {
		r.Store.Counters.GiveBack(d.table, d.next, d.end)
	}
	r.drawn = drawn{}
}

// draws gives those of the statement for this table.
func (t *Table) draws() *drawn {
	if t.Root.drawn.table != t.name {
		t.Root.giveBack()
		t.Root.drawn.table = t.name
	}
	return &t.Root.drawn
}

func (t *Table) nextValue(ctx *sql.Context, table *Contents) (uint64, error) {
	d := t.draws()
	if d.step == 0 {
		d.step, d.offset = seriesOf(ctx)
	}
	d.next = max(d.next, table.AutoIncrement)
	if d.next >= d.end || d.gap() >= d.end-d.next {
		if err := t.draw(ctx, table); err != nil {
			return 0, err
		}
	}
	value := d.next + d.gap()
	if value > table.Layout.MaxAutoIncrement {
		return 0, ErrCounterExhausted
	}
	d.next = value + 1
	return value, nil
}

func (t *Table) draw(ctx *sql.Context, table *Contents) error {
	d := &t.Root.drawn
	d.rows = max(d.rows, 1)
	if t.drawSpare(table) {
		return nil
	}
	want := Draw{
		Table: t.name, AtLeast: max(d.next, table.AutoIncrement), Count: d.rows * d.step, Limit: table.Layout.MaxAutoIncrement,
	}
	var renamed *Renamed
	if table.Layout.AutoIncrement >= 0 {
		renamed = &Renamed{base: t.Root.Base.Addr, own: t.Root.TablesOf(t.Root.Base), name: t.name, layout: table.Layout}
		want.Tag = renamed.Tag()
	}
	first, err := t.Root.Store.Counters.Draw(ctx, want, renamed)
	if err == nil {
		d.next, d.end, d.rows = first, first+want.Count, min(2*d.rows, maxRowsAhead)
	}
	return err
}

// drawSpare takes values that an earlier run of the statement drew. They must be above those of the rows that this run can
// see, or a row would have a lower key than the one that it was computed from.
func (t *Table) drawSpare(table *Contents) (found bool) {
	for d := &t.Root.drawn; ; {
		from, to := t.Root.Store.Counters.Spare(t.name)
		if to == 0 {
			return false
		}
		if from >= table.AutoIncrement && (to-from)/d.step >= d.rows {
			d.next, d.end = from, to
			return true
		}
	}
}

// gap is the distance from next to a value of the series.
func (d *drawn) gap() uint64 { return (d.offset + d.step - d.next%d.step) % d.step }

// seriesOf reads the session's settings. MySQL ignores an offset above the increment.
func seriesOf(ctx *sql.Context) (step, offset uint64) {
	setting := func(name string) uint64 {
		value, _ := ctx.GetSessionVariable(ctx, name)
		number, _ := value.(int64)
		return uint64(max(number, 1))
	}
	step, offset = setting("auto_increment_increment"), setting("auto_increment_offset")
	if offset > step {
		offset = 0
	}
	return step, offset
}

// NextAutoIncrement is above the values that a table, named in any letter case, has had. renamed also looks for it under
// other names, unless that is nil. It is zero if there is no such table. It does not need the table's schema to be readable.
func (c Commit) NextAutoIncrement(ctx context.Context, name string, renamed *Renamed) (uint64, error) {
	source := tree.Source{Chunks: c.Chunks, Cache: c.Cache.nodes}
	head, err := commit.Load(ctx, c.Chunks, c.Addr)
	if err != nil {
		return 0, err
	}
	root, err := commit.LoadRoot(ctx, source, head.Root)
	if err != nil {
		return 0, err
	}
	next, err := c.nextNamed(ctx, root.Tables, name)
	if err != nil || renamed == nil || renamed.layout == nil || head.Root == renamed.base {
		return next, err
	}
	elsewhere, err := renamed.nextIn(ctx, c.Cache, root)
	return max(next, elsewhere), err
}

// addrInAnyCase gives zero if there is no such table.
func addrInAnyCase(ctx context.Context, tables tree.Tree, name string) (chunk.Addr, error) {
	if addr, err := tables.Addr(ctx, name); err != nil || !addr.IsZero() {
		return addr, err
	}
	for entry, err := range tables.All(ctx) {
		if err != nil {
			return chunk.Addr{}, err
		} else if stored := string(entry.Key); strings.EqualFold(stored, name) {
			return tables.Addr(ctx, stored)
		}
	}
	return chunk.Addr{}, nil
}

func (c Commit) nextNamed(ctx context.Context, tables tree.Tree, name string) (uint64, error) {
	addr, err := addrInAnyCase(ctx, tables, name)
	if err != nil || addr.IsZero() {
		return 0, err
	}
	if table, found := c.Cache.tables.Get(addr); found {
		return table.AutoIncrement, nil
	}
	data, err := c.Chunks.Get(ctx, addr)
	if err != nil {
		return 0, err
	}
	message, err := serial.DecodeTable(data)
	if err != nil {
		return 0, err
	}
	return max(message.AutoIncrement, 1), nil
}

// successor may be beyond what the column holds, and then its values are used up.
func successor(value uint64) uint64 { return min(value, math.MaxUint64-1) + 1 }

// nextAfter is the lowest auto-increment value that may follow row.
func nextAfter(l *layout.Layout, row layout.Row) uint64 {
	if l.AutoIncrement < 0 {
		return 1
	}
	column := &l.Columns[l.AutoIncrement]
	switch e, field := column.Codec.Encoding, row.At(column.Place); {
	case field == nil:
		return 1
	case e == tuple.Float32 || e == tuple.Float64:
		return successor(uint64(min(max(tuple.Float(field), 0), math.MaxInt64)))
	case e.IsSigned():
		return successor(uint64(max(tuple.Int(field), 0)))
	default:
		return successor(tuple.Uint(field))
	}
}

// PeekNextAutoIncrementValue implements sql.AutoIncrementGetter.
func (t *Table) PeekNextAutoIncrementValue(ctx *sql.Context) (uint64, error) {
	table, err := t.Current(ctx)
	if err != nil {
		return 0, err
	}
	if table.Layout.AutoIncrement < 0 {
		return 0, sql.ErrNoAutoIncrementCol
	}
	return min(max(table.AutoIncrement, t.Root.Store.Counters.Peek(t.name)), table.Layout.MaxAutoIncrement), nil
}

// GetNextAutoIncrementValue implements sql.AutoIncrementTable. With a given value, it only takes note of that.
func (t *Table) GetNextAutoIncrementValue(ctx *sql.Context, given any) (uint64, error) {
	var table *Contents
	var err error
	if w := t.Root.writers[t.name]; w != nil {
		table = w.Table
	} else if table, err = t.writable(ctx); err != nil {
		return 0, err
	}
	if given == nil {
		return t.nextValue(ctx, table)
	}
	converted, _, err := types.Uint64.Convert(ctx, given)
	if err != nil {
		return 0, err
	}
	value := converted.(uint64)
	if table.Layout.AutoIncrement < 0 || value <= table.Layout.MaxAutoIncrement { // else the row is about to be refused
		t.Root.Store.Counters.Skip(t.name, successor(value))
	}
	return value, nil
}

// AutoIncrementSetter implements sql.AutoIncrementTable.
func (t *Table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter {
	return autoIncrementSetter{t}
}

type autoIncrementSetter struct{ table *Table }

// SetAutoIncrementValue never goes back, not even for TRUNCATE: another branch may have rows with the values given.
func (s autoIncrementSetter) SetAutoIncrementValue(ctx *sql.Context, next uint64) error {
	t := s.table
	table, err := t.writable(ctx)
	if err != nil || next <= table.AutoIncrement {
		return err
	}
	table = table.Copy()
	table.AutoIncrement = next
	t.Root.Set(t.name, table)
	return nil
}

func (autoIncrementSetter) AcquireAutoIncrementLock(*sql.Context) (func(), error) {
	return func() {}, nil
}

func (autoIncrementSetter) Close(*sql.Context) error { return nil }

// CounterBits gives the bits of an AUTO_INCREMENT value.
func CounterBits(value any) (key uint64, isNegative bool) {
	switch v := value.(type) {
	case uint64:
		return v, false
	case float32:
		value = int64(math.Round(float64(v)))
	case float64:
		value = int64(math.Round(v))
	}
	n, _ := coerce.Int64(value)
	return uint64(n), n < 0 //nolint:gosec // the bits are wanted
}
