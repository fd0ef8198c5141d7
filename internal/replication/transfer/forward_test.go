package transfer

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// missedRecords are edits, deletes and forced moves of a few branches, with their bundles.
func missedRecords(t *testing.T, seed uint64, count int) (records []store.Record) {
	graph, dice, heads := chunktest.NewGraph(seed), rand.New(rand.NewPCG(seed, 0)), map[reflog.Ref]chunk.Addr{}
	for i := range count {
		ref := reflog.Ref{Database: "db", Name: fmt.Sprint("b", dice.IntN(4))}
		change, commit := reflog.Change{Ref: ref, Kind: reflog.Move, Old: heads[ref]}, chunktest.Commit{}
		switch roll := dice.IntN(10); {
		case change.Old.IsZero():
			change.Kind, commit = reflog.Create, graph.Tree(chunktest.Shape{Depth: 1, Fanout: 3, LeafSize: 100})
		case roll == 0:
			change.Kind = reflog.Delete
		case roll == 1:
			change.Kind, commit = reflog.Force, graph.Amend(change.Old)
		default:
			commit = graph.Edit(change.Old)
		}
		change.New, heads[ref] = commit.Root, commit.Root
		updates := []reflog.Update{{Name: ref.Name, Expect: change.Before(), Target: change.New}}
		packed, _, err := bundletest.Commit(graph, updates, commit.Chunks).Pack(t.Context())
		require.NoError(t, err)
		entry := &reflog.Entry{Mark: reflog.Mark{Position: reflog.Position(i + 1)}, Changes: []reflog.Change{change}}
		records = append(records, store.Record{Entry: entry, Bundle: packed})
	}
	return records
}

func TestPullsBesideTheReplayStoreAllAndLeaveNothingQueued(t *testing.T) {
	for seed := range uint64(3) {
		onARelay(t, func(t *testing.T, x *Exchange) {
			records := missedRecords(t, seed, 200)
			var others sync.WaitGroup
			var targets []chunk.Addr
			for i, record := range records {
				x.Defer(record, nil, false)
				for _, target := range record.Entry.Targets() {
					targets = append(targets, target)
					others.Go(func() { x.awaitPull(t.Context(), target) })
				}
				others.Go(func() { x.Supersede(record.Entry.Changes[0].Ref) })
				if i%50 == 49 {
					require.NoError(t, x.Replay(t.Context(), record.Entry.Position))
				}
			}
			others.Wait()
			synctest.Wait()
			require.Empty(t, x.lacking(targets))
			require.Empty(t, x.backlog.queues.byRef)
			require.Empty(t, x.backlog.queues.byTarget)
			require.Zero(t, x.backlog.bytes)
		})
	}
}

// A node whose progress stands still for five seconds says that it gets none of its data.
func TestAReplayIsProgressOnlyIfItStoresCommits(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		record := missedRecords(t, 1, 1)[0]
		x.Defer(store.Record{Entry: record.Entry, Bundle: record.Bundle[:len(record.Bundle)/2]}, nil, false)
		require.NoError(t, x.Replay(t.Context(), 1))
		require.Zero(t, x.Copied())
		x.Defer(record, nil, false)
		require.NoError(t, x.Replay(t.Context(), 1))
		require.Positive(t, x.Copied())
	})
}
