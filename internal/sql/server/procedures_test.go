package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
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

func TestAProceduresEnumHasItsNumber(t *testing.T) {
	got := withProcedures(t).ask("CALL members()")
	knownbug.Open(t, "procedure-rare-answers-differ", func(t require.TestingT) { require.Equal(t, "m,2,1", got) })
}
