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

// The engine takes any table for a WITH of its name: one in another database, one with AS OF, and one outside its own
// query. So a WITH that shares its name with anything else is given one of its own.
func WithNames() hook.Correction {
	return hook.Correction{Name: "withnames", Syntax: shareFirstWith, Statement: renameSharedWiths}
}

// shareFirstWith lets the WITH of a set operation's first query hold for all of them, as in MySQL.
func shareFirstWith(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	op, ok := node.(*sqlparser.SetOp)
	if !ok {
		return node, nil
	}
	var first **sqlparser.With
	switch query := syntax.WithoutSelectParentheses(op.Left).(type) {
	case *sqlparser.Select:
		first = &query.With
	case *sqlparser.SetOp:
		first = &query.With
	}
	switch {
	case first == nil || *first == nil:
	case op.With == nil:
		op.With, *first = *first, nil
	case op.With.Recursive == (*first).Recursive && !slices.ContainsFunc((*first).Ctes, isAmong(op.With)):
		op.With.Ctes, *first = append(op.With.Ctes, (*first).Ctes...), nil
	}
	return node, nil
}

func isAmong(with *sqlparser.With) func(*sqlparser.CommonTableExpr) bool {
	return func(table *sqlparser.CommonTableExpr) bool {
		return slices.ContainsFunc(with.Ctes, func(own *sqlparser.CommonTableExpr) bool {
			return isSameName(own.As, table.As)
		})
	}
}

// namedQuery is a table of a WITH, and the references that mean it.
type namedQuery struct {
	table   *sqlparser.CommonTableExpr
	readers []*sqlparser.AliasedTableExpr
}

func renameSharedWiths(statement sqlparser.Statement) (sqlparser.Statement, error) {
	queries, stored := bindWiths(statement)
	uses := make(map[string]int)
	for _, table := range stored {
		uses[strings.ToLower(table.Expr.(sqlparser.TableName).Name.String())]++
	}
	for _, query := range queries {
		uses[strings.ToLower(query.table.As.String())]++
	}
	for i, query := range queries {
		if name := query.table.As; uses[strings.ToLower(name.String())] > 1 {
			query.rename(sqlparser.NewTableIdent(fmt.Sprintf("%s#%d", name.String(), i+1)))
		}
	}
	return statement, nil
}

// bindWiths also lists the references that mean no WITH.
func bindWiths(statement sqlparser.Statement) (queries []*namedQuery, stored []*sqlparser.AliasedTableExpr) {
	var visit func(node sqlparser.SQLNode, visible []*namedQuery)
	visit = func(root sqlparser.SQLNode, visible []*namedQuery) {
		if with := withOf(root); with != nil {
			for _, table := range with.Ctes {
				query, before := &namedQuery{table: table}, visible
				queries, visible = append(queries, query), append([]*namedQuery{query}, visible...)
				if with.Recursive {
					before = visible
				}
				visit(table.Expr, before)
			}
		}
		syntax.WalkSyntax(root, func(node sqlparser.SQLNode) bool {
			switch n := node.(type) {
			case *sqlparser.With:
				return false
			case *sqlparser.AliasedTableExpr:
				if name, named := n.Expr.(sqlparser.TableName); named && !bindTo(visible, n, name) {
					stored = append(stored, n)
				}
			}
			if withOf(node) != nil {
				visit(node, visible)
			}
			return withOf(node) == nil
		})
	}
	visit(statement, nil)
	return queries, stored
}

func withOf(node sqlparser.SQLNode) *sqlparser.With {
	switch n := node.(type) {
	case *sqlparser.Select:
		return n.With
	case *sqlparser.SetOp:
		return n.With
	case *sqlparser.Insert:
		return n.With
	case *sqlparser.Update:
		return n.With
	case *sqlparser.Delete:
		return n.With
	}
	return nil
}

// bindTo notes a reference with the innermost WITH that it means, if there is one.
func bindTo(visible []*namedQuery, reader *sqlparser.AliasedTableExpr, name sqlparser.TableName) bool {
	for _, query := range visible {
		if name.DbQualifier.IsEmpty() && reader.AsOf == nil &&
			reflog.SameName(query.table.As.String(), name.Name.String()) {
			query.readers = append(query.readers, reader)
			return true
		}
	}
	return false
}

func (q *namedQuery) rename(name sqlparser.TableIdent) {
	for _, reader := range q.readers {
		if reader.As.IsEmpty() {
			reader.As = q.table.As
		}
		reader.Expr = sqlparser.TableName{Name: name}
	}
	q.table.As = name
}
