package merge

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A revert by Dolt or an earlier release is known only by its message, and does not say how far back it went. So a merge
// takes it for a plain commit, and a column that it brings back is new. But it may also have put an earlier column in the
// place of a namesake, which leaves no trace. That needs a past in which the name was another column's.

// maxPastSteps bounds the commits that are searched for a hidden drop. Beyond them there may have been one.
const maxPastSteps = 4096

// Past is the history that such a revert may have gone back into. It is read only once it is asked, and then once.
type Past struct {
	// Way and Steps lead up to the revert, or further.
	Way   func(*sql.Context) (Way, error)
	Steps ForeignSteps

	mu   sync.Mutex
	read *descent
}

// livesOf gives those of the tables that have had any of some names.
func (p *Past) livesOf(ctx *sql.Context, store table.Store, names []string) ([]*tableLife, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.read == nil {
		way, err := p.Way(ctx)
		if err == nil {
			p.read, err = follow(ctx, store, way)
		}
		if err != nil {
			return nil, err
		}
	}
	lives := slices.Concat(slices.Collect(maps.Values(p.read.tables))...)
	for _, gone := range p.read.departed {
		lives = append(lives, gone.lives...)
	}
	return slices.DeleteFunc(lives, func(l *tableLife) bool {
		return !slices.ContainsFunc(l.names, func(name string) bool { return slices.Contains(names, name) })
	}), nil
}

// bearersOf counts the columns that have had a name: those that the table still has, and all.
func (l *tableLife) bearersOf(name string) (living, all int) {
	name = strings.ToLower(name)
	for _, c := range l.columns {
		if slices.Contains(c.names, name) {
			living++
		}
	}
	for _, gone := range l.buried {
		if slices.Contains(gone.names, name) {
			all++
		}
	}
	return living, all + living
}

// suspectRevival is what the step may have brought back, of all that history shows.
func (s ForeignStep) suspectRevival(ctx *sql.Context, store table.Store, names []string) (found suspicion, _ error) {
	was, is, err := changedContents(ctx, store, s.From, s.To)
	if err != nil {
		return found, err
	}
	for _, name := range names {
		later := is[name]
		if later == nil {
			continue
		}
		lives, err := s.Past.livesOf(ctx, store, names)
		if err != nil {
			return found, err
		}
		found.refilled = found.refilled || slices.ContainsFunc(lives, func(l *tableLife) bool { return l.passed })
		reused := slices.DeleteFunc(table.AllColumns(later.Layout), func(at int) bool {
			column := &later.Layout.Columns[at]
			return column.Generated || !slices.ContainsFunc(lives, func(l *tableLife) bool { _, all := l.bearersOf(column.Name); return all > 1 })
		})
		if old := was[name]; len(reused) > 0 && old != nil && old.Layout.ID == later.Layout.ID && !old.Layout.Keyless {
			if reused, err = s.written(ctx, store, old, later, reused); err != nil {
				return found, err
			}
		}
		for _, at := range reused {
			column := &later.Layout.Columns[at]
			isShared := func(l *tableLife) bool { living, _ := l.bearersOf(column.Name); return living > 1 }
			found.emptied, found.crossed = append(found.emptied, column.Tag), found.crossed || slices.ContainsFunc(lives, isShared)
		}
	}
	return found, nil
}

// written keeps those of some columns in which the step has given a row another value. Both versions have one layout.
func (s ForeignStep) written(ctx *sql.Context, store table.Store, old, later *table.Contents, positions []int) ([]int, error) {
	root, err := table.Open(ctx, store, s.To)
	if err != nil {
		return nil, err
	}
	differ, err := root.Differ(ctx, old, later)
	if err != nil {
		return nil, err
	}
	var written set.Of[int]
	for change, err := range storedChanges(ctx, differ) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, at := range positions {
			if column := &later.Layout.Columns[at]; change.after.Exists() && !bytes.Equal(fieldIn(change.before, column), fieldIn(change.after, column)) {
				written.Add(at)
			}
		}
	}
	return slices.Sorted(maps.Keys(written)), nil
}

// suspectUndoneDrop is for a drop that history does not show: the step has its signs the other way round, and an earlier
// one has had them.
func (s ForeignStep) suspectUndoneDrop(
	ctx *sql.Context, store table.Store, names []string, contents *table.Contents,
) (found suspicion, _ error) {
	undone, err := suspectAny(ctx, store, table.Step{From: s.To, To: s.From}, names, contents)
	if err != nil || len(undone.emptied) == 0 && !undone.refilled {
		return found, err
	}
	searched := 0
	for earlier, err := range s.Past.Steps(ctx) {
		var signs suspicion
		if searched++; err == nil {
			signs, err = earlier.suspectOwn(ctx, store, names, contents)
		}
		if err != nil && !table.IsBadDefinition(err) || searched > maxPastSteps {
			return undone, err
		}
		found = found.and(signs)
	}
	isUnrelated := func(tag uint64) bool { return !slices.Contains(found.emptied, tag) }
	return suspicion{emptied: slices.DeleteFunc(undone.emptied, isUnrelated), refilled: undone.refilled && found.refilled}, nil
}
