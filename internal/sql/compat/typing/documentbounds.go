package typing

import (
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL does not compare documents as such in BETWEEN: beside a number each is a number, and otherwise its text, with the
// quotes. And it puts bytes after all documents, where the engine reads them as one. The last two are refused, since
// whoever writes them means neither.
func DocumentBounds() hook.Correction {
	return hook.Correction{Name: "documentbounds", Plan: overConditions(boundDocuments), PlansSimpleWrites: true}
}

func boundDocuments(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	var operands []sql.Expression
	switch e.(type) {
	case *expression.Between, expression.Comparer:
		operands = e.Children()
	}
	has := func(is func(sql.Type) bool) bool {
		return slices.ContainsFunc(operands, func(operand sql.Expression) bool { return is(operand.Type(ctx)) })
	}
	if len(operands) == 0 || !e.Resolved() || !has(types.IsJSON) || has(scalar.IsMoment) {
		return e, transform.SameTree, nil
	}
	between, isBetween := e.(*expression.Between)
	coalesced := slices.IndexFunc(operands, func(operand sql.Expression) bool { return functions.IsCoalescedDocument(ctx, operand) })
	switch {
	case isBetween && has(types.IsNumber) && coalesced >= 0:
		operands[coalesced] = scalar.CastTo(scalar.CastTo(operands[coalesced], types.LongText), types.Float64)
		e, _, err := boundDocuments(ctx, expression.NewBetween(operands[0], operands[1], operands[2]))
		return e, transform.NewTree, err
	case isBetween && has(types.IsFloat):
		return castChildren(ctx, e, len(operands), types.IsJSON, types.Float64)
	case isBetween && has(types.IsNumber):
		for i, operand := range operands {
			if types.IsJSON(operand.Type(ctx)) {
				operands[i] = nearestDecimal.Of(ctx, operand)
			}
		}
		exact, err := e.WithChildren(ctx, operands...)
		return exact, transform.NewTree, err
	case isBetween && !(types.IsNull(ctx, between.Lower) && types.IsNull(ctx, between.Upper)):
		return refused(ctx, e, "BETWEEN would compare the text of a JSON value, with its quotes; take that with ->> or JSON_UNQUOTE, or say >= and <=")
	case has(func(typ sql.Type) bool { return types.IsText(typ) && coerce.IsBinary(typ) }):
		return refused(ctx, e, "a JSON value cannot be compared with bytes; CONVERT them to a text first")
	}
	return e, transform.SameTree, nil
}

// nearestDecimal is a document's number, within the sizes that the engine's decimals have. It would make 0 of any other.
var nearestDecimal = functions.Formula{
	Names: "nearest_decimal", Fewest: 1, Most: 1, Result: functions.AlwaysOf(types.InternalDecimalType),
	Evaluate: func(c *functions.Evaluation) (any, error) {
		number, err := coerce.NumberOf(c.Ctx, c.Args[0].Value, c.Args[0].Typ)
		if err != nil {
			return nil, err
		}
		exact := number.Decimal(c.Ctx)
		largest, least := apd.New(9, types.DecimalTypeMaxPrecision-1), apd.New(1, -types.DecimalTypeMaxScale)
		switch size := new(apd.Decimal).Abs(exact); {
		case size.Cmp(largest) > 0:
			largest.Negative = exact.Negative
			return largest, nil
		case !size.IsZero() && size.Cmp(least) < 0:
			least.Negative = exact.Negative
			return least, nil
		}
		return exact, nil
	},
}

// refused fails a comparison once it has a document to compare.
func refused(ctx *sql.Context, comparison sql.Expression, reason string) (sql.Expression, transform.TreeIdentity, error) {
	operands := comparison.Children()
	document := operands[slices.IndexFunc(operands, func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) })]
	return functions.Formula{
		Names: "refused", Fewest: 1, Most: 1, Result: functions.AlwaysOf(types.Boolean),
		Evaluate: func(*functions.Evaluation) (any, error) { return nil, hook.Unsupported("%s", reason) },
	}.Of(ctx, document), transform.NewTree, nil
}
