package naming

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// MySQL tells the aliases O and o apart. The engine does not, so a subquery's o would take the references to an outer O.
func AliasCase() hook.Correction {
	return hook.Correction{Name: "aliascase", Syntax: refuseCapturedAliases}
}

// tableLabel is what a query calls a table.
type tableLabel struct {
	name    string
	isAlias bool
}

// fromClause has the labels of a query's tables, and the derived tables that cannot refer to them.
type fromClause struct {
	labels []tableLabel
	closed []*sqlparser.AliasedTableExpr
}

func (f *fromClause) add(tables ...sqlparser.TableExpr) {
	for _, table := range tables {
		switch t := table.(type) {
		case *sqlparser.JoinTableExpr:
			f.add(t.LeftExpr, t.RightExpr)
		case *sqlparser.ParenTableExpr:
			f.add(t.Exprs...)
		case *sqlparser.JSONTableExpr:
			f.labels = append(f.labels, tableLabel{t.Alias.String(), true})
		case *sqlparser.TableFuncExpr:
			f.labels = append(f.labels, tableLabel{t.Alias.String(), true})
		case *sqlparser.AliasedTableExpr:
			label := tableLabel{t.As.String(), true}
			if name, named := t.Expr.(sqlparser.TableName); named && t.As.IsEmpty() {
				label = tableLabel{name.Name.String(), false}
			} else if !named && !t.Lateral {
				f.closed = append(f.closed, t)
			}
			f.labels = append(f.labels, label)
		}
	}
}

func fromClauseOf(node sqlparser.SQLNode) (from fromClause) {
	switch n := node.(type) {
	case *sqlparser.Select:
		from.add(n.From...)
	case *sqlparser.Update:
		from.add(n.TableExprs...)
	case *sqlparser.Delete:
		from.add(n.TableExprs...)
	}
	return from
}

func refuseCapturedAliases(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if insert, ok := node.(*sqlparser.Insert); ok {
		for _, assignment := range insert.OnDup {
			target := fromClause{labels: []tableLabel{{name: insert.Table.Name.String()}}}
			if err := target.checkSubqueries(assignment); err != nil {
				return nil, err
			}
		}
	}
	if from := fromClauseOf(node); len(from.labels) > 0 {
		return node, from.checkSubqueries(node)
	}
	return node, nil
}

func (f *fromClause) checkSubqueries(root sqlparser.SQLNode) (err error) {
	syntax.WalkSyntax(root, func(node sqlparser.SQLNode) bool {
		if table, ok := node.(*sqlparser.AliasedTableExpr); ok && slices.Contains(f.closed, table) {
			return false
		}
		if query, ok := root.(*sqlparser.Select); ok && node == sqlparser.SQLNode(query.With) {
			return false
		}
		for _, inner := range fromClauseOf(node).labels {
			for _, outer := range f.labels {
				if (inner.isAlias || outer.isAlias) && strings.EqualFold(inner.name, outer.name) && refersOutside(node, outer.name) {
					err = hook.Unsupported("a subquery that calls a table %s cannot refer to an outer %s; "+
						"use aliases that differ in more than letter case", inner.name, outer.name)
				}
			}
		}
		return err == nil
	})
	return err
}

// refersOutside reports whether a query has a column of a table that none of its own is spelt like.
func refersOutside(query sqlparser.SQLNode, table string) (found bool) {
	syntax.WalkWhole(query, func(node sqlparser.SQLNode) bool {
		column, ok := node.(*sqlparser.ColName)
		found = found || ok && column.Qualifier.Name.String() == table
		return !found && !slices.ContainsFunc(fromClauseOf(node).labels, func(l tableLabel) bool { return l.name == table })
	})
	return found
}
