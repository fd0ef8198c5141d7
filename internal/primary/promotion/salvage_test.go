package promotion

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

// newReplica also returns what moves its branch. Without chunks, that leaves a gap.
func newReplica(t *testing.T) (_ *store.Store, point func(chunk.Addr, []chunk.Chunk)) {
	st, err := store.Open(store.Options{Dir: "data", FS: disktest.Memory(), Format: chunktest.Format{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	return st, func(target chunk.Addr, chunks []chunk.Chunk) {
		view := st.View()
		defer view.Release()
		state, err := view.Ref(reflog.Ref{Database: "db", Name: "refs/heads/main"})
		require.NoError(t, err)
		update := reflog.Update{Name: "refs/heads/main", Expect: state, Target: target}
		proposal := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{update}}
		entry, err := reflog.Next(view.Head(), view, proposal, time.Now())
		require.NoError(t, err)
		batch := store.Batch{Record: store.Record{Entry: entry}, Chunks: chunks, MayLack: chunks == nil}
		require.NoError(t, st.Apply(t.Context(), batch))
	}
}

// replicaWithShortLog has moved a branch three times. It has only the first target, and only the last entry.
func replicaWithShortLog(t *testing.T) (_ *store.Store, first chunk.Addr) {
	st, point := newReplica(t)
	graph := chunktest.NewGraph(1)
	whole := graph.Tree(chunktest.Shape{LeafSize: 100})
	point(whole.Root, whole.Chunks)
	point(graph.Edit(whole.Root).Root, nil)
	point(graph.Amend(whole.Root).Root, nil)
	st.AskForRoom()
	_, err := st.Collect(t.Context(), store.CollectOptions{Floor: 2, Full: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, st.Oldest())
	return st, whole.Root
}

func TestABranchGoesBackAlthoughAFullDiskHasPrunedItsMoves(t *testing.T) {
	st, first := replicaWithShortLog(t)
	_, lost, err := (&salvage{store: st, format: chunktest.Format{}}).loss()
	require.NoError(t, err)
	require.Len(t, lost, 1)
	require.Equal(t, first, lost[0].BackTo)
}

// onFullDisk gives a promotion no room for any chunk, and notes the commits that it does without.
func onFullDisk(st *store.Store, spared *[]chunk.Addr) Options {
	return Options{
		Store: st, Format: chunktest.Format{}, OnRelays: Stretch{Last: 1},
		Fetch: func(_ context.Context, roots []chunk.Addr, _ []chunk.Chunk) error {
			if slices.ContainsFunc(roots, (&salvage{store: st}).lacks) {
				return syscall.ENOSPC
			}
			return nil
		},
		FetchOld: func(_ context.Context, roots []chunk.Addr, _ []chunk.Chunk) error {
			*spared = append(*spared, roots...)
			return nil
		},
	}
}

func TestAPromotionNeedsRoomOnlyForWhatItsRefsReach(t *testing.T) {
	st, point := newReplica(t)
	graph := chunktest.NewGraph(1)
	live, passing := graph.Tree(chunktest.Shape{LeafSize: 100}), graph.Tree(chunktest.Shape{LeafSize: 100})
	var spared []chunk.Addr
	opts := onFullDisk(st, &spared)
	point(live.Root, live.Chunks)
	point(passing.Root, nil)
	require.ErrorIs(t, gather(t.Context(), opts, machine.Tail{}, omissions{}), syscall.ENOSPC)

	point(live.Root, nil)
	require.NoError(t, gather(t.Context(), opts, machine.Tail{}, omissions{}))
	gone, err := collectedCommits(t.Context(), opts, omissions{})
	require.NoError(t, err)
	require.Equal(t, []chunk.Addr{passing.Root}, gone)
	require.Equal(t, []chunk.Addr{passing.Root, passing.Root}, spared, "both ask for it, in case it fits")
}

func TestAPromotionFetchesOldCommitsInFewRoundTripsAndEndsInTime(t *testing.T) {
	const commits, oneFetch = 700, 400 * time.Millisecond
	for name, isLost := range map[string]func(int) bool{
		"a survivor has all": func(int) bool { return false }, "one is lost": func(i int) bool { return i == 300 },
		"all are lost": func(int) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				st, point := newReplica(t)
				graph, survivors := chunktest.NewGraph(1), map[chunk.Addr][]chunk.Chunk{}
				live := graph.Tree(chunktest.Shape{LeafSize: 100})
				point(live.Root, live.Chunks)
				for i := range commits {
					passing := graph.Tree(chunktest.Shape{LeafSize: 100})
					if point(passing.Root, nil); !isLost(i) {
						survivors[passing.Root] = passing.Chunks
					}
					point(live.Root, nil)
				}
				fetch := func(ctx context.Context, roots []chunk.Addr, _ []chunk.Chunk) error {
					time.Sleep(oneFetch)
					var all []chunk.Chunk
					for _, root := range roots {
						if all = append(all, survivors[root]...); survivors[root] == nil {
							return nil
						}
					}
					return st.Apply(ctx, store.Batch{Chunks: all})
				}
				s, began := &salvage{store: st, format: chunktest.Format{}, omitted: omissions{}}, time.Now()
				require.NoError(t, s.fill(t.Context(), fetch, fetch))
				require.LessOrEqual(t, time.Since(began), bridgePatience+2*oneFetch)
				for root := range survivors {
					require.False(t, s.lacks(root))
				}
				require.Equal(t, len(survivors) == 0, len(s.omitted) > 0)
			})
		})
	}
}
