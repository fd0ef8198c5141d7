package compat

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sqldb/compat/expansion"
)

// Under MySQL's Unicode collations 'ß' equals 'ss', and a combining accent counts for nothing. The engine gives each
// character one weight, so texts are respelt before it compares them. Indexes have Dolt's order, and are not corrected.
func init() {
	Register(Correction{
		Name: "expansions", Order: orderOfExpansions, Plan: planRespelling, PlansSimpleWrites: true,
		Expression: operandChange(respeltPairs).apply, Node: sortRespelt,
	})
}

// Respelt is a text in which each character has been given one weight. It prints as the text does.
type Respelt struct {
	sql.Expression
	Spellings *expansion.Table
}

// CollationCoercibility implements sql.CollationCoercible.
func (r *Respelt) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, r.Expression)
}

// Children implements sql.Expression.
func (r *Respelt) Children() []sql.Expression { return []sql.Expression{r.Expression} }

// WithChildren implements sql.Expression.
func (r *Respelt) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Respelt{children[0], r.Spellings}, nil
}

// Eval implements sql.Expression.
func (r *Respelt) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := r.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return respell(ctx, r.Spellings, value)
}

func respell(ctx context.Context, spellings *expansion.Table, value any) (_ any, err error) {
	if value == nil || spellings == nil {
		return value, nil
	}
	text, ok := value.(string)
	if !ok {
		if text, err = types.ConvertToString(ctx, value, types.LongText, nil); err != nil {
			return nil, err
		}
	}
	if respelt := spellings.Respell(text); respelt != text {
		return respelt, nil
	}
	return value, nil
}

// asStored undoes Respelt, for what must agree with the order of an index.
func asStored(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if respelt, ok := e.(*Respelt); ok {
		return respelt.Expression, transform.NewTree, nil
	}
	return e, transform.SameTree, nil
}

func respeltPairs(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	return eachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if !isText(ctx, left) || !isText(ctx, right) {
			return left, right, transform.SameTree
		}
		collation, _ := resolve(ctx, left, right)
		spellings := expansion.Of(collation)
		left, sameLeft := respeltOnce(spellings, left)
		right, sameRight := respeltOnce(spellings, right)
		return left, right, sameLeft && sameRight
	})
}

// respeltOnce leaves alone a text that needs no respelling, as far as is known before it is read.
func respeltOnce(spellings *expansion.Table, e sql.Expression) (sql.Expression, transform.TreeIdentity) {
	if spellings == nil || isOfType[*Respelt](e) {
		return e, transform.SameTree
	}
	if literal, ok := e.(*expression.Literal); ok {
		if text, ok := literal.Value().(string); ok && spellings.Respell(text) == text {
			return e, transform.SameTree
		}
	}
	return &Respelt{e, spellings}, transform.NewTree
}

func sortRespelt(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return changeSortKeys(ctx, node, func(key sql.Expression) sql.Expression {
		if respelt, same := respeltOnce(expansion.OfType(key.Type(ctx)), key); same == transform.NewTree {
			return respelt
		}
		return nil
	})
}

// planRespelling mends the comparisons that the optimizer would decide by itself. It folds one of constants, and joins
// by ranges for an inequality of columns.
func planRespelling(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if conditionsOf(ctx, node) == nil {
				return node, transform.SameTree, nil
			}
			return transform.OneNodeExpressions(ctx, node, respellBeforeOptimizer)
		})
}

func respellBeforeOptimizer(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if !e.Resolved() {
		return e, transform.SameTree, nil
	}
	changed, same, err := operandChange(weighedPairs).apply(ctx, e)
	if same == transform.SameTree || err != nil {
		return e, transform.SameTree, err
	}
	variables := 0
	for _, operand := range e.Children() {
		if !isConstant(ctx, operand) {
			variables++
		}
	}
	isEquality := isOfType[*expression.Equals](e) || isOfType[*expression.NullSafeEquals](e)
	if variables == 0 || variables > 1 && !isEquality {
		return changed, same, nil
	}
	return e, transform.SameTree, nil
}

// weighedPairs takes the place of respeltPairs before the optimizer, which would fold a Respelt without its collation.
func weighedPairs(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	if _, _, same = respeltPairs(ctx, left, right); same == transform.SameTree {
		return left, right, same
	}
	return byWeights(ctx, left, right)
}

// comparer orders the values of one type.
type comparer interface {
	Compare(ctx context.Context, a, b any) (int, error)
}

// comparing returns MySQL's order for a type.
func comparing(typ sql.Type) comparer {
	if spellings := expansion.OfType(typ); spellings != nil {
		return respeltOrder{padded(typ), spellings}
	}
	return padded(typ)
}

type respeltOrder struct {
	plain     comparer
	spellings *expansion.Table
}

func (o respeltOrder) Compare(ctx context.Context, a, b any) (_ int, err error) {
	if a, err = respell(ctx, o.spellings, a); err != nil {
		return 0, err
	}
	if b, err = respell(ctx, o.spellings, b); err != nil {
		return 0, err
	}
	return o.plain.Compare(ctx, a, b)
}
