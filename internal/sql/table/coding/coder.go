// Package coding turns the engine's rows into stored ones and back, by all the rules of a table's schema: its defaults,
// formulas and checks, and the keys of its indexes. It knows no version of a table.
package coding

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Coder makes the rows of one table. It adds to a layout's coder the rules of the schema: it fits each value to its
// column, and applies defaults, generated columns and checks. Statements, cascades, ALTER TABLE and merges all use it,
// and nothing that the engine computes for these is stored.
type Coder struct {
	*layout.Coder
	Layout *layout.Layout
	Blobs  layout.Blobs
	Table  string
	// Ignores is set under IGNORE, where a value that does not fit gives way to the nearest, with a warning.
	Ignores bool
	// RowNumber is for messages.
	RowNumber int64
	Rules     *Rules
	// defaultTimes is for plainDefault, by column.
	defaultTimes map[int]any
	// dolts has the formulas that keyInDolt has needed so far, by column.
	dolts []sql.Expression
}

// NewCoder takes the table's name for its messages.
func NewCoder(l *layout.Layout, table string, blobs layout.Blobs) *Coder {
	return &Coder{Coder: l.NewCoder(table, blobs), Layout: l, Blobs: blobs, Table: table}
}

// Fit gives a value as its column holds it. from is the type of the expression that gave it.
func (c *Coder) Fit(ctx *sql.Context, position int, value any, from sql.Type) (any, error) {
	column := &c.Layout.Columns[position]
	if value == nil {
		if column.Nullable && !column.Place.InKey {
			return nil, nil
		}
		return c.excuse(ctx, emptyValue(column), sql.ErrInsertIntoNonNullableProvidedNull.New(column.Name))
	}
	stored, err := c.destination(position).Fit(ctx, value, from)
	if document, isDocument := stored.(sql.JSONWrapper); isDocument && err == nil && c.hasRulesOnValues() {
		return layout.AsStored(ctx, document)
	}
	return c.excuse(ctx, stored, err)
}

// hasRulesOnValues reports whether a check or a formula may read a row before it is stored. Each must then see what it will
// see afterwards, and a stored document does not tell a DECIMAL or a date from a double or a text.
func (c *Coder) hasRulesOnValues() bool {
	return len(c.Layout.Message.Checks) > 0 || c.Layout.HasFormula
}

func (c *Coder) destination(position int) scalar.Destination {
	column := &c.Layout.Columns[position]
	return scalar.Destination{Name: column.Name, Type: column.Codec.Type, Bounds: column.Bounds,
		Row: max(c.RowNumber, 1)}
}

// emptyValue is what IGNORE stores for a NULL. There is no empty shape.
func emptyValue(column *layout.Column) any {
	if types.IsGeometry(column.Codec.Type) {
		return nil
	}
	return scalar.EmptyValue(column.Codec.Type)
}

// excuse turns the error about a value into a warning under IGNORE, provided that there is a nearest value.
func (c *Coder) excuse(ctx *sql.Context, nearest any, err error) (any, error) {
	if err == nil {
		return nearest, nil
	}
	if !c.Ignores || nearest == nil {
		return nil, err
	}
	Warn(ctx, err)
	return nearest, nil
}

// Warn turns the error of a value or a row into the warning that MySQL gives under IGNORE.
func Warn(ctx *sql.Context, err error) {
	cast := sql.CastSQLError(err)
	switch number := cast.Num; {
	case types.ErrLengthBeyondLimit.Is(err), types.ErrDataTruncatedForColumnAtRow.Is(err):
		const erDataTruncated = 1265
		ctx.Warn(erDataTruncated, "%s", cast.Message)
	case types.ErrBadCharsetString.Is(err):
		ctx.Warn(mysql.ERTruncatedWrongValueForField, "%s", cast.Message)
	case sql.ErrValueOutOfRange.Is(err), types.ErrConvertToDecimalLimit.Is(err), types.ErrConvertingToYear.Is(err):
		ctx.Warn(mysql.ERWarnDataOutOfRange, "%s", cast.Message)
	default:
		ctx.Warn(number, "%s", cast.Message)
	}
}

// evaluate gives the value of an expression as a column holds it.
func (c *Coder) evaluate(ctx *sql.Context, position int, e sql.Expression, row sql.Row) (any, error) {
	value, err := e.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return c.Fit(ctx, position, value, scalar.SourceType(ctx, e))
}

