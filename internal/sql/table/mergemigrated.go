package table

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// mergeMigrated merges a table whose schema has changed: first the schemas, and then the rows as they read in the result.
//
// If only ours has changed it, that costs what theirs changed. Otherwise it may cost the whole table. Ours then gets the
// merged columns, and the base gets theirs, so that a diff shows edits and not the migration. Their constraints come last,
// since their edits may be what makes the rows pass.
func (r *rowMerger) mergeMigrated(ctx *sql.Context) error {
	change := cmp.Or(inconvertible(r.base.layout, r.ours.layout), inconvertible(r.base.layout, r.theirs.layout))
	if slices.ContainsFunc(r.replacedByUs, func(i int) bool { return r.ours.layout.Columns[i].Place.InKey }) {
		change = "its primary key"
	}
	if change != "" {
		return schemaClashf("one side changed %s while the other changed the table", change)
	} else if r.theirs.layout.ID == r.base.layout.ID {
		return r.editOurs(ctx)
	}
	result, err := mergeSchemas(r.base.layout, r.ours.layout, r.theirs.layout)
	if err == nil {
		err = cmp.Or(r.checkDefaults(ctx, result), r.refuseUnknownStart())
	}
	if err != nil {
		return err
	}
	if r.isBetterEdited(r.theirs.layout, r.ours.layout, result) {
		r.swapSides()
	}
	if err := r.restateSides(ctx, result); err != nil {
		return err
	}
	clashes := len(r.clashes)
	if err := r.editOurs(ctx); err != nil || len(r.clashes) > clashes || r.preview != nil || r.ours.layout.ID == result.ID {
		return err
	}
	merged, err := r.root.get(ctx, r.name)
	if err == nil {
		merged, err = r.restater().conform(ctx, merged, result)
	}
	if err == nil {
		r.root.set(r.name, merged)
	}
	return err
}

func (r *rowMerger) restater() restater { return restater{r.root, r.name} }

// checkDefaults tries each default of one side in a column that the other side has defined.
func (r *rowMerger) checkDefaults(ctx *sql.Context, result *layout.Layout) error {
	coder := newCoder(result, r.name, &r.root.storage)
	for i, c := range result.Columns {
		isAsOn := func(side *layout.Layout) bool {
			at := sameColumn(result, i, side)
			return at >= 0 && hasSameFormula(c, side.Columns[at]) && c.Nullable == side.Columns[at].Nullable
		}
		if c.Default == "" || isAsOn(r.ours.layout) || isAsOn(r.theirs.layout) || len(layout.ColumnsIn(c.Default)) > 0 {
			continue
		}
		if _, err := coder.Default(ctx, i, make(sql.Row, len(result.Columns))); err != nil {
			return schemaClashf("the default of %s does not suit that column as the other side changed it: %v", c.Name, err)
		}
	}
	return nil
}

// isBetterEdited prefers the side whose new columns no default can fill, and then the one that saves a rewrite.
func (r *rowMerger) isBetterEdited(side, other, result *layout.Layout) bool {
	merits := func(side, other *layout.Layout) []bool {
		return []bool{
			lacking(other, result, hasVaryingDefault) != nil, lacking(other, result, isRequired) != nil,
			side.ID == result.ID, extends(r.base.layout, other), extends(side, result),
		}
	}
	own, others := merits(side, other), merits(other, side)
	for i := range own {
		if own[i] != others[i] {
			return own[i]
		}
	}
	return false
}

// lacking finds a column of some kind that one layout has, and side has not.
func lacking(side, of *layout.Layout, isOfKind func(*layout.Column) bool) *layout.Column {
	for i := range of.Columns {
		if sameColumn(of, i, side) < 0 && isOfKind(&of.Columns[i]) {
			return &of.Columns[i]
		}
	}
	return nil
}

// restateSides brings all three into the layouts that editOurs needs.
func (r *rowMerger) restateSides(ctx *sql.Context, result *layout.Layout) (err error) {
	if c := lacking(r.ours.layout, result, hasVaryingDefault); c != nil {
		return schemaClashf("each side added a column whose default varies; add %s after the merge", c.Name)
	}
	if err := r.refuseOurDroppedEdits(ctx, result); err != nil {
		return err
	}
	ours := r.ours
	if ours.layout.ID != result.ID {
		if ours, err = r.restater().approach(ctx, ours, withConstraintsOf(ours.layout, result)); err != nil {
			return err
		}
	}
	base, theirs, err := r.alignBase(ctx, r.theirs, r.ours.layout)
	if err != nil {
		return err
	}
	r.originals = map[*contents]*contents{base: r.base, ours: r.ours, theirs: r.theirs}
	r.base, r.ours, r.theirs = base, ours, theirs
	return nil
}

