package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
)

type listingReader = func(*sql.Context, sql.Catalog) (sql.RowIter, error)

// withBrokenViews adds to information_schema.views those that cannot be planned, as when a table or a column that one
// reads is gone. The engine leaves them out, and so would a tool that copies the schema.
func withBrokenViews(planned listingReader) listingReader {
	const schemaColumn, nameColumn, definitionColumn, collationColumn = 1, 2, 3, 9
	return func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		iter, err := planned(ctx, catalog)
		if err != nil {
			return nil, err
		}
		rows, err := sql.RowIterToRows(ctx, iter)
		if err != nil {
			return nil, err
		}
		listed := make(map[[2]string]bool, len(rows))
		for _, row := range rows {
			listed[[2]string{row[schemaColumn].(string), row[nameColumn].(string)}] = true
		}
		for _, db := range catalog.AllDatabases(ctx) {
			views, err := information_schema.ViewsInDatabase(ctx, db)
			if err != nil {
				return nil, err
			}
			isListed := func(view sql.ViewDefinition) bool { return listed[[2]string{db.Name(), view.Name}] }
			for _, view := range slices.DeleteFunc(views, isListed) {
				rows = append(rows, describeBrokenView(ctx, db, view))
			}
		}
		for _, row := range rows {
			if definition, ok := row[definitionColumn].(string); ok {
				query, madeUnder, isMarked := derive.UnmarkView(definition)
				if row[definitionColumn] = functions.WithMemberOf(query); isMarked {
					row[collationColumn] = madeUnder.Name()
				}
			}
		}
		return sql.RowsToRowIter(rows...), nil
	}
}

// describeBrokenView gives the whole statement for the definition if that does not even parse.
func describeBrokenView(ctx *sql.Context, db sql.Database, view sql.ViewDefinition) sql.Row {
	definition, spec := view.CreateViewStatement, &sqlparser.ViewSpec{}
	parsed, text, _, _ := sessionOf(ctx).engine.gms.Parser.ParseWithOptions(ctx.Context, view.CreateViewStatement, ';',
		false, sql.NewSqlModeFromString(view.SqlMode).ParserOptions())
	if create, ok := parsed.(*sqlparser.DDL); ok && create.ViewSpec != nil {
		definition = strings.TrimSpace(text[create.SubStatementPositionStart:create.SubStatementPositionEnd])
		spec = create.ViewSpec
	}
	client, collation := ctx.Client(), plan.GetDatabaseCollation(ctx, db)
	return sql.Row{
		"def", db.Name(), view.Name, definition, "NONE", "NO",
		cmp.Or(strings.ReplaceAll(spec.Definer, "`", ""), client.User+"@"+client.Address),
		cmp.Or(strings.ToUpper(spec.Security), "DEFINER"), collation.CharacterSet().String(), collation.String(),
	}
}
