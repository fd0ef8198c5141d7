package compat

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
)

// ForColumn converts a value that is written to a column, if either of them is a date, a TIME or a document. Any other
// value stays as it is. from is the type of the expression that gave the value.
func ForColumn(ctx *sql.Context, value any, from, column sql.Type) (any, error) {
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
	if isMoment(o.typ) {
		return nil, sql.ErrInvalidJson.New("a date or a time must be CAST AS JSON")
	}
	if _, parsed := o.value.(sql.JSONWrapper); parsed || !o.isText() {
		return o.value, nil
	}
	value, err := jsondoc.Parse(o.text(ctx))
	if errors.Is(err, memory.ErrShort) {
		return nil, err
	} else if err != nil {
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

// FittedDefault gives a default that is converted by Fit, for the places in which the engine evaluates one itself.
func FittedDefault(d *sql.ColumnDefaultValue) *sql.ColumnDefaultValue {
	if d == nil || !d.Resolved() || isOfType[*fitted](d.Expr) || types.IsGeometry(d.OutType) {
		return d
	}
	converted := *d
	converted.Expr = &fitted{d.Expr, d.OutType}
	return &converted
}

// fitted prints as its expression does.
type fitted struct {
	sql.Expression
	column sql.Type
}

func (f *fitted) Type(*sql.Context) sql.Type { return f.column }
func (f *fitted) Children() []sql.Expression { return []sql.Expression{f.Expression} }

func (f *fitted) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &fitted{children[0], f.column}, nil
}

func (f *fitted) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := f.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return Destination{Type: f.column}.Fit(ctx, value, SourceType(ctx, f.Expression))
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
	return slices.Contains([]int{mysql.ERTruncatedWrongValue, erWrongValueForType, erDatetimeFunctionOverflow},
		warning.Code)
}

func strictFailure(ctx *sql.Context, ignore string) error {
	if ignore != "" || ctx.WarningCount() == 0 || !sql.LoadSqlMode(ctx).Strict() {
		return nil
	}
	for _, warning := range ctx.Warnings() {
		switch {
		case warning.Code == erCutByGroupConcat:
			return mysql.NewSQLError(warning.Code, mysql.SSUnknownSQLState, "%s", warning.Message)
		case isOfWrongValue(warning):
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
