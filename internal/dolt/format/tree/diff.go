package tree

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Difference is a key whose entry is not the same in two trees. From.Key is nil if it was added, To.Key if it was
// removed. Under a collation the two keys may differ in their bytes, and that alone is a difference.
type Difference struct{ From, To Entry }

// Key is the key in the newer tree that has it.
func (d Difference) Key() []byte {
	if d.To.Key != nil {
		return d.To.Key
	}
	return d.From.Key
}

// Differ steps through the differences of two trees of one layout in key order, and skips the subtrees that they share.
type Differ struct {
	compare  Compare
	from, to side
	ahead    diffAhead
	// exhaustive makes equal entries count as differences.
	exhaustive bool
	within     Range
}

// Range places a key: it is negative before the range, zero in it, and positive after it.
type Range func(key []byte) int

// Narrow makes the Differ pass over the keys outside a range, without reading their nodes. Nil stands for all keys.
func (d *Differ) Narrow(within Range) { d.within = within }

// side is the unvisited part of a tree: in each node of a path from the root, the entries from index on.
type side struct {
	source Source
	path   []frame
	// passed counts the leaf entries before that part, and total those of the tree.
	passed, total uint64
}

func sideOf(t Tree) side {
	return side{source: t.Source, path: []frame{{node: t.Root}}, total: t.Count()}
}

// NewDiffer starts before the first difference.
func NewDiffer(ctx context.Context, from, to Tree) (*Differ, error) {
	return ResumeDiffer(ctx, from, to, SameEntries, Progress{})
}

func newDiffer(from, to Tree) *Differ {
	return &Differ{compare: to.Layout.compare, from: sideOf(from), to: sideOf(to)}
}

// Likeness says how far the bytes of one tree mean the same in another.
type Likeness int

const (
	// SameEntries are trees in which equal bytes are equal entries.
	SameEntries Likeness = iota
	// SameKeys are trees whose values cannot be compared. Every key is then a difference.
	SameKeys
	// Unrelated are trees whose keys cannot be compared. All of one is removed, and then all of the other is added.
	Unrelated
)

// Progress is how many entries of each tree a Differ has passed.
type Progress struct{ From, To uint64 }

// ResumeDiffer starts where a Differ of the same trees had got to. The zero Progress is the start.
func ResumeDiffer(ctx context.Context, from, to Tree, likeness Likeness, at Progress) (*Differ, error) {
	from, to, err := sortedForDiff(ctx, from, to, likeness)
	if err != nil {
		return nil, err
	}
	d := newDiffer(from, to)
	d.exhaustive = likeness != SameEntries
	if likeness == Unrelated {
		d.compare = func(context.Context, []byte, []byte) (int, error) { return -1, nil }
	}
	return d, errors.Join(d.from.pass(ctx, at.From), d.to.pass(ctx, at.To))
}

// Progress counts up to the difference that Next last returned, and includes it.
func (d *Differ) Progress() Progress { return Progress{d.from.passed, d.to.passed} }

// Next returns the next difference, or false after the last.
func (d *Differ) Next(ctx context.Context) (Difference, bool, error) {
	for {
		if d.within != nil {
			d.from.narrow(d.within)
			d.to.narrow(d.within)
		}
		from, fromLevel := d.from.head()
		to, toLevel := d.to.head()
		var err error
		switch {
		case fromLevel < 0 && toLevel < 0:
			return Difference{}, false, nil
		case !d.exhaustive && d.skipShared():
		case fromLevel > 0 && fromLevel >= toLevel:
			err = d.descend(ctx, &d.from)
		case toLevel > 0:
			err = d.descend(ctx, &d.to)
		default:
			difference, err := d.take(ctx, from, to)
			return difference, err == nil, err
		}
		if err != nil {
			return Difference{}, false, err
		}
	}
}

// skipShared passes the heads if they are equal, and then as many more equal entries as their nodes have.
func (d *Differ) skipShared() bool {
	count := d.from.sharedWith(&d.to)
	if count > 0 {
		d.from.skipSome(count)
		d.to.skipSome(count)
	}
	return count > 0
}

