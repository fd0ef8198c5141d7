package derive

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// facts are what the pass has derived of an expression or a column.
type facts struct {
	// typ has the collation of the claim, which the expression's own type may not have until it is pinned.
	typ sql.Type
	claim
	// aggregated marks the result of an aggregate.
	aggregated bool
}

func (f facts) isText() bool { return f.typ != nil && types.IsTextOnly(f.typ) }

// under gives the facts another claim. Bytes keep their collation, and so does a text beside them.
func (f facts) under(other claim) facts {
	if f.typ == nil || !types.IsText(f.typ) {
		return f
	}
	if f.coercibility = other.coercibility; types.IsTextOnly(f.typ) && other.collation != sql.Collation_binary {
		f.typ, f.collation = scalar.WithCollation(f.typ, other.collation), other.collation
	}
	return f
}

// operand is an expression whose parts have been derived.
type operand struct {
	sql.Expression
	facts
	// written is the expression as it was before the pass.
	written sql.Expression
	// beforeCast is what a choice has cast to bytes, since another of its results is bytes.
	beforeCast *operand
	// row has the values of a row, or the results of a subquery.
	row []operand
	// changed is set once the expression is another than the plan has.
	changed bool
}

func (o *operand) replace(e sql.Expression) { o.Expression, o.changed = e, true }

func isChanged(o operand) bool { return o.changed }

func expressionsOf(operands []operand) []sql.Expression {
	exprs := make([]sql.Expression, len(operands))
	for i, o := range operands {
		exprs[i] = o.Expression
	}
	return exprs
}

func pointersTo(operands []operand) []*operand {
	pointers := make([]*operand, len(operands))
	for i := range operands {
		pointers[i] = &operands[i]
	}
	return pointers
}

// label makes a text show the collation that was derived for it. A system variable, which the engine must find as it is
// in a SET, waits for an operation to pin it.
func (o *operand) label(ctx *sql.Context) {
	switch o.Expression.(type) {
	case *plan.Subquery, *expression.SetField, *expression.SystemVar, sql.WindowAdaptableExpression, sql.Aggregation:
	case *expression.Alias, *expression.DistinctExpression: // which must stay outermost, and whose operand has its label
	default:
		if o.isText() {
			o.pin(ctx, o.claim, false)
		}
	}
}

func (o *operand) showsOtherCharset(ctx *sql.Context) bool {
	return o.isText() && scalar.TextCollation(o.Type(ctx)).CharacterSet() != o.collation.CharacterSet()
}

// pin makes a text of a collation of the operand. One that has it already stays bare, so that its index still serves.
// compared says that a comparison reads it.
func (o *operand) pin(ctx *sql.Context, to claim, compared bool) {
	// It is not enough that the engine happens to guess this collation, since a later run would derive the other again.
	if o.collation == to.collation && shows(ctx, o.Expression, to.collation) && o.isText() == scalar.IsText(ctx, o.Expression) {
		return
	}
	o.replace(pinnedTo(ctx, o.Expression, to, compared && (to.collation != o.collation || !o.isText())))
	o.typ, o.collation = o.Type(ctx), to.collation
}

// show makes a text report its coercibility too.
func (o *operand) show(ctx *sql.Context) {
	if o.isText() && !plantree.IsOfType[*pinned](o.Expression) {
		o.replace(&pinned{expression.UnaryExpressionStub{Child: o.Expression}, o.Type(ctx), o.typ, o.coercibility, false})
	}
}

// shows reports whether both of the engine's ways to ask for a collation give this one.
func shows(ctx *sql.Context, e sql.Expression, collation sql.CollationID) bool {
	if typ := e.Type(ctx); !scalar.HasCollation(typ) || scalar.TextCollation(typ) != collation {
		return false
	}
	reported, _ := scalar.CoercibilityOf(ctx, e)
	return reported == collation || coerce.IsMember(e.Type(ctx))
}

// pinnedTo keeps a literal a literal, of which the planner makes ranges and hashed lists.
func pinnedTo(ctx *sql.Context, e sql.Expression, to claim, hides bool) sql.Expression {
	typ := scalar.WithCollation(e.Type(ctx), to.collation)
	switch e := e.(type) {
	case *expression.Literal:
		switch value := e.Value().(type) {
		case string, []byte:
			if text, err := textOf(ctx, value, e.Type(ctx), to.collation); err == nil {
				return expression.NewLiteral(text, typ)
			}
		}
	case plantree.Tagged:
		return plantree.Tagged{Expression: pinnedTo(ctx, e.Expression, to, hides), Tag: e.Tag}
	}
	return &pinned{expression.UnaryExpressionStub{Child: e}, e.Type(ctx), typ, to.coercibility, hides}
}

