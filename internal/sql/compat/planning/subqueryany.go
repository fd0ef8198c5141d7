package planning

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// anyCall is `sought operator ANY (subquery)`, of which IN is a case. It is true if the comparison holds for a row of
// the subquery, or else NULL if it is unknown for one.
type anyCall struct {
	scalar.SubqueryCall
	sought []sql.Expression
	*anyTest
}

// anyTest compares the sought values with the rows of a subquery.
type anyTest struct {
	operator string
	// left and right have the two rows that are being compared.
	left, right *plantree.ParameterFrame
	holds       []sql.Expression
	// leftKeys and rightKeys are nil unless equal rows can be found by their keys.
	leftKeys, rightKeys []sql.Expression
	// ordered is the type of a subquery whose least and greatest values can stand for all.
	ordered sql.Type

	// kept is nil until an uncorrelated subquery has run.
	kept *keptRows
}

// keptRows are what is needed of a subquery's rows. Those that have a key and no NULL are in the set.
type keptRows struct {
	set           *scalar.RowSet
	keyed, others []sql.Row
}

var comparisons = map[string]func(left, right sql.Expression) sql.Expression{
	"=":  func(l, r sql.Expression) sql.Expression { return expression.NewEquals(l, r) },
	"!=": func(l, r sql.Expression) sql.Expression { return expression.NewNot(expression.NewEquals(l, r)) },
	"<":  func(l, r sql.Expression) sql.Expression { return expression.NewLessThan(l, r) },
	"<=": func(l, r sql.Expression) sql.Expression { return expression.NewLessThanOrEqual(l, r) },
	">":  func(l, r sql.Expression) sql.Expression { return expression.NewGreaterThan(l, r) },
	">=": func(l, r sql.Expression) sql.Expression { return expression.NewGreaterThanOrEqual(l, r) },
}

func (in isolator) newAnyCall(
	ctx *sql.Context, call scalar.SubqueryCall, sought sql.Expression, operator string, ignoresTimeOfDay bool,
) (sql.Expression, error) {
	lefts, rights := scalar.PartsOfRow(
		ctx,
		sought,
	), scalar.PartsOfRow(
		ctx,
		scalar.ValueCall{SubqueryCall: call, Column: scalar.WholeRow},
	)
	if len(lefts) != len(rights) {
		return nil, sql.ErrInvalidOperandColumns.New(len(lefts), len(rights))
	}
	if len(lefts) > 1 && operator != "=" {
		return nil, sql.ErrInvalidOperandColumns.New(1, len(lefts))
	}
	if plantree.HasNode(call.Isolated.Plan, func(node sql.Node) bool { return plantree.TableOf(node) != nil }) &&
		len(call.Arguments) == 0 {
		call.Isolated.Volatile = false // a random sample of a table is drawn once
	}
	test := &anyTest{operator: operator, left: &plantree.ParameterFrame{}, right: &plantree.ParameterFrame{}}
	keyed := operator == "="
	for i := range lefts {
		left, right := &plantree.Parameter{
			Frame:  test.left,
			Index:  i,
			Like:   lefts[i],
			Marker: plantree.Unknown,
		}, &plantree.Parameter{
			Frame:  test.right,
			Index:  i,
			Like:   rights[i],
			Marker: plantree.Unknown,
		}
		a, b := left.Type(ctx), right.Type(ctx)
		if types.IsTuple(a) {
			return nil, sql.ErrInvalidOperandColumns.New(1, types.NumColumns(a))
		}
		if types.IsGeometry(a) != types.IsGeometry(b) && a != types.Null && b != types.Null {
			return nil, geometry.ErrNotShape
		}
		comparison := comparisons[operator](left, right)
		if !ignoresTimeOfDay {
			comparison = comparisons[operator](besideDate(ctx, left, right), besideDate(ctx, right, left))
		}
		holds, err := in.planned(ctx, comparison)
		if err != nil {
			return nil, err
		}
		var leftKey, rightKey sql.Expression
		equals, ok := holds.(*expression.Equals)
		if ok {
			leftKey, rightKey, ok = typing.EqualityKeys(ctx, equals.Left(), equals.Right())
		}
		if holds, err = correctedExpression(ctx, holds); err != nil {
			return nil, err
		}
		test.holds, keyed = append(test.holds, holds), keyed && ok
		test.leftKeys, test.rightKeys = append(test.leftKeys, leftKey), append(test.rightKeys, rightKey)
		if operator != "=" && (types.IsNumber(a) && types.IsNumber(b) || types.IsTime(a) && types.IsTime(b)) {
			test.ordered = b
		}
	}
	if !keyed {
		test.leftKeys, test.rightKeys = nil, nil
	}
	return anyCall{call, lefts, test}, nil
}

// planned gives a condition the corrections that it would get in a WHERE.
func (in isolator) planned(ctx *sql.Context, condition sql.Expression) (sql.Expression, error) {
	node, err := hook.ApplyPlanHooks(ctx, in.analyzer, plan.NewFilter(ctx, condition, plan.NewResolvedDualTable()))
	if err != nil {
		return nil, err
	}
	return node.(*plan.Filter).Expression, nil
}

