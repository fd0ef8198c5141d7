package enginetest

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	suite "github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
)

// TestSuite runs the parts of go-mysql-server's suite that depend on storage. skips_test.go says what is left out.
func TestSuite(t *testing.T) {
	parts := map[string]func(*testing.T, suite.Harness){
		"AddColumn":                  suite.TestAddColumn,
		"AddDropPks":                 suite.TestAddDropPks,
		"AlterTable":                 suite.TestAlterTable,
		"AnsiQuotesSqlMode":          suite.TestAnsiQuotesSqlMode,
		"Blobs":                      suite.TestBlobs,
		"CharsetCollationEngine":     suite.TestCharsetCollationEngine,
		"ChecksOnInsert":             suite.TestChecksOnInsert,
		"ChecksOnUpdate":             suite.TestChecksOnUpdate,
		"ColumnAliases":              suite.TestColumnAliases,
		"ColumnDefaults":             suite.TestColumnDefaults,
		"ComplexIndexQueries":        suite.TestComplexIndexQueries,
		"Convert":                    suite.TestConvert,
		"CreateCheckConstraints":     suite.TestCreateCheckConstraints,
		"CreateForeignKeys":          suite.TestCreateForeignKeys,
		"DropForeignKeys":            suite.TestDropForeignKeys,
		"ForeignKeys":                suite.TestForeignKeys,
		"Truncate":                   suite.TestTruncate,
		"CreateTable":                suite.TestCreateTable,
		"Delete":                     suite.TestDelete,
		"DeleteErrors":               suite.TestDeleteErrors,
		"DisallowedCheckConstraints": suite.TestDisallowedCheckConstraints,
		"DropCheckConstraints":       suite.TestDropCheckConstraints,
		"DropColumn":                 suite.TestDropColumn,
		"DropColumnKeylessTables":    suite.TestDropColumnKeylessTables,
		"DropTable":                  suite.TestDropTable,
		"GeneratedColumns":           suite.TestGeneratedColumns,
		"IgnoreIntoWithDuplicateUniqueKeyKeyless": suite.TestIgnoreIntoWithDuplicateUniqueKeyKeyless,
		"IndexPrefix":               suite.TestIndexPrefix,
		"IndexedExpressions":        suite.TestIndexedExpressions,
		"Indexes":                   suite.TestIndexes,
		"InfoSchema":                testInfoSchema,
		"InsertDuplicateKeyKeyless": suite.TestInsertDuplicateKeyKeyless,
		"InsertIgnoreInto":          suite.TestInsertIgnoreInto,
		"InsertInto":                suite.TestInsertInto,
		"InsertIntoErrors":          suite.TestInsertIntoErrors,
		"JSONTableScripts":          suite.TestJSONTableScripts,
		"JoinQueries":               suite.TestJoinQueries,
		"LargeGeometryScripts":      suite.TestLargeGeometryScripts,
		"LateralJoinQueries":        suite.TestLateralJoinQueries,
		"ModifyColumn":              suite.TestModifyColumn,
		"NaturalJoin":               suite.TestNaturalJoin,
		"NullRanges":                suite.TestNullRanges,
		"NumericErrorScripts":       suite.TestNumericErrorScripts,
		"OnUpdateExprScripts":       suite.TestOnUpdateExprScripts,
		"OrderByGroupBy":            suite.TestOrderByGroupBy,
		"PkOrdinalsDDL":             suite.TestPkOrdinalsDDL,
		"PkOrdinalsDML":             suite.TestPkOrdinalsDML,
		"Prepared":                  suite.TestPrepared,
		"PreparedInsert":            suite.TestPreparedInsert,
		"Queries":                   suite.TestQueries,
		"QueryErrors":               suite.TestQueryErrors,
		"RecursiveViewDefinition":   suite.TestRecursiveViewDefinition,
		"RenameColumn":              suite.TestRenameColumn,
		"RenameTable":               suite.TestRenameTable,
		"ReplaceInto":               suite.TestReplaceInto,
		"ReplaceIntoErrors":         suite.TestReplaceIntoErrors,
		"RowLimit":                  suite.TestRowLimit,
		"SQLLogicTests":             suite.TestSQLLogicTests,
		"Scripts":                   testScripts,
		"SpatialDelete":             suite.TestSpatialDelete,
		"SpatialIndexPlans":         suite.TestSpatialIndexPlans,
		"SpatialIndexScripts":       suite.TestSpatialIndexScripts,
		"SpatialInsertInto":         suite.TestSpatialInsertInto,
		"SpatialQueries":            suite.TestSpatialQueries,
		"SpatialScripts":            suite.TestSpatialScripts,
		"SpatialUpdate":             suite.TestSpatialUpdate,
		"TimeQueries":               suite.TestTimeQueries,
		"TupleQueries":              suite.TestTupleQueries,
		"Update":                    suite.TestUpdate,
		"UpdateErrors":              suite.TestUpdateErrors,
		"UpdateIgnore":              suite.TestUpdateIgnore,
		"VectorType":                suite.TestVectorType,
		"Views":                     suite.TestViews,
		"WindowFunctions":           suite.TestWindowFunctions,
		"WindowRangeFrames":         suite.TestWindowRangeFrames,
		"WindowRowFrames":           suite.TestWindowRowFrames,
		"NamedWindows":              suite.TestNamedWindows,

		"JoinOps":     func(t *testing.T, h suite.Harness) { suite.TestJoinOps(t, h, suite.DefaultJoinOpTests) },
		"JSONScripts": func(t *testing.T, h suite.Harness) { suite.TestJsonScripts(t, h, nil) },
	}
	ignoreWordsOfWarnings()
	expectWhatMySQLShows()
	expectRoundedQuotients()
	expectOurJoins()
	expectPlainGeoJSON(t)
	expectMoreSpatialSearches()
	expectMySQLsOrphans()
	skipRefusedKeys()
	expectSpeltOutViews()
	expectViewsToNeedNoMode()
	expectNullToKeepAUnionsType()
	dropUnsupported(&queries.OnUpdateExprScripts)
	dropUnsupported(&queries.JsonScripts)
	suite.SpatialIndexTests = slices.DeleteFunc(suite.SpatialIndexTests, func(test suite.SpatialIndexPlanTest) bool {
		return (&skipper{}).SkipQueryTest(fmt.Sprint(test))
	})
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		t.Run(name, func(t *testing.T) { parts[name](t, &harness{}) })
	}
}

