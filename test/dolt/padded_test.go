package dolt_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// churn has each writer create its branch at one and the same commit, move it and delete it, some times over.
func (f *followed) churn(source *dolttest.Fake) {
	for range 3 {
		for _, kind := range []string{"create", "move", "delete", "create", "delete"} {
			for w := range writers {
				target := map[string]chunk.Addr{"create": source.Main}[kind]
				if kind == "move" {
					target = source.NewCommit(fmt.Sprint(w, len(f.edits[w])))
				}
				began := time.Now()
				source.Set(map[string]chunk.Addr{fmt.Sprint("refs/heads/w", w): target})
				f.edits[w] = append(f.edits[w], edit{kind, target.String(), began, time.Now()})
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// This needs no Dolt: a stand-in pads its journal, as Dolt does since 2.5.0.
func TestEveryChangeOfAPaddedJournalReachesTheLastReplicaOnce(t *testing.T) {
	source, f := dolttest.NewFake(t), &followed{t: t, arrivals: make(map[string][]arrival)}
	source.Pad()
	f.startCluster(source.Host)
	for _, fault := range []func(){func() {}, source.Restart, func() { f.link.Cut(); f.link.Heal() }, f.killLeader} {
		var writing sync.WaitGroup
		writing.Go(func() { f.churn(source) })
		time.Sleep(30 * time.Millisecond)
		fault()
		writing.Wait()
		f.check()
	}
	require.Zero(t, f.gapCount())
}
