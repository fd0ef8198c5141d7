package execution

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

const clausesFunction = "relaychain_concat_clauses"

// The engine's GROUP_CONCAT leaves out empty texts, and every argument but the first. It keeps its clauses to itself,
// so they reach ours as one more argument.
func GroupConcat() hook.Correction {
	return hook.Correction{
		Name: "groupconcat", Syntax: passConcatClauses,
		Functions: []sql.Function{sql.Function3{Name: clausesFunction, Fn: newConcatClauses}},
	}
}

const ascendingSign, descendingSign = '+', '-'

func passConcatClauses(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	call, ok := node.(*sqlparser.GroupConcatExpr)
	if !ok {
		return node, nil
	}
	separator := ","
	if !call.Separator.DefaultSeparator {
		separator = call.Separator.SeparatorString
	}
	directions := make([]byte, len(call.OrderBy))
	var budget *syntax.CopyBudget
	for i, order := range call.OrderBy {
		if value, ok := order.Expr.(*sqlparser.SQLVal); ok &&
			value.Type == sqlparser.IntVal { // the place of an argument
			place, _ := strconv.Atoi(string(value.Val))
			if place < 1 || place > len(call.Exprs) {
				return nil, sql.ErrUnknownColumn.New(string(value.Val), "order clause")
			}
			if argument, ok := call.Exprs[place-1].(*sqlparser.AliasedExpr); ok {
				if budget == nil {
					budget = syntax.BudgetFor(call)
				}
				if hasOrderedConcat(argument.Expr) { // whose copies would double with each level
					return nil, syntax.ErrManyCopies
				}
				var err error
				if order.Expr, err = budget.Copy(argument.Expr); err != nil {
					return nil, err
				}
			}
		}
		directions[i] = ascendingSign
		if order.Direction == sqlparser.DescScr {
			directions[i] = descendingSign
		}
	}
	clauses := syntax.Apply(clausesFunction,
		sqlparser.NewStrVal([]byte(call.Distinct)), sqlparser.NewStrVal(directions),
		sqlparser.NewStrVal([]byte(separator)))
	call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: clauses})
	return call, nil
}

func hasOrderedConcat(e sqlparser.Expr) (found bool) {
	syntax.WalkWhole(e, func(node sqlparser.SQLNode) bool {
		call, ok := node.(*sqlparser.GroupConcatExpr)
		found = found || ok && len(call.OrderBy) > 0
		return !found
	})
	return found
}

func newConcatClauses(ctx *sql.Context, distinct, directions, separator sql.Expression) sql.Expression {
	text := func(e sql.Expression) string {
		value, _ := e.Eval(ctx, nil)
		text, _ := value.(string)
		return text
	}
	return &functions.ConcatClauses{
		Expression: separator,
		Distinct:   text(distinct) != "",
		Directions: text(directions),
		Separator:  text(separator),
	}
}

// concatCall is a GROUP_CONCAT.
type concatCall struct {
	parts     []sql.Expression
	order     ordering
	separator string
	maxLength int
}

func startConcat(ctx *sql.Context, e *aggregation.GroupConcat) functions.Starter {
	parts := e.OutputExpressions()
	clauses, ok := parts[len(parts)-1].(*functions.ConcatClauses)
	if !ok {
		return func() (functions.Tally, error) { return nil, errors.New("a GROUP_CONCAT has lost its clauses") }
	}
	c := &concatCall{parts: parts[:len(parts)-1], separator: clauses.Separator, maxLength: math.MaxInt}
	limit, _ := ctx.GetSessionVariable(ctx, "group_concat_max_len")
	if length, ok := limit.(uint64); ok && length < math.MaxInt {
		c.maxLength = int(length)
	}
	for i, direction := range clauses.Directions {
		order := sql.Ascending
		if direction == descendingSign {
			order = sql.Descending
		}
		c.order.add(ctx, e.Children()[i], order)
	}
	start := func() (functions.Tally, error) { return &concat{concatCall: c}, nil }
	if clauses.Distinct {
		return distinctly(ctx, c.parts, start)
	}
	return start
}

type concat struct {
	*concatCall
	items []concatItem
}

type concatItem struct {
	text     string
	sortedBy sql.Row
}

func (c *concat) Update(ctx *sql.Context, row sql.Row) (err error) {
	var item concatItem
	for _, part := range c.parts {
		value, err := part.Eval(ctx, row)
		if value == nil || err != nil {
			return err
		}
		text, err := coerce.Text(ctx, value, part.Type(ctx))
		if err != nil {
			return err
		}
		item.text += text
	}
	item.sortedBy, err = plantree.Evaluate(ctx, nil, c.order.exprs, row)
	limits.Keep(ctx, item.sortedBy, len(item.text))
	c.items = append(c.items, item)
	return err
}

func (c *concat) Eval(ctx *sql.Context) (any, error) {
	if len(c.items) == 0 {
		return nil, nil
	}
	if err := sortStably(ctx, c.order, c.items, func(item concatItem) sql.Row { return item.sortedBy }); err != nil {
		return nil, err
	}
	var joined strings.Builder
	for i := 0; i < len(c.items) && joined.Len() <= c.maxLength; i++ {
		if i > 0 {
			joined.WriteString(c.separator)
		}
		joined.WriteString(c.items[i].text)
		if err := limits.CheckAggregate(ctx, joined.String()); err != nil && joined.Len() <= c.maxLength {
			return nil, err
		}
	}
	text := joined.String()
	if len(text) > c.maxLength {
		ctx.Warn(scalar.ErCutByGroupConcat, "GROUP_CONCAT cut a result at group_concat_max_len, %d bytes", c.maxLength)
		end, binary := c.maxLength,
			slices.ContainsFunc(c.parts, func(e sql.Expression) bool { return types.IsBinaryType(e.Type(ctx)) })
		for !binary && end > 0 && !utf8.RuneStart(text[end]) {
			end--
		}
		text = text[:end]
	}
	return text, limits.CheckAggregate(ctx, text)
}
