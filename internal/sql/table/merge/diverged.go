package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// If the sides have changed a table's schema in different ways, the migration of theirs is run on the base and on ours. Only
// ours has then changed the schema, so every rule for that case holds. The constraints of theirs come last, since their
// edits may be what makes the rows pass. Theirs is whichever side's migration can be run from its schema alone.

// divergence merges such a table. Its sides have been retagged.
type divergence struct {
	*rowMerger
	result *layout.Layout
}

// migration is what it takes to give the columns of a side to the rows of the others.
type migration struct {
	// starts has, by tag, the default that old rows get in each stored column that the side has added.
	starts map[uint64]string
	// isExact is false if a required column has no such default, so that all rows of the side look edited.
	isExact bool
	// placeholders has the first defaults of those columns, if they were constants.
	placeholders placeholders
	// obstacle is nil if the migration can be run.
	obstacle error
}

// merge takes the trio as it is stored.
func (d *divergence) merge(ctx *sql.Context, stored trio) error {
	if d.swapped { // the order of the new columns is the caller's
		d.swapSides()
	}
	if err := cmp.Or(d.refuseUnmergeable(ctx), d.refuseDoubts()); err != nil {
		return err
	} else if err := d.mergeSchemas(ctx); err != nil {
		return err
	}
	d.standIn = findStandIn(d.base, d.ours, d.theirs)
	theirs, err := d.chooseMigration(ctx)
	if err != nil {
		return err
	} else if d.swapped {
		stored.swap()
	}
	final, err := d.withStoredTags(stored)
	if err == nil {
		err = d.migrate(ctx, theirs)
	}
	clashes := len(d.clashes)
	if err == nil {
		err = d.mergeRows(ctx)
	}
	if err != nil || len(d.clashes) > clashes || d.preview != nil {
		return err
	}
	merged, err := d.root.Get(ctx, d.name)
	if err == nil {
		merged, err = restater{d.root, d.name}.conform(ctx, merged, d.result)
	}
	if err == nil {
		merged.Layout, d.retagged = final, true
		d.root.Set(d.name, merged)
	} else if d.trial != nil && refusesTable(err) {
		return cmp.Or(d.trial.note(d.name, final, []byte(wholeTable), err.Error()), err)
	}
	return err
}

// refuseDoubts leaves only sides of whose columns it is certain which each one is.
func (d *divergence) refuseDoubts() error {
	base := d.base.Layout
	for k, side := range d.sides {
		if k.sources == nil || k.passed || k.displaced {
			return disagreement("one has replaced the table")
		} else if !canMigrate(base, side.Layout) {
			return inconvertible(base, side.Layout)
		}
		inDoubt := slices.DeleteFunc(k.lost(base), func(source int) bool {
			return slices.Contains(d.lostByBoth(), source) || !slices.Contains(k.replaced, side.Layout.ColumnByName(base.Columns[source].Name))
		})
		for _, at := range k.emptied {
			inDoubt = append(inDoubt, k.sources[at])
		}
		if len(inDoubt) > 0 {
			old := &base.Columns[inDoubt[0]]
			return disagreement("one has another column, or may have, in the place of %s%s", old.Name, d.advice[old.Tag])
		}
	}
	return nil
}

// findBirths takes new columns for one only if both sides have added them under one name, and have the same name for them now.
func (d *divergence) findBirths() (map[uint64]*layout.Column, error) {
	births := map[uint64]*layout.Column{}
	for i, ours := range d.ours.Layout.Columns {
		for j, theirs := range d.theirs.Layout.Columns {
			our, their := &d.byUs.columns[i], &d.byThem.columns[j]
			switch {
			case d.byUs.sources[i] >= 0 || d.byThem.sources[j] >= 0 || !our.sharesName(their):
			case ours.Tag != theirs.Tag || our.names[0] != their.names[0]:
				return nil, disagreement("their new columns %s and %s may be one, or two that have had one name", ours.Name, theirs.Name)
			case our.start != their.start:
				return nil, disagreement("disagree on the first default or formula of column %s", ours.Name)
			case our.born && their.born && !isRedefined(our.first, their.first) && our.first.Default == their.first.Default:
				births[ours.Tag] = our.first
			}
		}
	}
	return births, nil
}

