package server

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Whoever commits first takes the writes of all, as in Dolt. Each write must end up in exactly one named commit.
func TestWritersThatCommitAtOnceOwnEachWriteOnce(t *testing.T) {
	const writers, rows = 6, 20
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CALL dolt_commit('-Am', 'start')", "CALL dolt_tag('start')")
	var writing sync.WaitGroup
	for w := range writers {
		writer := server.connect("db")
		writing.Go(func() {
			for i := range rows {
				assert.Empty(t, writer.ask(fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", 100*(w+1)+i)))
				assert.NotRegexp(t, "^error", writer.ask("CALL dolt_commit('-Am', 'named')"))
			}
		})
	}
	writing.Wait()
	c.expect("SELECT DISTINCT message FROM dolt_blame_t WHERE id >= 100", "named")
	c.expect(
		"SELECT COUNT(*), COUNT(DISTINCT to_id) FROM dolt_diff_t d JOIN dolt_log l ON l.commit_hash = d.to_commit "+
			"WHERE l.message = 'named'", fmt.Sprintf("%d,%[1]d", writers*rows))
}
