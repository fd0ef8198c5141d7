package engine

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/loaddata"
)

var errServerFiles = mysql.NewSQLError(mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState,
	"SQL has no access to the server's files; to load a file of the client's, use LOAD DATA LOCAL")

// admission is the part of a session that checks a statement before it is planned.
type admission struct{ *Session }

// admit refuses a statement by its syntax, so that a write on a replica fails even if it would change no row.
// What really guards the data is rules.MayWrite, which every stage passes.
func (s admission) admit(ctx *sql.Context, ast sqlparser.Statement) error {
	switch ast := ast.(type) {
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load, *sqlparser.DBDDL:
		if err := s.tx.StartWriting(); err != nil {
			return err
		}
	case *sqlparser.DDL:
		if err := s.admitDDL(ast); err != nil {
			return err
		}
	case *sqlparser.AlterTable:
		if err := s.admitDDL(ast.Statements...); err != nil {
			return err
		}
	case *sqlparser.CreateUser, *sqlparser.RenameUser, *sqlparser.DropUser, *sqlparser.CreateRole, *sqlparser.DropRole,
		*sqlparser.GrantPrivilege, *sqlparser.GrantRole, *sqlparser.RevokePrivilege, *sqlparser.RevokeRole:
		// go-mysql-server would only miss its database "mysql".
		return errUsers
	case *sqlparser.Set:
		if !usesPosition(ast) {
			return nil
		}
	}
	if err := s.checkPosition(ctx); err != nil {
		return err
	}
	if err := s.admitUnderLocks(ctx, ast); err != nil {
		return err
	}
	return s.holdLocks(ctx)
}

func (s admission) admitDDL(statements ...*sqlparser.DDL) error {
	for _, ddl := range statements {
		for i := 0; ddl.Action == sqlparser.RenameStr && i < min(len(ddl.FromTables), len(ddl.ToTables)); i++ {
			if err := s.checkRename(ddl.FromTables[i], ddl.ToTables[i]); err != nil {
				return err
			}
		}
	}
	return s.tx.StartWriting()
}

// checkRename is needed since go-mysql-server ignores the qualifiers, and renames the table of the current database.
func (s admission) checkRename(from, to sqlparser.TableName) error {
	current := s.GetCurrentDatabase()
	source, target := cmp.Or(from.DbQualifier.String(), current), cmp.Or(to.DbQualifier.String(), current)
	switch {
	case source != target:
		return hook.Unsupported("a table cannot move to another database, since each has its own history; " +
			"copy it with CREATE TABLE ... LIKE and INSERT ... SELECT, and drop the old one")
	case source != current:
		return hook.Unsupported("a table can be renamed only within the current database; USE `%s` first", source)
	}
	return nil
}

// gatekeeper sees each node of a plan before it runs, however the statement arrived. For most it returns no iterator,
// which leaves the node to go-mysql-server.
type gatekeeper struct{}

func (gatekeeper) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	// Joins and recursion build a node for each row, and may never reach a table, which would notice this.
	if err := turns.SmallStep(ctx); err != nil {
		return nil, err
	}
	s := sessionOf(ctx)
	if limits.Gathers(node) {
		s.current.share.Gathers()
	}
	if guarded, same, err := limits.Guard(ctx, node); err != nil {
		return nil, err
	} else if same == transform.NewTree {
		return s.engine.gms.Analyzer.ExecBuilder.Build(ctx, guarded, row)
	}
	switch node := node.(type) {
	case *plan.LoadData:
		if !node.Local {
			return nil, errServerFiles
		}
		ast, ok := s.current.meant.AST.(*sqlparser.Load)
		if !ok {
			return nil, hook.Unsupported("LOAD DATA must be a statement of its own")
		}
		rows, err := loaddata.Open(ctx, node, ast)
		if err != nil {
			return nil, err
		}
		s.current.closeLater(rows)
		return rows, nil
	case *plan.Into:
		if node.Outfile != "" || node.Dumpfile != "" {
			return nil, errServerFiles
		}
	case *plan.Set:
		return setter{s}.runSet(ctx, node, row)
	case *plan.Update, *plan.DeleteFrom, *plan.Truncate:
		if err := s.settings.guards.checkSafeUpdate(ctx, s.Statement(), node); err != nil {
			return nil, err
		}
	case *plan.JoinNode:
		if err := s.settings.guards.checkJoinSize(ctx, node); err != nil {
			return nil, err
		}
	case *plan.LockTables:
		return executor{s}.lockTables(ctx, node)
	case *plan.ShowDatabases:
		s.current.mayList = true
	case *plan.ShowReplicaStatus:
		if described, ok := s.engine.config.Node.(repo.Described); ok {
			return replicaStatus(described.Status(), node.Schema(ctx)), nil
		}
	case *plan.ShowStatus:
		if s.client.Status != nil {
			return s.showStatus(), nil
		}
	case *plan.Kill:
		return nil, processList{session: s}.checkKill(node.ConnID)
	case *plan.DropDB, *plan.DropSchema:
		return nil, s.client.require(access.Admin, s.current.rights.Highest(), "dropping a database")
	case *plan.Call:
		if db := node.Database(); db != nil {
			s.current.callDatabase = db.Name()
		}
		if node.Procedure.ExternalProc == nil {
			return executor{s}.callStored(ctx, node, row)
		}
	case *plan.CreateUser, *plan.AlterUser, *plan.RenameUser, *plan.DropUser, *plan.CreateRole, *plan.DropRole,
		*plan.Grant, *plan.GrantRole, *plan.GrantProxy, *plan.Revoke, *plan.RevokeRole, *plan.RevokeProxy,
		*plan.FlushPrivileges:
		return nil, errUsers
	case *plan.CreateSpatialRefSys:
		return nil, hook.Unsupported("spatial reference systems cannot be added")
	}
	return hook.Build(ctx, s.engine.gms.Analyzer.ExecBuilder, node, row)
}
