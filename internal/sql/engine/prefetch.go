package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// go-mysql-server describes databases and their tables one at a time. On a node that lacks data, they are prefetched
// when it asks for the list.

// prefetchDatabases brings the definitions in some databases to this node, once for a statement.
func (s *Session) prefetchDatabases(ctx *sql.Context, names []string, tables nameFilter) error {
	if s.current.prefetchedDatabases || s.current.listsOnlyNames() {
		return nil
	}
	s.current.prefetchedDatabases = true
	chunks := s.tx.History().Chunks
	return prefetchAll(ctx, chunks, names, func(ctx *sql.Context, name string) error {
		head, err := s.tx.Resolve(ctx, s.locate(name))
		if err != nil {
			return err
		}
		checkout, err := s.tx.OpenCommit(ctx, head.Database, head.Commit)
		if err != nil {
			return err
		}
		_, viewsErr := checkout.Root.AllViews(ctx)
		_, proceduresErr := checkout.Root.Procedures(ctx)
		return errors.Join(viewsErr, proceduresErr, prefetchTables(ctx, chunks, checkout.Root, tables))
	})
}

// GetTableNames is asked before the tables are described.
func (d described) GetTableNames(ctx *sql.Context) ([]string, error) {
	s := sessionOf(ctx)
	names, err := d.database.GetTableNames(ctx)
	if names = d.tables.among(names); err != nil || len(names) == 0 || s.current.listsOnlyNames() {
		return names, err
	}
	return names, d.withRoot(ctx, func(root *table.Root) error {
		return prefetchTables(ctx, s.tx.History().Chunks, root, d.tables)
	})
}

func prefetchTables(ctx *sql.Context, chunks chunk.Getter, root *table.Root, tables nameFilter) error {
	if _, remote := chunks.(chunk.Remote); !remote {
		return nil
	}
	names, err := root.TableNames(ctx)
	if err != nil {
		return err
	}
	return prefetchAll(ctx, chunks, tables.among(names), func(ctx *sql.Context, name string) error {
		t, found, err := root.Table(ctx, "", name)
		if found {
			_, err = t.GetDeclaredForeignKeys(ctx)
		}
		return err
	})
}

func prefetchAll(ctx *sql.Context, chunks chunk.Getter, names []string, reads func(*sql.Context, string) error) error {
	for len(names) > 0 {
		covered, err := chunk.Prefetch(ctx, chunks, names, table.InContext(ctx, reads))
		if err != nil {
			return err
		}
		names = names[covered:]
	}
	return nil
}

func (st *statementState) listsOnlyNames() bool {
	show, isShow := st.meant.AST.(*sqlparser.Show)
	return isShow && slices.Contains([]string{"databases", "schemas", "tables"}, strings.ToLower(show.Type))
}