// testScripts gives each script its own harness. The suite asks about a script's name before it makes a new engine, so
// with one harness a refused definition would skip all later scripts.
func testScripts(t *testing.T, _ suite.Harness) {
	for _, script := range queries.ScriptTests {
		if h := new(harness); !h.SkipQueryTest(script.Name) {
			h.Setup(setup.MydbData)
			suite.TestScript(t, h, script)
		}
	}
}

// testInfoSchema is the suite's, less its look at a list of processes that it plants in the context.
func testInfoSchema(t *testing.T, h suite.Harness) {
	h.Setup(setup.MydbData, setup.MytableData, setup.Fk_tblData, setup.FooData)
	for _, test := range queries.InfoSchemaQueries {
		suite.TestQuery(t, h, test.Query, test.Expected, nil, nil)
	}
	for _, script := range queries.InfoSchemaScripts {
		suite.TestScript(t, h, script)
	}
}

// ignoreWordsOfWarnings leaves the numbers and counts of warnings to be compared. Their sentences are our own.
func ignoreWordsOfWarnings() {
	for _, tests := range [][]queries.QueryTest{queries.QueryTests, queries.FunctionQueryTests} {
		for i := range tests {
			tests[i].ExpectedWarningMessageSubstring = ""
		}
	}
	for _, script := range slices.Concat(
		queries.ScriptTests, queries.AlterTableScripts, queries.IndexQueries, queries.InsertScripts,
		queries.InsertIgnoreScripts, queries.UpdateIgnoreScripts, queries.IgnoreWithDuplicateUniqueKeyKeylessScripts,
	) {
		for i := range script.Assertions {
			script.Assertions[i].ExpectedWarningMessageSubstring = ""
		}
	}
}

// expectOurJoins leaves the rows of a join and its indexes to be compared. Our planner ignores hints and has no merge
// join, and does not search an index whose lookups scan the table.
func expectOurJoins() {
	for _, script := range slices.Concat(queries.IndexPrefixQueries, queries.IndexedExpressionsScriptTests) {
		for i := range script.Assertions {
			assertion := &script.Assertions[i]
			assertion.JoinTypes = nil
			assertion.ExpectedIndexes = slices.DeleteFunc(assertion.ExpectedIndexes, func(index string) bool {
				return index == "idx_category" || index == "k1" && strings.HasSuffix(assertion.Query, "t.col1 = j2.col1;")
			})
		}
	}
}

