package store

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// outgrown returns a follower whose disk the branch "work" has filled, and which lacks that branch's latest commit.
func outgrown(t *testing.T, isRelay bool) (f *fixture, present chunk.Addr) {
	opts := testOptions(disktest.Small(vfs.NewMem(), 1<<20))
	opts.KeepHistory = isRelay
	f = newFixture(t, opts, roomyLimits())
	f.origin.mayLack = true
	f.stageTree("main", smallTree)
	present = f.stageTree("work", chunktest.Shape{Depth: 1, Fanout: 340, LeafSize: 4000})
	for f.spareBytesAtLeast(0) {
		present = f.push("work", f.origin.Edit(present))
		require.NoError(t, f.Sync(t.Context()))
	}
	f.AskForRoom()
	f.showLacking("work", f.origin.Edit(present).Root, 0)
	return f, present
}

// showLacking applies an entry without its chunks.
func (f *fixture) showLacking(name string, target chunk.Addr, bundleBytes int) {
	record := f.origin.set(f.t, branch(name), target)
	record.Bundle = make([]byte, bundleBytes)
	require.NoError(f.t, f.Apply(f.t.Context(), Batch{Record: record, MayLack: true}))
}

// fillGap does what a follower does about a gap.
func (f *fixture) fillGap(floor reflog.Position) {
	gap, err := f.Gap(floor)
	require.NoError(f.t, err)
	stage := stageOf(f.t, f.Store, f.origin.closure(f.t, gap.Targets...))
	defer stage.Close()
	lease, err := stage.Admit(f.t.Context(), gap.Targets)
	require.NoError(f.t, err)
	defer lease.Release()
	require.NoError(f.t, f.CloseGap(gap))
}

func (f *fixture) requireADeleteToMendIt() {
	f.drop("work")
	f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	require.True(f.t, f.spareBytesAtLeast(512<<10))
	f.fillGap(f.Head().Position)
	require.False(f.t, f.HasGap())
	f.requireSound()
}

// churn creates and deletes a branch, if the store takes another entry.
func (f *fixture) churn(name string) error {
	if err := f.ClaimEntry(f.t.Context(), f.origin.records[0]); err != nil {
		return err
	}
	f.push(name, chunktest.Commit{Root: f.origin.refs[branch("main")].Target})
	f.drop(name)
	return nil
}

func TestAFullRelayKeepsTheRoomToPrune(t *testing.T) {
	f, present := outgrown(t, true)
	for range 3 {
		var err error
		for i := 0; err == nil && i < 2000; i++ {
			err = f.churn(fmt.Sprint("bots/", i))
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorIs(t, f.Stats().Failure, syscall.ENOSPC)
		f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
		require.NoError(t, f.churn("next"))
		require.NoError(t, f.Stats().Failure)
	}
	require.True(t, f.has(present), "the commit that it lacks builds on this one")
	f.requireADeleteToMendIt()
}

func TestBundlesDoNotTakeTheReserveOfAFullRelay(t *testing.T) {
	f, _ := outgrown(t, true)
	for range 30 {
		f.showLacking("work", f.origin.Edit(f.origin.refs[branch("work")].Target).Root, 20<<10)
		require.NoError(t, f.Sync(t.Context()))
	}
	f.requireADeleteToMendIt()
}

func TestAFullReplicaPrunesTombstonesWhereverTheFloorIs(t *testing.T) {
	for seed := range uint64(4) {
		f, present := outgrown(t, false)
		random := rand.New(rand.NewPCG(seed, 0))
		for i := range 800 {
			require.NoError(t, f.churn(fmt.Sprint("bots/", i)))
			if i%10 == 0 || random.IntN(20) == 0 {
				require.NoError(t, f.Sync(t.Context()))
				floor := f.Head().Position * reflog.Position(seed%2)
				f.mustCollect(CollectOptions{Floor: floor, Full: random.IntN(8) == 0})
			}
			if random.IntN(200) == 0 {
				f.reopen()
			}
		}
		require.True(t, f.has(present), "the commit that it lacks builds on this one")
		f.requireADeleteToMendIt()
	}
}

func TestAFullReplicaFreesWhatABranchHadBeforeItWasReplaced(t *testing.T) {
	f, present := outgrown(t, false)
	f.drop("work")
	f.showLacking("work", f.origin.Tree(table).Root, 0)
	f.mustCollect(CollectOptions{Full: true})
	require.False(t, f.has(present))
	f.fillGap(0)
	f.requireSound()
}

func TestAFullReplicaKeepsABranchThatWasAmended(t *testing.T) {
	f, present := outgrown(t, false)
	f.showLacking("work", f.origin.Amend(present).Root, 0)
	for _, floor := range []reflog.Position{0, f.Head().Position} {
		f.mustCollect(CollectOptions{Floor: floor, Full: true})
		require.True(t, f.has(present))
	}
}
