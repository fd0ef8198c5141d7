package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/table"
)

// routineListing is what the engine's table of routines can do.
type routineListing interface {
	analyzer.RoutineTable
	sql.CatalogTable
	sql.StatisticsTable
	sql.Databaseable
}

// allRoutines is information_schema.routines, from which SHOW FUNCTION STATUS and a dump learn what there is. The engine's
// table lacks every function, and each procedure that it cannot plan in the session's SQL mode.
type allRoutines struct{ routineListing }

func (t allRoutines) AssignCatalog(catalog sql.Catalog) sql.Table {
	return allRoutines{t.routineListing.AssignCatalog(catalog).(routineListing)}
}

func (t allRoutines) AssignProcedures(procedures map[string][]*plan.Procedure) sql.Table {
	return allRoutines{t.routineListing.AssignProcedures(procedures).(routineListing)}
}

func (t allRoutines) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	planned, err := t.routineListing.PartitionRows(ctx, partition)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, planned)
	if err != nil {
		return nil, err
	}
	const schemaColumn, nameColumn = 2, 3
	listed := make(map[[2]string]bool, len(rows))
	for _, row := range rows {
		listed[[2]string{row[schemaColumn].(string), strings.ToLower(row[nameColumn].(string))}] = true
	}
	for _, db := range (provider{}).AllDatabases(ctx) {
		d := db.(described)
		procedures, err := d.GetStoredProcedures(ctx)
		if err != nil {
			return nil, err
		}
		for _, procedure := range procedures {
			if !listed[[2]string{d.name, strings.ToLower(procedure.Name)}] {
				rows = append(rows, t.describe(ctx, d, "PROCEDURE", procedure))
			}
		}
		functions, err := d.GetStoredFunctions(ctx)
		if err != nil {
			return nil, err
		}
		for _, function := range functions {
			rows = append(rows, t.describe(ctx, d, "FUNCTION", function))
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

// describe leaves NULL what only the parsed definition would tell.
func (t allRoutines) describe(ctx *sql.Context, d described, kind string, routine table.Routine) sql.Row {
	known := map[string]any{
		"SPECIFIC_NAME": routine.Name, "ROUTINE_CATALOG": "def", "ROUTINE_SCHEMA": d.name, "ROUTINE_NAME": routine.Name,
		"ROUTINE_TYPE": kind, "ROUTINE_BODY": "SQL", "EXTERNAL_LANGUAGE": "SQL", "PARAMETER_STYLE": "SQL",
		"CREATED": routine.CreatedAt.UTC(), "LAST_ALTERED": routine.ModifiedAt.UTC(), "SQL_MODE": routine.SqlMode,
		"DATABASE_COLLATION": d.GetCollation(ctx).String(),
	}
	var row sql.Row
	for _, column := range t.Schema(ctx) {
		row = append(row, known[column.Name])
	}
	return row
}
