package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// One commit may stand for several, as a squash does, or a merge as seen from one parent. Its tables then need not show
// where each table and column has come from, so it is told.

// Origin is one fact about a column after such a commit. Without a Column it is about the whole table.
type Origin struct {
	Kind          OriginKind
	Table, Column string
	Text          string
	// IsRespelt goes with Began, and says that Text is the number that the column has for its default now. It is not stored.
	IsRespelt bool
	life      *columnLife
}

// OriginKind says what an Origin tells.
type OriginKind int

const (
	// AddedAgain says that it was made anew, though it looks like one that was there.
	AddedAgain OriginKind = iota
	// Continues says that it was there, and was called Text.
	Continues
	// Began says that a new column had the default Text when it was added.
	Began
	// BroughtBack says which dropped column a revert has restored: Text counts the later ones that had its tag.
	BroughtBack
	// DroppedWithTag goes with BroughtBack if the column had another tag when it was dropped, which is in Text.
	DroppedWithTag
	// MayBeAddedAgain says that one commit of Dolt's has left the signs of that. It is no part of a Leg.
	MayBeAddedAgain
	// CopiedInexactly follows Continues in the commits of earlier releases, and means what AddedAgain does.
	CopiedInexactly
	// WasCalled gives an earlier name of a new column in Text. The oldest comes first.
	WasCalled
	// CameAndWent says that a new column, which is gone again, has had that name.
	CameAndWent
	// StepsUnknown says that nothing is known of how a table came to be what it is, so that no change of another side
	// crosses it without the user's word for each column. Without a Table it is about each one that the commit changed.
	StepsUnknown
	// bornElsewhere has the life of a new column. It is not stored.
	bornElsewhere
)

// IsPassingName reports whether it has a name that neither the commit nor its parent shows. Such an origin does not say
// which of their columns is which.
func (o Origin) IsPassingName() bool { return o.Kind == WasCalled || o.Kind == CameAndWent }

// forTable leaves only the origins of one table, and sets its passing names apart.
func (l Leg) forTable(name string) Leg {
	all := originsOf(l.Origins, name)
	l.passingNames = slices.DeleteFunc(slices.Clone(all), func(o Origin) bool { return !o.IsPassingName() })
	l.Origins = slices.DeleteFunc(all, Origin.IsPassingName)
	return l
}

// says gives the Text of a leg's last origin of some kind about a column.
func (l Leg) says(kind OriginKind, column *layout.Column) (text string, found bool) {
	for _, o := range slices.Backward(l.Origins) {
		if o.Kind == kind && strings.EqualFold(o.Column, column.Name) {
			return o.Text, true
		}
	}
	return "", false
}

// originsOf ignores letter case, since earlier releases named tables in lower case.
func originsOf(origins []Origin, table string) []Origin {
	return slices.DeleteFunc(slices.Clone(origins), func(o Origin) bool {
		return !strings.EqualFold(o.Table, table) && o != Origin{Kind: StepsUnknown}
	})
}

func (o Origin) isUnknown() bool { return o.Kind == StepsUnknown }

// contentsAround is changedContents, with the tables that only the origins say have changed.
func contentsAround(
	ctx context.Context, store table.Store, step table.Step, origins []Origin,
) (was, is map[string]*table.Contents, err error) {
	if was, is, err = changedContents(ctx, store, step.From, step.To); was == nil || len(origins) == 0 {
		return was, is, err
	}
	root, err := table.Open(ctx, store, step.To)
	if err != nil {
		return nil, nil, err
	}
	for _, o := range origins {
		name, contents, err := root.Find(ctx, o.Table)
		if err = cmp.Or(err, ctx.Err()); err != nil && !table.IsBadDefinition(err) {
			return nil, nil, err
		} else if contents != nil && is[name] == nil {
			was[name], is[name] = contents, contents
		}
	}
	return was, is, nil
}

