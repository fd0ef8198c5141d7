package merge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge asks the two lineages which tables and columns are the same on its three sides. It then gives each column one
// tag on all of them, so that the merging of rows can go by tags alone.

// trio is a table that both sides of a merge have. base is nil if they have it from different origins.
type trio struct {
	*merger
	// name is that in the result. The user's flags have that of the branch which is merged into.
	name, nameInFlags  string
	base, ours, theirs *table.Contents
	byUs, byThem       kinship
	// advice ends the text of a clash over a column in doubt, which it has by its tag in the base. adviceOnMoves ends
	// that of any clash which may come of a column's values having moved to a new one.
	advice        map[uint64]string
	adviceOnMoves string
}

func (t *trio) swap() { t.ours, t.theirs, t.byUs, t.byThem = t.theirs, t.ours, t.byThem, t.byUs }

// sides yields ours, and then theirs.
func (t *trio) sides(yield func(*kinship, *table.Contents) bool) {
	_ = yield(&t.byUs, t.ours) && yield(&t.byThem, t.theirs)
}

// identify takes the tables of one name. If both sides have given that to the same table, the base is that table.
func (t *trio) identify(ctx *sql.Context) (err error) {
	m, store, b := t.merger, t.root.Store, &t.branches
	ourName, ourErr := b.ToOurs.formerName(ctx, store, t.name)
	theirName, theirErr := b.ToTheirs.formerName(ctx, store, t.name)
	base := named{t.name, t.base}
	switch err = cmp.Or(ourErr, theirErr); {
	case err != nil || ourName != theirName:
	case ourName != "" && ourName != t.name:
		base.name = ourName
		base.Contents, err = m.root.GetFrom(ctx, m.base, ourName)
	case t.base == nil && t.ours.Layout.ID == t.theirs.Layout.ID:
		t.base = table.EmptyContents(t.ours.Layout)
	}
	if err != nil || base.Contents == nil {
		return err
	}
	t.base = base.Contents
	return t.relate(ctx, base, named{t.name, t.ours}, named{t.name, t.theirs})
}

// relate takes the trio's tables, with the names that each side has for them.
func (t *trio) relate(ctx *sql.Context, base, ours, theirs named) error {
	var ourErr, theirErr error
	t.byUs, ourErr = t.branches.ToOurs.relateForMerge(ctx, t.root.Store, base, ours)
	t.byThem, theirErr = t.branches.ToTheirs.relateForMerge(ctx, t.root.Store, base, theirs)
	return cmp.Or(ourErr, theirErr)
}

// retag gives each column its tag in the base, and each new one a tag that only its namesake on the other side has.
// It reports whether that was needed.
func (t *trio) retag() (changed bool, err error) {
	if t.byUs.sources == nil {
		return false, nil
	}
	taken, added := set.Of[uint64]{}, map[string]uint64{}
	for _, column := range t.base.Layout.Columns {
		taken[column.Tag] = true
	}
	tagsFor := func(side *table.Contents, sources []int) (tags []uint64) {
		for i, column := range side.Layout.Columns {
			tag, known := added[column.Name]
			if sources[i] >= 0 {
				tag = t.base.Layout.Columns[sources[i]].Tag
			} else if !known {
				for tag = column.Tag; taken[tag]; {
					tag++
				}
				taken[tag], added[column.Name] = true, tag
			}
			tags, changed = append(tags, tag), changed || tag != column.Tag
		}
		return tags
	}
	tags := [][]uint64{tagsFor(t.base, table.AllColumns(t.base.Layout)), tagsFor(t.ours, t.byUs.sources), tagsFor(t.theirs, t.byThem.sources)}
	for i, side := range []**table.Contents{&t.base, &t.ours, &t.theirs} {
		if changed && err == nil {
			*side, err = withTags(*side, tags[i])
		}
	}
	return changed, err
}

// withTags shares the trees, which hold no tags. It forgets which indexes Dolt made for foreign keys, as a dump does.
func withTags(contents *table.Contents, tags []uint64) (_ *table.Contents, err error) {
	retagged, message := contents.Copy(), *contents.Layout.Message
	message.Columns, message.Indexes = slices.Clone(message.Columns), slices.Clone(message.Indexes)
	for i, tag := range tags {
		message.Columns[i].Tag = tag
	}
	for i := range message.Indexes {
		message.Indexes[i].SystemDefined = false
	}
	retagged.Layout, err = layout.FromMessage(message)
	return retagged, err
}

// redefine changes columns in ways that leave them in their places.
func redefine(l *layout.Layout, change func(position int, c *serial.Column)) (*layout.Layout, error) {
	message := *l.Message
	message.Columns = slices.Clone(message.Columns)
	for i := range l.Columns {
		change(i, &message.Columns[i])
	}
	return layout.FromMessage(message)
}

