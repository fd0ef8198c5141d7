package engine

import (
	"maps"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// recodesOnlyTexts reports whether each recoded value goes straight to a column of text, or is compared with one. Then its
// bytes cannot matter, whatever else the statement does with bytes. The values are followed into the plan as parameters.
func (s *Session) recodesOnlyTexts(ctx *sql.Context, statement Statement, params Params) bool {
	uses := recodedUses{}
	for name, value := range params {
		if value.Type == sqltypes.VarChar && !isASCII(value.Value) {
			uses[name] = unseen
		}
	}
	statement.AST = syntax.CopySyntax(statement.AST)
	syntax.EachSyntaxNode(statement.AST, func(literal *sqlparser.SQLVal) {
		if isRecodedLiteral(literal) {
			name := "recoded" + strconv.Itoa(len(uses))
			*literal, uses[name] = *sqlparser.NewValArg([]byte(":" + name)), unseen
		}
	})
	defer s.PlanAgain()()
	root, err := executor{s}.planOnly(ctx, statement, nil)
	if err != nil {
		return false
	}
	uses.inPlan(ctx, root)
	return !slices.ContainsFunc(slices.Collect(maps.Values(uses)), func(use recodedUse) bool { return use != asText })
}

// recodedUse is ordered, so that the greatest of a value's uses decides.
type recodedUse int

const (
	unseen recodedUse = iota
	asText
	otherwise
)

// recodedUses goes by the names of parameters.
type recodedUses map[string]recodedUse

func (u recodedUses) inPlan(ctx *sql.Context, root sql.Node) {
	transform.InspectWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) bool {
		if insert, ok := node.(*plan.InsertInto); ok {
			u.inInsert(ctx, insert)
		}
		for _, e := range plantree.ExpressionsOf(node) {
			u.inExpression(ctx, e, nil)
		}
		return true
	})
}

func (u recodedUses) inInsert(ctx *sql.Context, insert *plan.InsertInto) {
	values, ok := insert.Source.(*plan.Values)
	if !ok {
		u.inPlan(ctx, insert.Source)
		return
	}
	schema := insert.Destination.Schema(ctx)
	for i, name := range insert.ColumnNames {
		column := schema.IndexOfColName(name)
		for _, row := range values.ExpressionTuples {
			if column >= 0 && i < len(row) {
				u.inExpression(ctx, row[i], schema[column].Type)
			}
		}
	}
}

// inExpression takes the type of the column that e goes to or is compared with, or nil.
func (u recodedUses) inExpression(ctx *sql.Context, e sql.Expression, column sql.Type) {
	switch e := e.(type) {
	case *expression.BindVar:
		if use, recoded := u[e.Name]; recoded && isOfTexts(column) {
			u[e.Name] = max(use, asText)
		} else if recoded {
			u[e.Name] = otherwise
		}
	case *plan.Subquery:
		u.inPlan(ctx, e.Query)
	case *expression.Wrapper, expression.Tuple:
	case *expression.SetField, *expression.Like, expression.Comparer:
		column = nil
		// Bytes among the items of a list would have all of them compared as bytes.
		if field, ok := e.Children()[0].(*expression.GetField); ok && !transform.InspectExpr(ctx, e.Children()[1], isOfBytes) {
			column = field.Type(ctx)
		}
	default:
		column = nil
	}
	for _, child := range e.Children() {
		u.inExpression(ctx, child, column)
	}
}

func isOfTexts(column sql.Type) bool {
	return column != nil && !functions.IsBytes(column) && (scalar.HasCollation(column) || types.IsJSON(column))
}
