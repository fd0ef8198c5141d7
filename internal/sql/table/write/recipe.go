package write

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Recipe is what the plan of a write's sample comes to, without its constants. It runs any statement of that shape on a
// table of that layout, by the same steps as a plan does. It belongs to one session.
type Recipe struct {
	layout *layout.Layout
	// insert is nil for an UPDATE or a DELETE, which have a search.
	insert *insertPlan
	search keySearchPlan
	// assignments are those of an UPDATE.
	assignments []assignment
	// rules are those of the last run, if it needed any.
	rules     *coding.Rules
	functions literals.Functions
}

// RecipeOf takes the rows of a sample that has been planned but not run, and the columns that its WHERE clause compares.
// It returns nil for a statement that needs a plan of its own.
func RecipeOf(ctx *sql.Context, planned sql.RowIter, write *literals.Write, compared []string) *Recipe {
	rows, isOurs := planned.(*lazyRows)
	if !isOurs || len(compared) != len(write.Compared) {
		return nil
	}
	if node, inserts := rows.write.(*plan.InsertInto); inserts {
		return recipeOfInsert(ctx, node)
	}
	t := table.OnlyTable(rows.write)
	if t == nil || !IsKeyedBy(t, compared) {
		return nil
	}
	r := &Recipe{layout: t.CurrentLayout(), search: planKeySearch(t, compared)}
	if node, updates := rows.write.(*plan.Update); updates {
		source, ok := node.Child.(*plan.UpdateSource)
		if !ok {
			return nil
		}
		targets, err := new(statement).updateTargets(ctx, node, source)
		if err != nil || len(targets) != 1 || targets[0].first != 0 {
			return nil
		}
		r.assignments = targets[0].assignments
	}
	if len(r.assignments) != len(write.Assigned) {
		return nil
	}
	for i, value := range write.Assigned {
		if value.Count > 0 {
			r.assignments[i].value = nil // which is the sample's, and may be large
		}
	}
	return r
}

func recipeOfInsert(ctx *sql.Context, node *plan.InsertInto) *Recipe {
	in, _, err := new(statement).planInsertion(ctx, node)
	if err != nil {
		return nil
	}
	l := in.coder.Layout
	if slices.ContainsFunc(in.columns, func(i int) bool { return l.Columns[i].Generated }) {
		return nil // the planner looks at each row's value for it
	}
	return &Recipe{layout: l, insert: new(in.insertPlan)}
}

// Suits reports whether the table is still as the recipe found it.
func (r *Recipe) Suits(t *table.Table) bool { return t.CurrentLayout() == r.layout }

// Begin returns the result of a statement, which is run when that is read. It returns nil, and has done nothing, if the
// statement's keys need a plan. The recipe must suit the table.
func (r *Recipe) Begin(ctx *sql.Context, t *table.Table, write *literals.Write, catalog sql.Catalog) sql.RowIter {
	r.functions.Catalog = catalog
	run := &recipeRun{Recipe: r, write: write, constants: write.NewReader(ctx, &r.functions)}
	if r.insert == nil {
		if run.sought = r.search.rowsFor(ctx, r.layout, write.Compared, run.constants); run.sought == nil {
			return nil
		}
	}
	return &lazyRows{compute: func(ctx *sql.Context) ([]sql.Row, error) {
		return new(statement).complete(ctx, func(s *statement, ctx *sql.Context) error { return run.on(ctx, s, t) })
	}}
}

// recipeRun is one statement that follows a recipe.
type recipeRun struct {
	*Recipe
	write     *literals.Write
	constants *literals.Reader
	// sought is the read of an UPDATE or a DELETE, which has not started.
	sought *table.Rows
}

func (r *recipeRun) on(ctx *sql.Context, s *statement, t *table.Table) error {
	e, c, err := s.open(ctx, t, r.insert != nil && r.insert.ignores)
	if err != nil {
		return err
	}
	c.Rules = r.rules
	defer r.keepRules(c)
	if r.insert != nil {
		in := s.newInsertion(ctx, e, c, *r.insert)
		defer in.reportKey()
		e.Expected = r.write.Rows.Count
		t.ExpectRows(r.write.Rows.Count)
		if sketching := r.newSketching(ctx, t, c, r.write.Rows.Count, r.insert.onDuplicate); sketching != nil {
			return sketching.insert(r, in)
		}
		return r.insertList(ctx, in, r.write.Rows)
	}
	if err := r.search.start(ctx, t, r.sought); err != nil {
		return err
	}
	e.Expected = len(r.sought.Spans)
	found := func(visit func(sql.Row) error) error { return table.DrainRows(ctx, r.sought, visit) }
	if sketching := r.newSketching(ctx, t, c, len(r.sought.Spans), r.assignments); sketching != nil {
		count := func(rows int) { s.result.RowsAffected += uint64(rows) } //nolint:gosec // a count of rows
		if len(r.assignments) > 0 {
			count = func(rows int) {
				s.updates.Matched += rows
				s.updates.Updated += rows
				c.RowNumber += int64(rows)
			}
		}
		found = sketching.found(r.sought, r.search.unread, e, count)
	}
	only := &target{editor: e, coder: c}
	if len(r.assignments) == 0 {
		return s.deleteFound(ctx, []*target{only}, found)
	}
	assignments := bindConstants(r.assignments, r.write, r.constants, r.layout)
	return s.updateFound(ctx,
		[]*updateTarget{{target: only, assignments: assignments, columns: columnsOf(assignments), immediate: true}}, found)
}

// bindConstants gives a copy of an UPDATE's assignments the constants of one statement.
func bindConstants(assignments []assignment, write *literals.Write, from *literals.Reader, l *layout.Layout) []assignment {
	bound := slices.Clone(assignments)
	for i, a := range assignments {
		if value := write.Assigned[i]; value.Count > 0 {
			bound[i].constant = func(ctx *sql.Context) (literals.Constant, error) {
				from.Seek(value)
				return from.Next(ctx, l.Columns[a.column].Codec.Type)
			}
		}
	}
	return bound
}

// keepRules leaves out those that may be of one statement, as a seeded RAND() is.
func (r *Recipe) keepRules(c *coding.Coder) {
	if c.Rules == r.rules || !hasRepeatableColumns(r.layout) {
		return
	}
	for _, check := range r.layout.Message.Checks {
		if !literals.IsRepeatable(check.Expression) {
			return
		}
	}
	r.rules = c.Rules
}

func hasRepeatableColumns(l *layout.Layout) bool {
	return !slices.ContainsFunc(l.Columns, func(column layout.Column) bool {
		return !literals.IsRepeatable(column.Default) || !literals.IsRepeatable(column.OnUpdate)
	})
}

func (r *recipeRun) insertList(ctx *sql.Context, in *insertion, rows literals.List) error {
	r.constants.Seek(rows)
	for range rows.Count {
		row := in.begin()
		if err := in.read(ctx, r.constants, row); err != nil {
			return err
		}
		if err := turns.SmallStep(ctx); err != nil {
			return err
		}
		if err := in.add(ctx, row, nil); err != nil {
			return err
		}
	}
	return nil
}
