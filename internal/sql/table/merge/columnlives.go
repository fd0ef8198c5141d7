package merge

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// columnLives follows the columns of one table along a Way.
type columnLives struct {
	// table is the latest version, and columns has an entry for each of its columns.
	table   *table.Contents
	columns []columnLife
	// buried has those that were dropped, oldest first.
	buried []buriedColumn
	// fleeting has the names of those that came and went within one leg.
	fleeting []string
	// justFilled says that the latest version is the first with rows.
	justFilled bool
	// unsure says that one commit has either exchanged the names of columns, or made the table anew.
	unsure bool
}

type columnLife struct {
	// tag is the one that the column had at the start of the way, or else when it was born on it.
	tag    uint64
	born   bool
	bornAt int
	// names has all that it was seen with, in lower case. The last is its present one.
	names []string
	// standsFor has the first tags of the columns at the start that it counts as: itself, and those that it is a copy of.
	standsFor []uint64
	// copyings are the steps by which it has come to count as others.
	copyings []copying
	// first is its definition when it was first seen.
	first *layout.Column
	// start is the default that the rows got when it was born.
	start string
	// bornInto is the last version of its table without it. It is nil if the table has always had it.
	bornInto *table.Contents
	// again counts the columns of its name that were born on the way before it.
	again int
	// folded says that only a commit's message tells of its birth.
	folded bool
	// cause is the leg of its birth, without origins.
	cause Leg
}

type buriedColumn struct {
	columnLife
	droppedAt int
	// undone says that it went because its addition was reverted.
	undone bool
	// before is the last version of the table that had it, at that position.
	before   *table.Contents
	position int
	// beside has the lives of all the columns of before.
	beside []columnLife
	// hasCopy says that another column counts as this one, and mayBeRenamed that it went in a commit which does not tell
	// whether a new column is its copy.
	hasCopy, mayBeRenamed bool
	// lookalike says that a new column has made the table what it was before, so that its bytes prove nothing.
	lookalike bool
}

func (c *columnLife) name() string { return c.names[len(c.names)-1] }

// isNew reports whether the column counts as none that the start of the way had.
func (c *columnLife) isNew() bool { return len(c.standsFor) == 0 }

// nullDefault is the start of a nullable column without a default. That of a required one is empty.
const nullDefault = "NULL"

func startOf(c *layout.Column) string {
	if c.Generated || c.Default == "" && c.Nullable {
		return nullDefault
	}
	return c.Default
}

// firstValueOf is startOf for a column that is being added. The rows then get the first member of a required ENUM.
func firstValueOf(c *layout.Column) string {
	if enum, isEnum := c.Codec.Type.(sql.EnumType); isEnum && isRequired(c) {
		return quoteText(enum.Values()[0])
	}
	return startOf(c)
}

