package typing

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Beside a number, 0x10 is 16. To the engine it is bytes like any others, which are read as digits. Only the syntax
// tells the two apart, and only the plan has the types, so the literal is marked in the one and settled in the other.
func HexNumbers() hook.Correction {
	return hook.Correction{Name: "hexnumbers", Syntax: markComparedHex, Functions: []sql.Function{
		sql.Function1{Name: hexMark, Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
			return plantree.Tagged{Expression: e, Tag: hexMark}
		}},
		sql.Function1{Name: hexComparison, Fn: settleHex},
	}}
}

const hexMark, hexComparison = "relaychain_hex", "relaychain_with_hex"

func markComparedHex(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var operands []*sqlparser.Expr
	switch n := node.(type) {
	case *sqlparser.ComparisonExpr:
		if syntax.OppositeSigns[n.Operator] != "" || slices.Contains(
			[]string{sqlparser.NullSafeEqualStr, sqlparser.InStr, sqlparser.NotInStr}, n.Operator) {
			operands = append(operands, &n.Left, &n.Right)
		}
	case *sqlparser.AndExpr:
		n.Left, n.Right = functions.HexAsNumber(n.Left), functions.HexAsNumber(n.Right)
	case *sqlparser.OrExpr:
		n.Left, n.Right = functions.HexAsNumber(n.Left), functions.HexAsNumber(n.Right)
	case *sqlparser.XorExpr:
		n.Left, n.Right = functions.HexAsNumber(n.Left), functions.HexAsNumber(n.Right)
	case *sqlparser.NotExpr:
		n.Expr = functions.HexAsNumber(n.Expr)
	case *sqlparser.IsExpr:
		n.Expr = functions.HexAsNumber(n.Expr)
	case *sqlparser.Where:
		n.Expr = functions.HexAsNumber(n.Expr)
	case *sqlparser.RangeCond:
		operands = append(operands, &n.Left, &n.From, &n.To)
	case *sqlparser.CaseExpr:
		operands = append(operands, &n.Expr)
		for _, when := range n.Whens {
			if n.Expr == nil {
				when.Cond = functions.HexAsNumber(when.Cond)
			}
			operands = append(operands, &when.Cond)
		}
	case *sqlparser.FuncExpr:
		for i, argument := range n.Exprs {
			if aliased, ok := argument.(*sqlparser.AliasedExpr); ok && n.Name.Lowered() == "nullif" {
				operands = append(operands, &aliased.Expr)
			} else if ok && i == 0 && n.Name.Lowered() == "if" {
				aliased.Expr = functions.HexAsNumber(aliased.Expr)
			}
		}
	}
	if !markHex(operands...) {
		return node, nil
	}
	// The other corrections still see the comparison, so that it is wrapped only once they have.
	restated, err := hook.ApplySyntaxHooks(node)
	if err != nil {
		return nil, err
	}
	return syntax.Apply(hexComparison, restated.(sqlparser.Expr)), nil
}

func markHex(operands ...*sqlparser.Expr) (found bool) {
	for _, operand := range operands {
		switch e := syntax.WithoutParentheses(*operand).(type) {
		case sqlparser.ValTuple:
			for i := range e {
				found = markHex(&e[i]) || found
			}
		case *sqlparser.SQLVal:
			if e.Type == sqlparser.HexNum || e.Type == sqlparser.HexVal {
				*operand, found = syntax.Apply(hexMark, e), true
			}
		}
	}
	return found
}

// settleHex replaces the marked operands of a comparison by numbers or by bytes.
func settleHex(ctx *sql.Context, comparison sql.Expression) sql.Expression {
	operands := slices.Clone(comparison.Children())
	if len(operands) == 1 { // a NOT, or what a definition has around a comparison
		settled, _ := comparison.WithChildren(ctx, settleHex(ctx, operands[0]))
		return settled
	}
	// The first operand is compared with each of the others. Those of a CASE that are no conditions have no mark.
	for i := len(operands) - 1; i > 0; i-- {
		if list, ok := operands[i].(expression.Tuple); ok && plantree.IsOfType[*expression.InTuple](comparison) {
			list = slices.Clone(list)
			for j := range list {
				list[j] = hexBeside(ctx, list[j], operands[0])
			}
			operands[i], operands[0] = list, hexBeside(ctx, operands[0], list[0])
		} else {
			operands[i] = hexBeside(ctx, operands[i], operands[0])
		}
	}
	operands[0] = hexBeside(ctx, operands[0], operands[1])
	settled, _ := comparison.WithChildren(ctx, operands...) // which fails only for another count of them
	return settled
}

func hexBeside(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		row = slices.Clone(row)
		for i := range row {
			if others, _ := other.(expression.Tuple); i < len(others) {
				row[i] = hexBeside(ctx, row[i], others[i])
			} else {
				row[i] = hexBeside(ctx, row[i], row[i])
			}
		}
		return row
	}
	marked, ok := e.(plantree.Tagged)
	if !ok || marked.Tag != hexMark {
		return e
	}
	literal, ok := marked.Expression.(*expression.Literal)
	if !ok {
		return marked.Expression
	}
	bytes, _ := literal.Value().([]byte)
	if types.IsTextOnly(other.Type(ctx)) && utf8.Valid(bytes) && !mayOutrank(ctx, other) &&
		scalar.TextCollation(other.Type(ctx)).CharacterSet() == sql.CharacterSet_utf8mb4 { // whose collation it takes
		return expression.NewLiteral(string(bytes), types.CreateLongText(scalar.TextCollation(other.Type(ctx))))
	}
	if !types.IsNumber(other.Type(ctx)) || len(bytes) > 8 {
		return literal
	}
	return expression.NewLiteral(
		binary.BigEndian.Uint64(slices.Concat(make([]byte, 8-len(bytes)), bytes)),
		types.Uint64,
	)
}

// mayOutrank reports whether bytes may win over a text, as they do over any that has no column's collation. Package derive
// decides that. In a table's definition they always yield.
func mayOutrank(ctx *sql.Context, text sql.Expression) bool {
	switch hook.StatementOf(ctx).(type) {
	case nil, *sqlparser.DDL, *sqlparser.AlterTable:
		return false
	}
	return !hook.IsDefining(ctx) && !plantree.IsOfType[*expression.GetField](text)
}
