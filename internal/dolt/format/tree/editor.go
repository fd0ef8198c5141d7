package tree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Reasons for which an Editor refuses an edit.
var (
	ErrUnsorted = errors.New("edits to a tree must come in rising key order")
	ErrTooLarge = errors.New("the entry is too large")
)

// Editor makes a new tree from an old one and edits in strictly rising key order. It holds a few dozen nodes, and
// reads and writes only the nodes around the edits. Editing the empty tree is a bulk build.
//
// The result is the tree that a build from its entries gives, with one exception that Dolt shares: an entry of
// over 48 KiB can force a boundary before itself, and that boundary outlives the entry.
type Editor struct {
	old Tree
	out chunk.ReadWriter
	// rest is what remains of the old tree: in each node of a path from the root, the entries from index on.
	rest []remainder
	// open has the unfinished node of each level of the new tree.
	open []*openNode
	// closed has the finished nodes that have yet to be stored.
	closed closedNodes
	// traces is set if those get their lineages. trail follows rest.
	traces bool
	trail  trail

	edited  bool
	lastKey []byte
	addrs   []int
}

type remainder struct {
	frame
	// stop is the first entry that is not before the present edit, or -1 if that is not yet known.
	stop int
	// rightmost nodes end because the tree does, so entries that are added after them may belong in them.
	rightmost bool
}

// Edit starts a new tree, whose nodes go to out. Out must also read what t reads. After an error, drop the Editor.
func (t Tree) Edit(out chunk.ReadWriter) *Editor {
	return &Editor{
		old: t, out: out, rest: []remainder{{frame: frame{node: t.Root}, rightmost: true}},
		closed: closedNodes{cache: t.Source.Cache}, traces: t.Layout.kind == serial.KindTupleMap,
	}
}

// Put adds an entry, or replaces the key and value of an equal one. It keeps neither slice.
func (e *Editor) Put(ctx context.Context, key, value []byte) error {
	if len(key) > MaxKeySize || len(key)+len(value) > MaxEntrySize {
		return fmt.Errorf("%w: its key has %d bytes and its value %d; the limits are %d for a key and %d for both",
			ErrTooLarge, len(key), len(value), MaxKeySize, MaxEntrySize)
	}
	old, err := e.pass(ctx, key)
	if err != nil {
		return err
	}
	o, err := e.makeRoom(ctx, 0, key, len(value))
	if err != nil {
		return err
	}
	if old.node != nil && bytes.Equal(old.node.keys.at(old.index), key) {
		o.inherit(e.ancestor(), old.index, 1, true)
	}
	return e.add(ctx, o, key, value, 1)
}

// Delete removes the entry at key, if there is one.
func (e *Editor) Delete(ctx context.Context, key []byte) error {
	_, err := e.pass(ctx, key)
	return err
}

// pass copies the entries before key, and drops the one at it. It returns where that was, or the zero frame.
func (e *Editor) pass(ctx context.Context, key []byte) (dropped frame, _ error) {
	compare := e.old.Layout.compare
	if e.edited {
		if order, err := compare(ctx, e.lastKey, key); err != nil {
			return dropped, err
		} else if order >= 0 {
			return dropped, ErrUnsorted
		}
	}
	e.edited, e.lastKey = true, append(e.lastKey[:0], key...)
	if err := e.copyUntil(ctx, e.old.Layout.atLeast(ctx, key)); err != nil || len(e.rest) == 0 {
		return dropped, err
	}
	next := &e.rest[len(e.rest)-1]
	order, err := compare(ctx, next.node.keys.at(next.index), key)
	if order == 0 {
		dropped = next.frame
		next.index++
	}
	return dropped, err
}

// ancestor is the old node that entries are being taken from. It is nil unless the Editor traces.
func (e *Editor) ancestor() *ancestor {
	if !e.traces {
		return nil
	}
	return e.trail.to(len(e.rest)-1, func(depth int) frame { return e.rest[depth].frame })
}

// Finish ends the Editor, and returns the new tree, which reads from out.
// Its root is not stored: embed Root.Bytes(), or Put them.
func (e *Editor) Finish(ctx context.Context) (Tree, error) {
	t := e.old
	t.Source.Chunks = e.out
	if !e.edited {
		return t, nil
	}
	err := e.copyUntil(ctx, nil)
	for level := 0; err == nil && level < e.top(); level++ {
		if e.open[level].count > 0 {
			err = e.close(ctx, level)
		}
	}
	if err == nil {
		err = e.closed.store(ctx, e.out, e.open)
	}
	if err != nil {
		return Tree{}, err
	}
	t.Root, err = ParseNode(e.openAt(e.top()).encode())
	for _, o := range e.open {
		o.heritage.reset() // which refers to old nodes
		nodePool.Put(o)
	}
	e.open = nil
	for err == nil && t.Root.level > 0 && t.Root.count == 1 {
		t.Root, err = t.Source.child(ctx, t.Root, 0)
	}
	return t, err
}

