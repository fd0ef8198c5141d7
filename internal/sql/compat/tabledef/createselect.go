package tabledef

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// CREATE TABLE AS copies its columns from the query's first plan, before any correction has said which of them may be
// NULL, and what the types of a union are.
func CreateSelect() hook.Correction {
	return hook.Correction{Name: "createselect", Plan: copyCorrectedColumns}
}

func CreateSelectOrder() hook.Correction {
	return hook.Correction{Name: "createselectorder", Node: refuseMisplacedColumns, Tokens: deriveCopiedWith}
}

// deriveCopiedWith makes a derived table of a query that begins with WITH, which the parser lacks in CREATE TABLE.
func deriveCopiedWith(tokens []lex.Token) ([]lex.Token, error) {
	if len(tokens) < 3 || tokens[0].Kind != sqlparser.CREATE || tokens[1].Kind != sqlparser.TABLE {
		return tokens, nil
	}
	depth := 0
	for i, token := range tokens {
		switch {
		case depth == 0 && token.Kind == sqlparser.SELECT:
			return tokens, nil
		case depth == 0 && token.Kind == '(' && i+1 < len(tokens) && tokens[i+1].Kind == sqlparser.WITH:
			return slices.Concat(tokens[:i], lex.Tokens("SELECT * FROM"), tokens[i:], lex.Tokens("copied")), nil
		case depth == 0 && token.Kind == sqlparser.WITH:
			return slices.Concat(tokens[:i], lex.Tokens("SELECT * FROM ("), tokens[i:], lex.Tokens(") copied")), nil
		case token.Kind == '(':
			depth++
		case token.Kind == ')':
			depth--
		}
	}
	return tokens, nil
}

// refuseMisplacedColumns is for declared columns, which MySQL fills by their names, and the engine by their positions.
func refuseMisplacedColumns(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	copier, ok := node.(*plan.TableCopier)
	if !ok {
		return node, transform.SameTree, nil
	}
	create, ok := copier.Destination.(*plan.CreateTable)
	haveOneName := func(a, b *sql.Column) bool { return reflog.SameName(a.Name, b.Name) }
	if ok && !slices.EqualFunc(create.PkSchema().Schema, copier.Source.Schema(ctx), haveOneName) {
		return nil, transform.SameTree, hook.Unsupported("CREATE TABLE ... SELECT can declare only the query's first " +
			"columns, in their order: create the table, and fill it with INSERT ... SELECT")
	}
	if ok {
		inheritAttributes(ctx, create.PkSchema().Schema, copier.Source)
	}
	return node, transform.SameTree, nil
}

func copyCorrectedColumns(
	ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (_ sql.Node, _ transform.TreeIdentity, err error) {
	create, ok := root.(*plan.CreateTable)
	if !ok || create.Select() == nil {
		return root, transform.SameTree, nil
	}
	query, columns := create.Select(), create.PkSchema().Schema
	copied := slices.EqualFunc(columns, query.Schema(ctx), func(a, b *sql.Column) bool {
		return a.Name == b.Name && a.Type.Equals(b.Type) && a.Nullable == b.Nullable && a.PrimaryKey == b.PrimaryKey
	})
	if !copied {
		return root, transform.SameTree, nil
	}
	for _, correct := range []analyzer.RuleFunc{hook.OverPlan(typing.Derive), typing.AllowJoinedNulls} {
		if query, _, err = correct(ctx, a, query, scope, selector, flags); err != nil {
			return nil, transform.SameTree, err
		}
	}
	bounds, err := typing.BoundsOfResults(ctx, query, true)
	if err != nil {
		return nil, transform.SameTree, err
	}
	selected := plantree.SelectList(query)
	for i, corrected := range query.Schema(ctx) {
		columns[i].Type, columns[i].Nullable = corrected.Type, corrected.Nullable
		if bounds[i] != "" {
			columns[i].Extra = string(bounds[i])
		}
		if i < len(selected) {
			columns[i].Type = functions.StoredType(ctx, selected[i], corrected.Type)
		}
	}
	return root, transform.SameTree, nil
}
