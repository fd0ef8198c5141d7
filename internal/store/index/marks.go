package index

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Marks is a subset of the entries of some runs, at one bit for each.
type Marks struct {
	runs []*Run
	bits []*bitset.BitSet
	// pushed has addresses that Walk was given lately. Versions of a node share nearly all their children.
	pushed []chunk.Addr
}

const maxPushed = 64 << 10

// NewMarks marks nothing.
func NewMarks(runs []*Run) *Marks {
	m := &Marks{runs: runs, pushed: make([]chunk.Addr, min(4*Count(runs...)+1, maxPushed))}
	for _, run := range runs {
		m.bits = append(m.bits, bitset.New(uint(run.Buckets)*bucketSlots))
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
func (m *Marks) Mark(addr chunk.Addr) (entry Entry, outcome Outcome, err error) {
	err = files.Guard(func() error {
		for i, run := range m.runs {
			encoded, slot, err := run.find(&addr, Checked)
			if err != nil {
				return err
			}
			if encoded == nil {
				continue
			}
			if m.bits[i].Test(slot) {
				outcome = MarkedBefore
				break
			}
			m.bits[i].Set(slot)
			entry, outcome = DecodeEntry(encoded), Marked
		}
		return nil
	})
	return entry, outcome, err
}

// Walk visits the addresses on a stack, depth first, and skips most that it was given before, in this call or another.
// visit pushes the children that it wants visited, and is expected to call Mark.
func (m *Marks) Walk(ctx context.Context, stack []chunk.Addr, visit func(addr chunk.Addr, stack []chunk.Addr) ([]chunk.Addr, error)) (err error) {
	for visits, sifted := 0, 0; err == nil; visits++ {
		if stack = stack[:sifted+len(m.sift(stack[sifted:]))]; len(stack) == 0 {
			break
		}
		sifted = len(stack) - 1
		if stack, err = visit(stack[sifted], stack[:sifted]); err == nil && visits%1024 == 0 {
			err = ctx.Err()
		}
	}
	return err
}

// sift drops repeats from addrs, in place, and prefetches for the others.
func (m *Marks) sift(addrs []chunk.Addr) []chunk.Addr {
	addrs = slices.DeleteFunc(addrs, func(addr chunk.Addr) bool {
		recent := &m.pushed[uint64(binary.LittleEndian.Uint32(addr[8:]))*uint64(len(m.pushed))>>32]
		repeat := *recent == addr && !addr.IsZero()
		*recent = addr
		return repeat
	})
	if len(addrs) > 1 {
		// A fault will show in the look-up itself.
		_ = files.Guard(func() error {
			for _, run := range m.runs {
				run.prefetch(addrs)
			}
			return nil
		})
	}
	return addrs
}

// Omits reports whether the runs may have a chunk that is unmarked.
func (m *Marks) Omits(addr chunk.Addr) (omitted bool) {
	err := files.Guard(func() error {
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
	return i >= 0 && !m.bits[i].Test(slot)
}

// Count is the number of marked entries in runs.
func (m *Marks) Count(runs ...*Run) (count uint64) {
	for _, run := range runs {
		count += uint64(m.bits[slices.Index(m.runs, run)].Count())
	}
	return count
}

// Entries yields the marked entries of runs, in order of address and each chunk once.
func (m *Marks) Entries(runs ...*Run) iter.Seq2[Entry, error] {
	return union(runs, func(run *Run) iter.Seq2[Entry, error] {
		return run.scan(m.bits[slices.Index(m.runs, run)].Test)
	})
}

// Unmarked yields the other entries of a run.
func (m *Marks) Unmarked(run *Run) iter.Seq2[Entry, error] {
	bits := m.bits[slices.Index(m.runs, run)]
	return run.scan(func(slot uint) bool { return !bits.Test(slot) })
}
