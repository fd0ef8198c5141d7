package overlap

import (
	"bytes"
	"slices"
)

// JoinTouched gives what several changes touched together. To stay within about maxBytes, it has the longest lists stand for
// all keys of their indexes. The result is not nil, and shares no keys with the parts.
func JoinTouched(parts []Touched, maxBytes int) Touched {
	type name struct{ table, index string }
	joined, places := Touched{}, map[name]int{}
	for _, index := range slices.Concat(parts...) {
		if at, found := places[name{index.Table, index.Index}]; !found {
			places[name{index.Table, index.Index}] = len(joined)
			joined = append(joined, TouchedKeys{index.Table, index.Index, slices.Clone(index.Keys)})
		} else if index.Keys == nil {
			joined[at].Keys = nil
		} else if joined[at].Keys != nil {
			joined[at].Keys = append(joined[at].Keys, index.Keys...)
		}
	}
	for i, index := range joined {
		slices.SortFunc(index.Keys, bytes.Compare)
		joined[i].Keys = slices.CompactFunc(index.Keys, bytes.Equal)
	}
	slices.SortFunc(joined, func(a, b TouchedKeys) int { return len(a.Keys) - len(b.Keys) })
	for i, index := range joined {
		if size := joined[i : i+1].Bytes(); size <= maxBytes && index.Keys != nil {
			joined[i].Keys, maxBytes = copyKeys(index.Keys), maxBytes-size
		} else {
			joined[i].Keys = nil
		}
	}
	return joined
}

// copyKeys lets go of the arenas that the keys lie in.
func copyKeys(keys [][]byte) [][]byte {
	arena, copied := bytes.Join(keys, nil), make([][]byte, len(keys))
	for i, key := range keys {
		copied[i], arena = arena[:len(key)], arena[len(key):]
	}
	return copied
}
