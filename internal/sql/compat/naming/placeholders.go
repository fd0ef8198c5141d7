package naming

import (
	"context"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Placeholder is where a statement of a stored procedure reads a variable. Fill gives it a literal for the next run.
type Placeholder struct {
	Variable string
	Fill     func(literal sqlparser.Expr)
}

// PlaceVariables replaces each name that NewProcedureParser has found to be a variable's.
func PlaceVariables[T sqlparser.SQLNode](
	root *T, typeOf func(name string) (sql.Type, coerce.Bounds),
) (places []Placeholder, _ error) {
	made := make(map[*sqlparser.ParenExpr]sqlparser.ColIdent)
	asLiteral := func(place *sqlparser.Expr, forNull sqlparser.Expr) { // for a clause that takes no expression
		if outer, ok := (*place).(*sqlparser.ParenExpr); ok && !made[outer].IsEmpty() {
			places = append(places, Placeholder{made[outer].Lowered(), func(literal sqlparser.Expr) {
				if _, isNull := literal.(*sqlparser.NullVal); isNull {
					literal = forNull
				}
				*place = withoutCollate(literal)
			}})
		}
	}
	collates := false // a COLLATE that the statement writes comes before a variable's
	syntax.WalkWhole(*root, func(node sqlparser.SQLNode) bool {
		_, isClause := node.(*sqlparser.CollateExpr)
		collates = collates || isClause
		return true
	})
	err := syntax.RewriteSyntax(root, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		switch n := node.(type) {
		case *sqlparser.ColName:
			typ, bounds := typeOf(n.Name.Lowered())
			if n.Qualifier != OfProcedure || typ == nil {
				break
			}
			inner := &sqlparser.ParenExpr{Expr: &sqlparser.NullVal{}}
			typed, err := castToType(inner, typ)
			if _, places, declared := bounds.Places(); declared && typ.Type() == sqltypes.Float32 {
				typed = sqlparser.InjectedExpr{
					Expression: PlacedVariable{Places: places},
					Children:   sqlparser.Exprs{typed},
				}
			}
			outer := &sqlparser.ParenExpr{Expr: typed}
			made[outer] = n.Name
			places = append(places, Placeholder{n.Name.Lowered(), func(literal sqlparser.Expr) {
				if inner.Expr = literal; collates {
					inner.Expr = withoutCollate(literal)
				}
			}})
			return outer, err
		case *sqlparser.Select:
			for _, result := range syntax.PlainResults(n) {
				if outer, ok := result.Expr.(*sqlparser.ParenExpr); ok && result.InputExpression == "" {
					result.InputExpression = made[outer].String()
				}
			}
		case *sqlparser.Limit:
			asLiteral(&n.Offset, sqlparser.NewIntVal([]byte("0")))
			asLiteral(&n.Rowcount, sqlparser.NewIntVal([]byte("0")))
		case *sqlparser.FuncExpr:
			if name := n.Name.Lowered(); (name == "lag" || name == "lead") && len(n.Exprs) > 1 {
				if offset, ok := n.Exprs[1].(*sqlparser.AliasedExpr); ok {
					asLiteral(&offset.Expr, &sqlparser.NullVal{})
				}
			}
		case *sqlparser.AliasedTableExpr:
			if n.AsOf != nil {
				asLiteral(&n.AsOf.Time, &sqlparser.NullVal{})
			}
		}
		return node, nil
	})
	return places, err
}

func withoutCollate(e sqlparser.Expr) sqlparser.Expr {
	if clause, ok := e.(*sqlparser.CollateExpr); ok {
		return clause.Expr
	}
	return e
}

// NameResults names the computed results of a procedure's queries by their text, which has no variable's value in it.
func NameResults(body sqlparser.Statement, text string) {
	syntax.Inspect(body, func(node sqlparser.SQLNode) {
		if query, ok := node.(*sqlparser.Select); ok {
			for _, result := range syntax.PlainResults(query) {
				_, isColumn := result.Expr.(*sqlparser.ColName)
				_, isLiteral := result.Expr.(*sqlparser.SQLVal)
				if from, to := result.StartParsePos, result.EndParsePos; !isColumn && !isLiteral &&
					result.InputExpression == "" && from < to && to <= len(text) {
					result.InputExpression = strings.TrimSpace(text[from:to])
					result.InputExpression = syntax.WithoutLeadingComma(result)
				}
			}
		}
	})
}

// castToType casts a literal, unless its own type will do.
func castToType(literal sqlparser.Expr, typ sql.Type) (sqlparser.Expr, error) {
	var target string
	switch {
	case types.IsGeometry(typ) || typ.Type() == sqltypes.Vector:
		return literal, hook.Unsupported("a stored procedure cannot have a variable of type %s", typ)
	case types.IsUnsigned(typ) || types.IsYear(typ):
		target = "UNSIGNED"
	case types.IsInteger(typ):
		target = "SIGNED"
	case typ.Type() == sqltypes.Float32:
		target = "FLOAT"
	case types.IsFloat(typ):
		target = "DOUBLE"
	case types.IsDateType(typ):
		target = "DATE"
	case types.IsTime(typ):
		target = fmt.Sprintf("DATETIME(%d)", typ.(sql.DatetimeType).Precision())
	case types.IsDecimal(typ) || types.IsJSON(typ) || coerce.IsTimespan(typ):
		target = typ.String()
	default:
		return literal, nil
	}
	query, err := syntax.NewParser(sql.NewMysqlParser()).ParseSimple("SELECT CAST(variable_ AS " + target + ")")
	if err != nil {
		return literal, err
	}
	cast := query.(*sqlparser.Select).SelectExprs[0].(*sqlparser.AliasedExpr).Expr
	err = syntax.RewriteSyntax(&cast, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		if BareName(node) != nil {
			return literal, nil
		}
		return node, nil
	})
	return cast, err
}

