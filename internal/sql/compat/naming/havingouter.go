package naming

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// In HAVING, outside of aggregates, a name that is neither a result nor grouped is an outer query's column. The engine
// takes the query's own, if an aggregate reads one of that name, and beside such a name it has the faults that
// havingcolumns.go avoids. So the name is given its table, and the condition then goes the way of any other.

// mayReadOuterInHaving goes by what havingAsOrder has left to the engine.
func mayReadOuterInHaving(query *sqlparser.Select, statement sqlparser.Statement) bool {
	return query.Having != nil && len(query.From) > 0 &&
		(sqlparser.SQLNode(query) != statement || aggregatesJoinInHaving(query))
}

func aggregatesJoinInHaving(query *sqlparser.Select) (found bool) {
	if _, single := query.From[0].(*sqlparser.AliasedTableExpr); single && len(query.From) == 1 {
		return false
	}
	syntax.WalkSyntax(query.Having, func(node sqlparser.SQLNode) bool {
		found = found || isAggregateSyntax(node)
		return !found
	})
	return found
}

func (r *columnResolver) settleOuterInHaving(query *sqlparser.Select, scope *nameScope) {
	if query.Having == nil || len(query.From) == 0 || r.err != nil {
		return
	}
	r.unhideOuterTables(query, scope)
	// An alias that no column shares means the result in ORDER BY too, so one that draws can stay there.
	// The engine misses one with a capital, which would be spelt out and drawn again.
	drawn := func(name *sqlparser.ColName) sqlparser.Expr {
		result := aliasCalled(query, name)
		if result == nil || hasCapital(result.As) || len(scope.find(name.Name.String())) > 0 ||
			hasWindow(query.SelectExprs) || !aggregatesJoinInHaving(query) {
			return nil
		}
		return &sqlparser.ColName{Name: result.As}
	}
	condition, settled := r.copy(query.Having.Expr), aggregatesJoinInHaving(query)
	if r.err != nil {
		return
	}
	eachOutsideAggregates(condition, func(name *sqlparser.ColName) {
		outer := scope.outer.find(name.Name.String())
		if len(outer) != 1 || name.StoredProcVal != nil || isKnownToHaving(query, scope.from, name) {
			return
		}
		if !scope.hides(outer[0]) {
			name.Qualifier, settled = outer[0].table, true
		} else if isAggregated(query, name) {
			r.err = cmp.Or(r.err, hook.Unsupported("%s in HAVING is a column of the outer table %s; give that an alias",
				name.Name, outer[0].table.Name))
		}
	})
	if !settled {
		return
	}
	restated, moved := *query, sqlparser.Expr(nil)
	restated.Having, restated.OrderBy = sqlparser.NewWhere(sqlparser.HavingStr, condition), slices.Clone(query.OrderBy)
	if len(query.OrderBy) > 0 {
		if call, ok := query.OrderBy[0].Expr.(*sqlparser.FuncExpr); ok && call.Name.EqualString(havingFunction) {
			if argument, ok := call.Exprs[0].(*sqlparser.AliasedExpr); ok {
				restated.OrderBy, moved = restated.OrderBy[1:], argument.Expr
			}
		}
	}
	if r.err = cmp.Or(r.err, moveHaving(&restated, moved, drawn)); r.err == nil {
		change(r, &query.Having, restated.Having)
		change(r, &query.OrderBy, restated.OrderBy)
	}
}

func hasWindow(e sqlparser.SQLNode) (found bool) {
	syntax.WalkSyntax(e, func(node sqlparser.SQLNode) bool {
		call, ok := node.(*sqlparser.FuncExpr)
		found = found || ok && call.Over != nil
		return !found
	})
	return found
}

// unhideOuterTables gives a private alias to each table of the query that has the name of an outer one whose column the
// HAVING reads.
func (r *columnResolver) unhideOuterTables(query *sqlparser.Select, scope *nameScope) {
	eachOutsideAggregates(query.Having.Expr, func(name *sqlparser.ColName) {
		outer := scope.outer.find(name.Name.String())
		if len(outer) == 1 && name.StoredProcVal == nil && !isKnownToHaving(query, scope.from, name) {
			r.aliasPrivately(query, &scope.from, outer[0].table.Name.String())
		}
	})
}

