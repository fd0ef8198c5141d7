package faults

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// withAnAbsentKeeper has promoted a replica that had collected a deleted import. Only the relay "keeper" has that, and is
// down. The archive and its relay missed it, and have asked the new primary in vain.
func withAnAbsentKeeper(t *testing.T, minHistory config.Value, rows int) (r *rig, imported places, dropped checker.Position) {
	keepsAll := relay("archive", "hub")
	keepsAll.Settings = config.Overrides{"history": "forever"}
	r = open(t, shape(config.Overrides{"min_history": minHistory, "hold": "1h"},
		voters("p1"), relay("keeper", "p1"), relay("hub", "p1"), keepsAll, replica("heir", "keeper")))
	keeper, hub, archive, heir := r.Node("keeper"), r.Node("hub"), r.Node("archive"), r.Node("heir")
	a, loaded := r.atlas(r.Node("p1")), places{"a", 1, rows}
	r.awaitSound(a.exec("CALL dolt_tag('before')"), archive)
	require.NoError(t, errors.Join(archive.Stop(), hub.Stop()))
	a.load(loaded)
	imported = places{a.head(loaded), loaded.seed, rows}
	dropped = a.drop(loaded)
	r.awaitSound(dropped, keeper, heir)
	r.collect(heir)
	r.Node("p1").Kill()
	r.promote(heir)
	require.NoError(t, errors.Join(keeper.Stop(), keeper.Follow(heir.Name), hub.Follow(heir.Name), hub.Start(), archive.Start()))
	r.awaitStatus(archive, "has the new epoch", func(s status.Node) bool { return s.Epoch > 0 })
	time.Sleep(12 * time.Second) // the primary expects the keeper for ten
	return r, imported, dropped
}

func TestAnArchiveThatWasCutOffAsksAgainForWhatAPromotionGaveUp(t *testing.T) {
	r, imported, _ := withAnAbsentKeeper(t, "1h", 20_000)
	hasImport := func(s status.Node) bool { return s.DiskBytes > 2<<20 }
	heal := r.spoil("archive", nil, Harm{Cut: true})
	require.NoError(t, r.Node("keeper").Start())
	r.awaitRows(imported, r.Node("heir"))
	r.awaitStatus(r.Node("hub"), "has the import", hasImport)
	time.Sleep(time.Second) // until it has stopped saying that it asks
	heal()
	r.awaitStatus(r.Node("archive"), "has the import", hasImport)
}

func TestAnArchiveSaysThatWhatAPromotionGaveUpDoesNotFit(t *testing.T) {
	r, _, _ := withAnAbsentKeeper(t, "1h", 120_000)
	r.shrinkDisk(r.Node("archive"), 20)
	require.NoError(t, r.Node("keeper").Start())
	r.awaitFinding(r.Node("archive"), status.Disk, "from before the promotion")
}

func TestAnArchiveGetsWhatALateRelayBringsBeforeTheFloorPasses(t *testing.T) {
	r, imported, dropped := withAnAbsentKeeper(t, "0s", 20_000)
	archive := r.Node("archive")
	assert.NotEmpty(t, r.status(archive).Archive.Skipped, "its status hides what it lacks")
	heal := r.spoil("archive", nil, Harm{Cut: true})
	require.NoError(t, r.Node("keeper").Start())
	r.awaitStatus(r.Node("keeper"), "has the new epoch", func(s status.Node) bool { return s.Epoch > 0 })
	r.awaitCluster(r.Node("heir"), "keeps the import for the archive", func(c *status.Cluster) bool {
		return c.FloorHeldBy == archive.Name && checker.Position(c.Floor) < dropped
	})
	for range 50 {
		require.Less(t, checker.Position(r.status(r.Node("heir")).Floor), dropped, "the archive lacks the import")
		time.Sleep(100 * time.Millisecond)
	}
	heal()
	r.awaitPruned(dropped, r.Node("heir"))
	r.awaitStatus(archive, "lacks nothing", func(s status.Node) bool { return s.DiskBytes > 2<<20 && len(s.Archive.Skipped) == 0 })
	r.awaitRows(imported, archive)
}

func TestAnArchiveAsksTheRelaysForWhatAPromotedReplicaHasNoRoomFor(t *testing.T) {
	r, imported, dropped := withAnAbsentKeeper(t, "0s", 120_000)
	heir, archive := r.Node("heir"), r.Node("archive")
	r.shrinkDisk(heir, 48)
	keeper := r.Node("keeper")
	require.NoError(t, errors.Join(archive.Stop(), keeper.Start()))
	r.awaitFinding(heir, status.Resynced, "leaves some history")
	require.NoError(t, errors.Join(keeper.Stop(), archive.Start()))
	r.awaitFinding(archive, status.Incomplete, "discover = true")
	require.NoError(t, errors.Join(archive.Stop(), archive.Set(config.Overrides{"discover": "true"}), archive.Start(), keeper.Start()))
	r.awaitStatus(archive, "has the import", func(s status.Node) bool { return s.DiskBytes > 20<<20 && len(s.Archive.Skipped) == 0 })
	r.awaitPruned(dropped, heir)
	r.awaitRows(imported, archive)
}

func TestAnArchiveThatMayNotDialTheRelaysGetsTheirHistoryThroughThePrimary(t *testing.T) {
	for name, isWalledIn := range map[string]bool{"discover is off": false, "a firewall is in the way": true} {
		t.Run(name, func(t *testing.T) {
			r, imported, dropped := withAnAbsentKeeper(t, "0s", 120_000)
			heir, archive := r.Node("heir"), r.Node("archive")
			if isWalledIn {
				toHub := r.link(archive.Name, "hub")
				wall, err := faultnet.ListenGateway(func(target string) *faultnet.Proxy {
					return map[string]*faultnet.Proxy{toHub.Addr(): toHub}[target]
				})
				require.NoError(t, err)
				archive.Env = append(archive.Env, peer.ProxyVariable+"="+wall.Addr())
				require.NoError(t, errors.Join(archive.Stop(), archive.Set(config.Overrides{"discover": "true"}), archive.Start()))
			}
			r.shrinkDisk(heir, 48)
			require.NoError(t, r.Node("keeper").Start())
			r.awaitStatus(archive, "has the import", func(s status.Node) bool { return s.DiskBytes > 20<<20 && len(s.Archive.Skipped) == 0 })
			r.awaitPruned(dropped, heir)
			r.awaitRows(imported, archive)
		})
	}
}
