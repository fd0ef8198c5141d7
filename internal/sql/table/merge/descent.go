package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Way leads from the root value of a commit to that of a descendant. Between its legs, every table keeps its name and
// every column its tag.
type Way struct {
	From chunk.Addr
	// Legs has the oldest first.
	Legs []Leg
	// Overlaps says that the way to a side brings some of the very commits that the way to the base does, by crosswise merges.
	Overlaps bool
	// MayRetell says that a publication on one of the two ways may stand for commits of the other, and for later ones.
	MayRetell bool
}

// Leg is a commit on a Way.
type Leg struct {
	table.Step
	// Undoes is false of a revert that redoes a change, by reverting its revert.
	Undoes bool
	// OnlyRows says that the tables show no change but to their rows.
	OnlyRows bool
	// TellsAll says that its writer has given an origin wherever the tags mislead.
	TellsAll bool
	// IsUnmarked says that it is known to be one commit, which may be Dolt's or an earlier release's.
	IsUnmarked bool
	// MayBeSeveral says that it may stand for several statements, and would not tell of the types in between.
	MayBeSeveral bool
	Origins      []Origin
	// passingNames is set by forTable.
	passingNames []Origin
}

// descent is what has become of the tables along a Way. It has only those that a leg changed, or that were asked for.
type descent struct {
	start  *table.Root
	tables map[string][]*tableLife
	// departed has, for each name, the last table that gave it up.
	departed map[string]departure
}

type departure struct {
	lives []*tableLife
	table *table.Contents
}

// tableID is the name that a table had at the start of a way, or else when it was born on it.
type tableID struct {
	name string
	born bool
}

// tableLife relates a table to an earlier one. A table that was renamed to the name of another has a life for each.
type tableLife struct {
	id tableID
	// name is its last, and names has all that it has had.
	name    string
	names   []string
	dropped bool
	columnLives
	// successor says that the table only has the name of the earlier one, and displaced that it got that by a rename.
	successor, displaced bool
	// passed says that a key need not mean the same row any more. That ends if the table is filled with a copy of model.
	passed bool
	model  *table.Contents
	// isUnknown says that a leg has had an origin of the kind StepsUnknown.
	isUnknown bool
	// firstRows is the version with which such a table was first filled.
	firstRows *table.Contents
	// needsAllSteps says that columns got other names, tags or types between two legs, and that it matters by which steps.
	needsAllSteps bool
	// aside is the table that made way for a successor, and anew says that this one began empty in its place.
	aside *tableLife
	anew  bool
}

