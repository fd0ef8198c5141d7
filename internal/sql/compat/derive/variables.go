package derive

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// A user variable takes its type from the Go value, in which an ENUM is a number and a DATE has a time. In MySQL it
// holds these as texts, and a BIT column as a number. A text keeps its collation.

// into converts the results that go to user variables.
func (p *pass) into(into *plan.Into) (sql.Node, transform.TreeIdentity, error) {
	var values []sql.Expression
	same := transform.SameTree
	for i, column := range into.Child.Schema(p.ctx) {
		var value sql.Expression = naming.ColumnAt{Place: i, Column: column}
		if i < len(into.IntoVars) && plantree.IsOfType[*expression.UserVar](into.IntoVars[i]) {
			if assigned := asAssigned(p.ctx, value); assigned != nil {
				value, same = assigned, transform.NewTree
			}
		}
		values = append(values, expression.NewAlias(p.ctx, column.Name, value))
	}
	stored, err := into.WithChildren(p.ctx, plan.NewProject(p.ctx, values, into.Child))
	return stored, same, err
}

// asHeldByVariable is nil for a value that is held as it is.
func asHeldByVariable(ctx *sql.Context, value sql.Expression) sql.Expression {
	switch typ := value.Type(ctx); {
	case coerce.IsMember(typ):
		return scalar.NameOfMember(value, typ)
	case scalar.IsMoment(typ): // which so yields to any column of Unicode
		return scalar.CastTo(value, types.CreateLongText(sql.Collation_latin1_swedish_ci))
	case types.IsJSON(typ):
		return scalar.CastTo(value, types.CreateLongText(sql.Collation_utf8mb4_bin))
	case types.IsBit(typ):
		return scalar.CastTo(value, types.Uint64)
	}
	return nil
}

// AssignedText is what the engine is given for a text that it is to put in a user variable, since it passes on no type. The
// session's SetUserVariable takes it apart.
type AssignedText struct {
	Value any
	Type  sql.Type
}

func asAssigned(ctx *sql.Context, value sql.Expression) sql.Expression {
	held := asHeldByVariable(ctx, value)
	if text := cmp.Or(held, value); scalar.IsText(ctx, text) {
		return &assigning{expression.UnaryExpressionStub{Child: text}}
	}
	return held
}

// assigning evaluates to an AssignedText.
type assigning struct{ expression.UnaryExpressionStub }

func (a *assigning) String() string                 { return a.Child.String() }
func (a *assigning) Type(ctx *sql.Context) sql.Type { return a.Child.Type(ctx) }

func (a *assigning) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assigning{expression.UnaryExpressionStub{Child: children[0]}}, nil
}

func (a *assigning) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := a.Child.Eval(ctx, row)
	if err == nil {
		value, err = sql.UnwrapAny(ctx, value)
	}
	if _, isText := value.(string); !isText || err != nil {
		return value, err
	}
	return AssignedText{value, types.CreateLongText(scalar.TextCollation(a.Type(ctx)))}, nil
}

// SetUserVariable stores a value as SET would.
func SetUserVariable(ctx *sql.Context, name string, value any, typ sql.Type) error {
	var held sql.Expression = &naming.HeldValue{Value: value, Typ: typ}
	held = cmp.Or(asHeldByVariable(ctx, held), held)
	value, err := held.Eval(ctx, nil)
	if err != nil {
		return err
	}
	return ctx.SetUserVariable(ctx, name, value, held.Type(ctx))
}
