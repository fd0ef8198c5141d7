package transfer

import (
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

const fuzzedShipment = 1<<63 | 7

// recorded is a connection that gives the frames of a fuzzer's input, each once the one before has had its effect.
type recorded struct{ frames *codec.Reader }

func appendFrame(input []byte, kind peer.Kind, body []byte) []byte {
	return codec.AppendBytes(append(input, byte(kind)), body)
}

func (r recorded) ReceiveInto([]byte) (peer.Kind, []byte, error) {
	time.Sleep(time.Millisecond)
	if !r.frames.More() {
		return 0, nil, io.EOF
	}
	return peer.Kind(r.frames.Byte()), r.frames.Bytes(), nil
}

func (recorded) Send(peer.Kind, ...[]byte) error { return nil }
func (recorded) Close()                          {}

// onARelay runs test on a relay whose source never answers. Every goroutine must end when it closes.
func onARelay(t *testing.T, test func(t *testing.T, x *Exchange)) {
	synctest.Test(t, func(t *testing.T) {
		format := chunktest.Format{}
		st, err := store.Open(store.Options{
			Dir: "data", FS: disktest.Memory(), Cluster: "test", Format: format, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		defer st.Close()
		credentials := &peer.Credentials{Identity: peer.Identity{Name: "relay", Role: status.Relay}}
		credentials.Connect = func(ctx context.Context, _, _ string) (peer.Stream, error) {
			<-ctx.Done()
			return peer.Stream{}, ctx.Err()
		}
		x := New(Options{Credentials: credentials, Store: st, Format: format})
		defer x.Close()
		x.SetSources([]string{"source"})
		test(t, x)
	})
}

func encoded[T any](t testing.TB, value T) []byte {
	body, err := cbor.Marshal(value)
	require.NoError(t, err)
	return body
}

// Whatever a caller sends, the server ends with the connection and keeps no shipment for it.
func FuzzCallersFrames(f *testing.F) {
	input := appendFrame(nil, kindWatch, encoded(f, watch{Sibling: sibling{Address: "address"}}))
	input = appendFrame(input, kindWant, encoded(f, want{
		Notice: bundle.Notice{Reference: bundle.Reference{ID: fuzzedShipment}},
	}))
	input = appendFrame(input, kindReached, appendNumbers(nil, fuzzedShipment, 1))
	input = appendFrame(input, kindGet, get{id: 1, addrs: make([]chunk.Addr, 2)}.encode())
	f.Add(appendFrame(appendFrame(input, kindDrop, appendNumbers(nil, fuzzedShipment)), kindAlive, nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		onARelay(t, func(t *testing.T, x *Exchange) {
			require.Error(t,
				x.serve(t.Context(), recorded{codec.NewReader(input)}, peer.Identity{Role: status.Replica}, background))
			time.Sleep(time.Minute)
			x.depot.mu.Lock()
			defer x.depot.mu.Unlock()
			require.Empty(t, x.depot.shipments)
		})
	})
}

// Whatever a server sends, a load takes only the chunk that it asked for.
func FuzzServersFrames(f *testing.F) {
	c := chunktest.New([]byte("wanted"))
	input := appendFrame(nil, kindNotice, encoded(f, bundle.Notice{Reference: bundle.Reference{ID: fuzzedShipment}}))
	input = appendFrame(input, kindPart, appendNumbers(nil, fuzzedShipment, 0, 0, 0))
	f.Add(appendFrame(input, kindRefer,
		append(appendNumbers(nil, fuzzedShipment), encoded(f, referral{[]string{"sibling"}, time.Second})...)))
	input = appendFrame(nil, kindChunks, codec.AppendBytes(append(appendNumbers(nil, 1), 0), chunk.Pack(c.Data)))
	f.Add(appendFrame(appendFrame(input, kindDone, appendNumbers(nil, 1)), kindGone, appendNumbers(nil, 1)))
	f.Fuzz(func(t *testing.T, input []byte) {
		onARelay(t, func(t *testing.T, x *Exchange) {
			source := x.session("source", urgentService)
			parts := newPartQueue(source.takePart)
			go func() { source.end(parts.run(source.life)) }()
			go func() { source.end(source.read(source.life, recorded{codec.NewReader(input)}, parts)) }()
			if data, _, err := x.Read(t.Context(), c.Addr); err == nil {
				require.Equal(t, c.Data, data)
			}
			time.Sleep(time.Minute)
		})
	})
}

// Whatever parts a shipment has, its roots are present only with all that is under them.
func FuzzParts(f *testing.F) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 8})
	packed, _, err := bundletest.Commit(graph, []reflog.Update{{Target: tree.Root}}, tree.Chunks).Pack(f.Context())
	require.NoError(f, err)
	f.Add(appendFrame(appendFrame(nil, peer.Kind(partRoots), tree.Root[:]), peer.Kind(partChunks), packed))
	f.Fuzz(func(t *testing.T, input []byte) {
		onARelay(t, func(t *testing.T, x *Exchange) {
			notice := bundle.Notice{Reference: bundle.Reference{ID: fuzzedShipment}}
			shipment := x.Ship(notice)
			secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			for parts := codec.NewReader(input); parts.More() && !parallel.IsClosed(shipment.spool.ended); {
				require.NoError(t, shipment.spool.add(secret, parts.Byte(), parts.Bytes()))
			}
			shipment.spool.end(nil)
			<-x.Receive(notice, "").Unloaded()
			if shipment.unloading.err == nil {
				view := x.store.View()
				defer view.Release()
				_, err := chunktest.Walk(t.Context(), view, shipment.unloading.roots...)
				require.NoError(t, err)
			}
		})
	})
}

// Whatever parts a copy has, the store stays whole.
func FuzzCopies(f *testing.F) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 8})
	packed, _, err := bundletest.Commit(graph, []reflog.Update{{Target: tree.Root}}, tree.Chunks).Pack(f.Context())
	require.NoError(f, err)
	f.Add(appendFrame(nil, peer.Kind(partCommits), codec.AppendBytes(nil, packed)))
	f.Add(appendFrame(appendFrame(nil, peer.Kind(partRoots), tree.Root[:]), peer.Kind(partChunks), packed))
	f.Fuzz(func(t *testing.T, input []byte) {
		onARelay(t, func(t *testing.T, x *Exchange) {
			secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			notice := bundle.Notice{Reference: bundle.Reference{ID: fuzzedShipment}, IsCopy: true}
			at, err := x.openSeries(thisNode, notice, func(c *series) error {
				v, err := c.nextVolume()
				for parts := codec.NewReader(input); parts.More() && err == nil; {
					if err = v.spool.add(secret, parts.Byte(), parts.Bytes()); v.spool.extent().isCut {
						v, err = c.nextVolume()
					}
				}
				return err
			})
			require.NoError(t, err)
			parts := newCopyReader(at, false, bookmark{})
			defer parts.close()
			c := &copier{fetcher: fetcher{Exchange: x}, taken: x.store.NewLease(), tips: map[chunk.Addr]bool{}}
			defer c.taken.Release()
			_ = c.takeCommits(t.Context(), parts)
			verified, err := x.store.Verify(t.Context(), nil)
			require.NoError(t, err)
			require.Empty(t, verified.Problems)
		})
	})
}
