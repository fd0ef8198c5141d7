package tree

import (
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// ErrOverlap refuses to merge two trees that have both changed the entry of some key, even in the same way.
var ErrOverlap = errors.New("both sides changed an entry")

// Merge returns the tree with the changes that lead from base to ours, and to theirs. All three must be Sorted, and out
// must read what they read. It takes whole each subtree in whose range only one side has changed anything, so it reads
// and writes only the nodes that both have.
func Merge(ctx context.Context, out chunk.ReadWriter, base, ours, theirs Tree) (Tree, error) {
	if err := errors.Join(ours.MakeEditable(ctx, out), theirs.MakeEditable(ctx, out)); err != nil {
		return Tree{}, err
	}
	seams, err := mergeSeams(ctx, base, ours, theirs)
	if err != nil {
		return Tree{}, err
	}
	parts := make([]Tree, len(seams)+1)
	err = parallel.EachInBulk(len(parts), func(i int) (err error) {
		m := merger{editor: ours.Edit(out), base: sideOf(base), ours: sideOf(ours), theirs: sideOf(theirs)}
		var low, high []byte
		if i > 0 {
			low = seams[i-1]
		}
		if i < len(seams) {
			high = seams[i]
		}
		parts[i], err = m.merge(ctx, low, high)
		return err
	})
	if err != nil {
		return Tree{}, err
	}
	return Splice(ctx, out, parts, seams)
}

// merger goes through three trees at once. Between steps, each side has passed just the keys up to the same one.
type merger struct {
	editor             *Editor
	base, ours, theirs side
	// The trails follow the paths of ours and theirs.
	ourTrail, theirTrail trail
}

// ancestor is Editor.ancestor for one of the sides that give entries.
func (m *merger) ancestor(s *side) *ancestor {
	t := &m.ourTrail
	if !m.editor.traces {
		return nil
	} else if s == &m.theirs {
		t = &m.theirTrail
	}
	return t.to(len(s.path)-1, func(depth int) frame { return s.path[depth] })
}

// merge gives a tree that is right from low on and below high. A nil bound is open.
func (m *merger) merge(ctx context.Context, low, high []byte) (Tree, error) {
	e := m.editor
	if low != nil {
		if err := m.begin(ctx, low); err != nil {
			return Tree{}, err
		}
	}
	e.rest, e.edited = nil, true
	for !m.base.hasEnded() || !m.ours.hasEnded() || !m.theirs.hasEnded() {
		last, err := m.step(ctx)
		order := -1
		if err == nil && high != nil {
			order, err = e.old.Layout.compare(ctx, last, high)
		}
		if err != nil {
			return Tree{}, err
		} else if order >= 0 {
			break
		}
	}
	return e.Finish(ctx)
}

// begin passes the keys below low, and takes ours for them. Nodes then mostly end where they will in the whole tree.
func (m *merger) begin(ctx context.Context, low []byte) error {
	reached := m.editor.old.Layout.atLeast(ctx, low)
	for _, s := range []*side{&m.base, &m.ours, &m.theirs} {
		count, err := Tree{Source: s.source, Root: s.path[0].node}.Rank(ctx, reached)
		if err == nil {
			err = s.pass(ctx, count)
		}
		if err != nil {
			return err
		}
	}
	return m.editor.copyUntil(ctx, reached)
}

// step merges some keys, and returns the last of them.
func (m *merger) step(ctx context.Context) (last []byte, _ error) {
	roles := [...]struct{ changed, other *side }{{&m.ours, &m.theirs}, {&m.theirs, &m.ours}}
	for {
		for _, role := range roles {
			if count := m.base.sharedWith(role.other); count > 0 {
				f := m.base.top()
				last = f.node.keys.at(f.index + count - 1)
				m.base.skipSome(count)
				role.other.skipSome(count)
				return last, m.take(ctx, role.changed, last)
			}
		}
		for _, role := range roles {
			if added, err := m.comesFirst(ctx, role.changed, &m.base, role.other); err != nil {
				return nil, err
			} else if added {
				head, _ := role.changed.head()
				return head.Key, m.take(ctx, role.changed, head.Key)
			}
		}
		if err := m.descend(ctx); err != nil {
			return nil, err
		}
	}
}

// comesFirst reports whether all of a side's head is known to lie before what the others have left.
func (m *merger) comesFirst(ctx context.Context, s *side, others ...*side) (bool, error) {
	own, level := s.head()
	if level < 0 {
		return false, nil
	}
	for _, other := range others {
		if next, level := other.head(); level > 0 {
			return false, nil
		} else if level == 0 {
			if order, err := m.editor.old.Layout.compare(ctx, own.Key, next.Key); order >= 0 || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// descend opens the highest of the heads. If all are entries of leaves, both sides have changed the first.
func (m *merger) descend(ctx context.Context) error {
	var highest *side
	height := 0
	for _, s := range [...]*side{&m.base, &m.ours, &m.theirs} {
		if _, level := s.head(); level > height {
			highest, height = s, level
		}
	}
	if highest == nil {
		return ErrOverlap
	}
	return highest.descend(ctx)
}

// take moves the entries of a side to the new tree, up to and with the key last.
func (m *merger) take(ctx context.Context, s *side, last []byte) error {
	for !s.hasEnded() {
		f, isThere := s.top(), false
		stop, err := f.node.search(f.index, func(key []byte) (bool, error) {
			order, err := m.editor.old.Layout.compare(ctx, key, last)
			isThere = isThere || order == 0
			return order > 0, err
		})
		if err == nil {
			err = m.takeWhole(ctx, s, stop)
		}
		switch {
		case err != nil || f.index == stop && (isThere || f.node.level == 0 && f.valid()):
			return err
		case f.valid():
			if err := s.descend(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeWhole moves the entries of the head's node before stop, as far as it need not open them. It must open a subtree
// unless the new tree has a boundary before it, and the last of a tree, which ends only because that does.
func (m *merger) takeWhole(ctx context.Context, s *side, stop int) error {
	e, from := m.editor, m.ancestor(s)
	for f := s.top(); f.index < stop; {
		if s.skipSome(e.copyRun(*f, stop, from)); f.index == stop {
			break
		}
		n, i := f.node, f.index
		if n.level > 0 && (!e.closedBelow(int(n.level)) || s.passed+s.weight() == s.total) {
			return nil
		}
		s.skip()
		if err := e.copyEntry(ctx, frame{n, i}, from); err != nil {
			return err
		}
	}
	return nil
}
