package syntax

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The parser accepts clauses that the engine never reads, so that a statement would act on more than it names.
func Unconsumed() hook.Correction {
	return hook.Correction{Name: "unconsumed", Syntax: refuseUnconsumed, Plan: hook.OverPlan(refuseTruncatedView)}
}

var errPartitions = hook.Unsupported("tables have no partitions here; choose the rows with WHERE")

func refuseUnconsumed(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var partitions bool
	switch n := node.(type) {
	case *sqlparser.AliasedTableExpr:
		partitions = len(n.Partitions) > 0
	case *sqlparser.Insert:
		partitions = len(n.Partitions) > 0
	case *sqlparser.Delete:
		partitions = len(n.Partitions) > 0
	case *sqlparser.Load:
		partitions = len(n.Partition) > 0
	case *sqlparser.AlterTable:
		partitions = len(n.PartitionSpecs) > 0
	case *sqlparser.DDL:
		partitions = n.PartitionSpec != nil
	case *sqlparser.FuncExpr:
		if n.Distinct && !IsAggregateCall(n) && n.Over == nil {
			return nil, hook.Unsupported("%s takes no DISTINCT", n.Name.String())
		}
	case *sqlparser.With:
		for _, table := range n.Ctes {
			if op := setOpOf(table); n.Recursive && op != nil && op.Limit != nil && op.Limit.Offset != nil {
				return nil, hook.Unsupported(
					"a recursive table takes no OFFSET; put it in the query that reads the table",
				)
			}
		}
	}
	if partitions {
		return nil, errPartitions
	}
	return node, nil
}

func setOpOf(table *sqlparser.CommonTableExpr) (op *sqlparser.SetOp) {
	if query, ok := table.Expr.(*sqlparser.Subquery); ok {
		op, _ = query.Select.(*sqlparser.SetOp)
	}
	return op
}

// refuseTruncatedView is needed since the engine empties the first table that it finds under a view.
func refuseTruncatedView(_ *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if truncate, ok := root.(*plan.Truncate); ok {
		if view, ok := truncate.Child.(*plan.SubqueryAlias); ok {
			return nil, transform.SameTree, sql.ErrTableNotFound.New(view.Name())
		}
	}
	return root, transform.SameTree, nil
}