// correctedExpression is for an expression that is not part of any node, where the hooks would find it.
func correctedExpression(ctx *sql.Context, e sql.Expression) (_ sql.Expression, err error) {
	same := transform.NewTree
	for round := 0; same == transform.NewTree && err == nil && round < hook.MaxRewrites; round++ {
		e, same, err = transform.Expr(ctx, e, hook.RewriteExpression)
	}
	return e, err
}

func (c anyCall) Type(*sql.Context) sql.Type { return types.Boolean }

func (c anyCall) String() string {
	return fmt.Sprintf("(%s %s ANY %s)", c.sought, c.operator, c.SubqueryCall.String())
}

func (c anyCall) Describe(ctx *sql.Context, options sql.DescribeOptions) string {
	return fmt.Sprintf("%s %s ANY %s", c.sought, c.operator, c.SubqueryCall.Describe(ctx, options))
}

func (c anyCall) Children() []sql.Expression {
	return slices.Concat(c.sought, c.SubqueryCall.Children())
}

func (c anyCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return anyCall{c.With(children[len(c.sought):]), children[:len(c.sought)], c.anyTest}, nil
}

func (c anyCall) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	if c.left.Values, err = plantree.Evaluate(ctx, c.left.Values[:0], c.sought, row); err != nil {
		return nil, err
	}
	var result any = false
	undecided := func(row sql.Row) (bool, error) {
		holds, err := c.holdsFor(ctx, row)
		if holds != false {
			result = holds
		}
		return holds != true, err
	}
	if c.IsConstant() {
		err = c.eachCandidate(ctx, undecided)
		return result, err
	}
	arguments, err := plantree.Evaluate(ctx, nil, c.Arguments, row)
	if err == nil {
		err = c.Isolated.Each(ctx, arguments, undecided)
	}
	return result, err
}

// holdsFor gives true, false or nil.
func (t *anyTest) holdsFor(ctx *sql.Context, row sql.Row) (any, error) {
	t.right.Values = row
	var all any = true
	for _, comparison := range t.holds {
		holds, err := sql.EvaluateCondition(ctx, comparison, nil)
		if holds == false || err != nil {
			return false, err
		}
		if holds == nil {
			all = nil
		}
	}
	return all, nil
}

// eachCandidate visits those rows of an uncorrelated subquery that can decide the answer.
func (c anyCall) eachCandidate(ctx *sql.Context, visit func(sql.Row) (bool, error)) error {
	if err := c.keepRows(ctx); err != nil {
		return err
	}
	keyed := c.kept.keyed
	if c.leftKeys != nil {
		key, err := plantree.Evaluate(ctx, nil, c.leftKeys, nil)
		if err != nil {
			return err
		}
		switch {
		case !slices.Contains(key, nil):
			position, err := c.kept.set.Position(ctx, key)
			if err != nil {
				return err
			}
			keyed = keyed[max(position-1, 0):position]
		case len(key) == 1: // which is unknown for any row
			keyed = keyed[:min(len(keyed), 1)]
		}
	}
	for _, rows := range [][]sql.Row{keyed, c.kept.others} {
		for _, row := range rows {
			if more, err := visit(row); !more || err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (c anyCall) keepRows(ctx *sql.Context) error {
	if c.kept != nil {
		return nil
	}
	kept, hasNull := &keptRows{set: scalar.NewRowSet(scalar.KeyerOf(ctx, c.rightKeys))}, false
	err := c.Isolated.Each(ctx, nil, func(row sql.Row) (_ bool, err error) {
		switch {
		case len(row) == 1 && row[0] == nil:
			hasNull = true
		case c.rightKeys != nil:
			c.right.Values = row
			err = kept.addByKey(ctx, c.rightKeys, row)
		case c.ordered != nil:
			err = kept.addIfExtreme(ctx, c.ordered, row)
		default:
			limits.Keep(ctx, row, 0)
			kept.others = append(kept.others, row.Copy())
		}
		return true, err
	})
	if hasNull {
		kept.others = append(kept.others, sql.Row{nil})
	}
	if err == nil {
		c.kept = kept
	}
	return err
}

func (k *keptRows) addByKey(ctx *sql.Context, keys []sql.Expression, row sql.Row) error {
	key, err := plantree.Evaluate(ctx, nil, keys, nil)
	if err != nil || slices.Contains(key, nil) {
		k.others = append(k.others, row.Copy())
		return err
	}
	position, err := k.set.AddNumbered(ctx, key)
	if position > len(k.keyed) {
		k.keyed = append(k.keyed, row.Copy())
	}
	return err
}

// addIfExtreme keeps the least value in the first place, and the greatest in the second.
func (k *keptRows) addIfExtreme(ctx *sql.Context, typ sql.Type, row sql.Row) error {
	if k.others == nil {
		k.others = []sql.Row{row.Copy(), row.Copy()}
	}
	for i, beyond := range []int{-1, 1} {
		order, err := scalar.Comparing(typ).Compare(ctx, row[0], k.others[i][0])
		if err != nil {
			return err
		}
		if order*beyond > 0 {
			k.others[i] = row.Copy()
		}
	}
	return nil
}
