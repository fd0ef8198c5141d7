package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// BenchmarkRivals times commits that others have overtaken, without sockets or disks.
func BenchmarkRivals(b *testing.B) {
	const stored = 200_000
	node := repotest.New(serial.Format{})
	newVoter := func() *Engine {
		return New(Config{Node: node, MaxTransactionBytes: 1 << 30, MaxTransactionAge: time.Hour, Logger: slog.Default()})
	}
	connect := func(voter *Engine) func(...string) {
		s := voter.NewSession(Client{User: "root", Rights: access.Fixed("root", access.Admin)})
		b.Cleanup(s.Close)
		return func(queries ...string) {
			for _, query := range queries {
				parsed, _, err := s.Parse(query, false)
				if err == nil {
					_, err = s.Run(b.Context(), parsed, nil, func(*sqltypes.Result) error { return nil })
				}
				require.NoError(b, err)
			}
		}
	}
	voter := newVoter()
	run := connect(voter)
	run("CREATE DATABASE db", "CREATE TABLE db.t (id INT PRIMARY KEY, k INT, v INT, note VARCHAR(40), KEY (k))",
		"CREATE TABLE db.u (id INT PRIMARY KEY, v INT)", "INSERT INTO db.u VALUES (1, 0)",
		"INSERT INTO db.t VALUES "+joinIDs(rand.Perm(stored), ",", func(id int) string {
			return fmt.Sprintf("(%d, %[1]d, 0, '%[1]d Street')", id)
		}))
	update := func(ids ...int) string { return "UPDATE db.t SET v = v + 1" + amongIDs(ids) }

	for _, c := range []struct {
		name          string
		writers, rows int
		transaction   func(ids []int) []string
	}{
		{"one-row/autocommit", 32, 1, func(ids []int) []string { return []string{update(ids...)} }},
		{"one-row/begun", 32, 1, func(ids []int) []string { return []string{"BEGIN", update(ids...), "COMMIT"} }},
		{"one-row/locked", 32, 1, func(ids []int) []string {
			return []string{"BEGIN", "SELECT v FROM db.t" + amongIDs(ids) + " FOR UPDATE", update(ids...), "COMMIT"}
		}},
		{"one-row/locked-by-index", 32, 1, func(ids []int) []string {
			return []string{"BEGIN", fmt.Sprint("SELECT v FROM db.t WHERE k = ", ids[0], " FOR UPDATE"), update(ids...), "COMMIT"}
		}},
		{"changesets", 4, 1000, func(ids []int) []string { return []string{"BEGIN", update(ids...), "COMMIT"} }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var writers sync.WaitGroup
			var begun atomic.Int64
			for writer := range c.writers {
				run := connect(voter)
				writers.Go(func() {
					for ids := make([]int, c.rows); begun.Add(1) <= int64(b.N); run(c.transaction(ids)...) {
						for i := range ids {
							ids[i] = rand.IntN(stored/c.writers)*c.writers + writer
						}
					}
				})
			}
			writers.Wait()
		})
	}
	for name, rival := range map[string]func(...string){"here": connect(voter), "elsewhere": connect(newVoter())} {
		b.Run("after-10000-commits/"+name, func(b *testing.B) {
			var committing time.Duration
			for b.Loop() {
				run("BEGIN", update(0))
				for range 5000 {
					rival(update(1+rand.IntN(stored-1)), "UPDATE db.u SET v = v + 1 WHERE id = 1")
				}
				began := time.Now()
				run("COMMIT")
				committing += time.Since(began)
			}
			b.ReportMetric(float64(committing.Nanoseconds())/float64(b.N), "ns/op")
		})
	}
}