// refuseHiddenMoves is for new columns that may continue others. The result could then keep one that a side has dropped,
// have one twice, or join one with its namesake on the other side.
func (d *divergence) refuseHiddenMoves() error {
	haveOwn, haveShared := false, false
	for k, side := range d.sides {
		for i, c := range side.Layout.Columns {
			isNew, isShared := k.sources[i] < 0 && !c.Generated, d.ours.Layout.ColumnByTag(c.Tag) >= 0 && d.theirs.Layout.ColumnByTag(c.Tag) >= 0
			haveOwn, haveShared = haveOwn || isNew && !isShared, haveShared || isNew && isShared
		}
	}
	for source, old := range d.base.Layout.Columns {
		byUs, byThem := !slices.Contains(d.byUs.sources, source), !slices.Contains(d.byThem.sources, source)
		isStated := slices.Contains(d.byUs.stated, source) || slices.Contains(d.byThem.stated, source)
		if (byUs && byThem && haveOwn || byUs != byThem && haveShared) && !isStated && !old.SystemHidden {
			return disagreement("may differ in which column has the values of %s (give %v if it is gone)", old.Name, Pairing{d.nameInFlags, old.Name, ""})
		}
	}
	for _, sides := range [][2]*kinship{{&d.byUs, &d.byThem}, {&d.byThem, &d.byUs}} {
		own, other := sides[0], sides[1]
		for _, name := range own.fleeting {
			if isLostToo := slices.Contains(other.fleeting, name); isLostToo && haveOwn || !isLostToo && other.hasGained(name) {
				return disagreement("each added a column %s, which they may have moved or dropped in different ways", name)
			}
		}
	}
	return nil
}

// hasGained reports whether a new column has, or has had, a name.
func (k *kinship) hasGained(name string) bool {
	for i, life := range k.columns {
		if k.sources[i] < 0 && slices.Contains(life.names, name) {
			return true
		}
	}
	return false
}

func (d *divergence) mergeSchemas(ctx *sql.Context) error {
	births, err := d.findBirths()
	if err = cmp.Or(err, d.refuseHiddenMoves()); err != nil {
		return err
	}
	schemas := schemaMerger{d.base.Layout, d.ours.Layout, d.theirs.Layout, births}
	if d.result, err = schemas.merge(); err != nil {
		return err
	} else if !canMigrate(d.ours.Layout, d.result) || !canMigrate(d.theirs.Layout, d.result) {
		return errInconvertible
	}
	if err := table.CheckDefinition(ctx, d.result, d.ours.Layout, d.theirs.Layout); err != nil {
		return disagreement("together those changes fail: %v", err)
	}
	return d.checkDefaults(ctx)
}

// checkDefaults tries each default of one side in a column that the other side has defined.
func (d *divergence) checkDefaults(ctx *sql.Context) error {
	coder := coding.NewCoder(d.result, d.name, &d.root.Storage)
	for i, c := range d.result.Columns {
		isAsOn := func(side *table.Contents) bool {
			own := columnWith(side.Layout, c.Tag)
			return own != nil && table.HasSameFormula(c, *own) && c.Nullable == own.Nullable
		}
		if c.Default == "" || isAsOn(d.ours) || isAsOn(d.theirs) || len(layout.ColumnsIn(c.Default)) > 0 {
			continue
		}
		if _, err := coder.Default(ctx, i, make(sql.Row, len(d.result.Columns))); err != nil {
			return disagreement("the default of %s does not suit that column as the other side changed it: %v", c.Name, err)
		}
	}
	return nil
}

// migrationOf takes a side, and the layout of the other.
func (d *divergence) migrationOf(ctx *sql.Context, side *table.Contents, k *kinship, other *layout.Layout) (migration, error) {
	m, l := migration{starts: map[uint64]string{}, isExact: true, placeholders: placeholders{}}, side.Layout
	for _, old := range d.base.Layout.Columns {
		if l.ColumnByTag(old.Tag) < 0 && other.ColumnByTag(old.Tag) >= 0 {
			m.obstacle = disagreement("column %s must first be dropped on both", old.Name)
		}
	}
	start, unknown, startErr := d.startLayout(ctx, l, *k)
	fresh, freshErr := d.freshLayout(ctx, side, k)
	if err := cmp.Or(startErr, freshErr); err != nil {
		return m, err
	}
	for i, c := range l.Columns {
		switch first := &start.Columns[i]; {
		case k.sources[i] >= 0 || c.Generated || other.ColumnByTag(c.Tag) >= 0:
		case isRequired(&fresh.Columns[i]):
			m.starts[c.Tag], m.isExact = nullDefault, m.isExact && startOf(first) == nullDefault && !slices.Contains(unknown, i)
			if first.Default != "" && !hasVaryingDefault(first) && len(layout.ColumnsIn(first.Default)) == 0 {
				value, err := coding.NewCoder(start, d.name, &d.root.Storage).Default(ctx, i, make(sql.Row, len(l.Columns)))
				if m.placeholders[c.Tag] = value; err != nil {
					return m, err
				}
			}
		case startOf(first) == startOf(&fresh.Columns[i]) && !slices.Contains(unknown, i) &&
			!hasVaryingDefault(first) && len(layout.ColumnsIn(first.Default)) == 0:
			m.starts[c.Tag] = startOf(first)
		default:
			m.obstacle = disagreement("column %s must first be added on both, since its default is not one constant", c.Name)
		}
	}
	return m, nil
}

