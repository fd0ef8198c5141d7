package enginetest

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Where the suite expects of a write what the engine does and MySQL 9.6 does not, it is given MySQL's answer.

func counted(rows, insertID uint64) []sql.Row {
	return []sql.Row{{types.OkResult{RowsAffected: rows, InsertID: insertID}}}
}

// writeAnswers replace the assertions whose queries begin with theirs.
var writeAnswers = []queries.ScriptTestAssertion{
	{Query: "INSERT INTO t1000 (pk) VALUES (1)", ExpectedErrStr: "-1 out of range for int unsigned"},
	{Query: "INSERT INTO t1001 (pk) VALUES (1)", ExpectedErr: sql.ErrInsertIntoNonNullableProvidedNull},
	// The client is told the first generated key, or else the last key that was given.
	{Query: "insert ignore into test_table values (1, 'invalid'), (2, 'bye'), (3, null)", Expected: counted(3, 3)},
	{Query: "insert into auto_pk values (0), (1), (NULL), ()", Expected: counted(4, 2)},
	{Query: "insert into t(pk) values (10), (default);", Expected: counted(2, 11)},
	{Query: "insert into t(pk) values (20), (default), (default);", Expected: counted(3, 21)},
	// IGNORE does not excuse a subquery.
	{Query: "INSERT IGNORE INTO y SELECT * FROM y WHERE pk=(SELECT pk+10", ExpectedErr: sql.ErrExpectedSingleRow},
	{Query: "INSERT IGNORE INTO y SELECT 10, 0 FROM dual WHERE 1=(", ExpectedErr: sql.ErrExpectedSingleRow},
	{Query: "INSERT IGNORE INTO y SELECT 11, 0 FROM dual WHERE 1=(", ExpectedErr: sql.ErrExpectedSingleRow},
	{Query: "INSERT IGNORE INTO y SELECT 13, 0 FROM dual UNION", ExpectedErr: sql.ErrExpectedSingleRow},
	{ // A column of a JSON_TABLE may be NULL.
		Query: "show create table t9;",
		Expected: []sql.Row{
			{"t9", "CREATE TABLE `t9` (\n  `c1` int\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_bin"},
		},
	},
	{ // A CHAR loses a trailing space however it was written.
		Query:    "select HEX(c), LENGTH(c) from ascii_test where c is not null",
		Expected: []sql.Row{{"", 0}, {"00", 1}, {"41", 1}, {"7F", 1}},
	},
	{
		Query:                 "UPDATE IGNORE checksTable SET pk = pk + 1 where pk = 4",
		Expected:              []sql.Row{{queries.NewUpdateResult(1, 0)}},
		ExpectedWarningsCount: 1, ExpectedWarning: 3819,
	},
}

func init() {
	for _, script := range slices.Concat(queries.ColumnDefaultTests, queries.InsertIgnoreScripts, queries.InsertScripts,
		queries.ScriptTests, queries.UpdateIgnoreScripts, queries.CreateTableScriptTests) {
		for i, assertion := range script.Assertions {
			for _, answer := range writeAnswers {
				if strings.HasPrefix(assertion.Query, answer.Query) {
					answer.Query = assertion.Query
					script.Assertions[i] = answer
				}
			}
			if assertion.Query == "replace into b values (1)" { // which leaves the row as it was, and counts it once
				script.Assertions[i].Expected, script.Assertions[i+1].Expected = counted(1, 0), []sql.Row{{1}}
			}
		}
	}
	for i, test := range queries.ReplaceQueries {
		if strings.HasSuffix(test.WriteQuery, "(1, 'first row');") ||
			strings.HasSuffix(test.WriteQuery, "1, s = 'first row';") {
			queries.ReplaceQueries[i].ExpectedWriteResult = counted(1, 0)
		}
	}
	for i, test := range queries.DeleteJoinTests { // the rows of both tables count
		if query := strings.ToLower(test.WriteQuery); strings.Contains(query, "mytable, tabletest") ||
			strings.Contains(query, "tabletest, mytable") {
			pairs := types.GetOkResult(test.ExpectedWriteResult[0]).RowsAffected
			queries.DeleteJoinTests[i].ExpectedWriteResult = counted(2*pairs, 0)
		}
	}
	for _, test := range queries.CreateTableQueries {
		if test.SelectQuery == "SHOW CREATE TABLE floattypedefs" { // whose places are kept
			test.ExpectedSelect[0][1] = strings.NewReplacer("`b` float", "`b` float(10,2)", "double", "double(10,2)").
				Replace(test.ExpectedSelect[0][1].(string))
		} else if test.SelectQuery == "SHOW CREATE TABLE td" { // which neither MySQL nor the engine would load without the brackets
			test.ExpectedSelect[0][1] = strings.Replace(test.ExpectedSelect[0][1].(string),
				"bigint DEFAULT CURRENT_TIMESTAMP", "bigint DEFAULT (CURRENT_TIMESTAMP)", 1)
		}
	}
	// This works here: see TestAJoinedUpdateAppliesEachTablesOwnRules.
	queries.UpdateErrorTests = slices.DeleteFunc(queries.UpdateErrorTests, func(test queries.QueryErrorTest) bool {
		return strings.HasPrefix(test.Query, "UPDATE keyless INNER JOIN one_pk")
	})
}
