package tabledef

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

const (
	printedFunction = "relaychain_printed"
	storedFunction  = "relaychain_stored"
	uniqueFunction  = "relaychain_unique"
)

// A check, a default, a generated column or an index on an expression is stored as the engine prints it, which is also
// what Dolt stores. That text may mean something else: 1e0 comes back as an integer, a = (b IS NULL) as
// (a = b) IS NULL, and an ESCAPE or an introducer not at all. Those parts are made to print as they were written, and a
// definition whose text still does not give the same tree is refused.
func StoredText() hook.Correction {
	return hook.Correction{
		Name: "storedtext", Syntax: guardDefinitions, Definition: keepSpellings,
		Functions: []sql.Function{
			sql.Function2{Name: printedFunction, Fn: newPrinted},
			sql.FunctionN{Name: storedFunction, Fn: refuseMisprint},
			sql.Function1{Name: uniqueFunction, Fn: asUniqueKey},
		},
	}
}

func guardDefinitions(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	guardValue := func(value sqlparser.Expr, column sqlparser.ColIdent) {
		if pair, ok := value.(*sqlparser.ParenExpr); ok {
			pair.Expr = syntax.Apply(storedFunction, pair.Expr, sqlparser.NewStrVal([]byte(column.String())))
		}
	}
	guardFields := func(fields []*sqlparser.IndexField, unique bool) {
		for _, field := range fields {
			if field.Expression != nil {
				field.Expression = syntax.Apply(storedFunction, field.Expression)
				if unique {
					field.Expression = syntax.Apply(uniqueFunction, field.Expression)
				}
				hook.ApplyDefinitionHooks(field.Expression)
			}
		}
	}
	switch n := node.(type) {
	case *sqlparser.IndexSpec:
		guardFields(n.Fields, strings.EqualFold(n.Type, sqlparser.UniqueStr))
	case *sqlparser.IndexDefinition:
		guardFields(n.Fields, n.Info.Unique)
	case *sqlparser.DefaultSpec:
		guardValue(n.Value, n.Column)
		hook.ApplyDefinitionHooks(n.Value)
	case *sqlparser.ColumnDefinition:
		guardValue(n.Type.Default, n.Name)
		guardValue(n.Type.GeneratedExpr, n.Name)
	case *sqlparser.CheckConstraintDefinition:
		if n.Expr != nil { // which DROP CHECK lacks
			n.Expr = syntax.Apply(storedFunction, n.Expr, sqlparser.BoolVal(true))
		}
	}
	return node, nil
}

func keepSpellings(definition sqlparser.SQLNode) {
	if isConstantDefault(definition) {
		return
	}
	printAs := func(e sqlparser.Expr, form string) sqlparser.Expr {
		return syntax.Apply(printedFunction, e, sqlparser.NewStrVal([]byte(form)))
	}
	_ = syntax.RewriteSyntax(&definition, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		switch e := node.(type) {
		case *sqlparser.SQLVal:
			if e.Type == sqlparser.FloatVal && strings.ContainsAny(string(e.Val), "eE") {
				return printAs(e, string(e.Val)), nil
			}
		case *sqlparser.UnaryExpr:
			if text, ok := introduced(e); ok {
				return printAs(e, text), nil
			}
		case *sqlparser.ComparisonExpr:
			if e.Escape != nil {
				return keepEscape(e, printAs), nil
			}
		}
		for _, operand := range operandsOf(node) {
			if pair, ok := (*operand).(*sqlparser.ParenExpr); ok && printsBare(pair) {
				*operand = printAs(pair, "("+itself+")")
			}
		}
		return node, nil
	}) // it fails only over a replacement that does not fit
}

// isConstantDefault picks a default without parentheses, new or stored. It is converted to its column's type at once.
func isConstantDefault(definition sqlparser.SQLNode) bool {
	if query, ok := definition.(*sqlparser.Select); ok && len(query.SelectExprs) == 1 {
		if value, ok := query.SelectExprs[0].(*sqlparser.AliasedExpr); ok {
			definition = value.Expr
		}
	}
	if signed, ok := definition.(*sqlparser.UnaryExpr); ok {
		definition = signed.Expr
	}
	_, isLiteral := definition.(*sqlparser.SQLVal)
	return isLiteral
}

