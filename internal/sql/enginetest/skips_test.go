package enginetest

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/enginetest/queries"
)

// unsupported matches the statements that make something which RelayChain refuses.
var unsupported = regexp.MustCompile(`(?is)^\s*(create|alter)\s.*\b(trigger|procedure|event|fulltext|vector\s+(index|key)|temporary)\b|^\s*(create|drop)\s+(user|role)|^\s*grant\s`)

func isUnsupported(statement string) bool { return unsupported.MatchString(statement) }

// skipped has, for each reason, parts of the queries or of the names of the scripts that it rules out.
//
// These parts of the suite are not run at all:
//   - triggers, procedures, events, full-text and vector indexes, users and privileges: not supported;
//   - query plans, join planning and statistics: they expect histograms, or the plans of the in-memory tables;
//   - LOAD DATA and INTO OUTFILE: they use the server's files;
//   - transactions, AS OF, variables and the wire protocol: these are tested in package server, under its own rules.
var skipped = map[string][]string{
	"it is refused, but not with the engine's own words or type of error": {
		`s REGEXP("*main.go")`, "date_col >= 'not a valid date'", "datetime_col >= 'not a valid datetime'",
		"select 18446744073709551615 div 0.1;", "select -9223372036854775807 div 0.1;",
		"select -9223372036854775808 div 0.1;", "select cot(0)",
		"ST_ASWKT(POINT(1,2)), 1235)", "ST_ASWKT(POINT(1,2)), 4294967295)", "ST_ASWKT(POINT(1,2)), -1)",
		"ST_ASWKT(POINT(1,2)), 4294967296)",
		"modify column i2 int unsigned", "DUMPFILE 'baddump.out'", "SELECT -i64 from t",
	},
	"it uses an option, a setting or a function that is refused": {
		"FOR UPDATE OF task_instance SKIP LOCKED", "FOR UPDATE OF t SKIP LOCKED", "FOR UPDATE OF t NOWAIT",
		"@@global.server_id = 253", "last_insert_uuid() behavior", "validate_password_strength and validate_password.",
		"name_const(date '2000-01-02'", "name_const('abc', date '2001-02-03')", "12:00:00 +0800 CST",
	},
	"it expects the same numbers in another type": {
		"unix_timestamp(timestamp_col), unix_timestamp(datetime_col)", "'+00:00', @@session.time_zone))",
		"unix_timestamp(dt0)", "select unix_timestamp(d), substring(", "select c1 % 2, c2 % 2",
		"select 20 % c1, 20 % c2",
		"greatest(a, b, c), least(a, b, c)",
	},
	"it expects another verdict of ONLY_FULL_GROUP_BY than MySQL's": {
		"select s from mytable group by s order by i", "from db1.t1 join db2.t2 group by",
		"select col2-100 as col0 from tab2 group by col0 having",
	},
	"it expects an error for an ORDER BY in parentheses, which MySQL ignores": {
		"select i from b order by 1 desc) union select j from a order by 1 asc",
	},
	"it expects a search to ignore case under a binary collation": {"locate('o', content)", "position('o' in content)"},
	"it expects DECIMAL without a scale to keep a fraction":       {"FROM test WHERE number = CONVERT("},
	"it expects Go's number from RAND, and the same in each row":  {"SELECT rand(10) FROM tab1"},
	"it expects the zone SYSTEM, which is +00:00 here": {
		"timezone default settings", "@@time_zone, NOW() IS NOT NULL", "@@time_zone, NOW() LIKE",
	},
	"it expects UTC_TIMESTAMP() to have a fraction":                    {"NOW(6) = UTC_TIMESTAMP()"},
	"it expects the plan of a LIKE to read on to the end of the index": {"SELECT id FROM pad WHERE txt LIKE 'ap%'"},
	"it expects SUM or AVG of integers to be a DOUBLE, where MySQL has a DECIMAL": {
		"CREATE TABLE t1 as select s, sum(i)", "create table columns from aggregate functions", "show create table t11",
		"SUM( DISTINCT CAST(i AS DECIMAL))", "avg(v2) over (partition by v1 order by pk)",
	},
	"it expects the LIMIT of a union in parentheses to hold for the union around it": {
		"order by k desc limit 1) union select", "order by k desc limit 2) union select",
		"order by j desc limit 1) union select",
	},
	"it begins with a foreign key between columns of different members, which is refused": {
		"enums with foreign keys and joins", "enums with foreign keys and cascade", "set with foreign keys and cascade",
	},
	"it expects 0 where MySQL has NULL for an empty shape": {"st_intersects(st_srid(g, 0), " +
		"point(1,2))"},
	"it expects an empty shape where MySQL has an error": {
		"'point empty'", "'linestring empty'", "'polygon empty'", "'multipoint empty'", "'multilinestring empty'",
		"'multipolygon empty'",
	},
	"it expects error 1140 for a window beside an aggregate": {
		"LAST_VALUE(val) OVER w FROM t WINDOW", "select * from (with recursive a as (select 1 as c1, 1 as c2 union",
	},
	"it expects a DATE's default to have a time": {
		"SELECT column_name, column_default, is_nullable, data_type, column_type, ch",
	},
	"it expects a collation in the Type of SHOW COLUMNS": {"DESCRIBE enumtest1"},
	"it expects the engine's wording of an error": {
		"axis-order=blah-blah", "0, 123))", "4326, 123))",
	},
	"it expects a join, where the subquery's value is looked up":     {"subqueries: scalar subquery RHS"},
	"a FULL JOIN, which MySQL lacks, cannot refer to an outer query": {"full outer join ab ab3 on ab2.a = ab1.a"},
	"it expects 1 where MySQL has 1.0":                               {"select coalesce(1, 0.0)"},
	"it expects [] where MySQL has NULL":                             {"JSON_ARRAYAGG on column with no rows"},
	"there is no mysql database":                                     {"SHOW DATABASES", "SHOW SCHEMAS"},
	"the suite expects its own list of processes":                    {"processlist"},
	"spatial reference systems cannot be added":                      {"st_spatial_reference_systems can be modified"},
	"JSON is stored as text, as in Dolt": {
		"types survive round-trip into tables", "still unsigned after round-trip",
	},
	"a row has at most 65,504 bytes, as in Dolt": {"varbinary larger than max limit"},
}

// dropUnsupported removes the scripts of a list that the suite runs without asking the harness.
func dropUnsupported(scripts *[]queries.ScriptTest) {
	*scripts = slices.DeleteFunc(*scripts, func(script queries.ScriptTest) bool {
		return slices.ContainsFunc(script.SetUpScript, isUnsupported) || (&skipper{}).SkipQueryTest(script.Name)
	})
}

// skipper also skips what follows a refused definition, since the rest of its script builds on that.
type skipper struct{ refused bool }

func (s *skipper) SkipQueryTest(query string) bool {
	s.refused = s.refused || isUnsupported(query)
	for _, parts := range skipped {
		for _, part := range parts {
			if strings.Contains(query, part) {
				return true
			}
		}
	}
	return s.refused
}

// withMySQLsMeaning restates one query that the suite cannot skip. It expects a row from a comparison with a subquery
// that has none. That is NULL in MySQL, so only the opposite of <=> gives the row.
func withMySQLsMeaning(query string) string {
	return strings.Replace(query, "x != (select u from uv where u = 4)", "not x <=> (select u from uv where u = 4)", 1)
}
