package typing

import (
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// mendRecursion gives each column of a recursive WITH the type of its first query, as MySQL does, and stores the later
// rows in it. The engine widens its type, and keeps whatever the later rows have. Integers and texts stay
// wide, so that a value which MySQL refuses is kept.
func mendRecursion(
	ctx *sql.Context, cte *plan.RecursiveCte, collations []sql.CollationID,
) (sql.Node, transform.TreeIdentity, error) {
	schema, first, same := cte.Schema(ctx).Copy(), sideOf(ctx, cte.Left()), transform.SameTree
	later := cte.Union().Right().Schema(ctx)
	if len(later) != len(schema) {
		return nil, same, sql.ErrColumnCountMismatch.New()
	}
	var stored []sql.Expression
	for i, column := range schema {
		if typ := first.columns[i]; staysNarrow(typ) && !typ.Equals(column.Type) && !hasPlaces(ctx, cte, i) {
			column.Type, same = typ, transform.NewTree
		}
		if typ := under(column.Type, collations[i]); !typ.Equals(column.Type) {
			column.Type, same = typ, transform.NewTree
		}
		value := sql.Expression(naming.ColumnAt{Place: i, Column: later[i]})
		if kind := KindOf(column.Type); !later[i].Type.Equals(column.Type) && kind != otherKind && kind != memberKind {
			value = &storedAs{expression.UnaryExpressionStub{Child: value}, column.Type}
		}
		stored = append(stored, value)
	}
	if cte = cte.WithSchema(schema); !slices.ContainsFunc(stored, plantree.IsOfType[*storedAs]) {
		return cte, same, nil
	}
	mended, err := cte.WithChildren(ctx, cte.Left(), plan.NewProject(ctx, stored, cte.Union().Right()))
	return mended, transform.NewTree, err
}

func staysNarrow(typ sql.Type) bool {
	return types.IsTime(typ) || types.IsDecimal(typ) || types.IsBit(typ) || types.IsFloat(typ)
}

// hasPlaces picks a float that roundRecursion keeps to its places, as a double.
func hasPlaces(ctx *sql.Context, cte *plan.RecursiveCte, position int) bool {
	p := floatPlaces{}
	_, _, err := transform.NodeWithOpaque(ctx, cte.Left(), p.mendNode)
	return err == nil && len(p) > 0 && plantree.IsOfType[placedResult](p.resultsOf(ctx, cte)[position])
}

// storedAs is a cast that also rounds to the places of its type.
type storedAs struct {
	expression.UnaryExpressionStub
	typ sql.Type
}

func (s *storedAs) String() string { return s.Child.String() }

func (s *storedAs) Type(*sql.Context) sql.Type { return s.typ }

func (s *storedAs) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &storedAs{expression.UnaryExpressionStub{Child: children[0]}, s.typ}, nil
}

func (s *storedAs) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if s.typ.Type() == sqltypes.Float32 || types.IsBit(s.typ) { // for which a cast does not refuse as a column does
		return (&scalar.Fitted{Expression: s.Child, Column: s.typ}).Eval(ctx, row)
	}
	value, err := scalar.CastTo(s.Child, s.typ).Eval(ctx, row)
	if decimal, ok := value.(*apd.Decimal); ok {
		if places, known := coerce.Places(s.typ); known {
			value = coerce.Round(decimal, places, apd.RoundHalfUp)
		}
	}
	return value, err
}

// WithOwnWorkingTable is needed since all readers of a recursive table share one, and may run at the same time. A
// recursion that reads its table in a subquery, which MySQL refuses, is left as it is.
func WithOwnWorkingTable(ctx *sql.Context, cte *plan.RecursiveCte) (sql.Node, error) {
	var readsInSubquery func(sql.Expression) bool
	readsInSubquery = func(e sql.Expression) bool {
		query := plantree.SubqueryPlan(e)
		return query != nil &&
			(plantree.ReadsWorkingTable(query) || plantree.HasExpression(ctx, query, readsInSubquery))
	}
	if plantree.HasExpression(ctx, cte, readsInSubquery) {
		return cte, nil
	}
	own := *cte.Working
	var replace func(*sql.Context, sql.Node) (sql.Node, error)
	replace = func(ctx *sql.Context, node sql.Node) (sql.Node, error) {
		if node == sql.Node(cte.Working) {
			return &own, nil
		}
		return plantree.MapChildren(ctx, node, replace)
	}
	return plantree.MapChildren(ctx, cte.WithWorking(&own), replace)
}
