package patch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// stateAt has every ref at one target.
type stateAt struct {
	chunks
	target chunk.Addr
}

func (s stateAt) Ref(reflog.Ref) (reflog.State, error) {
	return reflog.State{Incarnation: 1, Target: s.target}, nil
}

func TestARehearsalOnAnyOlderTreeEndsAsUnpackingDoes(t *testing.T) {
	for _, count := range []int{10, 2000, 100_000} {
		random, o := rand.New(rand.NewPCG(uint64(count), 2)), newOrigin(t, rows(count))
		roots := []chunk.Addr{o.root}
		var all, spared int
		for step := range 200 {
			edits := map[string]string{}
			for range 1 + random.IntN(3) {
				edits[key(random.IntN(2*count))] = []string{fmt.Sprint(step), "", o.outOfLine(t, "shared")}[random.IntN(3)]
			}
			c := o.edit(t, edits)
			packed := c.pack(t)
			if !bundle.IsShort(packed) {
				continue
			}
			counting, older := &countingFormat{Format: format}, roots[max(len(roots)-1-random.IntN(8), 0)]
			rehearsal := bundle.Rehearse(t.Context(), counting, stateAt{o.chunks, older}, packed, reflog.Ref{}, c.from)
			counting.hashed.Store(0)
			got, ok := rehearsal.Finish(t.Context(), o.chunks)
			require.True(t, ok)
			want, err := bundle.Unpack(t.Context(), format, o.chunks, packed)
			require.NoError(t, err)
			require.Equal(t, want.Chunks, got.Chunks)
			require.Equal(t, want.Edits, got.Edits)
			all, spared = all+len(want.Chunks), spared+len(want.Chunks)-int(counting.hashed.Load())

			_, ok = bundle.Rehearse(t.Context(), format, stateAt{chunks{}, older}, packed, reflog.Ref{}, c.from).Finish(t.Context(), chunks{})
			_, err = bundle.Unpack(t.Context(), format, chunks{}, packed)
			require.Equal(t, err == nil, ok)
			roots = append(roots, c.to)
		}
		if count == 100_000 {
			require.Greater(t, spared, all/3)
		}
	}
}
