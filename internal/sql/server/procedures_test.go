package server

import (
	"fmt"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/wire"
)

// The answers are those of MySQL 9.6 to the same procedures.

func withProcedures(t *testing.T) testClient {
	return serveStore(t, "testdata/procedures").connect("atlas")
}

func TestAProceduresVariablesHaveTheirTypes(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL initial()", "-1,NULL,ab,ab,3,1")
	c.expect("CALL unset()", "NULL,NULL")
	c.expect("CALL numbers()", "4,6,12,1.24,5.00,1,2.5,5,18446744073709551615")
	c.expect("CALL others('2020-01-02')", "2020-01-02,2020-02-03,2020-02-04,2020-01-02 03:04:05.678,10:20:30,1,m,00FF")
	c.refused("CALL overflows()", 1264, "")
	c.must("SET @a = 2, @c = 7", "CALL outputs(@a, @b, @c)")
	c.expect("SELECT @a, @b, @c, @name", "2.5,2020-01-02,NULL,a")
	c.refused("CALL outputs(1, @b, @c)", 1414, "argument 1")
}

func TestAProceduresVariableIsReadInEveryClause(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL everywhere(1, 2)", "3,2; 2,2")
	c.expect("CALL everywhere(2, 5)", "3,5; 2,-2")
	c.expect("CALL qualified(1)", "2,1")
}

func TestAProcedureRunsItsHandlersAndLoops(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL walks()", "123.")
	c.expect("CALL handles()", "failed none none exit failed end")
	c.refused("CALL signals()", 5000, "again")
	c.expect("CALL flows(3)", "4,112; 112,4")
	c.refused("CALL flows(9)", 1339, "CASE")
}

func TestAProcedureThatNamesItsDatabaseReadsItsRevision(t *testing.T) {
	c := withProcedures(t)
	c.must("CALL dolt_branch('edit')", "DELETE FROM `atlas/edit`.t WHERE id = 3", "PREPARE p FROM 'CALL at_home()'")
	c.expect("CALL `atlas/edit`.at_home()", "2,2")
	c.expect("EXECUTE p", "3,3")
	c.must("CALL dolt_checkout('edit')")
	c.expect("EXECUTE p", "2,2")
}

func TestAProceduresFloatKeepsAllItsDigits(t *testing.T) {
	withProcedures(t).expect("CALL floats()", "500001.25,1.1,1,0")
}

func TestAProceduresVariableCountsRows(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL neighbours(1)", "NULL,2,1; 1,3,1; 2,1,1")
	c.expect("CALL neighbours(2)", "NULL,3,1; NULL,2,1; 1,2,2")
	c.expect("CALL page(1, NULL)", "1")
	c.expect("CALL page(NULL, 1)", "")
}

func TestEachStatementOfAProcedureHasItsOwnTime(t *testing.T) {
	withProcedures(t).expect("CALL clock()", "1,1,1")
}

func TestAProcedureSetsSeveralVariablesInTurn(t *testing.T) {
	withProcedures(t).expect("CALL several()", "13,13,7,1")
}

func TestAProceduresEnumHasItsNameAndItsNumber(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL members()", "m,2,1,2,5,2,A,65,0,0,1,3")
	c.must("CALL member_out(@size, @bits)")
	c.expect("SELECT @size, @size + 0, @bits", "m,0,65")
}

func TestAProceduresTextHasItsCollation(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL collated('A')", "1,0,0")
	c.must("ALTER DATABASE atlas COLLATE utf8mb4_0900_ai_ci")
	c.expect("CALL collated('A')", "1,1,0")
	c.must("ALTER TABLE t MODIFY name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, ADD KEY (name)")
	c.expect("CALL exactly('A')", "0")
	c.expect("CALL exactly('a')", "1")
	c.expect("CALL loosely()", "3,1")
	c.must("SET NAMES latin1")
	c.expect("CALL exactly('a')", "1")
	c.must("SET NAMES utf8mb4", "ALTER DATABASE atlas COLLATE utf8mb4_bin")
	c.expect("CALL earlier('main')", "3,1")
}

func TestAProceduresNumberKeepsItsBounds(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL bounded(1)", "1.23,1,1,1,NULL,1.00")
	c.refused("CALL bounded(-1)", 1264, "")
}

func TestOnlyAProceduresQueriesCountRows(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL counts()", "3,0,NULL")
	c.expect("SELECT FOUND_ROWS()", "2")
}

func TestAProceduresVariableHidesAnAlias(t *testing.T) {
	withProcedures(t).expect("CALL hides(1)", "2,2; 3,3")
}

func TestAnAssignmentThatFailsGoesToTheHandlerAndLeavesNull(t *testing.T) {
	c := withProcedures(t)
	c.expect("CALL fails()", ".....,5,NULL,1,NULL,NULL,0")
	c.refused("CALL fails_early()", 1264, "")
}

func TestExecuteGivesOutParametersToItsVariables(t *testing.T) {
	c := withProcedures(t)
	c.must("SET @x = 2, @z = 7", "PREPARE p FROM 'CALL outputs(?, @y, ?)'", "EXECUTE p USING @x, @z")
	c.expect("SELECT @x, @y, @z", "2.5,2020-01-02,NULL")
}

func TestAPreparedCallSendsItsOutParameters(t *testing.T) {
	const plain, more, out = mysql.ServerStatusAutocommit, mysql.ServerMoreResultsExists, 0x1000
	server := serveStore(t, "testdata/procedures")
	server.connect("").must("CREATE DATABASE IF NOT EXISTS db")
	c, _ := server.dialRawWith(t, utf8mb4Collation, wire.CapabilityPreparedResults)
	id := c.prepare("CALL atlas.twice(?)")
	result := func(first string) string {
		require.Equal(t, "\x01", first)
		c.readToEnd()
		rows, status := c.readToEnd()
		return fmt.Sprintf("%q %x", rows, status)
	}
	for _, n := range []uint32{21, 4} {
		const oneInteger = "\x00\x01\x03\x00" // no NULL, and a type
		first := c.ask(mysql.ComStmtExecute, id+"\x00"+number(1)+oneInteger+number(n))
		require.Equal(t, fmt.Sprintf("%q %x", []string{"\x00\x00\x04done"}, plain|more), result(first))
		require.Equal(t, fmt.Sprintf("%q %x", []string{"\x00\x00" + number(2*n)}, plain|more|out), result(c.read()))
		require.Equal(t, okAndAutocommit, c.read())
	}
	require.Equal(t, "\x011", c.query("SELECT 1"))
	server.connect("atlas").expect("CALL twice(?)", "done", 21) // Go's driver asks for one result only
}