// withConstraintsOf gives the result's columns, and asks no more of the rows than a side does.
func withConstraintsOf(side, result *layout.Layout) *layout.Definition {
	d, own := result.Definition(), side.Definition()
	for i := range d.Columns {
		at := sameColumn(result, i, side)
		if at >= 0 && side.Columns[at].Nullable || at < 0 && (d.Columns[i].Generated || isRequired(&result.Columns[i])) {
			d.Columns[i].Nullable = true
		}
	}
	d.Checks = nil
	d.Indexes = slices.DeleteFunc(d.Indexes, func(index layout.IndexDefinition) bool {
		at := own.IndexByName(index.Name)
		return at < 0 || !sameIndex(index, own.Indexes[at])
	})
	return d
}

// alignBase gives the base and a side in layouts that store a row alike, and that have the side's columns.
func (r *rowMerger) alignBase(ctx *sql.Context, side *contents, other *layout.Layout) (base, _ *contents, err error) {
	d, old := side.layout.Definition(), r.base.layout
	d.Checks, d.Indexes = nil, nil
	if old.Keyless { // one of them may be the stand-in
		d.Indexes = slices.DeleteFunc(old.Definition().Indexes, func(ix layout.IndexDefinition) bool { return !ix.Unique })
	}
	for i := range d.Columns {
		if at := sameColumn(side.layout, i, old); at >= 0 {
			d.Columns[i].Nullable = old.Columns[at].Nullable
		} else if d.Columns[i], err = r.asAddedToBase(ctx, side.layout, i, other); err != nil {
			return nil, nil, err
		}
	}
	if base, err = r.restater().approach(ctx, r.base, d); err == nil && !extends(base.layout, side.layout) {
		for i, column := range side.layout.Columns {
			d.Columns[i].Nullable = d.Columns[i].Nullable || column.Nullable
		}
		var l *layout.Layout
		if l, err = buildMerged(d); err == nil {
			side, err = r.restater().restate(ctx, side, l)
		}
	}
	return base, side, err
}

// asAddedToBase defines a side's new column so that the rows of base get the value that counts as no edit. That is NULL
// where it is not known.
func (r *rowMerger) asAddedToBase(ctx *sql.Context, side *layout.Layout, i int, other *layout.Layout) (serial.Column, error) {
	c, start := *side.Columns[i].Column, &side.Columns[i]
	if c.Generated {
		c.Nullable = true
		return c, nil
	}
	isKnown := !isRequired(start)
	if at := sameColumn(side, i, other); at >= 0 { // what both filled it with need not be its default any more
		ours, ourErr := r.firstDefinition(ctx, &r.branches.ByUs, start, other.Columns[at].Tag)
		theirs, theirErr := r.firstDefinition(ctx, &r.branches.ByThem, start, other.Columns[at].Tag)
		if err := cmp.Or(ourErr, theirErr); err != nil {
			return c, err
		}
		start = ours
		isKnown = ours.Default == theirs.Default && ours.Nullable == theirs.Nullable && !ours.Generated &&
			(ours.Default == c.Default || ours.SQLType == c.SQLType && len(layout.ColumnsIn(ours.Default)) == 0)
	}
	if c.Default, c.Nullable = start.Default, start.Nullable; !isKnown || hasVaryingDefault(start) {
		c.Default, c.Nullable = "", true
	}
	return c, nil
}

// firstDefinition gives a column, which may have another tag there, as it was when a side added it.
func (m *merger) firstDefinition(ctx *sql.Context, side *Traces, now *layout.Column, otherTag uint64) (*layout.Column, error) {
	var last *columnEvent
	for i, e := range side.events {
		if e.kind == added && (e.tag == now.Tag || e.tag == otherTag) && (last == nil || e.step.Height > last.step.Height) {
			last = &side.events[i]
		}
	}
	if last == nil {
		return now, nil
	}
	table, err := m.root.store.Cache.table(ctx, m.root.storage.Source, last.table, last.after)
	if err != nil {
		return nil, err
	}
	return &table.layout.Columns[table.layout.ColumnByTag(last.tag)], nil
}

// refuseOurDroppedEdits precedes the loss of the columns that theirs has dropped.
func (r *rowMerger) refuseOurDroppedEdits(ctx *sql.Context, result *layout.Layout) error {
	if lacking(result, r.ours.layout, func(c *layout.Column) bool { return !c.Generated }) == nil {
		return nil
	}
	base, ours, err := r.alignBase(ctx, r.ours, r.theirs.layout)
	if err != nil {
		return err
	}
	differ, err := r.root.differ(ctx, base, ours)
	if err != nil {
		return err
	}
	coder := newCoder(ours.layout, r.name, &r.root.storage)
	for change, err := range storedChanges(ctx, differ) {
		if err == nil {
			err = refuseDroppedEdit(ctx, coder, result, change.before, change.after)
		}
		if isConflict(err) {
			return &refusedRowError{r.root.describeRow(ctx, r.name, ours.layout, change.after), err}
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}
