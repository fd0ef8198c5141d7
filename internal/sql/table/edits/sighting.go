package edits

import (
	"bytes"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Sighting is what one version of a table's rows has under a key. It lets other goroutines search for a Writer.
// The zero Sighting tells nothing.
type Sighting struct {
	// Row is the zero Row if the key is free.
	Row    layout.Row
	key    tuple.Tuple
	in     *Map
	inTree bool
}

// Sight is Find in the primary index. It keeps the Map and the key, which must not change.
func (m *Map) Sight(ctx context.Context, storage *Storage, primary *layout.Index, key tuple.Tuple) (Sighting, error) {
	if !m.isEmpty() {
		edit, found, err := m.find(primary.Order.AppendSortKey(make([]byte, 0, 32), key))
		if err != nil {
			return Sighting{}, err
		} else if found {
			return Sighting{Row: rowAfter(edit), key: key, in: m}, nil
		}
	}
	if m.hasEmptyTree() {
		return Sighting{key: key, in: m}, nil
	}
	row, err := m.findSettled(ctx, storage, primary, key)
	if err != nil {
		return Sighting{}, err
	}
	return Sighting{Row: row, key: key, in: m, inTree: true}, nil
}

// IsOfTree reports that no pending edit had the key.
func (s *Sighting) IsOfTree() bool { return s.inTree }

func (m *Map) hasEmptyTree() bool {
	if m.root == nil {
		return m.addr.IsZero()
	}
	return tree.Tree{Root: m.root}.Count() == 0
}

// answers reports whether a search of m for key would find the sighted row.
func (s *Sighting) answers(m *Map, key tuple.Tuple) bool {
	return s.in != nil && bytes.Equal(s.key, key) && s.in.isSameAs(m)
}

// isSameAs goes by the memory, and is for primary indexes, whose roots are at hand.
func (m *Map) isSameAs(other *Map) bool {
	return (m.root == other.root || m.hasEmptyTree() && other.hasEmptyTree()) &&
		slices.Equal(m.runs, other.runs) && slices.Equal(m.spilled, other.spilled)
}

// Foresee spares the next searches for a key their work. The Writer's own edits still come first.
func (w *Writer) Foresee(s Sighting) {
	if w.foreseen = s; s.inTree && s.Row.Exists() {
		w.found, w.foundIn = s.Row, s.in.root
	}
}
