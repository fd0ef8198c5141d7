package functions

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

const amountFunction, roundedFunction = "relaychain_amount", "relaychain_rounded"

// MySQL gives a parameter the type of the operand beside it, and the engine the type in which it was sent. Drivers send
// exact amounts as texts, and a text among numbers is a DOUBLE, which loses their digits.
func Parameters() hook.Correction {
	return hook.Correction{
		Name: "parameters", Syntax: markAmounts,
		Functions: []sql.Function{
			sql.FunctionN{Name: amountFunction, Fn: newAmount}, sql.Function1{Name: roundedFunction, Fn: newRounded},
		},
	}
}

// choosingFunctions give one of their arguments.
var choosingFunctions = []string{"greatest", "least", "coalesce", "ifnull", "nullif", "if"}

// roundingFunctions take a parameter for a DECIMAL, which has a sign whatever it is then added to.
var roundingFunctions = []string{"round", "truncate"}

func newRounded(ctx *sql.Context, argument sql.Expression) sql.Expression {
	if literal, isBound := argument.(*expression.Literal); isBound && types.IsInteger(literal.Type(ctx)) {
		const digitsOfAnInteger = 20
		return scalar.CastTo(literal, types.MustCreateDecimalType(digitsOfAnInteger, 0))
	}
	return argument
}

func markAmounts(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.BinaryExpr:
		if _, computes := Operators[strings.ToLower(n.Operator)]; computes && !syntax.IsIntervalSyntax(n.Left) &&
			!syntax.IsIntervalSyntax(n.Right) && isParameter(n.Left) != isParameter(n.Right) {
			markAmount(&n.Left)
			markAmount(&n.Right)
		}
	case *sqlparser.UnaryExpr:
		if n.Operator == sqlparser.UMinusStr {
			markAmount(&n.Expr)
		}
	case *sqlparser.FuncExpr:
		var arguments []*sqlparser.Expr
		for _, argument := range n.Exprs {
			if plain, ok := argument.(*sqlparser.AliasedExpr); ok {
				arguments = append(arguments, &plain.Expr)
			}
		}
		if n.Name.EqualString("if") && len(arguments) > 0 {
			arguments = arguments[1:]
		}
		if slices.Contains(choosingFunctions, n.Name.Lowered()) {
			markChoices(arguments)
		}
		if slices.Contains(roundingFunctions, n.Name.Lowered()) && len(arguments) > 0 && isParameter(*arguments[0]) {
			*arguments[0] = syntax.Apply(roundedFunction, *arguments[0])
		}
	case *sqlparser.CaseExpr:
		results := []*sqlparser.Expr{&n.Else}
		for _, branch := range n.Whens {
			results = append(results, &branch.Val)
		}
		markChoices(results)
	}
	return node, nil
}

func isParameter(e sqlparser.Expr) bool {
	value, ok := syntax.WithoutParentheses(e).(*sqlparser.SQLVal)
	return ok && value.Type == sqlparser.ValArg
}

func markAmount(e *sqlparser.Expr, beside ...sqlparser.Expr) {
	if isParameter(*e) {
		*e = syntax.Apply(amountFunction, append([]sqlparser.Expr{*e}, beside...)...)
	}
}

// markChoices is for values of which one is chosen. They are amounts if a column or a constant among them is a number.
func markChoices(choices []*sqlparser.Expr) {
	for _, choice := range choices {
		var beside sqlparser.Expr
		switch e := syntax.WithoutParentheses(*choice).(type) {
		case *sqlparser.ColName:
			beside = new(*e)
		case *sqlparser.SQLVal:
			if e.Type == sqlparser.IntVal || e.Type == sqlparser.FloatVal {
				beside = new(*e)
			}
		}
		if beside != nil {
			for _, other := range choices {
				markAmount(other, beside)
			}
			return
		}
	}
}

var plainNumber = regexp.MustCompile(`^[-+]?(\d{1,65}|\d{0,35}\.\d{1,30})$`)

// newAmount gives a text that is wholly a number as an exact one. A second argument must be a number too.
func newAmount(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) == 0 {
		return nil, sql.ErrInvalidArgumentNumber.New(amountFunction, 1, 0)
	}
	literal, isBound := args[0].(*expression.Literal)
	if !isBound || len(args) > 1 && !(args[1].Resolved() && types.IsNumber(args[1].Type(ctx))) {
		return args[0], nil
	}
	text, _ := literal.Value().(string)
	if text = strings.TrimSpace(text); !plainNumber.MatchString(text) {
		return args[0], nil
	}
	if whole, err := strconv.ParseInt(text, 10, 64); err == nil {
		return expression.NewLiteral(whole, types.Int64), nil
	}
	if whole, err := strconv.ParseUint(text, 10, 64); err == nil {
		return expression.NewLiteral(whole, types.Uint64), nil
	}
	exact, _, err := apd.NewFromString(text)
	if err != nil {
		return nil, err
	}
	places := -exact.Exponent
	digits := max(int32(exact.NumDigits()), places)                  //nolint:gosec // at most 65
	typ := types.MustCreateDecimalType(uint8(digits), uint8(places)) //nolint:gosec // at most 65
	return expression.NewLiteral(coerce.Round(exact, places, apd.RoundDown), typ), nil
}
