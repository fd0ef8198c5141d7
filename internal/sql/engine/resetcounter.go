package engine

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// resetAutoIncrement is the way back for a counter that a stray high value has used up. It is for admins, since the
// values of deleted rows and branches may then be generated again.
func (c *call) resetAutoIncrement() (sql.Row, error) {
	names, err := c.parse(1, 1, "table")
	if err != nil {
		return nil, err
	}
	s := c.session
	if err := s.client.require(access.Admin, s.current.rights.Highest(), "resetting a counter"); err != nil {
		return nil, err
	}
	tx, err := c.tx()
	if err != nil {
		return nil, err
	}
	checkout, err := s.open(c.ctx, s.current.callDatabase)
	if err != nil {
		return nil, err
	}
	t, found, err := checkout.Root.Table(c.ctx, s.current.callDatabase, names[0])
	if !found {
		return nil, cmp.Or(err, error(sql.ErrTableNotFound.New(names[0])))
	}
	if err := t.ResetAutoIncrement(c.ctx); err != nil {
		return nil, err
	}
	if _, err := tx.Commit(c.ctx, vcs.CommitOptions{Meta: s.client.meta(vcs.DefaultMessage)}); err != nil {
		return nil, err
	}
	s.restart()
	next, err := s.tx.ResetCounter(c.ctx, c.at.Database, t.Name())
	return sql.Row{next}, err
}