// DeclaredType is that of a variable or a parameter. A text has its database's collation unless it names another.
func DeclaredType(declared *sqlparser.ColumnType, ofDatabase sql.CollationID) (sql.Type, error) {
	if typ := coerce.DeclaredTime(declared); typ != nil {
		return typ, nil
	}
	typ, err := types.ColumnTypeToType(declared)
	if collated, ok := typ.(sql.TypeWithCollation); ok && collated.Collation() == sql.Collation_Unspecified {
		return collated.WithNewCollation(ofDatabase)
	}
	return typ, err
}

// LiteralOf spells a value that its type holds, for a Placeholder.
func LiteralOf(ctx *sql.Context, value any, typ sql.Type, ofDatabase sql.CollationID) (sqlparser.Expr, error) {
	if coerce.IsMember(typ) || types.IsBit(typ) {
		return sqlparser.InjectedExpr{Expression: &HeldValue{value, typ}}, nil
	}
	if value == nil {
		return &sqlparser.NullVal{}, nil
	}
	if types.IsInteger(typ) || types.IsYear(typ) {
		return sqlparser.NewIntVal(fmt.Append(nil, value)), nil
	}
	if single, ok := value.(float32); ok { // whose own text has only six digits
		value, typ = float64(single), types.Float64
	}
	text, err := coerce.Text(ctx, value, typ)
	if types.IsBinaryType(typ) && !types.IsJSON(typ) {
		return sqlparser.NewHexVal(fmt.Appendf(nil, "%X", text)), err
	}
	// A variable that asks for exact comparison gets it beside any column, as in MySQL.
	if types.IsTextOnly(typ) && scalar.TextCollation(typ) == sql.Collation_utf8mb4_bin &&
		ofDatabase != scalar.TextCollation(typ) {
		held := sqlparser.InjectedExpr{Expression: &HeldValue{text, types.CreateLongText(scalar.TextCollation(typ))}}
		return &sqlparser.CollateExpr{Expr: held, Collation: scalar.TextCollation(typ).Name()}, err
	}
	if types.IsTextOnly(typ) && scalar.TextCollation(typ) != ctx.GetCollation() {
		return sqlparser.InjectedExpr{
			Expression: &HeldValue{text, types.CreateLongText(scalar.TextCollation(typ))},
		}, err
	}
	return sqlparser.NewStrVal([]byte(text)), err
}

// Choice is an expression for the number, from 0, of the first of some values that equals subject, or that is true if
// subject is nil. It is NULL if there is none.
func Choice(subject sqlparser.Expr, values ...sqlparser.Expr) (sqlparser.Expr, error) {
	choice := &sqlparser.CaseExpr{Expr: subject}
	for i, value := range values {
		choice.Whens = append(choice.Whens, &sqlparser.When{Cond: value, Val: sqlparser.NewIntVal(fmt.Append(nil, i))})
	}
	corrected, err := hook.ApplySyntaxHooks(choice)
	if err != nil {
		return nil, err
	}
	return corrected.(sqlparser.Expr), nil
}

// OfProcedure qualifies each name that reads a variable, so that no correction takes it for a column or an alias.
var OfProcedure = sqlparser.TableName{Name: sqlparser.NewTableIdent("relaychain_variable")}

// HeldValue is that of a variable whose type no literal has.
type HeldValue struct {
	Value any
	Typ   sql.Type
}

func (h *HeldValue) WithResolvedChildren(context.Context, []any) (any, error) { return h, nil }

// String has the type, since the engine takes expressions that print alike for one.
func (h *HeldValue) String() string { return fmt.Sprintf("%#v as %s", h.Value, h.Typ) }

func (h *HeldValue) Resolved() bool { return true }

func (h *HeldValue) Type(*sql.Context) sql.Type { return h.Typ }

func (h *HeldValue) IsNullable(*sql.Context) bool { return true }

func (h *HeldValue) Children() []sql.Expression { return nil }

func (h *HeldValue) Eval(*sql.Context, sql.Row) (any, error) { return h.Value, nil }

func (h *HeldValue) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return h, nil
}

// CollationCoercibility ranks a variable above a literal, and below a column, whose index a comparison may search.
func (h *HeldValue) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	if !scalar.HasCollation(h.Typ) {
		return h.Typ.CollationCoercibility(ctx)
	}
	return scalar.TextCollation(h.Typ), scalar.OfColumn + 1
}

// PlacedVariable is the value of a FLOAT that declares its places.
type PlacedVariable struct {
	sql.Expression
	Places int
}

func (p PlacedVariable) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	return PlacedVariable{children[0].(sql.Expression), p.Places}, nil
}

// String also serves the syntax, in which there is no value yet.
func (p PlacedVariable) String() string {
	return fmt.Sprintf("%v with %d places", p.Expression, p.Places)
}

func (p PlacedVariable) Children() []sql.Expression { return []sql.Expression{p.Expression} }

func (p PlacedVariable) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return PlacedVariable{children[0], p.Places}, nil
}
