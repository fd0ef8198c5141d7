package naming

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine's work on a chain of set operations grows with the cube of its depth, and cannot be stopped meanwhile. So
// a long run of one kind of UNION becomes a shallow tree, and any other chain is bounded.
func LongUnions() hook.Correction {
	return hook.Correction{Name: "longunions", Statement: flattenUnions}
}

const (
	// shortRun stays as it is written.
	shortRun = 16
	// maxSetOpDepth counts a run as the depth of its tree.
	maxSetOpDepth = 128
)

func flattenUnions(statement sqlparser.Statement) (_ sqlparser.Statement, err error) {
	recursions, measured := make(map[sqlparser.SQLNode]bool), make(map[*sqlparser.SetOp]bool)
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		if with := withOf(node); with != nil && with.Recursive { // whose parts the engine finds by their places
			for _, table := range with.Ctes {
				if query, ok := table.Expr.(*sqlparser.Subquery); ok && namesTable(query, table.As) {
					recursions[query.Select] = true
				}
			}
		}
		op, ok := node.(*sqlparser.SetOp)
		if !ok || measured[op] {
			return err == nil
		}
		flattens, depth := !recursions[op], 0
		for ; op != nil; op, _ = op.Left.(*sqlparser.SetOp) {
			if measured[op], depth = true, depth+1; flattens {
				flattenRun(op)
			}
		}
		if depth > maxSetOpDepth {
			err = hook.Unsupported(
				"more than %d set operations of different kinds, or in a recursion, follow each other",
				maxSetOpDepth,
			)
		}
		return err == nil
	})
	return statement, err
}

func namesTable(root sqlparser.SQLNode, name sqlparser.TableIdent) (found bool) {
	syntax.EachSyntaxNode(root, func(table *sqlparser.AliasedTableExpr) {
		named, ok := table.Expr.(sqlparser.TableName)
		found = found || ok && isSameName(named.Name, name)
	})
	return found
}

// flattenRun gives the last UNION of a run all the queries but the first as its right side. Whether it drops repeats or
// not, it then does so for all.
func flattenRun(last *sqlparser.SetOp) {
	if !slices.Contains([]string{sqlparser.UnionStr, sqlparser.UnionAllStr, sqlparser.UnionDistinctStr}, last.Type) {
		return
	}
	first, others := last.Left, []sqlparser.SelectStatement{last.Right}
	for {
		op, ok := first.(*sqlparser.SetOp)
		if !ok || op.Type != last.Type || op.With != nil || len(op.OrderBy) > 0 || op.Limit != nil || op.Into != nil {
			break
		}
		first, others = op.Left, append(others, op.Right)
	}
	if len(others) > shortRun {
		slices.Reverse(others)
		last.Left, last.Right = first, unionOfAll(others)
	}
}

func unionOfAll(queries []sqlparser.SelectStatement) sqlparser.SelectStatement {
	if len(queries) == 1 {
		return queries[0]
	}
	half := len(queries) / 2
	return &sqlparser.SetOp{
		Type: sqlparser.UnionAllStr, Left: unionOfAll(queries[:half]), Right: unionOfAll(queries[half:]),
	}
}
