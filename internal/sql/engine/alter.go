package engine

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// run plans a statement and begins to run it. An ALTER TABLE may take several plans, and the rows are the last one's.
func (s executor) run(ctx *sql.Context, statement Statement, bindings Bindings) (sql.Schema, sql.RowIter, error) {
	if alter, ok := s.current.meant.AST.(*sqlparser.AlterTable); ok {
		if err := s.convertColumns(ctx, alter); err != nil {
			return nil, nil, err
		}
		steps := compat.AlterSteps(alter)
		for _, step := range steps[:len(steps)-1] {
			_, rows, _, err := s.engine.gms.QueryWithBindings(ctx, s.current.meant.Text, step, nil, nil)
			if err != nil {
				return nil, nil, err
			}
			if _, err := sql.RowIterToRows(ctx, rows); err != nil {
				return nil, nil, err
			}
		}
		statement, bindings = Statement{Text: s.current.meant.Text, AST: steps[len(steps)-1]}, nil
	}
	schema, rows, err := s.query(ctx, statement, bindings)
	return schema, rows, asDropError(s.current.meant.AST, err)
}

// convertColumns runs the clause CONVERT TO, of which the engine takes only the table's new default.
func (s executor) convertColumns(ctx *sql.Context, alter *sqlparser.AlterTable) error {
	i := slices.IndexFunc(alter.Statements,
		func(clause *sqlparser.DDL) bool { return clause.AlterCollationSpec != nil })
	if i < 0 || !s.current.meant.converts {
		return nil
	}
	wanted := alter.Statements[i].AlterCollationSpec
	collation, err := sql.ParseCollation(wanted.CharacterSet, wanted.Collation, false)
	if err != nil {
		return err
	}
	db := database{cmp.Or(alter.Table.DbQualifier.String(), s.GetCurrentDatabase())}
	t, _, err := db.GetTableInsensitive(ctx, alter.Table.Name.String())
	if stored, ok := t.(*table.Table); ok {
		return stored.ModifyStoredCollation(ctx, collation)
	}
	return err // the engine reports a missing table
}
