package tree_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// recorder lists the chunks that pass through it, and checks their addresses one by one.
type recorder struct {
	*dolttest.Memory
	made []chunk.Chunk
}

func (r *recorder) PutChunk(ctx context.Context, c chunk.Chunk) error {
	if _, err := chunk.Verify(serial.Format{}, c.Addr, c.Data); err != nil {
		return err
	}
	r.made = append(r.made, c)
	return r.Memory.PutChunk(ctx, c)
}

func (r *recorder) putRoot(t *testing.T, of tree.Tree) chunk.Addr {
	root := chunk.Chunk{Addr: serial.Format{}.Hash(of.Root.Bytes()), Data: of.Root.Bytes()}
	require.NoError(t, r.PutChunk(t.Context(), root))
	return root.Addr
}

func (r *recorder) reachable(t *testing.T, root chunk.Addr) map[chunk.Addr]bool {
	found := map[chunk.Addr]bool{}
	for todo := []chunk.Addr{root}; len(todo) > 0; todo = todo[1:] {
		data, err := r.Get(t.Context(), todo[0])
		require.NoError(t, err)
		found[todo[0]] = true
		todo, err = serial.Format{}.Children(todo, data)
		require.NoError(t, err)
	}
	return found
}

// Long keys give the inner nodes few children, so that each round splits or joins some of them.
func scatteredEntries(random *rand.Rand, count int) map[string]string {
	entries := map[string]string{}
	for range count {
		entries[fmt.Sprintf("%08x%0120d", random.Uint32(), 0)] = fmt.Sprintf("%x%x", random.Uint64(), random.Uint64())
	}
	return entries
}

func TestScatteredEditsTravelAsSmallDeltasOnWhatTheOldRootReaches(t *testing.T) {
	random, out := rand.New(rand.NewPCG(1, 1)), &recorder{Memory: dolttest.NewMemory()}
	current := build(t, out, scatteredEntries(random, 60_000))
	old := out.putRoot(t, current)
	for round := range 12 {
		out.made = nil
		current = apply(t, current, out, scatteredEntries(random, 200))
		move := reflog.Update{Expect: reflog.State{Target: old}, Target: out.putRoot(t, current)}
		commit := bundletest.Commit(out, []reflog.Update{move}, out.made)
		commit.Format = serial.Format{}
		packed, fits, err := commit.Pack(t.Context())
		require.NoError(t, err)
		require.True(t, fits)
		require.Less(t, len(packed), 110_000, "round %d", round)

		contents, err := bundle.Unpack(t.Context(), serial.Format{}, out, packed)
		require.NoError(t, err)
		held := out.reachable(t, old)
		require.False(t, slices.ContainsFunc(contents.Edits, func(e chunk.Edit) bool {
			return !e.Base.IsZero() && !held[e.Base]
		}))
		for _, c := range contents.Chunks {
			held[c.Addr] = true
		}
		for addr := range out.reachable(t, move.Target) {
			require.True(t, held[addr])
		}
		old = move.Target
	}
}
