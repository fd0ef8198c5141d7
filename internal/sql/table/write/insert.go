package write

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// insertPlan is what a statement does with each of its rows.
type insertPlan struct {
	// columns are those for which it has values.
	columns           []int
	replaces, ignores bool
	// onDuplicate is evaluated on the stored row, followed by the new one and by that of the statement's query.
	onDuplicate []assignment
	// updated are the columns of onDuplicate.
	updated []int
}

// insertion runs an INSERT, a REPLACE, an upsert or a LOAD DATA.
type insertion struct {
	*statement
	insertPlan
	editor *table.Editor
	coder  *coding.Coder
	// keepsZeroKey is NO_AUTO_VALUE_ON_ZERO.
	keepsZeroKey bool
	// spareKey was generated for a row that has not been stored, or is 0. It serves the next, since drivers work out
	// the other keys from the first.
	spareKey uint64
	// lastKey is the AUTO_INCREMENT value of the last row.
	lastKey uint64
	// wrote is set once a row has been stored or changed.
	wrote bool
}

func (s *statement) insert(ctx *sql.Context, node *plan.InsertInto) error {
	in, source, err := s.planInsertion(ctx, node)
	if err != nil {
		return err
	}
	defer in.reportKey()
	switch source := source.(type) {
	case *plan.Values:
		return in.fromValues(ctx, source)
	case *plan.LoadData:
		return in.fromFile(ctx, source)
	default:
		return in.fromQuery(ctx, source)
	}
}

// planInsertion also returns the part of the plan that gives the rows.
func (s *statement) planInsertion(ctx *sql.Context, node *plan.InsertInto) (_ *insertion, source sql.Node, _ error) {
	destination, err := plan.GetInsertable(node.Destination)
	if err != nil {
		return nil, nil, err
	}
	t, ours := sql.GetUnderlyingTable(destination).(*table.Table)
	if !ours {
		return nil, nil, plan.ErrInsertIntoNotSupported.New()
	}
	e, c, err := s.open(ctx, t, node.Ignore)
	if err != nil {
		return nil, nil, err
	}
	in := s.newInsertion(ctx, e, c, insertPlan{replaces: node.IsReplace, ignores: node.Ignore})
	source = node.Source
	if _, analyzed := node.Destination.(*plan.InsertDestination); analyzed { // unlike that of a CREATE TABLE ... SELECT
		source = source.Children()[0] // from under the projection in which the engine would make whole rows
	}
	for _, name := range node.ColumnNames {
		in.columns = append(in.columns, c.Layout.ColumnByName(name))
	}
	if len(in.columns) == 0 {
		in.columns = table.AllColumns(c.Layout)
	}
	return in, source, in.bindOnDuplicate(ctx, node, source)
}

func (s *statement) newInsertion(ctx *sql.Context, e *table.Editor, c *coding.Coder, p insertPlan) *insertion {
	s.skips = p.ignores
	return &insertion{
		statement: s, insertPlan: p, editor: e, coder: c,
		keepsZeroKey: c.Layout.AutoIncrement >= 0 && sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero),
	}
}

// reportKey follows the last row.
func (in *insertion) reportKey() {
	if in.wrote {
		in.result.InsertID = in.lastKey
	}
}

func (in *insertion) begin() coding.NewRow {
	in.coder.RowNumber++
	width := len(in.coder.Layout.Columns)
	return coding.NewRow{Values: make(sql.Row, width), Given: make([]bool, width)}
}

// set gives a column the value that the statement has for it.
func (in *insertion) set(ctx *sql.Context, row coding.NewRow, column int, value any, from sql.Type) (err error) {
	if value != nil || column != in.coder.Layout.AutoIncrement {
		row.Values[column], err = in.coder.FitGiven(ctx, column, value, from)
		row.Given[column] = true
	}
	return err
}

