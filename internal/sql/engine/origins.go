package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// origins has the real name of each table that a query's FROM gives another name. That of a table which the query
// computes is empty. Drivers write an edited row back to the table that a result names as its origin.
type origins map[string]string

func (st *statementState) origins() origins {
	statement := st.meant.AST
	if statement == nil { // on the fast path
		statement, _ = sqlparser.Parse(st.text)
	}
	found := origins{}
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

func (o origins) add(with *sqlparser.With, tables ...sqlparser.TableExpr) {
	for _, table := range tables {
		switch t := table.(type) {
		case *sqlparser.ParenTableExpr:
			o.add(with, t.Exprs...)
		case *sqlparser.JoinTableExpr:
			o.add(with, t.LeftExpr, t.RightExpr)
		case *sqlparser.JSONTableExpr:
			o[strings.ToLower(t.Alias.String())] = ""
		case *sqlparser.TableFuncExpr:
			o[strings.ToLower(t.Alias.String())] = ""
		case *sqlparser.AliasedTableExpr:
			name, _ := t.Expr.(sqlparser.TableName)
			alias, real := cmp.Or(t.As.String(), name.Name.String()), name.Name.String()
			if isDefinedBy(with, name) {
				real = ""
			}
			if alias != real {
				o[strings.ToLower(alias)] = real
			}
		}
	}
}

func isDefinedBy(with *sqlparser.With, name sqlparser.TableName) bool {
	return with != nil && name.DbQualifier.IsEmpty() &&
		slices.ContainsFunc(with.Ctes, func(c *sqlparser.CommonTableExpr) bool {
			return reflog.SameName(c.As.String(), name.Name.String())
		})
}

// of takes the name that a column's table has in the query. Nil origins know of no table.
func (o origins) of(alias string) string {
	if real, renamed := o[strings.ToLower(alias)]; renamed || o == nil {
		return real
	}
	return alias
}
