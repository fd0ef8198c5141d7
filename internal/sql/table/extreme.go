package table

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// readExtremeOnly gives a lone MIN or MAX of a primary key's first column just the row that decides it. The engine's
// own shortcut drops the aggregate, and with it the NULL that is the answer where there is no row.
func readExtremeOnly(ctx *sql.Context, group *plan.GroupBy) sql.Node {
	if len(group.GroupByExprs) > 0 || len(group.SelectDeps) != 1 {
		return group
	}
	argument, greatest := compat.Extreme(group.SelectDeps[0])
	column, ok := argument.(*expression.GetField)
	if !ok || types.IsEnum(column.Type(ctx)) || types.IsSet(column.Type(ctx)) {
		// The keys of an ENUM or a SET are in the order of their numbers, not their texts.
		return group
	}
	source := group.Child
	filter, filtered := source.(*plan.Filter)
	if filtered {
		source = filter.Child
	}
	read, id := compat.TableUnder(source)
	if search, ok := read.(*plan.IndexedTableAccess); id != column.TableId() ||
		ok && search.Index().ID() != layout.PrimaryName {
		return group
	}
	read, same := swapTable(read, func(t *Table) bool {
		l := t.currentLayout()
		t.backwards = greatest
		return !l.Keyless && l.Primary.IsOrdered() && !compat.Pads(column.Type(ctx)) &&
			strings.EqualFold(l.Columns[l.Primary.Declared[0]].Name, column.Name())
	})
	if same == transform.SameTree {
		return group
	}
	if filtered {
		read = plan.NewFilter(ctx, filter.Expression, read)
	}
	return plan.NewGroupBy(group.SelectDeps, nil, plan.NewLimit(expression.NewLiteral(int64(1), types.Int64), read))
}
