package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongWriteComputesColumnsAsTheyAreDefined(t *testing.T) {
	var rows, ids []string
	for id := range 100 {
		rows, ids = append(rows, fmt.Sprintf("(%d, 1e30)", id)), append(ids, fmt.Sprint(id))
	}
	insert := "INSERT INTO t (id, d) VALUES " + strings.Join(rows, ",")
	for _, column := range []string{
		"AS (lower(d) = upper(d)) STORED", "AS (nullif(lower(d), upper(d))) STORED", "DEFAULT (lower(d) = upper(d))",
	} {
		t.Run(column, func(t *testing.T) {
			ours, planned := newImporter(t), newImporter(t)
			planned.plansEveryWrite = true
			for _, query := range []string{
				"SET NAMES utf8mb4 COLLATE utf8mb4_general_ci",
				"CREATE TABLE t (id INT PRIMARY KEY, d DOUBLE, c VARCHAR(20) " + column + ")",
				insert,
				"UPDATE t SET d = 2e30, c = DEFAULT WHERE id IN (" + strings.Join(ids, ",") + ")",
				insert + " ON DUPLICATE KEY UPDATE d = 3e30, c = DEFAULT",
			} {
				ours.must(query)
				planned.must(query)
				const counts = "SELECT c, COUNT(*) FROM t GROUP BY c"
				require.Equal(t, planned.ask(counts, nil), ours.ask(counts, nil), "%.60s", query)
			}
		})
	}
}
