package enginetest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// kindsAnswers has a line for each pair of columns, with a checksum of each answer that MySQL 9.6 gave.
const kindsAnswers = "testdata/kinds.txt"

var kindsFamilies = [][]struct{ typ, values string }{
	{
		{"INT", "0|1|2|3|20|2020"}, {"DECIMAL(6,1)", "0|1|2.5|2020"}, {"BIGINT", "0|1|2|-1"},
		{"DOUBLE", "1|2.5|2020.2|1e99"}, {"YEAR", "0|2001|2020"},
		{"VARCHAR(9)", "''|'a'|'b'|'1'|'01'|'1.0'|'2.5'|'2x'|'20'|'2020'|'a,b'|'1e99'"},
		{"ENUM('b','a','1')", "'a'|'b'|'1'"}, {"ENUM('a','c','b')", "'a'|'b'|'c'"}, {"SET('a','b')", "''|'b'|'a,b'"},
	},
	{{"VARCHAR(9) COLLATE utf8mb4_0900_ai_ci", "'A'|'a'|'c'"}, {"ENUM('b','a') COLLATE utf8mb4_0900_ai_ci", "'a'|'b'"}},
	{{"DATE", "'2020-01-01'|'2020-01-02'"}, {
		"VARCHAR(20)", "'2020-01-01'|'2020-1-1'|'2020-01-01 00:00:00'|'2020-01-02 10:00:00'|'2020-01-03'",
	},
		{"DATETIME(6)", "'2020-01-01'|'2020-01-02 10:00:00'|'2020-01-03 00:00:00.5'"}},
}

// kindsQueries each ask in several ways for one answer. MySQL is asked in the first, which no index can serve.
var kindsQueries = [][]string{
	{
		"SELECT l.id, r.id FROM $l JOIN $r ON IF(l.v = r.v, 1, 0)", "SELECT l.id, r.id FROM $l, $r WHERE l.v = r.v",
		"SELECT /*+ JOIN_ORDER(l,r) LOOKUP_JOIN(l,r) */ l.id, r.id FROM $l JOIN $r ON l.v = r.v",
		"SELECT /*+ JOIN_ORDER(l,r) HASH_JOIN(l,r) */ l.id, r.id FROM $l JOIN $r ON l.v = r.v",
		"SELECT /*+ JOIN_ORDER(l,r) MERGE_JOIN(l,r) */ l.id, r.id FROM $l JOIN $r ON l.v = r.v",
		"SELECT /*+ HASH_JOIN(l,r) */ l.id, r.id FROM $l JOIN $r ON l.v = r.v AND l.w = r.w",
		"SELECT l.id, r.id FROM $l JOIN $r USING (v)", "SELECT l.id, r.id FROM $l JOIN $r ON l.v IN (r.v)",
	},
	{
		"SELECT l.id, r.id FROM $l LEFT JOIN $r ON IF(l.v <=> r.v, 1, 0)",
		"SELECT l.id, r.id FROM $l LEFT JOIN $r ON l.v <=> r.v",
	},
	{
		"SELECT l.id FROM $l WHERE EXISTS (SELECT 1 FROM $r WHERE IF(r.v = l.v, 1, 0))",
		"SELECT l.id FROM $l WHERE EXISTS (SELECT 1 FROM $r WHERE r.v = l.v)",
		"SELECT l.id FROM $l WHERE v IN (SELECT v FROM $r)",
		"SELECT id FROM (SELECT id, v IN (SELECT v FROM $r) AS found FROM $l) s WHERE found",
		"SELECT l.id FROM $l WHERE (SELECT COUNT(*) FROM $r WHERE r.v = l.v) > 0",
	},
	{
		"SELECT l.id FROM $l WHERE v IS NOT NULL AND NOT EXISTS (SELECT 1 FROM $r WHERE IF(r.v = l.v, 1, 0))",
		"SELECT l.id FROM $l WHERE v IS NOT NULL AND NOT EXISTS (SELECT 1 FROM $r WHERE r.v = l.v)",
		"SELECT l.id FROM $l WHERE v NOT IN (SELECT v FROM $r WHERE v IS NOT NULL)",
	},
	{
		"SELECT l.id, r.id FROM $l JOIN $r ON IF(l.v >= r.v, 1, 0)", "SELECT l.id, r.id FROM $l JOIN $r ON l.v >= r.v",
	},
	{
		"SELECT l.id, r.id FROM $l JOIN $r ON IF(l.v >= r.v AND l.v <= r.v, 1, 0)",
		"SELECT l.id, r.id FROM $l JOIN $r ON l.v >= r.v AND l.v <= r.v",
	},
	{
		"SELECT l.id, r.id FROM $l JOIN $r ON IF(l.v BETWEEN r.v AND r.v, 1, 0)",
		"SELECT l.id, r.id FROM $l JOIN $r ON l.v BETWEEN r.v AND r.v",
	},
}

