package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

const familySize = 8

// family is an upstream with a slow uplink, and its replicas.
type family struct {
	*testing.T
	cluster  peertest.Cluster
	upstream *Exchange
	// uplink carries all that the upstream sends.
	uplink   *faultnet.Proxy
	replicas []*replica
	// entrances are for the replicas, in the order of the cascade.
	entrances []entrance
	graph     *chunktest.Graph
	commit    chunktest.Commit
	disks     map[string]*faultyDisk
}

type replica struct {
	*Exchange
	// door is the way by which its siblings reach it.
	door *faultnet.Proxy
}

type entrance struct {
	listener net.Listener
	door     *faultnet.Proxy
}

func newFamily(t *testing.T) *family {
	f := &family{T: t, cluster: peertest.NewCluster(t), graph: chunktest.NewGraph(1), disks: map[string]*faultyDisk{}}
	f.commit = f.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 14, LeafSize: 2000})
	f.upstream = f.exchange("upstream", status.Primary, "")
	listener, uplink := f.listen()
	f.uplink = uplink
	f.serve(f.upstream, listener, f.upstream.Serve)
	uplink.SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: 4 << 20, Queue: 20 * time.Millisecond})
	for range familySize {
		listener, door := f.listen()
		f.Cleanup(func() { _ = listener.Close() })
		f.entrances = append(f.entrances, entrance{listener, door})
	}
	slices.SortFunc(f.entrances, func(a, b entrance) int { return strings.Compare(a.door.Addr(), b.door.Addr()) })
	return f
}

func (f *family) exchange(name string, role status.Role, siblingAddress string) *Exchange {
	if f.disks[name] == nil {
		f.disks[name] = newFaultyDisk(vfs.NewCrashableMem())
	}
	st, err := store.Open(store.Options{
		Dir: "data", FS: f.disks[name], Cluster: "test", Format: chunktest.Format{},
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f, err)
	x := New(Options{
		Credentials: f.cluster.Node(f, name, role), Store: st, Format: chunktest.Format{},
		SiblingAddress: siblingAddress,
	})
	f.Cleanup(func() {
		x.Close()
		assert.NoError(f, st.Close())
	})
	return x
}

func (f *family) listen() (net.Listener, *faultnet.Proxy) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	proxy, err := faultnet.Listen(listener.Addr().String())
	require.NoError(f, err)
	f.Cleanup(func() { _ = proxy.Close() })
	return listener, proxy
}

func (f *family) serve(x *Exchange, listener net.Listener, offer func(*peer.Server)) {
	server, done := peer.NewServer(x.opts.Credentials, slog.New(slog.DiscardHandler)), make(chan error)
	offer(server)
	go func() { done <- server.Serve(f.Context(), listener) }()
	f.Cleanup(func() { assert.NoError(f, <-done) })
}

// add starts the next replica of the cascade. offer is nil for an honest one.
func (f *family) add(offer func(*peer.Server)) {
	listener, door := f.entrances[len(f.replicas)].listener, f.entrances[len(f.replicas)].door
	r := &replica{f.exchange(fmt.Sprint("replica-", len(f.replicas)), status.Replica, door.Addr()), door}
	if offer == nil {
		offer = r.ServeSiblings
	}
	f.serve(r.Exchange, listener, offer)
	f.replicas = append(f.replicas, r)
	// By this name the upstream is not on the replica's own host.
	r.SetSources([]string{strings.Replace(f.uplink.Addr(), "127.0.0.1", "localhost", 1)})
	require.Eventually(f, func() bool {
		f.upstream.depot.mu.Lock()
		defer f.upstream.depot.mu.Unlock()
		for _, sh := range f.upstream.depot.watchers {
			if sh.sibling.Address == door.Addr() {
				return true
			}
		}
		return false
	}, time.Minute, time.Millisecond)
}

func (f *family) complete() {
	for len(f.replicas) < familySize {
		f.add(nil)
	}
}