// Origins gives what the step from ours to merged, which is the result, would not show by itself.
func (b Branches) Origins(ctx *sql.Context, store table.Store, merged chunk.Addr) ([]Origin, error) {
	renames, err := b.ToTheirs.renames(ctx, store)
	if err != nil {
		return nil, err
	}
	var touched []Origin
	for name := range renames {
		touched = append(touched, Origin{Table: name})
	}
	if len(renames) > 0 {
		ours, err := b.ToOurs.renames(ctx, store)
		if err != nil {
			return nil, err
		}
		for name, former := range ours {
			if _, isTouched := renames[former]; isTouched && former != name {
				touched = append(touched, Origin{Table: name})
			}
		}
	}
	was, is, err := contentsAround(ctx, store, table.Step{From: b.Ours, To: merged}, touched)
	if err != nil {
		return nil, err
	}
	var tables []broughtTable
	for _, name := range slices.Sorted(maps.Keys(is)) {
		t, err := b.brought(ctx, store, named{name, is[name]}, was)
		if err != nil && !table.IsBadDefinition(err) {
			return nil, err
		} else if err == nil && t.theirs != nil {
			tables = append(tables, t)
		}
	}
	origins := tableOrigins(tables, was, is)
	for _, t := range tables {
		doubts, err := t.doubts(ctx, store, b.ForeignToThem)
		revivals, revivalErr := t.revivals(ctx, store, b.Revert)
		if err = cmp.Or(err, revivalErr); err != nil {
			return nil, err
		}
		if t.byThem.unsure {
			origins = append(origins, Origin{Kind: StepsUnknown, Table: t.name})
		}
		origins = slices.Concat(origins, t.columnOrigins(), t.fleetingColumns(), revivals, doubts)
	}
	return origins, nil
}

// broughtTable is one of the result of a merge, with its earlier versions. It is new if it has no base.
type broughtTable struct {
	named
	base, theirs *table.Contents
	ours         named
	byUs, byThem kinship
}

func (b Branches) brought(
	ctx *sql.Context, store table.Store, result named, was map[string]*table.Contents,
) (t broughtTable, _ error) {
	t.named = result
	base, theirs, err := table.OpenBoth(ctx, store, b.Base, b.Theirs)
	if err != nil {
		return t, err
	}
	former, err := b.ToTheirs.formerName(ctx, store, t.name)
	if err != nil {
		return t, err
	}
	t.ours.name = cmp.Or(former, t.name)
	if t.ours.name != t.name && was[t.name] != nil {
		if ourFormer, err := b.ToOurs.formerName(ctx, store, t.name); err != nil {
			return t, err
		} else if ourFormer == former {
			t.ours.name = t.name
		}
	}
	onBase := named{name: cmp.Or(former, t.name)}
	var baseErr, theirErr error
	onBase.Contents, baseErr = base.Get(ctx, onBase.name)
	theirName := t.name
	if t.theirs, theirErr = theirs.Get(ctx, t.name); t.theirs == nil && theirErr == nil && was[t.name] != nil {
		// Their changes may have followed a table that we have renamed.
		if theirName, err = b.ToOurs.formerName(ctx, store, t.name); err != nil || theirName == "" {
			return t, err
		} else if kept, err := b.ToTheirs.formerName(ctx, store, theirName); err != nil || kept != theirName {
			return t, err
		}
		onBase.name, t.ours.name = theirName, t.name
		onBase.Contents, baseErr = base.Get(ctx, theirName)
		t.theirs, theirErr = theirs.Get(ctx, theirName)
	}
	if t.ours.Contents = was[t.ours.name]; onBase.Contents == nil || t.theirs == nil || t.ours.Contents == nil {
		return t, cmp.Or(baseErr, theirErr)
	}
	t.base = onBase.Contents
	if t.byThem, err = b.ToTheirs.relateForMerge(ctx, store, onBase, named{theirName, t.theirs}); err != nil ||
		t.Layout.ID == t.ours.Layout.ID && t.byThem.followsTags(t.base, t.theirs) {
		return t, err
	}
	t.byUs, err = b.ToOurs.relateForMerge(ctx, store, onBase, t.ours)
	return t, err
}

