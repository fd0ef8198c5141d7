package patch

import (
	"bytes"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// strand is a part of the row in which keys rise: the sources of one side of a merge, or all of them.
type strand struct {
	keyIndex
	// cursor is the script's. Keys before next have been sought already.
	cursor, next int
}

// strands are the two parts of a row. The script has the cursor of the first, and keeps the other's aside.
type strands [2]*strand

// divide begins the strands of a row. The sources from firstMerged on are those of the second.
func (w *workshop) divide(r *row, firstMerged int) strands {
	split := 0
	for i := range r.nodes {
		if r.sourceOf[i] < firstMerged {
			split += r.nodes[i].Len()
		}
	}
	own, merged := &w.strands[0], &w.strands[1]
	own.reset(r, split)
	merged.reset(r, r.count)
	own.cursor, own.next, merged.cursor, merged.next = 0, 0, 0, split
	return strands{own, merged}
}

// comesSoon reports whether a key is one of the few after the one at i. That one then lies before it, and need not be
// sought behind it.
func comesSoon(key []byte, n *chunk.Node, i int) bool {
	const few = 16
	for next := i; next < min(i+few, n.Len()); next++ {
		if bytes.Equal(n.Keys.At(next), key) {
			return next > i
		}
	}
	return false
}

// match is an old entry with the key of a wanted one. From there on, so many entries are alike.
type match struct {
	found     bool
	at, alike int
}

func (s *strand) match(wanted *chunk.Node, i int) (m match) {
	first := max(s.cursor, s.next)
	if first >= s.end || comesSoon(s.key(first), wanted, i) {
		return m
	}
	if m.at, m.found = s.find(wanted.Keys.At(i), first); m.found {
		from, place := s.row.at(m.at)
		s.next, m.alike = m.at+1, wanted.Alike(i, from, place)
	}
	return m
}