// Decode gives all of a row's values, virtual ones too.
func (c *Coder) Decode(ctx *sql.Context, row layout.Row) (sql.Row, error) {
	values, err := c.DecodeStored(ctx, row)
	for i := 0; c.Layout.HasVirtual && i < len(values) && err == nil; i++ {
		if c.Layout.Columns[i].Virtual {
			values[i], err = c.Virtual(ctx, i, values)
		}
	}
	return values, err
}

// Virtual reads a virtual column. A value that does not fit, which IGNORE or another time zone can leave, reads as the
// nearest.
func (c *Coder) Virtual(ctx *sql.Context, position int, values sql.Row) (any, error) {
	r, err := c.LoadRules(ctx)
	if err != nil {
		return nil, err
	}
	return c.virtualBy(ctx, r.Values[position], position, values)
}

// hush keeps a statement from getting warnings about a stored row, since one would fail the write that removes or mends it.
func hush(ctx *sql.Context) (undo func()) {
	session, ok := ctx.Session.(interface{ SetQuiet(quiet bool) (was bool) })
	if !ok {
		return func() {}
	}
	was := session.SetQuiet(true)
	return func() { session.SetQuiet(was) }
}

func (c *Coder) virtualBy(ctx *sql.Context, formula sql.Expression, position int, values sql.Row) (any, error) {
	defer hush(ctx)()
	value, err := formula.Eval(ctx, values)
	if err != nil {
		return nil, err
	}
	destination := c.destination(position)
	if value, err = destination.Fit(ctx, value, scalar.SourceType(ctx, formula)); value == nil {
		return nil, err
	}
	return value, nil
}

// Regenerate brings a row's generated columns up to date. Each keeps the value that it has in an earlier version with
// the same inputs, since a formula may depend on the session, as DATE does of a TIMESTAMP.
func (c *Coder) Regenerate(ctx *sql.Context, values sql.Row, earlier ...sql.Row) error {
	for i := range c.Layout.Columns {
		if !c.Layout.Columns[i].Generated {
			continue
		}
		r, err := c.LoadRules(ctx)
		if err != nil {
			return err
		}
		same := slices.IndexFunc(earlier, func(version sql.Row) bool {
			differs := func(input int) bool { return !IsSameValue(ctx, version[input], values[input]) }
			return !slices.ContainsFunc(r.Inputs[i], differs)
		})
		if same >= 0 {
			values[i] = earlier[same][i]
		} else if values[i], err = c.evaluate(ctx, i, r.Values[i], values); err != nil {
			return err
		}
	}
	return nil
}

// Outdated lists what Compute must fill in when a row comes from another schema: the fresh columns, the virtual ones,
// and the formulas that read a fresh column or one whose values change.
func (c *Coder) Outdated(ctx *sql.Context, fresh, changed []int) (outdated []int, _ error) {
	outdated, changed = slices.Clone(fresh), slices.Concat(fresh, changed)
	for i := range c.Layout.Columns {
		if !c.Layout.Columns[i].Generated || slices.Contains(fresh, i) {
			continue
		}
		r, err := c.LoadRules(ctx)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(r.Inputs[i], func(input int) bool { return slices.Contains(changed, input) }) {
			outdated, changed = append(outdated, i), append(changed, i)
		} else if c.Layout.Columns[i].Virtual {
			outdated = append(outdated, i)
		}
	}
	return outdated, nil
}

// Default is the value that ADD COLUMN gives a column in a row that was there before.
func (c *Coder) Default(ctx *sql.Context, position int, values sql.Row) (any, error) {
	column := &c.Layout.Columns[position]
	if column.Default == "" && column.Nullable {
		return nil, nil
	} else if column.Default == "" {
		return scalar.ImplicitDefault(column.Codec.Type), nil
	}
	if instant, constant := column.DefaultInstant(); constant { // whose text in the session's zone may mean two
		return calendar.ViewOf(ctx).Show(instant), nil
	}
	r, err := c.LoadRules(ctx)
	if err != nil {
		return nil, err
	}
	return c.evaluate(ctx, position, r.Values[position], values)
}

// Compute gives some columns their defaults or generated values, each after those of them that it reads.
func (c *Coder) Compute(ctx *sql.Context, values sql.Row, positions []int) error {
	for pending := slices.Clone(positions); len(pending) > 0; {
		r, err := c.LoadRules(ctx)
		if err != nil {
			return err
		}
		isPending := func(input int) bool { return slices.Contains(pending, input) }
		next := max(0,
			slices.IndexFunc(pending, func(i int) bool { return !slices.ContainsFunc(r.Inputs[i], isPending) }))
		if values[pending[next]], err = c.Default(ctx, pending[next], values); err != nil {
			return err
		}
		pending = slices.Delete(pending, next, next+1)
	}
	return nil
}