func tableOrigins(tables []broughtTable, was, is map[string]*table.Contents) (origins []Origin) {
	for _, t := range tables {
		if t.byThem.passed {
			origins = append(origins, Origin{Kind: AddedAgain, Table: t.name})
		}
	}
	// What is said of one table may change what is assumed of another.
	for known := -1; known < len(origins); {
		known = len(origins)
		assumed := sourcesOf(was, is, origins)
		for _, t := range tables {
			source := t.ours.name
			isSetAside := t.byThem.laterName != "" || !slices.Contains(slices.Collect(maps.Values(assumed)), source)
			if t.ours.Contents == nil || t.byThem.passed && source == t.name && isSetAside {
				source = ""
			}
			o := Origin{Kind: Continues, Table: t.name, Text: source}
			if source == "" {
				o.Kind = AddedAgain
			}
			seemsRecreated := source != "" && !t.byThem.passed && !table.ShareTag(t.ours.Layout, t.Layout)
			if (assumed[t.name] != source || seemsRecreated) && !slices.Contains(origins, o) {
				origins = append(origins, o)
			}
		}
	}
	return origins
}

func (t *broughtTable) columnOrigins() (origins []Origin) {
	if t.byUs.sources == nil {
		return nil
	}
	old := t.ours.Layout
	assumed := pairColumns(old, t.Layout, t.byThem.passed || !table.ShareTag(old, t.Layout), nil)
	isAmbiguous := mayBeReload(old, t.Layout)
	takesTheirs := t.Layout.ID == t.theirs.Layout.ID && (t.Layout.ID != old.ID || t.byUs.followsTags(t.base, t.ours.Contents))
	for i := range t.Layout.Columns {
		column := &t.Layout.Columns[i]
		say := func(kind OriginKind, text string, life *columnLife) {
			origins = append(origins, Origin{Kind: kind, Table: t.name, Column: column.Name, Text: text, life: life})
		}
		source, theirs := old.ColumnByTag(column.Tag), t.theirs.Layout.ColumnByTag(column.Tag)
		if theirs >= 0 && (takesTheirs || source < 0 || slices.Contains(t.byThem.replaced, theirs)) {
			source = t.ourColumn(theirs)
		} else if source >= 0 && t.byUs.sources[source] >= 0 {
			theirs = slices.Index(t.byThem.sources, t.byUs.sources[source])
		}
		switch {
		case source < 0 && assumed[i] >= 0:
			say(AddedAgain, "", nil)
		case source >= 0 && (source != assumed[i] || isAmbiguous && source != i):
			say(Continues, old.Columns[source].Name, nil)
		}
		if source < 0 && theirs >= 0 && t.byThem.columns[theirs].born {
			life := &t.byThem.columns[theirs]
			if life.start != firstValueOf(column) {
				say(Began, life.start, nil)
				origins[len(origins)-1].IsRespelt = isSameNumber(life.start, column)
			}
			for _, name := range life.names[:len(life.names)-1] {
				say(WasCalled, name, nil)
			}
			say(bornElsewhere, "", life)
		}
	}
	return origins
}

// fleetingColumns matter to the merge of a third branch that has added one of them too: another column may be its copy.
func (t *broughtTable) fleetingColumns() (origins []Origin) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(t.byThem.fleeting))) {
		origins = append(origins, Origin{Kind: CameAndWent, Table: t.name, Column: name})
	}
	return origins
}

// ourColumn finds one of their columns in our table, or gives -1.
func (t *broughtTable) ourColumn(theirs int) int {
	if source := t.byThem.sources[theirs]; source >= 0 {
		return slices.Index(t.byUs.sources, source)
	}
	if ours := t.ours.Layout.ColumnByName(t.theirs.Layout.Columns[theirs].Name); ours >= 0 && t.byUs.sources[ours] < 0 {
		return ours
	}
	return -1
}

// Gained names the tables and columns of a root value that an earlier one lacks, by their tags.
func Gained(ctx context.Context, store table.Store, from, to chunk.Addr) (gained []Origin, _ error) {
	was, is, err := changedContents(ctx, store, from, to)
	for _, name := range slices.Sorted(maps.Keys(is)) {
		if was[name] == nil {
			gained = append(gained, Origin{Kind: AddedAgain, Table: name})
		}
		for _, column := range is[name].Layout.Columns {
			if was[name] == nil || was[name].Layout.ColumnByTag(column.Tag) < 0 {
				gained = append(gained, Origin{Kind: AddedAgain, Table: name, Column: column.Name})
			}
		}
	}
	return gained, err
}
