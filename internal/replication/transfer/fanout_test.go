package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestALongerShipmentGetsANarrowerTree(t *testing.T) {
	width := func(size int64, replicas int, roundTrip time.Duration) int {
		if f := newFanOut(size, replicas, replicas, roundTrip); f != nil {
			return f.width
		}
		return replicas
	}
	require.Equal(t, 40, width(15e3, 40, 2*time.Millisecond))
	require.Equal(t, 6, width(50e3, 40, 2*time.Millisecond))
	require.Equal(t, 2, width(1e6, 40, 2*time.Millisecond))
	require.Equal(t, 1, width(100e6, 40, 2*time.Millisecond))
	require.Equal(t, 40, width(300e3, 40, 80*time.Millisecond), "the hops would take longer")
	require.Nil(t, newFanOut(100e6, 1, 1, 0))
	for size, last := int64(1000), 40; size < 1e10; size += size / 4 {
		require.LessOrEqual(t, width(size, 40, time.Millisecond), last)
		last = width(size, 40, time.Millisecond)
	}
}

func TestAShipmentEntersEachHostOnce(t *testing.T) {
	const hosts, replicas = 7, 40
	for _, width := range widths {
		f := &fanOut{width: width}
		seated, entries, takers := map[string][]string{}, map[string]int{}, map[string]int{}
		for i := range replicas {
			address := fmt.Sprintf("host-%d:%d", i%hosts, i)
			sources, source := f.seat(address), "upstream:1"
			for _, s := range sources {
				require.Contains(t, seated, s, "there is no cycle")
			}
			seated[address] = sources
			if len(sources) > 0 {
				source = sources[0]
			}
			if hostOf(source) != hostOf(address) {
				entries[hostOf(address)]++
				takers[hostOf(source)]++
			}
		}
		require.Len(t, entries, hosts)
		for address, sources := range seated {
			require.Equal(t, sources, f.seat(address), "a replica keeps its place")
			require.Equal(t, 1, entries[hostOf(address)])
			require.LessOrEqual(t, max(takers[hostOf(address)], takers["upstream"]), width)
		}
	}
}

// push returns the copies of a short shipment that left the upstream, once all replicas have it unasked.
func (f *family) push(id uint64) (copies float64) {
	commit := f.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 10, LeafSize: 2000})
	before := f.uplink.Bytes(faultnet.Down)
	origin := f.upstream.Ship(bundle.Notice{Reference: bundle.Reference{ID: id}, Size: 200e3})
	defer origin.Release()
	updates := []reflog.Update{{Name: "b", Target: commit.Root}}
	require.NoError(f, origin.Pack(f.Context(), bundletest.Commit(f.graph, updates, commit.Chunks)))
	size := origin.spool.extent().size
	for _, r := range f.replicas {
		require.Eventually(f, func() bool {
			s := r.depot.find(id)
			return s != nil && parallel.IsClosed(s.spool.ended) && s.spool.extent().size == size
		}, time.Minute, time.Millisecond)
	}
	return float64(f.uplink.Bytes(faultnet.Down)-before) / float64(size)
}

func TestSiblingsShareShortShipmentsAndLeaveNoDeliveryOpen(t *testing.T) {
	f := newFamily(t)
	f.complete()
	f.push(1 << 63) // they connect meanwhile
	require.Less(t, f.push(1<<63+1), familySize/2.0)
	f.replicas[0].door.Set(faultnet.Conditions{Blackhole: true})
	f.push(1<<63 + 2)
	require.Eventually(t, func() bool {
		f.upstream.depot.mu.Lock()
		defer f.upstream.depot.mu.Unlock()
		for _, sh := range f.upstream.depot.watchers {
			if sh.owed.Load() > 0 {
				return false
			}
		}
		return true
	}, time.Minute, time.Millisecond)
}
