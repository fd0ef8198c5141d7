package tabledef

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// StoredCollations derives the texts of a check, a default or a formula, which do not pass package derive. They go by what
// the engine reports of them, and by this file. That must not change, since stored values and keys were computed by it.
// CheckCollations keeps out a new definition for which the two ways differ.
func StoredCollations() hook.Correction {
	return hook.Correction{
		Name: "storedcollations",
		Expression: func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if _, defines := ctx.Session.(definingSession); defines {
				return inheritCollation(ctx, e)
			}
			return e, transform.SameTree, nil
		},
	}
}

// ForDefinitions gives the context in which a table's stored expressions are built. Their literals have the default
// collation, and not the connection's.
func ForDefinitions(ctx *sql.Context) *sql.Context { return definingUnder(ctx, sql.Collation_Default) }

func definingUnder(ctx *sql.Context, ofLiterals sql.CollationID) *sql.Context {
	copied := *ctx
	copied.Session = definingSession{ctx.Session, ofLiterals}
	return &copied
}

type definingSession struct {
	sql.Session
	collation sql.CollationID
}

func (s definingSession) GetCollation() sql.CollationID { return s.collation }

// BuildsDefinitions implements hook.Defining.
func (definingSession) BuildsDefinitions() {}

// inheritCollation gives a choice the collation of its results, and another of the engine's functions the one that it
// reports, if a column or a COLLATE clause decides that.
func inheritCollation(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	sources := sourcesOfText(ctx, e)
	if sources == nil || !scalar.IsText(ctx, e) {
		return e, transform.SameTree, nil
	}
	collation, coercibility := scalar.Resolve(ctx, sources...)
	if coercibility > scalar.OfColumn || collation == sql.Collation_binary {
		return e, transform.SameTree, nil
	}
	if reported, strength := sql.GetCoercibility(ctx, e); collation == scalar.TextCollation(e.Type(ctx)) &&
		collation == reported && strength == coercibility {
		return e, transform.SameTree, nil
	}
	return collated{e, scalar.WithCollation(e.Type(ctx), collation), coercibility}, transform.NewTree, nil
}

func sourcesOfText(ctx *sql.Context, e sql.Expression) []sql.Expression {
	switch e := e.(type) {
	case sql.NonDeterministicExpression, *functions.FormulaCall:
	case *expression.Case:
		return functions.ResultsOfCase(e)
	case sql.FunctionExpression:
		switch args := e.Children(); {
		case e.FunctionName() == "coalesce", e.FunctionName() == "ifnull":
			return args
		case e.FunctionName() == "if":
			return args[1:]
		case slices.ContainsFunc(args, func(arg sql.Expression) bool { return scalar.IsText(ctx, arg) }):
			return []sql.Expression{e}
		}
	}
	return nil
}

// spellOutCase makes CASE WHEN a = b of a new CASE a WHEN b of texts, if a result is no literal. Once inheritCollation has
// wrapped the short form, its texts are compared in the order of keys, which misses some that are equal.
func spellOutCase(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	short, ok := e.(*expression.Case)
	isComputed := func(e sql.Expression) bool { return !plantree.IsOfType[*expression.Literal](bare(e)) }
	isNoText := func(b expression.CaseBranch) bool { return !scalar.IsText(ctx, b.Cond) }
	if !ok || short.Expr == nil || !scalar.IsText(ctx, short.Expr) || !scalar.IsText(ctx, short) ||
		slices.ContainsFunc(short.Branches, isNoText) || !slices.ContainsFunc(functions.ResultsOfCase(short), isComputed) {
		return e, transform.SameTree, nil
	}
	branches := slices.Clone(short.Branches)
	for i, branch := range branches {
		if storedCollation(ctx, short.Expr, branch.Cond) != storedCollation(ctx, short.Expr, short.Branches[0].Cond) {
			return e, transform.SameTree, nil // a query has one collation for all, so CheckCollations must see it whole
		}
		branches[i].Cond = asDefinedComparison(ctx, expression.NewEquals(short.Expr, branch.Cond))
	}
	return expression.NewCase(nil, branches, short.Else), transform.NewTree, nil
}

// underListedCollation lets a COLLATE on one item of an IN, or on one end of a BETWEEN, hold for the others too.
func underListedCollation(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if !plantree.IsOfType[*expression.InTuple](e) && !plantree.IsOfType[*expression.Between](e) {
		return e, transform.SameTree, nil
	}
	operands := slices.Clone(e.Children())
	own := operands[0].Type(ctx)
	collation, coercibility := scalar.Resolve(ctx, slices.Concat(typing.ColumnsOfRow(operands[1]), operands[2:])...)
	if coercibility != scalar.OfClause || !scalar.HasCollation(own) || scalar.TextCollation(own) == collation {
		return e, transform.SameTree, nil
	}
	operands[0] = typing.ConvertedTo(operands[0], types.CreateLongText(collation))
	listed, err := e.WithChildren(ctx, operands...)
	return listed, transform.NewTree, err
}

// collated is a text under another collation.
type collated struct {
	sql.Expression
	typ          sql.Type
	coercibility byte
}

func (c collated) Type(*sql.Context) sql.Type { return c.typ }

func (c collated) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return scalar.TextCollation(c.typ), c.coercibility
}

func (c collated) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	c.Expression, err = c.Expression.WithChildren(ctx, children...)
	return c, err
}
