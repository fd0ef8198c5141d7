package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// tableLocks are those of LOCK TABLES.
type tableLocks struct{}

// unlockTables commits the open transaction, under the locks if there are any, and drops them.
func (s *Session) unlockTables(ctx *sql.Context) error {
	err := s.commitImplicitly(ctx)
	s.dropLocks()
	if _, locking := s.current.meant.AST.(*sqlparser.LockTables); locking && err == nil {
		s.locks = &tableLocks{}
	}
	return err
}

func (s *Session) dropLocks() { s.locks = nil }
