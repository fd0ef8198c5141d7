package show

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// columnsOfView gives them as a query of the view has them. The engine describes a view before it knows that a column
// beyond an outer join can be NULL. It is nil for a view that cannot be read.
func columnsOfView(ctx *sql.Context, catalog sql.Catalog, database, view string) sql.Schema {
	if session, ours := ctx.Session.(hook.Session); ours {
		defer session.PlanAgain()()
	}
	query, _, _, _, err := planbuilder.New(ctx, catalog, nil).
		Parse("SELECT * FROM "+naming.QuoteName(database)+"."+naming.QuoteName(view), nil, false)
	if err != nil {
		return nil
	}
	return columnsOfQuery(ctx, query)
}

func columnsOfQuery(ctx *sql.Context, query sql.Node) sql.Schema {
	var flags sql.QueryFlags
	flags.Set(sql.QFlagInnerJoin)
	query, _, err := typing.AllowJoinedNulls(ctx, nil, query, nil, nil, &flags)
	if err != nil {
		return nil
	}
	return query.Schema(ctx)
}

func mayBeNull(columns sql.Schema, name string) bool {
	i := columns.IndexOfColName(name)
	return i >= 0 && columns[i].Nullable
}