// eachPairOfKinds makes the tables, and visits each two of a family with what fills them into a query.
func eachPairOfKinds(t *testing.T, db asker, visit func(pair string, fill *strings.Replacer)) {
	for f, family := range kindsFamilies {
		for i, c := range family {
			must(t, db, fmt.Sprintf(
				"CREATE TABLE t%d_%d (id INT PRIMARY KEY AUTO_INCREMENT, v %s, w INT DEFAULT 1, KEY (v))", f, i, c.typ),
				fmt.Sprintf("INSERT INTO t%d_%d (v) VALUES (%s), (NULL)", f,
					i, strings.ReplaceAll(c.values, "|", "), (")))
		}
		for pair := range len(family) * len(family) {
			if l, r := pair/len(family), pair%len(family); l != r {
				visit(family[l].typ+" with "+family[r].typ,
					strings.NewReplacer("$l", fmt.Sprintf("t%d_%d l", f, l), "$r", fmt.Sprintf("t%d_%d r", f, r)))
			}
		}
	}
}

func TestKindsAreComparedAsInMySQL(t *testing.T) {
	if *mysqlAddress != "" && *record {
		recordKinds(t)
	}
	d, recorded := newAtlas(t), lines(t, kindsAnswers)
	eachPairOfKinds(t, d, func(pair string, fill *strings.Replacer) {
		for i, want := range strings.Fields(recorded[0]) {
			for _, query := range kindsQueries[i] {
				got := answer(d, fill.Replace(query), false)
				if mySQLKeepsTheTimeOfDay(pair, query) {
					assert.Contains(t, strings.Join(got, ""), "'2020-01-02 10:00:00', which has a time of day", "%s: %s", pair, query)
				} else if checksum(got) != want {
					t.Errorf("%s: %s gave %q", pair, query, got)
				}
			}
		}
		recorded = recorded[1:]
	})
}

// mySQLKeepsTheTimeOfDay picks the ways in which MySQL gives another answer than in the first, and which are refused.
func mySQLKeepsTheTimeOfDay(pair, query string) bool {
	return (pair == "DATE with VARCHAR(20)" || pair == "VARCHAR(20) with DATE") &&
		(strings.Contains(query, "AS found") || strings.Contains(query, "NOT IN"))
}

func recordKinds(t *testing.T) {
	theirs := connect(t, *mysqlAddress)
	must(t, theirs, "DROP DATABASE IF EXISTS relaychain_test",
		"CREATE DATABASE relaychain_test COLLATE utf8mb4_0900_bin", "USE relaychain_test")
	var recording strings.Builder
	eachPairOfKinds(t, theirs, func(_ string, fill *strings.Replacer) {
		var checksums []string
		for _, ways := range kindsQueries {
			checksums = append(checksums, checksum(answer(theirs, fill.Replace(ways[0]), false)))
		}
		fmt.Fprintln(&recording, strings.Join(checksums, " "))
	})
	require.NoError(t, os.WriteFile(kindsAnswers, []byte(recording.String()), 0o600))
}