// ship returns the number of copies that left the upstream, once all replicas but those lost have the true bytes.
func (f *family) ship(meanwhile func(), lost ...int) (copies float64) {
	notice := bundle.Notice{Reference: bundle.Reference{ID: 1 << 63}}
	origin := f.upstream.Ship(notice)
	defer origin.Release()
	updates := []reflog.Update{{Name: "b", Target: f.commit.Root}}
	require.NoError(f, origin.Pack(f.Context(), bundletest.Commit(f.graph, updates, f.commit.Chunks)))
	var shipments []*Shipment
	for _, r := range f.replicas {
		shipments = append(shipments, r.Receive(notice, ""))
	}
	size := origin.spool.extent().size
	underWay := func() bool { return shipments[familySize-1].spool.extent().size > size/4 }
	require.Eventually(f, underWay, time.Minute, time.Millisecond)
	meanwhile()
	for i, s := range shipments {
		if len(lost) > 0 && i == lost[0] {
			continue
		}
		unloaded := func() bool { return parallel.IsClosed(s.Unloaded()) }
		require.Eventually(f, unloaded, time.Minute, time.Millisecond, "replica %d", i)
		require.NoError(f, s.unloading.err)
		require.Equal(f, size, s.spool.extent().size)
		require.EqualValues(f, len(f.commit.Chunks), s.x.store.Stats().Chunks)
	}
	copies = float64(f.uplink.Bytes(faultnet.Down)) / float64(size)
	f.Logf("%.2f copies of %d bytes", copies, size)
	return copies
}

func TestSiblingsShareInSpiteOfOneThatFails(t *testing.T) {
	for name, fault := range map[string]func(*replica){
		"none":    func(*replica) {},
		"cut off": func(r *replica) { r.door.Cut() },
		"silent":  func(r *replica) { r.door.Set(faultnet.Conditions{Blackhole: true}) },
		"slow":    func(r *replica) { r.door.Set(faultnet.Conditions{BytesPerSecond: 20 << 10}) },
		"noisy":   func(r *replica) { r.door.FlipByte(faultnet.Down) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFamily(t)
			f.complete()
			require.Less(t, f.ship(func() { fault(f.replicas[2]) }), familySize/2.0)
		})
	}
}

func TestSiblingsShareInSpiteOfOneThatStops(t *testing.T) {
	for _, place := range []int{0, 3} {
		f := newFamily(t)
		f.complete()
		require.Less(t, f.ship(f.replicas[place].Close, place), familySize/2.0)
	}
}

func TestReplicasThatCannotReachEachOtherTakeFromTheUpstream(t *testing.T) {
	f := newFamily(t)
	f.commit = f.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 8, LeafSize: 2000})
	f.complete()
	for _, r := range f.replicas {
		r.door.Set(faultnet.Conditions{Blackhole: true})
	}
	require.InDelta(t, familySize, f.ship(func() {}), 0.5)
}

// forge answers a request for a shipment with a part that is sound in all but its signature.
func forge(link *bulk.Server, request want) error {
	_, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	p := newPart(partEnd, nil)
	p.sign(secret, request.Offset, sha256.Sum256(nil))
	return link.Send(kindPart, appendNumbers(nil, request.ID, uint64(request.Offset)), p)
}

func TestASiblingCannotForgeAPart(t *testing.T) {
	f := newFamily(t)
	var forgeries atomic.Int64
	f.add(func(server *peer.Server) {
		bulk.Handle(server, siblingService, time.Minute, func(_ context.Context, link *bulk.Server) error {
			for {
				kind, body, err := link.ReceiveInto(nil)
				switch kind {
				case kindGet:
					err = link.Send(kindDone, body[:idSize])
				case kindWant:
					request, _ := peer.Decode[want](body)
					forgeries.Add(1)
					err = forge(link, request)
				}
				if err != nil {
					return err
				}
			}
		})
	})
	f.complete()
	require.Less(t, f.ship(func() {}), familySize/2.0)
	require.Positive(t, forgeries.Load())
}

func TestASignatureHoldsOnlyForItsOwnPartAndOffset(t *testing.T) {
	key, secret, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	sp := newSpool(newFamily(t).upstream.store.NewSpool())
	defer sp.close()
	require.NoError(t, sp.add(secret, partKey, key))
	offset := sp.size
	require.NoError(t, sp.add(secret, partChunks, []byte("bundle")))
	p, err := sp.read(offset, nil)
	require.NoError(t, err)

	require.NoError(t, sp.authenticate(offset, p))
	require.ErrorIs(t, sp.authenticate(sp.size, p), errForged)
	require.ErrorIs(t, newSpool(nil).authenticate(offset, p), errForged, "without a key")
	for at := kindAt; at < len(p); at++ {
		require.ErrorIs(t, sp.authenticate(offset, p[:at]), errForged)
		p[at]++
		require.ErrorIs(t, sp.authenticate(offset, p), errForged)
		p[at]--
	}
}