func follow(ctx *sql.Context, store table.Store, way Way) (*descent, error) {
	start, err := table.Open(ctx, store, way.From)
	if err != nil {
		return nil, err
	}
	d := &descent{start: start, tables: map[string][]*tableLife{}, departed: map[string]departure{}}
	for _, leg := range way.Legs {
		if leg.OnlyRows && !d.mayRevive() {
			continue
		}
		if err := d.take(ctx, leg); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// mayRevive reports whether a change of rows alone could make a table what it was before a drop.
func (d *descent) mayRevive() bool {
	looksAsBefore := func(l *tableLife) bool {
		return slices.ContainsFunc(l.buried, func(b buriedColumn) bool { return !b.lookalike && b.before.Layout.ID == l.table.Layout.ID })
	}
	for _, lives := range d.tables {
		if slices.ContainsFunc(lives, looksAsBefore) {
			return true
		}
	}
	return false
}

// livesOf takes a table as it is after the legs so far. Its own life comes first.
func (d *descent) livesOf(ctx context.Context, name string, now *table.Contents) ([]*tableLife, error) {
	lives, known := d.tables[name]
	if !known {
		first, err := d.start.Get(ctx, name)
		if err != nil && !table.IsBadDefinition(err) {
			return nil, err
		} else if first != nil {
			lives = []*tableLife{d.newLife(tableID{name: name}, first)}
		}
	}
	if len(lives) == 0 {
		lives = []*tableLife{d.newLife(tableID{name, true}, now)}
	}
	for _, l := range lives {
		if l.table.Layout.ID != now.Layout.ID {
			recreated := !table.ShareTag(l.table.Layout, now.Layout)
			l.passed = l.passed || recreated
			sources := pairColumns(l.table.Layout, now.Layout, recreated, nil)
			l.needsAllSteps = l.needsAllSteps || recreated || mayBeReload(l.table.Layout, now.Layout) ||
				changesColumn(l.table.Layout, now.Layout, mayChangeValues)
			l.become(now, sources, Leg{})
		}
		l.table = now
	}
	d.tables[name] = lives
	return lives, nil
}

func (d *descent) newLife(id tableID, contents *table.Contents) *tableLife {
	return &tableLife{id: id, name: id.name, names: []string{id.name}, columnLives: newColumnLives(contents, id.born)}
}

func (l *tableLife) clone() *tableLife {
	twin := *l
	twin.buried = slices.Clone(l.buried)
	return &twin
}

// succeedsOldTable reports whether the table has taken the place of one of the start, by a rename or a revert.
func (l *tableLife) succeedsOldTable() bool { return !l.id.born && l.displaced }

// nameOfAside gives the last name of a table with rows that was renamed to make way for this one, which began empty.
func (l *tableLife) nameOfAside() string {
	if l.passed && l.anew && l.aside != nil && l.model.Count > 0 && l.aside.name != l.name {
		return l.aside.name
	}
	return ""
}

// arrival is a table that a leg has changed, with the lives that it is to continue.
type arrival struct {
	// source is its earlier name, or empty if it is new.
	name, source string
	table        *table.Contents
	own, others  []*tableLife
	// wasVacant says that no table had its name before the leg.
	wasVacant bool
}

func (d *descent) take(ctx *sql.Context, leg Leg) error {
	was, is, err := contentsAround(ctx, d.start.Store, leg.Step, leg.Origins)
	if err != nil {
		return err
	}
	sources := sourcesOf(was, is, leg.Origins)
	for name, old := range was {
		lives, err := d.livesOf(ctx, name, old)
		if err != nil {
			return err
		} else if sources[name] != name {
			d.departed[name] = departure{lives, old}
		}
	}
	var arrivals []arrival
	for _, name := range slices.Sorted(maps.Keys(is)) {
		a := d.arrivalOf(name, is[name], sources)
		a.wasVacant = was[name] == nil
		arrivals = append(arrivals, a)
	}
	for name := range was {
		for _, l := range d.tables[name] {
			l.dropped = true
		}
		d.tables[name] = nil
	}
	for _, a := range arrivals {
		if err := d.arrive(ctx, a, leg.forTable(a.name)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (d *descent) arrivalOf(name string, contents *table.Contents, sources map[string]string) arrival {
	a := arrival{name: name, source: sources[name], table: contents}
	isCopy := false
	for other, source := range sources {
		isCopy = isCopy || source == a.source && other != name && (name == source || other != source && other < name)
	}
	for _, l := range d.tables[a.source] {
		switch {
		case isCopy:
			l = l.clone()
			l.successor = true
		case name != a.source && l.passed && (l.displaced || l.aside != nil && !l.aside.dropped):
			continue // all that it had of the earlier table was the name
		}
		a.own = append(a.own, l)
	}
	if a.source == name {
		return a
	}
	for _, former := range d.departed[name].lives {
		if slices.ContainsFunc(a.own, func(l *tableLife) bool { return l.id == former.id }) {
			continue
		}
		l := former.clone()
		if !former.passed {
			l.model, l.aside = d.departed[name].table, former
		}
		l.successor, l.passed, l.firstRows = true, true, nil
		l.displaced, l.anew = l.displaced || a.source != "", a.source == "" || contents.Count == 0
		a.others = append(a.others, l)
	}
	return a
}

// arrive takes a leg with only the origins of that table.
func (d *descent) arrive(ctx *sql.Context, a arrival, leg Leg) error {
	if len(a.own) > 0 {
		if err := d.carryOn(ctx, a, leg); err != nil {
			return err
		}
	}
	for _, l := range a.others {
		l.noteStranger(a.table, leg)
		returns := a.wasVacant && a.source == ""
		l.recreate(a.table, returns && l.returnsWithTags(a.table, leg), leg)
	}
	lives := slices.Concat(a.own, a.others)
	if len(lives) == 0 || lives[0].displaced {
		lives = slices.Insert(lives, 0, d.newLife(tableID{a.name, true}, a.table))
	}
	for _, l := range lives {
		if l.name, l.dropped = a.name, false; !slices.Contains(l.names, a.name) {
			l.names = append(slices.Clip(l.names), a.name)
		}
		l.noteFleeting(leg)
		l.isUnknown = l.isUnknown || slices.ContainsFunc(leg.Origins, Origin.isUnknown)
		if l.passed && l.justFilled {
			copied, err := isCopy(ctx, d.start, a.table, l.model, true)
			if err != nil {
				return err
			}
			l.passed, l.firstRows = !copied || !hasNamesOf(a.table.Layout, l.model.Layout), cmp.Or(l.firstRows, a.table)
		}
	}
	d.tables[a.name] = lives
	return nil
}

// carryOn continues the lives that a table had before a leg. That may have made it anew all the same.
func (d *descent) carryOn(ctx *sql.Context, a arrival, leg Leg) error {
	old := a.own[0].table
	stated := slices.Contains(leg.Origins, Origin{Kind: AddedAgain, Table: a.name})
	recreated, unsure := stated || !table.ShareTag(old.Layout, a.table.Layout), false
	if !recreated && !leg.TellsAll && len(leg.Origins) == 0 && mayBeReload(old.Layout, a.table.Layout) {
		byTags, err := isCopy(ctx, d.start, a.table, old, false)
		if err == nil {
			recreated, err = isCopy(ctx, d.start, a.table, old, true)
		}
		if err != nil {
			return err
		}
		unsure = byTags == recreated
	}
	if recreated && !table.ShareTag(old.Layout, a.table.Layout) && leg.IsUnmarked && len(leg.Origins) == 0 {
		// Only its rows can show that the commit which rebuilt it has not also given a column's name to another.
		copied, err := isCopy(ctx, d.start, a.table, old, true)
		if err != nil {
			return err
		}
		unsure = !copied
	}
	for _, l := range a.own {
		if l.unsure = l.unsure || unsure; !recreated {
			sources := pairColumns(old.Layout, a.table.Layout, false, leg.Origins)
			l.become(a.table, sources, leg)
			continue
		}
		l.noteStranger(a.table, leg)
		l.recreate(a.table, false, leg)
		if !l.passed && (stated || len(leg.Origins) == 0) {
			l.passed, l.model, l.anew = true, old, false
		}
	}
	return nil
}