// restoreTags gives the merged table the stored schema of the side whose schema it has.
func (m *merger) restoreTags(ctx *sql.Context, stored, retagged trio) error {
	merged, err := m.root.Get(ctx, stored.name)
	if err != nil || table.SameContents(merged, stored.ours) {
		return err
	}
	restored := merged.Copy()
	restored.Layout, m.retagged = stored.ours.Layout, true
	if id := merged.Layout.ID; id != retagged.ours.Layout.ID ||
		id == retagged.theirs.Layout.ID && stored.ours.Layout.ID == stored.base.Layout.ID {
		restored.Layout = stored.theirs.Layout
	}
	m.root.Set(stored.name, restored)
	return nil
}

// sameColumn gives the position in other of l's column at a position, or -1. Both must have been retagged alike.
func sameColumn(l *layout.Layout, position int, other *layout.Layout) int {
	return other.ColumnByTag(l.Columns[position].Tag)
}

// convertible reports whether rows of one layout keep their identity and their values in another.
func convertible(from, to *layout.Layout) bool {
	return from.ID == to.ID || keepsIdentity(from, to) && !changesColumn(from, to, losesValues)
}

// canMigrate reports whether a merge can give the base a schema that both sides have. It must then get the keys that they
// got, and values that do not depend on its session's time zone.
func canMigrate(from, to *layout.Layout) bool {
	return keepsIdentity(from, to) && !changesColumn(from, to, func(was, is *layout.Column) bool {
		old, later := was.Codec.Type, is.Codec.Type
		isCutExactly := layout.Holds(old, later) && (types.IsInteger(old) || types.IsText(old))
		return types.IsTimestampType(old) != types.IsTimestampType(later) || narrowsKey(from, was, is) && !isCutExactly
	})
}

// narrowsKey takes a column of a layout, and its later form. Without a primary key, a unique one may pair the rows.
func narrowsKey(l *layout.Layout, was, is *layout.Column) bool {
	standsIn := func(index *layout.Index) bool {
		return l.Keyless && index.Unique && slices.Contains(table.TagsOf(l, index), was.Tag)
	}
	return losesValues(was, is) && (was.Place.InKey || slices.ContainsFunc(l.Indexes, standsIn))
}

func losesValues(was, is *layout.Column) bool {
	return was.Bounds != is.Bounds && is.Bounds != "" || !layout.Holds(is.Codec.Type, was.Codec.Type)
}

// keepsIdentity reports whether a layout has the key of another, and puts no formula in the place of a value or a key.
func keepsIdentity(from, to *layout.Layout) bool {
	return hasKeyOf(to, from) && !changesColumn(from, to, func(was, is *layout.Column) bool {
		return is.Generated && (!was.Generated || was.Place.InKey && is.Default != was.Default)
	})
}

// changesColumn reports whether any column that both layouts have has changed in some way.
func changesColumn(from, to *layout.Layout, hasChanged func(was, is *layout.Column) bool) bool {
	for i := range from.Columns {
		if at := sameColumn(from, i, to); at >= 0 && hasChanged(&from.Columns[i], &to.Columns[at]) {
			return true
		}
	}
	return false
}

func hasKeyOf(l, other *layout.Layout) bool {
	return slices.Equal(table.TagsOf(l, l.Primary), table.TagsOf(other, other.Primary))
}

// keepsColumns reports whether to has every column of from.
func keepsColumns(from, to *layout.Layout) bool {
	return !slices.ContainsFunc(from.Columns, func(c layout.Column) bool { return to.ColumnByTag(c.Tag) < 0 })
}

// extends reports whether the same bytes are the same row in both layouts, which a diff of their trees relies on.
func extends(from, to *layout.Layout) bool {
	return from.ID == to.ID || keepsFields(from, to) && !slices.ContainsFunc(to.Columns, func(c layout.Column) bool {
		return from.ColumnByTag(c.Tag) < 0 && !c.Virtual && (c.Default != "" || !c.Nullable)
	})
}

// checkGone takes a table that neither side has any more. Unless both did the same with it, its rows would be in two
// tables, or come back after a drop.
func (m *merger) checkGone(ctx *sql.Context, name string) error {
	if m.mode == Replay {
		return m.clash("table %s: both sides dropped or renamed it", name)
	}
	ourNames, ourErr := m.laterNames(ctx, m.branches.ToOurs, m.ours, name)
	theirNames, theirErr := m.laterNames(ctx, m.branches.ToTheirs, m.theirs, name)
	if err := cmp.Or(ourErr, theirErr); err != nil || maps.Equal(ourNames, theirNames) {
		return err
	}
	return m.clash("table %s: one side renamed it, and the other dropped it or gave it another name", name)
}

// laterNames gives those that a side has for a table of the base.
func (m *merger) laterNames(
	ctx *sql.Context, lineage *Lineage, side *table.RootValue, name string,
) (names set.Of[string], _ error) {
	renames, err := lineage.renames(ctx, m.root.Store)
	for later, former := range renames {
		if former != name {
			continue
		}
		if addr, err := m.root.TablesOf(side).Addr(ctx, later); err != nil {
			return nil, err
		} else if !addr.IsZero() {
			names.Add(later)
		}
	}
	return names, err
}
