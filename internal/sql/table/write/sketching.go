package write

import (
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

const (
	// worthSketching is the number of rows from which it pays to wake another core.
	worthSketching = 2 * literals.PartSize
	// The sketches that wait for their turn are bounded in parts, and by the bytes that their rows may have.
	mostPartsAhead, mostBytesAhead = 256, 32 << 20
)

// partsAhead goes by the widest row that a table can store. Sketches have no value that lies outside its row.
func partsAhead(l *layout.Layout) int {
	const smallField, widestRow = 32, 1 << 16
	size := l.TargetRowSize()
	for i := range l.Columns {
		codec := &l.Columns[i].Codec
		if text, isText := codec.Type.(sql.StringType); isText && codec.Encoding.IsTerminated() {
			size += int(min(text.MaxByteLength(), widestRow))
		}
		size += smallField
	}
	return min(mostPartsAhead, mostBytesAhead/literals.PartSize/min(size, widestRow))
}

// sketching hands the rows of a long statement to sketchers in parts, and gives it their sketches in order.
// Only idle changes while they work.
type sketching struct {
	ctx     *sql.Context
	session statementSession
	write   *literals.Write
	catalog sql.Catalog
	name    string
	layout  *layout.Layout
	// storage and rows are as the statement found them.
	storage *edits.Storage
	rows    edits.Map
	// foretells is set if rows may be foregone, and treeIsOriginal if the tree of rows is as the transaction found it.
	foretells, treeIsOriginal bool
	// pattern is only ever copied.
	pattern formulas

	// idle is a stack, so that a goroutine mostly gets the sketcher back whose memory its core has.
	mu   sync.Mutex
	idle []*sketcher
}

// sketchedPart is the work on some consecutive rows. It is never used again, since a write to its memory would have to
// take that from another core.
type sketchedPart struct {
	firsts firstWrites
	// A row that is foregone has no sketch. sketches is nil if all are.
	foregone [literals.PartSize]foregoneRow
	sketches *[literals.PartSize]table.Sketch
	// scripts has the edits of the foregone rows, by the position of their index.
	scripts []edits.Script
	// rest are the last rows of an INSERT's part, whose values the statement must read for itself.
	rest literals.List
}

// fetch asks for the memory that the statement will read all at once, so that the waits for it overlap.
func (p *sketchedPart) fetch() {
	chunk.TouchList(p.foregone[:])
	for i := range p.scripts {
		p.scripts[i].Touch()
	}
}

// newSketching returns nil if a statement of so many rows does better without.
func (r *recipeRun) newSketching(
	ctx *sql.Context, t *table.Table, c *coding.Coder, count int, assignments []assignment,
) *sketching {
	l := r.layout
	if count < worthSketching || l.Keyless || l.HasVirtual || l.Primary.HasLargeField ||
		chunk.Cold(t.Root.Storage.Source.Chunks) != nil {
		return nil
	}
	// Where clocks go back, the rows that a statement has read so far decide whether it may store a time.
	isTimestamp := func(column layout.Column) bool { return types.IsTimestampType(column.Codec.Type) }
	if !calendar.ViewOf(ctx).IsUTC() && slices.ContainsFunc(l.Columns, isTimestamp) {
		return nil
	}
	session, isOurs := ctx.Session.(statementSession)
	table, err := t.Current(ctx)
	if !isOurs || err != nil {
		return nil
	}
	pattern, err := r.formulas(ctx, c, assignments).clone(ctx)
	if err != nil {
		return nil
	}
	return &sketching{
		ctx: ctx, session: session, write: r.write, catalog: r.functions.Catalog, name: t.Name(), layout: l,
		storage: new(t.Root.Storage), rows: table.Maps[0], pattern: pattern,
		foretells: mayBeForegone(ctx, t.Root, t.Name(), l), treeIsOriginal: hasOriginalTree(ctx, t.Root, t.Name(), table),
	}
}

func (r *recipeRun) formulas(ctx *sql.Context, c *coding.Coder, assignments []assignment) (f formulas) {
	const worthCloning = 8 << 10 // bytes of SQL
	if r.insert == nil && len(assignments) == 0 || !hasRepeatableColumns(r.layout) {
		return f
	}
	if slices.ContainsFunc(r.layout.Columns, func(c layout.Column) bool { return c.Default != "" || c.OnUpdate != "" }) {
		if f.rules, _ = c.LoadRules(ctx); f.rules == nil { // the row that needs them meets the error
			return f
		}
	}
	if f.hasRules = true; r.write.Repeatable && r.write.SampleSize() <= worthCloning {
		f.assignments = assignments
	}
	return f
}

func (g *sketching) takeSketcher() (_ *sketcher, err error) {
	g.mu.Lock()
	if last := len(g.idle) - 1; last >= 0 {
		r := g.idle[last]
		g.idle = g.idle[:last]
		g.mu.Unlock()
		return r, nil
	}
	g.mu.Unlock()
	r := &sketcher{
		sketching: g, ctx: new(*g.ctx), session: quietSession{statementSession: g.session},
		coder: coding.NewCoder(g.layout, g.name, noBlobs{}),
	}
	r.ctx.Session = &r.session
	r.constants = g.write.NewReader(r.ctx, &literals.Functions{Catalog: g.catalog})
	r.formulas, err = g.pattern.clone(r.ctx)
	r.coder.Rules = r.formulas.rules
	return r, err
}

// each has prepare called for every part of count rows, on any goroutine, and finish in their order. A part that could
// not be prepared comes to finish as nil.
func (g *sketching) each(
	count int, prepare func(_ *sketcher, first, end int, _ *sketchedPart), finish func(first, end int, _ *sketchedPart) error,
) error {
	const size = literals.PartSize
	ahead := partsAhead(g.layout)
	for start := 0; start < count; start += ahead * size {
		parts := make([]*sketchedPart, min((count-start+size-1)/size, ahead))
		bounds := func(i int) (first, end int) { return start + i*size, min(start+(i+1)*size, count) }
		err := parallel.InOrder(len(parts), func(i int) {
			r, err := g.takeSketcher()
			if err != nil || turns.Step(r.ctx) != nil {
				return
			}
			part := r.newPart()
			first, end := bounds(i)
			prepare(r, first, end, part)
			parts[i] = part
			g.mu.Lock()
			g.idle = append(g.idle, r)
			g.mu.Unlock()
		}, func(i int) error {
			if err := turns.Step(g.ctx); err != nil {
				return err
			}
			first, end := bounds(i)
			part := parts[i]
			parts[i] = nil
			return finish(first, end, part)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// insert is recipeRun.insertList for all of a statement's rows.
func (g *sketching) insert(r *recipeRun, in *insertion) error {
	plan := in.insertPlan
	return g.each(g.write.Rows.Count, func(by *sketcher, first, _ int, part *sketchedPart) {
		part.rest = by.sketchListed(plan, g.write.Part(first), part)
	}, func(first, end int, part *sketchedPart) error {
		if part == nil {
			return r.insertList(g.ctx, in, g.write.Part(first))
		}
		if done, err := g.carryOutAll(in.editor, part, end-first); done || err != nil {
			in.countForegone(part.firsts.rows, part.firsts.stored)
			return err
		}
		part.fetch()
		for i := range end - first - part.rest.Count {
			write, holds, err := confirm(g.ctx, in.editor, part, i)
			switch {
			case err != nil:
			case holds:
				err = in.addForegone(g.ctx, &write)
			case part.foregone[i].isKnown:
				err = r.insertList(g.ctx, in, part.foregone[i].listed)
			default:
				err = in.addSketched(g.ctx, &part.sketches[i])
			}
			if err != nil {
				return err
			}
		}
		return r.insertList(g.ctx, in, part.rest)
	})
}

// found visits the rows that a read of whole keys would give, and has an editor follow the sketch of each. It does not
// visit those that are foregone, but writes them, and calls count.
func (g *sketching) found(sought *table.Rows, unread []int, e *table.Editor, count func(rows int)) foundRows {
	among := func(first, end int) *table.Rows {
		some := *sought
		some.Spans = sought.Spans[first:end]
		return &some
	}
	return func(visit func(sql.Row) error) error {
		return g.each(len(sought.Spans), func(by *sketcher, first, end int, part *sketchedPart) {
			by.sketchSought(among(first, end), unread, part)
		}, func(first, end int, part *sketchedPart) error {
			if part == nil {
				return table.DrainRows(g.ctx, among(first, end), visit)
			}
			if done, err := g.carryOutAll(e, part, end-first); done || err != nil {
				count(end - first)
				return err
			}
			part.fetch()
			defer e.Follow(nil)
			for i := range end - first {
				write, holds, err := confirm(g.ctx, e, part, i)
				var d *table.Sketch
				if !part.foregone[i].isKnown {
					d = &part.sketches[i]
				}
				switch e.Follow(d); {
				case err != nil:
				case holds:
					count(1)
					err = carryOut(g.ctx, e.Writer, &write)
				case d != nil && d.Stored.Values != nil:
					err = visit(d.Stored.Values)
				default:
					err = table.DrainRows(g.ctx, among(first+i, first+i+1), visit)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
}
