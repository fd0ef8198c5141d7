package limits

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// dropSpareSubqueries changes a projection in place. The engine computes a result that has a name in the projection
// beneath too, for any clause that refers to it. Where that result has a subquery, each level of those would double
// the plan, so the copy goes if nothing refers to it.
func dropSpareSubqueries(ctx *sql.Context, results *plan.Project) {
	beneath, ok := results.Child.(*plan.Project)
	if !ok {
		return
	}
	var referred references
	kept := slices.DeleteFunc(slices.Clone(beneath.Projections), func(e sql.Expression) bool {
		alias, ok := e.(*expression.Alias)
		if !ok || alias.Id() == 0 {
			return false
		}
		var own references
		if own.add(alias); !own.hasSubquery {
			return false
		}
		if !referred.hasSubquery {
			referred.add(results.Projections...)
			referred.add(beneath.Projections...)
		}
		return referred.aliases[alias.Id()] > 1 && !referred.columns.Contains(alias.Id()) &&
			!referred.names[strings.ToLower(alias.Name())]
	})
	if len(kept) > 0 && len(kept) < len(beneath.Projections) {
		results.Child = plan.NewProject(ctx, kept, beneath.Child).WithAliasDeps(beneath.AliasDeps)
	}
}

// references are what expressions refer to. The inside of a subquery counts only by its outer references.
type references struct {
	columns sql.ColSet
	// names are those of columns that belong to no table.
	names map[string]bool
	// aliases counts the places in which each is defined.
	aliases     map[sql.ColumnId]int
	hasSubquery bool
}

func (r *references) add(expressions ...sql.Expression) {
	if r.names == nil {
		r.names, r.aliases = make(map[string]bool), make(map[sql.ColumnId]int)
	}
	for _, e := range expressions {
		switch e := e.(type) {
		case nil:
			continue
		case *plan.Subquery:
			r.hasSubquery = true
			r.columns.UnionWith(e.Correlated())
		case *expression.Alias:
			r.aliases[e.Id()]++
		case *expression.GetField:
			r.columns.Add(e.Id())
			if e.Table() == "" {
				r.names[strings.ToLower(e.Name())] = true
			}
		}
		r.add(e.Children()...)
	}
}