// chooseMigration makes theirs the side whose migration is the surer to run, or else the cheaper.
func (d *divergence) chooseMigration(ctx *sql.Context) (migration, error) {
	base := d.base.Layout
	ours, ourErr := d.migrationOf(ctx, d.ours, &d.byUs, d.theirs.Layout)
	theirs, theirErr := d.migrationOf(ctx, d.theirs, &d.byThem, d.ours.Layout)
	if err := cmp.Or(ourErr, theirErr); err != nil {
		return theirs, err
	}
	merits := func(m migration, k *kinship, side, other *layout.Layout) []bool {
		return []bool{
			m.obstacle == nil, len(k.stated) == 0, len(newNarrowing(base, side).columns) == 0, m.isExact,
			other.ID == d.result.ID, keepsRows(base, side), keepsRows(other, d.result), len(side.Indexes) <= len(other.Indexes),
		}
	}
	our, their := merits(ours, &d.byUs, d.ours.Layout, d.theirs.Layout), merits(theirs, &d.byThem, d.theirs.Layout, d.ours.Layout)
	for i := range our {
		if our[i] && !their[i] {
			d.swapSides()
			return ours, ours.obstacle
		} else if our[i] != their[i] {
			break
		}
	}
	return theirs, theirs.obstacle
}

// withStoredTags gives the result the tags of ours, and else those of theirs, so that later merges can follow each column
// from either side. It notes what has become of each stored tag.
func (d *divergence) withStoredTags(stored trio) (*layout.Layout, error) {
	final, tags := d.result.Definition(), map[uint64]uint64{}
	sides := [][2]*layout.Layout{{d.theirs.Layout, stored.theirs.Layout}, {d.ours.Layout, stored.ours.Layout}}
	for _, side := range sides {
		for i, c := range side[0].Columns {
			tags[c.Tag] = side[1].Columns[i].Tag
		}
	}
	for i := range final.Columns {
		c := &final.Columns[i]
		for _, side := range sides {
			at := side[1].ColumnByTag(tags[c.Tag])
			if at < 0 {
				continue
			}
			// The lineage tells a column from a dropped one that had both its tag and its name.
			if rival := &side[0].Columns[at]; rival.Tag != c.Tag && (rival.Name != c.Name || d.result.ColumnByTag(rival.Tag) >= 0) {
				return nil, disagreement("column %s cannot be told from another that has had its name", c.Name)
			}
		}
		c.Tag = tags[c.Tag]
	}
	lists := [][]uint64{final.PrimaryKey}
	for i := range final.Indexes {
		index := &final.Indexes[i]
		lists = append(lists, index.Tags)
		for _, side := range sides {
			if at := side[1].Definition().IndexByName(index.Name); at >= 0 {
				index.SystemDefined = side[1].Indexes[at].SystemDefined
			}
		}
	}
	for _, list := range lists {
		for i, tag := range list {
			list[i] = tags[tag]
		}
	}
	for _, side := range append(sides, [2]*layout.Layout{d.base.Layout, stored.base.Layout}) {
		for i, c := range side[1].Columns {
			if common := side[0].Columns[i].Tag; d.result.ColumnByTag(common) >= 0 {
				d.mergedTags[storedColumn{d.name, side[1].ID, c.Tag}] = tags[common]
			}
		}
	}
	return buildMerged(final)
}

// migrate runs the migration of theirs on the base and on ours.
func (d *divergence) migrate(ctx *sql.Context, m migration) error {
	if d.base.Layout.Keyless && d.standIn == nil && !keepsColumns(d.base.Layout, d.theirs.Layout) {
		return errKeylessDrop
	}
	start, unstarted, err := d.sharedStart(ctx)
	if err != nil {
		return err
	}
	for i, c := range start.Columns {
		if d.byThem.sources[i] < 0 && !c.Generated && d.ours.Layout.ColumnByTag(c.Tag) >= 0 {
			m.starts[c.Tag] = startOf(&c)
		}
	}
	common, commonErr := buildMerged(d.commonSchema())
	own, ownErr := buildMerged(d.ourSchema(m))
	if err := cmp.Or(commonErr, ownErr); err != nil {
		return err
	}
	base, baseErr := d.restated(ctx, d.base, common, m)
	if hidden := d.newHiddenEdits(d.lostByBoth(), unstarted); baseErr == nil && hidden.arePossible() && d.shape == nil {
		base, baseErr = d.reviewedBase(ctx, hidden, common, m)
	}
	if baseErr != nil {
		return baseErr
	}
	ours, ourErr := d.restated(ctx, d.ours, own, m)
	theirs, theirErr := d.restated(ctx, d.theirs, common, m)
	if err := cmp.Or(ourErr, theirErr); err != nil {
		return err
	}
	d.byUs, d.byThem = d.byUs.carriedOver(d.base.Layout, d.ours.Layout, common, own), kinship{}
	d.base, d.ours, d.theirs, d.placeholders = base, ours, theirs, m.placeholders
	clear(d.pastRows)
	return nil
}

