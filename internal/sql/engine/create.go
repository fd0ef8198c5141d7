package engine

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// createTable runs the kinds of CREATE TABLE that the engine cannot, and returns no rows for any other statement.
func (s executor) createTable(ctx *sql.Context, create *sqlparser.DDL, bindings Bindings) (sql.RowIter, error) {
	bare, additions := tabledef.CreateSteps(create)
	isLike := create.OptLike != nil && len(create.OptLike.LikeTables) == 1 && create.TableSpec == nil
	if !isLike && additions == nil && (create.OptSelect == nil || !create.IfNotExists) {
		return nil, nil
	}
	done := sql.RowsToRowIter(sql.Row{types.NewOkResult(0)})
	if existing, err := s.tableNamed(ctx, create.Table); existing != nil && create.IfNotExists && err == nil {
		ctx.Session.Warn(&sql.Warning{
			Level: "Note", Code: mysql.ERTableExists, Message: sql.ErrTableAlreadyExists.New(existing.Name()).Error(),
		})
		return done, nil
	}
	if isLike {
		found, _ := s.tableNamed(ctx, create.OptLike.LikeTables[0]) // the engine reports what is wrong with it
		if model, stored := found.(*table.Table); stored {
			return done, s.createLike(ctx, create, model)
		}
	}
	if additions == nil {
		return nil, nil
	}
	_, created, err := s.query(ctx, Statement{Text: s.current.meant.Text, AST: bare}, bindings)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, created)
	for i := 0; i < len(additions) && err == nil; i++ {
		err = s.runStep(ctx, additions[i])
	}
	return sql.RowsToRowIter(rows...), err
}

// createLike has the engine make a table of one column, with all its checks of the name, and then redefines that.
func (s executor) createLike(ctx *sql.Context, create *sqlparser.DDL, model *table.Table) error {
	plain := *create
	plain.OptLike, plain.TableSpec = nil, &sqlparser.TableSpec{Columns: []*sqlparser.ColumnDefinition{
		{Name: sqlparser.NewColIdent("c"), Type: sqlparser.ColumnType{Type: "int"}},
	}}
	if err := s.runStep(ctx, &plain); err != nil {
		return err
	}
	created, err := s.tableNamed(ctx, create.Table)
	if stored, ok := created.(*table.Table); ok {
		return stored.DefineLike(ctx, model)
	}
	return cmp.Or(err, error(sql.ErrTableNotFound.New(create.Table.Name.String())))
}

// tableNamed gives nil if there is no such table.
func (s executor) tableNamed(ctx *sql.Context, name sqlparser.TableName) (sql.Table, error) {
	db := database{cmp.Or(name.DbQualifier.String(), s.GetCurrentDatabase())}
	t, found, err := db.GetTableInsensitive(ctx, name.Name.String())
	if !found {
		return nil, err
	}
	return t, err
}
