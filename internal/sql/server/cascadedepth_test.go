package server

import (
	"fmt"
	"testing"
)

// The limits are those of InnoDB in MySQL 9.6, which counts the way back to the first row of a ring as a level.
func TestACascadeGoesFifteenLevelsDeep(t *testing.T) {
	for _, shape := range []struct {
		tables, rows      int
		isRing, isTooDeep bool
	}{
		{1, 15, false, false}, {1, 16, false, true}, {1, 14, true, false}, {1, 15, true, true},
		{3, 15, false, false}, {3, 16, false, true}, {2, 14, true, false}, {3, 15, true, true},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			c := serve(t, Options{Node: newNode(t)}).withTable()
			c.must("SET foreign_key_checks = 0")
			for i := range shape.tables {
				c.must(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, p INT, note TEXT NOT NULL, "+
					"FOREIGN KEY (p) REFERENCES t%d (id) ON DELETE CASCADE)", (i+1)%shape.tables, i))
			}
			for i := range shape.rows {
				c.must(fmt.Sprintf("INSERT INTO t%d VALUES (%d, NULLIF(%d, -1), '')", i%shape.tables, i, i-1))
			}
			if c.must("SET foreign_key_checks = 1"); shape.isRing {
				c.must(fmt.Sprintf("UPDATE t0 SET p = %d WHERE id = 0", shape.rows-1))
			}
			const deletion, all = "DELETE FROM t0 WHERE id = 0", "SELECT id FROM t0 ORDER BY id"
			if before := c.ask(all); shape.isTooDeep {
				c.refused(deletion, 3008, "depth")
				c.expect(all, before)
			} else {
				c.must(deletion)
				c.expect(all, "")
			}
		})
	}
}
