package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// A user variable takes its type from the Go value, in which an ENUM is a number and a DATE has a time. In MySQL it
// holds these as texts, and a BIT column as a number. A text keeps its collation.
func UserVariables() hook.Correction {
	return hook.Correction{Name: "uservariables", Plan: hook.OverPlan(storeTextsInVariables)}
}

func storeTextsInVariables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	var values []sql.Expression
	switch n := root.(type) {
	case *plan.Set:
		for _, e := range n.Exprs {
			if set, ok := e.(*expression.SetField); ok && plantree.IsOfType[*expression.UserVar](set.LeftChild) {
				e = expression.NewSetField(set.LeftChild, asAssigned(ctx, set.RightChild))
			}
			values = append(values, e)
		}
		stored, err := n.WithExpressions(ctx, values...)
		return stored, transform.NewTree, err
	case *plan.Into:
		for i, column := range n.Child.Schema(ctx) {
			if values = append(values, naming.ColumnAt{Place: i, Column: column}); i < len(n.IntoVars) &&
				plantree.IsOfType[*expression.UserVar](n.IntoVars[i]) {
				values[i] = asAssigned(ctx, values[i])
			}
			values[i] = expression.NewAlias(ctx, column.Name, values[i])
		}
		if slices.ContainsFunc(values, func(e sql.Expression) bool { return !plantree.IsOfType[naming.ColumnAt](plantree.WithoutAlias(e)) }) {
			stored, err := n.WithChildren(ctx, plan.NewProject(ctx, values, n.Child))
			return stored, transform.NewTree, err
		}
	}
	return root, transform.SameTree, nil
}

func asHeldByVariable(ctx *sql.Context, value sql.Expression) sql.Expression {
	switch typ := value.Type(ctx); {
	case coerce.IsMember(typ):
		return scalar.CastTo(value, types.CreateLongText(scalar.TextCollation(typ)))
	case scalar.IsMoment(typ): // which so yields to any column of Unicode
		return scalar.CastTo(value, types.CreateLongText(sql.Collation_latin1_swedish_ci))
	case types.IsJSON(typ):
		return scalar.CastTo(value, types.CreateLongText(sql.Collation_utf8mb4_bin))
	case types.IsBit(typ):
		return scalar.CastTo(value, types.Uint64)
	}
	return value
}

// AssignedText is what the engine is given for a text that it is to put in a user variable, since it passes on no type. The
// session's SetUserVariable takes it apart.
type AssignedText struct {
	Value any
	Type  sql.Type
}

func asAssigned(ctx *sql.Context, value sql.Expression) sql.Expression {
	if value = asHeldByVariable(ctx, value); scalar.IsText(ctx, value) {
		return &assigning{expression.UnaryExpressionStub{Child: value}}
	}
	return value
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
	held := asHeldByVariable(ctx, &naming.HeldValue{Value: value, Typ: typ})
	value, err := held.Eval(ctx, nil)
	if err != nil {
		return err
	}
	return ctx.SetUserVariable(ctx, name, value, held.Type(ctx))
}
