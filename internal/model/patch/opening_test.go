package patch_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

type countingFormat struct {
	chunk.Format
	hashed atomic.Int64
}

func (f *countingFormat) HashAll(chunks []chunk.Chunk) {
	f.hashed.Add(int64(len(chunks)))
	f.Format.HashAll(chunks)
}

// scatter gives some rows the same value out of line, so one new chunk has many parents.
func scatter(t testing.TB, count, edited int) change {
	random, o, edits := rand.New(rand.NewPCG(4, 1)), newOrigin(t, rows(count)), map[string]string{}
	for i := range edited {
		edits[key(random.IntN(2*count))] = []string{"a new value", "", o.outOfLine(t, "shared")}[i%3]
	}
	return o.edit(t, edits)
}

func TestAReaderOfAnOpeningMakesLittleBesideItsPath(t *testing.T) {
	c, counting := scatter(t, 100_000, 1500), &countingFormat{Format: format}
	old, packed := c.before(t), c.pack(t)
	opening, err := bundle.Open(counting, old, packed, reflog.BundleSum{})
	require.NoError(t, err)
	descend := func() {
		var node chunk.Node
		for addr := c.to; old[addr] == nil; {
			data, _ := opening.Get(addr)
			children, _ := format.Children(nil, data)
			if !assert.Equal(t, c.all[addr], data) || !format.OpenNode(&node, data) || node.Level == 0 {
				return
			}
			addr = children[rand.IntN(len(children))]
		}
	}
	descend()
	onePath := counting.hashed.Load()

	var readers sync.WaitGroup
	for range 50 {
		readers.Go(descend)
	}
	readers.Go(func() { opening.Help(func() {}) })
	made, err := opening.Finish()
	readers.Wait()
	require.NoError(t, err)
	atOnce, err := bundle.Unpack(t.Context(), format, old, packed)
	require.NoError(t, err)
	require.Equal(t, patch.Result{Chunks: atOnce.Chunks, Edits: atOnce.Edits}, made)
	require.EqualValues(t, len(made.Chunks), counting.hashed.Load(), "each is made once")
	require.Less(t, 5*onePath, counting.hashed.Load())
}

func TestALongPatchSpendsAFewBytesToSpareItsFirstReader(t *testing.T) {
	o, edits := newOrigin(t, rows(50_000)), map[string]string{}
	for old, value := range rows(3000) {
		edits["new "+old] = value
	}
	for i := range 60 {
		edits[key(1500*i)] = "a new value"
	}
	c := o.edit(t, edits)
	old, packed := c.before(t), c.pack(t)
	r := codec.NewReader(packed[2:])
	made, _, signposts := r.Bytes(), r.Byte(), r.Bytes()
	require.Less(t, len(signposts), len(made)/16)

	for _, pick := range []func(count int) int{func(int) int { return 0 }, func(count int) int { return count - 1 }} {
		counting := &countingFormat{Format: format}
		opening, err := bundle.Open(counting, old, packed, reflog.BundleSum{})
		require.NoError(t, err)
		levels := 0
		for addr := c.to; old[addr] == nil; levels++ {
			data, _ := opening.Get(addr)
			require.Equal(t, c.all[addr], data)
			children, _ := format.Children(nil, data)
			if len(children) == 0 {
				break
			}
			addr = children[pick(len(children))]
		}
		require.GreaterOrEqual(t, levels, 2)
		require.LessOrEqual(t, counting.hashed.Load(), int64(24), "of %d", len(c.made))
	}
}

func FuzzOpen(f *testing.F) {
	c := scatter(f, 20_000, 100)
	r := codec.NewReader(c.pack(f)[2:])
	made, _, signposts := r.Bytes(), r.Byte(), r.Bytes()
	f.Add(made, signposts, []byte{}, false)
	f.Add(made, []byte{}, []byte{}, false)
	named, _ := c.named(f)
	r = codec.NewReader(named[2:])
	_, _, signposts, _, leaves := r.Bytes(), r.Byte(), r.Bytes(), r.Byte(), r.Bytes()
	f.Add(made, signposts, leaves, false)
	f.Add(made, signposts, leaves, true)
	f.Fuzz(func(t *testing.T, data, signposts, leaves []byte, keep bool) {
		opening, err := patch.Open(format, c.all, data, patch.Guide{Signposts: signposts, Leaves: leaves, KeepScripts: keep})
		if err != nil {
			return
		}
		for _, want := range c.made {
			if got, _ := opening.Get(want.Addr); got != nil {
				require.Equal(t, want.Data, got)
			}
		}
		made, _ := opening.Finish()
		verified(t, c.all, bundle.Contents{Chunks: made.Chunks, Edits: made.Edits})
	})
}
