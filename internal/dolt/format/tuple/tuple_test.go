package tuple

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestFieldsComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fields := rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 3)).Draw(t, "fields")
		tuple := Append(nil, fields...)
		require.NoError(t, tuple.Check())
		require.Len(t, tuple, Size(fields))
		for i, field := range append(fields, nil) {
			require.Equal(t, string(field), string(tuple.Field(i)))
		}
	})
}

func FuzzTuple(f *testing.F) {
	f.Add([]byte(Append(nil, []byte{1, 2}, nil, []byte("text\x00"))), []byte{0, 0}, uint8(Decimal))
	f.Add([]byte{9, 0}, []byte{1, 0xff, 0xff, 2, 0}, uint8(AdaptiveText))
	f.Fuzz(func(t *testing.T, a, b []byte, encoding uint8) {
		field := FieldOrder{Encoding: Encoding(encoding), Collation: NewCollation(unicode.ToLower)}
		order := Order{field, field, field}
		require.Equal(t, order.Compare(a, b), -order.Compare(b, a))
		_ = Tuple(a).Check()
		order.AppendSortKey(nil, a)
		for _, at := range AppendAddrOffsets(nil, a, []Encoding{field.Encoding, field.Encoding}) {
			require.LessOrEqual(t, at+chunk.AddrSize, len(a))
		}
	})
}

// agree checks Compare and the sort keys against the order of the values, with another field following.
func agree[T any](t *testing.T, order FieldOrder, values *rapid.Generator[T], encode func(T) []byte,
	compare func(a, b T) int) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := values.Draw(t, "a"), values.Draw(t, "b")
		keys := Order{order, {Encoding: Uint8}}
		left, right, null := Append(nil, encode(a), []byte{255}), Append(nil, encode(b), []byte{0}),
			Append(nil, nil, []byte{255})
		want := cmp.Or(compare(a, b), 1)
		require.Equal(t, want, keys.Compare(left, right))
		require.Equal(t, want, bytes.Compare(keys.AppendSortKey(nil, left), keys.AppendSortKey(nil, right)))
		require.Equal(t, -1, keys.Compare(null, right))
		require.Equal(t, -1, bytes.Compare(keys.AppendSortKey(nil, null), keys.AppendSortKey(nil, right)))
	})
}

func TestOrder(t *testing.T) {
	terminated := func(s string) []byte { return append([]byte(s), 0) }
	agree(t, FieldOrder{Encoding: Int16}, rapid.Int16(), func(v int16) []byte { return AppendUint(nil, uint64(v), 2) },
		cmp.Compare)
	agree(t, FieldOrder{Encoding: Int64}, rapid.Int64(), func(v int64) []byte { return AppendUint(nil, uint64(v), 8) },
		cmp.Compare)
	agree(t, FieldOrder{Encoding: Uint32}, rapid.Uint32(),
		func(v uint32) []byte { return AppendUint(nil, uint64(v), 4) }, cmp.Compare)
	agree(t, FieldOrder{Encoding: Float64}, rapid.Float64(),
		func(v float64) []byte { return AppendUint(nil, math.Float64bits(v), 8) }, cmp.Compare)
	agree(t, FieldOrder{Encoding: Bytes}, rapid.StringOf(rapid.RuneFrom([]rune{0, 1, 'a', 'é'})), terminated,
		strings.Compare)
	agree(t, FieldOrder{Encoding: Text, Collation: NewCollation(unicode.ToLower)},
		rapid.StringOfN(rapid.RuneFrom([]rune("\x00aAbéÉ東🗺")), 0, 3, -1), terminated,
		func(a, b string) int { return strings.Compare(strings.ToLower(a), strings.ToLower(b)) })

	type decimal struct{ Digits, Exponent int64 }
	decimals := rapid.Custom(func(t *rapid.T) decimal {
		return decimal{rapid.Int64Range(-1200, 1200).Draw(t, "digits"), rapid.Int64Range(-3, 1).Draw(t, "exponent")}
	})
	scaled := func(d decimal) int64 { return d.Digits * int64(math.Pow10(int(d.Exponent+3))) }
	agree(t, FieldOrder{Encoding: Decimal}, decimals, func(d decimal) []byte {
		header := append(AppendUint(nil, uint64(d.Exponent), 4), byte(cmp.Compare(d.Digits, 0)))
		return append(header, big.NewInt(d.Digits).FillBytes(make([]byte, 8))...)
	}, func(a, b decimal) int { return cmp.Compare(scaled(a), scaled(b)) })
}

func TestSpillMovesTheLongestValues(t *testing.T) {
	spilled := func(lengths ...int) (moved []bool) {
		var fields [][]byte
		var encodings []Encoding
		for _, length := range lengths {
			fields, encodings = append(fields, make([]byte, 1+length)), append(encodings, AdaptiveBytes)
		}
		require.NoError(t, EstimatedSpill.Spill(fields, encodings, 2048,
			func([]byte) (chunk.Addr, error) { return chunk.Addr{1}, nil }))
		for _, field := range fields {
			_, blob, err := Content(AdaptiveBytes, field)
			require.NoError(t, err)
			moved = append(moved, !blob.IsZero())
		}
		return moved
	}
	require.Equal(t, []bool{false}, spilled(2047))
	require.Equal(t, []bool{true}, spilled(2048))
	require.Equal(t, []bool{false, true, false}, spilled(500, 1000, 1000))
	for v, want := range map[uint64][]byte{240: {240}, 241: {241, 1}, 2287: {248, 255}, 2288: {249, 0, 0},
		67824: {250, 1, 8, 240}} {
		require.Equal(t, want, appendVarint(nil, v))
	}
}

func TestCellOfAPoint(t *testing.T) {
	require.Equal(t, Cell{0, 0xe5, 0x55, 0x55}, Box{1, 2, 1, 2}.Cell())
}

// A search that follows NextCell passes over no shape that touches the box.
func TestNextCellSkipsNothing(t *testing.T) {
	coordinate := rapid.OneOf(rapid.Float64Range(-4, 4), rapid.SampledFrom([]float64{math.Copysign(0, -1), 0, 1, -1}))
	boxes := rapid.Custom(func(t *rapid.T) Box {
		c := rapid.SliceOfN(coordinate, 4, 4).Draw(t, "corners")
		if rapid.Bool().Draw(t, "point") {
			return Box{c[0], c[1], c[0], c[1]}
		}
		return Box{min(c[0], c[2]), min(c[1], c[3]), max(c[0], c[2]), max(c[1], c[3])}
	})
	rapid.Check(t, func(t *rapid.T) {
		box, shapes := boxes.Draw(t, "box"), rapid.SliceOfN(boxes, 20, 20).Draw(t, "shapes")
		for _, from := range shapes {
			start := from.Cell()
			next, ok := box.NextCell(start)
			require.True(t, !ok || bytes.Compare(start[:], next[:]) <= 0)
			for _, shape := range shapes {
				cell := shape.Cell()
				touches := shape.MinX <= box.MaxX && box.MinX <= shape.MaxX && shape.MinY <= box.MaxY &&
					box.MinY <= shape.MaxY
				if touches && bytes.Compare(start[:], cell[:]) <= 0 {
					require.True(t, ok && bytes.Compare(next[:], cell[:]) <= 0, "%v is skipped after %v", shape, from)
				}
			}
		}
	})
}