// introduced spells a literal with an introducer, unless it means the same without. Bytes are spelt in hexadecimal,
// since the text is shown to clients.
func introduced(e *sqlparser.UnaryExpr) (text string, needed bool) {
	if !strings.HasPrefix(e.Operator, "_") {
		return "", false
	}
	inner, collation := e.Expr, ""
	if collated, ok := inner.(*sqlparser.CollateExpr); ok {
		inner, collation = collated.Expr, " COLLATE "+collated.Collation
	}
	literal, ok := inner.(*sqlparser.SQLVal)
	if !ok {
		return "", false
	}
	charset, spelt := strings.TrimSpace(e.Operator), sqlparser.String(literal)
	if literal.Type == sqlparser.StrVal {
		if collation == "" && charset != "_binary" && utf8.Valid(literal.Val) {
			return "", false
		}
		spelt = "X'" + hex.EncodeToString(literal.Val) + "'"
	}
	return charset + " " + spelt + collation, true
}

func keepEscape(like *sqlparser.ComparisonExpr, printAs func(sqlparser.Expr, string) sqlparser.Expr) sqlparser.Expr {
	negated := like.Operator == sqlparser.NotLikeStr
	like.Operator = sqlparser.LikeStr
	kept := printAs(like, "("+itself+" ESCAPE "+sqlparser.String(like.Escape)+")")
	if negated {
		return &sqlparser.NotExpr{Expr: kept}
	}
	return kept
}

func operandsOf(node sqlparser.SQLNode) (operands []*sqlparser.Expr) {
	switch e := node.(type) {
	case *sqlparser.BinaryExpr:
		return []*sqlparser.Expr{&e.Left, &e.Right}
	case *sqlparser.ComparisonExpr:
		return []*sqlparser.Expr{&e.Left, &e.Right}
	case *sqlparser.RangeCond:
		return []*sqlparser.Expr{&e.Left, &e.From, &e.To}
	case *sqlparser.UnaryExpr:
		return []*sqlparser.Expr{&e.Expr}
	case *sqlparser.IsExpr:
		return []*sqlparser.Expr{&e.Expr}
	case *sqlparser.FuncExpr: // which may stand for an operator by now
		for _, argument := range e.Exprs {
			if plain, ok := argument.(*sqlparser.AliasedExpr); ok && !e.Name.EqualString(storedFunction) &&
				!e.Name.EqualString(printedFunction) {
				operands = append(operands, &plain.Expr)
			}
		}
	}
	return operands
}

// printsBare reports whether the engine prints a condition without parentheses around it.
func printsBare(e sqlparser.Expr) bool {
	switch e := e.(type) {
	case *sqlparser.ParenExpr:
		return printsBare(e.Expr)
	case *sqlparser.IsExpr:
		return slices.Contains([]string{sqlparser.IsNullStr, sqlparser.IsTrueStr, sqlparser.IsFalseStr}, e.Operator)
	case *sqlparser.ComparisonExpr:
		return e.Operator == sqlparser.LikeStr
	}
	return false
}

// itself stands, in the form of a printed, for what the engine prints.
const itself = "\x01"

// printed is an expression that differs from another only in how it prints.
type printed struct {
	plantree.Tagged
	form string
}

func newPrinted(_ *sql.Context, e, form sql.Expression) sql.Expression {
	text := ""
	if literal, ok := form.(*expression.Literal); ok {
		text, _ = literal.Value().(string)
	}
	return printed{plantree.Tagged{Expression: e}, text}
}

func (p printed) String() string { return strings.Replace(p.form, itself, p.Expression.String(), 1) }

func (p printed) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return printed{plantree.Tagged{Expression: children[0]}, p.form}, nil
}

// refuseMisprint returns its argument as it will be stored, if the text of that gives the same tree. A second one names the
// column that gets its value, or is TRUE for a check.
func refuseMisprint(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) == 0 {
		return nil, sql.ErrInvalidArgumentNumber.New(storedFunction, 1, len(args))
	}
	if !args[0].Resolved() || plantree.HasPart(ctx, args[0], isRefusedAnyway) {
		return args[0], nil
	}
	column, isCheck := "", false
	if mark, ok := args[len(args)-1].(*expression.Literal); ok && len(args) > 1 {
		column, ok = mark.Value().(string)
		isCheck = !ok
	}
	defined, err := padDocuments(ctx, args[0])
	if err == nil {
		defined, _, err = transform.Expr(ctx, defined, spellOutCase)
	}
	if err == nil {
		defined, err = spellGivenAsInQuery(ctx, defined, column)
	}
	if err != nil {
		return nil, err
	}
	named, columns, err := withStoredNames(ctx, defined)
	if err != nil {
		return nil, err
	}
	text := "(" + named.String() + ")"
	again := reread(ctx, columns, text)
	if again == nil && isCheck {
		return nil, sql.ErrInvalidConstraintFunctionNotSupported.New(text)
	}
	if again == nil || !isSameTree(ctx, named, again) {
		return nil, hook.Unsupported("this expression cannot be in a table's definition, since it would be stored as "+
			"%.200s, which means something else", text)
	}
	if err := cmp.Or(checkBytes(ctx, again), refuseUnpaddedDocuments(ctx, again)); err != nil {
		return nil, err
	}
	if derive.IsDigest(defined) { // whose type an index takes, and must not have the connection's collation
		return collated{defined, types.LongText, scalar.OfLiteral}, nil
	}
	return defined, nil
}

