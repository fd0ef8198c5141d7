// Package direct answers key lookups and key ranges without parsing or planning them again.
//
// A statement is reduced to its shape, which is the text without literals or branch. Each shape is parsed once into a
// template, and fitted once to each table schema, at which point the engine itself checks it and describes its result.
// Whatever might be answered differently from the engine is declined, and left to the engine.
package direct

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// The session variables that this package knows.
const (
	MinPositionVariable = "relaychain_min_position"
	LastWriteVariable   = "relaychain_last_write"
)

// A result goes out in batches of about this size. A smaller one is held until the statement has succeeded.
const (
	BatchBytes = 64 << 10
	BatchRows  = 512
)

// A cache that reaches its limit starts afresh.
const (
	maxShapes = 1024
	maxPlans  = 32
)

// ErrDeclined leaves a statement to the engine. Nothing has been sent.
var ErrDeclined = errors.New("the statement needs the engine")

// Session is what a statement is answered from.
type Session interface {
	// Table returns ErrDeclined for anything but a stored table. asOf may be nil.
	Table(ctx *sql.Context, database string, asOf any, name string) (*table.Table, error)
	// Describe asks the engine for the columns of the statement's result, or returns ErrDeclined if it objects.
	Describe(ctx *sql.Context) ([]*querypb.Field, error)
	Position(ctx *sql.Context) (uint64, error)
	HashOf(ctx *sql.Context, revision string) (string, error)
	LastWrite() int64
}

// Shapes holds the templates for a node. It is safe for concurrent use.
type Shapes struct {
	mu sync.RWMutex
	// templates has nil for a shape that needs the engine.
	templates map[string]*template
}

// Statement is a match, valid until its Scanner is used again.
type Statement struct {
	*template
	scanner *Scanner
}

// Match recognises the first statement of text.
func (c *Shapes) Match(s *Scanner, text string, params map[string]*querypb.BindVariable) (Statement, bool) {
	if !s.scan(text, params) {
		return Statement{}, false
	}
	c.mu.RLock()
	t, known := c.templates[string(s.shape)]
	c.mu.RUnlock()
	if !known {
		t = parse(string(s.shape))
		c.mu.Lock()
		if c.templates == nil || len(c.templates) >= maxShapes {
			c.templates = make(map[string]*template)
		}
		c.templates[string(s.shape)] = t
		c.mu.Unlock()
	}
	return Statement{t, s}, t != nil
}

// IsSelect is false for a SET.
func (s Statement) IsSelect() bool { return !s.setMinPosition }

// Text returns the statement, and those that follow it.
func (s Statement) Text() (first, rest string) { return s.scanner.first, s.scanner.rest }

// Run passes full batches to send and returns the last, which may be empty.
func (s Statement) Run(ctx *sql.Context, session Session, send func(*sqltypes.Result) error) (*sqltypes.Result, error) {
	if s.setMinPosition {
		position, ok := s.count(0, math.MaxInt64)
		if !ok {
			return nil, ErrDeclined
		}
		noteRows(ctx, 1)
		return &sqltypes.Result{}, ctx.SetSessionVariable(ctx, MinPositionVariable, position)
	}
	last, count, err := s.runSelect(ctx, session, send)
	if err == nil {
		ctx.ClearWarnings()
		noteRows(ctx, count)
	}
	return last, err
}

// noteRows sets ROW_COUNT() and FOUND_ROWS(). To the engine, a SET is a query with one row.
func noteRows(ctx *sql.Context, count int64) {
	ctx.GetLastQueryInfo().RowCount.Store(-1)
	ctx.GetLastQueryInfo().FoundRows.Store(count)
}

// count reads a literal that has to be between 0 and most.
func (s Statement) count(at slot, most int64) (int64, bool) {
	l := s.scanner.literals[at]
	n, err := strconv.ParseInt(l.text, 10, 64)
	return n, l.number && err == nil && n >= 0 && n <= most
}

