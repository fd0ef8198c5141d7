package fastpath

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

type sortKey struct {
	register register
	order    tuple.FieldOrder
	// sign is -1 for DESC, and otherwise 1.
	sign int
}

// sortHeld sorts some of the held rows, and leaves those that sort alike in the order in which they came.
//
// Comparing fields is slow, so it first sorts plain numbers: each has an abbreviation of a row's first key in its high
// bits, and the row's place in the others. Only rows with the same abbreviation are then compared.
func (r *run) sortHeld(places []int, keys []sortKey) {
	placeBits := uint64(1)<<bits.Len(uint(len(r.held))) - 1
	numbers := r.sortNumbers[:0]
	for _, place := range places {
		numbers = append(numbers, keys[0].abbreviate(r.held[place:])&^placeBits|uint64(place))
	}
	slices.Sort(numbers)
	first := 0
	for i, number := range numbers {
		places[i] = int(number & placeBits)
		if i+1 < len(numbers) && numbers[i+1]^number <= placeBits {
			continue
		}
		if i > first {
			slices.SortFunc(places[first:i+1], func(a, b int) int {
				return cmp.Or(compareRows(r.held[a:], r.held[b:], keys), a-b)
			})
		}
		first = i + 1
	}
	r.sortNumbers = numbers
}

// abbreviate gives a number that is never higher for a row that sorts earlier, and the same for one that sorts alike.
func (k *sortKey) abbreviate(row [][]byte) uint64 {
	const size = 8
	field := row[k.register]
	if k.order.Encoding == tuple.Text && len(field) > size {
		end := 0
		for range size { // each rune gives at least one byte of a sort key
			_, length := utf8.DecodeRune(field[end : len(field)-1])
			end += length
		}
		field = field[:end+1] // the last byte of a text is not compared
	}
	var room [64]byte
	var head [size]byte
	copy(head[:], k.order.AppendSortKey(room[:0], field)[1:]) // the first byte only tells NULL apart
	if k.sign < 0 {
		return ^binary.BigEndian.Uint64(head[:])
	}
	return binary.BigEndian.Uint64(head[:])
}

func compareRows(a, b [][]byte, keys []sortKey) int {
	for i := range keys {
		key := &keys[i]
		if order := key.order.Compare(a[key.register], b[key.register]); order != 0 {
			return order * key.sign
		}
	}
	return 0
}
