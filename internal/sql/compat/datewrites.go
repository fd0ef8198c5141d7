package compat

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// The engine converts a value to its column's type itself, and there it misreads dates (see operand.go) and rounds the
// numbers in a JSON text. It gets values that are converted already.
func init() {
	register(Correction{Name: "datewrites", Order: -1, Node: convertWrites, Expression: convertDefault})
}

// ForColumn converts a value that is written to a column, if either of them is a date, a TIME or a document, and a
// shape that is written to a text. Any other value stays as it is. from is the type of the expression that gave it.
func ForColumn(ctx *sql.Context, value any, from, column sql.Type) (any, error) {
	if shape, ok := value.(types.GeometryValue); ok && types.IsText(column) {
		return shape.Serialize(), nil // the engine measures bytes, but no shape
	}
	if value == nil || !isDateOrJSON(column) && !isDateOrJSON(from) {
		return value, nil
	}
	o, err := newOperand(ctx, value, from)
	switch {
	case err != nil:
		return nil, err
	case types.IsJSON(column):
		return o.forJSONColumn(ctx)
	case types.IsTime(column):
		return o.forDateColumn(ctx, column)
	case coerce.IsTimespan(column):
		if r, ok := o.parseTime(ctx); ok && !r.Truncated {
			return coerce.WithDeclaredDigits(timeValue(r.Time), column), nil
		}
		return nil, errIncorrectValue(mysql.ERTruncatedWrongValue, "time", o.text(ctx))
	case types.IsText(column):
		return o.text(ctx), nil
	case types.IsNumber(column) && !types.IsYear(column) && isMoment(from):
		return o.number(ctx), nil
	}
	return o.scalar(ctx).value, nil
}

func isDateOrJSON(typ sql.Type) bool { return isMoment(typ) || types.IsJSON(typ) }

func (o operand) forJSONColumn(ctx *sql.Context) (any, error) {
	if _, parsed := o.value.(sql.JSONWrapper); parsed || !o.isText() {
		return o.value, nil
	}
	value, err := jsondoc.Parse(o.text(ctx))
	if err != nil {
		return nil, sql.ErrInvalidJson.New(err.Error())
	}
	return jsondoc.Document{Value: value}, nil
}

func (o operand) forDateColumn(ctx *sql.Context, column sql.Type) (any, error) {
	r, ok := o.parseDate(ctx)
	if r.Truncated { // what is left over may only be a Z, which is an offset too
		r.Date, ok = calendar.Wall(r.Date, calendar.ViewOf(ctx).Zone()), ok && isRFC3339(o.text(ctx))
	}
	if ok && r.Date.Equal(calendar.Zero) {
		ok = !forbidsZeroDates(ctx)
	}
	if types.IsDateType(column) {
		r.Date = r.Date.Round(time.Second)
	}
	if date := fitDate(r.Date, column); ok && date != nil {
		return date, nil
	}
	return nil, errIncorrectValue(mysql.ERTruncatedWrongValue, column.String(), o.text(ctx))
}

// columnValue applies ForColumn.
type columnValue struct {
	// from is the value's type, which the engine may have replaced by the column's.
	from, column sql.Type
	// lenient is for INSERT IGNORE, which stores zero for a date that is wrong.
	lenient bool
}

func (v columnValue) of(value sql.Expression) sql.Expression {
	return &written[columnValue]{value, v, v.column}
}

func (v columnValue) apply(ctx *sql.Context, value any, _ sql.Expression) (any, error) {
	value, err := ForColumn(ctx, value, v.from, v.column)
	if err != nil && v.lenient && isMoment(v.column) {
		ctx.Warn(mysql.ERTruncatedWrongValue, "%s", err.Error())
		return v.column.Zero(), nil
	}
	return value, err
}

// needsColumnValue is false for what has been converted.
func needsColumnValue(value sql.Expression, from, column sql.Type) bool {
	return !isOfType[*written[columnValue]](value) && column != nil &&
		(isDateOrJSON(column) || isDateOrJSON(from) || types.IsGeometry(from) && types.IsText(column))
}

func convertAssignment(ctx *sql.Context, set *expression.SetField) (sql.Expression, transform.TreeIdentity, error) {
	if !set.Resolved() {
		return set, transform.SameTree, nil
	}
	from, column := set.RightChild.Type(ctx), set.LeftChild.Type(ctx)
	if _, isDefault := set.RightChild.(*sql.ColumnDefaultValue); isDefault ||
		!needsColumnValue(set.RightChild, from, column) {
		return set, transform.SameTree, nil
	}
	value := columnValue{from: from, column: column}.of(set.RightChild)
	return expression.NewSetField(set.LeftChild, value), transform.NewTree, nil
}

