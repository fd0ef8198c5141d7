package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/direct"
	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// UpdateRow is Lookup for an UPDATE of one row. Unlike a lookup, it can be interrupted.
func (s *Session) UpdateRow(ctx context.Context, text string, multi bool, params Params) (_ *sqltypes.Result, rest string, err error) {
	statement, matched := s.match(text, multi, params)
	if !matched || !statement.IsUpdate() {
		return nil, "", direct.ErrDeclined
	}
	text, rest = statement.Text()
	err = s.inTransaction(ctx, Statement{Text: text}, func(ctx *sql.Context) error {
		if s.admit(ctx, &sqlparser.Update{}) != nil {
			return direct.ErrDeclined
		}
		if err := statement.Update(ctx, updateSource{lookupSource{s}}); err != nil {
			return err
		}
		err := s.tx.CheckOneBranch()
		if err == nil {
			err = s.commitIfDue(ctx)
		}
		if !s.spansStatements() && is[*table.ClashError](err) && s.tx.Reopen(ctx) == nil {
			return direct.ErrDeclined // the engine runs it again, in the turn that the transaction has kept
		}
		s.noteUpdate(ctx)
		return err
	})
	return okResult(types.OkResult{RowsAffected: 1, Info: plan.UpdateInfo{Matched: 1, Updated: 1}}), rest, err
}

// noteUpdate leaves in the session what go-mysql-server would.
func (s *Session) noteUpdate(ctx *sql.Context) {
	s.uncounted.questions++
	sql.IncrementStatusVariable(ctx, "Com_update", 1)
	s.ClearWarnings()
	s.GetLastQueryInfo().RowCount.Store(1)
	s.GetLastQueryInfo().FoundRows.Store(1)
}

// updateSource opens tables that can be written. It leaves errors to the engine, but for the node's refusal to read, which
// may take long.
type updateSource struct{ lookupSource }

func (u updateSource) Open(ctx *sql.Context, reader *table.Reader, name string, _ *string, tableName *table.Name) error {
	if !isStored(name, tableName) {
		return direct.ErrDeclined
	}
	err := u.openInCheckout(ctx, reader, name, nil, tableName)
	if err != nil && u.s.tx.Started() {
		return direct.ErrDeclined
	}
	return err
}