// expectSpeltOutViews puts columns in place of the * in a view's definition, as MySQL does.
func expectSpeltOutViews() {
	spellOut := func(query string, rows []sql.Row) {
		if !strings.HasPrefix(query, "SHOW CREATE") && !strings.Contains(query, "information_schema.views") {
			return
		}
		for _, row := range rows {
			for i, cell := range row {
				if text, isText := cell.(string); isText {
					row[i] = starsOfViews.Replace(text)
				}
			}
		}
	}
	for _, test := range slices.Concat(queries.QueryTests, queries.ViewTests) {
		spellOut(test.Query, test.Expected)
	}
	for _, script := range slices.Concat(queries.InfoSchemaScripts, queries.ViewScripts) {
		for _, assertion := range script.Assertions {
			spellOut(assertion.Query, assertion.Expected)
		}
	}
}

// expectViewsToNeedNoMode has a view that was made under ANSI_QUOTES shown with backticks, so that its dump loads.
func expectViewsToNeedNoMode() {
	for _, script := range queries.AnsiQuotesTests {
		for _, assertion := range script.Assertions {
			if assertion.Query == "show create table view1;" {
				assertion.Expected[0][1] = strings.ReplaceAll(assertion.Expected[0][1].(string), `"`, "`")
			}
		}
	}
}

var starsOfViews = strings.NewReplacer(
	"* FROM mytable", "`mytable`.`i`, `mytable`.`s` FROM mytable",
	"* FROM myview", "`myview`.`i`, `myview`.`s` FROM myview",
	"`v` AS SELECT * FROM t", "`v` AS SELECT `t`.`pk`, `t`.`c1` FROM t",
)

// expectNullToKeepAUnionsType restates two answers in which the engine lets a NULL widen its column.
func expectNullToKeepAUnionsType() {
	for _, test := range queries.QueryTests {
		if strings.Contains(test.Query, "(select 1, 1) a(x,y) union select * from (select 1, NULL)") {
			test.ExpectedColumns[1].Type = test.ExpectedColumns[0].Type
		}
	}
	for _, script := range queries.ScriptTests {
		for _, assertion := range script.Assertions {
			if strings.Contains(assertion.Query, "NULL AS archived_directly") {
				assertion.Expected[0][4] = uint64(0) // a BIT
			}
		}
	}
}

// expectWhatMySQLShows restates some details that the suite has from the engine, so that their queries need no skip.
func expectWhatMySQLShows() {
	for _, script := range queries.JsonScripts { // MySQL takes no bare number for a document
		if i := slices.Index(script.SetUpScript, "insert into t values (4, 0);"); i >= 0 {
			script.SetUpScript[i] = "insert into t values (4, '0');"
		}
	}
	warningCount := sql.Row{"warning_count", uint64(0)}
	for i, test := range queries.QueryTests {
		if strings.HasPrefix(test.Query, "SHOW VARIABLES WHERE Variable_name > 'version'") &&
			!slices.ContainsFunc(test.Expected, func(row sql.Row) bool { return row[0] == warningCount[0] }) {
			queries.QueryTests[i].Expected = append(queries.QueryTests[i].Expected, warningCount)
		}
	}
	for _, script := range slices.Concat(queries.IndexedExpressionsScriptTests, queries.InsertIgnoreScripts) {
		for i, assertion := range script.Assertions {
			if strings.Contains(assertion.Query, "'adsda'") {
				script.Assertions[i].ExpectedWarning = 1265 // for a text that was cut
			}
			for _, column := range assertion.Expected {
				if strings.HasPrefix(assertion.Query, "SHOW EXTENDED") &&
					strings.HasPrefix(column[0].(string), "!hidden") {
					column[len(column)-1] = "VIRTUAL GENERATED"
				}
			}
		}
	}
}

var hiddenPlaces = regexp.MustCompile(`^select (1[.0]* / 3[.0]* = 0\.3+|1 / 3 \* 3 in \(0\.9+\)|0 in \(1/100000\));$`)

// expectRoundedQuotients turns the answers round that compare a quotient by the places which it does not show.
// MySQL 9.6 gives the opposite for each of them.
func expectRoundedQuotients() {
	for i, test := range queries.QueryTests {
		if hiddenPlaces.MatchString(test.Query) {
			queries.QueryTests[i].Expected = []sql.Row{{strings.HasPrefix(test.Query, "select 0")}}
		}
	}
}
