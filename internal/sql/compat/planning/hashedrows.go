package planning

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// hashedRows has rows in memory, and finds those that may meet some equalities.
type hashedRows struct {
	rows []sql.Row
	ways []*rowsByKey
	band *rowsByBand
}

// rowsByKey has the positions of rows by the own sides of equalities.
type rowsByKey struct {
	equalities []equality
	keys       *scalar.Keyer
	// groups has the positions for each key, whose number in numbers is one more than its place here.
	numbers scalar.RowNumbers
	groups  [][]int
	values  sql.Row
}

func newHashedRows(ctx *sql.Context, p *pairing) *hashedRows {
	k := &hashedRows{}
	if p.band != nil {
		k.band = &rowsByBand{band: p.band}
	}
	for _, way := range p.ways {
		by := &rowsByKey{keys: &scalar.Keyer{}}
		for _, e := range way {
			if own, value, ok := comparison.EqualityKeys(
				ctx,
				comparison.WithAllDigits(ctx, e.own),
				comparison.WithAllDigits(ctx, e.value),
			); ok {
				by.equalities = append(by.equalities, equality{own, value, e.nullSafe})
				by.keys.Add(own.Type(ctx))
			}
		}
		k.ways = append(k.ways, by)
	}
	return k
}

// keyOf is false for a key with a NULL that equals nothing.
func (by *rowsByKey) keyOf(ctx *sql.Context, row sql.Row, own bool) (key []byte, ok bool, _ error) {
	by.values = by.values[:0]
	for _, e := range by.equalities {
		side := e.value
		if own {
			side = e.own
		}
		value, err := side.Eval(ctx, row)
		if value == nil && !e.nullSafe || err != nil {
			return nil, false, err
		}
		by.values = append(by.values, value)
	}
	key, err := by.keys.Of(ctx, by.values)
	return key, err == nil, err
}

// add keeps a row. Its keys are read from whole, in which the equalities find their columns.
func (k *hashedRows) add(ctx *sql.Context, row, whole sql.Row) error {
	for _, by := range k.ways {
		key, ok, err := by.keyOf(ctx, whole, true)
		if err != nil {
			return err
		} else if !ok {
			continue
		}
		number := by.numbers.Get(key)
		if number == 0 {
			by.groups = append(by.groups, nil)
			number = len(by.groups)
			by.numbers.Set(key, number)
		}
		by.groups[number-1] = append(by.groups[number-1], len(k.rows))
	}
	limits.Keep(ctx, row, 0)
	if k.rows = append(k.rows, row); k.band != nil {
		return k.band.add(ctx, whole, len(k.rows)-1)
	}
	return nil
}

// find gives the candidates for the values that the equalities have in a row.
func (k *hashedRows) find(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	if k.band != nil {
		positions, err := k.band.find(ctx, row)
		return &rowsAt{k.rows, positions}, err
	}
	if len(k.ways) == 0 || len(k.rows) == 0 {
		return sql.RowsToRowIter(k.rows...), nil
	}
	var positions []int
	for _, by := range k.ways {
		key, ok, err := by.keyOf(ctx, row, false)
		if err != nil {
			return nil, err
		}
		switch number := by.numbers.Get(key); {
		case !ok || number == 0:
		case positions == nil:
			positions = by.groups[number-1]
		default:
			positions = slices.Concat(positions, by.groups[number-1])
			slices.Sort(positions)
			positions = slices.Compact(positions)
		}
	}
	return &rowsAt{k.rows, positions}, nil
}

type rowsAt struct {
	rows      []sql.Row
	positions []int
}

func (r *rowsAt) Next(*sql.Context) (sql.Row, error) {
	if len(r.positions) == 0 {
		return nil, io.EOF
	}
	row := r.rows[r.positions[0]]
	r.positions = r.positions[1:]
	return row, nil
}

func (r *rowsAt) Close(*sql.Context) error { return nil }

// maxKeptRows bounds a keptTable. A larger source is read anew in each run.
const maxKeptRows = 1 << 20

// keptTable stands in for a missing index in a plan with parameters. From its second run on it has the rows of its
// source in memory, and gives only those that may meet the conditions.
type keptTable struct {
	source sql.Node
	// by is never evaluated as a whole.
	by *pairing
}

// keptBetweenRuns filters a planned node. If only the conditions change from run to run, the node runs just twice.
func keptBetweenRuns(ctx *sql.Context, source sql.Node, conditions []sql.Expression) sql.Node {
	varying, fixed := syntax.Partition(conditions, func(e sql.Expression) bool { return varies(ctx, e) })
	_, kept := source.(*keptTable)
	if kept || !slices.ContainsFunc(varying, func(e sql.Expression) bool { return hasParameter(ctx, e) }) ||
		!isSteady(ctx, source) {
		return plantree.FilteredBy(ctx, source, conditions)
	}
	by := newPairing(ctx, source, varying)
	by.state.reads = 1
	return plantree.FilteredBy(ctx, &keptTable{plantree.FilteredBy(ctx, source, fixed), by}, varying)
}

func (t *keptTable) Resolved() bool { return t.source.Resolved() }

func (t *keptTable) IsReadOnly() bool { return true }

func (t *keptTable) Children() []sql.Node { return []sql.Node{t.source} }

func (t *keptTable) Schema(ctx *sql.Context) sql.Schema { return t.source.Schema(ctx) }

func (t *keptTable) Expressions() []sql.Expression { return []sql.Expression{t.by} }

// TakesCorrections makes it a hook.Correctable.
func (t *keptTable) TakesCorrections() {}

// GathersRows tells the limit on memory that this node uses some.
func (t *keptTable) GathersRows() {}

func (t *keptTable) String() string {
	printer := sql.NewTreePrinter()
	_ = printer.WriteNode("Kept(by %s)", t.by.Children()[1:])
	_ = printer.WriteChildren(t.source.String())
	return printer.String()
}

func (t *keptTable) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &keptTable{children[0], t.by}, nil
}

func (t *keptTable) WithExpressions(_ *sql.Context, exprs ...sql.Expression) (sql.Node, error) {
	return &keptTable{t.source, exprs[0].(*pairing)}, nil
}

// BuildRowIter implements sql.ExecBuilderNode.
func (t *keptTable) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row) (sql.RowIter, error) {
	if rows, err := t.by.searchEarly(ctx, executor, nil); rows != nil || err != nil {
		return rows, err
	}
	state := t.by.state
	if state.reads--; state.reads == -1 {
		if err := t.keep(ctx, executor, outer); err != nil {
			return nil, err
		}
	}
	if state.kept == nil && state.early != nil { // of a table too large to keep
		state.early.budget = math.Inf(1)
	}
	if state.kept == nil {
		return executor.Build(ctx, t.source, outer)
	}
	return state.kept.find(ctx, nil)
}

func (t *keptTable) keep(ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row) (err error) {
	rows, err := executor.Build(ctx, t.source, outer)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, rows.Close(ctx)) }()
	kept := newHashedRows(ctx, t.by)
	for range maxKeptRows {
		row, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			t.by.state.kept = kept
			return nil
		} else if err != nil {
			return err
		}
		if err := kept.add(ctx, row.Copy(), row); err != nil {
			return err
		}
	}
	return nil
}
