package enginetest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The reference has its condition inside IF, where no index sees it.
func TestASearchOfAnIndexFindsOnlyEqualValues(t *testing.T) {
	type column struct{ typ, values string }
	for _, family := range [][]column{
		{
			{"TINYINT", "0|1|3|127|-1"}, {"INT", "0|1|3|300|-1"}, {"BIGINT UNSIGNED", "0|3|18446744073709551615"},
			{"DECIMAL(6,1)", "0|1|2.5|-0.4"},
			{"DECIMAL(12,3)", "1|2.5|2.549|0.1|1234567.1"}, {"DOUBLE", "1|2.5|0.1|1e30"}, {"FLOAT", "1|2.5|0.1"},
		},
		{
			{"VARCHAR(2)", "''|'a'|'A'|'ab'"}, {"VARCHAR(9)", "''|'a'|'abc'"}, {
				"VARCHAR(9) COLLATE utf8mb4_0900_ai_ci", "'a'|'B'|'abc'",
			},
		},
		{{"VARBINARY(2)", "'a'|'ab'"}, {"BINARY(3)", "'a'|'abc'"}},
		{{"ENUM('b','a')", "'a'|'b'"}, {"VARCHAR(9)", "'a'|'c'"}},
		{
			{"DATE", "'2020-01-01'"}, {"DATETIME", "'2020-01-01'|'2020-01-01 10:00:00'"}, {
				"DATETIME(6)", "'2020-01-01'|'2020-01-01 10:00:00.2'",
			},
		},
	} {
		d := newAtlas(t)
		for i, c := range family {
			must(t, d, fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY AUTO_INCREMENT, v %s, w INT, KEY (v))",
				i, c.typ),
				fmt.Sprintf("INSERT INTO t%d (v) VALUES (%s), (NULL)", i, strings.ReplaceAll(c.values, "|", "), (")))
		}
		for _, shape := range []string{
			"SELECT /*+ JOIN_ORDER(l,r) LOOKUP_JOIN(l,r) */ l.id, r.id FROM t%d l LEFT JOIN t%d r ON %s",
			"SELECT /*+ LOOKUP_JOIN(l,r) */ l.id FROM t%d l WHERE EXISTS (SELECT 1 FROM t%d r WHERE %s)",
			"SELECT l.id, (SELECT COUNT(*) FROM t%[2]d r WHERE %[3]s) FROM t%[1]d l",
		} {
			for pair := range len(family) * len(family) {
				l, r := pair/len(family), pair%len(family)
				for _, on := range []string{"r.v = l.v", "r.w <=> l.w AND r.v = l.v"} {
					want, query := answer(d, fmt.Sprintf(shape, l, r, "IF("+on+", 1, 0)"), false),
						fmt.Sprintf(shape, l, r, on)
					assert.NotContains(t, fmt.Sprint(want), "error", query)
					assert.Equal(t, want, answer(d, query, false), "%s to %s: %s", family[l].typ, family[r].typ, query)
				}
			}
		}
	}
}
