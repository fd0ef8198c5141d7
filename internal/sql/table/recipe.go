package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/literals"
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
	rules *rules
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
	t := onlyTable(rows.write)
	if t == nil || !t.IsKeyedBy(compared) {
		return nil
	}
	r := &Recipe{layout: t.currentLayout(), search: planKeySearch(t, compared)}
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
	l := in.coder.layout
	if slices.ContainsFunc(in.columns, func(i int) bool { return l.Columns[i].Generated }) {
		return nil // the planner looks at each row's value for it
	}
	return &Recipe{layout: l, insert: new(in.insertPlan)}
}

// Suits reports whether the table is still as the recipe found it.
func (r *Recipe) Suits(t *Table) bool { return t.currentLayout() == r.layout }

// Begin returns the result of a statement, which is run when that is read. It returns nil, and has done nothing, if the
// statement's keys need a plan. The recipe must suit the table.
func (r *Recipe) Begin(ctx *sql.Context, t *Table, write *literals.Write, catalog sql.Catalog) sql.RowIter {
	run := &recipeRun{Recipe: r, write: write, constants: write.NewReader(ctx, catalog)}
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
	sought *Rows
}

func (r *recipeRun) on(ctx *sql.Context, s *statement, t *Table) error {
	e, c, err := s.open(ctx, t, r.insert != nil && r.insert.ignores)
	if err != nil {
		return err
	}
	c.rules = r.rules
	defer r.keepRules(c)
	if r.insert != nil {
		in := s.newInsertion(ctx, e, c, *r.insert)
		defer in.reportKey()
		return r.insertRows(ctx, in)
	}
	if err := r.search.start(ctx, t, r.sought); err != nil {
		return err
	}
	found := func(visit func(sql.Row) error) error { return drain(ctx, r.sought, visit) }
	only := &target{editor: e, coder: c}
	if len(r.assignments) == 0 {
		return s.deleteFound(ctx, []*target{only}, found)
	}
	assignments := slices.Clone(r.assignments)
	for i, value := range r.write.Assigned {
		if value.Count > 0 {
			assignments[i].constant = func(ctx *sql.Context) (literals.Constant, error) {
				r.constants.Seek(value)
				return r.constants.Next(ctx, r.layout.Columns[r.assignments[i].column].Codec.Type)
			}
		}
	}
	return s.updateFound(ctx,
		[]*updateTarget{{target: only, assignments: assignments, columns: columnsOf(assignments), immediate: true}}, found)
}

// keepRules leaves out those that may be of one statement, as a seeded RAND() is.
func (r *Recipe) keepRules(c *coder) {
	if c.rules == r.rules {
		return
	}
	for _, column := range r.layout.Columns {
		if !literals.IsRepeatable(column.Default) || !literals.IsRepeatable(column.OnUpdate) {
			return
		}
	}
	for _, check := range r.layout.Message.Checks {
		if !literals.IsRepeatable(check.Expression) {
			return
		}
	}
	r.rules = c.rules
}

func (r *recipeRun) insertRows(ctx *sql.Context, in *insertion) error {
	in.editor.table.expectRows(r.write.Rows.Count)
	r.constants.Seek(r.write.Rows)
	for range r.write.Rows.Count {
		row := in.begin()
		for _, column := range in.columns {
			constant, err := r.constants.Next(ctx, r.layout.Columns[column].Codec.Type)
			if err == nil && constant.Type != nil {
				err = in.set(ctx, row, column, constant.Value, constant.Type)
			}
			if err != nil {
				return err
			}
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
