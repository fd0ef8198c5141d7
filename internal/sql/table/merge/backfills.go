package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// In a staged rename the new column may be older than the base, so that a side has lost a column and seems to have gained
// none. Only the rows tell that from a lone drop. What they tell adds clashes, and pairs nothing.

// backfill is what a side's rows say of a column that it has kept, as the home of one that it has lost.
// A cell is blank if it has NULL or the base's default.
type backfill struct {
	// lost and kept are positions in the base, and home is that of kept in the side.
	lost, kept, home int
	// hadValues and hasValues say that some cell is not blank, in the base and in the side.
	hadValues, hasValues bool
	// These count the base's rows with a value in lost: all, those that had it in kept too, and those that the side gave it there.
	rows, wereCopies, copied int
	// filled and left count those of them with a blank that the side has filled, and has not.
	filled, left int
}

// isCopy reports whether the column has got the lost values themselves.
func (b *backfill) isCopy() bool { return b.copied > 0 || b.wereCopies > b.rows/2 }

// isFill reports whether the column has got values that may have been computed from them.
func (b *backfill) isFill() bool { return b.hasValues && !b.hadValues || b.filled > b.left }

// backfills reads a side and the base once, when it is first asked about a row whose value would be left out.
type backfills struct {
	rows baseRows
	// lost has the positions in the base of the columns that pairs is about.
	lost  []int
	pairs []backfill
	// blank is a row of the base with the defaults. It is zero until the tables are read.
	blank layout.Row
}

// newBackfills leaves out the lost columns of which the user has spoken.
func (r *rowMerger) newBackfills(side *table.Contents, k *kinship) *backfills {
	b, base := &backfills{rows: r.newBaseRows(side)}, r.base.Layout
	for lost := range base.Columns {
		if sameColumn(base, lost, side.Layout) >= 0 || base.Columns[lost].SystemHidden || slices.Contains(k.stated, lost) {
			continue
		}
		b.lost = append(b.lost, lost)
		for kept, column := range base.Columns {
			home := sameColumn(base, kept, side.Layout)
			if home >= 0 && !column.Place.InKey && !column.Generated && !side.Layout.Columns[home].Generated {
				b.pairs = append(b.pairs, backfill{lost: lost, kept: kept, home: home})
			}
		}
	}
	return b
}

// missedBy takes a row in the layout of the base, and gives the backfills that would have changed it.
// A row with a value of its own in the kept column needs none, unless that was a copy, which may have overwritten such values.
func (b *backfills) missedBy(ctx *sql.Context, row layout.Row) (missed []backfill, _ error) {
	from := b.rows.from
	for i := range b.pairs {
		pair := &b.pairs[i]
		lost, kept := cell{from, pair.lost, row}, cell{from, pair.kept, row}
		if lost.isNull() && (kept.isNull() || kept.column().Default == "" || !kept.column().Nullable) {
			continue
		}
		if isThere, err := kept.holds(ctx, lost); err != nil {
			return nil, err
		} else if isThere {
			continue
		}
		if err := b.read(ctx, row); err != nil {
			return nil, err
		}
		if isBlank, err := b.isBlank(ctx, pair, kept); err != nil {
			return nil, err
		} else if isBlank && (pair.isCopy() || pair.isFill()) || pair.copied > 0 && !lost.isNull() {
			missed = append(missed, *pair)
		}
	}
	return missed, nil
}

// from gives the backfills from one lost column. It takes any row in the layout of the base.
func (b *backfills) from(ctx *sql.Context, lost int, sample layout.Row) ([]backfill, error) {
	if !slices.Contains(b.lost, lost) || len(b.pairs) == 0 {
		return nil, nil
	}
	err := b.read(ctx, sample)
	return slices.DeleteFunc(slices.Clone(b.pairs), func(pair backfill) bool {
		return pair.lost != lost || !pair.isCopy() && !pair.isFill()
	}), err
}

func (b *backfills) isBlank(ctx *sql.Context, pair *backfill, c cell) (bool, error) {
	if c.isNull() {
		return true, nil
	}
	return c.holds(ctx, cell{b.rows.from, pair.kept, b.blank})
}

