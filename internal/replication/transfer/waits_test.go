package transfer

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

func TestARelayAnswersWhileItsOwnRequestForTheChunkIsOpenElsewhere(t *testing.T) {
	f := newFamily(t)
	leaf := chunktest.New([]byte("a leaf"))
	require.NoError(t, f.upstream.store.Apply(t.Context(), store.Batch{Chunks: []chunk.Chunk{leaf}}))
	relay, asker := f.exchange("relay", status.Relay, ""), f.exchange("asker", status.Relay, "")
	listener, door := f.listen()
	f.serve(relay, listener, relay.Serve)
	relay.SetSources([]string{f.uplink.Addr()})

	// The relay is asking the asker, whose answer waits for the one below.
	for _, forCopy := range []bool{false, true} {
		_, _, unregister := relay.flights.join(lane{source: "asker", inBulk: forCopy}, []chunk.Addr{leaf.Addr}, []int{0})
		defer unregister()
	}
	ctx, cancel := context.WithTimeout(t.Context(), longestStall-time.Second)
	defer cancel()
	lease, err := asker.Pull(ctx, door.Addr(), []chunk.Addr{leaf.Addr}, nil)
	require.NoError(t, err)
	lease.Release()
}

func TestAShipmentThatHasArrivedDoesNotWaitForThoseThatCrawl(t *testing.T) {
	f := newFamily(t)
	receiver := f.exchange("receiver", status.Primary, "")
	listener, door := f.listen()
	f.serve(f.upstream, listener, f.upstream.Serve)
	key, secret, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for id := range uint64(maxUnloading) {
		notice := bundle.Notice{Reference: bundle.Reference{ID: 1<<63 + id}}
		crawling := f.upstream.Ship(notice)
		defer crawling.Release()
		require.NoError(t, crawling.spool.add(secret, partKey, key))
		defer receiver.Receive(notice, door.Addr()).Release()
	}
	allPlacesTaken := func() bool { return len(receiver.depot.arriving) == maxUnloading }
	require.Eventually(t, allPlacesTaken, time.Minute, time.Millisecond)

	notice := bundle.Notice{Reference: bundle.Reference{ID: 1<<63 + maxUnloading}}
	origin := f.upstream.Ship(notice)
	defer origin.Release()
	updates := []reflog.Update{{Name: "b", Target: f.commit.Root}}
	require.NoError(t, origin.Pack(t.Context(), bundletest.Commit(f.graph, updates, f.commit.Chunks)))
	taken := receiver.Receive(notice, door.Addr())
	defer taken.Release()
	require.Eventually(t, func() bool { return parallel.IsClosed(taken.Unloaded()) }, time.Minute, time.Millisecond)
	require.NoError(t, taken.unloading.err)
}

func TestAShipmentLeavesASourceThatIsAliveAndGivesNothing(t *testing.T) {
	t.Parallel()
	f := newFamily(t)
	notice := bundle.Notice{Reference: bundle.Reference{ID: 1 << 63}}
	hung, receiver := f.exchange("hung", status.Relay, ""), f.exchange("receiver", status.Replica, "")
	listener, door := f.listen()
	f.serve(hung, listener, hung.Serve)
	defer hung.Ship(notice).Release()
	origin := f.upstream.Ship(notice)
	defer origin.Release()
	updates := []reflog.Update{{Name: "b", Target: f.commit.Root}}
	require.NoError(t, origin.Pack(t.Context(), bundletest.Commit(f.graph, updates, f.commit.Chunks)))

	receiver.SetSources([]string{door.Addr(), f.uplink.Addr()})
	taken := receiver.Receive(notice, "")
	defer taken.Release()
	receiver.Landed(notice.ID, 1)
	require.Eventually(t, func() bool { return parallel.IsClosed(taken.Unloaded()) }, time.Minute, time.Millisecond)
	require.NoError(t, taken.unloading.err)
}

func TestOnlyTheSessionsOfPresentSourcesStayOpen(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		synctest.Wait()
		x.opts.Credentials.Connect = func(_ context.Context, name, _ string) (peer.Stream, error) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			return peer.Stream{Conn: near, Peer: peer.Identity{Name: name, Role: status.Relay}}, nil
		}
		x.SetSources([]string{"former", "present"})
		former, present := x.session("former", urgentService), x.session("present", urgentService)
		time.Sleep(2 * longestStall)
		require.NoError(t, former.life.Err())
		x.SetSources([]string{"present"})
		time.Sleep(2*longestStall + time.Second)
		require.ErrorIs(t, context.Cause(former.life), errUnused)
		require.NoError(t, present.life.Err())
	})
}