// ConvertedDefault applies ForColumn to a default or a generated column.
func ConvertedDefault(ctx *sql.Context, d *sql.ColumnDefaultValue) *sql.ColumnDefaultValue {
	if d == nil || !d.Resolved() || !needsColumnValue(d.Expr, d.Expr.Type(ctx), d.OutType) {
		return d
	}
	converted := *d
	converted.Expr = columnValue{from: d.Expr.Type(ctx), column: d.OutType}.of(d.Expr)
	return &converted
}

func convertDefault(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if d, ok := e.(*sql.ColumnDefaultValue); ok {
		if converted := ConvertedDefault(ctx, d); converted != d {
			return converted, transform.NewTree, nil
		}
	}
	return e, transform.SameTree, nil
}

func convertWrites(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.AddColumn:
		return transform.OneNodeExpressions(ctx, n, convertDefault)
	case *plan.InsertInto:
		return convertInsertedRows(ctx, n)
	}
	node, same := swapWrapped(node, func(table sql.Table) sql.Table { return convertVirtualColumns(ctx, table) })
	return node, same, nil
}

// convertVirtualColumns returns nil if the table has none to convert. The engine computes them outside any node.
func convertVirtualColumns(ctx *sql.Context, table sql.Table) (converted sql.Table) {
	virtual, ok := table.(*plan.VirtualColumnTable)
	if !ok {
		return nil
	}
	projections := slices.Clone(virtual.Projections)
	for i, projection := range projections {
		if value, same, _ := convertDefault(ctx, projection); same == transform.NewTree {
			projections[i], converted = value, plan.NewVirtualColumnTable(virtual.Table, projections)
		}
	}
	return converted
}

// convertInsertedRows changes the projection with which the planner puts an INSERT's values in the table's order.
func convertInsertedRows(ctx *sql.Context, insert *plan.InsertInto) (sql.Node, transform.TreeIdentity, error) {
	project, ok := insert.Source.(*plan.Project)
	if !ok {
		return insert, transform.SameTree, nil
	}
	converted, same := *project, transform.SameTree
	convert := func(value sql.Expression, from, column sql.Type) sql.Expression {
		if !needsColumnValue(value, from, column) {
			return value
		}
		same = transform.NewTree
		return columnValue{from, column, insert.Ignore}.of(value)
	}
	values, listed := project.Child.(*plan.Values)
	if listed { // each row's value has a type of its own
		copied := *values
		copied.ExpressionTuples = slices.Clone(values.ExpressionTuples)
		values, converted.Child = &copied, &copied
	}
	source := project.Child.Schema(ctx)
	converted.Projections = slices.Clone(project.Projections)
	for i, projection := range project.Projections {
		field, ok := projection.(*expression.GetField)
		if !ok || field.Index() < 0 || field.Index() >= len(source) {
			continue
		}
		if !listed {
			converted.Projections[i] = convert(field, source[field.Index()].Type, field.Type(ctx))
			continue
		}
		for row, tuple := range values.ExpressionTuples {
			value := tuple[field.Index()]
			if _, isDefault := value.(*expression.Wrapper); !isDefault &&
				needsColumnValue(value, value.Type(ctx), field.Type(ctx)) {
				value, err := AsItRuns(ctx, value) // for its type: NOW() has no fraction, but the engine's has
				if err != nil {
					return nil, same, err
				}
				values.ExpressionTuples[row] = slices.Clone(tuple)
				values.ExpressionTuples[row][field.Index()] = convert(value, value.Type(ctx), field.Type(ctx))
			}
		}
	}
	if same == transform.SameTree {
		return insert, same, nil
	}
	return insert.WithSource(&converted), same, nil
}

// StrictFailure gives the error of a write that has met a date or a number which is wrong, and got another value for
// it. Only a SELECT gets away with a warning.
func StrictFailure(ctx *sql.Context, statement sqlparser.Statement) error {
	switch s := statement.(type) {
	case *sqlparser.Insert:
		return strictFailure(ctx, s.Ignore)
	case *sqlparser.Update:
		return strictFailure(ctx, s.Ignore)
	case *sqlparser.Delete:
		return strictFailure(ctx, "")
	}
	return nil
}

func strictFailure(ctx *sql.Context, ignore string) error {
	if ignore != "" || ctx.WarningCount() == 0 || !sql.LoadSqlMode(ctx).Strict() {
		return nil
	}
	for _, warning := range ctx.Warnings() {
		switch warning.Code {
		case mysql.ERTruncatedWrongValue, erWrongValueForType, erDatetimeFunctionOverflow:
			return mysql.NewSQLError(warning.Code, "22007", "%s", warning.Message)
		}
	}
	return nil
}

// MySQL's numbers for warnings about dates.
const (
	erWrongValueForType        = 1411
	erDatetimeFunctionOverflow = 1441
)
