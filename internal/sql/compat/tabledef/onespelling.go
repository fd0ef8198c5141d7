package tabledef

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// figures are texts such as numbers and dates, no two of which are equal under any collation.
var figures = regexp.MustCompile(`^([-0-9:. ]*[0-9])?$`)

// HasOneSpelling reports whether no collation calls two different results of a stored expression equal. A unique index
// then finds duplicates by a seek, however it stores those.
func HasOneSpelling(columns sql.Schema, text string) bool {
	ctx := ForDefinitions(sql.NewEmptyContext())
	key := reread(ctx, columns, text)
	if key == nil || !key.Resolved() {
		return false
	}
	results := resultsOf(key)
	if len(results) == 1 && isSpeltByRule(results[0]) {
		return true
	}
	return !slices.ContainsFunc(results, func(e sql.Expression) bool { return !isFigures(ctx, e) })
}

// resultsOf lists the expressions among which one chooses, but for NULL.
func resultsOf(e sql.Expression) (results []sql.Expression) {
	var choices []sql.Expression
	switch e := bare(e).(type) {
	case *expression.Literal:
		if e.Value() == nil {
			return nil
		}
	case *expression.CollatedExpression:
		choices = e.Children()
	case *expression.Case:
		for _, branch := range e.Branches {
			choices = append(choices, branch.Value)
		}
		if e.Else != nil {
			choices = append(choices, e.Else)
		}
	case sql.FunctionExpression:
		switch strings.ToLower(e.FunctionName()) {
		case "if":
			choices = e.Children()[1:]
		case "ifnull", "coalesce":
			choices = e.Children()
		}
	}
	if choices == nil {
		return []sql.Expression{bare(e)}
	}
	for _, choice := range choices {
		results = append(results, resultsOf(choice)...)
	}
	return results
}

func isSpeltByRule(e sql.Expression) bool {
	if call, ok := e.(sql.FunctionExpression); ok {
		switch strings.ToLower(call.FunctionName()) {
		case "md5", "sha", "sha1", "sha2", "hex":
			return true
		case "date_format":
			e = bare(call.Children()[1])
		}
	}
	_, isConstant := e.(*expression.Literal)
	return isConstant
}

func isFigures(ctx *sql.Context, e sql.Expression) bool {
	if toCommonType, ok := e.(*scalar.Cast); ok {
		e = bare(toCommonType.Children()[0])
	}
	if literal, ok := e.(*expression.Literal); ok {
		if text, isText := literal.Value().(string); isText {
			return figures.MatchString(text)
		}
	}
	return types.IsNumber(e.Type(ctx)) || scalar.IsMoment(e.Type(ctx))
}