// StatedDefault is the value of a column that a statement leaves out, or sets to DEFAULT.
func (c *Coder) StatedDefault(ctx *sql.Context, position int, values sql.Row) (any, error) {
	if column := &c.Layout.Columns[position]; column.Default == "" && !column.Nullable &&
		!types.IsEnum(column.Codec.Type) {
		return c.excuse(ctx, emptyValue(column), sql.ErrInsertIntoNonNullableDefaultNullColumn.New(column.Name))
	}
	return c.Default(ctx, position, values)
}

// Revise completes a change of a row: it applies ON UPDATE to the columns that were not assigned, and computes the
// generated ones. It reports false, and does neither, if the assigned columns have the values that they had.
func (c *Coder) Revise(ctx *sql.Context, before, after sql.Row, assigned []int) (changed bool, _ error) {
	if !slices.ContainsFunc(assigned, func(i int) bool { return !IsSameValue(ctx, before[i], after[i]) }) {
		return false, nil
	}
	for i := range c.Layout.Columns {
		if c.Layout.Columns[i].OnUpdate == "" || slices.Contains(assigned, i) {
			continue
		}
		r, err := c.LoadRules(ctx)
		if err != nil {
			return false, err
		}
		if after[i], err = c.evaluate(ctx, i, r.Updates[i], after); err != nil {
			return false, err
		}
	}
	return true, c.Regenerate(ctx, after, before)
}

// EncodeRevised is Encode for the new values of a stored row, which may be the zero Row. It keeps the blobs that stay.
func (c *Coder) EncodeRevised(ctx *sql.Context, stored layout.Row, before, after sql.Row, reuse layout.Row) (layout.Row, error) {
	kept := layout.Kept{From: stored}
	if stored.Exists() {
		kept.Columns = sameLargeValues(c.Layout, before, after)
	}
	return c.EncodeKeeping(ctx, after, kept, reuse)
}

// Check refuses a row that fails an enforced check, or has a NULL where none may be.
func (c *Coder) Check(ctx *sql.Context, values sql.Row) error {
	if err := c.CheckNulls(values, layout.Kept{}); err != nil {
		return err
	}
	return c.TestChecks(ctx, values)
}

// TestChecks fails for a row that breaks an enforced CHECK.
func (c *Coder) TestChecks(ctx *sql.Context, values sql.Row) error {
	return c.TestChecksFrom(ctx, 0, values)
}

// TestChecksFrom passes over the checks before the first.
func (c *Coder) TestChecksFrom(ctx *sql.Context, first int, values sql.Row) error {
	for i, check := range c.Layout.Message.Checks {
		if i < first || !check.Enforced {
			continue
		}
		r, err := c.LoadRules(ctx)
		if err != nil {
			return err
		}
		result, err := sql.EvaluateCondition(ctx, r.Checks[i], values)
		if err != nil {
			return err
		}
		if sql.IsFalse(result) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
}

// AreSameValues compares two rows value by value.
func AreSameValues(ctx *sql.Context, a, b sql.Row) bool {
	return slices.EqualFunc(a, b, func(a, b any) bool { return IsSameValue(ctx, a, b) })
}

// IsSameValue reports whether two values of one column are stored alike, whatever its collation says of them.
func IsSameValue(ctx *sql.Context, a, b any) bool {
	switch a := a.(type) {
	case []byte:
		b, ok := b.([]byte)
		return ok && bytes.Equal(a, b)
	case *apd.Decimal:
		b, ok := b.(*apd.Decimal)
		return ok && a.Cmp(b) == 0
	case time.Time:
		b, ok := b.(time.Time)
		return ok && a.Equal(b) && calendar.IsSecondPass(a) == calendar.IsSecondPass(b)
	case sql.JSONWrapper, types.GeometryValue, []float32:
		if b == nil {
			return false
		}
		left, err := coerce.Text(ctx, a, types.LongBlob)
		right, otherErr := coerce.Text(ctx, b, types.LongBlob)
		return left == right && err == nil && otherErr == nil
	}
	return a == b
}

// sameLargeValues lists the large columns that an update surely leaves as they are.
func sameLargeValues(l *layout.Layout, before, after sql.Row) (columns []int) {
	for position := range min(len(l.Columns), len(after)) {
		if l.Columns[position].MayBeLarge() && isSameText(before[position], after[position]) {
			columns = append(columns, position)
		}
	}
	return columns
}

func isSameText(a, b any) bool {
	switch a := a.(type) {
	case nil, string:
		return a == b
	case []byte:
		b, ok := b.([]byte)
		return ok && bytes.Equal(a, b)
	}
	return false
}
