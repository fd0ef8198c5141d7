package scalar

import (
	"errors"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// ForColumn converts a value that is written to a column, if either of them is a date, a TIME or a document. Any other
// value stays as it is. from is the type of the expression that gave the value.
func ForColumn(ctx *sql.Context, value any, from, column sql.Type) (any, error) {
	if value == nil || !isDateOrJSON(column) && !isDateOrJSON(from) {
		return value, nil
	}
	o, err := NewOperand(ctx, value, from)
	switch {
	case err != nil:
		return nil, err
	case types.IsJSON(column):
		return o.forJSONColumn(ctx)
	case types.IsTime(column):
		return o.forDateColumn(ctx, column)
	case coerce.IsTimespan(column):
		if r, ok := o.ParseTime(ctx); ok && !r.Truncated {
			return coerce.WithDeclaredDigits(TimeValue(r.Time), column), nil
		}
		return nil, syntax.ErrIncorrectValue(mysql.ERTruncatedWrongValue, "time", o.Text(ctx))
	case types.IsText(column):
		return o.Text(ctx), nil
	case types.IsNumber(column) && !types.IsYear(column) && IsMoment(from):
		if types.IsInteger(column) {
			o.Value = coerce.ToWholeSeconds(o.Value)
		}
		return o.Number(ctx), nil
	}
	return o.Scalar(ctx).Value, nil
}

func isDateOrJSON(typ sql.Type) bool { return IsMoment(typ) || types.IsJSON(typ) }

func (o Operand) forJSONColumn(ctx *sql.Context) (any, error) {
	if IsMoment(o.Typ) {
		return nil, sql.ErrInvalidJson.New("a date or a time must be CAST AS JSON")
	}
	if _, parsed := o.Value.(sql.JSONWrapper); parsed || !o.IsText() {
		return o.Value, nil
	}
	text := o.Text(ctx)
	if stored := jsondoc.Compact(text); stored != nil {
		return stored, nil
	}
	value, err := jsondoc.Parse(text)
	if errors.Is(err, memory.ErrShort) {
		return nil, err
	} else if err != nil {
		return nil, sql.ErrInvalidJson.New(err.Error())
	}
	return jsondoc.Document{Value: value}, nil
}

func (o Operand) forDateColumn(ctx *sql.Context, column sql.Type) (any, error) {
	r, ok := o.ParseDate(ctx)
	if r.Truncated { // what is left over may only be a Z, which is an offset too
		r.Date, ok = calendar.Wall(r.Date, calendar.ViewOf(ctx).Zone()), ok && isRFC3339(o.Text(ctx))
	}
	if ok && r.Date.Equal(calendar.Zero) {
		ok = !forbidsZeroDates(ctx)
	}
	if types.IsDateType(column) {
		r.Date = r.Date.Round(time.Second)
	}
	if date := FitDate(r.Date, column); ok && date != nil {
		return date, nil
	}
	return nil, syntax.ErrIncorrectValue(mysql.ERTruncatedWrongValue, column.String(), o.Text(ctx))
}

// FittedDefault gives a default that is converted by Fit, for the places in which the engine evaluates one itself.
func FittedDefault(d *sql.ColumnDefaultValue) *sql.ColumnDefaultValue {
	if d == nil || !d.Resolved() || plantree.IsOfType[*Fitted](d.Expr) || types.IsGeometry(d.OutType) {
		return d
	}
	converted := *d
	converted.Expr = &Fitted{d.Expr, d.OutType}
	return &converted
}

// Fitted prints as its expression does.
type Fitted struct {
	sql.Expression
	Column sql.Type
}

func (f *Fitted) Type(*sql.Context) sql.Type { return f.Column }

func (f *Fitted) Children() []sql.Expression { return []sql.Expression{f.Expression} }

func (f *Fitted) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Fitted{children[0], f.Column}, nil
}

func (f *Fitted) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := f.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return Destination{Type: f.Column}.Fit(ctx, value, SourceType(ctx, f.Expression))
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
	case *sqlparser.DDL:
		if s.OptSelect != nil {
			return strictFailure(ctx, "")
		}
	}
	return nil
}

// FailsStrictWrite reports whether a warning says that an expression had no true value.
func FailsStrictWrite(warning *sql.Warning) bool {
	return isOfWrongValue(warning) || warning.Code == expression.ERDivisionByZero || warning.Code == ErInvalidLogarithm
}

func isOfWrongValue(warning *sql.Warning) bool {
	return slices.Contains([]int{mysql.ERTruncatedWrongValue, ErWrongValueForType, ErDatetimeFunctionOverflow},
		warning.Code)
}

func strictFailure(ctx *sql.Context, ignore string) error {
	if ignore != "" || ctx.WarningCount() == 0 || !sql.LoadSqlMode(ctx).Strict() {
		return nil
	}
	for _, warning := range ctx.Warnings() {
		switch {
		case warning.Code == ErCutByGroupConcat:
			return mysql.NewSQLError(warning.Code, mysql.SSUnknownSQLState, "%s", warning.Message)
		case isOfWrongValue(warning):
			return mysql.NewSQLError(warning.Code, "22007", "%s", warning.Message)
		}
	}
	return nil
}

// MySQL's numbers for warnings about dates.
const (
	ErWrongValueForType        = 1411
	ErDatetimeFunctionOverflow = 1441
)

const ErCutByGroupConcat = 1260

// ErInvalidLogarithm is the warning for a logarithm that does not exist, which fails a strict write.
const ErInvalidLogarithm = 3020
