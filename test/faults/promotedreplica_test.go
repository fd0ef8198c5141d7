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

func openWithReplicaToPromote(t *testing.T) *rig {
	return open(t, shape(config.Overrides{"min_history": "1h"}, voters("p1"), relay("keeper", "p1"), replica("heir", "keeper")))
}

func TestAPromotedReplicaCopiesOnlyTheLatestHistoryThatItHasRoomFor(t *testing.T) {
	r := openWithReplicaToPromote(t)
	primary, keeper, heir := r.Node("p1"), r.Node("keeper"), r.Node("heir")
	r.shrinkDisk(heir, 100)
	b := &blobs{atlas: r.atlas(primary)}
	b.exec("CREATE TABLE blobs (id INT PRIMARY KEY, v VARBINARY(1000))")
	b.exec("CALL dolt_tag('empty')")
	var filled, emptied checker.Position
	for range 18 {
		for range 10 {
			filled = b.commit()
		}
		emptied = b.exec("CALL dolt_reset('--hard', 'empty')")
		r.awaitStatus(heir, "is whole", func(s status.Node) bool { return checker.Position(s.Whole) >= emptied })
		r.collect(heir)
	}
	r.awaitSound(emptied, keeper)
	primary.Kill()
	r.promote(heir)
	require.NoError(t, keeper.Follow(heir.Name))
	r.awaitFinding(heir, status.Resynced, "kept for new writes")

	b.atlas = r.awaitWritable(heir, "after")
	output, err := r.relaychain("undo", "--node", heir.HTTP, "atlas/main", "--to", fmt.Sprint(filled), "--yes")
	require.NoError(t, err, output)
	for range 10 {
		b.commit()
	}
}

func TestARelayThatWasFetchingADeletedImportBecomesWholeAfterAReplicasPromotion(t *testing.T) {
	r := openWithReplicaToPromote(t)
	primary, keeper, heir := r.Node("p1"), r.Node("keeper"), r.Node("heir")
	a, imported := r.atlas(primary), places{"import", 1, 40_000}
	heal := r.spoil(primary.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: 200 << 10}))
	a.load(imported)
	dropped := a.drop(imported)
	r.awaitStatus(heir, "is whole", func(s status.Node) bool { return checker.Position(s.Whole) >= dropped })
	primary.Kill()
	heal()
	require.Less(t, checker.Position(r.status(keeper).Whole), dropped)
	r.promote(heir)
	require.NoError(t, keeper.Follow(heir.Name))
	r.awaitSound(dropped+1, keeper, heir)
}

func TestAnArchiveHoldsTheFloorUntilItHasWhatAPromotedReplicaGaveUp(t *testing.T) {
	slow := relay("archive", "keeper")
	slow.Settings = config.Overrides{"history": "forever"}
	r := open(t, shape(config.Overrides{"min_history": "0s", "hold": "1h"},
		voters("p1"), relay("keeper", "p1"), slow, replica("heir", "keeper")))
	primary, keeper, archive, heir := r.Node("p1"), r.Node("keeper"), r.Node("archive"), r.Node("heir")
	a := r.atlas(primary)
	r.awaitSound(a.exec("CALL dolt_tag('before')"), archive)
	require.NoError(t, archive.Stop())
	var imports []places
	var dropped checker.Position
	for _, imported := range []places{{"a", 1, 4000}, {"b", 2, 4000}, {"c", 3, 4000}} {
		a.load(imported)
		imports = append(imports, places{a.head(imported), imported.seed, imported.rows})
		dropped = a.drop(imported)
	}
	r.awaitSound(dropped, keeper, heir)
	r.collect(heir)
	primary.Kill()
	r.promote(heir)
	require.NoError(t, errors.Join(keeper.Stop(), keeper.Follow(heir.Name), keeper.Start())) // it loses its shipments
	r.awaitRows(imports[0], heir)
	heal := r.spoil(archive.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: 400 << 10}))
	require.NoError(t, archive.Start())
	r.awaitStatus(archive, "has the new epoch", func(s status.Node) bool { return s.Epoch > 0 })
	require.NoError(t, errors.Join(archive.Stop(), archive.Start())) // which ends a fill that began before

	r.awaitStatus(heir, "has pruned", func(s status.Node) bool { return checker.Position(s.Oldest) >= dropped })
	r.collect(heir, keeper)
	heal()
	for _, imported := range imports {
		require.NoError(t, imported.scan(r.ctx, r.sql(archive, "")))
	}
}
