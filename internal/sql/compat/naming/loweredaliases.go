package naming

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine never finds an alias that has an İ. Inside an expression it misses any that has a capital, and one that
// draws a random value cannot be spelt out there. So a query is planned with those in small letters.

// LoweredAliases has each as it was written, by how it is planned.
type LoweredAliases map[string]string

// LowerAliases changes a query or a write until restore is called.
func LowerAliases(statement sqlparser.Statement) (_ LoweredAliases, restore func()) {
	switch statement.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete:
	default: // which may store the names
		return nil, func() {}
	}
	r, written := &columnResolver{}, LoweredAliases{}
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		if query, ok := node.(*sqlparser.Select); ok {
			for _, result := range query.SelectExprs {
				if e, ok := result.(*sqlparser.AliasedExpr); ok && isMissed(query, e) && isReadOnlyAsSpelt(statement, e.As) {
					written[e.As.Lowered()] = e.As.String()
					change(r, &e.As, sqlparser.NewColIdent(e.As.Lowered()))
				}
			}
		}
		return true
	})
	return written, r.restore
}

func isMissed(query *sqlparser.Select, result *sqlparser.AliasedExpr) bool {
	return IsDotted(result.As.String()) ||
		query.Having != nil && len(query.From) > 0 && hasCapital(result.As) && !isRepeatable(result)
}

// isReadOnlyAsSpelt is false for an alias that nothing reads, or beside which its small letters are a name too.
func isReadOnlyAsSpelt(statement sqlparser.Statement, alias sqlparser.ColIdent) bool {
	isRead, hasTwin := false, false
	syntax.EachSyntaxNode(statement, func(column *sqlparser.ColName) {
		isRead, hasTwin = isRead || column.Name.Equal(alias), hasTwin || column.Name.String() == alias.Lowered()
	})
	return isRead && !hasTwin
}

// AsWritten gives the columns of the query's result their names again.
func (l LoweredAliases) AsWritten(schema sql.Schema) sql.Schema {
	if len(l) > 0 {
		schema = schema.Copy()
	}
	for _, column := range schema {
		if name, lowered := l[column.Name]; lowered {
			column.Name = name
		}
	}
	return schema
}