// commonSchema is for the base and theirs. It has the columns of theirs, and no constraint but the stand-in.
func (d *divergence) commonSchema() *layout.Definition {
	common := d.theirs.Layout.Definition()
	indexes := common.Indexes
	common.Checks, common.Indexes = nil, nil
	var key []uint64
	if d.standIn != nil {
		common.Indexes = append(common.Indexes, indexes[d.standIn[d.theirs]])
		key = common.Indexes[0].Tags
	}
	for i := range common.Columns {
		c := &common.Columns[i]
		old := columnWith(d.base.Layout, c.Tag)
		c.Nullable, c.AutoIncrement = !slices.Contains(key, c.Tag) && (c.Nullable || old == nil || old.Nullable), false
	}
	return common
}

// ourSchema has the columns of the result, and asks no more of the rows than ours does.
func (d *divergence) ourSchema(m migration) *layout.Definition {
	relaxed, ours := d.result.Definition(), d.ours.Layout.Definition()
	isRetyped := len(newNarrowing(d.ours.Layout, d.result).columns) > 0
	for i := range relaxed.Columns {
		c := &relaxed.Columns[i]
		own := columnWith(d.ours.Layout, c.Tag)
		isRetyped = isRetyped || own != nil && (own.SQLType != c.SQLType || c.Generated && own.Default != c.Default)
		if own != nil && own.Nullable || (own == nil || own.Default != c.Default) && c.Generated || own == nil && m.starts[c.Tag] == nullDefault {
			c.Nullable = true
		}
	}
	relaxed.Checks = slices.DeleteFunc(relaxed.Checks, func(c serial.Check) bool { return isRetyped || !slices.Contains(ours.Checks, c) })
	relaxed.Indexes = slices.DeleteFunc(relaxed.Indexes, func(index layout.IndexDefinition) bool { return !hasIndexLike(ours, index) })
	return relaxed
}

// filling gives a layout the defaults that the rows of another are to get in it.
func (m migration) filling(from, to *layout.Layout) (_ *layout.Layout, err error) {
	for i, c := range to.Columns {
		if start, isAdded := m.starts[c.Tag]; isAdded && from.ColumnByTag(c.Tag) < 0 && err == nil {
			to, err = withStart(to, i, start)
		}
	}
	return to, err
}

func (d *divergence) restated(
	ctx *sql.Context, contents *table.Contents, to *layout.Layout, m migration,
) (*table.Contents, error) {
	fill, err := m.filling(contents.Layout, to)
	if err != nil || d.shape != nil {
		return table.EmptyContents(to), err
	}
	return restater{d.root, d.name}.restate(ctx, contents, to, fill)
}

// reviewedBase is restated, for a base in which an edit may hide.
func (d *divergence) reviewedBase(ctx *sql.Context, hidden hiddenEdits, common *layout.Layout, m migration) (*table.Contents, error) {
	fill, err := m.filling(d.base.Layout, common)
	if err != nil {
		return nil, err
	}
	from, defaults := coding.NewCoder(d.base.Layout, d.name, &d.root.Storage), coding.NewCoder(fill, d.name, &d.root.Storage)
	return restater{d.root, d.name}.mapRows(ctx, d.base, common, func(to *coding.Coder, row layout.Row) (migrated layout.Row, _ error) {
		values, err := convertValues(ctx, from, defaults, row, nil)
		if err == nil {
			migrated, err = to.EncodeUnchecked(ctx, values, layout.Row{})
		}
		if err != nil {
			return migrated, err
		}
		return hidden.review(ctx, to, row, migrated)
	})
}

// carriedOver gives the kinship of a side once it and the base have other layouts. It must have no emptied column.
func (k *kinship) carriedOver(base, side, newBase, newSide *layout.Layout) (next kinship) {
	for i := range newSide.Columns {
		var life columnLife
		if at := sameColumn(newSide, i, side); at >= 0 {
			life = k.columns[at]
		}
		next.sources, next.columns = append(next.sources, sameColumn(newSide, i, newBase)), append(next.columns, life)
	}
	for _, source := range k.stated {
		if at := sameColumn(base, source, newBase); at >= 0 {
			next.stated = append(next.stated, at)
		}
	}
	next.lastWith = k.lastWith
	return next
}
