package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/refs"
)

// BenchmarkCreateBranches makes the entry for new branches beside 30,000 live ones, and perhaps 10,000 deleted ones.
func BenchmarkCreateBranches(b *testing.B) {
	for _, size := range []struct{ created, deleted int }{{1, 0}, {1, 10_000}, {1000, 10_000}} {
		b.Run(fmt.Sprintf("%d after %d deletes", size.created, size.deleted), func(b *testing.B) {
			set, target := refs.NewSet(), chunk.Addr{1}
			apply := func(kind reflog.Kind, name string, count int) {
				for i := range count {
					ref := reflog.Ref{Database: "atlas", Name: fmt.Sprint(reflog.BranchPrefix, name, i)}
					set.Apply(reflog.Change{Ref: ref, Incarnation: 1, Kind: kind, New: target})
				}
			}
			apply(reflog.Create, "edit/", 30_000)
			apply(reflog.Delete, "bots/", size.deleted)
			guard := reflog.Guard{Name: "refs/heads/edit/0", Incarnation: 1}
			p := &reflog.Proposal{Database: "atlas", Guards: []reflog.Guard{guard}}
			family := map[bool]string{true: "bots/", false: "edit/"}[size.deleted > 0]
			for i := range size.created {
				name := fmt.Sprint(reflog.BranchPrefix, family, i, "-new")
				p.Updates = append(p.Updates, reflog.Update{Name: name, Target: target})
			}
			for b.Loop() {
				_, err := reflog.Next(reflog.Head{}, set, p, time.Time{})
				require.NoError(b, err)
			}
		})
	}
}
