package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnplannedStatementsLeaveWhatTheirPlansDo(t *testing.T) {
	ours, planned := newImporter(t), newImporter(t)
	planned.plansEveryWrite = true
	ours.must("CREATE TABLE t (id INT)")
	planned.must("CREATE TABLE t (id INT)")
	for _, statement := range []string{
		"BEGIN", "commit", "START TRANSACTION", "Rollback", "COMMIT AND CHAIN", "ROLLBACK WORK",
		"USE `db/main`", "USE DB", "USE nothing", "USE `db/nothing`",
	} {
		for _, look := range []string{"SELECT ROW_COUNT(), FOUND_ROWS(), DATABASE()", "SHOW WARNINGS"} {
			for _, query := range []string{"SELECT * FROM t", "INSERT IGNORE INTO t VALUES ('x'), (2)", statement, look} {
				assert.Equal(t, planned.ask(query+" /**/", nil), ours.ask(query, nil), "%s: %s", statement, query)
			}
			assert.Equal(t, planned.InTransaction(), ours.InTransaction(), statement)
		}
	}
}
