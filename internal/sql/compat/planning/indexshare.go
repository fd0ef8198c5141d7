package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// rangeShare is what one end of a range leaves of an index. It is hopeful: a join that begins at a range stays linear
// however wide that is, while one that begins elsewhere reads and locks a whole table for a few keys.
const rangeShare = 0.05

// restriction is a condition that an index may serve, as it holds one column to some values or to a range.
type restriction struct {
	column *expression.GetField
	// values is 0 for a range.
	values int
	// listed is false for a lone =, which is as often on a flag as on a key.
	listed bool
}

// restrictionsIn is empty for a condition that no index serves, and has one for each column of a row.
func restrictionsIn(ctx *sql.Context, condition sql.Expression) (found []restriction) {
	var like restriction
	operands := condition.Children()
	switch e := condition.(type) {
	case *expression.Or:
		return eitherOf(restrictionsIn(ctx, e.LeftChild), restrictionsIn(ctx, e.RightChild))
	case *expression.And:
		return slices.Concat(restrictionsIn(ctx, e.LeftChild), restrictionsIn(ctx, e.RightChild))
	case *expression.InTuple:
		like = restriction{values: len(e.Right().Children()), listed: true}
	case *expression.Equals, *expression.NullSafeEquals, *expression.IsNull:
		like.values = 1
	case *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual,
		*expression.Between:
	default:
		return nil
	}
	operands = slices.DeleteFunc(
		slices.Clone(operands),
		func(e sql.Expression) bool { return scalar.IsConstant(ctx, e) },
	)
	if len(operands) != 1 {
		return nil
	}
	for _, part := range comparison.ColumnsOfRow(operands[0]) {
		if like.column, _ = part.(*expression.GetField); like.column != nil {
			found = append(found, like)
		}
	}
	return found
}

// eitherOf keeps the columns that both arms of an OR restrict.
func eitherOf(left, right []restriction) (both []restriction) {
	for _, r := range left {
		i := slices.IndexFunc(right, func(other restriction) bool { return other.column.Id() == r.column.Id() })
		if i < 0 {
			continue
		}
		either := restriction{column: r.column, listed: true}
		if r.values > 0 && right[i].values > 0 {
			either.values = r.values + right[i].values
		}
		both = append(both, either)
	}
	return both
}

// rowsThroughIndex guesses how many of all its rows a stored table reads, by the index that serves the conditions best.
func rowsThroughIndex(ctx *sql.Context, node sql.Node, all float64, conditions []sql.Expression) (fewest float64) {
	table := storedTableOf(node)
	var restrictions []restriction
	for _, condition := range conditions {
		restrictions = append(restrictions, restrictionsIn(ctx, condition)...)
	}
	fewest = all
	for _, index := range searchableIndexes(ctx, table) {
		rows, keys, fixed := all, 1.0, 0
		for _, name := range columnNames(table, index) {
			values := 0
			for _, r := range restrictions {
				switch {
				case !isColumn(ctx, table, name, r.column) || !table.Columns().Contains(r.column.Id()):
				case r.values == 0:
					rows *= rangeShare
				case r.listed:
					rows, values = min(rows, keys*float64(r.values)), r.values
				default:
					rows, values = rows*equalShare, 1
				}
			}
			if values == 0 {
				break
			}
			keys, fixed = keys*float64(values), fixed+1
		}
		if index.IsUnique() && fixed == len(index.Expressions()) {
			rows = min(rows, keys)
		}
		fewest = min(fewest, max(1, rows))
	}
	return fewest
}

// beginsIndex reports whether an expression reads just one column, with which an index of a table in the plan begins.
func beginsIndex(ctx *sql.Context, node sql.Node, e sql.Expression) bool {
	table := storedTableOf(node)
	if table == nil {
		return !sql.IsOpaque(node) &&
			slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return beginsIndex(ctx, child, e) })
	}
	used := plantree.ColumnsUsedBy(ctx, e)
	return used.Len() == 1 && used.SubsetOf(table.Columns()) &&
		plantree.HasPart(ctx, e, func(part sql.Expression) bool {
			if !plantree.IsOfType[*expression.GetField](part) {
				return false
			}
			index, _ := bestIndex(ctx, table, []equality{{own: part, value: part}})
			return index != nil
		})
}
