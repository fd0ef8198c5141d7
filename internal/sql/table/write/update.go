package write

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// updateTarget is a table that an UPDATE assigns to.
type updateTarget struct {
	*target
	assignments []assignment
	columns     []int
	// immediate is set if the assignments that are written later see its new values. As in MySQL, that holds only for
	// the first table of a join, and only if it is not there twice.
	immediate bool
	// sees has, for each assignment, how many of the immediate target's are written before it.
	sees []int
	// given has, by a row's key, its stages and last its new values, for the other targets to read when the join gives
	// that row again. It is nil unless this is the immediate target, and they read what it assigns.
	given map[string][]sql.Row
}

// stages has a found row as it was before each assignment of the immediate target. It is empty if that one's row
// is not changed.
type stages []sql.Row

// after gives the row after so many assignments, or else last.
func (s stages) after(count int, last sql.Row) sql.Row {
	if count < len(s) {
		return s[count]
	}
	return last
}

func (s *statement) update(ctx *sql.Context, node *plan.Update) error {
	source, ok := node.Child.(*plan.UpdateSource)
	if plan.IsEmptyTable(node.Child) || ok && plan.IsEmptyTable(source.Child) {
		s.result.Info = plan.UpdateInfo{}
		return nil
	} else if !ok {
		return plan.ErrUpdateNotSupported.New()
	}
	targets, err := s.updateTargets(ctx, node, source)
	if err != nil {
		return err
	}
	s.skips = node.Ignore
	return s.updateFound(ctx, targets, s.rowsOf(ctx, source.Child))
}

func (s *statement) updateFound(ctx *sql.Context, targets []*updateTarget, each foundRows) error {
	err := each(func(found sql.Row) error {
		row := found.Copy()
		var earlier *stages
		if len(targets) > 1 {
			earlier = new(stages)
		}
		for _, t := range targets {
			update := s.updateRow
			if t.given != nil {
				update = s.updateAndShow
			}
			if err := update(ctx, t, t.own(found), row, earlier); err != nil {
				return err
			}
		}
		return s.give(ctx, row)
	})
	info := s.updates
	s.result.Info, s.result.RowsAffected = info, uint64(info.Updated) //nolint:gosec // a count of rows
	if countsFoundRows(ctx) {
		s.result.RowsAffected = uint64(info.Matched) //nolint:gosec // a count of rows
	}
	ctx.GetLastQueryInfo().FoundRows.Store(int64(info.Matched))
	return err
}

func (s *statement) updateTargets(
	ctx *sql.Context, node *plan.Update, source *plan.UpdateSource,
) (targets []*updateTarget, _ error) {
	immediate := 0
	for _, e := range source.UpdateExprs.ExplicitUpdateExprs() {
		set := e.(*expression.SetField)
		field, ok := set.LeftChild.(*expression.GetField)
		if !ok {
			return nil, plan.ErrUpdateNotSupported.New()
		}
		i := slices.IndexFunc(targets, func(t *updateTarget) bool { return reflog.SameName(t.alias, field.Table()) })
		if i < 0 {
			t, err := s.openTarget(ctx, source.Child, field.Table(), node.IsJoin, node.Ignore)
			if err != nil {
				return nil, err
			}
			i = len(targets)
			targets = append(targets, &updateTarget{target: t, immediate: !node.IsJoin || t.first == 0 && !t.shared})
		}
		t := targets[i]
		a, err := newAssignment(ctx, t.coder, t.coder.Layout.ColumnByName(field.Name()), set.RightChild)
		if err != nil {
			return nil, err
		}
		t.assignments = append(t.assignments, a)
		t.columns, t.sees = columnsOf(t.assignments), append(t.sees, immediate)
		if t.immediate {
			immediate++
		}
	}
	slices.SortStableFunc(targets, func(a, b *updateTarget) int { return a.first - b.first })
	if len(targets) > 1 && targets[0].immediate && targets[0].isReadBy(ctx, targets[1:]) {
		targets[0].given = make(map[string][]sql.Row)
	}
	return targets, refuseMovingTwice(targets)
}

