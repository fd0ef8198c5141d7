package patch_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func (o *origin) commit(t testing.TB, c change, parents ...chunk.Addr) change {
	var err error
	c.to, err = o.Put(t.Context(), (&serial.Commit{Root: c.to, Height: 1, Parents: parents}).Encode())
	require.NoError(t, err)
	c.made, o.made = append(c.made, o.made...), nil
	if len(parents) > 0 {
		c.from = parents[0]
	}
	return c
}

func TestAMergeSendsNoRowOfEitherParentAgain(t *testing.T) {
	const rows, valueSize = 20_000, 64
	for seed, count := range []int{30, 600, 6000} {
		random := rand.New(rand.NewPCG(uint64(seed), 5))
		// Each side has its own keys. A third of its edits delete.
		draw := func(count, side int) map[string]string {
			edits := map[string]string{}
			for range count {
				value := []byte{'v'}
				for range valueSize {
					value = append(value, byte(random.Uint32()))
				}
				edits[fmt.Sprintf("%08d", 2*random.IntN(rows)+side)] = string(value[:len(value)*min(random.IntN(3), 1)])
			}
			return edits
		}
		o := newOrigin(t, draw(rows, 0))
		o.edit(t, draw(rows, 1))
		base, theirEdits := o.tree, draw(count, 1)
		theirs := o.commit(t, o.edit(t, theirEdits))
		o.tree = base
		ours := o.commit(t, o.edit(t, draw(count, 0)))
		merge := o.commit(t, o.edit(t, theirEdits), ours.to, theirs.to)

		twoSided := merge.commit()
		twoSided.Merged = theirs.to
		packed, _, err := twoSided.Pack(t.Context())
		require.NoError(t, err)
		require.Less(t, len(packed), len(merge.pack(t))/3, "%d edits", count)

		old, _ := reached(t, o, theirs.to)
		maps.Copy(old, merge.before(t))
		contents, err := bundle.Unpack(t.Context(), format, old, packed)
		require.NoError(t, err)
		_, isWhole := reached(t, chunk.Either(verified(t, old, contents), old), merge.to)
		require.True(t, isWhole)

		contents, err = bundle.Unpack(t.Context(), format, merge.before(t), packed)
		require.True(t, chunk.IsMissing(err), "a node without the merged branch must load the rest")
		require.Subset(t, o.chunks, verified(t, old, contents))
	}
}