// copyUntil moves old entries to the new tree, and stops in a leaf at the first that has reached the goal.
// Without a goal it moves all. Wherever both trees have a boundary, it moves whole subtrees without reading them.
func (e *Editor) copyUntil(ctx context.Context, reached Predicate) error {
	for i := range e.rest {
		e.rest[i].stop = -1
	}
	for len(e.rest) > 0 {
		r := &e.rest[len(e.rest)-1]
		n := r.node
		if r.index == n.count {
			e.rest = e.rest[:len(e.rest)-1]
			continue
		}
		err := r.findStop(reached)
		if err == nil {
			r.index += e.copyRun(r.frame, r.stop, e.ancestor())
		}
		rightmost := r.rightmost && r.index == n.count-1
		switch i := r.index; {
		case err != nil || n.level == 0 && i == r.stop:
			return err
		case n.level == 0 || i < r.stop && e.closedBelow(int(n.level)) && (!rightmost || reached == nil):
			r.index++
			err = e.copyEntry(ctx, frame{n, i}, e.ancestor())
		default:
			r.index++
			n, err = e.old.Source.wholeChild(ctx, n, i)
			e.rest = append(e.rest, remainder{frame: frame{node: n}, stop: -1, rightmost: rightmost})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyRun copies entries from a frame's place on and before stop, until one may end a node. It returns their number.
// It leaves the last, since that of a whole tree may have to be opened.
func (e *Editor) copyRun(f frame, stop int, from *ancestor) int {
	stop = min(stop, f.node.count-1)
	if f.index >= stop || !e.closedBelow(int(f.node.level)) {
		return 0
	}
	o := e.openAt(int(f.node.level))
	end := o.runEnd(f.node, f.index, stop)
	if end > f.index {
		o.inherit(from, f.index, end-f.index, false)
		o.addRun(f.node, f.index, end, e.old.Layout.valueAddrs)
	}
	return end - f.index
}

func (r *remainder) findStop(reached Predicate) error {
	if r.stop >= 0 {
		return nil
	}
	if reached == nil {
		r.stop = r.node.count
		return nil
	}
	// Where edits are dense, the next entry is the one.
	here, err := reached(r.node.keys.at(r.index))
	r.stop = r.index
	if !here && err == nil {
		r.stop, err = r.node.search(r.index+1, reached)
	}
	return err
}

func (e *Editor) closedBelow(level int) bool {
	for _, o := range e.open[:min(level, len(e.open))] {
		if o.count > 0 {
			return false
		}
	}
	return true
}

// top is the highest level that has entries.
func (e *Editor) top() int {
	level := max(len(e.open)-1, 0)
	for level > 0 && e.open[level].count == 0 {
		level--
	}
	return level
}

func (e *Editor) openAt(level int) *openNode {
	for len(e.open) <= level {
		e.open = append(e.open, newOpenNode(e.old.Layout.kind, uint8(len(e.open))))
	}
	return e.open[level]
}

func (e *Editor) copyEntry(ctx context.Context, f frame, from *ancestor) error {
	key, value := f.node.keys.at(f.index), f.node.values.at(f.index)
	o, err := e.makeRoom(ctx, int(f.node.level), key, len(value))
	if err != nil {
		return err
	}
	o.inherit(from, f.index, 1, false)
	return e.add(ctx, o, key, value, f.node.under(f.index))
}

// add takes an entry for which room has been made.
func (e *Editor) add(ctx context.Context, o *openNode, key, value []byte, under uint64) error {
	level := int(o.raw.Level)
	e.addrs = e.addrs[:0]
	if list := e.old.Layout.valueAddrs; list != nil && level == 0 {
		e.addrs = list(e.addrs, value)
	}
	if o.add(key, value, under, e.addrs) {
		return e.close(ctx, level)
	}
	return nil
}

// makeRoom returns the open node of a level, once an entry fits in it.
func (e *Editor) makeRoom(ctx context.Context, level int, key []byte, valueSize int) (*openNode, error) {
	o := e.openAt(level)
	if o.size()+len(key)+valueSize <= MaxEntrySize {
		return o, nil
	}
	if o.count <= min(level, 1) {
		return nil, fmt.Errorf("%w: a key of %d bytes does not fit in a node", ErrTooLarge, len(key))
	}
	return o, e.close(ctx, level)
}

// close finishes the open node of a level, and lists it in its parent with a blank for its address.
func (e *Editor) close(ctx context.Context, level int) error {
	o := e.open[level]
	defer o.reset()
	parent, err := e.makeRoom(ctx, level+1, o.lastKey, chunk.AddrSize)
	if err != nil {
		return err
	}
	var lineage *chunk.Lineage
	if e.traces {
		lineage = o.lineage()
		parent.adopt(o)
	}
	e.closed.add(o, lineage, parent.count)
	var blank chunk.Addr
	if parent.add(o.lastKey, blank[:], o.raw.Total, nil) {
		err = e.close(ctx, level+1)
	}
	if err == nil && level == 0 && e.closed.areMany() {
		err = e.closed.store(ctx, e.out, e.open)
	}
	return err
}

// Edit is one change to a tree.
type Edit struct {
	Key, Value []byte
	Delete     bool
}

// Apply runs an Editor over edits.
func (t Tree) Apply(ctx context.Context, out chunk.ReadWriter, edits iter.Seq2[Edit, error]) (Tree, error) {
	e := t.Edit(out)
	for edit, err := range edits {
		switch {
		case err != nil:
		case edit.Delete:
			err = e.Delete(ctx, edit.Key)
		default:
			err = e.Put(ctx, edit.Key, edit.Value)
		}
		if err != nil {
			return Tree{}, err
		}
	}
	return e.Finish(ctx)
}

// SetAddrs changes names in a tree of Addresses. A zero address removes its name.
func (t Tree) SetAddrs(ctx context.Context, out chunk.ReadWriter, addrs map[string]chunk.Addr) (Tree, error) {
	return t.Apply(ctx, out, func(yield func(Edit, error) bool) {
		for _, name := range slices.Sorted(maps.Keys(addrs)) {
			if addr := addrs[name]; !yield(Edit{Key: []byte(name), Value: addr[:], Delete: addr.IsZero()}, nil) {
				return
			}
		}
	})
}
