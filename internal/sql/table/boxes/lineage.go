package boxes

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	mostAnchors = 8
	// An anchor gets a successor once the versions that have many changes have had so many times fewChanges.
	wasteForAnchor = 8
	// A version that no anchor can be compared with is searched by the index so many times before it starts afresh.
	leastMisses = 4
)

// anchor is a version of a table that others are compared with.
type anchor struct {
	id uint64
	// rows is the root of its tree. The chunks under that may be gone.
	rows  *tree.Node
	plane region
	// used is higher for one that was used later, and wasted counts changes that a nearer anchor would have spared.
	used, wasted atomic.Uint64
}

// lineage has the anchors of one index. A change to their list makes a new one.
type lineage struct {
	anchors []*anchor
	credit  *credit
	// misses counts the searches of versions that are far from all, and clock is the highest anchor.used.
	misses, clock atomic.Uint64
}

// bytes counts twice what anchors share.
func (l *lineage) bytes() (size int) {
	const overhead = 256
	for _, a := range l.anchors {
		size += overhead + len(a.rows.Bytes()) + a.plane.bytes
	}
	return size
}

func (l *lineage) byRecentUse() []*anchor {
	type ranked struct {
		*anchor
		at uint64
	}
	order := make([]ranked, len(l.anchors))
	for i, a := range l.anchors {
		order[i] = ranked{a, a.used.Load()}
	}
	slices.SortFunc(order, func(a, b ranked) int { return cmp.Compare(b.at, a.at) })
	anchors := make([]*anchor, len(order))
	for i := range order {
		anchors[i] = order[i].anchor
	}
	return anchors
}

func (l *lineage) use(a *anchor) {
	if a.used.Load() != l.clock.Load() {
		a.used.Store(l.clock.Add(1))
	}
}

// version is an anchor and the changes since. It does not keep the anchor in memory. The zero version is far from all.
type version struct {
	anchor  uint64
	changes []change
}

func (v version) bytes() int {
	const overhead = 96
	return overhead + bytesOf(v.changes)
}

// view is a version whose anchor has been found.
type view struct {
	anchor  *anchor
	changes []change
}

var errFar = errors.New("the version is far from all that have boxes")

func versionName(lineage, table chunk.Addr) chunk.Addr {
	subtle.XORBytes(table[:], table[:], lineage[:])
	return table
}

func (c *Cache) viewOf(s *search) (view, error) {
	name := s.table.lineageName()
	l, found := c.lineages.Get(name)
	if !found {
		if _, err := c.addAnchor(&s.table, c.newRegion()); err != nil {
			return view{}, err
		} else if l, found = c.lineages.Get(name); !found {
			return view{}, errLost
		}
	}
	s.credit = l.credit
	known, isKnown := c.versions.Get(versionName(name, s.table.Addr))
	for _, a := range l.anchors {
		if a.id == known.anchor {
			l.use(a)
			return view{a, known.changes}, nil
		}
	}
	if !s.maySpend(c.firstSteps * rowsPerStep) {
		return view{}, errUnearned
	}
	if !isKnown || known.anchor != 0 {
		if v, err := s.reader().nearest(l, c.firstSteps); err == nil {
			return c.remember(&s.table, v)
		}
		c.versions.Set(versionName(name, s.table.Addr), version{})
	}
	return c.viewOfFar(s, l)
}

// viewOfFar tries again each time that the misses have doubled, and for twice as long. So it costs about as much as the
// searches by the index have, however few or many will follow.
func (c *Cache) viewOfFar(s *search, l *lineage) (view, error) {
	misses := l.misses.Add(1)
	if misses < 2 || bits.OnesCount64(misses) > 1 {
		return view{}, errFar
	}
	steps := int(min(uint64(c.mostSteps), misses*uint64(c.firstSteps)))
	if !s.maySpend(steps * rowsPerStep) {
		l.misses.Store(misses - 1)
		return view{}, errUnearned
	}
	v, err := s.reader().nearest(l, steps)
	switch {
	case err == nil:
		l.misses.Store(0)
		return c.remember(&s.table, v)
	case s.ctx.Err() == nil && (steps == c.mostSteps || misses >= leastMisses && !errors.Is(err, errFar)):
		return c.addAnchor(&s.table, c.newRegion())
	}
	return view{}, err
}

func (c *Cache) remember(t *Table, v view) (view, error) {
	count := len(v.changes)
	if count > c.mostChanges ||
		count > c.fewChanges && v.anchor.wasted.Add(uint64(count)) > uint64(wasteForAnchor*c.fewChanges) {
		v.anchor.wasted.Store(0)
		return c.anchorAt(t, v)
	}
	c.versions.Set(versionName(t.lineageName(), t.Addr), version{v.anchor.id, v.changes})
	return v, nil
}

// anchorAt makes an anchor of a view.
func (c *Cache) anchorAt(t *Table, v view) (view, error) {
	plane := c.edited(v.anchor.plane, tuple.Plane, v.changes)
	if plane.bytes > c.lineageBytes/2 {
		if plane = plane.withoutPatches(); plane.bytes > c.lineageBytes/3 {
			plane = c.newRegion()
		}
	}
	return c.addAnchor(t, plane)
}

// addAnchor drops those that have long been unused, if there are too many.
func (c *Cache) addAnchor(t *Table, plane region) (view, error) {
	rows, err := tree.ParseNode(slices.Clone(t.Rows.StoredRoot()))
	if err != nil {
		return view{}, err
	}
	added, name := &anchor{id: c.counter.Add(1), rows: rows, plane: plane}, t.lineageName()
	c.mu.Lock()
	defer c.mu.Unlock()
	next := &lineage{anchors: []*anchor{added}, credit: new(credit)}
	if l, found := c.lineages.Get(name); found {
		next.anchors, next.credit = append(next.anchors, l.byRecentUse()...), l.credit
		next.clock.Store(l.clock.Load())
	}
	added.used.Store(next.clock.Add(1))
	for len(next.anchors) > mostAnchors || len(next.anchors) > 1 && next.bytes() > c.lineageBytes {
		next.anchors = slices.Delete(next.anchors, len(next.anchors)-1, len(next.anchors))
	}
	c.lineages.Set(name, next)
	c.versions.Set(versionName(name, t.Addr), version{anchor: added.id})
	return view{anchor: added}, nil
}
