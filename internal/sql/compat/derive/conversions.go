package derive

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine cannot take a TIME or a document for a condition, and misspells most values that are not texts where it wants
// one. So each operand is converted to what its place asks for. Those of comparisons are left to package comparison.

// convert comes after the rule of collations, which goes by the operands as they were written.
func (p *pass) convert(parent sql.Expression, operands []operand) {
	for i := range operands {
		if o := &operands[i]; o.typ != nil {
			p.retype(o, p.conversion(parent, i, o))
		}
	}
}

// retype puts a conversion in an operand's place, unless it is nil.
func (p *pass) retype(o *operand, converted sql.Expression) {
	if converted != nil {
		o.replace(converted)
		o.facts, o.row = p.ofType(converted.Type(p.ctx), implicit).under(o.claim), nil
	}
}

// conversion is for the operand in some position. It and the methods below give nil if that can stay as it is.
func (p *pass) conversion(parent sql.Expression, position int, o *operand) sql.Expression {
	switch parent := parent.(type) {
	case *expression.Not, *expression.And, *expression.Or, *expression.Xor, *expression.IsTrue:
		return o.asCondition()
	case *function.If:
		return o.castIf(position == 0 && o.lacksTruth(), types.Float64)
	case *expression.Case:
		isCondition := parent.Expr == nil && position%2 == 0 && position/2 < len(parent.Branches)
		return o.castIf(isCondition && o.lacksTruth(), types.Float64)
	case *expression.Like:
		return o.asSpelt()
	case *expression.SetField:
		if position == 1 && plantree.IsOfType[*expression.UserVar](parent.LeftChild) {
			return asAssigned(p.ctx, o.Expression)
		}
	case *aggregation.JSONObjectAgg:
		if position == 0 {
			return o.castIf(!types.IsText(o.typ), types.LongText)
		} else if position == 1 {
			return o.asCollected(p.ctx)
		}
	case *aggregation.JsonArray:
		if position == 0 {
			return o.asCollected(p.ctx)
		}
	case sql.FunctionExpression:
		switch parent.FunctionName() {
		case "compress":
			return cmp.Or(o.asSpelt(), o.castIf(scalar.IsMoment(o.typ), types.LongText))
		case "is_ipv6", "is_uuid":
			return cmp.Or(o.asSpelt(), o.castIf(coerce.IsBinary(o.typ), types.LongText))
		}
	}
	return nil
}

func (o *operand) castIf(needed bool, to sql.Type) sql.Expression {
	if !needed {
		return nil
	}
	return scalar.CastTo(o.Expression, to)
}

func (f facts) lacksTruth() bool { return coerce.IsTimespan(f.typ) || types.IsJSON(f.typ) }

// asCondition takes any document but the number 0 for true, as MySQL does, even false. Only IF and CASE read it as a number.
func (o *operand) asCondition() sql.Expression {
	if types.IsJSON(o.typ) {
		return expression.NewNot(expression.NewEquals(o.Expression, expression.NewLiteral(int64(0), types.Int64)))
	}
	return o.castIf(o.lacksTruth(), types.Float64)
}

func (o *operand) asSpelt() sql.Expression {
	if coerce.IsMember(o.typ) {
		return scalar.NameOfMember(o.Expression, o.typ)
	}
	return o.castIf(types.IsFloat(o.typ) || types.IsBit(o.typ), types.LongText)
}

// asCollected is for what JSON_ARRAYAGG and JSON_OBJECTAGG collect, if it is no plain text or number.
func (o *operand) asCollected(ctx *sql.Context) sql.Expression {
	if types.IsJSON(o.typ) || !scalar.IsMoment(o.typ) && !coerce.IsMember(o.typ) && !types.IsBinaryType(o.typ) && o.typ != types.Float32 {
		return nil
	}
	return functions.OperandAsDocument.Of(ctx, o.Expression)
}
