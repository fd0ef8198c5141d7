package index

import (
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Marks is a subset of the entries of some runs, at one bit for each. Walks may run side by side.
type Marks struct {
	runs []*Run
	bits []bitmap
	// pushed remembers addresses that Walk was given lately, so that it can skip their repeats.
	pushed *chunk.RepeatFilter
}

// NewMarks returns marks for runs, with no entry marked.
func NewMarks(runs []*Run) *Marks {
	m := &Marks{runs: runs, pushed: chunk.NewRepeatFilter(Count(runs...))}
	for _, run := range runs {
		m.bits = append(m.bits, make(bitmap, run.Buckets*bucketSlots/64+1))
	}
	return m
}

// Outcome is what Mark found.
type Outcome uint8

// The outcomes of Mark.
const (
	Absent Outcome = iota
	Marked
	MarkedBefore
)

// Mark marks every copy of a chunk, and returns the entry of the newest. Its look-ups are Checked.
func (m *Marks) Mark(addr chunk.Addr) (Entry, Outcome, error) {
	entry, _, outcome, err := m.MarkInRun(addr)
	return entry, outcome, err
}

// MarkInRun is Mark, and also says which of the runs has the entry.
func (m *Marks) MarkInRun(addr chunk.Addr) (entry Entry, which int, outcome Outcome, err error) {
	var i int
	err = despiteFaults(m.runs, func() error {
		for ; i < len(m.runs); i++ {
			encoded, slot, err := m.runs[i].find(&addr, Checked)
			if err != nil {
				return err
			}
			if encoded == nil {
				continue
			}
			if !m.bits[i].set(slot) {
				outcome = MarkedBefore
				break
			}
			entry, which, outcome = DecodeEntry(encoded), i, Marked
		}
		return nil
	})
	return entry, which, outcome, err
}

// Walk visits the addresses on a stack, depth first. It skips most addresses that it has been given before, in this
// call or another. visit should call Mark, and push the children that it wants visited.
func (m *Marks) Walk(
	ctx context.Context, stack []chunk.Addr, visit func(addr chunk.Addr, stack []chunk.Addr) ([]chunk.Addr, error),
) (err error) {
	for visits, filtered := 0, 0; err == nil; visits++ {
		stack = stack[:filtered+len(m.dropRepeats(stack[filtered:]))]
		if len(stack) == 0 {
			break
		}
		filtered = len(stack) - 1
		if stack, err = visit(stack[filtered], stack[:filtered]); err == nil && visits%1024 == 0 {
			err = ctx.Err()
		}
	}
	return err
}

// dropRepeats drops repeats from addrs, in place, and prefetches for the others.
func (m *Marks) dropRepeats(addrs []chunk.Addr) []chunk.Addr {
	addrs = m.pushed.DropRepeats(addrs)
	if len(addrs) > 1 {
		// A fault will show in the look-up itself.
		_ = files.CatchFaults(func() error {
			for _, run := range m.runs {
				run.prefetch(addrs)
			}
			return nil
		})
	}
	return addrs
}

// Omits reports whether the runs have the chunk and it is unmarked. It is also true if the look-up fails.
func (m *Marks) Omits(addr chunk.Addr) (omitted bool) {
	err := despiteFaults(m.runs, func() error {
		for _, run := range m.runs {
			encoded, slot, err := run.find(&addr, Checked)
			if err != nil || encoded != nil {
				omitted = encoded != nil && m.omits(run, slot)
				return err
			}
		}
		return nil
	})
	return omitted || err != nil
}

// Visible yields the entries of a run that Find would not pass over.
func Visible(run *Run, sweep *Marks) iter.Seq2[Entry, error] {
	return run.scan(func(slot uint) bool { return !sweep.omits(run, slot) })
}

// omits reports whether the entry is in one of the runs, and unmarked. A nil Marks omits nothing.
func (m *Marks) omits(run *Run, slot uint) bool {
	if m == nil {
		return false
	}
	i := slices.Index(m.runs, run)
	return i >= 0 && !m.bits[i].has(slot)
}

// Count is the number of marked entries in runs.
func (m *Marks) Count(runs ...*Run) (count uint64) {
	for _, run := range runs {
		count += m.bits[slices.Index(m.runs, run)].count()
	}
	return count
}

// Entries yields the marked entries of runs, in order of address and each chunk once.
func (m *Marks) Entries(runs ...*Run) iter.Seq2[Entry, error] {
	return union(runs, func(run *Run) iter.Seq2[Entry, error] {
		return run.scan(m.bits[slices.Index(m.runs, run)].has)
	})
}

// Unmarked yields the other entries of a run.
func (m *Marks) Unmarked(run *Run) iter.Seq2[Entry, error] {
	bits := m.bits[slices.Index(m.runs, run)]
	return run.scan(func(slot uint) bool { return !bits.has(slot) })
}