// AsText reads bytes as a text of a collation. Those that are none fail with MySQL's error.
func AsText(ctx *sql.Context, bytes sql.Expression, collation sql.CollationID) sql.Expression {
	return pinnedTo(ctx, bytes, claim{collation, coercible}, false)
}

// staysBytes is for an operand beside a text of a stronger claim. Bytes, such as those of CHAR(10) or UNHEX(...), are read
// in that text's character set, unless they are a procedure's variable.
func (o *operand) staysBytes() bool { return scalar.IsBytes(o.typ) && o.coercibility == system }

// hasOtherBytes picks what the engine would not compare by its bytes. It seeks bytes among the members of an ENUM or a SET,
// without case, and holds every text in UTF-8.
func (o *operand) hasOtherBytes() bool {
	return o.typ != nil && (scalar.IsRecoded(o.typ) || coerce.IsMember(o.typ) && o.collation != sql.Collation_binary)
}

func (o *operand) castToBytes() {
	o.replace(scalar.CastTo(o.Expression, types.LongBlob))
	o.typ, o.collation = types.LongBlob, sql.Collation_binary
}

// textOf reads a value that is not NULL as a text of a collation.
func textOf(ctx *sql.Context, value any, typ sql.Type, collation sql.CollationID) (string, error) {
	data, err := coerce.Text(ctx, value, typ)
	if err != nil || !scalar.IsBytes(typ) {
		return data, err
	}
	text, valid := coerce.Decoded(data, collation.CharacterSet())
	if !valid {
		return "", cannotConvert(data, collation.CharacterSet())
	}
	return text, nil
}

func cannotConvert(data string, to sql.CharacterSetID) error {
	const erCannotConvertString = 3854
	return mysql.NewSQLError(erCannotConvertString, mysql.SSUnknownSQLState, "Cannot convert string %+.16q from binary to %s", data, to.Name())
}

// demandWholeUnits is for bytes that have no say in an operation's character set. MySQL fills up part of a code unit only
// in a constant, and in some operations not even there.
func demandWholeUnits(ctx *sql.Context, op operation, operands []*operand, charset sql.CharacterSetID) {
	unit := coerce.CodeUnits[charset]
	for _, o := range operands {
		if unit == 0 || o.typ == nil || !scalar.IsBytes(o.typ) || o.coercibility >= coercible && op.fillsUpConstants() {
			continue
		}
		o.replace(functions.Formula{
			Names: "whole_units", Fewest: 1, Most: 1, Result: functions.AlwaysOf(o.typ),
			Evaluate: func(c *functions.Evaluation) (any, error) {
				data, err := coerce.Text(c.Ctx, c.Args[0].Value, c.Args[0].Typ)
				if err == nil && len(data)%unit != 0 {
					err = cannotConvert(data, charset)
				}
				return []byte(data), err
			},
		}.Of(ctx, o.Expression))
	}
}

// reassemble puts the values of a row, which may have been pinned, back in their place.
func (o *operand) reassemble(ctx *sql.Context) {
	if !slices.ContainsFunc(o.row, isChanged) {
		return
	}
	values := expressionsOf(o.row)
	for i := range o.row {
		o.row[i].changed = false
	}
	query, ok := o.Expression.(*plan.Subquery)
	if !ok {
		o.replace(expression.Tuple(values))
		return
	}
	for i, column := range query.Query.Schema(ctx) {
		values[i] = expression.NewAlias(ctx, column.Name, values[i])
	}
	o.replace(query.WithQuery(plan.NewProject(ctx, values, query.Query)))
}

// pinned is a value as a text of a settled collation. A later run of the pass takes it as it is.
type pinned struct {
	expression.UnaryExpressionStub
	// from is the type of the child.
	from, typ    sql.Type
	coercibility coercibility
	// hides marks one that is compared in another order than an index on it has. The planner finds an index by how an
	// operand prints. Any other prints as its value does, since the engine also finds results by that.
	hides bool
}

func (p *pinned) String() string {
	if p.hides {
		return p.Child.String() + " COLLATE " + scalar.TextCollation(p.typ).Name()
	}
	return p.Child.String()
}

func (p *pinned) Type(*sql.Context) sql.Type { return p.typ }

func (p *pinned) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return scalar.TextCollation(p.typ), byte(p.coercibility)
}

func (p *pinned) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *p
	changed.Child, changed.from = children[0], children[0].Type(ctx)
	return &changed, nil
}

func (p *pinned) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := p.Child.Eval(ctx, row)
	if _, isText := value.(string); isText && !scalar.IsBytes(p.from) || value == nil || err != nil || types.IsTextOnly(p.from) {
		return value, err
	}
	return textOf(ctx, value, p.from, scalar.TextCollation(p.typ))
}
