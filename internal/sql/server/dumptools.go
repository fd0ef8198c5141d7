package server

import (
	"errors"
	"regexp"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

// mysqldump and mariadb-dump take a failed list of tables for an empty database, and end with success. MySQL's also dumps
// none of "all databases" unless one is called mysql. So each gets its error at a command whose failure it heeds.

var tableListing = regexp.MustCompile(`(?i)^(show (full )?tables( like '%')?$|select table_name, table_type from information_schema\.tables )`)

// queryOfDumpTool answers a text. After a failed listing, or any read that was refused as stale, it refuses all others.
func (c *client) queryOfDumpTool(text string) error {
	if c.failedListing != nil {
		return c.failedListing
	}
	if c.conn.DumpTool == wire.MySQLDump && text == "SHOW DATABASES" {
		if found, err := c.runUnseen("SHOW DATABASES LIKE 'mysql'"); err != nil {
			return err
		} else if len(found.Rows) == 0 {
			return mysql.NewSQLError(mysql.ERNotSupportedYet, mysql.SSClientError,
				"mysqldump --all-databases dumps nothing where no database is called mysql: name them with --databases")
		}
	}
	err := c.query(text)
	if errors.Is(err, repo.ErrStale) || err != nil && tableListing.MatchString(text) {
		c.failedListing = err
	}
	return err
}

// checkListing follows a dump tool's choice of a database, since its own listing may be its last command.
func (c *client) checkListing() error {
	if c.conn.DumpTool == wire.NoDumpTool || c.failedListing != nil {
		return c.failedListing
	}
	_, err := c.runUnseen("SHOW TABLES")
	return err
}

// runUnseen sends the client nothing, and returns the last batch.
func (c *client) runUnseen(text string) (*sqltypes.Result, error) {
	defer c.session.Rest()
	statement, _, err := c.session.Parse(text, false)
	if err != nil {
		return nil, err
	}
	var none engine.Params
	return c.session.Run(c.ctx, statement, none, func(*sqltypes.Result) error { return nil })
}
