package table_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// With little memory for edits, a finder takes many snapshots in one statement.
func TestCascadesSeeTheStatementsOwnRows(t *testing.T) {
	for _, memory := range []int{1 << 9, 1 << 13, table.DefaultEditMemory} {
		f := tabletest.New(t)
		f.Store.EditMemory = memory
		s := f.Open(chunk.Addr{})
		s.Must("CREATE TABLE t (id INT PRIMARY KEY, up INT, FOREIGN KEY (up) REFERENCES t (id) ON DELETE CASCADE)")
		s.HidesForeignKeys = true
		rows := []string{"(0, NULL)", "(0, NULL)"}
		for i := range 1000 { // each even row gets a child, which the first 500 lose when they are replaced
			rows = append(rows, fmt.Sprintf("(%d, 0), (%d, %d)", 2*i+2, 2*i+3, 2*i+2))
			if i%2 == 1 {
				rows = append(rows, fmt.Sprintf("(%d, 0)", 2*(i/2)+2))
			}
		}
		s.Must("REPLACE INTO t VALUES " + strings.Join(rows, ", "))
		step(s, "SELECT COUNT(*) FROM t => 1501")
		step(s, "SELECT MIN(up) FROM t WHERE up > 0 => 1002")
	}
}
