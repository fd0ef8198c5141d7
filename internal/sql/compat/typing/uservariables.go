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
// holds these as texts, and a BIT column as a number.
func UserVariables() hook.Correction {
	return hook.Correction{Name: "uservariables", Plan: hook.OverPlan(storeTextsInVariables)}
}

func storeTextsInVariables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	var values []sql.Expression
	switch n := root.(type) {
	case *plan.Set:
		for _, e := range n.Exprs {
			if set, ok := e.(*expression.SetField); ok && plantree.IsOfType[*expression.UserVar](set.LeftChild) {
				e = expression.NewSetField(set.LeftChild, asHeldByVariable(ctx, set.RightChild))
			}
			values = append(values, e)
		}
		stored, err := n.WithExpressions(ctx, values...)
		return stored, transform.NewTree, err
	case *plan.Into:
		for i, column := range n.Child.Schema(ctx) {
			if values = append(values, naming.ColumnAt{Place: i, Column: column}); i < len(n.IntoVars) &&
				plantree.IsOfType[*expression.UserVar](n.IntoVars[i]) {
				values[i] = asHeldByVariable(ctx, values[i])
			}
			values[i] = expression.NewAlias(ctx, column.Name, values[i])
		}
		if slices.ContainsFunc(
			values,
			func(e sql.Expression) bool { return plantree.IsOfType[*scalar.Cast](plantree.WithoutAlias(e)) },
		) {
			stored, err := n.WithChildren(ctx, plan.NewProject(ctx, values, n.Child))
			return stored, transform.NewTree, err
		}
	}
	return root, transform.SameTree, nil
}

func asHeldByVariable(ctx *sql.Context, value sql.Expression) sql.Expression {
	if typ := value.Type(ctx); coerce.IsMember(typ) || scalar.IsMoment(typ) || types.IsJSON(typ) {
		return scalar.CastTo(value, types.LongText)
	} else if types.IsBit(typ) {
		return scalar.CastTo(value, types.Uint64)
	}
	return value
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
