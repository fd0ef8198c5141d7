package table

import (
	"math"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Counters hands out auto-increment values for one database, across its branches and concurrent transactions, so that
// their rows rarely clash. Uniqueness does not depend on it: a table stores its own next value, and keys are checked.
// The zero value is ready, and it is safe for concurrent use.
type Counters struct {
	mu   sync.Mutex
	next map[string]uint64
}

// advance raises a table's counter to at least floor, returns it, and then moves it to what step says.
func (c *Counters) advance(table string, floor uint64, step func(next uint64) uint64) uint64 {
	if c == nil {
		return floor
	}
	table = strings.ToLower(table)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = make(map[string]uint64)
	}
	next := max(c.next[table], floor)
	c.next[table] = step(next)
	return next
}

func (c *Counters) peek(table string) uint64 {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next[strings.ToLower(table)]
}

func (c *Counters) forget(table string) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.next, strings.ToLower(table))
}

// successor stops at the largest value that the column holds, so that running out is a duplicate key, as in MySQL.
func successor(l *layout.Layout, value uint64) uint64 {
	if value == math.MaxUint64 || l.AutoIncrement >= 0 && value >= l.MaxAutoIncrement {
		return value
	}
	return value + 1
}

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
		return successor(l, uint64(min(max(tuple.Float(field), 0), math.MaxInt64)))
	case e.IsSigned():
		return successor(l, uint64(max(tuple.Int(field), 0)))
	default:
		return successor(l, tuple.Uint(field))
	}
}

// PeekNextAutoIncrementValue implements sql.AutoIncrementGetter.
func (t *Table) PeekNextAutoIncrementValue(ctx *sql.Context) (uint64, error) {
	table, err := t.current(ctx)
	if err != nil {
		return 0, err
	}
	if table.layout.AutoIncrement < 0 {
		return 0, sql.ErrNoAutoIncrementCol
	}
	return max(table.autoIncrement, t.root.store.Counters.peek(t.name)), nil
}

// GetNextAutoIncrementValue implements sql.AutoIncrementTable. With a given value, it only takes note of that.
func (t *Table) GetNextAutoIncrementValue(ctx *sql.Context, given any) (uint64, error) {
	var table *contents
	var err error
	if w := t.root.writers[t.name]; w != nil {
		table = w.table
	} else if table, err = t.writable(ctx); err != nil {
		return 0, err
	}
	counters := t.root.store.Counters
	if given == nil {
		return counters.advance(t.name, table.autoIncrement, func(next uint64) uint64 { return successor(table.layout, next) }), nil
	}
	converted, _, err := types.Uint64.Convert(ctx, given)
	if err != nil {
		return 0, err
	}
	value := converted.(uint64)
	if table.layout.AutoIncrement < 0 || value <= table.layout.MaxAutoIncrement { // else the row is about to be refused
		counters.advance(t.name, table.autoIncrement, func(next uint64) uint64 { return max(next, successor(table.layout, value)) })
	}
	return value, nil
}

// AutoIncrementSetter implements sql.AutoIncrementTable.
func (t *Table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter {
	return autoIncrementSetter{t}
}

type autoIncrementSetter struct{ table *Table }

// SetAutoIncrementValue never goes back to a value that a row has.
func (s autoIncrementSetter) SetAutoIncrementValue(ctx *sql.Context, next uint64) error {
	t := s.table
	table, err := t.writable(ctx)
	if err != nil {
		return err
	}
	if next < table.autoIncrement {
		err := t.eachRow(ctx, func(row layout.Row) error {
			next = max(next, nextAfter(table.layout, row))
			return nil
		})
		if err != nil {
			return err
		}
	}
	table = table.copy()
	table.autoIncrement = max(next, 1)
	t.root.store.Counters.forget(t.name)
	t.root.set(t.name, table)
	return nil
}

func (autoIncrementSetter) AcquireAutoIncrementLock(*sql.Context) (func(), error) {
	return func() {}, nil
}

func (autoIncrementSetter) Close(*sql.Context) error { return nil }
