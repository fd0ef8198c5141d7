package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// realNames has the real name of each table that a query's FROM gives another name. That of a table which the query
// computes is empty. Drivers write an edited row back to the table that a result names as its source.
type realNames map[string]string

func (st *statementState) realNames() realNames {
	statement := st.meant.AST
	if statement == nil { // on the fast path
		statement, _ = sqlparser.Parse(st.text)
	}
	found := realNames{}
	for {
		switch s := statement.(type) {
		case *sqlparser.ParenSelect:
			statement = s.Select
			continue
		case *sqlparser.Select:
			found.add(s.With, s.From...)
		case *sqlparser.SetOp, nil:
			return nil
		}
		return found
	}
}

func (names realNames) add(with *sqlparser.With, tables ...sqlparser.TableExpr) {
	for _, table := range tables {
		switch t := table.(type) {
		case *sqlparser.ParenTableExpr:
			names.add(with, t.Exprs...)
		case *sqlparser.JoinTableExpr:
			names.add(with, t.LeftExpr, t.RightExpr)
		case *sqlparser.JSONTableExpr:
			names[strings.ToLower(t.Alias.String())] = ""
		case *sqlparser.TableFuncExpr:
			names[strings.ToLower(t.Alias.String())] = ""
		case *sqlparser.AliasedTableExpr:
			name, _ := t.Expr.(sqlparser.TableName)
			alias, real := cmp.Or(t.As.String(), name.Name.String()), name.Name.String()
			if isDefinedBy(with, name) {
				real = ""
			}
			if alias != real {
				names[strings.ToLower(alias)] = real
			}
		}
	}
}

func isDefinedBy(with *sqlparser.With, name sqlparser.TableName) bool {
	return with != nil && name.DbQualifier.IsEmpty() &&
		slices.ContainsFunc(with.Ctes, func(c *sqlparser.CommonTableExpr) bool {
			return strings.EqualFold(c.As.String(), name.Name.String())
		})
}

// of takes the name that a column's table has in the query. Nil realNames know of no table.
func (names realNames) of(alias string) string {
	if real, renamed := names[strings.ToLower(alias)]; renamed || names == nil {
		return real
	}
	return alias
}
