package naming

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// In the assignments of INSERT ... SELECT ... ON DUPLICATE KEY UPDATE, the engine looks for a name among the query's
// results. MySQL looks in the target and in the query's tables, unless the query is grouped or a UNION, and sees no alias.

// upsertNames lists the columns that the assignments of such a statement read, in a subquery or else outside.
func upsertNames(node sqlparser.SQLNode) (own, nested []*sqlparser.ColName) {
	insert, ok := node.(*sqlparser.Insert)
	if !ok {
		return nil, nil
	} else if _, selects := insert.Rows.(sqlparser.SelectStatement); !selects {
		return nil, nil
	}
	for _, assignment := range insert.OnDup {
		syntax.WalkSyntax(sqlparser.Exprs{assignment.Expr}, func(node sqlparser.SQLNode) bool {
			switch n := node.(type) {
			case *sqlparser.ValuesFuncExpr:
				return false
			case *sqlparser.Subquery:
				syntax.EachSyntaxNode(n, func(name *sqlparser.ColName) { nested = append(nested, name) })
				return false
			case *sqlparser.ColName:
				if !syntax.IsVariable(n) && n.StoredProcVal == nil {
					own = append(own, n)
				}
			}
			return true
		})
	}
	return own, nested
}

func upsertReadsNames(node sqlparser.SQLNode) bool {
	own, nested := upsertNames(node)
	return len(own)+len(nested) > 0
}

// upsert takes an INSERT whose query has been resolved.
func (r *columnResolver) upsert(insert *sqlparser.Insert) {
	own, nested := upsertNames(insert)
	if len(own)+len(nested) == 0 {
		return
	}
	target := r.stored(&sqlparser.AliasedTableExpr{Expr: insert.Table, Auth: insert.Auth})
	query := ungroupedQuery(insert.Rows)
	from := r.froms[query]
	for _, name := range nested {
		if len(from.meantBy(name)) > 0 && isShadowed(query, name) {
			r.err = cmp.Or(
				r.err,
				hook.Unsupported("%s is both a column and an alias, so a subquery of ON DUPLICATE KEY UPDATE "+
					"cannot name it; choose another alias", name.Name.String()),
			)
		}
	}
	for _, name := range own {
		columns, isBare := from.meantBy(name), name.Qualifier.IsEmpty()
		switch ofTarget := slices.ContainsFunc(target, name.Name.EqualString); {
		case ofTarget && isBare && len(columns) == 0:
			change(r, &name.Qualifier, sqlparser.TableName{Name: insert.Table.Name})
		case ofTarget && (isBare || isSameName(name.Qualifier.Name, insert.Table.Name)): // which the engine settles or refuses
		case len(columns) > 1:
			r.err = cmp.Or(r.err, ambiguous(columns))
		case len(columns) == 1:
			r.pointAtResult(query, from, name, columns[0])
		}
	}
}

// ungroupedQuery is nil unless an upsert can read the tables of its query.
func ungroupedQuery(rows sqlparser.SQLNode) *sqlparser.Select {
	if inner, ok := rows.(*sqlparser.ParenSelect); ok {
		return ungroupedQuery(inner.Select)
	}
	query, ok := rows.(*sqlparser.Select)
	if !ok {
		return nil
	}
	groups := len(query.GroupBy) > 0
	syntax.WalkSyntax(query.SelectExprs, func(node sqlparser.SQLNode) bool {
		call, calls := node.(*sqlparser.FuncExpr)
		_, lists := node.(*sqlparser.GroupConcatExpr)
		_, nested := node.(*sqlparser.Subquery)
		groups = groups || lists || calls && syntax.IsAggregateCall(call)
		return !nested
	})
	if groups {
		return nil
	}
	return query
}

func (f fromColumns) meantBy(name *sqlparser.ColName) []fromColumn {
	return called(f.ofStar(name.Qualifier), name.Name.String())
}

// isShadowed reports whether a bare name is the alias of something else.
func isShadowed(query *sqlparser.Select, name *sqlparser.ColName) bool {
	result := aliasCalled(query, name)
	if result == nil {
		return false
	}
	column, isColumn := syntax.WithoutParentheses(result.Expr).(*sqlparser.ColName)
	return !isColumn || !column.Name.Equal(name.Name)
}

// pointAtResult makes a name mean the result that is a column of the query's tables.
func (r *columnResolver) pointAtResult(
	query *sqlparser.Select,
	from fromColumns,
	name *sqlparser.ColName,
	column fromColumn,
) {
	isIt := func(other fromColumn) bool { return other.table == column.table && other.name == column.name }
	for i, result := range query.SelectExprs {
		switch e := result.(type) {
		case *sqlparser.StarExpr:
			if slices.ContainsFunc(from.ofStar(e.TableName), isIt) {
				change(r, &name.Qualifier, sqlparser.TableName{Name: column.table.Name})
				return
			}
		case *sqlparser.AliasedExpr:
			selected, isColumn := syntax.WithoutParentheses(e.Expr).(*sqlparser.ColName)
			if !isColumn || !slices.ContainsFunc(from.meantBy(selected), isIt) {
				continue
			}
			isFound := e.As.IsEmpty() || name.Qualifier.IsEmpty() && e.As.Equal(name.Name)
			if !isFound || isShadowed(query, &sqlparser.ColName{Name: name.Name}) {
				alias := sqlparser.NewColIdent("result#" + strconv.Itoa(i+1))
				r.renameResult(query, e, alias)
				change(r, name, sqlparser.ColName{Name: alias})
			}
			return
		}
	}
	r.err = cmp.Or(
		r.err,
		hook.Unsupported("ON DUPLICATE KEY UPDATE can read %s only if the query selects that column", column.name),
	)
}

// renameResult is for a result that is a column. ORDER BY follows.
func (r *columnResolver) renameResult(
	query *sqlparser.Select,
	result *sqlparser.AliasedExpr,
	alias sqlparser.ColIdent,
) {
	column, old := *syntax.WithoutParentheses(result.Expr).(*sqlparser.ColName), result.As
	if old.IsEmpty() {
		old = column.Name
	}
	for _, key := range query.OrderBy {
		if name := BareName(key.Expr); name != nil && name.Name.Equal(old) {
			change(r, name, sqlparser.ColName{Name: alias})
		}
	}
	for _, clause := range []sqlparser.SQLNode{query.OrderBy, query.Having} {
		syntax.EachSyntaxNode(clause, func(name *sqlparser.ColName) {
			if BareName(name) != nil && name.Name.Equal(old) && !old.Equal(column.Name) && !old.Equal(alias) {
				r.err = cmp.Or(
					r.err,
					hook.Unsupported("HAVING or ORDER BY cannot compute with the alias %s of a column that "+
						"ON DUPLICATE KEY UPDATE reads; name the column itself", old.String()),
				)
			}
		})
	}
	change(r, &result.As, alias)
}
