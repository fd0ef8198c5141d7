package server

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const underLock, lookupInT = "FLUSH TABLES WITH READ LOCK in connection", "SELECT v FROM t WHERE id = 1"

func TestAnOvertakenGlobalLockRefusesEachReadOfItsAccount(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, writer := server.withTable(), server.connectOtherProgram()
	holder.must("CREATE VIEW w AS SELECT * FROM t", "CREATE TABLE `dual` (v INT)")
	for _, steps := range []string{
		sumOfT, lookupInT, lookupInT + " FOR UPDATE", "SELECT * FROM w", "SELECT (" + sumOfT + ")", "(" + sumOfT + ") UNION SELECT 1",
		"SELECT v FROM t AS OF 'main' WHERE id = 1", "SELECT v FROM `db/main`.t WHERE id = 1", "SELECT v FROM `dual`",
		"SELECT SUM(v) INTO @sum FROM t", "SET @sum = (" + sumOfT + ")", "DO (" + sumOfT + ")",
		"SELECT hash FROM dolt_branches", "SELECT hashof('main')", "SELECT relaychain_position()",
		"SELECT to_v FROM dolt_diff('HEAD~1', 'HEAD', 't')", "SELECT table_name FROM information_schema.tables",
		"SHOW TABLES", "SHOW DATABASES", "SHOW CREATE TABLE t", "SHOW CREATE VIEW w", "DESCRIBE t", "EXPLAIN " + sumOfT,
		"PREPARE p FROM '" + sumOfT + "'; EXECUTE p",
		"BEGIN; " + sumOfT, "BEGIN; " + lookupInT, "SET autocommit = 0; " + lookupInT, "COMMIT AND CHAIN; " + sumOfT,
		"SET TRANSACTION ISOLATION LEVEL READ COMMITTED; " + snapshot + "; " + sumOfT,
		"UPDATE t SET v = v + 1; " + sumOfT, "UPDATE t SET v = 0 WHERE id = 9; " + sumOfT,
		tableLock, globalLock,
		"INSERT INTO `dual` SELECT v FROM t RETURNING v", "UPDATE t SET v = LAST_INSERT_ID(v)",
		"INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE v = LAST_INSERT_ID(v)",
	} {
		t.Run(steps, func(t *testing.T) {
			all := strings.Split(steps, "; ")
			setUp, read := all[:len(all)-1], all[len(all)-1]
			readers := []testClient{server.connectOtherProgram()}
			if isShared, _ := regexp.MatchString("^(FLUSH|SHOW|DESCRIBE)", read); !isShared { // with the lock's own program
				readers = append(readers, server.connect("db"))
			}
			holder.must(globalLock, sumOfT)
			writer.must("UPDATE t SET v = v + 1")
			for _, reader := range readers {
				reader.must(setUp...)
				assert.Regexp(t, "^error 1297: .*"+underLock, reader.ask(read))
			}
			holder.must("UNLOCK TABLES")
			for _, reader := range readers {
				reader.must("ROLLBACK", read, "UNLOCK TABLES")
			}
		})
	}
}

func TestAnOvertakenGlobalLockRefusesStatementsThatWerePreparedBeforeIt(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, reader := server.withTable(), server.connectOtherProgram()
	for _, query := range []string{"SELECT v FROM t WHERE id = ?", sumOfT + " WHERE v + id > ?"} {
		statement, err := reader.PrepareContext(t.Context(), query)
		require.NoError(t, err)
		defer statement.Close()
		read := func() error { return statement.QueryRowContext(t.Context(), 1).Scan(new(string)) }
		require.NoError(t, read())
		holder.must(globalLock)
		require.NoError(t, read())
		reader.must("UPDATE t SET v = v + 1")
		assert.ErrorContains(t, read(), underLock)
		holder.must("UNLOCK TABLES")
		require.NoError(t, read())
	}
}

func TestAnOvertakenGlobalLockRefusesAStoredProcedure(t *testing.T) {
	server := serveStore(t, "testdata/procedures")
	holder, reader := server.connect("atlas"), server.connect("atlas")
	holder.must(globalLock)
	reader.must("CALL dolt_branch('new')")
	reader.refused("CALL initial()", 1297, underLock)
}

