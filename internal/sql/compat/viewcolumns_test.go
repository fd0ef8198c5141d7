package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDescribingViewsDoesNotUseUpAStatementsViews(t *testing.T) {
	const count = "SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = 'db'"
	setup := []string{"CREATE TABLE t (id INT PRIMARY KEY)", "CREATE VIEW base AS SELECT id FROM t"}
	for i := range 16 {
		setup = append(setup, fmt.Sprintf("CREATE VIEW v%d AS SELECT id FROM t WHERE 1%s", i, strings.Repeat(" AND EXISTS (SELECT 1 FROM base)", 50)))
	}
	compattest.Run(t, setup, asked(count+" UNION ALL "+count, "18; 18"))
}
