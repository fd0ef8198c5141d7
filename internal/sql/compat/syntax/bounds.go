package syntax

import (
	"slices"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine has no bound on these, though its work grows with their square or faster, and cannot be stopped meanwhile.
const (
	// MaxColumns is MySQL's, for a table. It bounds a result, a SET and a row that is compared too.
	MaxColumns = 4096
	// maxOrderedColumns is for a row in < or >, which the engine restates as a condition for each of its prefixes.
	maxOrderedColumns = 256
	// maxJoined is well above MySQL's 61.
	maxJoined = 200
	// maxEvaluations is for one operand in one row. BETWEEN evaluates its first twice, and CASE once for each WHEN.
	maxEvaluations = 50_000
)

func Bounds() hook.Correction {
	return hook.Correction{Name: "bounds", Syntax: refuseExcess}
}

func TooMany(number int, what string, most int) error {
	return mysql.NewSQLError(number, mysql.SSUnknownSQLState, "too many %s: there may be %d", what, most)
}

func refuseExcess(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var tables int
	switch n := node.(type) {
	case *sqlparser.DDL:
		if n.TableSpec != nil && len(n.TableSpec.Columns) > MaxColumns {
			return nil, TooMany(mysql.ERTooManyFields, "columns in a table", MaxColumns)
		}
	case *sqlparser.ComparisonExpr:
		most := MaxColumns
		if slices.Contains([]string{"<", "<=", ">", ">="}, n.Operator) {
			most = maxOrderedColumns
		}
		if row, _ := n.Left.(sqlparser.ValTuple); len(row) > most {
			return nil, TooMany(mysql.ERTooManyFields, "columns in a row that is compared", most)
		}
	case *sqlparser.RangeCond, *sqlparser.CaseExpr:
		if mostEvaluations(n) > maxEvaluations {
			return nil, hook.Unsupported("too many BETWEEN or CASE are nested in each other's first operand; " +
				"compute that in a derived table")
		}
	case *sqlparser.Select:
		if len(n.SelectExprs) > MaxColumns {
			return nil, TooMany(mysql.ERTooManyFields, "columns in a result", MaxColumns)
		}
		tables = tablesJoined(n.From...)
	case *sqlparser.Update:
		if len(n.Exprs) > MaxColumns {
			return nil, TooMany(mysql.ERTooManyFields, "assignments", MaxColumns)
		}
		tables = tablesJoined(n.TableExprs...)
	case *sqlparser.Delete:
		tables = tablesJoined(n.TableExprs...)
	}
	if tables > maxJoined {
		return nil, TooMany(mysql.ERTooManyTables, "tables in a join", maxJoined)
	}
	return node, nil
}

func tablesJoined(sources ...sqlparser.TableExpr) (count int) {
	for _, source := range sources {
		switch s := source.(type) {
		case *sqlparser.JoinTableExpr:
			count += tablesJoined(s.LeftExpr, s.RightExpr)
		case *sqlparser.ParenTableExpr:
			count += tablesJoined(s.Exprs...)
		default:
			count++
		}
	}
	return count
}

// mostEvaluations is how often some part of a node is evaluated when the node is once. The node's parts have passed
// refuseExcess, so the product cannot overflow.
func mostEvaluations(root sqlparser.SQLNode) int {
	most := 1
	WalkWhole(root, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.RangeCond:
			most = max(most, 2*mostEvaluations(n.Left), mostEvaluations(n.From), mostEvaluations(n.To))
		case *sqlparser.CaseExpr:
			most = max(most, len(n.Whens)*mostEvaluations(n.Expr), mostEvaluations(n.Else))
			for _, when := range n.Whens {
				most = max(most, mostEvaluations(when.Cond), mostEvaluations(when.Val))
			}
		default:
			return true
		}
		return false
	})
	return most
}
