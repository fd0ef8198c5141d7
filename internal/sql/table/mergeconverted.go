package table

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Where ours has another schema than base or theirs, each of their changes is restated in it before it is merged.

func (r *rowMerger) coderOf(side *contents) *coder {
	if t := r.translations[side.layout]; t != nil {
		return t.from
	}
	return r.writer.coder
}

// convertChange restates a change in the layout of ours, unless that would hide a conflict.
func (r *rowMerger) convertChange(ctx *sql.Context, base, theirs layout.Row) (_, _ layout.Row, err error) {
	if t := r.translations[r.theirs.layout]; t != nil {
		if err := refuseDroppedEdit(ctx, t.from, r.ours.layout, base, theirs); err != nil {
			return base, theirs, err
		}
	}
	change, err := r.carryChange(ctx, base, theirs)
	if err == nil {
		base, theirs, err = r.completeChange(ctx, change)
	}
	return base, theirs, cmp.Or(err, change.conflict)
}

// convertBoth is convertChange for a change that is known to conflict.
func (r *rowMerger) convertBoth(ctx *sql.Context, base, theirs layout.Row) (_, _ layout.Row, err error) {
	change, err := r.carryChange(ctx, base, theirs)
	if err != nil {
		return base, theirs, err
	}
	return r.completeChange(ctx, change)
}

// refuseDroppedEdit takes a change that coder reads. It may not be to a column that the result lacks.
func refuseDroppedEdit(ctx *sql.Context, coder *coder, result *layout.Layout, before, after layout.Row) error {
	if !before.Exists() || !after.Exists() {
		return nil
	}
	for i, column := range coder.layout.Columns {
		if same, err := coder.Same(ctx, i, before, after); err != nil {
			return err
		} else if !same && !column.Generated && sameColumn(coder.layout, i, result) < 0 {
			return rowClash("one side changed " + column.Name + " and the other dropped that column")
		}
	}
	return nil
}

// carriedChange is one of their changes on its way to our layout.
type carriedChange struct {
	base, theirs carried
	// conflict is one that the restated rows will not show.
	conflict error
}

func (r *rowMerger) carryChange(ctx *sql.Context, base, theirs layout.Row) (c carriedChange, err error) {
	if c.base, err = r.translations[r.base.layout].carry(ctx, base); err != nil {
		return c, err
	}
	if c.theirs, err = r.translations[r.theirs.layout].carry(ctx, theirs); err == nil && len(c.base.misfits) > 0 {
		err = r.replaceMisfits(ctx, &c)
	}
	return c, err
}

// replaceMisfits is for values of base that our types cannot hold. Ours has then changed them, so its own values stand,
// and any other change that theirs made to them is a conflict.
func (r *rowMerger) replaceMisfits(ctx *sql.Context, c *carriedChange) error {
	row, err := c.base.by.counterpart(ctx, r.root, r.ours, c.base.original)
	ours := make(sql.Row, len(c.base.values))
	if err == nil && row.Exists() {
		ours, err = r.writer.coder.Decode(ctx, row)
	}
	if err != nil {
		return err
	}
	if row.Exists() != c.theirs.original.Exists() {
		c.conflict = errDeletedAndChanged
	}
	for _, misfit := range c.base.misfits {
		i := misfit.position
		if c.base.values[i] = ours[i]; !row.Exists() || !c.theirs.original.Exists() {
			continue
		}
		kept, err := c.base.by.from.Same(ctx, c.base.by.sources[i], c.base.original, c.theirs.original)
		if err != nil {
			return err
		}
		if kept {
			c.theirs.values[i] = ours[i]
			c.theirs.misfits = slices.DeleteFunc(c.theirs.misfits, func(e *misfitError) bool { return e.position == i })
		} else if !isSameValue(ctx, ours[i], c.theirs.values[i]) {
			c.conflict = rowClash("both sides changed " + misfit.to.Name)
		}
	}
	c.base.misfits = nil
	return nil
}

func (r *rowMerger) completeChange(ctx *sql.Context, c carriedChange) (base, theirs layout.Row, err error) {
	base, added, err := c.base.complete(ctx, nil)
	if err == nil && added != nil {
		base, err = r.recallAdded(ctx, c.base, base, added)
	}
	if err != nil {
		return base, theirs, err
	}
	theirs, values, err := c.theirs.complete(ctx, added)
	if err == nil && added == nil && values != nil && r.dropInvented(r.theirs.layout, values) {
		theirs, _, err = c.theirs.complete(ctx, values)
	}
	return base, theirs, err
}
