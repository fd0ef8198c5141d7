package merge

import (
	"cmp"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Neither a name nor a tag says which table or column of one commit is which of another. Names are given again, and a tag
// is a hash of the names that a column and its table had at first. So a tag means identity only across one commit, and
// all else is worked out from those steps.

// Lineage relates the tables and columns of a side to those of a base, which need not be its ancestor.
// It reads history only once it is asked.
type Lineage struct {
	ways Ways
	mu   sync.Mutex
	// behind leads from the common ancestor to the base, and ahead to the side.
	behind, ahead *descent
	waysOverlap   bool
	mayRetell     bool
	inFull        bool
	renamed       map[string]string
}

// Ways gives those from a common ancestor to the base and to the side. With inFull, no column is renamed between legs,
// or gets a type that changes its values.
type Ways func(ctx *sql.Context, inFull bool) (behind, ahead Way, err error)

// NewLineage calls ways at most twice.
func NewLineage(ways Ways) *Lineage { return &Lineage{ways: ways} }

// DirectWays are for root values between which only the legs, if any, matter.
func DirectWays(base, side chunk.Addr, legs ...Leg) (behind, ahead Way, _ error) {
	return Way{From: base}, Way{From: base, Legs: legs}, nil
}

// oneStep is for root values whose history is not known.
func oneStep(base, side chunk.Addr) *Lineage {
	return NewLineage(func(*sql.Context, bool) (Way, Way, error) {
		return DirectWays(base, side, Leg{Step: table.Step{From: base, To: side}})
	})
}

// load needs the lock.
func (l *Lineage) load(ctx *sql.Context, store table.Store) error {
	if l.ahead != nil {
		return nil
	}
	toBase, toSide, err := l.ways(ctx, l.inFull)
	if err != nil {
		return err
	}
	behind, behindErr := follow(ctx, store, toBase)
	ahead, aheadErr := follow(ctx, store, toSide)
	if err = cmp.Or(behindErr, aheadErr); err == nil {
		l.behind, l.ahead, l.waysOverlap, l.mayRetell = behind, ahead, toSide.Overlaps, toSide.MayRetell
	}
	return err
}

// livesOf needs the lock.
func (l *Lineage) livesOf(ctx *sql.Context, store table.Store, base, side named) (onBase, onSide []*tableLife, _ error) {
	if err := l.load(ctx, store); err != nil {
		return nil, nil, err
	}
	onBase, baseErr := l.behind.livesOf(ctx, base.name, base.Contents)
	onSide, sideErr := l.ahead.livesOf(ctx, side.name, side.Contents)
	needsAll := slices.ContainsFunc(slices.Concat(onBase, onSide), func(life *tableLife) bool { return life.needsAllSteps })
	if err := cmp.Or(baseErr, sideErr); err != nil || l.inFull || !needsAll {
		return onBase, onSide, err
	}
	l.ahead, l.inFull = nil, true
	return l.livesOf(ctx, store, base, side)
}

// ownLives gives those of one table on the two ways, or none if the two are not related. If the side has no table of that
// name, its life is that of the last one that it had.
func (l *Lineage) ownLives(ctx *sql.Context, store table.Store, base, side named) (was, is *tableLife, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var onBase, onSide []*tableLife
	if side.Contents != nil {
		onBase, onSide, err = l.livesOf(ctx, store, base, side)
	} else if err = l.load(ctx, store); err == nil {
		onBase, err = l.behind.livesOf(ctx, base.name, base.Contents)
		onSide = l.ahead.departed[base.name].lives
	}
	if err != nil {
		return nil, nil, err
	}
	if at := slices.IndexFunc(onSide, onBase[0].isSame); at >= 0 {
		return onBase[0], onSide[at], nil
	}
	return nil, nil, nil
}

// isSame reports whether two ways have a table from one origin. Tables that each created may have had a scratch name.
func (l *tableLife) isSame(other *tableLife) bool {
	return l.id == other.id && (!l.id.born || slices.Contains(l.names, other.name) || slices.Contains(other.names, l.name))
}

// renames gives what the base calls those tables of the side that a leg has changed. It is empty for a new one.
func (l *Lineage) renames(ctx *sql.Context, store table.Store) (map[string]string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.load(ctx, store); err != nil || l.renamed != nil {
		return l.renamed, err
	}
	renamed := map[string]string{}
	for name := range l.behind.tables {
		if _, changed := l.ahead.tables[name]; !changed {
			renamed[name] = l.nameOnBase(&tableLife{id: tableID{name: name}, name: name})
		}
	}
	for name, lives := range l.ahead.tables {
		if len(lives) > 0 {
			renamed[name] = l.nameOnBase(lives[0])
		}
		if at := slices.IndexFunc(lives, (*tableLife).succeedsOldTable); at >= 0 && renamed[name] == "" {
			if former := l.nameOnBase(lives[at]); former != name {
				renamed[name] = former
			}
		}
	}
	l.renamed = renamed
	return renamed, nil
}

func (l *Lineage) nameOnBase(life *tableLife) (best string) {
	if _, changed := l.behind.tables[life.id.name]; !changed && !life.id.born {
		return life.id.name
	}
	rank := func(name string) (rank int) {
		if l.behind.tables[name][0].successor == life.successor {
			rank += 2
		}
		if name == life.name {
			rank++
		}
		return rank
	}
	for name := range l.behind.tables {
		if l.mayBeOnBase(life, name) && (best == "" || cmp.Or(rank(name)-rank(best), cmp.Compare(name, best)) > 0) {
			best = name
		}
	}
	return best
}

// mayBeOnBase reports whether a table of the side may be the one that the way to the base has left under a name.
// Scratch names are used again, so tables that each way created pair under different names only if neither has a namesake
// to pair with, and the side's has had all the columns of the base's.
func (l *Lineage) mayBeOnBase(life *tableLife, name string) bool {
	onBase := l.behind.tables[name]
	if len(onBase) == 0 || !onBase[0].isSame(life) {
		return false
	}
	return !life.id.born || name == life.name ||
		!l.isSameOnBoth(name) && !l.isSameOnBoth(life.name) && !slices.ContainsFunc(onBase[0].columns, life.neverHad)
}

func (l *Lineage) isSameOnBoth(name string) bool {
	onBase, onSide := l.behind.tables[name], l.ahead.tables[name]
	return len(onBase) > 0 && len(onSide) > 0 && onBase[0].isSame(onSide[0])
}

// formerName gives what the base calls a table of the side, or "" if it is new.
func (l *Lineage) formerName(ctx *sql.Context, store table.Store, name string) (string, error) {
	renames, err := l.renames(ctx, store)
	if former, changed := renames[name]; changed {
		return former, nil
	}
	return name, err
}

// named is a table with its name.
type named struct {
	name string
	*table.Contents
}

// kinship relates a table of the side to one of the base.
type kinship struct {
	// sources has the position in the base of each of the side's columns, or -1, and columns their lives.
	sources              []int
	columns, baseColumns []columnLife
	// replaced lists the side's columns that have no more than the name of one of the base's. For a merge they have no source.
	replaced []int
	// emptied lists those that one commit may have replaced, or else has only set to their defaults or brought back.
	emptied []int
	// stated lists the base's columns of which a Pairing has spoken.
	stated []int
	// lastWith has the base's columns that the side has dropped, by their tags in the base.
	lastWith map[uint64]*buriedColumn
	// passed, displaced, unsure, isUnknown and firstRows are as in tableLife. isUnknown implies passed and unsure.
	passed, displaced, unsure, isUnknown bool
	firstRows                            *table.Contents
	// names has all that the table has had on the two ways.
	names []string
	// fleeting has the names of the columns that the side has added and lost again.
	fleeting []string
	// laterName is the one that the base's table has on the side, if an empty one has taken its place.
	laterName string
}

func (l *Lineage) relate(ctx *sql.Context, store table.Store, base, side named) (k kinship, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	onBase, onSide, err := l.livesOf(ctx, store, base, side)
	if err != nil {
		return k, err
	}
	var was, is *tableLife
	for _, b := range onBase {
		for _, s := range onSide {
			if !b.isSame(s) {
				continue
			}
			if k.passed = k.passed || b.passed || s.passed; !b.passed {
				k.laterName = cmp.Or(k.laterName, s.nameOfAside())
			}
			if was == nil || was.id.born && !b.id.born {
				k.displaced = (was == nil || k.displaced) && (b.displaced || s.displaced)
				was, is = b, s
			}
		}
	}
	isRelated := was != nil
	if !isRelated {
		was, is = onBase[0], onSide[0]
		isRelated = was.id.born && is.id.born
		k.displaced, k.passed = !isRelated, !isRelated || was.passed || is.passed
	}
	k.isUnknown = was.isUnknown || is.isUnknown || l.mayRetell && (was.id.born || is.id.born)
	k.passed, k.unsure, k.firstRows = k.passed || k.isUnknown, was.unsure || is.unsure || k.isUnknown, is.firstRows
	k.names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(was.names, is.names))))
	k.pair(was, is, isRelated, l.waysOverlap)
	for i, source := range k.sources {
		if l.mayRetell && source >= 0 && is.columns[i].born && was.columns[source].born {
			k.emptied = append(k.emptied, i)
		}
	}
	k.fleeting = slices.Clone(is.fleeting)
	for _, gone := range is.buried {
		if gone.born {
			k.fleeting = append(k.fleeting, gone.names...)
		}
	}
	return k, nil
}

