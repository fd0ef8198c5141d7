package typing

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine converts whatever is compared with a constant ENUM or SET to that type, so that '2' may be the second
// member. Only a procedure's variable is such a constant.
func ProcedureVariables() hook.Correction {
	return hook.Correction{
		Name: "procedurevariables", Plan: overConditions(compareVariables),
		Expression: compareVariables,
	}
}

// NewProcedureParser is NewParser for a stored procedure that is to run, and to pass PlaceVariables.
func NewProcedureParser(inner sql.Parser) sql.Parser { return syntax.NewParser(variableMarker{inner}) }

type variableMarker struct{ sql.Parser }

func (p variableMarker) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	statement, first, rest, err := p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
	if create, ok := statement.(*sqlparser.DDL); ok && create.ProcedureSpec != nil {
		parameters := make(map[string]bool)
		for _, parameter := range create.ProcedureSpec.Params {
			parameters[sqlparser.NewColIdent(parameter.Name).Lowered()] = true
		}
		markVariables(sqlparser.Statements{create.ProcedureSpec.Body}, parameters)
	}
	return statement, first, rest, err
}

// markVariables adds what the statements declare to known. As in MySQL, a variable hides a column and an alias.
func markVariables(statements sqlparser.Statements, known map[string]bool) {
	var mark func(node sqlparser.SQLNode) bool
	mark = func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.BeginEndBlock:
			markVariables(n.Statements, maps.Clone(known))
		case *sqlparser.SetVarExpr:
			syntax.WalkWhole(n.Expr, mark)
		case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call: // whose refusal quotes them
		case *sqlparser.Declare:
			if syntax.WalkSyntax(n, mark); n.Variables != nil {
				for _, name := range n.Variables.Names {
					known[name.Lowered()] = true
				}
			}
		case *sqlparser.ColName:
			if naming.BareName(n) != nil && known[n.Name.Lowered()] {
				n.Qualifier = naming.OfProcedure
			}
		case *sqlparser.FuncExpr:
			if syntax.WalkSyntax(n, mark); n.Name.EqualString("find_in_set") {
				syntax.EachResult(n.Exprs, variableAsName)
			}
		case *sqlparser.ConvertExpr:
			if syntax.WalkSyntax(n, mark); strings.HasSuffix(strings.ToLower(n.Type.Type), "signed") {
				n.Expr = variableAsName(n.Expr)
			}
		case *sqlparser.CaseStatement:
			syntax.WalkSyntax(n, mark)
			n.Expr = variableAsName(n.Expr)
		default:
			return true
		}
		return false
	}
	for _, statement := range statements {
		syntax.WalkWhole(statement, mark)
	}
}

// variableAsName is for the places where MySQL reads an ENUM or a SET as a text if it is a variable.
func variableAsName(e sqlparser.Expr) sqlparser.Expr {
	if name, ok := syntax.WithoutParentheses(e).(*sqlparser.ColName); ok && name.Qualifier == naming.OfProcedure {
		return syntax.Apply(memberNameFunction, e)
	}
	return e
}

var _ interface {
	sqlparser.Injectable
	sql.Expression
	sql.CollationCoercible
} = (*naming.HeldValue)(nil)

func isComparedApart(e sql.Expression) bool {
	return heldMember(e) != nil || plantree.IsOfType[naming.PlacedVariable](e)
}

func heldMember(e sql.Expression) *naming.HeldValue {
	if held, ok := e.(*naming.HeldValue); ok && coerce.IsMember(held.Typ) {
		return held
	}
	return nil
}

func compareVariables(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	var hasMember func(operand sql.Expression) bool
	hasMember = func(operand sql.Expression) bool {
		row, _ := operand.(expression.Tuple)
		return heldMember(operand) != nil || slices.ContainsFunc(row, hasMember)
	}
	switch n := e.(type) {
	case *expression.InTuple:
		if list, ok := n.Right().(expression.Tuple); ok && (hasMember(n.Left()) || hasMember(list)) {
			return byParts(ctx, n, compareVariables, anyOf, Equalities(n.Left(), list))
		}
	case *expression.Between:
		if slices.ContainsFunc(n.Children(), hasMember) {
			return byParts(ctx, n, compareVariables, AllOf, boundsOf(n))
		}
	case *expression.Case:
		if n.Expr != nil && slices.ContainsFunc(n.Children(), hasMember) {
			return byBranches(ctx, n, compareVariables)
		}
	case nullIf:
		if hasMember(n.LeftChild) && scalar.IsText(ctx, n.RightChild) ||
			hasMember(n.RightChild) && scalar.IsText(ctx, n.LeftChild) {
			return newNullIf(ctx, comparedVariable(ctx, n.LeftChild, n.RightChild),
				comparedVariable(ctx, n.RightChild, n.LeftChild)), transform.NewTree, nil
		}
	case expression.Comparer:
		if !slices.ContainsFunc(n.Children(), hasMember) && !slices.ContainsFunc(n.Children(), isComparedApart) {
			break
		}
		left, right, same := EachPair(n.Left(), n.Right(),
			func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
				return comparedVariable(ctx, left, right), comparedVariable(ctx, right, left),
					transform.TreeIdentity(!isComparedApart(left) && !isComparedApart(right))
			})
		compared, err := n.WithChildren(ctx, left, right)
		return compared, same, err
	}
	return e, transform.SameTree, nil
}

// comparedVariable gives an ENUM or a SET as its number beside a number, and otherwise as its name. A FLOAT that
// declares its places is rounded to them beside an exact number.
func comparedVariable(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if placed, ok := e.(naming.PlacedVariable); ok {
		if typ := other.Type(ctx); types.IsDecimal(typ) || types.IsInteger(typ) {
			return withPlaces{Expression: placed.Expression, places: placed.Places, typ: types.Float64}
		}
		return placed.Expression
	}
	held := heldMember(e)
	switch {
	case held == nil:
		return e
	case held.Value == nil:
		return expression.NewLiteral(nil, types.Null)
	case types.IsNumber(other.Type(ctx)):
		number, _, _ := types.Uint64.Convert(ctx, held.Value) // which is an unsigned integer
		return expression.NewLiteral(number, types.Uint64)
	}
	name, _ := coerce.Text(ctx, held.Value, held.Typ) // which is a value of the type
	return &naming.HeldValue{Value: name, Typ: types.CreateLongText(scalar.TextCollation(held.Typ))}
}
