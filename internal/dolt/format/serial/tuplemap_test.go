package serial

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// builtTupleMap makes the calls by which the layout is defined.
func builtTupleMap(n *Node) []byte {
	const tupleItems = 1
	b := newBuilder(n.mostBytes())
	keys, keyOffsets, values := b.CreateByteVector(n.Keys), b.rawUint16s(n.KeyOffsets), b.CreateByteVector(n.Values)
	valueSlot := 3
	var extents, valueAddrs offset
	if n.Level > 0 {
		valueSlot, extents = 7, b.CreateByteVector(n.Counts)
	} else {
		extents = b.rawUint16s(n.ValueOffsets)
		if len(n.ValueAddrs) > 0 {
			valueAddrs = b.rawUint16s(n.ValueAddrs)
		}
	}
	b.StartObject(KindTupleMap.slots())
	b.set(0, keys)
	b.set(1, keyOffsets)
	b.set(valueSlot, values)
	b.set(valueSlot+1, extents)
	b.PrependUint64Slot(9, n.Total, 0)
	b.set(6, valueAddrs)
	b.PrependUint8Slot(2, tupleItems, 0)
	b.PrependUint8Slot(5, tupleItems, 0)
	b.PrependUint8Slot(10, n.Level, 0)
	return b.finish(KindTupleMap)
}

func TestANodeIsLaidOutAsTheBuilderWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(width int) []byte {
		data := make([]byte, width*random.IntN(1<<random.IntN(7)))
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		return data
	}
	for range 20_000 {
		n := &Node{
			Kind: KindTupleMap, Level: uint8(random.IntN(3)), Total: random.Uint64() * uint64(random.IntN(2)),
			Keys: draw(1), KeyOffsets: draw(2), Values: draw(1), ValueOffsets: draw(2), ValueAddrs: draw(2), Counts: draw(1),
		}
		want := builtTupleMap(n)
		require.Equal(t, want, n.Encode())
		require.Equal(t, want, n.encodeTupleMap(draw(8)))
	}
}

func BenchmarkEncodeLeaf(b *testing.B) {
	n := &Node{
		Kind: KindTupleMap, Total: 60,
		Keys: make([]byte, 600), KeyOffsets: make([]byte, 122), Values: make([]byte, 3400), ValueOffsets: make([]byte, 122),
	}
	for name, encode := range map[string]func(*Node) []byte{"direct": (*Node).Encode, "builder": builtTupleMap} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				encode(n)
			}
		})
	}
}
