package edits

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Script has edits of one index that another goroutine has made ready for a Writer, in numbered steps. They lie close
// together, since most of what it costs to take them is fetching their memory from another core.
type Script struct {
	index *layout.Index
	edits batch
	// ends has the lengths of edits after each step.
	ends    []stepEnd
	sortKey []byte
}

type stepEnd struct{ entries, data int32 }

// lends reports whether a Writer keeps the memory of a Script, in place of a copy. It does if it never searches its edits.
func lends(index *layout.Index) bool { return !index.Primary && !index.Unique }

// Begin empties the Script, for the edits of an index.
func (s *Script) Begin(index *layout.Index) {
	last := s.edits
	if s.index != nil && lends(s.index) || lends(index) { // the last part's size is the best guess
		s.edits = batch{data: make([]byte, 0, len(last.data)*9/8), entries: make([]entry, 0, len(last.entries))}
	} else {
		s.edits = batch{data: last.data[:0], entries: last.entries[:0]}
	}
	s.index, s.ends = index, append(s.ends[:0], stepEnd{})
}

// Add copies an edit into the present step. It must not put a key that may have a rival or a twin.
func (s *Script) Add(edit tree.Edit) {
	s.sortKey = s.index.Order.AppendSortKey(s.sortKey[:0], edit.Key)
	s.edits.addLast(s.sortKey, edit)
}

// EndStep returns the number of the step that it ends.
func (s *Script) EndStep() int {
	s.ends = append(s.ends, stepEnd{int32(len(s.edits.entries)), int32(len(s.edits.data))})
	return len(s.ends) - 2
}

// First gives the first edit of a step, which must have one. It is valid until the next Begin.
func (s *Script) First(step int) tree.Edit {
	return s.edits.edit(s.edits.entries[s.ends[step].entries])
}

// Follow makes the edits of a step. Nothing may be added to the Script any more.
func (w *Writer) Follow(ctx context.Context, s *Script, step int) error {
	start, end := s.ends[step], s.ends[step+1]
	own := batch{data: s.edits.data[:end.data], entries: s.edits.entries[start.entries:end.entries]}
	if len(own.entries) == 0 {
		return nil
	} else if !lends(w.index) {
		return w.copy(ctx, &own)
	}
	if last := len(w.loans) - 1; last >= 0 && w.loans[last].isJustBefore(&own) {
		loan := &w.loans[last]
		loan.data, loan.entries = own.data, loan.entries[:len(loan.entries)+len(own.entries)]
	} else {
		w.loans = append(w.loans, own)
	}
	if w.loanBytes += int(end.data-start.data) + len(own.entries)*entrySize; w.recent.size()+w.loanBytes < w.room {
		return nil
	}
	return w.copyLoans(ctx)
}

// isJustBefore reports whether the entries of two batches are adjacent in memory.
func (b *batch) isJustBefore(next *batch) bool {
	count := len(b.entries)
	return count < cap(b.entries) && &b.entries[:count+1][count] == &next.entries[0]
}

func (w *Writer) copyLoans(ctx context.Context) error {
	for i := range w.loans {
		if err := w.copy(ctx, &w.loans[i]); err != nil {
			return err
		}
	}
	w.loans, w.loanBytes = nil, 0
	return nil
}

func (w *Writer) copy(ctx context.Context, from *batch) error {
	for _, e := range from.entries {
		if err := w.addBy(ctx, from.sortKey(e), from.edit(e)); err != nil {
			return err
		}
	}
	return nil
}

// FindAgain is Find for a key that has been sighted. It keeps neither that key nor the one of the Sighting.
func (w *Writer) FindAgain(ctx context.Context, s Sighting, key tuple.Tuple) (layout.Row, error) {
	s.key = key
	w.foreseen = s
	defer func() { w.foreseen = Sighting{} }()
	return w.Find(ctx, key)
}
