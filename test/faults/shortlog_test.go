package faults

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAPromotedReplicaThatHadNotFilledInItsLogLeavesARelayItsHistory(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h", "discover": "false"},
		voters("p1"), relay("keeper", "p1"), replica("elder", "p1"), replica("heir", "p1")))
	primary, keeper, elder, heir := r.Node("p1"), r.Node("keeper"), r.Node("elder"), r.Node("heir")
	require.NoError(t, heir.Wipe())
	a := r.atlas(primary)
	for range 300 { // seconds of the narrow link
		a.exec("CALL dolt_branch('passing')")
		a.exec("CALL dolt_branch('-D', 'passing')")
	}
	moment := a.exec("CALL dolt_branch('survey')")
	r.awaitSound(a.exec("CALL dolt_branch('-D', 'survey')"), keeper)
	require.NoError(t, keeper.Stop())
	last := a.exec("CALL dolt_branch('later')")
	r.awaitSound(last, elder)
	require.NoError(t, elder.Stop())

	heal := r.spoil(heir.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: 16 << 10}))
	require.NoError(t, heir.Start())
	whole := r.awaitStatus(heir, "is whole", func(s status.Node) bool { return checker.Position(s.Whole) >= last })
	require.NotZero(t, whole.Oldest)
	require.NoError(t, heir.Stop())
	primary.Kill()
	heal()

	output, err := r.relaychain("promote", "--config", heir.Config, "--dir", string(r.Dir()), "--yes", "--all-named")
	require.Error(t, err, output)
	require.Contains(t, output, "has not filled in its log")
	require.NoError(t, elder.Start())
	r.status(elder)
	require.Contains(t, r.refusePromotion(heir, "--survivor", r.stopBehindSilentPeerPort(elder)), "has yet to copy the log")
	require.NoError(t, elder.Start())
	r.status(elder)
	r.promote(heir)
	require.NoError(t, errors.Join(keeper.Follow(heir.Name), keeper.Start()))
	r.awaitSound(last+1, keeper)
	r.collect(keeper)
	require.Zero(t, r.status(keeper).Oldest)
	output, err = r.relaychain("undo", "--node", heir.HTTP, "atlas/survey", "--to", fmt.Sprint(moment), "--yes")
	require.NoError(t, err, output)
}

func TestWaitingForWholeNodesIncludesTheCommitsThatARelayHasYetToReclaim(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h", "discover": "false", "max_staleness": "3s", "max_staleness_cap": "3s"},
		voters("p1"), relay("keeper", "p1"), relay("fresh", "p1"), replica("heir", "p1")))
	primary, keeper, fresh, heir := r.Node("p1"), r.Node("keeper"), r.Node("fresh"), r.Node("heir")
	a, draft := r.atlas(primary), places{"draft", 1, 20_000}
	a.load(draft)
	hash, last := a.head(draft), a.drop(draft)
	r.awaitSound(last, keeper, heir)
	r.collect(heir)
	require.NoError(t, fresh.Wipe())
	primary.Kill()
	r.promote(heir)
	require.NoError(t, errors.Join(keeper.Follow(heir.Name), fresh.Follow(heir.Name)))

	heal := r.spoil(fresh.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: 50 << 10}))
	require.NoError(t, fresh.Start())
	r.awaitSound(last+1, keeper, fresh)
	output, err := r.relaychain("wait", "--node", heir.HTTP, "--whole", "--timeout", "4s")
	require.Error(t, err, output)
	require.Contains(t, output, fresh.Name)

	require.NoError(t, fresh.Stop())
	output, _ = r.relaychain("promote", "--config", fresh.Config, "--dir", string(r.Dir()))
	require.Contains(t, output, "fresh lacks some of the history")
	heal()
	require.NoError(t, fresh.Start())
	output, err = r.relaychain("wait", "--node", heir.HTTP, "--whole")
	require.NoError(t, err, output)
	require.NoError(t, a.fetch(r.ctx, fresh, hash, false))
}
