package merge

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Conflict is a row that both sides of a merge changed in ways that do not join, or that would break a constraint.
type Conflict struct {
	// Key is the row's stored key.
	Key                []byte
	Base, Ours, Theirs RowVersion
	// Violation says which constraint it would break, if any.
	Violation string
}

// RowVersion is a row on one side, in that side's layout. It is zero if the side lacks the row.
type RowVersion struct {
	Values sql.Row
	Copies uint64
	// IsAsInBase says that the side has left a row alone, which only breaks a constraint.
	IsAsInBase bool
}

// Conflicts yields the rows that would clash in one table, whose name must be as stored. If the table clashes
// as a whole, as when both sides changed its schema, the error is a *ClashError.
// The store takes only large values that merged.
func Conflicts(
	ctx *sql.Context, store table.Store, branches Branches, name string, broken Violations,
) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		m, err := newMerger(ctx, store, branches)
		if err == nil {
			m.preview = &preview{show: func(c Conflict) bool { return yield(c, nil) }}
			err = m.previewTable(ctx, name, broken)
		}
		if err == nil && len(m.clashes) > 0 {
			err = &table.ClashError{Clashes: m.clashes}
		}
		if err != nil && !errors.Is(err, errPreviewEnded) {
			yield(Conflict{}, err)
		}
	}
}

func (m *merger) previewTable(ctx *sql.Context, name string, broken Violations) error {
	stored, err := m.trioNamed(ctx, name)
	renamed, renamedErr := m.renamedTrio(ctx, name)
	if err = cmp.Or(err, renamedErr); err != nil {
		return err
	} else if renamed != nil {
		stored = *renamed
	}
	m.preview.unshown = maps.Clone(broken[stored.name])
	delete(m.preview.unshown, wholeTable)
	if err = m.mergeTable(ctx, name); err == nil && len(m.clashes) == 0 { // any that are left are of a table that one side left alone
		err = (&rowMerger{trio: stored}).listViolations(ctx)
	}
	// A foreign key may have either name of a renamed table.
	if reason := cmp.Or(broken[stored.name][wholeTable].reason, broken[name][wholeTable].reason); reason != "" && err == nil && len(m.clashes) == 0 {
		return m.clash("table %s: %s", stored.name, reason)
	}
	return err
}

// ConflictColumns are those of the three versions in a Conflict.
type ConflictColumns struct{ Base, Ours, Theirs Columns }

// ColumnsOfConflicts gives none if no row of the table can clash.
func ColumnsOfConflicts(
	ctx *sql.Context, store table.Store, branches Branches, name string,
) (columns ConflictColumns, _ error) {
	m, err := newMerger(ctx, store, branches)
	if err == nil {
		of := func(l *layout.Layout) Columns { return DiffSide{Name: name, Layout: l}.Columns(ctx) }
		m.shape = func(base, ours, theirs *layout.Layout) { columns = ConflictColumns{of(base), of(ours), of(theirs)} }
		err = m.mergeTable(ctx, name)
	}
	if errors.Is(err, errPreviewEnded) {
		err = nil
	}
	return columns, err
}

// preview is the state of Conflicts.
type preview struct {
	show func(Conflict) bool
	// unshown has the table's violations that are yet to be shown.
	unshown map[string]brokenRow
}

var errPreviewEnded = errors.New("no more conflicts are wanted")

// listConflicts takes the place of apply in a preview.
func (r *rowMerger) listConflicts(ctx *sql.Context) error {
	err := r.theirChanges(ctx, func(key []byte, base, theirs layout.Row) error {
		_, breaks := r.preview.unshown[string(key)]
		if _, _, err := r.resolve(ctx, base, theirs); !isConflict(err) && !breaks {
			if err != nil && !isRowClash(err) {
				return err
			}
			return ctx.Err()
		}
		ours, err := r.ourRow(ctx, base, theirs)
		if err != nil && !isRowClash(err) {
			return err
		}
		return r.showConflict(ctx, key, base, ours, theirs)
	})
	if err == nil {
		err = r.ourOldValues(ctx, func(row doubtedRow) error {
			return r.showConflict(ctx, row.ours.Key, row.base, row.ours, row.base)
		})
	}
	if err != nil {
		return err
	}
	return r.listViolations(ctx)
}

// listViolations shows those that are left, whose rows are not among their changes.
func (r *rowMerger) listViolations(ctx *sql.Context) error {
	for _, key := range slices.Sorted(maps.Keys(r.preview.unshown)) {
		var rows [3]layout.Row
		for i, side := range []*table.Contents{r.base, r.ours, r.theirs} {
			if side == nil || !ordersAlike(side.Layout, r.preview.unshown[key].layout) {
				continue
			}
			var err error
			if rows[i], err = side.Maps[0].Find(ctx, &r.root.Storage, side.Layout.Primary, []byte(key)); err != nil {
				return err
			}
		}
		if err := r.showConflict(ctx, []byte(key), rows[0], rows[1], rows[2]); err != nil {
			return err
		}
	}
	return nil
}

func (r *rowMerger) showConflict(ctx *sql.Context, key []byte, base, ours, theirs layout.Row) error {
	conflict := Conflict{Key: key, Violation: r.preview.unshown[string(key)].reason}
	delete(r.preview.unshown, string(key))
	var errs [3]error
	conflict.Base, errs[0] = r.version(ctx, r.base, base)
	conflict.Ours, errs[1] = r.version(ctx, r.ours, ours)
	conflict.Theirs, errs[2] = r.version(ctx, r.theirs, theirs)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if conflict.Violation != "" {
		conflict.Ours.IsAsInBase, conflict.Theirs.IsAsInBase = table.SameRow(base, ours), table.SameRow(base, theirs)
	}
	if r.swapped {
		conflict.Ours, conflict.Theirs = conflict.Theirs, conflict.Ours
	}
	if !r.preview.show(conflict) {
		return errPreviewEnded
	}
	return nil
}

func (r *rowMerger) version(ctx *sql.Context, side *table.Contents, row layout.Row) (v RowVersion, err error) {
	if !row.Exists() {
		return v, nil
	}
	coder := r.coders[side.Layout]
	if coder == nil && r.writer != nil {
		coder = r.writer.Coder
	} else if coder == nil {
		coder = coding.NewCoder(side.Layout, r.name, &r.root.Storage)
	}
	v.Values, v.Copies, err = decodeCopies(ctx, coder, side.Layout, row)
	return v, err
}

// ourRow finds our row for one of their changes.
func (r *rowMerger) ourRow(ctx *sql.Context, base, theirs layout.Row) (ours layout.Row, err error) {
	if base, theirs, err = r.convertBoth(ctx, base, theirs); err == nil {
		ours, _, err = r.findOurs(ctx, base, theirs)
	}
	return ours, err
}
