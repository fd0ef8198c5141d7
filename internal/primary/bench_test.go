package primary

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// benchRig is on the real disk. An edit of tableShape makes four chunks, with about 7 kB and 130 children.
func benchRig(b *testing.B, voters int) *rig {
	r := &rig{TB: b, network: faultnet.Loopback{}, realDisk: true}
	r.found(voters)
	return r
}

var tableShape = chunktest.Shape{Depth: 2, Fanout: 64, LeafSize: 4096}

func reportLatency(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "ops/s")
}

func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct {
		voters, writers int
		via             string
	}{
		{1, 1, "leader"}, {3, 1, "leader"}, {3, 1, "follower"}, {5, 1, "leader"}, {3, 16, "leader"}, {3, 64, "leader"},
		{3, 64, "follower"},
	} {
		b.Run(fmt.Sprintf("voters=%d/writers=%d/via=%s", c.voters, c.writers, c.via), func(b *testing.B) {
			r := benchRig(b, c.voters)
			n, others := r.roles()
			if c.via == "follower" {
				n = others[0]
			}
			main := n.create("main", tableShape)
			latencies := make([][]time.Duration, c.writers)
			var writers sync.WaitGroup
			start := make(chan struct{})
			for i := range c.writers {
				own := &branch{name: fmt.Sprint(i)}
				commits := []chunktest.Commit{r.graph.Edit(main.state.Target)}
				for range b.N / c.writers {
					commits = append(commits, r.graph.Edit(commits[len(commits)-1].Root))
				}
				writers.Go(func() {
					<-start
					for _, commit := range commits {
						began := time.Now()
						assert.NoError(b, n.set(own, commit))
						latencies[i] = append(latencies[i], time.Since(began))
					}
				})
			}
			b.ResetTimer()
			close(start)
			writers.Wait()
			reportLatency(b, slices.Concat(latencies...))
		})
	}
}

func BenchmarkRead(b *testing.B) {
	leader, others := benchRig(b, 3).roles()
	for via, n := range map[string]*node{"leader": leader, "follower": others[0]} {
		b.Run("via="+via, func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				began := time.Now()
				view, err := n.Read(b.Context(), repo.Need{})
				if err != nil {
					b.Fatal(err)
				}
				view.Release()
				latencies = append(latencies, time.Since(began))
			}
			reportLatency(b, latencies)
		})
	}
}