// aliasPrivately leaves a query as it is if it has no table of that name, or if a subquery has one too.
func (r *columnResolver) aliasPrivately(query *sqlparser.Select, from *fromColumns, table string) {
	isIt := func(name sqlparser.TableIdent) bool { return reflog.SameName(name.String(), table) }
	var declared []*sqlparser.AliasedTableExpr
	var qualifiers []*sqlparser.TableName
	nested, closed := false, fromClauseOf(query).closed
	syntax.WalkSyntax(query, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.With:
			return n != query.With // which cannot see the query's tables
		case *sqlparser.Select:
			nested = nested || slices.ContainsFunc(fromClauseOf(n).labels, func(l tableLabel) bool { return reflog.SameName(l.name, table) })
		case *sqlparser.AliasedTableExpr:
			if name, _ := n.Expr.(sqlparser.TableName); isIt(n.As) || n.As.IsEmpty() && isIt(name.Name) {
				declared = append(declared, n)
			}
			return !slices.Contains(closed, n)
		case *sqlparser.StarExpr:
			qualifiers = append(qualifiers, &n.TableName)
		case *sqlparser.ColName:
			if slices.ContainsFunc(
				called(from.all, n.Name.String()),
				func(c fromColumn) bool { return isIt(c.table.Name) },
			) {
				qualifiers = append(qualifiers, &n.Qualifier)
			}
		}
		return !nested
	})
	if nested || len(declared) != 1 {
		return
	}
	r.aliases++
	private := sqlparser.TableName{Name: sqlparser.NewTableIdent("relaychain_inner_" + strconv.Itoa(r.aliases))}
	change(r, &declared[0].As, private.Name)
	for _, qualifier := range qualifiers {
		if isIt(qualifier.Name) {
			change(r, qualifier, private)
		}
	}
	for _, columns := range [][]fromColumn{from.all, from.shown} {
		for i := range columns {
			if isIt(columns[i].table.Name) {
				columns[i].table = private
			}
		}
	}
}

func isKnownToHaving(query *sqlparser.Select, from fromColumns, name *sqlparser.ColName) (known bool) {
	isIt := func(e sqlparser.Expr) bool {
		column, ok := syntax.WithoutParentheses(e).(*sqlparser.ColName)
		return ok && column.Name.Equal(name.Name)
	}
	for _, result := range query.SelectExprs {
		e, ok := result.(*sqlparser.AliasedExpr)
		known = known || ok && isIt(e.Expr)
	}
	return known || slices.ContainsFunc(query.GroupBy, isIt) || resultCalled(query, name) != nil ||
		len(starColumnsCalled(query, from, name)) > 0
}

// hides reports whether a query nearer than a column's own has a table of the same name.
func (s *nameScope) hides(column fromColumn) bool {
	isNamesake := func(c fromColumn) bool { return reflog.SameName(c.table.Name.String(), column.table.Name.String()) }
	if slices.ContainsFunc(s.from.all, isNamesake) {
		return true
	}
	for s = s.outer; len(called(s.from.shown, column.name)) == 0; s = s.outer {
		if slices.ContainsFunc(s.from.all, isNamesake) {
			return true
		}
	}
	return false
}

// isAggregated reports whether an aggregate among the results or in HAVING reads a column of that name.
func isAggregated(query *sqlparser.Select, name *sqlparser.ColName) (found bool) {
	for _, clause := range []sqlparser.SQLNode{query.SelectExprs, query.Having} {
		syntax.WalkSyntax(clause, func(node sqlparser.SQLNode) bool {
			if isAggregateSyntax(node) {
				syntax.WalkSyntax(node, func(part sqlparser.SQLNode) bool {
					column, ok := part.(*sqlparser.ColName)
					found = found || ok && column.Name.Equal(name.Name)
					return !found
				})
			}
			return !found
		})
	}
	return found
}

// eachOutsideAggregates visits the bare names of a condition that are in no subquery either.
func eachOutsideAggregates(condition sqlparser.Expr, visit func(*sqlparser.ColName)) {
	syntax.WalkWhole(condition, func(node sqlparser.SQLNode) bool {
		if name := BareName(node); name != nil {
			visit(name)
		}
		_, nested := node.(*sqlparser.Subquery)
		return !nested && !isAggregateSyntax(node)
	})
}

func isAggregateSyntax(node sqlparser.SQLNode) bool {
	call, calls := node.(*sqlparser.FuncExpr)
	_, lists := node.(*sqlparser.GroupConcatExpr)
	return lists || calls && syntax.IsAggregateCall(call)
}
