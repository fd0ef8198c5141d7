package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestWhatWouldTakeForEverToPlanIsRefused(t *testing.T) {
	numbered := func(count int, format string) string {
		items := make([]string, count)
		for i := range items {
			items[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(items, ", ")
	}
	around := func(levels int, before, after string) string {
		return "SELECT " + strings.Repeat(before, levels) + "id" + strings.Repeat(after, levels) + " FROM t"
	}
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"}, []compattest.Case{
		{Query: "CREATE TABLE wide (" + numbered(4097, "c%d TINYINT") + ")", Want: "error: 1117"},
		{Query: "SELECT COUNT(*) FROM " + numbered(61, "t t%d"), Want: "1"},
		{Query: "SELECT COUNT(*) FROM " + numbered(201, "t t%d"), Want: "error: 1116"},
		{Query: "SELECT (" + numbered(257, "%d") + ") < (" + numbered(257, "%d") + ")", Want: "error: 1117", Refused: true},
		{Query: around(8, "(", " BETWEEN 0 AND 2)"), Want: "1"},
		{Query: around(20, "(", " BETWEEN 0 AND 2)"), Want: "error: nested", Refused: true},
		{Query: around(20, "CASE ", " WHEN 5 THEN 5 WHEN 6 THEN 6 ELSE 1 END"), Want: "error: nested", Refused: true},
		{Query: around(40, "CASE id WHEN 5 THEN 5 WHEN 6 THEN 6 ELSE ", " END"), Want: "1"},
	}...)
}