func (k *kinship) pair(was, is *tableLife, isRelated, waysOverlap bool) {
	k.columns, k.baseColumns, k.sources = is.columns, was.columns, slices.Repeat([]int{-1}, len(is.columns))
	pairBy := func(match func(b, s *columnLife) bool) (paired []int) {
		for i := range is.columns {
			for j := range was.columns {
				if k.sources[i] < 0 && match(&was.columns[j], &is.columns[i]) && !slices.Contains(k.sources, j) {
					k.sources[i], paired = j, append(paired, i)
				}
			}
		}
		return paired
	}
	namesakes := func(b, s *columnLife) bool { return b.name() == s.name() }
	if !isRelated {
		pairBy(namesakes)
		return
	}
	bornAlike := func(b, s *columnLife) bool { return b.born && s.born && b.tag == s.tag }
	// Columns that each way has gained are one if they came alike, as by a cherry-pick. Only if the ways overlap can an
	// earlier one that the side dropped have been the base's own.
	bothNew := func(b, s *columnLife) bool {
		return b.born && s.born && b.start == s.start && (!waysOverlap || s.again <= b.again)
	}
	pairBy(func(b, s *columnLife) bool { return !b.born && !s.born && b.tag == s.tag })
	pairBy(func(b, s *columnLife) bool {
		return bothNew(b, s) && bornAlike(b, s) && (slices.Contains(b.names, s.name()) || slices.Contains(s.names, b.name()))
	})
	pairBy(func(b, s *columnLife) bool { return namesakes(b, s) && bothNew(b, s) })
	k.replaced = pairBy(namesakes)
	k.lastWith = map[uint64]*buriedColumn{}
	for i, gone := range is.buried {
		if j := slices.IndexFunc(was.columns, func(b columnLife) bool { return b.born == gone.born && b.tag == gone.tag }); j >= 0 {
			k.lastWith[was.table.Layout.Columns[j].Tag] = &is.buried[i]
		}
	}
}

// followsTags reports whether the tags of the two tables say all that the kinship says of their columns.
func (k *kinship) followsTags(base, side *table.Contents) bool {
	return k.sources == nil || len(k.replaced) == 0 && slices.Equal(k.sources, pairColumns(base.Layout, side.Layout, false, nil))
}

// isAsBefore reports whether a side has left a table alone.
func (k *kinship) isAsBefore(base, side *table.Contents) bool {
	return table.SameContents(side, base) && len(k.emptied) == 0 && !k.isUnknown && k.followsTags(base, side)
}

// isStranger reports whether the side's table was created under another name than the base's, and renamed to its name.
func (k *kinship) isStranger(base, side *table.Contents) bool {
	return k.displaced && (!hasKeyOf(side.Layout, base.Layout) || base.Layout.Keyless && !keepsColumns(base.Layout, side.Layout))
}
