package fastpath

import (
	"errors"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// maxExamined is the most searches and rows for a plan that does not stream, beside one of each for each listed value.
// The engine takes a larger statement: it accounts for its memory, and reads on several cores.
const maxExamined = 4096

// rowsPerStep is for rows whose fields are only compared and copied. Work on a shape or a large value takes its own step.
const rowsPerStep = 64

var (
	// errEnough stops the operators once the result is complete.
	errEnough = errors.New("no more rows are needed")
	// errGaveUp declines a statement after work that is likely to be wasted on the next of its shape too.
	errGaveUp = errors.New("the rows need the engine")
	// errDeclinedLate stands for a mistake in this package: the engine would send the same rows again.
	errDeclinedLate = errors.New("internal error: a lookup cannot go on after its first rows")
)

// operator is a step of a plan. It is shared by all statements of a shape, so what changes is kept in the run.
type operator interface {
	// take is called for each row, which is in the run's registers.
	take(r *run) error
	// finish is called after the last.
	finish(r *run) error
}

// lookup extends the current row with each that it finds in an index. The first of a plan is its scan, and any other
// is a join.
type lookup struct {
	source int
	index  *layout.Index
	// equal, list, lower and upper are as in a path.
	equal        []register
	list         *list
	lower, upper bound
	reverse      bool
	// relation, if not nil, is about the column in shape.
	relation *relation
	shape    register
	tags     []tagCondition
	tests    []test
	// optional passes on a row with NULLs if nothing matches.
	optional bool
	// whole is set if the lookup reads all of its table.
	whole bool
	// Each of the columns is read into one of the registers.
	columns   []int
	registers []register
	next      operator
}

type bound struct {
	register       register
	set, inclusive bool
}

func (p *planner) newLookup(a *path, next operator) *lookup {
	l := &lookup{
		source: a.source, index: a.index, reverse: a.reverse, tags: p.tagConditions(a.rest), tests: p.tests(a.rest),
		optional: p.sources[a.source].optional, whole: a.rank() == 0 && !a.widens, next: next,
	}
	keyColumn := func() column { return column{a.source, a.index.Declared[len(l.equal)]} }
	for _, t := range a.equal {
		l.equal = append(l.equal, p.rightSide(t, keyColumn()))
	}
	boundOf := func(t *term) bound {
		if t == nil {
			return bound{}
		}
		return bound{p.rightSide(*t, keyColumn()), true, t.comparison&equal != 0}
	}
	l.lower, l.upper = boundOf(a.lower), boundOf(a.upper)
	if a.list != nil {
		l.list = p.newList(*a.list, a.index.Order[len(l.equal)])
	}
	if a.relation != nil {
		l.relation, l.shape = a.relation.relation, p.load(keyColumn())
	}
	return l
}

func (b bound) at(row [][]byte) table.Bound {
	if !b.set {
		return table.Bound{}
	}
	return table.Bound{Field: row[b.register], Inclusive: b.inclusive}
}

func (l *lookup) take(r *run) error {
	matched, err := l.search(r)
	if matched || err != nil || !l.optional {
		return err
	}
	for _, register := range l.registers {
		r.row[register] = nil
	}
	return l.next.take(r)
}

func (l *lookup) search(r *run) (matched bool, err error) {
	in := &r.inputs[l.source]
	if l.whole && !r.plan.streams && in.reader.Count() > maxExamined && r.limit > maxExamined {
		return false, ErrDeclined
	}
	in.key = in.key[:0]
	for _, register := range l.equal {
		if r.row[register] == nil {
			return false, nil
		}
		in.key = append(in.key, r.row[register])
	}
	query := table.Query{
		Index: l.index.Name, Equal: in.key, Lower: l.lower.at(r.row), Upper: l.upper.at(r.row),
		Reverse: l.reverse, Columns: l.columns,
	}
	if l.list == nil {
		return l.read(r, &query)
	}
	query.Equal = append(query.Equal, nil)
	fields := r.lists[l.list.index]
	for i := range fields {
		if l.reverse {
			i = len(fields) - 1 - i
		}
		query.Equal[len(l.equal)] = fields[i]
		found, err := l.read(r, &query)
		matched = matched || found
		if err != nil {
			return matched, err
		}
	}
	return matched, nil
}

func (l *lookup) read(r *run, query *table.Query) (matched bool, err error) {
	reader := &r.inputs[l.source].reader
	// Where chunks come from upstream, the engine sends for the rows of many searches at once.
	if r.searches++; r.searches > 1 && reader.IsCold() {
		return false, ErrDeclined
	}
	var search *spatialSearch
	if l.relation != nil {
		if search, err = l.relation.begin(r.ctx, l.shapeCodec(reader), r.literals); err != nil {
			return false, err
		}
		query.Area = &search.area
	} else if l.index.Spatial {
		query.Area = &r.measuring.area
	}
	rows, err := reader.Select(r.ctx, query)
	for err == nil {
		if r.examined++; r.examined > maxExamined+2*len(r.listed) && !r.plan.streams {
			return false, errGaveUp
		}
		if r.examined%rowsPerStep == 0 {
			if err := turns.Step(r.ctx); err != nil {
				return false, err
			}
		}
		if more, err := rows.Advance(r.ctx); !more {
			return matched, err
		}
		for i, register := range l.registers {
			r.row[register] = rows.Field(i)
		}
		var passes bool // as in the engine, no shape is decoded for nothing
		if passes, err = r.tagsHold(l.tags); passes && search != nil && !(search.holdsInside && rows.IsInside()) {
			passes, err = l.relates(r, search)
		}
		if passes && r.allHold(l.tests) {
			matched, err = true, l.next.take(r)
		}
	}
	return matched, err
}

func (l *lookup) shapeCodec(reader *table.Reader) layout.Codec {
	return reader.Layout().Columns[l.index.Declared[0]].Codec
}

func (l *lookup) relates(r *run, search *spatialSearch) (bool, error) {
	result, err := r.evaluate(search.call, column{l.source, l.index.Declared[0]}, r.row[l.shape])
	return result == true, r.failure(err)
}

func (l *lookup) finish(r *run) error { return l.next.finish(r) }

// filter passes on the rows for which all its tests hold.
type filter struct {
	tags  []tagCondition
	tests []test
	next  operator
}

func (f *filter) take(r *run) error {
	if holds, err := r.tagsHold(f.tags); !holds || !r.allHold(f.tests) {
		return err
	}
	return f.next.take(r)
}

func (f *filter) finish(r *run) error { return f.next.finish(r) }

// show adds each row to the result at once.
type show struct{}

func (show) take(r *run) error {
	if err := r.show(r.row); err != nil || r.shown < r.limit {
		return err
	}
	return errEnough
}

func (show) finish(*run) error { return nil }
