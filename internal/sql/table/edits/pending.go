package edits

import (
	"bytes"
	"container/heap"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// pending is edits in sorted runs, none of them empty. Where several have an edit for a key, the newest counts.
type pending struct {
	// spilled are the older runs, oldest first. Their tiers never rise.
	spilled []*spilledRun
	// runs are in memory, oldest first.
	runs []*run
}

func (p pending) isEmpty() bool { return len(p.runs)+len(p.spilled) == 0 }

// count includes the edits that newer ones override.
func (p pending) count() (count int) {
	for _, run := range p.spilled {
		count += run.count
	}
	for _, run := range p.runs {
		count += run.count
	}
	return count
}

// unspilled is the size of the runs in memory.
func (p pending) unspilled() (size int) {
	for _, run := range p.runs {
		size += run.size
	}
	return size
}

// size is that of all runs, wherever they are.
func (p pending) size() int64 {
	size := int64(p.unspilled())
	for _, run := range p.spilled {
		size += run.file.size
	}
	return size
}

func (p pending) memory() int {
	size := p.unspilled()
	for _, run := range p.spilled {
		size += run.memory()
	}
	return size
}

// cameInOrder reports that all edits are in memory, and that each came with a higher key than the one before.
func (p pending) cameInOrder() bool {
	for i, run := range p.runs {
		if b := run.edits(); b.scattered || i > 0 && !p.runs[i-1].edits().endsBefore(b.sortKey(b.entries[0])) {
			return false
		}
	}
	return len(p.spilled) == 0
}

// lastKeys gives the highest sort key of each run.
func (p pending) lastKeys() (keys [][]byte) {
	for _, run := range p.spilled {
		keys = append(keys, run.lastKeyOf(len(run.fences)-1))
	}
	for _, run := range p.runs {
		b := run.edits()
		keys = append(keys, b.sortKey(b.entries[len(b.entries)-1]))
	}
	return keys
}

// find looks for the identifying start of a sort key. It relies on uniqueness: the newest run that has any edit with
// the prefix also has the last word on it.
func (p pending) find(prefix []byte) (_ tree.Edit, found bool, _ error) {
	for _, run := range slices.Backward(p.runs) {
		if edit, found := run.edits().find(prefix); found {
			return edit, true, nil
		}
	}
	if len(p.spilled) == 0 {
		return tree.Edit{}, false, nil
	}
	probe := probeFor(prefix)
	for _, run := range slices.Backward(p.spilled) {
		if !run.filter.mayHave(probe) {
			continue
		}
		if edit, found, err := run.find(prefix); found || err != nil {
			return edit, found, err
		}
	}
	return tree.Edit{}, false, nil
}

// cut returns the sort keys between about so many parts of equal size, and nil at either end.
func (p pending) cut(parts int) [][]byte {
	const samplesPerPart = 64
	if parts <= 1 {
		return [][]byte{nil, nil}
	}
	var samples [][]byte
	step := max(p.count()/(parts*samplesPerPart), 1)
	next := 0 // carried from run to run, so that short runs are not all sampled at their starts
	for _, run := range p.spilled {
		for ; next < run.count; next += step {
			samples = append(samples, run.lastKeyOf(next*len(run.fences)/run.count))
		}
		next -= run.count
	}
	for _, run := range p.runs {
		b := run.edits()
		for ; next < len(b.entries); next += step {
			samples = append(samples, b.sortKey(b.entries[next]))
		}
		next -= len(b.entries)
	}
	slices.SortFunc(samples, bytes.Compare)
	bounds := [][]byte{nil}
	for i := 1; i < parts; i++ {
		bounds = append(bounds, samples[i*len(samples)/parts])
	}
	return append(slices.CompactFunc(bounds, bytes.Equal), nil)
}

// each visits the newest edit of each key from low on and below high, in order. A nil bound is open.
// What visit is given is valid only during the call.
func (p pending) each(ctx context.Context, low, high []byte, visit func(sortKey []byte, edit tree.Edit) error) error {
	const betweenChecks = 4096
	cursors, err := p.seek(low)
	var previous []byte
	for seen := 0; err == nil && len(cursors) > 0; seen++ {
		first := cursors[0]
		if high != nil && bytes.Compare(first.sortKey, high) >= 0 {
			break
		}
		if seen%betweenChecks == betweenChecks-1 && ctx.Err() != nil {
			return ctx.Err()
		}
		if seen == 0 || !bytes.Equal(first.sortKey, previous) {
			if err := visit(first.sortKey, first.edits.edit(first.edits.entries[first.at])); err != nil {
				return err
			}
			previous = append(previous[:0], first.sortKey...)
		}
		err = first.moveTo(first.at + 1)
		if first.sortKey == nil {
			heap.Pop(&cursors)
		} else if len(cursors) > 1 {
			heap.Fix(&cursors, 0)
		}
	}
	return err
}

// seek returns a cursor for each run that has edits from low on.
func (p pending) seek(low []byte) (cursors cursorHeap, _ error) {
	for _, run := range p.spilled {
		c := &cursor{age: len(cursors), run: run, nextBlock: run.blockAt(low), reader: new(blockReader)}
		c.edits = &c.reader.edits
		if err := c.moveTo(0); err != nil {
			return nil, err
		}
		cursors = append(cursors, c)
	}
	for _, run := range p.runs {
		cursors = append(cursors, &cursor{age: len(cursors), edits: run.edits()})
	}
	for _, c := range cursors {
		if err := c.moveTo(c.edits.search(low)); err != nil {
			return nil, err
		}
	}
	cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.sortKey == nil })
	heap.Init(&cursors)
	return cursors, nil
}

// cursor is at an edit of a run in memory, or of the present block of a spilled one.
type cursor struct {
	// sortKey is nil once the run has ended. head is its first bytes, which decide most comparisons.
	sortKey []byte
	head    uint64
	// age is higher in a newer run.
	age   int
	edits *batch
	at    int

	run       *spilledRun
	nextBlock int
	reader    *blockReader
}

// moveTo goes to an edit of the present block, or else to the first of the next.
func (c *cursor) moveTo(at int) error {
	c.at, c.sortKey = at, nil
	if at == len(c.edits.entries) {
		if c.run == nil || c.nextBlock == len(c.run.fences) {
			return nil
		}
		if err := c.reader.read(c.run, c.nextBlock); err != nil {
			return err
		}
		c.at, c.nextBlock = 0, c.nextBlock+1
	}
	c.sortKey = c.edits.sortKey(c.edits.entries[c.at])
	c.head = headOf(c.sortKey)
	return nil
}

// cursorHeap implements heap.Interface. Its first cursor has the lowest key, and the newest edit of that.
type cursorHeap []*cursor

func (h *cursorHeap) Len() int      { return len(*h) }
func (h *cursorHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursorHeap) Push(c any)    { *h = append(*h, c.(*cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *cursorHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	if a.head != b.head {
		return a.head < b.head
	}
	order := bytes.Compare(a.sortKey, b.sortKey)
	return order < 0 || order == 0 && a.age > b.age
}
