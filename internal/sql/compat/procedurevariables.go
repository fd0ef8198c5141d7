package compat

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine converts whatever is compared with a constant ENUM or SET to that type, so that '2' may be the second
// member. Only a procedure's variable is such a constant.
func init() {
	register(Correction{
		Name: "procedurevariables", Order: orderOfTargets, Plan: overConditions(compareVariables),
		Expression: compareVariables,
	})
}

// ofProcedure qualifies each name that reads a variable, so that no correction takes it for a column or an alias.
var ofProcedure = sqlparser.TableName{Name: sqlparser.NewTableIdent("relaychain_variable")}

// NewProcedureParser is NewParser for a stored procedure that is to run, and to pass PlaceVariables.
func NewProcedureParser(inner sql.Parser) sql.Parser { return NewParser(variableMarker{inner}) }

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
			walkWhole(n.Expr, mark)
		case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call: // whose refusal quotes them
		case *sqlparser.Declare:
			if walkSyntax(n, mark); n.Variables != nil {
				for _, name := range n.Variables.Names {
					known[name.Lowered()] = true
				}
			}
		case *sqlparser.ColName:
			if bareName(n) != nil && known[n.Name.Lowered()] {
				n.Qualifier = ofProcedure
			}
		case *sqlparser.FuncExpr:
			if walkSyntax(n, mark); n.Name.EqualString("find_in_set") {
				eachResult(n.Exprs, variableAsName)
			}
		case *sqlparser.ConvertExpr:
			if walkSyntax(n, mark); strings.HasSuffix(strings.ToLower(n.Type.Type), "signed") {
				n.Expr = variableAsName(n.Expr)
			}
		case *sqlparser.CaseStatement:
			walkSyntax(n, mark)
			n.Expr = variableAsName(n.Expr)
		default:
			return true
		}
		return false
	}
	for _, statement := range statements {
		walkWhole(statement, mark)
	}
}

// variableAsName is for the places where MySQL reads an ENUM or a SET as a text if it is a variable.
func variableAsName(e sqlparser.Expr) sqlparser.Expr {
	if name, ok := withoutParentheses(e).(*sqlparser.ColName); ok && name.Qualifier == ofProcedure {
		return apply(memberNameFunction, e)
	}
	return e
}

// heldValue is that of a variable whose type no literal has.
type heldValue struct {
	value any
	typ   sql.Type
}

var _ interface {
	sqlparser.Injectable
	sql.Expression
	sql.CollationCoercible
} = (*heldValue)(nil)

func (h *heldValue) WithResolvedChildren(context.Context, []any) (any, error) { return h, nil }

// String has the type, since the engine takes expressions that print alike for one.
func (h *heldValue) String() string { return fmt.Sprintf("%#v as %s", h.value, h.typ) }

func (h *heldValue) Resolved() bool                          { return true }
func (h *heldValue) Type(*sql.Context) sql.Type              { return h.typ }
func (h *heldValue) IsNullable(*sql.Context) bool            { return true }
func (h *heldValue) Children() []sql.Expression              { return nil }
func (h *heldValue) Eval(*sql.Context, sql.Row) (any, error) { return h.value, nil }

func (h *heldValue) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return h, nil
}

// CollationCoercibility ranks a variable above a literal, and below a column, whose index a comparison may search.
func (h *heldValue) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	if !hasCollation(h.typ) {
		return h.typ.CollationCoercibility(ctx)
	}
	return textCollation(h.typ), ofColumn + 1
}

// placedVariable is the value of a FLOAT that declares its places.
type placedVariable struct {
	sql.Expression
	places int
}

func (p placedVariable) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	return placedVariable{children[0].(sql.Expression), p.places}, nil
}

// String also serves the syntax, in which there is no value yet.
func (p placedVariable) String() string {
	return fmt.Sprintf("%v with %d places", p.Expression, p.places)
}

func (p placedVariable) Children() []sql.Expression { return []sql.Expression{p.Expression} }

func (p placedVariable) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return placedVariable{children[0], p.places}, nil
}

func isComparedApart(e sql.Expression) bool {
	return heldMember(e) != nil || isOfType[placedVariable](e)
}

func heldMember(e sql.Expression) *heldValue {
	if held, ok := e.(*heldValue); ok && coerce.IsMember(held.typ) {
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
			return byParts(ctx, n, compareVariables, anyOf, equalities(n.Left(), list))
		}
	case *expression.Between:
		if slices.ContainsFunc(n.Children(), hasMember) {
			return byParts(ctx, n, compareVariables, allOf, boundsOf(n))
		}
	case *expression.Case:
		if n.Expr != nil && slices.ContainsFunc(n.Children(), hasMember) {
			return byBranches(ctx, n, compareVariables)
		}
	case nullIf:
		if hasMember(n.LeftChild) && isText(ctx, n.RightChild) || hasMember(n.RightChild) && isText(ctx, n.LeftChild) {
			return newNullIf(ctx, comparedVariable(ctx, n.LeftChild, n.RightChild),
				comparedVariable(ctx, n.RightChild, n.LeftChild)), transform.NewTree, nil
		}
	case expression.Comparer:
		if !slices.ContainsFunc(n.Children(), hasMember) && !slices.ContainsFunc(n.Children(), isComparedApart) {
			break
		}
		left, right, same := eachPair(n.Left(), n.Right(),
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
	if placed, ok := e.(placedVariable); ok {
		if typ := other.Type(ctx); types.IsDecimal(typ) || types.IsInteger(typ) {
			return withPlaces{placed.Expression, placed.places, types.Float64}
		}
		return placed.Expression
	}
	held := heldMember(e)
	switch {
	case held == nil:
		return e
	case held.value == nil:
		return expression.NewLiteral(nil, types.Null)
	case types.IsNumber(other.Type(ctx)):
		number, _, _ := types.Uint64.Convert(ctx, held.value) // which is an unsigned integer
		return expression.NewLiteral(number, types.Uint64)
	}
	name, _ := coerce.Text(ctx, held.value, held.typ) // which is a value of the type
	return &heldValue{name, types.CreateLongText(textCollation(held.typ))}
}