// read gives a row that has just begun the next values of a list of constants.
func (in *insertion) read(ctx *sql.Context, constants *literals.Reader, row coding.NewRow) error {
	for _, column := range in.columns {
		constant, err := constants.Next(ctx, in.coder.Layout.Columns[column].Codec.Type)
		if err == nil && constant.Type != nil {
			err = in.set(ctx, row, column, constant.Value, constant.Type)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *insertion) fromValues(ctx *sql.Context, source *plan.Values) error {
	in.editor.Table.ExpectRows(len(source.ExpressionTuples))
	var row coding.NewRow
	inRow := scalar.WithNewRow(ctx, func(ctx *sql.Context, name string) (any, error) { return in.soFar(ctx, row, name) })
	for _, tuple := range source.ExpressionTuples {
		if slices.ContainsFunc(tuple, func(e sql.Expression) bool { return readsTable(ctx, e, in.editor.Table.Name()) }) {
			if err := in.editor.Show(ctx); err != nil {
				return err
			}
		}
		row = in.begin()
		for i, e := range tuple {
			a, err := newAssignment(ctx, in.coder, in.columns[i], e)
			if err != nil {
				return err
			} else if a.value == nil {
				continue
			}
			value, err := a.value.Eval(inRow, in.outer)
			if err != nil {
				return err
			}
			if err := in.set(ctx, row, a.column, value, scalar.SourceType(ctx, a.value)); err != nil {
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

// soFar is what a value reads from a column of its own row. One that has not been given a value yet has its default.
func (in *insertion) soFar(ctx *sql.Context, row coding.NewRow, name string) (any, error) {
	position := in.coder.Layout.ColumnByName(name)
	switch column := &in.coder.Layout.Columns[position]; {
	case row.Given[position]:
		return row.Values[position], nil
	case column.Generated || strings.HasPrefix(column.Default, "(") ||
		types.IsTime(column.Codec.Type) && column.Default != "" && column.Default != "NULL" && column.Default[0] != '\'':
		return nil, hook.Unsupported("a value of an INSERT cannot read %s, which is computed after all values", name)
	case column.AutoIncrement || column.Default == "" && !column.Nullable:
		return scalar.ImplicitDefault(column.Codec.Type), nil
	}
	return in.coder.Default(ctx, position, row.Values)
}

// readsTable reports whether a value has a subquery on a table of some name. As in MySQL, that sees the earlier rows.
func readsTable(ctx *sql.Context, value sql.Expression, name string) (reads bool) {
	return transform.InspectExpr(ctx, value, func(ctx *sql.Context, e sql.Expression) bool {
		if subquery := plantree.SubqueryPlan(e); subquery != nil {
			transform.InspectWithOpaque(ctx, subquery, func(ctx *sql.Context, node sql.Node) bool {
				if table, ok := node.(sql.TableNode); ok {
					reads = reads || reflog.SameName(table.UnderlyingTable().Name(), name)
				}
				if holder, ok := node.(sql.Expressioner); ok {
					reads = reads || slices.ContainsFunc(holder.Expressions(),
						func(e sql.Expression) bool { return readsTable(ctx, e, name) })
				}
				return !reads
			})
		}
		return reads
	})
}

func (in *insertion) fromQuery(ctx *sql.Context, query sql.Node) error {
	schema, columns := query.Schema(ctx), in.columns
	if len(schema) != len(columns) {
		return sql.ErrInsertIntoMismatchValueCount.New()
	}
	return in.rowsOf(ctx, query)(func(found sql.Row) error {
		found = found[len(found)-len(columns):]
		row := in.begin()
		for i, column := range columns {
			if in.coder.Layout.Columns[column].Generated {
				continue
			}
			if err := in.set(ctx, row, column, found[i], scalar.SourceTypeOf(schema[i])); err != nil {
				return err
			}
		}
		return in.add(ctx, row, found)
	})
}

// add completes a row and stores it. found is the row of the statement's query, if it has one.
func (in *insertion) add(ctx *sql.Context, row coding.NewRow, found sql.Row) error {
	if err := in.coder.Fill(ctx, row, in.number); err != nil {
		return err
	}
	return in.addFilled(ctx, row, found)
}

// addSketched is read and add, for a row whose values are in a sketch.
func (in *insertion) addSketched(ctx *sql.Context, d *table.Sketch) error {
	in.coder.RowNumber++
	if d.Offered.Values == nil {
		return in.add(ctx, d.Listed, nil)
	}
	row := coding.NewRow{Values: d.Offered.Values, Given: d.Listed.Given}
	if in.coder.Layout.AutoIncrement >= 0 {
		if err := in.number(ctx, row); err != nil {
			return err
		}
	}
	in.editor.Follow(d)
	defer in.editor.Follow(nil) // its revision holds only for this row's values
	return in.addFilled(ctx, row, nil)
}

func (in *insertion) addFilled(ctx *sql.Context, row coding.NewRow, found sql.Row) error {
	err := in.coder.TestChecks(ctx, row.Values)
	if err == nil {
		err = in.store(ctx, row, found)
	}
	return in.skipped(ctx, err)
}

// number generates the AUTO_INCREMENT value, or takes note of one that is given. It leaves given false if it generates.
func (in *insertion) number(ctx *sql.Context, row coding.NewRow) (err error) {
	t, column := in.editor.Table, in.coder.Layout.AutoIncrement
	if row.Given[column] {
		if key, _ := table.CounterBits(row.Values[column]); key != 0 || in.keepsZeroKey {
			return in.noteGiven(ctx, row.Values[column])
		}
		row.Given[column] = false
	}
	if in.spareKey == 0 {
		if in.spareKey, err = t.GetNextAutoIncrementValue(ctx, nil); err != nil {
			return err
		}
	}
	row.Values[column], err = in.coder.Fit(ctx, column, in.spareKey, types.Uint64)
	return err
}

// noteGiven keeps the values that are generated later above one that the statement gives.
func (in *insertion) noteGiven(ctx *sql.Context, value any) error {
	key, isNegative := table.CounterBits(value)
	if isNegative || key == 0 {
		return nil
	}
	if key >= in.spareKey {
		in.spareKey = 0
	}
	_, err := in.editor.Table.GetNextAutoIncrementValue(ctx, key)
	return err
}

// noteKey keeps what the client is told if no key is generated.
func (in *insertion) noteKey(values sql.Row) {
	if column := in.coder.Layout.AutoIncrement; column >= 0 {
		in.lastKey, _ = table.CounterBits(values[column])
	}
}

func (in *insertion) store(ctx *sql.Context, row coding.NewRow, found sql.Row) error {
	in.noteKey(row.Values)
	for {
		err := in.editor.InsertRow(ctx, row.Values, in.onDuplicate != nil || in.replaces)
		if err == nil {
			break
		}
		rival, isDuplicate := table.RivalOf(err)
		switch {
		case isDuplicate && in.onDuplicate != nil:
			return in.upsert(ctx, rival, row.Values, found)
		case !isDuplicate || !in.replaces:
			return err
		}
		if err := in.displace(ctx, rival.Existing, row.Values); err != nil {
			return err
		}
	}
	in.wrote = true
	in.result.RowsAffected++
	if column := in.coder.Layout.AutoIncrement; column >= 0 && !row.Given[column] {
		if in.generatedKey == 0 {
			in.generatedKey = in.spareKey
		}
		in.spareKey = 0
	}
	return in.give(ctx, row.Values)
}

// displace deletes a row that is in a REPLACE's way. MySQL does not count one that it could leave as it was.
func (in *insertion) displace(ctx *sql.Context, rival, values sql.Row) error {
	if err := in.editor.Writer.RefuseTwinned(ctx, rival); err != nil {
		return err
	}
	if err := in.editor.Delete(ctx, rival); err != nil {
		return err
	}
	l, t := in.coder.Layout, in.editor.Table
	uniqueKeys := len(slices.DeleteFunc(slices.Clone(l.Indexes), func(ix *layout.Index) bool { return !ix.Unique }))
	if !l.Keyless {
		uniqueKeys++
	}
	isReferredTo := in.editor.Enforcer != nil &&
		slices.ContainsFunc(in.editor.Enforcer.Cascade.Keys,
			func(key serial.ForeignKey) bool { return table.IsParent(key, t.Name()) })
	if uniqueKeys > 1 || isReferredTo || !coding.AreSameValues(ctx, rival, values) {
		in.result.RowsAffected++
	}
	return nil
}
