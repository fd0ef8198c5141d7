package fastpath

import (
	"slices"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// path is the way to the rows of one source: a search of an index, and the conditions that it leaves.
type path struct {
	source int
	index  *layout.Index
	// equal fix the leading columns of the index. The next is limited by a list, or by bounds.
	equal              []term
	list, lower, upper *term
	relation           *term
	reverse            bool
	// widens marks a search of a spatial index for the nearest rows.
	widens bool
	// rest must hold for a row to match. after are tested on joined rows, even on those that a LEFT JOIN made up.
	rest, after []term
	// certain marks the path that the engine takes too, or one with a single row, if there is no other source.
	certain bool
}

func (a *path) findsOneRow() bool { return a.index.Unique && len(a.equal) == len(a.index.Declared) }

// isOneRange counts an area as one.
func (a *path) isOneRange() bool { return a.list == nil && len(a.rest) == 0 }

// rank is higher for a path that is likely to read fewer rows, and zero for one that reads all.
func (a *path) rank() int {
	const bound, column, oneRow = 1, 4, 1 << 10
	rank := column * len(a.equal)
	switch {
	case a.findsOneRow():
		return oneRow
	case a.list != nil, a.relation != nil:
		return rank + column - bound
	case a.lower != nil && a.upper != nil:
		return rank + 2*bound
	case a.lower != nil || a.upper != nil:
		return rank + bound
	}
	return rank
}

// choosePaths puts the sources in the order in which to read them. Each but the first must be searched by a column of
// an earlier one. It knows no statistics: a poor choice soon runs past maxExamined, and is left to the engine.
func (p *planner) choosePaths() (paths []*path) {
	read := make([]bool, len(p.sources))
	asWritten := slices.ContainsFunc(p.sources, func(s source) bool { return s.optional })
	for len(paths) < len(p.sources) {
		var best *path
		for source := range p.sources {
			if read[source] || asWritten && source != len(paths) {
				continue
			}
			a := p.pathTo(source, read)
			joins := a != nil && (len(paths) == 0 ||
				slices.ContainsFunc(a.equal, func(t term) bool { return t.left != t.right }))
			if joins && (best == nil || a.rank() > best.rank()) {
				best = a
			}
		}
		if best == nil {
			return nil
		}
		p.pending = without(p.pending, p.termsFor(best.source, read))
		read[best.source] = true
		for _, t := range p.pending {
			if t.on == inWhere && read[t.left.source] && read[t.right.source] {
				best.after = append(best.after, t)
			}
		}
		p.pending = without(p.pending, best.after)
		paths = append(paths, best)
	}
	if len(p.pending) > 0 || slices.ContainsFunc(p.conditions, isRelation) && len(paths) > 1 {
		return nil
	}
	return paths
}

func isRelation(c condition) bool { return c.relation != nil }

func without(terms, dropped []term) []term {
	return slices.DeleteFunc(slices.Clone(terms), func(t term) bool { return slices.Contains(dropped, t) })
}

// termsFor lists the conditions that decide which rows of a source match the rows of those read before.
func (p *planner) termsFor(source int, read []bool) (terms []term) {
	on := inWhere
	if p.sources[source].optional {
		on = source
	}
	known := func(c column) bool { return c.source == source || read[c.source] }
	for _, t := range p.pending {
		if t.on == on && known(t.left) && known(t.right) {
			terms = append(terms, t)
		}
	}
	return terms
}

// pathTo returns the best path to a source, or nil if the engine has a kind that is not known here.
func (p *planner) pathTo(source int, read []bool) *path {
	terms, l := p.termsFor(source, read), p.layouts[source]
	var best *path
	// tempting are the indexes that the engine might search, and exact those that it prefers, as they leave nothing to
	// test.
	var tempting, exact []*layout.Index
	for _, index := range append([]*layout.Index{l.Primary}, l.Indexes...) {
		if mentions(terms, source, index) {
			tempting = append(tempting, index)
		}
		a := pathBy(index, source, terms)
		if a == nil {
			continue
		}
		if a.isOneRange() && (len(a.equal) > 0 || a.rank() > 0 && index == l.Primary) {
			exact = append(exact, index)
		}
		if best == nil || p.prefers(a, best) {
			best = a
		}
	}
	if best == nil {
		return nil
	}
	alone := func(indexes []*layout.Index) bool { return len(indexes) == 1 && indexes[0] == best.index }
	best.certain = best.findsOneRow() || alone(exact) || len(tempting) == 0 && best.index == l.Primary ||
		alone(tempting) && !mentions(best.rest, source, best.index)
	return best
}

// mentions reports whether a term is about a column of an index. The engine searches even by one that is not the first.
func mentions(terms []term, source int, index *layout.Index) bool {
	return slices.ContainsFunc(index.Declared, func(position int) bool {
		return slices.ContainsFunc(terms, about(column{source, position}))
	})
}

// prefers lets the order that is asked for decide between paths of one rank.
func (p *planner) prefers(a, b *path) bool {
	if a.rank() != b.rank() {
		return a.rank() > b.rank()
	}
	return len(p.sources) == 1 && p.followsIndex(a) && !p.followsIndex(b)
}

func about(c column) func(term) bool {
	return func(t term) bool { return t.left == c || t.right == c }
}

// pathBy returns nil for an index that cannot be used. Only a spatial one can serve a relation.
func pathBy(index *layout.Index, source int, terms []term) *path {
	a := &path{source: source, index: index, rest: terms}
	take := func(position int, suits func(term) bool) *term {
		isAbout := about(column{source, position})
		i := slices.IndexFunc(a.rest, func(t term) bool { return isAbout(t) && t.tag == nil && suits(t) })
		if i < 0 {
			return nil
		}
		taken := a.rest[i]
		a.rest = without(a.rest, []term{taken})
		return &taken
	}
	relates := func(t term) bool { return t.relation != nil }
	switch {
	case index.Spatial && index.Searchable:
		if a.relation = take(index.Declared[0], relates); a.relation == nil {
			return nil
		}
	case index.IsOrdered():
		for _, position := range index.Declared {
			if fixed := take(position,
				func(t term) bool { return t.comparison == equal && len(t.values) <= 1 }); fixed != nil {
				a.equal = append(a.equal, *fixed)
				continue
			}
			if a.list = take(position, func(t term) bool { return t.comparison == equal }); a.list == nil {
				a.lower = take(position, func(t term) bool { return t.comparison&^equal == greater })
				a.upper = take(position, func(t term) bool { return t.comparison&^equal == less })
			}
			break
		}
	default:
		return nil
	}
	if slices.ContainsFunc(a.rest, relates) {
		return nil
	}
	return a
}

// keyOrder lists the columns by which a path gives its rows. They leave no ties.
func (p *planner) keyOrder(a *path) (columns []column) {
	if a.relation != nil {
		return nil
	}
	for _, position := range slices.Concat(a.index.Declared[len(a.equal):], p.layouts[a.source].Primary.Declared) {
		if c := (column{a.source, position}); !a.fixes(c) && !slices.Contains(columns, c) {
			columns = append(columns, c)
		}
	}
	return columns
}

func (a *path) fixes(c column) bool {
	return c.source == a.source && slices.Contains(a.index.Declared[:len(a.equal)], c.position)
}

// wantedOrder is the ORDER BY without the columns that a path fixes, and without repeats.
func (p *planner) wantedOrder(a *path) (wanted []sortColumn) {
	for _, by := range p.sortBy {
		if !a.fixes(by.column) &&
			!slices.ContainsFunc(wanted, func(s sortColumn) bool { return s.column == by.column }) {
			wanted = append(wanted, by)
		}
	}
	return wanted
}

// followsIndex reports whether the ORDER BY is the whole order of a path, forwards or backwards.
func (p *planner) followsIndex(a *path) bool {
	wanted := p.wantedOrder(a)
	return a.relation == nil && slices.EqualFunc(wanted, p.keyOrder(a), func(by sortColumn, c column) bool {
		return by.column == c && by.descending == wanted[0].descending
	})
}

// readsInOrder reports whether the rows need no sorting, and turns the first path round if that is what it takes.
func (p *planner) readsInOrder(paths []*path) bool {
	multiplies := func(a *path) bool { return !a.findsOneRow() }
	if len(p.sortBy) == 0 || !slices.ContainsFunc(paths, multiplies) {
		return true
	}
	if slices.ContainsFunc(paths[1:], multiplies) || !p.followsIndex(paths[0]) {
		return false
	}
	wanted := p.wantedOrder(paths[0])
	paths[0].reverse = len(wanted) > 0 && wanted[0].descending
	return true
}