// withStoredNames has an expression print its columns as a stored one does, and lists them.
func withStoredNames(ctx *sql.Context, defined sql.Expression) (sql.Expression, sql.Schema, error) {
	var columns sql.Schema
	named, _, err := transform.Expr(ctx, defined,
		func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if e, ok := e.(*expression.GetField); ok {
				if columns.IndexOfColName(e.Name()) < 0 {
					columns = append(columns,
						&sql.Column{Name: e.Name(), Type: e.Type(ctx), Source: "t", Nullable: true})
				}
				return e.WithTable("").WithQuotedNames(sql.DefaultMySQLSchemaFormatter, true), transform.NewTree, nil
			}
			return e, transform.SameTree, nil
		})
	return named, columns, err
}

func isRefusedAnyway(e sql.Expression) bool {
	switch e.(type) {
	case *plan.Subquery, *expression.UserVar, *expression.SystemVar, *expression.BindVar:
		return true
	}
	return false
}

// reread gives nil for a text that is no expression over the columns.
func reread(ctx *sql.Context, columns sql.Schema, text string) (e sql.Expression) {
	defer func() { // the plan builder reports errors by panicking
		if recover() != nil {
			e = nil
		}
	}()
	table := "t"
	if len(columns) > 0 {
		table = columns[0].Source
	}
	columns = append(columns, &sql.Column{
		Name: sql.HiddenSystemColumnName("stored", 0), Source: table, HiddenSystem: true,
		Generated: sql.NewUnresolvedColumnDefaultValue(text),
	})
	return NewDefinitionBuilder(ctx).ResolveSchemaDefaults("", table, columns)[len(columns)-1].Generated.Expr
}

// NewDefinitionBuilder returns a builder for the stored texts of a table's definition.
func NewDefinitionBuilder(ctx *sql.Context) *planbuilder.Builder {
	overrides := sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: syntax.NewParser(limits.NewParser())}}
	return planbuilder.NewBuilderForColumnDefaultResolution(ctx, overrides)
}

func isSameTree(ctx *sql.Context, a, b sql.Expression) bool {
	a, b = bare(a), bare(b)
	if reflect.TypeOf(a) != reflect.TypeOf(b) || kindOfValue(a.Type(ctx)) != kindOfValue(b.Type(ctx)) {
		return false
	}
	if field, ok := a.(*expression.GetField); ok {
		return reflog.SameName(field.Name(), b.(*expression.GetField).Name())
	}
	if literal, ok := a.(*expression.Literal); ok { // whose text may be held as bytes
		return fmt.Sprintf("%x", literal.Value()) == fmt.Sprintf("%x", b.(*expression.Literal).Value()) ||
			a.String() == b.String()
	}
	if len(a.Children()) == 0 {
		return len(b.Children()) == 0 && a.String() == b.String()
	}
	return slices.EqualFunc(a.Children(), b.Children(), func(a, b sql.Expression) bool { return isSameTree(ctx, a, b) })
}

// bare looks through what changes no value.
func bare(e sql.Expression) sql.Expression {
	switch e := e.(type) {
	case printed:
		return bare(e.Expression)
	case plantree.Tagged:
		return bare(e.Expression)
	case *definedComparison:
		return bare(e.Expression)
	}
	return e
}

// kindOfValue is as much of a type as decides how its values are computed with.
func kindOfValue(typ sql.Type) string {
	switch {
	case typ == nil:
		return ""
	case types.IsInteger(typ):
		return "integer"
	case types.IsTextOnly(typ):
		return "text"
	}
	return fmt.Sprint(typ.Type())
}
