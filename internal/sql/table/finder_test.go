package table

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// With little memory for edits, a finder takes many snapshots in one statement.
func TestCascadesSeeTheStatementsOwnRows(t *testing.T) {
	for _, memory := range []int{1 << 9, 1 << 13, DefaultEditMemory} {
		f := newFixture(t)
		f.store.EditMemory = memory
		s := f.open(chunk.Addr{})
		s.must("CREATE TABLE t (id INT PRIMARY KEY, up INT, FOREIGN KEY (up) REFERENCES t (id) ON DELETE CASCADE)")
		s.hidesForeignKeys = true
		rows := []string{"(0, NULL)", "(0, NULL)"}
		for i := range 1000 { // each even row gets a child, which the first 500 lose when they are replaced
			rows = append(rows, fmt.Sprintf("(%d, 0), (%d, %d)", 2*i+2, 2*i+3, 2*i+2))
			if i%2 == 1 {
				rows = append(rows, fmt.Sprintf("(%d, 0)", 2*(i/2)+2))
			}
		}
		s.must("REPLACE INTO t VALUES " + strings.Join(rows, ", "))
		s.step("SELECT COUNT(*) FROM t => 1501")
		s.step("SELECT MIN(up) FROM t WHERE up > 0 => 1002")
	}
}
