package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestDeleteAndRecreateBehindALaggingRelay(t *testing.T) {
	lag := sized(3*time.Second, 90*time.Second)
	// The lagging side must be allowed to answer, or it could show nothing wrong.
	r := start(t, shape(config.Overrides{"max_staleness": "1h"}, voters("p1"),
		relay("prompt", "p1"), relay("slow", "p1"),
		replica("behind", "slow"), replica("slow-first", "slow", "prompt"), replica("prompt-first", "prompt", "slow")))
	hearBoth := []string{"slow-first", "prompt-first"}
	first := map[string]string{"unrelated": r.branch("p1", "unrelated"), "same": r.branch("p1", "same")}
	second := map[string]string{"unrelated": r.branch("p1", "stranger"), "same": first["same"]}
	r.reach(r.run.Confirmed(), r.Nodes()...)
	for name := range first {
		r.pester(name, "behind", "slow-first", "prompt-first")
	}

	r.isolate("slow", "p1")
	born := map[string]checker.Position{}
	for name := range first {
		r.write("p1", checker.Write{Op: checker.Commit, Branch: name}) // the old pointer's last move
		r.write("p1", checker.Write{Op: checker.Delete, Branch: name})
		born[name] = r.write("p1", checker.Write{Op: checker.Create, Branch: name, Target: second[name]})
	}
	for name := range first {
		for _, node := range hearBoth {
			require.Equal(t, second[name], r.read(node, name, born[name]).Hash)
		}
		old := r.read("behind", name, 0)
		require.Equal(t, first[name], old.Hash)
		require.Less(t, old.Position, born[name]-1, "the relay does not lag")
	}

	// Left with the lagging relay alone, they must wait for it rather than follow it back.
	r.note("slow", "lag")
	r.link("slow", "p1").SetOneWay(faultnet.Down, faultnet.Conditions{Delay: lag})
	r.link("slow", "p1").SetOneWay(faultnet.Up, faultnet.Conditions{})
	time.Sleep(lag / 2)
	for _, node := range hearBoth {
		r.link(node, "prompt").Cut()
	}
	time.Sleep(lag)
	r.link("slow", "p1").Heal()
	t.Log("the lagging side caught up in", r.reach(r.advance(1), r.Nodes()...))
	for name := range first {
		require.Equal(t, second[name], r.read("behind", name, born[name]).Hash)
	}
	r.awaitPruned(born["same"], r.Node("p1"), r.Node("slow"))
	r.finish()
}
