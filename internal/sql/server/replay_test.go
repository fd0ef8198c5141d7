package server

import (
	"fmt"
	"strings"
	"testing"
)

// A replay applies whichever change is the smaller to the other. The sizes lie on both sides of where that is decided.
func TestAReplayIsTheSameWhicheverSideIsLarger(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	rival, own := server.withTable(), server.connect("db")
	rows := func(first, count int) string {
		values := make([]string, count)
		for i := range values {
			values[i] = fmt.Sprintf("(%d, %d)", first+i, first+i)
		}
		return strings.Join(values, ", ")
	}
	for _, owns := range []int{1, 15, 16, 17, 18, 300} {
		for _, rivals := range []int{1, 2, 17, 400} {
			race := func(table, ownExtra, rivalExtra string) {
				rival.must("DROP TABLE IF EXISTS r", "CREATE TABLE r "+table, "INSERT INTO r VALUES (1, 1), (2, 2)")
				own.must("BEGIN", "INSERT INTO r VALUES "+rows(1000, owns), ownExtra)
				rival.must("INSERT INTO r VALUES "+rows(2000, rivals), rivalExtra)
			}
			const keyed, keyless = "(id INT PRIMARY KEY, u INT UNIQUE)", "(id INT, u INT)"
			added := owns + rivals

			race(keyed, "UPDATE r SET u = 7 WHERE id = 1", "DELETE FROM r WHERE id = 2")
			own.must("COMMIT")
			own.expect("SELECT COUNT(*), MIN(u) FROM r", fmt.Sprint(added+1, ",7"))
			own.expect("SELECT COUNT(*) FROM r WHERE u > 0", fmt.Sprint(added+1))

			race(keyed, "UPDATE r SET u = 7 WHERE id = 1", "UPDATE r SET u = 7 WHERE id = 2")
			own.refused("COMMIT", 1213, "table r")
			race(keyed, "UPDATE r SET u = 7 WHERE id = 1", "UPDATE r SET u = 7 WHERE id = 1")
			own.refused("COMMIT", 1213, "table r")

			race(keyless, "INSERT INTO r VALUES (1, 1)", "DELETE FROM r WHERE id = 1")
			own.must("COMMIT")
			own.expect("SELECT COUNT(*), SUM(id = 1) FROM r", fmt.Sprint(added+2, ",1"))
			race(keyless, "DELETE FROM r WHERE id = 1", "INSERT INTO r VALUES (1, 1)")
			own.refused("COMMIT", 1213, "table r")
		}
	}
}
