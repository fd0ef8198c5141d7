package server

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
)

// withPrograms connects to the database db, on a node that also has testdata/programs as atlas.
func withPrograms(t *testing.T) testClient { return serveStore(t, "testdata/programs").withTable() }

// serveStore serves a copy of a store that Dolt wrote, as the database atlas.
func serveStore(t *testing.T, store string) testServer {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(store)))
	dir, err := tablefile.OpenDir(copied)
	require.NoError(t, err)
	defer dir.Close()
	refs, err := dir.Refs(t.Context())
	require.NoError(t, err)
	node := newNode(t)
	require.NoError(t, node.Load(t.Context(), dir, "atlas", refs))
	return serve(t, Options{Node: node})
}

func TestDoltsTriggersAndProceduresAreListedAndNeverRun(t *testing.T) {
	c := withPrograms(t)
	c.expect("SELECT trigger_schema, trigger_name FROM information_schema.triggers", "atlas,note")
	c.expect("SELECT routine_schema, routine_name FROM information_schema.routines", "atlas,bump")
	c.must("CREATE DATABASE gone", "USE gone")
	require.Contains(t, c.ask("SHOW TRIGGERS FROM atlas"), "note,INSERT,t,")
	c.must("DROP DATABASE gone") // which leaves no current database
	require.Contains(t, c.ask("SHOW TRIGGERS IN atlas LIKE 't'"), "note,INSERT,t,")
	require.Contains(t, c.ask("SHOW PROCEDURE STATUS"), "bump")
	c.expect("SELECT DATABASE(), routine_name FROM information_schema.routines", "NULL,bump")
	c.must("USE atlas")
	c.expect("SHOW TRIGGERS FROM db", "")
	require.Contains(t, c.ask("SHOW TRIGGERS LIKE 't'"),
		"note,INSERT,t,insert into audit values (new.id),AFTER,2027-01-05")
	require.Contains(t, c.ask("SHOW CREATE TRIGGER note"), "create trigger note after insert on t")
	require.Contains(t, c.ask("SHOW PROCEDURE STATUS WHERE Db = 'atlas'"), "bump")
	require.Contains(t, c.ask("SHOW CREATE PROCEDURE bump"), "create procedure bump(in n int) begin")
	require.Contains(t, c.ask("SHOW EVENTS"), "atlas,ev,")
	require.Contains(t, c.ask("SHOW CREATE EVENT ev"), "EVERY 1 DAY STARTS '2027-01-05 11:17:19'")

	c.refused("INSERT INTO t VALUES (2, 2)", 1105, "has a trigger")
	c.must("INSERT INTO db.t VALUES (3, 30)")
	c.expect("SELECT COUNT(*) FROM audit", "1")
}

func TestATriggerIsNotMergedAwayFromItsTable(t *testing.T) {
	for change, clashes := range map[string]bool{
		"RENAME TABLE t TO u": true, "DROP TABLE t": true, "ALTER TABLE t RENAME COLUMN id TO k": true,
		"ALTER TABLE t ADD w INT": false, "RENAME TABLE audit TO notes": false,
	} {
		c := withPrograms(t)
		c.must("USE atlas", "DROP TRIGGER note", "CALL dolt_branch('edit')", "CALL dolt_revert('HEAD')", "USE `atlas/edit`", change)
		for _, call := range []string{"CALL dolt_merge('main')", "CALL `atlas/main`.dolt_merge('edit')"} {
			if clashes {
				c.refused(call, 1105, "one side gave it the trigger note")
			} else {
				c.must(call)
			}
		}
	}
}

func TestAnUnreadableTableFailsAloneAndCanBeDropped(t *testing.T) {
	c := withPrograms(t)
	c.refused("SELECT * FROM atlas.g", 1054, `"a"`)
	c.expect("SELECT DISTINCT table_schema, table_name FROM information_schema.columns "+
		"WHERE table_schema IN ('atlas', 'db') ORDER BY 1, 2", "atlas,audit; atlas,t; db,t")
	c.expect("SELECT table_name FROM information_schema.tables WHERE table_schema = 'atlas' ORDER BY 1", "audit; g; t")
	c.must("DELETE FROM atlas.audit", "DROP TABLE IF EXISTS atlas.g")
	c.expect("SHOW TABLES FROM atlas", "audit; t")
}

// Dolt keeps the stars of a view, so they are resolved at each read.
func TestAViewFromDoltShowsEachColumnOfAJoinWithUsingInItsPlace(t *testing.T) {
	c := serveStore(t, "testdata/starred").connect("atlas")
	c.expect("SELECT * FROM whole", "7,2,3,1")
	c.expect("SELECT * FROM own", "1,7,2,3")
	c.expect("SELECT * FROM first_table", "2,3,7")
}
