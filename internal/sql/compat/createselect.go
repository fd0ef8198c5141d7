package compat

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// CREATE TABLE AS copies its columns from the query's first plan, before any correction has said which of them may be
// NULL, and what the types of a union are.
func init() {
	// It comes early, while that plan is still there.
	register(Correction{Name: "createselect", Order: -200, Plan: copyCorrectedColumns})
	register(Correction{Name: "createselectorder", Node: refuseMisplacedColumns})
}

// refuseMisplacedColumns is for declared columns, which MySQL fills by their names, and the engine by their positions.
func refuseMisplacedColumns(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	copier, ok := node.(*plan.TableCopier)
	if !ok {
		return node, transform.SameTree, nil
	}
	create, ok := copier.Destination.(*plan.CreateTable)
	haveOneName := func(a, b *sql.Column) bool { return strings.EqualFold(a.Name, b.Name) }
	if ok && !slices.EqualFunc(create.PkSchema().Schema, copier.Source.Schema(ctx), haveOneName) {
		return nil, transform.SameTree, Unsupported("CREATE TABLE ... SELECT can declare only the query's first " +
			"columns, in their order: create the table, and fill it with INSERT ... SELECT")
	}
	if ok {
		inheritAttributes(ctx, create.PkSchema().Schema, copier.Source)
	}
	return node, transform.SameTree, nil
}

// inheritAttributes gives a column that is copied from a table what the engine leaves behind: its ON UPDATE and its
// bounds.
func inheritAttributes(ctx *sql.Context, columns sql.Schema, query sql.Node) {
	declared := make(map[string]bool)
	if session, known := ctx.Session.(Session); known {
		eachSyntaxNode(session.Statement(), func(c *sqlparser.ColumnDefinition) { declared[c.Name.Lowered()] = true })
	}
	selected := query.Schema(ctx)
	transform.Inspect(query, func(node sql.Node) bool {
		table, named := TableOf(node), nameOf(node)
		if _, isJSON := node.(*plan.JSONTable); isJSON { // whose columns the engine describes as NOT NULL
			for _, column := range columns {
				column.Nullable = column.Nullable || !column.PrimaryKey && !declared[strings.ToLower(column.Name)]
			}
		}
		for i := 0; table != nil && i < len(selected); i++ {
			original := table.Schema(ctx)
			if at := original.IndexOfColName(selected[i].Name); at >= 0 &&
				strings.EqualFold(selected[i].Source, named) &&
				!declared[strings.ToLower(selected[i].Name)] {
				columns[i].OnUpdate, columns[i].Extra = original[at].OnUpdate, string(coerce.BoundsOf(original[at]))
			}
		}
		return table == nil
	})
}

func nameOf(node sql.Node) string {
	if named, ok := node.(sql.Nameable); ok {
		return named.Name()
	}
	return ""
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
	for _, correct := range []analyzer.RuleFunc{OverPlan(carryCollations), allowJoinedNulls} {
		if query, _, err = correct(ctx, a, query, scope, selector, flags); err != nil {
			return nil, transform.SameTree, err
		}
	}
	bounds, err := boundsOfResults(ctx, query, true)
	if err != nil {
		return nil, transform.SameTree, err
	}
	selected := selectList(query)
	for i, corrected := range query.Schema(ctx) {
		columns[i].Type, columns[i].Nullable = corrected.Type, corrected.Nullable
		if bounds[i] != "" {
			columns[i].Extra = string(bounds[i])
		}
		if i < len(selected) {
			columns[i].Type = storedType(ctx, selected[i], corrected.Type)
		}
	}
	return root, transform.SameTree, nil
}
