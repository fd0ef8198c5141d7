package planning

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// A join that searches no index keeps the rows of its right side in memory, by the values that its equalities compare.
// Those only narrow the candidates: the whole condition is tested on each pair.
func JoinRows() hook.Correction {
	return hook.Correction{Name: "joinrows", Node: correctKeys, Iterator: pairRows}
}

const (
	// largeTable is too large to be kept without an equality, or for the first few rows of the left side.
	largeTable, readsBeforeKeeping = 100_000, 3
	// maxWays bounds the arms of an OR that are each given a hash table.
	maxWays = 8
)

// pairing is the condition of such a join. The sides of its equalities are its children, so that they are corrected
// and find their columns as the condition does.
type pairing struct {
	condition sql.Expression
	// A pair that meets the condition meets all the equalities of at least one way.
	ways [][]equality
	// band is nil unless there is no way, and is as bandOn gives it.
	band  []equality
	state *pairingState
}

// pairingState is shared by the copies of a pairing.
type pairingState struct {
	// steady is set if the right side has the same rows in every run of the plan.
	steady bool
	// reads is how often the right side is yet to be read anew, before it is kept.
	reads int
	kept  *hashedRows
	// early is nil, or is tried before that.
	early *earlySearch
}

// newPairing takes the conditions on a table's rows. It has yet to be told what to test, and when to keep the rows.
func newPairing(ctx *sql.Context, table sql.Node, conditions []sql.Expression) *pairing {
	p := &pairing{condition: expression.NewTrue(), ways: waysToPair(ctx, table, conditions), state: &pairingState{}}
	if len(p.ways) == 0 {
		p.band = bandOn(ctx, table, conditions)
	}
	return p
}

// narrows is false if every row is a candidate.
func (p *pairing) narrows() bool { return len(p.ways) > 0 || p.band != nil }

// pairingFor is for a member of a join, whose planned rows are those of right.
func pairingFor(ctx *sql.Context, step joinStep, right sql.Node) (_ *pairing, err error) {
	m, conditions := step.member, step.on
	p := newPairing(ctx, m.node, conditions)
	p.state.steady = isSteady(ctx, right)
	switch large := storedTableOf(m.node) != nil && m.size.left > largeTable; {
	case step.index != nil && len(p.ways) == 1:
		conditions, err = slices.Concat(conditions, m.own), p.searchFirst(ctx, m.node, step.index, step.keys)
	case large && p.narrows():
		p.state.reads = readsBeforeKeeping
	case large:
		p.state.reads = math.MaxInt
	}
	if len(conditions) > 0 {
		p.condition = expression.JoinAnd(conditions...)
	}
	return p, err
}

// waysToPair is empty if every row of the table is a candidate for every other row.
func waysToPair(ctx *sql.Context, table sql.Node, conditions []sql.Expression) [][]equality {
	if found := hashableOn(ctx, table, conditions); len(found) > 0 {
		return [][]equality{found}
	}
	for _, condition := range conditions {
		arms := expression.SplitDisjunction(condition)
		if in, ok := condition.(*expression.InTuple); ok && plantree.IsOfType[expression.Tuple](in.Right()) {
			arms = comparison.Equalities(in.Left(), in.Right().Children())
		}
		var ways [][]equality
		for _, arm := range arms[:min(len(arms), maxWays)] {
			if found := hashableOn(ctx, table, plantree.Conjuncts(ctx, arm)); len(found) > 0 {
				ways = append(ways, found)
			}
		}
		if len(ways) == len(arms) {
			return ways
		}
	}
	return nil
}

func hashableOn(ctx *sql.Context, table sql.Node, conditions []sql.Expression) []equality {
	return slices.DeleteFunc(equalitiesOn(ctx, table, conditions), func(e equality) bool {
		_, _, ok := comparison.EqualityKeys(ctx, e.own, e.value)
		return !ok
	})
}

func (p *pairing) Resolved() bool { return p.condition.Resolved() }

func (p *pairing) String() string { return p.condition.String() }

func (p *pairing) Type(*sql.Context) sql.Type { return types.Boolean }

func (p *pairing) IsNullable(*sql.Context) bool { return true }

func (p *pairing) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return sql.EvaluateCondition(ctx, p.condition, row)
}

func (p *pairing) Children() []sql.Expression {
	children := []sql.Expression{p.condition}
	for _, e := range append(slices.Concat(p.ways...), p.band...) {
		children = append(children, e.own, e.value)
	}
	return children
}

func (p *pairing) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := &pairing{condition: children[0], state: p.state}
	children = children[1:]
	next := func(way []equality) []equality {
		way = slices.Clone(way)
		for i := range way {
			way[i].own, way[i].value, children = children[0], children[1], children[2:]
		}
		return way
	}
	for _, way := range p.ways {
		changed.ways = append(changed.ways, next(way))
	}
	changed.band = next(p.band)
	return changed, nil
}