func (s Statement) runSelect(ctx *sql.Context, session Session, send func(*sqltypes.Result) error) (*sqltypes.Result, int64, error) {
	limit := int64(math.MaxInt64)
	if s.limit != noSlot {
		var ok bool
		if limit, ok = s.count(s.limit, math.MaxInt32); !ok || limit == 0 {
			return nil, 0, ErrDeclined
		}
	}
	database, t, err := s.findTable(ctx, session)
	if err != nil {
		return nil, 0, err
	}
	p, err := s.planFor(ctx, session, t)
	if err != nil {
		return nil, 0, err
	}
	query, ok := p.query(ctx, s.scanner.literals)
	if !ok {
		return nil, 0, ErrDeclined
	}
	constants, err := s.constants(ctx, session, p)
	if err != nil {
		return nil, 0, err
	}
	fields := s.describe(p, database)
	if t == nil {
		return &sqltypes.Result{Fields: fields, Rows: [][]sqltypes.Value{constants}}, 1, nil
	}
	query.Reverse = s.descending
	rows, err := t.Select(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	return p.read(ctx, rows, limit, fields, constants, send)
}

func (s Statement) findTable(ctx *sql.Context, session Session) (string, *table.Table, error) {
	if s.table == "" {
		return "", nil, nil
	}
	database := s.database
	switch database {
	case anyRevision:
		database = s.scanner.revision
	case "":
		database = ctx.GetCurrentDatabase()
	}
	// The engine describes some columns with such a name in lower case, and others as it was written.
	if database == "" || !strings.Contains(database, "/") && strings.ToLower(database) != database {
		return "", nil, ErrDeclined
	}
	var asOf any
	if s.asOf != noSlot {
		l := s.scanner.literals[s.asOf]
		if asOf = l.text; l.number {
			return "", nil, ErrDeclined
		}
	}
	t, err := session.Table(ctx, database, asOf, s.table)
	return database, t, err
}

func (s Statement) planFor(ctx *sql.Context, session Session, t *table.Table) (*plan, error) {
	var key planKey
	if t != nil {
		key = planKey{t.SchemaAddr(), t.Name()}
	}
	s.mu.RLock()
	p, known := s.plans[key]
	s.mu.RUnlock()
	if !known {
		if t == nil {
			p = s.fit(nil, nil)
		} else {
			p = s.fit(t.Schema(ctx), t.Keys())
		}
		if p != nil {
			var err error
			if p.fields, err = session.Describe(ctx); err != nil {
				return nil, err
			}
			if len(p.fields) != len(p.outputs) {
				p = nil
			}
		}
		s.mu.Lock()
		if s.plans == nil || len(s.plans) >= maxPlans {
			s.plans = make(map[planKey]*plan)
		}
		s.plans[key] = p
		s.mu.Unlock()
	}
	if p == nil {
		return nil, ErrDeclined
	}
	return p, nil
}

// constants is a row with the values that do not come from the table, or nil if all do.
func (s Statement) constants(ctx *sql.Context, session Session, p *plan) ([]sqltypes.Value, error) {
	if len(p.columns) == len(p.outputs) {
		return nil, nil
	}
	row := make([]sqltypes.Value, len(p.outputs))
	for i, output := range p.outputs {
		switch output.kind {
		case lastWriteItem:
			row[i] = sqltypes.NewInt64(session.LastWrite())
		case positionItem:
			position, err := session.Position(ctx)
			if err != nil {
				return nil, err
			}
			row[i] = sqltypes.NewUint64(position)
		case hashItem:
			revision := s.scanner.literals[output.arg]
			if revision.number {
				return nil, ErrDeclined
			}
			hash, err := session.HashOf(ctx, revision.text)
			if err != nil {
				return nil, err
			}
			row[i] = sqltypes.MakeTrusted(p.fields[i].Type, []byte(hash))
		default:
		}
	}
	return row, nil
}

// describe puts this statement's branch and literals into the plan's fields.
func (s Statement) describe(p *plan, database string) []*querypb.Field {
	copies, fields := make([]querypb.Field, len(p.fields)), make([]*querypb.Field, len(p.fields))
	for i, f := range p.fields {
		c := &copies[i]
		c.Name, c.OrgName, c.Table, c.OrgTable = f.Name, f.OrgName, f.Table, f.OrgTable
		c.Type, c.Charset, c.ColumnLength, c.Decimals, c.Flags = f.Type, f.Charset, f.ColumnLength, f.Decimals, f.Flags
		if f.Database != "" {
			c.Database = database
		}
		if output := p.outputs[i]; output.name != "" {
			c.Name = strings.Replace(output.name, "?", s.scanner.literals[output.arg].written, 1)
			c.OrgName = c.Name
		}
		fields[i] = c
	}
	return fields
}

func (p *plan) read(ctx *sql.Context, rows *table.Rows, limit int64, fields []*querypb.Field, constants []sqltypes.Value, send func(*sqltypes.Result) error) (*sqltypes.Result, int64, error) {
	batch := &sqltypes.Result{Fields: fields}
	// Rows are cut from these two, which grow when they run out.
	values, text := make([]sqltypes.Value, 0, len(fields)), make([]byte, 0, 256)
	var count int64
	for size := 0; count < limit; count++ {
		if more, err := rows.Advance(ctx); !more || err != nil {
			return batch, count, err
		}
		if len(values) == cap(values) {
			values = make([]sqltypes.Value, 0, min(4*cap(values), 64*len(fields)))
		}
		if count > 0 && cap(text)-len(text) < 256 {
			text = make([]byte, 0, min(4*cap(text), BatchBytes))
		}
		row := values[len(values) : len(values)+len(fields)]
		values = values[:len(values)+len(fields)]
		copy(row, constants)
		column := 0
		for i, output := range p.outputs {
			if output.kind != columnItem {
				continue
			}
			longer, null, err := rows.AppendText(ctx, text[len(text):], column)
			if err != nil {
				return nil, 0, err
			}
			if !null {
				row[i] = sqltypes.MakeTrusted(fields[i].Type, longer)
				size += len(longer)
				text = text[:min(len(text)+len(longer), cap(text))]
			}
			column++
		}
		if batch.Rows = append(batch.Rows, row); size >= BatchBytes || len(batch.Rows) >= BatchRows {
			if err := send(batch); err != nil {
				return nil, 0, err
			}
			batch, size = &sqltypes.Result{Fields: fields}, 0
		}
	}
	return batch, count, nil
}
