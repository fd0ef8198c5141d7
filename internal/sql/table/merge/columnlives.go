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
	tag  uint64
	born bool
	// names has all that it was seen with, in lower case. The last is its present one.
	names []string
	// retypings has the changes of its type, the oldest first.
	retypings []retyping
	// first is its definition when it was first seen.
	first *layout.Column
	// start is the default that the rows got when it was born.
	start string
	// bornInto is the last version of its table without it. It is nil if the table has always had it.
	bornInto *table.Contents
	// bornIn is then the first version with it, at the position bornAt.
	bornIn *table.Contents
	bornAt int
	// again counts the columns of its name that were born on the way before it.
	again int
}

type buriedColumn struct {
	columnLife
	// undone says that it went because its addition was reverted.
	undone bool
	// before is the last version of the table that had it, at that position, and after the next.
	before, after *table.Contents
	position      int
	// lookalike says that a new column has made the table what it was before, so that its bytes prove nothing.
	lookalike bool
	// awaited says that it went when its table was made anew, and that this has had no rows since.
	awaited bool
}

func (c *columnLife) name() string { return c.names[len(c.names)-1] }

// nullDefault is the start of a nullable column without a default. That of a required one is empty.
const nullDefault = "NULL"

// UnknownStart is the Text of an origin of the kind Began that does not tell the first default.
const UnknownStart = "?"

func startOf(c *layout.Column) string {
	if c.Generated || c.Default == "" && c.Nullable {
		return nullDefault
	}
	return c.Default
}

// firstValueOf is startOf for a column that is being added. The rows then get the first member of a required ENUM,
// which is in brackets, unlike a default that was declared.
func firstValueOf(c *layout.Column) string {
	if enum, isEnum := c.Codec.Type.(sql.EnumType); isEnum && isRequired(c) {
		return "(" + quoteText(enum.Values()[0]) + ")"
	}
	return startOf(c)
}

func quoteText(text string) string {
	return "'" + strings.NewReplacer("'", "''", `\`, `\\`).Replace(text) + "'"
}

func newColumnLife(c *layout.Column, born bool) columnLife {
	return columnLife{tag: c.Tag, born: born, first: c, names: []string{strings.ToLower(c.Name)}, start: firstValueOf(c)}
}

func newColumnLives(contents *table.Contents, born bool) columnLives {
	lives := columnLives{table: contents}
	for i := range contents.Layout.Columns {
		lives.columns = append(lives.columns, newColumnLife(&contents.Layout.Columns[i], born))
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
		case o.Kind == AddedAgain || o.Kind == CopiedInexactly:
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
func (l *columnLives) recreate(later *table.Contents, keepsTags bool, leg Leg) {
	sources := pairColumns(l.table.Layout, later.Layout, !keepsTags, leg.Origins)
	for i := range sources { // a column that was brought back is not its namesake, even if this way has never lost it
		_, isBroughtBack := leg.says(BroughtBack, &later.Layout.Columns[i])
		if _, continues := leg.says(Continues, &later.Layout.Columns[i]); isBroughtBack && !continues {
			sources[i] = -1
		}
	}
	known := len(l.buried)
	l.become(later, sources, leg)
	l.justFilled = later.Count > 0
	for i := known; i < len(l.buried); i++ {
		l.buried[i].awaited = later.Count == 0
	}
}

// awaited finds the column that a new one continues by its name, or gives -1. Some tools load a table by creating it
// with a few columns, and adding the others before the rows.
func (l *columnLives) awaited(column *layout.Column) int {
	return slices.IndexFunc(l.buried, func(b buriedColumn) bool { return b.awaited && strings.EqualFold(b.name(), column.Name) })
}

// become takes the next version of the table, with the result of pairColumns.
func (l *columnLives) become(later *table.Contents, sources []int, leg Leg) {
	next := make([]columnLife, len(sources))
	for i := range next {
		column := &later.Layout.Columns[i]
		at := l.revived(column, later, sources[i] < 0, leg)
		if at < 0 && sources[i] < 0 {
			at = l.awaited(column)
		}
		switch birth := l.birthOf(column, leg); {
		case at >= 0:
			b := l.buried[at]
			next[i], sources[i] = b.columnLife, -1
			next[i].retype(&b.before.Layout.Columns[b.position], column, leg)
			l.buried = slices.Delete(l.buried, at, at+1)
		case sources[i] >= 0:
			next[i] = l.columns[sources[i]]
			next[i].retype(&l.table.Layout.Columns[sources[i]], column, leg)
		default:
			next[i] = birth
			next[i].bornIn, next[i].bornAt = later, i
		}
		if name := strings.ToLower(column.Name); name != next[i].name() {
			next[i].names = append(slices.Clip(next[i].names), name)
		}
	}
	for i := range l.buried {
		b := &l.buried[i]
		b.lookalike, b.awaited = b.lookalike || table.SameContents(b.before, later), b.awaited && later.Count == 0
	}
	for i, column := range l.columns {
		if !slices.Contains(sources, i) {
			l.buried = append(l.buried, buriedColumn{columnLife: column, undone: leg.Undoes, before: l.table, after: later, position: i})
		}
	}
	l.justFilled = l.table.Count == 0 && later.Count > 0
	l.table, l.columns = later, next
}

// birthOf gives the life that a column begins, if it is new.
func (l *columnLives) birthOf(column *layout.Column, leg Leg) columnLife {
	life := newColumnLife(column, true)
	life.bornInto = l.table
	for _, o := range leg.passingNames {
		if o.Kind == WasCalled && strings.EqualFold(o.Column, column.Name) {
			life.names = slices.Insert(life.names, len(life.names)-1, o.Text)
		}
	}
	for _, o := range leg.Origins {
		switch {
		case !strings.EqualFold(o.Column, column.Name):
		case o.Kind == Began:
			life.start = o.Text
		case o.Kind == bornElsewhere:
			life.tag, life.names, life.again = o.life.tag, o.life.names, o.life.again
			life.first = o.life.first
		}
	}
	for _, b := range l.buried {
		if b.born && b.name() == life.name() {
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

func (c *columnLife) sharesName(other *columnLife) bool {
	return slices.ContainsFunc(c.names, func(name string) bool { return slices.Contains(other.names, name) })
}