func TestAnOvertakenGlobalLockRefusesNothingElse(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, earlier, application := server.withTable(), server.connectOtherProgram(), server.connectOtherProgram()
	earlier.must("BEGIN", sumOfT)
	holder.must("UPDATE t SET v = v + 1", globalLock, sumOfT)
	application.expect(sumOfT, "32")
	application.must("UPDATE t SET v = 0", "BEGIN", "INSERT INTO t SELECT id + 2, 1 FROM t", "COMMIT", "CALL dolt_branch('new')",
		"LOCK TABLES t WRITE", "UNLOCK TABLES", "USE db", "SELECT 1", "SELECT 1 FROM DUAL", "SELECT @@version, active_branch()", "SET NAMES utf8mb4",
		"SET @@relaychain_min_position = 1", "PREPARE p FROM '"+sumOfT+"'", "SELECT GET_LOCK('a', 0)",
		"SHOW VARIABLES", "SHOW GLOBAL STATUS", "SHOW FULL PROCESSLIST", "SHOW WARNINGS", "SHOW COLLATION", "SHOW CHARACTER SET",
		"SHOW ENGINES", "SHOW GRANTS", "SHOW REPLICA STATUS")
	earlier.expect(sumOfT, "30")
	other, err := server.dial(func(c *mysql.Config) { c.User, c.DBName = "other", "db" })
	require.NoError(t, err)
	other.expect(sumOfT, "2")
	holder.must("UNLOCK TABLES")
}

func TestARefusedReadCostsTheDumpNothing(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, worker, application := server.withTable(), server.connect("db"), server.connectOtherProgram()
	holder.must(globalLock)
	application.must("BEGIN", "UPDATE t SET v = 0", "COMMIT", "BEGIN")
	application.refused(sumOfT, 1297, underLock)
	worker.refused(lookupInT, 1297, underLock)
	worker.must(snapshot)
	holder.must("UNLOCK TABLES")
	worker.expect(sumOfT, "30")
}

func TestATransactionThatBeganPastAGlobalLockCannotReadAfterItsEnd(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	writer := server.withTable()
	for _, end := range []string{"UNLOCK TABLES", "KILL"} {
		for _, read := range []string{sumOfT, lookupInT} {
			holder, early := server.connect("db"), server.connect("db")
			latecomers := []testClient{server.connect("db"), server.connectOtherProgram()}
			id, want := holder.ask("SELECT CONNECTION_ID()"), holder.ask(read)
			holder.must(globalLock)
			early.must("BEGIN")
			writer.must("UPDATE t SET v = v + 1")
			for _, late := range latecomers {
				late.must("BEGIN")
			}
			if end == "KILL" {
				writer.must("KILL " + id)
			} else {
				holder.must(end)
			}
			early.expect(read, want)
			for _, late := range latecomers {
				late.refused(read, 1297, underLock+" "+id)
				late.must("ROLLBACK", read)
			}
		}
	}
}

func TestTheGlobalLockIsRefusedUnderTableLocks(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder := server.withTable()
	for _, locks := range [][]string{{tableLock}, {"LOCK TABLES t WRITE"}, {globalLock, globalLock, tableLock}} {
		holder.must(locks...)
		holder.refused(globalLock, 1192, "UNLOCK TABLES first")
		holder.must("UNLOCK TABLES", globalLock, "UNLOCK TABLES")
	}
}

func TestASnapshotOfTheAccountIsNeverPastATableLock(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, writer := server.withTable(), server.connectOtherProgram()
	holder.must("CREATE TABLE log (id INT)")
	for _, before := range []string{"SELECT 1", sumOfT, "INSERT INTO log VALUES (1)", globalLock} {
		holder.must(tableLock, sumOfT)
		writer.must("INSERT INTO log VALUES (1)", snapshot, "COMMIT") // the locked table is as it was
		writer.must("UPDATE t SET v = v + 1")
		worker := server.connectOtherProgram()
		worker.must(before)
		worker.refused(snapshot, 1297, "another program holds that")
		worker.must("UNLOCK TABLES")
		holder.must("UNLOCK TABLES")
	}
}

func TestALockThatHasExpiredStillCoversItsAccount(t *testing.T) {
	server := serve(t, Options{Node: newNode(t), Limits: Limits{MaxTransactionAge: time.Second}})
	worker, writer := server.withTable(), server.connectOtherProgram()
	for _, lock := range []string{globalLock, tableLock} {
		holder := server.connect("db")
		id := holder.ask("SELECT CONNECTION_ID()")
		holder.must(lock)
		writer.must("UPDATE t SET v = v + 1")
		eventually(t, func() bool {
			defer worker.ask("ROLLBACK")
			return strings.Contains(worker.ask(snapshot), "that has expired")
		})
		if lock == globalLock {
			worker.refused(sumOfT, 1297, underLock)
		}
		writer.must("KILL " + id)
		worker.must(snapshot, "COMMIT")
	}
}

func TestAReadLockBesideAWriteLockCoversItsAccountsSnapshots(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	holder, worker, writer := server.withTable(), server.connect("db"), server.connectOtherProgram()
	holder.must("CREATE TABLE progress (step INT)", "LOCK TABLES t READ, progress WRITE", "INSERT INTO progress VALUES (1)")
	worker.must(snapshot, "COMMIT")
	writer.must("UPDATE t SET v = 0")
	worker.refused(snapshot, 1297, "read lock")
	worker.expect(sumOfT, "0")
	holder.must("UNLOCK TABLES")
	worker.must(snapshot, "COMMIT")
}
