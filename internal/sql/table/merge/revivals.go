package merge

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A revert does not show how far back it went. A later merge assumes that it brings back what was dropped last, with the
// same tags. The revert knows better, from the way that leads from the commit which it restores, and tells where the two differ.

// Revert describes the commit of a merge whose message says that it is one.
type Revert struct {
	// SinceTheirs leads from theirs, to which it goes back, to ours.
	SinceTheirs *Lineage
	// Undoes is as in Leg.
	Undoes bool
}

// revivals names the columns that a revert brings back, where a later merge would take them for others.
func (t *broughtTable) revivals(ctx *sql.Context, store table.Store, revert *Revert) (origins []Origin, _ error) {
	restored := slices.DeleteFunc(table.AllColumns(t.theirs.Layout), func(theirs int) bool { return !t.restores(theirs) })
	if revert == nil || len(restored) == 0 {
		return nil, nil
	}
	was, is, err := revert.SinceTheirs.ownLives(ctx, store, named{t.name, t.theirs}, t.ours)
	if err != nil || is == nil {
		return nil, err
	}
	leg := Leg{Step: table.Step{IsRevert: true}, Undoes: revert.Undoes, TellsAll: true}
	isWhole := t.ours.Contents == nil
	assumed := pairColumns(is.table.Layout, t.Layout, isWhole && !is.returnsWithTags(t.Contents, leg), nil)
	for _, theirs := range restored {
		at, life := t.Layout.ColumnByTag(t.theirs.Layout.Columns[theirs].Tag), &was.columns[theirs]
		column := &t.Layout.Columns[at]
		say := func(kind OriginKind, text string) {
			origins = append(origins, Origin{Kind: kind, Table: t.name, Column: column.Name, Text: text})
		}
		if life.born { // on another line of history, so it is not known to be any that ours has dropped
			if len(is.buriedWith(column.Tag)) > 0 {
				say(BroughtBack, "unknown")
			}
			continue
		}
		isIt := func(c columnLife) bool { return !c.born && c.tag == life.tag }
		switch source := slices.IndexFunc(is.columns, isIt); {
		case !isWhole || source == assumed[at]:
		case source >= 0:
			say(Continues, is.table.Layout.Columns[source].Name)
		default:
			say(AddedAgain, "")
		}
		dropped := slices.IndexFunc(is.buried, func(b buriedColumn) bool { return isIt(b.columnLife) })
		if dropped < 0 {
			continue
		}
		tag := is.buried[dropped].lastTag()
		if tag != column.Tag || t.takesPlaceOfCopy(theirs) || dropped != is.revived(column, t.Contents, true, leg) {
			say(BroughtBack, strconv.Itoa(slices.Index(is.buriedWith(tag), dropped)))
		}
		if tag != column.Tag {
			say(DroppedWithTag, strconv.FormatUint(tag, 10))
		}
	}
	return origins, nil
}

// restores reports whether the result has a column of theirs that the base lacks.
func (t *broughtTable) restores(theirs int) bool {
	switch {
	case t.Layout.ColumnByTag(t.theirs.Layout.Columns[theirs].Tag) < 0:
		return false
	case t.byThem.sources == nil:
		return t.ours.Contents == nil
	}
	return t.byThem.sources[theirs] < 0 || t.takesPlaceOfCopy(theirs)
}

func (t *broughtTable) takesPlaceOfCopy(theirs int) bool {
	sources := t.byThem.sources
	return sources != nil && sources[theirs] >= 0 && t.base.Layout.Columns[sources[theirs]].Tag != t.theirs.Layout.Columns[theirs].Tag
}

// returnsWithTags takes a table that gets the vacant name of this one. A revert restores it with the tags that it had.
// If it has no other names than this one, those are surer: this one may have been loaded anew.
func (l *tableLife) returnsWithTags(later *table.Contents, leg Leg) bool {
	isUnknown := func(c layout.Column) bool { return l.table.Layout.ColumnByName(c.Name) < 0 }
	return leg.IsRevert && table.ShareTag(l.table.Layout, later.Layout) && slices.ContainsFunc(later.Layout.Columns, isUnknown)
}

// noteStranger takes a table that gets the name of this one. If a revert restores it with other tags, the two were created
// under different names, as if a rename had put it there.
func (l *tableLife) noteStranger(later *table.Contents, leg Leg) {
	l.displaced = l.displaced || leg.IsRevert && !table.ShareTag(l.table.Layout, later.Layout)
}
