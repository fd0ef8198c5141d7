package naming

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine knows aggregates, grouped columns, stars and the targets of a write by their tables' names, without the
// databases. So tables of one name from different databases or branches are given aliases.
func Namesakes() hook.Correction {
	return hook.Correction{Name: "namesakes", Syntax: aliasNamesakes}
}

func aliasNamesakes(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var tables []*sqlparser.AliasedTableExpr
	var target sqlparser.TableName
	switch n := node.(type) {
	case *sqlparser.Select:
		tables = unaliasedTables(n.From...)
	case *sqlparser.Update:
		tables = unaliasedTables(n.TableExprs...)
	case *sqlparser.Delete:
		aliasDottedTargets(n)
		tables = unaliasedTables(n.TableExprs...)
	case *sqlparser.Insert:
		if query, selects := n.Rows.(*sqlparser.Select); selects && len(n.OnDup) > 0 {
			tables, target = unaliasedTables(query.From...), n.Table
		}
	}
	names := []sqlparser.TableName{target}
	for _, table := range tables {
		names = append(names, table.Expr.(sqlparser.TableName))
	}
	for i, table := range tables {
		name := names[i+1]
		if !name.DbQualifier.IsEmpty() && slices.ContainsFunc(names, func(other sqlparser.TableName) bool {
			return isSameName(other.Name, name.Name) && !isSameName(other.DbQualifier, name.DbQualifier)
		}) {
			table.As = sqlparser.NewTableIdent(fmt.Sprintf("%s#%d", name.Name.String(), i+1))
			if n, inserts := node.(*sqlparser.Insert); inserts {
				referByAlias(n.Rows, name, table.As, true)
			}
			referByAlias(node, name, table.As, false)
		}
	}
	if n, inserts := node.(*sqlparser.Insert); inserts && namesOnlyInserted(n.OnDup, n.Table.Name) {
		aliasTarget(n.Rows, n.Table.Name)
	}
	return node, nil
}

// aliasDottedTargets is for the tables of a joined DELETE, among which the engine finds none whose name has an İ.
func aliasDottedTargets(deletion *sqlparser.Delete) {
	tables := unaliasedTables(deletion.TableExprs...)
	for _, table := range tables {
		name := table.Expr.(sqlparser.TableName)
		isNamesake := func(other *sqlparser.AliasedTableExpr) bool {
			return other != table && isSameName(other.Expr.(sqlparser.TableName).Name, name.Name)
		}
		if len(deletion.Targets) > 0 && IsDotted(name.Name.String()) && !slices.ContainsFunc(tables, isNamesake) {
			table.As = sqlparser.NewTableIdent(strings.ToLower(name.Name.String()) + "#0")
			referByAlias(deletion, name, table.As, true)
		}
	}
}

// aliasTarget gives an alias to an upsert's own table where its query reads that.
func aliasTarget(rows sqlparser.SQLNode, target sqlparser.TableIdent) {
	switch query := rows.(type) {
	case *sqlparser.SetOp:
		aliasTarget(query.Left, target)
	case *sqlparser.ParenSelect:
		aliasTarget(query.Select, target)
	case *sqlparser.Select:
		for _, table := range unaliasedTables(query.From...) {
			if name := table.Expr.(sqlparser.TableName); isSameName(name.Name, target) {
				table.As = sqlparser.NewTableIdent(name.Name.String() + "#0")
				referByAlias(query, name, table.As, true)
			}
		}
	}
}

// namesOnlyInserted reports whether an upsert has VALUES(), which the engine finds ambiguous if the query reads the
// target, and no column of that table besides, which is ambiguous.
func namesOnlyInserted(assignments sqlparser.OnDup, table sqlparser.TableIdent) bool {
	hasValues, hasColumn := false, false
	for _, assignment := range assignments {
		syntax.WalkWhole(assignment.Expr, func(node sqlparser.SQLNode) bool {
			switch n := node.(type) {
			case *sqlparser.ValuesFuncExpr:
				hasValues = true
				return false
			case *sqlparser.ColName:
				hasColumn = hasColumn || isSameName(n.Qualifier.Name, table)
			case *sqlparser.Subquery:
				return false
			}
			return true
		})
	}
	return hasValues && !hasColumn
}

// isNamesake reports whether a table has its alias from aliasNamesakes.
func isNamesake(table *sqlparser.AliasedTableExpr) bool {
	name, named := table.Expr.(sqlparser.TableName)
	return named && strings.HasPrefix(table.As.String(), name.Name.String()+"#")
}

func isSameName(a, b sqlparser.TableIdent) bool { return reflog.SameName(a.String(), b.String()) }

func unaliasedTables(from ...sqlparser.TableExpr) (tables []*sqlparser.AliasedTableExpr) {
	for _, table := range from {
		switch t := table.(type) {
		case *sqlparser.JoinTableExpr:
			tables = append(tables, unaliasedTables(t.LeftExpr, t.RightExpr)...)
		case *sqlparser.ParenTableExpr:
			tables = append(tables, unaliasedTables(t.Exprs...)...)
		case *sqlparser.AliasedTableExpr:
			if _, named := t.Expr.(sqlparser.TableName); named && t.As.IsEmpty() {
				tables = append(tables, t)
			}
		}
	}
	return tables
}

// referByAlias restates the references to a table. One without a database means the table only if that is alone.
// Otherwise it keeps just its column's name, which is ambiguous if both tables have it.
func referByAlias(root sqlparser.SQLNode, table sqlparser.TableName, alias sqlparser.TableIdent, alone bool) {
	means := func(name sqlparser.TableName) bool {
		return isSameName(name.Name, table.Name) &&
			(isSameName(name.DbQualifier, table.DbQualifier) || alone && name.DbQualifier.IsEmpty())
	}
	if deletion, ok := root.(*sqlparser.Delete); ok {
		for i, target := range deletion.Targets {
			if means(target) {
				deletion.Targets[i] = sqlparser.TableName{Name: alias}
			}
		}
	}
	_, inserts := root.(*sqlparser.Insert)
	syntax.WalkSyntax(root, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.Select: // which may have that table itself
			return !slices.ContainsFunc(unaliasedTables(n.From...), func(own *sqlparser.AliasedTableExpr) bool {
				return isSameName(own.Expr.(sqlparser.TableName).Name, table.Name) &&
					isSameName(own.Expr.(sqlparser.TableName).DbQualifier, table.DbQualifier)
			})
		case *sqlparser.StarExpr:
			if means(n.TableName) {
				n.TableName = sqlparser.TableName{Name: alias}
			}
		case *sqlparser.ColName:
			if means(n.Qualifier) {
				n.Qualifier = sqlparser.TableName{Name: alias}
			}
		}
		return true
	})
	if alone || inserts {
		return
	}
	syntax.WalkSyntax(root, func(node sqlparser.SQLNode) bool {
		if column, ok := node.(*sqlparser.ColName); ok && column.Qualifier.DbQualifier.IsEmpty() &&
			isSameName(column.Qualifier.Name, table.Name) {
			column.Qualifier = sqlparser.TableName{}
		}
		_, nested := node.(*sqlparser.Subquery)
		return !nested
	})
}
