package dolt_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/node/config"
)

// The source makes the same roots both times. Only the last replica knows that the second return may have come from it.
func TestATrackedBranchReturnsOnlyIfNoNodeHasGivenItOut(t *testing.T) {
	const topic = "refs/heads/topic"
	source, f := dolttest.NewFake(t), &followed{t: t, arrivals: make(map[string][]arrival)}
	source.Set(map[string]chunk.Addr{topic: source.Main, "refs/remotes/cluster/topic": source.Main})
	f.startCluster(source.Host)
	renew := func() {
		source.Set(map[string]chunk.Addr{topic: {}})
		source.Set(map[string]chunk.Addr{topic: source.Main})
	}
	renew()
	require.Eventually(t, func() bool { return len(f.arrived(topic)) == 3 }, time.Minute, time.Millisecond)

	client := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	mirror(t, client, "http://"+f.cluster.Node("replica-4").HTTP+"/atlas", "atlas")
	renew()
	f.awaitLoud("lately fetched from replica-4", `relaychain_mirror_paused{database="atlas"} 1`)
	require.Eventually(t, func() bool { return len(f.arrived(topic)) == 4 }, time.Minute, time.Millisecond)
	require.Equal(t, "delete", f.arrived(topic)[3].Kind)
}