// sharedWith counts the equal entries from the heads of two sides on, within their nodes.
func (s *side) sharedWith(other *side) int {
	if s.hasEnded() || other.hasEnded() || s.top().node.level != other.top().node.level {
		return 0
	}
	a, b := s.top(), other.top()
	// The address of a subtree stands for its last key too.
	isLeaf := a.node.level == 0
	if isLeaf && !bytes.Equal(a.node.keys.at(a.index), b.node.keys.at(b.index)) {
		return 0
	}
	count := a.node.values.sharedWith(a.index, &b.node.values, b.index, min(a.node.count-a.index, b.node.count-b.index))
	if isLeaf {
		count = a.node.keys.sharedWith(a.index, &b.node.keys, b.index, count)
	}
	return count
}

// sharedWith counts how many items from i on are equal to those of other from j on, up to most.
func (it *items) sharedWith(i int, other *items, j, most int) (count int) {
	own, others := it.between(i, i+most), other.between(j, j+most)
	same := chunk.CommonPrefix(own, others)
	if it.width > 0 && it.width == other.width {
		return same / it.width
	}
	for start, otherStart := it.start(i), other.start(j); count < most; count++ {
		if end := it.start(i+count+1) - start; end > same || end != other.start(j+count+1)-otherStart {
			break
		}
	}
	return count
}

// take consumes the lesser of two leaf entries, or both if their keys are equal. A side that has ended has no key.
func (d *Differ) take(ctx context.Context, from, to Entry) (difference Difference, err error) {
	var order int
	switch {
	case to.Key == nil:
		order = -1
	case from.Key == nil:
		order = 1
	default:
		order, err = d.compare(ctx, from.Key, to.Key)
	}
	if order <= 0 {
		difference.From = from
		d.from.skip()
	}
	if order >= 0 {
		difference.To = to
		d.to.skip()
	}
	return difference, err
}

// head returns the next entry with the level of its node, or -1 at the end.
func (s *side) head() (Entry, int) {
	if s.hasEnded() {
		return Entry{}, -1
	}
	f := s.top()
	entry := Entry{f.node.keys.at(f.index), f.node.values.at(f.index)}
	if entry.Key == nil {
		entry.Key = []byte{}
	}
	return entry, int(f.node.level)
}

// hasEnded also leaves the nodes that have, so that the top is then at the head.
func (s *side) hasEnded() bool {
	for len(s.path) > 0 && !s.top().valid() {
		s.path = s.path[:len(s.path)-1]
	}
	return len(s.path) == 0
}

func (s *side) top() *frame { return &s.path[len(s.path)-1] }

// narrow skips what lies before a range, and ends once a key after it has been seen. A subtree has its last key.
func (s *side) narrow(within Range) {
	for entry, level := s.head(); level >= 0; entry, level = s.head() {
		switch place := within(entry.Key); {
		case place < 0:
			s.skip()
		case place > 0 && (level == 0 || s.path[len(s.path)-1].isPast(within)):
			s.path = nil
		default:
			return
		}
	}
}

// isPast reports whether the entry before a frame's place lies after a range, and so all from there on does too.
func (f frame) isPast(within Range) bool { return f.index > 0 && within(f.node.keys.at(f.index-1)) > 0 }

// weight counts the leaf entries under the head.
func (s *side) weight() uint64 {
	f := s.path[len(s.path)-1]
	return f.node.under(f.index)
}

func (s *side) skip() { s.skipSome(1) }

// skipSome passes entries of the head's node.
func (s *side) skipSome(count int) {
	f := &s.path[len(s.path)-1]
	s.passed += f.node.before(f.index+count) - f.node.before(f.index)
	f.index += count
}

// pass skips the first count leaf entries, and reads only the nodes on the way to the next.
func (s *side) pass(ctx context.Context, count uint64) error {
	for s.passed < count {
		if _, level := s.head(); level < 0 {
			return nil
		}
		if s.passed+s.weight() <= count {
			s.skip()
		} else if err := s.descend(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *side) descend(ctx context.Context) error {
	f := s.path[len(s.path)-1]
	n, err := s.source.wholeChild(ctx, f.node, f.index)
	if err == nil {
		s.path[len(s.path)-1].index++
		s.path = append(s.path, frame{node: n})
	}
	return err
}

// Diff yields what a Differ gives, or ends with an error.
func Diff(ctx context.Context, from, to Tree) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		d, err := NewDiffer(ctx, from, to)
		if err != nil {
			yield(Difference{}, err)
			return
		}
		for {
			difference, ok, err := d.Next(ctx)
			if !ok && err == nil || !yield(difference, err) || err != nil {
				return
			}
		}
	}
}
