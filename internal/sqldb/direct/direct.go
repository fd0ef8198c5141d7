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

// A cache that reaches its limit starts afresh.
const (
	maxShapes = 1024
	maxPlans  = 32
)

// ErrDeclined leaves a statement to the engine. Nothing has been sent.
var ErrDeclined = errors.New("the statement needs the engine")

// Session is what a statement is answered from.
type Session interface {
	// Open turns reader to a table, or returns ErrDeclined if that is not a stored one. asOf may be nil.
	Open(ctx *sql.Context, reader *table.Reader, database string, asOf *string, name *table.Name) error
	// Describe asks the engine for the columns of the statement's result, or returns ErrDeclined if it objects.
	Describe(ctx *sql.Context) ([]*querypb.Field, error)
	Position(ctx *sql.Context) (uint64, error)
	HashOf(ctx *sql.Context, revision string) (string, error)
	LastWrite() int64
	SetMinPosition(position int64)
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
func (s Statement) Run(ctx *sql.Context, session Session, send func(*sqltypes.Result) error) (*Reply, error) {
	if s.setMinPosition {
		position, ok := s.count(0, math.MaxInt64)
		if !ok {
			return nil, ErrDeclined
		}
		session.SetMinPosition(position)
		noteRows(ctx, 1)
		return done, nil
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
	last := ctx.GetLastQueryInfo()
	last.RowCount.Store(-1)
	last.FoundRows.Store(count)
}

// count reads a literal that has to be between 0 and most.
func (s Statement) count(at slot, most int64) (int64, bool) {
	l := s.scanner.literals[at]
	n, err := strconv.ParseInt(l.text, 10, 64)
	return n, l.number && err == nil && n >= 0 && n <= most
}

var readers = sync.Pool{New: func() any { return new(table.Reader) }}

func (s Statement) runSelect(ctx *sql.Context, session Session, send func(*sqltypes.Result) error) (*Reply, int64, error) {
	limit := int64(math.MaxInt64)
	if s.limit != noSlot {
		var ok bool
		if limit, ok = s.count(s.limit, math.MaxInt32); !ok || limit == 0 {
			return nil, 0, ErrDeclined
		}
	}
	reader := readers.Get().(*table.Reader)
	defer readers.Put(reader)
	defer reader.Reset()
	database, err := s.open(ctx, session, reader)
	if err != nil {
		return nil, 0, err
	}
	p, err := s.planFor(ctx, session, reader)
	if err != nil {
		return nil, 0, err
	}
	query, ok := p.query(ctx, s.scanner)
	if !ok {
		return nil, 0, ErrDeclined
	}
	constants, err := s.constants(ctx, session, p)
	if err != nil {
		return nil, 0, err
	}
	reply := p.newReply(database, s.scanner.literals)
	if s.table == nil {
		return reply, 1, reply.addRow(ctx, nil, constants)
	}
	query.Reverse = s.descending
	rows, err := reader.Select(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	if p.totals != nil {
		if err := reply.addTotals(ctx, rows); err != nil {
			return nil, 0, err
		}
		return reply, 1, nil
	}
	count, err := reply.fill(ctx, rows, limit, constants, send)
	return reply, count, err
}

// open turns reader to the statement's table, if it has one.
func (s Statement) open(ctx *sql.Context, session Session, reader *table.Reader) (database string, err error) {
	if s.table == nil {
		return "", nil
	}
	database = s.database
	switch database {
	case anyRevision:
		database = s.scanner.revision
	case "":
		database = ctx.GetCurrentDatabase()
	}
	// The engine describes some columns with such a name in lower case, and others as it was written.
	if database == "" || !strings.Contains(database, "/") && strings.ToLower(database) != database {
		return "", ErrDeclined
	}
	var asOf *string
	if s.asOf != noSlot {
		l := &s.scanner.literals[s.asOf]
		if asOf = &l.text; l.number {
			return "", ErrDeclined
		}
	}
	return database, session.Open(ctx, reader, database, asOf, s.table)
}

func (s Statement) planFor(ctx *sql.Context, session Session, t *table.Reader) (*plan, error) {
	var key planKey
	if s.table != nil {
		key = planKey{t.SchemaAddr(), t.Name()}
	}
	s.mu.RLock()
	p, known := s.plans[key]
	s.mu.RUnlock()
	if !known {
		if s.table == nil {
			p = s.fit(nil, nil)
		} else {
			p = s.fit(t.Schema(), t.Keys())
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
