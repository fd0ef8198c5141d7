// Package fastpath answers common queries from stored fields, without parsing or planning them again.
//
// A statement is reduced to its shape, which is the text without literals or branch. Each shape is parsed once into a
// template. That is fitted once to each set of schemas, which gives a plan: a chain of a few operators, which search an
// index, filter, join, sort, drop duplicates and total. At that point the engine itself checks the statement and
// describes its result. Whatever might be answered differently from the engine is declined, and left to the engine.
package fastpath

import (
	"errors"
	"hash/crc32"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The session variables that this package knows.
const (
	MinPositionVariable = "relaychain_min_position"
	LastWriteVariable   = "relaychain_last_write"
)

// What the cache of shapes counts for a template beside its text, for a plan beside its layouts, and for each of its outputs.
const templateBytes, planBytes, outputBytes = 1 << 10, 1 << 10, 640

// leastCachedBytes has room for the plan of the widest table.
const leastCachedBytes = 8 << 20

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
	// MaxBytes bounds the templates and their plans. A cache that reaches it starts afresh.
	MaxBytes int64

	mu sync.RWMutex
	// templates has nil for a shape that needs the engine.
	templates map[string]*template
	bytes     int64
}

// makeRoom needs mu.
func (c *Shapes) makeRoom(size int64) {
	if c.bytes += size; c.templates == nil || c.bytes > max(c.MaxBytes, leastCachedBytes) {
		c.templates, c.bytes = make(map[string]*template), size
	}
}

// Statement is a match, valid until its Scanner is used again.
type Statement struct {
	*template
	shapes  *Shapes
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
		if t = parse(string(s.shape)); t != nil {
			t.shapeHash = crc32.ChecksumIEEE(s.shape)
		}
		c.mu.Lock()
		c.makeRoom(templateBytes + limits.Expansion*int64(len(s.shape)))
		c.templates[string(s.shape)] = t
		c.mu.Unlock()
	}
	return Statement{t, c, s}, t != nil
}

// Shape is the same for statements that differ only in their values, and as a rule differs for others.
func (s Statement) Shape() uint32 { return s.shapeHash }

// Bytes is about the memory that its lists take while it runs.
func (s Statement) Bytes() int64 {
	const listedBytes = 128
	return listedBytes * int64(len(s.scanner.listed))
}

// Text returns the statement, and those that follow it.
func (s Statement) Text() (first, rest string) { return s.scanner.first, s.scanner.rest }

// Run passes full batches to send, which must not keep them, and returns the last, which may be empty.
func (s Statement) Run(ctx *sql.Context, session Session, send func(*sqltypes.Result) error) (*Reply, error) {
	if s.setMinPosition {
		position, ok := s.count(0, math.MaxInt64)
		if !ok {
			return nil, ErrDeclined
		}
		session.SetMinPosition(position)
		ctx.ClearWarnings()
		ctx.GetLastQueryInfo().RowCount.Store(-1)
		return done, nil
	}
	last, count, err := s.runSelect(ctx, session, send)
	if err == nil {
		ctx.ClearWarnings()
		noteRows(ctx, count)
	}
	return last, err
}

// noteRows sets ROW_COUNT() and FOUND_ROWS().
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

// window reads the LIMIT.
func (s Statement) window() (offset, limit int64, ok bool) {
	if s.limit == noSlot {
		return 0, math.MaxInt64, true
	}
	if limit, ok = s.count(s.limit, math.MaxInt32); ok && s.offset != noSlot {
		offset, ok = s.count(s.offset, math.MaxInt32)
	}
	return offset, limit, ok && limit > 0
}

func (s Statement) runSelect(
	ctx *sql.Context, session Session, send func(*sqltypes.Result) error,
) (*Reply, int64, error) {
	offset, limit, ok := s.window()
	if !ok {
		return nil, 0, ErrDeclined
	}
	r := runs.Get().(*run)
	r.session = session
	defer r.end(len(s.sources))
	r.ctx, r.literals, r.offset, r.limit, r.send = ctx, s.scanner.literals, offset, limit, send
	r.heldBytes = s.Bytes()
	database, err := s.open(ctx, session, r)
	if err != nil {
		return nil, 0, err
	}
	if r.plan, err = s.planFor(ctx, session, r.inputs[:len(s.sources)]); err != nil {
		return nil, 0, err
	}
	if !r.loadOperands() {
		return nil, 0, ErrDeclined
	}
	if r.constants, err = s.constants(ctx, session, r.plan); err != nil {
		return nil, 0, err
	}
	r.reply = r.plan.newReply(database, r.literals)
	if err := r.execute(); err != nil {
		return nil, 0, err
	}
	return r.reply, r.shown, nil
}

// open turns the run's readers to the statement's tables.
func (s Statement) open(ctx *sql.Context, session Session, r *run) (database string, err error) {
	if len(s.sources) == 0 {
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
	for i, source := range s.sources {
		var asOf *string
		if source.asOf != noSlot {
			l := &s.scanner.literals[source.asOf]
			asOf = &l.text
			if l.number {
				return "", ErrDeclined
			}
		}
		if err := session.Open(ctx, &r.inputs[i].reader, database, asOf, source.table); err != nil {
			return "", err
		}
	}
	return database, nil
}

func (s Statement) planFor(ctx *sql.Context, session Session, inputs []input) (p *plan, err error) {
	var key planKey
	for i := range inputs {
		key[i].schema, key[i].name = inputs[i].reader.Layout().Addr, inputs[i].reader.Name()
		key[i].isShort = inputs[i].reader.Layout().Whole != nil
	}
	s.mu.RLock()
	p, known := s.plans[key]
	s.mu.RUnlock()
	if !known {
		if p, err = s.newPlan(ctx, session, inputs); err != nil {
			return nil, err
		}
		s.shapes.mu.Lock()
		s.shapes.makeRoom(p.bytes(inputs))
		s.shapes.mu.Unlock()
		s.mu.Lock()
		if s.plans == nil {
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

// bytes is about what a plan, which may be nil, keeps in memory.
func (p *plan) bytes(inputs []input) int64 {
	size := planBytes
	if p != nil {
		size += outputBytes * len(p.outputs)
		for i := range inputs {
			size += table.WeightOf(inputs[i].reader.Layout())
		}
	}
	return int64(size)
}

// newPlan returns nil, and no error, if no statement of this shape can be answered from these tables.
func (s Statement) newPlan(ctx *sql.Context, session Session, inputs []input) (p *plan, err error) {
	var layouts []*layout.Layout
	for i := range inputs {
		layouts = append(layouts, inputs[i].reader.Layout())
	}
	if p = s.fit(layouts); p == nil {
		return nil, nil
	}
	if p.fields, err = session.Describe(ctx); err != nil || len(p.fields) != len(p.outputs) {
		return nil, err
	}
	return p, nil
}

// constants is a row with the values that do not come from the table, or nil if all do.
func (s Statement) constants(ctx *sql.Context, session Session, p *plan) ([]sqltypes.Value, error) {
	if !p.hasConstants {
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
