package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// run plans a statement and begins to run it. An ALTER TABLE may take several plans, and the rows are the last one's.
func (s *Session) run(ctx *sql.Context, statement Statement, bindings Bindings) (sql.Schema, sql.RowIter, error) {
	if alter, ok := s.current.meant.AST.(*sqlparser.AlterTable); ok {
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
		if len(steps) > 1 {
			statement, bindings = Statement{Text: s.current.meant.Text, AST: steps[len(steps)-1]}, nil
		}
	}
	schema, rows, err := s.query(ctx, statement, bindings)
	return schema, rows, asDropError(s.current.meant.AST, err)
}
