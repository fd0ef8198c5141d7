package parameters

import (
	"maps"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Planner plans a statement with some bindings, and runs nothing.
type Planner func(Bindings) (sql.Node, error)

// Convert returns the bindings in the types that their places want.
func Convert(ctx *sql.Context, statement sqlparser.Statement, given Bindings, plan Planner) (Bindings, error) {
	bindings := maps.Clone(given)
	needed, err := settleClauses(statement, bindings)
	if err != nil {
		return nil, err
	}
	deciding := decidingPlaces(statement)
	open, mayConvert := maps.Clone(bindings), len(deciding) > 0
	for name, binding := range bindings {
		if !needed[name] {
			_, _, found := contentOf(binding)
			_, momentType := spellingOf(binding)
			open[name], mayConvert = sqlparser.NewValArg([]byte(":"+name)), mayConvert || found || momentType != nil
		}
	}
	if !mayConvert {
		return bindings, nil
	}
	// The plan of the prepare would not do: since then a table may have changed, or the branch.
	root, err := plan(open)
	if err != nil {
		return nil, err
	}
	uses := derived(ctx, root)
	places := uses.places
	for name, place := range places {
		if content, isBytes, found := contentOf(bindings[name]); found {
			if converted := place.convert(string(content), isBytes); converted != nil {
				bindings[name] = converted
			}
		}
		switch text, typ := spellingOf(bindings[name]); {
		case typ == nil:
		case coerce.IsTimespan(place.Type) && types.IsDatetimeType(typ):
			bindings[name] = moment(text, place.Type)
		case scalar.HasCollation(place.Type) && !place.IsCompared:
			bindings[name] = sqlparser.NewStrVal([]byte(withAllDigits(text, typ)))
		}
	}
	for name, isSpelt := range uses.spelt {
		if text, typ := spellingOf(bindings[name]); isSpelt && typ != nil && !types.IsDateType(typ) {
			bindings[name] = moment(withAllDigits(text, typ), typ)
		}
	}
	for name, isAlone := range deciding {
		if bindings[name] != nil && !needed[name] {
			bindings[name] = withOpenPlaces(bindings[name], places[name], isAlone)
		}
	}
	return bindings, nil
}

// withAllDigits spells a parameter that has a time as MySQL does.
func withAllDigits(text string, typ sql.Type) string {
	if types.IsDateType(typ) || strings.Contains(text, ".") {
		return text
	}
	return text + ".000000"
}

// convert gives nil for a value that stays as it is.
func (p Place) convert(content string, isBytes bool) sqlparser.Expr {
	switch {
	case types.IsNumber(p.Type):
		return p.number(content, isBytes)
	case scalar.IsMoment(p.Type) && !p.IsCompared:
		if converted := moment(content, p.Type); TypedOf(converted) != nil {
			return converted
		}
	case isBytes && p.Type == types.MediumBlob && int64(len(content)) <= types.MediumBlob.MaxByteLength():
		return typed([]byte(content), types.MediumBlob)
	case isBytes && scalar.HasCollation(p.Type):
		if text, valid := coerce.Decoded(content, scalar.TextCollation(p.Type).CharacterSet()); valid {
			return sqlparser.NewStrVal([]byte(text))
		}
	}
	return nil
}

// number keeps the fraction that is sent for an integer, as MySQL does.
func (p Place) number(text string, isBytes bool) sqlparser.Expr {
	number, isWhole := coerce.LeadingNumber(text)
	switch approximate := types.IsFloat(p.Type); {
	case !isWhole && (p.IsCompared || isBytes):
		return nil
	case !isWhole: // the cast gives the warning, which fails a strict write
		if strings.TrimSpace(text) == "" { // unlike a blank literal, a blank parameter is warned of
			text = "(blank)"
		}
		if value := TypedOf(exact(number)); value != nil && !approximate {
			return castText(text, value.Type)
		}
		return castText(text, types.Float64)
	case approximate:
		return double(number)
	case types.IsInteger(p.Type) && !strings.ContainsAny(text, ".eE"):
		if _, fits := coerce.IntegerOf(number, !number.Negative); fits {
			return sqlparser.NewIntVal(coerce.Round(number, 0, apd.RoundDown).Append(nil, 'f'))
		}
	}
	return exact(number)
}

// settleClauses converts the parameters of clauses that take no expression, and reports those without whose values
// there is no plan.
func settleClauses(statement sqlparser.Statement, bindings Bindings) (needed map[string]bool, failure error) {
	needed = make(map[string]bool)
	settle := func(e sqlparser.SQLNode, convert func(sqlparser.Expr) (sqlparser.Expr, error)) {
		if name := syntax.ParameterName(e); bindings[name] != nil && failure == nil {
			needed[name] = true
			bindings[name], failure = convert(bindings[name])
		}
	}
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.AsOf, *sqlparser.TableFuncExpr:
			syntax.EachSyntaxNode(n, func(value *sqlparser.SQLVal) { settle(value, asRevision) })
		case *sqlparser.Show:
			if n.ShowTablesOpt != nil {
				settle(n.ShowTablesOpt.AsOf, asRevision)
			}
		case *sqlparser.Call:
			settle(n.AsOf, asRevision)
			for _, argument := range n.Params {
				settle(argument, asArgument)
			}
		case *sqlparser.Limit:
			settle(n.Offset, asLimit)
			settle(n.Rowcount, asLimit)
		case *sqlparser.FuncExpr:
			if i, counts := countingArguments[n.Name.Lowered()]; counts && i < len(n.Exprs) {
				if argument, ok := n.Exprs[i].(*sqlparser.AliasedExpr); ok {
					syntax.EachSyntaxNode(argument, func(value *sqlparser.SQLVal) { settle(value, asCount) })
				}
			}
		}
		return true
	})
	return needed, failure
}

