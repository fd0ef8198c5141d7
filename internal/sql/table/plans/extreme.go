package plans

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// readExtremeOnly gives a lone MIN or MAX of a primary key's first column just the row that decides it. The engine's
// own shortcut drops the aggregate, and with it the NULL that is the answer where there is no row.
func readExtremeOnly(ctx *sql.Context, group *plan.GroupBy) sql.Node {
	if len(group.GroupByExprs) > 0 || len(group.SelectDeps) != 1 {
		return group
	}
	argument, greatest := functions.Extreme(group.SelectDeps[0])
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
	read, id := plantree.TableUnder(source)
	if search, ok := read.(*plan.IndexedTableAccess); id != column.TableId() ||
		ok && (search.Index().ID() != layout.PrimaryName || !ascendsInFirstColumn(ctx, search)) {
		return group
	}
	read, same := swapTable(read, func(t *table.Table) bool {
		l := t.CurrentLayout()
		t.Backwards = greatest
		return !l.Keyless && l.Primary.IsOrdered() && !scalar.OrdersUnlikeKeys(column.Type(ctx)) &&
			reflog.SameName(l.Columns[l.Primary.Declared[0]].Name, column.Name())
	})
	if same == transform.SameTree {
		return group
	}
	if filtered {
		read = plan.NewFilter(ctx, filter.Expression, read)
	}
	return plan.NewGroupBy(group.SelectDeps, nil, plan.NewLimit(expression.NewLiteral(int64(1), types.Int64), read))
}

// ascendsInFirstColumn is false for ranges that are read one after the other and interleave in that column, as those of
// a <> on the second column do.
func ascendsInFirstColumn(ctx *sql.Context, search *plan.IndexedTableAccess) bool {
	if !search.IsStatic() {
		return true // it has one range
	}
	lookup, _, err := search.GetLookup(ctx, nil)
	ranges, ok := lookup.Ranges.(sql.MySQLRangeCollection)
	if err != nil || !ok {
		return false
	}
	for i := 1; i < len(ranges); i++ {
		before, next := ranges[i-1][0], ranges[i][0]
		order, err := before.UpperBound.Compare(ctx, next.LowerBound, before.Typ)
		if err != nil {
			return false
		}
		if order > 0 && !areOnePoint(ctx, before, next) {
			return false
		}
	}
	return true
}

func areOnePoint(ctx *sql.Context, a, b sql.MySQLRangeColumnExpr) bool {
	low, closedBelow := a.LowerBound.(sql.Below)
	high, closedAbove := a.UpperBound.(sql.Above)
	if same, err := a.Equals(ctx, b); !same || err != nil || !closedBelow || !closedAbove {
		return false
	}
	order, err := a.Typ.Compare(ctx, low.Key, high.Key)
	return order == 0 && err == nil
}