// isReadBy reports whether assignments to other tables may read the new values of this one.
func (t *updateTarget) isReadBy(ctx *sql.Context, others []*updateTarget) bool {
	reads := func(_ *sql.Context, e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok && reflog.SameName(field.Table(), t.alias) {
			column := t.coder.Layout.ColumnByName(field.Name())
			return column < 0 || slices.Contains(t.columns, column) || t.coder.Layout.Columns[column].Generated
		}
		_, isSubquery := e.(*plan.Subquery)
		return isSubquery
	}
	for _, other := range others {
		for i, a := range other.assignments {
			if other.sees[i] > 0 && a.value != nil && transform.InspectExpr(ctx, a.value, reads) {
				return true
			}
		}
	}
	return false
}

// updateAndShow is updateRow for a target with given, which also shows its new values beside its later partners.
func (s *statement) updateAndShow(ctx *sql.Context, t *updateTarget, before, row sql.Row, earlier *stages) error {
	if l := t.coder.Layout; !l.Keyless && before[l.Primary.Declared[0]] == nil { // an outer join has no row
		return nil
	}
	key, err := t.editor.KeyOf(ctx, before)
	if err != nil {
		return err
	}
	if given, met := t.given[string(key)]; met {
		for _, stage := range given {
			copy(t.own(row), stage)
			*earlier = append(*earlier, row.Copy())
		}
		return nil
	}
	if err := s.updateRow(ctx, t, before, row, earlier); err != nil {
		return err
	}
	for _, stage := range append(*earlier, row) {
		t.given[string(key)] = append(t.given[string(key)], t.own(stage).Copy())
	}
	return nil
}

// refuseMovingTwice is for a table that is changed under two names, whose rows must stay where the other finds them.
func refuseMovingTwice(targets []*updateTarget) error {
	for _, t := range targets {
		l := t.coder.Layout
		other := slices.IndexFunc(targets, func(other *updateTarget) bool {
			return other != t && other.editor.Table.IsSameAs(t.editor.Table)
		})
		switch {
		case other < 0:
		case l.Keyless:
			return hook.Unsupported("%s has no primary key, so an UPDATE can change it under one name only",
				t.coder.Table)
		case slices.ContainsFunc(t.columns, func(i int) bool { return l.Columns[i].Place.InKey }):
			const erMultiUpdateKeyConflict = 1706
			return mysql.NewSQLError(erMultiUpdateKeyConflict, mysql.SSUnknownSQLState,
				"the primary key of %s cannot be changed while the table is updated both as %s and as %s",
				t.coder.Table, t.alias, targets[other].alias)
		}
	}
	return nil
}

// updateRow applies a target's assignments to the row before, which the statement has found as a part of row.
// earlier is nil if there is one target.
func (s *statement) updateRow(ctx *sql.Context, t *updateTarget, before, row sql.Row, earlier *stages) error {
	copies, err := t.meet(ctx, before)
	if copies == 0 {
		return err
	}
	if t.shared && !t.coder.Layout.Keyless { // the row may have been changed under its other name
		if before, err = t.editor.Reread(ctx, before); before == nil {
			return err
		}
	}
	after := before.Copy()
	if t.immediate {
		after = t.own(row)
	}
	for range copies {
		s.updates.Matched++
		t.coder.RowNumber++
		revised, changed := t.editor.Sketch.Revision(before)
		if revised == nil {
			copy(after, before)
			revised = after
			if changed, err = s.revise(ctx, t, before, after, row, earlier); err != nil {
				return err
			}
		}
		if err = t.editor.Revise(ctx, t.coder, before, revised, changed); err == nil && changed {
			s.updates.Updated++
		}
		if err := s.skipped(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// revise applies a target's assignments to after, which begins as a copy of before. They are evaluated on row.
func (s *statement) revise(
	ctx *sql.Context, t *updateTarget, before, after, row sql.Row, earlier *stages,
) (changed bool, err error) {
	for i, a := range t.assignments {
		seen := row
		if earlier != nil && t.immediate {
			*earlier = append((*earlier)[:i], row.Copy())
		} else if earlier != nil {
			seen = earlier.after(t.sees[i], row)
		}
		if after[a.column], err = s.assigned(ctx, t.coder, a, seen, after); err != nil {
			return false, err
		}
	}
	return t.coder.Revise(ctx, before, after, t.columns)
}