// countingArguments has the argument of each window function that counts rows.
var countingArguments = map[string]int{"ntile": 0, "lag": 1, "lead": 1, "nth_value": 1}

// asArgument spells a date, since our procedures take texts.
func asArgument(binding sqlparser.Expr) (sqlparser.Expr, error) {
	if text, typ := spellingOf(binding); typ != nil && types.IsTime(typ) {
		return sqlparser.NewStrVal([]byte(text)), nil
	}
	return binding, nil
}

// asRevision gives a text, since the planner takes only a literal for a revision.
func asRevision(binding sqlparser.Expr) (sqlparser.Expr, error) {
	if content, isBytes, _ := contentOf(binding); isBytes {
		return sqlparser.NewStrVal(content), nil
	}
	return asArgument(binding)
}

func asLimit(binding sqlparser.Expr) (sqlparser.Expr, error) {
	if _, isNull := binding.(*sqlparser.NullVal); isNull {
		return syntax.Integer(0), nil
	}
	return asCount(binding)
}

var errNoCount = mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState,
	"a parameter that counts rows must be a number, and not negative")

// asCount takes a double too, as which drivers for JavaScript send every number.
func asCount(binding sqlparser.Expr) (sqlparser.Expr, error) {
	var spelt any
	if literal, ok := binding.(*sqlparser.SQLVal); ok {
		spelt = string(literal.Val)
	} else if content, _, found := contentOf(binding); found {
		spelt = string(content)
	} else if value := TypedOf(binding); value != nil && types.IsNumber(value.Type) {
		spelt = value.literal.Value()
	} else {
		return nil, errNoCount
	}
	number, err := coerce.NumberOf(nil, spelt, types.LongText)
	if err != nil || number.Decimal(nil).Sign() < 0 {
		return nil, errNoCount
	}
	// A count beyond the range comes out as its end.
	count, _ := strconv.ParseInt(coerce.Round(number.Decimal(nil), 0, apd.RoundHalfUp).Text('f'), 10, 64)
	return sqlparser.NewIntVal(strconv.AppendInt(nil, count, 10)), nil
}
