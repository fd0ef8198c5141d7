package engine

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/engine/procedure"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// procedureHost is a session as package procedure sees it.
type procedureHost struct{ s *Session }

func (h procedureHost) Tx() *vcs.Tx                              { return h.s.tx.Tx }
func (h procedureHost) CommitEarlierWork(ctx *sql.Context) error { return h.s.commitEarlierWork(ctx) }
func (h procedureHost) Restart()                                 { h.s.restart() }
func (h procedureHost) Locate(database string) vcs.Name          { return h.s.locate(database) }
func (h procedureHost) Meta(message string) commit.Meta          { return h.s.client.meta(message) }
func (h procedureHost) Staging() *procedure.Staging              { return &h.s.staging }

func (h procedureHost) Open(ctx context.Context, database string) (*vcs.Checkout, error) {
	return h.s.open(ctx, database)
}

func (h procedureHost) SwitchTo(database, branch string) {
	s := h.s
	if s.branches == nil {
		s.branches = make(map[string]string)
	}
	s.branches[strings.ToLower(database)] = branch
	if current := s.locate(s.GetCurrentDatabase()).Database; strings.EqualFold(current, database) {
		s.SetCurrentDatabase(current)
	}
	if used := s.usedDatabase; used != nil && strings.EqualFold(s.locate(*used).Database, database) {
		*used = s.locate(*used).Database
	}
}

func (p provider) ExternalStoredProcedures(
	ctx *sql.Context, name string,
) ([]sql.ExternalStoredProcedureDetails, error) {
	if _, found := procedure.Find(name); !found {
		return nil, nil // SHOW CREATE PROCEDURE goes on to those that came from Dolt
	}
	details, err := p.ExternalStoredProcedure(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	return []sql.ExternalStoredProcedureDetails{*details}, nil
}

func (provider) ExternalStoredProcedure(
	_ *sql.Context, name string, _ int,
) (*sql.ExternalStoredProcedureDetails, error) {
	p, found := procedure.Find(name)
	if !found {
		return nil, nil // the planner goes on to those that came from Dolt
	}
	function := func(ctx *sql.Context, args ...string) (sql.RowIter, error) {
		s := sessionOf(ctx)
		row, err := p.Call(ctx, procedureHost{s}, name, s.current.callDatabase, args)
		if err != nil {
			return nil, err
		}
		return sql.RowsToRowIter(row), nil
	}
	// Rights are checked when a procedure starts to write.
	return &sql.ExternalStoredProcedureDetails{Name: name, Schema: p.Schema, Function: function, ReadOnly: true}, nil
}
