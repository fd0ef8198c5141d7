package edits

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Script has edits of one index that another goroutine has made ready for a Writer, in numbered steps. They lie close
// together, since most of what it costs to take them is fetching their memory from another core.
type Script struct {
	index *layout.Index
	edits batch
	// ends has the lengths of edits after each step.
	ends []stepEnd
}

type stepEnd struct{ entries, data int32 }

// lends reports whether a Writer keeps the memory of single steps, in place of a copy. It does if it never searches them.
func lends(index *layout.Index) bool { return !index.Primary && !index.Unique }

// NewScript returns one that expects so many steps.
func NewScript(index *layout.Index, steps int) Script {
	return Script{index: index, ends: make([]stepEnd, 1, 1+steps)}
}

// Add copies an edit into the present step. It must not put a key that may have a rival or a twin.
func (s *Script) Add(edit tree.Edit) {
	if s.edits.entries == nil { // the steps to come are taken to be like this one, in which a put may follow a delete
		count := cap(s.ends) - len(s.ends)
		if edit.Delete && !s.index.Primary {
			count *= 2
		}
		const slack = 8
		s.edits = batch{data: make([]byte, 0, count*(2*len(edit.Key)+len(edit.Value)+slack)), entries: make([]entry, 0, count)}
	}
	at := len(s.edits.data)
	s.edits.data = s.index.Order.AppendSortKey(s.edits.data, edit.Key)
	s.edits.unsorted = !s.edits.endsBefore(s.edits.data[at:])
	s.edits.endEntry(at, edit)
}

// EndStep returns the number of the step that it ends.
func (s *Script) EndStep() int {
	s.ends = append(s.ends, stepEnd{int32(len(s.edits.entries)), int32(len(s.edits.data))})
	return len(s.ends) - 2
}

// First gives the first edit of a step, which must have one.
func (s *Script) First(step int) tree.Edit {
	return s.edits.edit(s.edits.entries[s.ends[step].entries])
}

// Touch brings all that Follow reads into this core's cache.
func (s *Script) Touch() {
	chunk.TouchList(s.ends)
	if !lends(s.index) {
		chunk.TouchList(s.edits.entries)
		chunk.Touch(s.edits.data)
	}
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
	return w.countLoan(ctx, int(end.data-start.data)+len(own.entries)*entrySize)
}

// IsClearOf reports that the Writer's entries, at all keys of a Script with some edits, are still those of a Map. It can
// tell only if those keys rise, and follow all that it has edited.
func (w *Writer) IsClearOf(s *Script, sighted *Map) bool {
	own := &w.recent.batch
	if len(w.loans) > 0 {
		own = &w.loans[len(w.loans)-1]
	}
	return !s.edits.unsorted && w.moving == nil && sighted.isSameAs(&w.base) && own.endsBefore(s.edits.sortKey(s.edits.entries[0]))
}

// FollowAll is Follow for all steps. A Writer of a primary index must be clear of them.
func (w *Writer) FollowAll(ctx context.Context, s *Script) error {
	if len(s.edits.entries) == 0 {
		return nil
	}
	w.loans = append(w.loans, s.edits)
	return w.countLoan(ctx, s.edits.size())
}

func (w *Writer) countLoan(ctx context.Context, size int) error {
	if w.loanBytes += size; w.recent.size()+w.loanBytes < w.room {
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
