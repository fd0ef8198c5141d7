package server

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// withRoutines connects to the database db, in which one of Dolt's own tables of routines has some rows. A table with
// its columns stands in for it, and is given the reserved name beneath SQL.
func withRoutines(t *testing.T, name, rows string) testClient {
	const main = "refs/heads/main"
	ctx, node := t.Context(), newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CREATE TABLE stand_in (name VARCHAR(64) PRIMARY KEY, create_stmt LONGTEXT, created_at DATETIME(6), "+
		"modified_at DATETIME(6), sql_mode VARCHAR(999))", "INSERT INTO stand_in VALUES "+rows)
	refs, _ := remotetest.Refs(t, node, "db")
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		head, err := commit.Load(ctx, stage, refs[main])
		require.NoError(t, err)
		root, err := commit.LoadRoot(ctx, tree.Source{Chunks: stage}, head.Root)
		require.NoError(t, err)
		standIn, err := root.Tables.Addr(ctx, "stand_in")
		require.NoError(t, err)
		root.Tables, err = root.Tables.SetAddrs(ctx, stage, map[string]chunk.Addr{"stand_in": {}, name: standIn})
		require.NoError(t, err)
		renamed, err := root.Write(ctx, stage)
		require.NoError(t, err)
		head, err = commit.Write(ctx, stage, nil, renamed, commit.Meta{Author: head.Author, Message: "Routines"}, head)
		require.NoError(t, err)
		return map[string]chunk.Addr{main: head.Addr}
	})
	return c
}

func TestADumpOfRoutinesHasDoltsStoredFunctions(t *testing.T) {
	definition := "CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN 2 * n" + strings.Repeat(" + 0", 50_000)
	c := withRoutines(t, "dolt_user_functions",
		"('twice', '"+definition+"', '2026-12-20 10:00:00', '2026-12-21 11:00:00', 'STRICT_TRANS_TABLES')")
	c.must("CREATE DATABASE other")
	require.Contains(t, c.ask("SHOW FUNCTION STATUS WHERE Db = 'db'"), "db,twice,FUNCTION,")
	for _, name := range []string{"twice", "`TWICE`", "`db`.`twice`", "`db/main`.twice;"} {
		require.Contains(t, c.ask("SHOW CREATE FUNCTION "+name), "twice,STRICT_TRANS_TABLES,"+definition+",utf8mb4,")
	}
	rows, err := c.QueryContext(t.Context(), "SHOW CREATE FUNCTION twice")
	require.NoError(t, err)
	columns, err := rows.Columns()
	require.NoError(t, errors.Join(err, rows.Err(), rows.Close()))
	require.Equal(t, []string{"Function", "sql_mode", "Create Function"}, columns[:3])
	c.refused("SHOW CREATE FUNCTION other.twice", 1305, "twice")
	c.refused("SHOW CREATE PROCEDURE twice", 1305, "twice")
	c.refused("SHOW CREATE FUNCTION", 1064, "")
	c.refused("SHOW CREATE FUNCTION db.", 1064, "")
	c.expect("SELECT routine_schema, routine_name, created, last_altered, sql_mode FROM information_schema.routines "+
		"WHERE routine_type = 'FUNCTION'", "db,twice,2026-12-20 10:00:00,2026-12-21 11:00:00,STRICT_TRANS_TABLES")
	c.expect("SHOW FUNCTION STATUS WHERE Db = 'other'", "")
	c.expect("SHOW PROCEDURE STATUS", "")
	c.refused("SELECT twice(1)", 1305, "twice")
}

func TestAProcedureIsListedWhateverSQLModeItWasWrittenIn(t *testing.T) {
	c := withRoutines(t, "dolt_procedures", `('plain', 'CREATE PROCEDURE plain() SELECT 1', NOW(), NOW(), ''), `+
		`('quoted', 'CREATE PROCEDURE "quoted"() SELECT "id" FROM "t"', NOW(), NOW(), 'ANSI_QUOTES')`)
	c.expect("SELECT routine_name, routine_type FROM information_schema.routines ORDER BY 1", "plain,PROCEDURE; quoted,PROCEDURE")
	require.Contains(t, c.ask("SHOW PROCEDURE STATUS WHERE Db = 'db'"), "db,quoted,PROCEDURE,")
	require.Contains(t, c.ask("SHOW CREATE PROCEDURE quoted"), `quoted,ANSI_QUOTES,CREATE PROCEDURE "quoted"() SELECT "id" FROM "t"`)
}