func quoteText(text string) string {
	return "'" + strings.NewReplacer("'", "''", `\`, `\\`).Replace(text) + "'"
}

func newColumnLife(c *layout.Column, born bool, time int) columnLife {
	life := columnLife{tag: c.Tag, born: born, first: c, names: []string{strings.ToLower(c.Name)}, start: firstValueOf(c)}
	if born {
		life.bornAt = time
	} else {
		life.standsFor = []uint64{c.Tag}
	}
	return life
}

func newColumnLives(contents *table.Contents, born bool, time int) columnLives {
	lives := columnLives{table: contents}
	for i := range contents.Layout.Columns {
		lives.columns = append(lives.columns, newColumnLife(&contents.Layout.Columns[i], born, time))
	}
	return lives
}

// neverHad takes a column of another way.
func (l *columnLives) neverHad(other columnLife) bool {
	return !slices.ContainsFunc(l.columns, func(c columnLife) bool { return c.tag == other.tag }) &&
		!slices.ContainsFunc(l.buried, func(b buriedColumn) bool { return b.tag == other.tag })
}

// pairColumns gives, for each column after one commit, its position before it, or -1. A table that is made anew gets its
// tags from the names of that moment, so they say nothing.
func pairColumns(old, later *layout.Layout, recreated bool, origins []Origin) []int {
	sources := make([]int, len(later.Columns))
	for i, column := range later.Columns {
		if sources[i] = old.ColumnByTag(column.Tag); recreated {
			sources[i] = old.ColumnByName(column.Name)
		}
	}
	for _, o := range origins {
		switch at := later.ColumnByName(o.Column); {
		case at < 0:
		case o.Kind == AddedAgain:
			sources[at] = -1
		case o.Kind == Continues:
			source := old.ColumnByName(o.Text)
			if rival := slices.Index(sources, source); rival >= 0 {
				sources[rival] = -1
			}
			sources[at] = source
		}
	}
	return sources
}

// mayBeReload reports whether the columns have the same names in the same order, and yet a tag has passed to another.
func mayBeReload(old, later *layout.Layout) bool {
	return slices.EqualFunc(old.Columns, later.Columns, func(a, b layout.Column) bool { return a.Name == b.Name }) &&
		passesTag(old, later)
}

// passesTag reports whether any tag has another name in a later layout.
func passesTag(old, later *layout.Layout) bool {
	return slices.ContainsFunc(later.Columns, func(c layout.Column) bool {
		at := old.ColumnByTag(c.Tag)
		return at >= 0 && old.Columns[at].Name != c.Name
	})
}

// recreate is become for a table that was made anew.
func (l *columnLives) recreate(later *table.Contents, keepsTags bool, time int, leg Leg) {
	sources := pairColumns(l.table.Layout, later.Layout, !keepsTags, leg.Origins)
	for i := range sources { // a column that was brought back is not its namesake, even if this way has never lost it
		_, isBroughtBack := leg.says(BroughtBack, &later.Layout.Columns[i])
		if _, continues := leg.says(Continues, &later.Layout.Columns[i]); isBroughtBack && !continues {
			sources[i] = -1
		}
	}
	l.become(later, sources, time, leg)
	l.justFilled = later.Count > 0
	for i := range l.buried {
		if b := &l.buried[i]; b.droppedAt == time {
			b.mayBeRenamed = slices.Contains(sources, -1)
		}
	}
}

// become takes the next version of the table, with the result of pairColumns.
func (l *columnLives) become(later *table.Contents, sources []int, time int, leg Leg) {
	next := make([]columnLife, len(sources))
	for i := range next {
		column := &later.Layout.Columns[i]
		birth := l.birthOf(column, time, leg)
		if at := l.revived(column, later, sources[i] < 0, leg); at >= 0 {
			next[i], sources[i] = l.buried[at].columnLife, -1
			l.buried = slices.Delete(l.buried, at, at+1)
		} else if sources[i] >= 0 {
			next[i] = l.columns[sources[i]]
		} else {
			next[i] = birth
		}
		if _, isInexact := leg.says(CopiedInexactly, column); isInexact && sources[i] >= 0 {
			next[i].copyings = append(slices.Clip(next[i].copyings), copying{standsFor: next[i].standsFor})
		}
	}
	for i := range l.buried {
		b := &l.buried[i]
		b.lookalike = b.lookalike || table.SameContents(b.before, later)
	}
	for i, column := range l.columns {
		if !slices.Contains(sources, i) {
			heir := later.Layout.ColumnByName(l.table.Layout.Columns[i].Name)
			mayBeCopied := heir >= 0 && next[heir].born && next[heir].bornAt == time && leg.leavesOpen(&later.Layout.Columns[heir])
			l.buried = append(l.buried, buriedColumn{
				columnLife: column, droppedAt: time, undone: leg.Undoes, before: l.table, position: i, beside: l.columns, mayBeRenamed: mayBeCopied,
			})
		}
	}
	for i := range next {
		if name := strings.ToLower(later.Layout.Columns[i].Name); name != next[i].name() {
			l.rename(&next[i], name, leg)
		}
	}
	l.justFilled = l.table.Count == 0 && later.Count > 0
	l.table, l.columns = later, next
}

// birthOf gives the life that a column begins, if it is new.
func (l *columnLives) birthOf(column *layout.Column, time int, leg Leg) columnLife {
	life := newColumnLife(column, true, time)
	life.cause, life.bornInto = Leg{Step: leg.Step, Undoes: leg.Undoes}, l.table
	for _, o := range leg.passingNames {
		if o.Kind == WasCalled && strings.EqualFold(o.Column, column.Name) {
			life.names = slices.Insert(life.names, len(life.names)-1, o.Text)
		}
	}
	for _, o := range leg.Origins {
		switch {
		case !strings.EqualFold(o.Column, column.Name):
		case o.Kind == AddedAgain:
			life.folded = true
		case o.Kind == Began:
			life.start = o.Text
		case o.Kind == bornElsewhere:
			life.tag, life.names, life.again = o.life.tag, o.life.names, o.life.again
			life.first, life.folded, life.cause = o.life.first, o.life.folded, o.life.cause
		}
	}
	for _, b := range l.buried {
		if b.isNew() && b.name() == life.name() {
			life.again++
		}
	}
	return life
}

func (l *columnLives) noteFleeting(leg Leg) {
	for _, o := range leg.passingNames {
		if o.Kind == CameAndWent {
			l.fleeting = append(slices.Clip(l.fleeting), o.Column)
		}
	}
}

// revived finds the dropped column that a revert brings back, or gives -1. Unless it says otherwise, that is the latest
// with the tag, under whatever name. A revert does that also if it makes the table what it was before the drop.
func (l *columnLives) revived(column *layout.Column, later *table.Contents, isAdded bool, leg Leg) int {
	if !leg.IsRevert {
		return -1
	}
	candidates := l.buriedWith(column.Tag)
	text, _ := leg.says(DroppedWithTag, column)
	if tag, err := strconv.ParseUint(text, 10, 64); err == nil {
		candidates = l.buriedWith(tag)
	}
	if text, found := leg.says(BroughtBack, column); found {
		if passed, err := strconv.Atoi(text); err == nil && 0 <= passed && passed < len(candidates) {
			return candidates[passed]
		}
		return -1
	}
	for _, at := range candidates {
		if b := &l.buried[at]; b.undone != leg.Undoes && (isAdded || !b.lookalike && table.SameContents(b.before, later)) {
			return at
		}
	}
	return -1
}

// buriedWith lists those that had a tag when they were dropped, the latest first.
func (l *columnLives) buriedWith(tag uint64) (found []int) {
	for at, b := range slices.Backward(l.buried) {
		if b.lastTag() == tag {
			found = append(found, at)
		}
	}
	return found
}

func (b *buriedColumn) lastTag() uint64 { return b.before.Layout.Columns[b.position].Tag }

// rename makes a column count as a dropped one whose name it takes, if the two stood side by side. A revert only gives
// it back its own.
func (l *columnLives) rename(c *columnLife, name string, leg Leg) {
	if c.names = append(slices.Clip(c.names), name); leg.Undoes {
		return
	}
	for at, b := range slices.Backward(l.buried) {
		if b.mayHaveCopyIn(c) && b.hadName(name) {
			l.buried[at].bequeath(c)
			return
		}
	}
}

// bequeath makes a column count as this one.
func (b *buriedColumn) bequeath(c *columnLife) {
	at := slices.IndexFunc(b.beside, func(then columnLife) bool { return then.tag == c.tag && then.bornAt == c.bornAt })
	c.copyings = slices.Concat(c.copyings, b.copyings, []copying{{b.standsFor, b.before, b.position, at}})
	c.standsFor, c.start, b.hasCopy = slices.Concat(c.standsFor, b.standsFor), b.start, true
}

func (b *buriedColumn) hadName(name string) bool {
	return b.name() == name || !b.born && b.names[0] == name
}

func (b *buriedColumn) mayHaveCopyIn(c *columnLife) bool { return !b.hasCopy && c.bornAt < b.droppedAt }

func (b *buriedColumn) stoodBeside(c columnLife) bool {
	return !b.isNew() && c.born && c.bornAt < b.droppedAt
}

func (b *buriedColumn) stoodBesideNew(c columnLife) bool { return c.isNew() && b.stoodBeside(c) }

func (b *buriedColumn) isCopiedIn(c columnLife) bool {
	return c.born && !b.isNew() && slices.Contains(c.standsFor, b.standsFor[0])
}

func (c *columnLife) sharesName(other *columnLife) bool {
	return slices.ContainsFunc(c.names, func(name string) bool { return slices.Contains(other.names, name) })
}

// mayHideCopy reports whether a column that was renamed and dropped may have had the name of a new one between two legs.
func (l *columnLives) mayHideCopy() bool {
	return slices.ContainsFunc(l.buried, func(b buriedColumn) bool {
		mayBeMissed := func(c columnLife) bool { return b.stoodBeside(c) && !slices.Contains(b.names, c.names[0]) }
		return len(b.names) > 1 && (slices.ContainsFunc(l.columns, mayBeMissed) ||
			slices.ContainsFunc(l.buried, func(other buriedColumn) bool { return mayBeMissed(other.columnLife) }))
	})
}

// renamesPossibleCopy takes a version that is any number of commits later.
func (l *columnLives) renamesPossibleCopy(later *table.Contents, sources []int) bool {
	for i, source := range sources {
		name := strings.ToLower(later.Layout.Columns[i].Name)
		isMissed := func(b buriedColumn) bool { return b.mayHaveCopyIn(&l.columns[source]) && !b.hadName(name) }
		if source >= 0 && l.columns[source].born && l.columns[source].name() != name && slices.ContainsFunc(l.buried, isMissed) {
			return true
		}
	}
	return false
}
