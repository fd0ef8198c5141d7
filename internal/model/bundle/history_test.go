package bundle_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// receiver takes the pieces of a history, and checks that each commit is whole when the next begins.
type receiver struct {
	*testing.T
	chunks  map[chunk.Addr][]byte
	pending []chunk.Addr
	kinds   map[bundle.PieceKind]int
}

func (r *receiver) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if r.chunks[addr] == nil {
		return nil, chunk.Missing(addr)
	}
	return r.chunks[addr], nil
}

func (r *receiver) unpack(packed []byte) {
	contents, err := bundle.Unpack(r.Context(), chunktest.Format{}, r, packed)
	require.NoError(r, err)
	for _, c := range contents.Chunks {
		r.chunks[c.Addr] = c.Data
		r.pending, _ = chunktest.Format{}.Children(r.pending, c.Data)
	}
}

func (r *receiver) had(commits []chunk.Addr) (had []chunk.Addr, _ error) {
	for _, commit := range commits {
		if r.chunks[commit] != nil {
			had = append(had, commit)
		}
	}
	return had, nil
}

func (r *receiver) requireWhole() {
	for _, addr := range r.pending {
		require.NotNil(r, r.chunks[addr])
	}
	r.pending = nil
}

func (r *receiver) take(piece bundle.Piece) error {
	r.kinds[piece.Kind]++
	if piece.Kind == bundle.Chunks {
		r.unpack(piece.Body)
		return nil
	}
	if piece.Kind == bundle.Place {
		return nil
	}
	r.requireWhole()
	if piece.Kind == bundle.Root {
		r.pending = append(r.pending, chunk.Addr(piece.Body))
		return nil
	}
	for commits := codec.NewReader(piece.Body); commits.More(); r.requireWhole() {
		r.unpack(commits.Bytes())
	}
	return nil
}

func TestEveryPrefixOfAHistoryIsWhole(t *testing.T) {
	shapes := []chunktest.Shape{
		{Depth: 2, Fanout: 5, LeafSize: 100}, {Depth: 2, Fanout: 40, LeafSize: 30},
		{Depth: 1, Fanout: 9, LeafSize: 60_000},
	}
	kinds := map[bundle.PieceKind]int{}
	for seed := range uint64(20) {
		random, graph := rand.New(rand.NewPCG(seed, 0)), chunktest.NewGraph(seed)
		var roots, wants, haves []chunk.Addr
		for i := range 200 {
			if i == 0 || random.IntN(40) == 0 {
				roots = append(roots, graph.Tree(shapes[random.IntN(len(shapes))]).Root)
			} else {
				roots = append(roots, graph.Edit(roots[max(0, i-1-random.IntN(4))]).Root)
			}
		}
		for range 1 + random.IntN(20) {
			wants = append(wants, roots[random.IntN(len(roots))])
		}
		for range random.IntN(4) {
			haves = append(haves, roots[random.IntN(len(roots))])
		}
		r := &receiver{T: t, chunks: map[chunk.Addr][]byte{}, kinds: kinds}
		had, err := chunktest.Walk(t.Context(), graph, haves...)
		require.NoError(t, err)
		for _, c := range had {
			r.chunks[c.Addr] = c.Data
		}
		all, err := chunktest.Walk(t.Context(), graph, roots...)
		require.NoError(t, err)
		stored := bundletest.Commit(nil, nil, all).Fresh
		history := bundle.History{Format: chunktest.Format{}, Wants: wants, Haves: haves, Stored: stored}
		if seed%2 == 1 {
			history.Edge, err = history.FindEdge(t.Context(), r.had)
			require.NoError(t, err)
			history.Haves, history.Stored = nil, bundletest.Commit(nil, nil, all).Fresh
		}
		require.NoError(t, history.Pack(t.Context(), r.take))
		r.requireWhole()
		needed, err := chunktest.Walk(t.Context(), r, append(wants, haves...)...)
		require.NoError(t, err)
		require.Len(t, r.chunks, len(needed), "nothing else was sent")
	}
	require.Len(t, kinds, 4)
}

func TestAHistoryGoesOnFromEachOfItsPlaces(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 4, Fanout: 7, LeafSize: 30})
	edit := graph.Edit(tree.Root)
	all := slices.Concat(tree.Chunks, edit.Chunks)
	stream := func(from []chunk.Addr) (pieces []bundle.Piece) {
		stored := bundletest.Commit(nil, nil, all).Fresh
		history := bundle.History{Format: chunktest.Format{}, Wants: []chunk.Addr{edit.Root}, From: from, Stored: stored}
		require.NoError(t, history.Pack(t.Context(), func(piece bundle.Piece) error {
			pieces = append(pieces, piece)
			return nil
		}))
		return pieces
	}
	whole, places := stream(nil), 0
	for i, piece := range whole {
		if piece.Kind == bundle.Root || piece.Kind == bundle.Place {
			require.Equal(t, whole[i:], stream(chunk.AppendAddrs(nil, piece.Body)))
			places++
		}
	}
	require.Greater(t, places, 10)
}
