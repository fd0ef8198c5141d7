package faults

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each voter writes to two branches, and merges each into the other. A writer's cell counts its confirmed writes.
func TestMergesThroughAllVotersHaveAllThatWasConfirmed(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	nodes, branches := r.Nodes(), [2]string{"main", "side"}
	r.must(r.connect(nodes[0], ""), "CREATE DATABASE db")
	r.must(r.connect(nodes[0], "db"), "CREATE TABLE t (id INT PRIMARY KEY, v INT)",
		"INSERT INTO t VALUES (0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)", "CALL dolt_branch('side')")
	var confirmed [2]atomic.Int64
	var merged atomic.Bool
	var writers, mergers sync.WaitGroup
	for i := range 2 * len(nodes) {
		own, other := i%2, 1-i%2
		writer, merger := r.connect(nodes[i/2], "db%2F"+branches[own]), r.connect(nodes[i/2], "db%2F"+branches[own])
		writers.Go(func() {
			for ; !merged.Load(); time.Sleep(5 * time.Millisecond) {
				if _, err := writer.Exec(fmt.Sprint("UPDATE t SET v = v + 1 WHERE id = ", i)); assert.NoError(t, err) {
					confirmed[own].Add(1)
				}
			}
		})
		mergers.Go(func() {
			for range sized(10, 100) {
				before, found := confirmed[other].Load(), int64(0)
				_, err := merger.Exec("CALL dolt_merge('" + branches[other] + "')")
				assert.NoError(t, err)
				assert.NoError(t, merger.QueryRow(fmt.Sprint("SELECT SUM(v) FROM t WHERE id % 2 = ", other)).Scan(&found))
				assert.GreaterOrEqual(t, found, before)
			}
		})
	}
	mergers.Wait()
	merged.Store(true)
	writers.Wait()
	db, sum := r.connect(nodes[0], "db"), int64(0)
	r.must(db, "CALL dolt_merge('side')")
	require.NoError(t, db.QueryRow("SELECT SUM(v) FROM t").Scan(&sum))
	require.Equal(t, confirmed[0].Load()+confirmed[1].Load(), sum)
}
