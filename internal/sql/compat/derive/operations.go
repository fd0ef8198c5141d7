package derive

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// operation says what an operator or a function does with the texts among its operands.
type operation struct {
	name string
	// compared are compared with each other, under the collation that the rule gives them.
	compared []*operand
	// sources are what the result is made of, or chosen from. It has their collation.
	sources []*operand
	// pieces are cut out of the result or put into it. They have no say in its collation.
	pieces []*operand
	// readsAsText marks a comparison that takes a document or a number for its text.
	readsAsText bool
	// firstDecides marks one that goes by the collation of its first operand, however weak.
	firstDecides bool
}

func (op operation) fillsUpConstants() bool {
	return op.name != "in" && op.name != "substring_index" && !strings.HasPrefix(op.name, functions.TrimFunction)
}

const unionName = "UNION"

func operationOf(e sql.Expression, operands []*operand) operation {
	if argument, _ := functions.Extreme(e); argument != nil {
		return operation{sources: operands[:1]}
	}
	switch e := e.(type) {
	case *expression.InTuple, *expression.HashInTuple:
		sought, list := operands[0], operands[1].row
		return operation{
			name: "in", compared: append(operands[:1:1], pointersTo(list)...), firstDecides: len(sought.row) > 1 && len(list) > 1,
		}
	case *plan.InSubquery:
		return operation{name: "=", compared: besideResults(operands)}
	case plantree.AnyComparison:
		return operation{name: e.Operator, compared: besideResults(operands)}
	case expression.Comparer:
		return operation{name: signOf(e), compared: operands}
	case *expression.Between:
		return operation{name: "between", compared: operands}
	case *expression.Like:
		return operation{name: "like", compared: operands, readsAsText: true}
	case *expression.Case:
		return operationOfCase(e, operands)
	case *aggregation.GroupConcat: // whose first operands are its order, and whose last is its clauses
		return operation{name: "group_concat", sources: operands[len(operands)-len(e.OutputExpressions()) : len(operands)-1]}
	case *window.Lag:
		return operation{name: "lag", sources: operands[len(operands)-len(e.ChildExpressions):]}
	case *window.Lead:
		return operation{name: "lead", sources: operands[len(operands)-len(e.ChildExpressions):]}
	case *window.FirstValue, *window.LastValue:
		return operation{sources: operands[len(operands)-1:]}
	case sql.FunctionExpression:
		return operationOfFunction(strings.ToLower(e.FunctionName()), operands)
	}
	return operation{}
}

// besideResults gives what IN compares. The results of a subquery are a row, even if there is only one.
func besideResults(operands []*operand) []*operand {
	if results := operands[1].row; len(results) == 1 {
		return []*operand{operands[0], &results[0]}
	}
	return operands
}

func signOf(comparison expression.Comparer) string {
	switch comparison.(type) {
	case *expression.NullSafeEquals:
		return "<=>"
	case *expression.LessThan:
		return "<"
	case *expression.LessThanOrEqual:
		return "<="
	case *expression.GreaterThan:
		return ">"
	case *expression.GreaterThanOrEqual:
		return ">="
	}
	return "="
}

func operationOfCase(c *expression.Case, operands []*operand) operation {
	op := operation{name: "case", readsAsText: true}
	if c.Expr != nil {
		op.compared, operands = operands[:1:1], operands[1:]
	}
	for i, o := range operands {
		if isResult := i%2 == 1 || i == len(operands)-1; isResult {
			op.sources = append(op.sources, o)
		} else if c.Expr != nil {
			op.compared = append(op.compared, o)
		}
	}
	return op
}

// operationOfFunction leaves out those that only read one text, as LENGTH does and LOCATE the one that it searches.
func operationOfFunction(name string, operands []*operand) operation {
	op := operation{name: name, readsAsText: true}
	switch name {
	case "concat", "concat_ws", "coalesce", "ifnull", "greatest", "least":
		op.sources = operands
	case "if", "elt", "make_set":
		op.sources = operands[1:]
	case "export_set":
		op.sources = operands[1:min(len(operands), 4)]
	case "upper", "ucase", "lower", "lcase", "reverse", "left", "right", "substring", "substr", "mid",
		"ltrim", "rtrim", "repeat", "quote", "soundex", "anyvalue", "any_value":
		op.sources = operands[:1]
	case "replace":
		op.sources, op.pieces = operands[:1], operands[1:]
	case "substring_index":
		op.sources, op.pieces = operands[:1], operands[1:2]
	case "lpad", "rpad", "insert":
		op.sources, op.pieces = operands[:1], operands[len(operands)-1:]
	case "strcmp", "find_in_set":
		op.compared = operands
	case "field":
		op.compared, op.firstDecides, op.readsAsText = operands, true, false
	case "nullif":
		op.compared, op.sources, op.readsAsText = operands, operands[:1], false
	case "regexp_like", "regexp_instr":
		op.compared = operands[:2]
	case "regexp_substr", "regexp_replace":
		op.compared, op.sources = operands[:2], operands[:2]
	default:
		if strings.HasPrefix(name, functions.TrimFunction) {
			op.sources, op.pieces = operands[:1], operands[1:]
		}
	}
	return op
}

// passesOn picks the expressions that stand for their only operand, or convert it where the statement says nothing of that.
func passesOn(e sql.Expression) bool {
	switch e.(type) {
	case *expression.Alias, *expression.DistinctExpression, plantree.Tagged, *scalar.Cast, *expression.EnumToString:
		return true
	}
	return false
}

// heedsCollations picks the expressions that have no rule, and yet go by the collations of their operands.
// Any other function goes at most by their character sets.
func heedsCollations(e sql.Expression) bool {
	switch e := e.(type) {
	case sql.WindowAdaptableExpression, sql.Aggregation:
		return true
	case sql.FunctionExpression:
		return e.FunctionName() == "locate" || e.FunctionName() == "instr"
	}
	return false
}

// claimOfFunction is that of a text which a function makes by itself. own is the collation of its type.
func (p *pass) claimOfFunction(call sql.FunctionExpression, own sql.CollationID) claim {
	switch name := strings.ToLower(call.FunctionName()); name {
	case "json_unquote", "json_quote", "json_type", "json_pretty":
		return claim{sql.Collation_utf8mb4_bin, coercible}
	case "database", "schema", "user", "current_user", "session_user", "system_user", "current_role", "version":
		return claim{sql.Collation_utf8mb3_general_ci, system}
	case "uuid", "charset", "collation":
		return claim{sql.Collation_utf8mb3_general_ci, coercible}
	case "json_value", "char":
	case functions.ConvertFunction:
		if functions.NamesCharset(call) {
			return claim{own, implicit}
		}
		if p.inView { // of which MySQL keeps only the character set
			return claim{p.literals.CharacterSet().DefaultCollation(), implicit}
		}
		return claim{p.connection, implicit}
	default:
		if isMySQLs(call, name) {
			return claim{p.connection, coercible}
		}
	}
	return claim{own, coercible}
}

// isMySQLs is false for the functions about branches and commits, whose names always heed case.
func isMySQLs(call sql.FunctionExpression, name string) bool {
	return plantree.IsOfType[*functions.FormulaCall](call) || strings.HasPrefix(name, "st_") || hook.EngineFunctions[name] != nil
}