// MySQL's own answer here depends on its plan; this is the one that it gives through an index.
func TestATextFindsALargeIntegerAndNotItsNeighbour(t *testing.T) {
	d := newAtlas(t)
	must(t, d, "CREATE TABLE l (id INT PRIMARY KEY, v VARCHAR(20), w INT, KEY (v))",
		"INSERT INTO l VALUES (1, '9007199254740993', 1), (2, '9007199254740997', 1)",
		"CREATE TABLE r (id INT PRIMARY KEY, v BIGINT, w INT, KEY (v))",
		"INSERT INTO r VALUES (1, 9007199254740993, 1), (2, 9007199254740992, 1), (3, 9007199254740996, 1)")
	for group, want := range map[int]string{0: "1,1", 2: "1", 3: "2"} {
		for _, query := range kindsQueries[group] {
			assert.Equal(t, []string{want}, answer(d, strings.ReplaceAll(query, "$", ""), false), query)
		}
	}
}

func TestJoinsKeepTheIndexOfASideThatIsNotConverted(t *testing.T) {
	d := newAtlas(t)
	must(t, d, "CREATE TABLE t (n INT PRIMARY KEY, s VARCHAR(9), e ENUM('a','b'), y YEAR, day DATE, KEY (s), KEY "+
		"(e), KEY (y))")
	for on, index := range map[string]string{
		"l.n = r.n": "n", "l.s = r.s": "s", "l.e = r.e": "e", "l.y = r.y": "y", "l.s = r.n": "n", "l.e = r.s": "s",
	} {
		plan := answer(d, "EXPLAIN PLAN SELECT /*+ JOIN_ORDER(l,r) LOOKUP_JOIN(l,r) */ * FROM t l JOIN t r ON "+on,
			true)
		assert.Regexp(t, `LookupJoin.*index: \[t\.`+index+`\]`, strings.Join(plan, ""), on)
	}
	assert.Contains(t, answer(d, "SELECT * FROM t l JOIN t r ON l.y = r.day", false)[0],
		"cannot compare year with date")
}

func TestConstantsOfAnotherKindAndTheOrderOfMembers(t *testing.T) {
	for _, keys := range []string{"", ", KEY (s), KEY (e), KEY (y), KEY (n)"} {
		d := newAtlas(t)
		must(t, d, "CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, e "+
			"ENUM('b','a','c'), f ENUM('b','a','c'), y YEAR, n INT"+keys+")",
			"INSERT INTO t VALUES (1, '01', 'b', 'a', 2001, 1), (2, '1', 'a', 'b', 2020, 2), (3, 'B', 'c', 'c', "+
				"NULL, 3), (4, '10', NULL, 'a', 1999, 0)")
		for condition, want := range map[string]string{
			"s = 1": "1;2", "s IN (1, 10)": "1;2;4", "s > 2": "4", "s BETWEEN 0 AND 2": "1;2;3", "s <> 1": "3;4",
			"s = 1.0": "1;2",
			"e < f":   "2", "e = f": "3", "e < 'b'": "2", "e >= 'b'": "1;3", "e BETWEEN 'a' AND 'b'": "1;2",
			"e = 'a'": "2", "e = 1": "1", "e > 1": "2;3", "e = 'z'": "",
			"e IN ('z', 'a')": "2", "e <> 'z'": "1;2;3", "NOT e < 'b'": "1;3", "e < 'b' OR e = 'c'": "2;3",
			"e < CONCAT('b')": "2",
			"y = 2001":        "1", "y = '2020'": "2", "y > 2000": "1;2", "n = '2'": "2", "n IN ('1', '3')": "1;3",
			"2.5 IN (SELECT n FROM t)": "", "n + 0.4 IN (SELECT n FROM t)": "",
			"n * 1e0 IN (SELECT id FROM t)":                      "1;2;3",
			"(SELECT COUNT(*) FROM t r WHERE r.n + 1 = t.n) > 0": "1;2;3",
			"HEX(GREATEST(s, 'a')) = '42'":                       "3", "HEX(LEAST(s, 'a', 'C')) = '61'": "3",
			"GREATEST(s, NULL) IS NULL": "1;2;3;4",
		} {
			for _, shape := range []string{
				"SELECT id FROM t WHERE %s", "SELECT id FROM (SELECT id, %s AS holds FROM t) s WHERE holds",
				"SELECT id FROM (SELECT 1) one JOIN t ON %s",
			} {
				query := fmt.Sprintf(shape, condition)
				assert.Equal(t, want, strings.Join(answer(d, query, false), ";"), "%s%s", query, keys)
			}
		}
	}
}