// blanked gives a row the default of each kept column, or NULL where it can have none. Formulas stay as they are, since
// they need not hold for defaults that no row has.
func (b *backfills) blanked(ctx *sql.Context, sample layout.Row) (layout.Row, error) {
	from := b.rows.from
	values, err := from.Decode(ctx, sample)
	if err != nil {
		return layout.Row{}, err
	}
	blanks := slices.Clone(values)
	for at := range blanks {
		if !slices.ContainsFunc(b.pairs, func(pair backfill) bool { return pair.kept == at }) {
			continue
		}
		if blanks[at], err = from.Default(ctx, at, values); err != nil {
			blanks[at] = nil
		}
	}
	return from.EncodeUnchecked(ctx, blanks, layout.Row{})
}

// read takes any row in the layout of the base.
func (b *backfills) read(ctx *sql.Context, sample layout.Row) (err error) {
	if b.blank.Exists() {
		return nil
	}
	if b.blank, err = b.blanked(ctx, sample); err != nil {
		return err
	}
	err = b.rows.root.EachRow(ctx, b.rows.base, func(was layout.Row) error {
		is, err := b.rows.find(ctx, was)
		for i := 0; i < len(b.pairs) && err == nil; i++ {
			err = b.count(ctx, &b.pairs[i], was, is)
		}
		return err
	})
	if err != nil || !slices.ContainsFunc(b.pairs, func(pair backfill) bool { return !pair.hadValues }) {
		return err
	}
	return b.rows.root.EachRow(ctx, b.rows.side, func(row layout.Row) error {
		for i := range b.pairs {
			if pair := &b.pairs[i]; !pair.hadValues && !pair.hasValues {
				isBlank, err := b.isBlank(ctx, pair, cell{b.rows.to, pair.home, row})
				if pair.hasValues = !isBlank; err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// count takes a row of the base, and the side's version of it, if any.
func (b *backfills) count(ctx *sql.Context, pair *backfill, was, is layout.Row) error {
	lost, before, after := cell{b.rows.from, pair.lost, was}, cell{b.rows.from, pair.kept, was}, cell{b.rows.to, pair.home, is}
	wasBlank, err := b.isBlank(ctx, pair, before)
	if pair.hadValues = pair.hadValues || !wasBlank; err != nil || lost.isNull() {
		return err
	}
	pair.rows++
	wasCopy, err := before.holds(ctx, lost)
	if wasCopy && !wasBlank {
		pair.wereCopies++
	}
	if err != nil || wasCopy || !is.Exists() {
		return err
	}
	isCopy, copyErr := after.holds(ctx, lost)
	isBlank, blankErr := b.isBlank(ctx, pair, after)
	switch {
	case isCopy:
		pair.copied++
	case wasBlank && isBlank:
		pair.left++
	case wasBlank:
		pair.filled++
	}
	return cmp.Or(copyErr, blankErr)
}

// refuseMissedBackfill takes a change of theirs, in the layout of the base.
func (r *rowMerger) refuseMissedBackfill(ctx *sql.Context, base, theirs layout.Row) (err error) {
	var missed []backfill
	switch {
	case r.backfills == nil || !theirs.Exists():
	case !base.Exists():
		missed, err = r.backfills.missedBy(ctx, theirs)
	default:
		for _, lost := range r.backfills.lost {
			var kept bool
			if kept, err = r.keepsValue(ctx, lost, base, theirs); err == nil && !kept {
				missed, err = r.backfills.from(ctx, lost, base)
			}
			if err != nil || len(missed) > 0 {
				break
			}
		}
	}
	if err != nil || len(missed) == 0 {
		return err
	}
	return lostValueClash(&r.base.Layout.Columns[missed[0].lost], r.adviseBackfills(missed))
}

// adviseOnEdit names the flag, if it may help, for an edit of theirs in a column that ours has dropped.
func (r *rowMerger) adviseOnEdit(ctx *sql.Context, lost int, base layout.Row) (string, error) {
	if r.backfills != nil {
		if found, err := r.backfills.from(ctx, lost, base); err != nil {
			return "", err
		} else if len(found) > 0 {
			return r.adviseBackfills(found), nil
		}
	}
	return r.advice[r.theirs.Layout.Columns[lost].Tag], nil
}

// adviseBackfills names the flag for the lost column of the first.
func (r *rowMerger) adviseBackfills(missed []backfill) string {
	lost := missed[0].lost
	return r.adviceFor(&r.base.Layout.Columns[lost], r.ours.Layout, -1, func(at int) bool {
		return r.byUs.isGained(at) || slices.ContainsFunc(missed, func(b backfill) bool { return b.lost == lost && b.home == at })
	})
}
