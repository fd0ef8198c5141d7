package table

import (
	"bytes"
	"slices"
	"sort"
)

// Footprint has the rows that a transaction depends on although its edits do not show it: those that it read under
// protection, and those that it wrote and left as they were. It maps the names of tables and then of indexes to ranges.
// It is plain data, and holds no chunk.
type Footprint map[string]map[string]KeyRanges

// KeyRange has the sort keys from Low up to, but without, High. An empty High is beyond every key.
type KeyRange struct{ Low, High []byte }

// KeyRanges in a Footprint are in order, and do not overlap.
type KeyRanges []KeyRange

// MaxEdgeBytes is how much of a sort key a range keeps. Cutting an edge only widens the range.
const MaxEdgeBytes = 128

// keysBetween gives the range from low to the last sort key that starts with high.
func keysBetween(low, high []byte) KeyRange {
	low, high = low[:min(len(low), MaxEdgeBytes)], high[:min(len(high), MaxEdgeBytes)]
	both := slices.Concat(low, high)
	end := both[len(low):]
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return KeyRange{Low: both[:len(low):len(low)], High: end}
}

func (r KeyRange) endsAfter(key []byte) bool {
	return len(r.High) == 0 || bytes.Compare(r.High, key) > 0
}

// Contain takes a sort key.
func (rs KeyRanges) Contain(key []byte) bool {
	i := sort.Search(len(rs), func(i int) bool { return rs[i].endsAfter(key) })
	return i < len(rs) && bytes.Compare(rs[i].Low, key) <= 0
}

// tidied sorts the ranges and joins those that overlap, in a new slice.
func (rs KeyRanges) tidied() (tidy KeyRanges) {
	byLow := func(a, b KeyRange) int { return bytes.Compare(a.Low, b.Low) }
	for _, r := range slices.SortedFunc(slices.Values(rs), byLow) {
		last := len(tidy) - 1
		switch {
		case !r.endsAfter(r.Low):
		case last < 0 || !tidy[last].endsAfter(r.Low):
			tidy = append(tidy, r)
		case len(tidy[last].High) > 0 && r.endsAfter(tidy[last].High):
			tidy[last].High = r.High
		}
	}
	return tidy
}

// halved joins tidy ranges in pairs, with the keys between them.
func (rs KeyRanges) halved() (fewer KeyRanges) {
	for pair := range slices.Chunk(rs, 2) {
		fewer = append(fewer, KeyRange{Low: pair[0].Low, High: pair[len(pair)-1].High})
	}
	return fewer
}