// pairedRows is the right side of a join with a pairing.
type pairedRows struct{ sql.Node }

// GathersRows tells the limit on memory that this node uses some.
func (r *pairedRows) GathersRows() {}

func (r *pairedRows) Children() []sql.Node { return []sql.Node{r.Node} }

func (r *pairedRows) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &pairedRows{children[0]}, nil
}

// BuildRowIter implements sql.ExecBuilderNode.
func (r *pairedRows) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, row sql.Row) (sql.RowIter, error) {
	return executor.Build(ctx, r.Node, row)
}

// correctKeys applies the corrections to the keys of a join's search, which may be evaluated without being built.
func correctKeys(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	join, joins := node.(*plan.JoinNode)
	if !joins || !join.Op.IsLookup() {
		return node, transform.SameTree, nil
	}
	right, same, err := transform.NodeExprs(ctx, join.Right(), hook.RewriteExpression)
	if same == transform.NewTree && err == nil {
		node, err = join.WithChildren(ctx, join.Left(), right)
	}
	return node, same, err
}

func pairRows(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, outer sql.Row) (sql.RowIter, error) {
	join, joins := node.(*plan.JoinNode)
	if !joins || !plantree.IsOfType[*pairing](join.Filter) || join.ScopeLen > 0 {
		return nil, nil
	}
	p := join.Filter.(*pairing)
	if !p.state.steady {
		p.state.kept = nil
	}
	lefts, err := executor.Build(ctx, join.Left(), outer)
	if err != nil {
		return nil, err
	}
	r := &pairs{pairing: p, join: join, executor: executor, lefts: lefts, leftAt: len(outer)}
	r.rightAt = r.leftAt + len(join.Left().Schema(ctx))
	r.row = slices.Concat(outer, make(sql.Row, r.rightAt-r.leftAt+len(join.Right().Schema(ctx))))
	return r, nil
}

type pairs struct {
	*pairing
	join     *plan.JoinNode
	executor sql.NodeExecBuilder
	lefts    sql.RowIter
	// row has the columns of the joins further out, then those of the left side, and then those of the right side.
	row             sql.Row
	leftAt, rightAt int
	// rights is nil between two rows of the left side.
	rights  sql.RowIter
	matched bool
}

func (r *pairs) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if err := turns.SmallStep(ctx); err != nil {
			return nil, err
		}
		if r.rights == nil {
			if err := r.advance(ctx); err != nil {
				return nil, err
			}
		}
		right, err := r.rights.Next(ctx)
		if errors.Is(err, io.EOF) {
			clear(r.row[r.rightAt:])
			if err := r.closeRight(ctx); err != nil || !r.matched && r.join.Op.IsLeftOuter() {
				return slices.Clone(r.row[r.leftAt:]), err
			}
			continue
		} else if err != nil {
			return nil, err
		}
		copyEnd(r.row[r.rightAt:], right)
		if holds, err := r.Eval(ctx, r.row); err != nil || sql.IsTrue(holds) {
			r.matched = true
			return slices.Clone(r.row[r.leftAt:]), cmp.Or(err, ctx.Err())
		}
	}
}

// copyEnd fills dst with the last values of a row.
func copyEnd(dst, row sql.Row) { copy(dst, row[len(row)-len(dst):]) }

func (r *pairs) advance(ctx *sql.Context) error {
	left, err := r.lefts.Next(ctx)
	if err != nil {
		return err
	}
	copyEnd(r.row[r.leftAt:r.rightAt], left)
	rights, err := r.candidates(ctx)
	if err == nil {
		r.rights, r.matched = rights, false
	}
	return err
}

func (r *pairs) candidates(ctx *sql.Context) (sql.RowIter, error) {
	if rights, err := r.searchEarly(ctx, r.executor, r.row); rights != nil || err != nil {
		return rights, err
	}
	if r.state.kept == nil {
		rights, err := r.executor.Build(ctx, r.join.Right(), slices.Clone(r.row[:r.rightAt]))
		if r.state.reads--; r.state.reads >= 0 || err != nil {
			return rights, err
		}
		kept := newHashedRows(ctx, r.pairing)
		err = plantree.EachRow(ctx, rights, func(right sql.Row) error {
			copyEnd(r.row[r.rightAt:], right)
			return kept.add(ctx, slices.Clone(r.row[r.rightAt:]), r.row)
		})
		if err = cmp.Or(err, rights.Close(ctx)); err != nil {
			return nil, err
		}
		r.state.kept = kept
	}
	return r.state.kept.find(ctx, r.row)
}

func (r *pairs) closeRight(ctx *sql.Context) error {
	rights := r.rights
	if r.rights = nil; rights == nil {
		return nil
	}
	return rights.Close(ctx)
}

func (r *pairs) Close(ctx *sql.Context) error { return cmp.Or(r.closeRight(ctx), r.lefts.Close(ctx)) }
