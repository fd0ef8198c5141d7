package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func TestFillFetchesEachAbsentChunkOnce(t *testing.T) {
	for _, shape := range []chunktest.Shape{{Depth: 1, Fanout: 3, LeafSize: 10}, {Depth: 3, Fanout: 12, LeafSize: 200}} {
		f := newFixture(t, diskOptions(t), tinyLimits())
		present := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 100})
		edited, fresh := f.origin.Edit(f.push("main", present)), f.origin.Tree(shape)
		roots := []chunk.Addr{present.Root, edited.Root, fresh.Root, fresh.Root}
		var fetched atomic.Uint64
		fetch := func(ctx context.Context, addrs []chunk.Addr, take func(chunk.Chunk, chunk.Packed) error) error {
			fetched.Add(uint64(len(addrs)))
			for _, addr := range addrs {
				data, err := f.origin.Get(ctx, addr)
				if err = errors.Join(err, take(chunk.Chunk{Addr: addr, Data: data}, nil)); err != nil {
					return err
				}
			}
			return nil
		}
		stage := f.NewStage()
		var reported uint64
		supplier := chunk.Supplier{Fetch: fetch, Progress: func(done, _ uint64) { reported = done }}
		supplier.Withheld = func(addr chunk.Addr) (bool, error) { return addr == present.Root, nil }
		for range 2 {
			require.NoError(t, stage.Fill(t.Context(), roots, supplier))
		}
		require.EqualValues(t, 1+len(edited.Chunks)+len(fresh.Chunks), fetched.Load())
		require.Equal(t, fetched.Load(), reported)
		lease, err := stage.Admit(t.Context(), roots)
		require.NoError(t, err)
		lease.Release()

		outage := errors.New("the source is away")
		fail := func(context.Context, []chunk.Addr, func(chunk.Chunk, chunk.Packed) error) error { return outage }
		failing := f.NewStage()
		err = failing.Fill(t.Context(), []chunk.Addr{f.origin.Tree(shape).Root}, chunk.Supplier{Fetch: fail})
		require.ErrorIs(t, err, outage)
		failing.Close()
		stage.Close()
	}
}
