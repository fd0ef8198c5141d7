package primary

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/expire"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// sweep runs a sweeper until the node stops.
func (n *node) sweep(dir string) {
	ctx, cancel := context.WithCancel(n.rig.Context())
	sweeper := expire.NewSweeper(expire.Options{
		Node: n.Group, Ages: n.Ages, Mirrors: n.Mirrors, File: filepath.Join(dir, n.voter.Name), Logger: n.logger(),
	})
	var running sync.WaitGroup
	running.Go(func() { sweeper.Run(ctx) })
	stopRest := n.stopRun
	n.stopRun = func() { cancel(); running.Wait(); stopRest() }
}

func (n *node) expireBots(idle time.Duration, filler *branch) {
	view := n.store.View()
	defer view.Release()
	policy, err := new(access.Policies).At(view)
	require.NoError(n.rig, err)
	p, err := policy.Propose(access.Edit{Action: access.Expire, Pattern: database + "/bots/*", Idle: idle}, filler.state.Target)
	require.NoError(n.rig, err)
	_, err = n.Submit(n.rig.Context(), p, nil)
	require.NoError(n.rig, err)
}

func TestBranchesExpireOnTimeWhateverTheClocksSayAndWhoeverLeads(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const idle, year = 4 * time.Minute, 365 * 24 * time.Hour
		r := newRig(t, 3, nil)
		first, _ := r.roles()
		setClocks := func(skew time.Duration) {
			for _, n := range r.nodes {
				n.skew.Store(int64(skew))
			}
		}
		isGone := func(b *branch) {
			view := first.store.View()
			defer view.Release()
			state, err := view.Ref(reflog.Ref{Database: database, Name: b.name})
			require.NoError(t, err)
			require.False(t, state.Exists(), b.name)
		}
		setClocks(-year)
		main, old := first.create("refs/heads/main", small), first.create("refs/heads/bots/old", small)
		written, began := first.create("refs/heads/bots/written", small), time.Now()
		time.Sleep(idle / 4)

		setClocks(year)
		first.expireBots(idle, main)
		for _, n := range r.nodes {
			n.sweep(dir)
		}
		time.Sleep(idle / 4)

		first.stop()
		second, _ := r.roles()
		second.edit(written, 1)
		moved := time.Now()
		first.start()
		first.sweep(dir)
		time.Sleep(time.Until(began.Add(idle - time.Second)))
		r.agree(main, old, written)
		time.Sleep(time.Minute)
		isGone(old)
		r.agree(main, written)

		second.stop()
		time.Sleep(time.Until(moved.Add(idle - time.Second)))
		r.agree(main, written)
		time.Sleep(time.Minute)
		isGone(written)
		r.agree(main)
	})
}

// BenchmarkCommitsBesideExpiry times one writer beside a million branches, before they have a rule, while they wait and
// while they are deleted. All three voters are in this process. Run it with -v -benchtime 1x.
func BenchmarkCommitsBesideExpiry(b *testing.B) {
	r := benchRig(b, 3)
	leader, _ := r.roles()
	main := leader.create("refs/heads/main", small)
	for batch := range 100 {
		p := &reflog.Proposal{Database: database}
		for i := range 10_000 {
			name := fmt.Sprintf("refs/heads/bots/%08x", uint32(batch*10_000+i)*2654435761)
			p.Updates = append(p.Updates, reflog.Update{Name: name, Target: main.state.Target})
		}
		_, err := leader.Submit(b.Context(), p, nil)
		require.NoError(b, err)
	}
	dir := b.TempDir()
	for _, n := range r.nodes {
		n.sweep(dir)
	}
	measure := func(phase string, goesOn func(time.Duration) bool) {
		var took []time.Duration
		began := time.Now()
		for ; goesOn(time.Since(began)); time.Sleep(5 * time.Millisecond) {
			sent := time.Now()
			leader.edit(main, 1)
			took = append(took, time.Since(sent))
		}
		slices.Sort(took)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.Logf("%s, %.0f s: median %s, p99 %s, worst %s; heap %d MB", phase, time.Since(began).Seconds(),
			took[len(took)/2], took[len(took)*99/100], took[len(took)-1], memory.HeapAlloc>>20)
	}
	briefly := func(passed time.Duration) bool { return passed < 20*time.Second }
	measure("no rule", briefly)
	leader.expireBots(24*time.Hour, main)
	measure("a new rule", briefly)
	measure("waiting", briefly)
	leader.expireBots(time.Second, main)
	measure("deleting", func(time.Duration) bool { return leader.store.Stats().Refs > 100 })
}
