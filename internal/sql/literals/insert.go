package literals

import (
	"errors"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/fit"
)

// ErrDeclined leaves the whole statement to the parser and the planner. Nothing has been written.
var ErrDeclined = errors.New("the rows need the planner")

// Session is a sql.Session whose running statement may have had its rows taken out.
type Session interface {
	// TakeLiterals returns them at most once, and otherwise nil. The caller must then insert them all, or fail.
	TakeLiterals() *Insert
}

// Insert is the rows of a statement that is running.
type Insert struct {
	rows     *Rows
	bindings map[string]sqlparser.Expr
	catalog  sql.Catalog
	textType sql.Type
}

// Bind gives the parameters their values. It also returns those of the first row, which are the planner's.
func (r *Rows) Bind(
	ctx *sql.Context, catalog sql.Catalog, bindings map[string]sqlparser.Expr,
) (_ *Insert, first map[string]sqlparser.Expr) {
	first = make(map[string]sqlparser.Expr, r.firstParameters)
	for i := range r.firstParameters {
		if bound, found := bindings[parameterName(i+1)]; found {
			first[parameterName(i+1)] = bound
		}
	}
	return &Insert{r, bindings, catalog, types.CreateLongText(ctx.GetCollation())}, first
}

// Count is the number of rows.
func (in *Insert) Count() int { return in.rows.count }

// Pages is the number of calls that Convert makes.
func (in *Insert) Pages() int { return len(in.rows.pages) }

// target is where one value of each row goes.
type target struct {
	column *sql.Column
	// written is the plan's expression for the column, over a row in the order of the statement.
	written sql.Expression
	// shortcut takes the tokens of the kinds that are set in direct. For any other it could give another value.
	shortcut fit.Shortcut
	direct   [call + 1]bool
	// steady gives the values of DEFAULT and NOW(), which it works out only once.
	steady map[kind]func() (any, error)
	// mustBeGiven marks an AUTO_INCREMENT column for which the plan expects no value to be drawn.
	mustBeGiven bool
}

// Convert passes the rows of each page to use, on several goroutines, with about the number of their bytes. If fitted
// is set, each value is as its column stores it. Otherwise it is as the plan's own list would give it. Convert returns
// ErrDeclined if any value gives an error or a warning.
func (in *Insert) Convert(
	ctx *sql.Context, insert *plan.InsertInto, fitted bool,
	use func(ctx *sql.Context, page int, rows []sql.Row, size int),
) error {
	targets := targetsOf(ctx, insert, fitted)
	if len(targets) != in.rows.width {
		return ErrDeclined
	}
	err := parallel.EachInBulk(in.Pages(), func(i int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		ctx, aside := fit.StepAside(ctx)
		p := in.rows.pages[i]
		r := reader{Insert: in, ctx: ctx, tokens: p.tokens}
		rows, values := make([]sql.Row, p.rows), make(sql.Row, p.rows*len(targets))
		for j := range rows {
			rows[j] = values[j*len(targets):][:len(targets):len(targets)]
			for position := range targets {
				if err := r.fill(rows[j], position, &targets[position], fitted); err != nil || aside.Warned() > 0 {
					return ErrDeclined
				}
			}
		}
		use(ctx, i, rows, p.size)
		return nil
	})
	if err != nil && ctx.Err() == nil {
		return ErrDeclined // also for the planner's panics
	}
	return err
}

func targetsOf(ctx *sql.Context, insert *plan.InsertInto, fitted bool) (targets []target) {
	schema, written := insert.Destination.Schema(ctx), insert.Source.(*plan.Project).Projections
	for _, name := range insert.ColumnNames {
		position := schema.IndexOfColName(name)
		t := target{column: schema[position], written: written[position]}
		if counter, isCounter := t.written.(*expression.AutoIncrement); isCounter {
			t.written, t.mustBeGiven = counter.Child, insert.FirstGeneratedAutoIncRowIdx < 0
		}
		if typ := t.column.Type; fitted && !(isBytes(typ) && insert.OnDupExprs.HasUpdates()) {
			t.shortcut, t.direct = fit.ShortcutFor(typ), directKinds(typ)
		}
		t.steady = map[kind]func() (any, error){
			byDefault: once(ctx, t.column, defaultOf), now: once(ctx, t.column, nowFor),
		}
		targets = append(targets, t)
	}
	return targets
}

// directKinds marks the kinds of token that a type's shortcut may take.
func directKinds(typ sql.Type) [call + 1]bool {
	return [call + 1]bool{
		text: !types.IsNumber(typ), integer: types.IsNumber(typ), fraction: types.IsFloat(typ), binaryText: isBytes(typ),
	}
}

func isBytes(typ sql.Type) bool { return types.IsText(typ) && types.IsBinaryType(typ) }

// fill reads the value at a position of a row.
func (r *reader) fill(row sql.Row, position int, to *target, fitted bool) error {
	t, err := r.next()
	if err != nil || to.column.AutoIncrement && !to.suitsCounter(t) {
		return ErrDeclined
	}
	if to.direct[t.kind] {
		if row[position] = to.shortcut(t.text); row[position] != nil {
			return nil
		}
	}
	switch t.kind {
	case null:
	case byDefault, now:
		row[position], err = to.steady[t.kind]()
	default:
		row[position], err = r.listed(t, to.column.Type)
	}
	if err != nil || !fitted {
		return err
	}
	if row[position], err = to.written.Eval(r.ctx, row); err != nil {
		return err
	}
	if row[position], err = fit.Prepared(r.ctx, to.column, row[position]); isNegativeZero(row[position]) {
		return ErrDeclined
	}
	return err
}

// suitsCounter holds for the tokens that leave the plan's choice of LAST_INSERT_ID() right, and need no rounding.
func (to *target) suitsCounter(t token) bool {
	if to.mustBeGiven {
		return t.kind == integer && strings.Trim(t.text, "-0") != ""
	}
	return t.kind == integer || t.kind == null || t.kind == byDefault
}

// listed gives what the plan's list would for the value that begins with a token.
func (r *reader) listed(t token, column sql.Type) (any, error) {
	e, err := r.expression(t)
	if err != nil {
		return nil, err
	}
	value, err := e.Eval(r.ctx, nil)
	// The engine measures a shape only once it has become bytes, so converting it twice would refuse more.
	if _, isShape := value.(types.GeometryValue); err != nil || isNegativeZero(value) ||
		isShape && !types.IsGeometry(column) {
		return nil, ErrDeclined
	}
	return compat.ForColumn(r.ctx, value, e.Type(r.ctx), column)
}

// isNegativeZero finds the one value that depends on how many of the plan's nodes it passes, as each drops its sign.
func isNegativeZero(value any) bool {
	switch f := value.(type) {
	case float64:
		return f == 0 && math.Signbit(f)
	case float32:
		return f == 0 && math.Signbit(float64(f))
	}
	return false
}
