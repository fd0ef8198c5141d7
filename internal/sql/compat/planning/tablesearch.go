package planning

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// search plans those rows of a stored table that meet the conditions. The engine chooses an index for constants. It
// cannot for parameters, with which a plan runs many times.
func (p planner) search(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (_ sql.Node, err error) {
	columns := plantree.ColumnsGivenBy(table)
	known := slices.DeleteFunc(equalitiesOn(ctx, table, conditions), func(e equality) bool {
		return !plantree.ColumnsUsedBy(ctx, e.value).Empty()
	})
	index, keys := bestIndex(ctx, table, known)
	varying := slices.DeleteFunc(known, func(e equality) bool { return !hasParameter(ctx, e.value) })
	searches := slices.ContainsFunc(keys, func(key sql.Expression) bool { return hasParameter(ctx, key) })
	if searches && servesAll(index, keys, varying) {
		search, err := searchFor(ctx, table, index, keys)
		return plantree.FilteredBy(ctx, search, conditions), err
	}
	if place := p.latePlaceSearch(ctx, table, conditions); place != nil {
		return place.rows(ctx, table, conditions)
	}
	fixed, others := partition(conditions, func(e sql.Expression) bool { return isOwn(ctx, e, columns) })
	read := table
	if len(fixed) > 0 {
		if read, err = p.readOnce(ctx, table, fixed); err != nil {
			return nil, err
		}
		// Of a list of rows the engine leaves an OR for each, where the list itself is hashed.
		if filter, ok := read.(*plan.Filter); ok && slices.ContainsFunc(fixed, listsRows) {
			read = plantree.FilteredBy(ctx, filter.Child, fixed)
		}
		if read, err = underAliasOf(ctx, table, read); err != nil {
			return nil, err
		}
	}
	by := newPairing(ctx, table, others)
	if !slices.ContainsFunc(others, func(e sql.Expression) bool { return hasParameter(ctx, e) }) || !by.narrows() {
		return plantree.FilteredBy(ctx, read, others), nil // which may yet be read in the order of an index
	}
	if by.state.reads = 1; searches && len(by.ways) == 1 {
		by.state.reads, others, err = 0, conditions, by.searchFirst(ctx, table, index, keys)
	}
	return plantree.FilteredBy(ctx, &keptTable{read, by}, others), err
}

// readOnce chooses an index for constants. A table prefers a spatial one, which stays unless another finds fewer rows.
func (p planner) readOnce(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (sql.Node, error) {
	read, err := p.readAsChosen(ctx, table, conditions)
	if err != nil || searchUnder(read) == nil || !searchUnder(read).Index().IsSpatial() {
		return read, err
	}
	onValues, others := partition(conditions, func(e sql.Expression) bool { return restrictionsIn(ctx, e) != nil })
	if onValues == nil {
		return read, nil
	}
	byValues, err := p.readAsChosen(ctx, table, onValues)
	if err != nil || searchUnder(byValues) == nil {
		return read, err
	}
	rows, known := rowsFoundBy(ctx, searchUnder(byValues))
	byPlace, few := rowsFoundBy(ctx, searchUnder(read))
	if !few {
		byPlace = otherShare * countOf(ctx, table)
	}
	if known && rows+searchCost < byPlace {
		return plantree.FilteredBy(ctx, byValues, others), nil
	}
	return read, nil
}

// readAsChosen has the engine choose an index, but not one that it would read whole for each of many ranges, as it does
// where the conditions leave the first column open.
func (p planner) readAsChosen(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (sql.Node, error) {
	var hidden []string
	for {
		read, err := p.indexedRead(ctx, table, conditions)
		if err != nil {
			return nil, err
		}
		index := indexReadRepeatedly(ctx, read)
		if index == "" || slices.Contains(hidden, index) {
			if hidden == nil ||
				!plantree.HasNode(
					read,
					plantree.IsOfNodeType[*plan.IndexedTableAccess],
				) { // or the engine would choose it again
				return read, nil
			}
			return hidingIndexes(ctx, read, nil)
		}
		hidden = append(hidden, index)
		if table, err = hidingIndexes(ctx, table, hidden); err != nil {
			return nil, err
		}
	}
}

func hidingIndexes(ctx *sql.Context, node sql.Node, names []string) (sql.Node, error) {
	swapped, same := plantree.SwapTable(
		node,
		func(table plantree.Table) plantree.Table { return table.WithoutIndexes(names) },
	)
	if same == transform.NewTree {
		return swapped, nil
	}
	return plantree.MapChildren(ctx, node, func(ctx *sql.Context, child sql.Node) (sql.Node, error) {
		return hidingIndexes(ctx, child, names)
	})
}

// maxWholeReads of an index cost about as much as one of its table.
const maxWholeReads = 3

// indexReadRepeatedly returns its name, or "".
func indexReadRepeatedly(ctx *sql.Context, read sql.Node) string {
	search := searchUnder(read)
	if search == nil || !search.IsStatic() {
		return ""
	}
	lookup, _, _ := search.GetLookup(ctx, nil) // an error comes again when the table is read
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	whole := 0
	for _, r := range ranges {
		if r[0].Type() == sql.RangeType_All {
			whole++
		}
	}
	if whole <= maxWholeReads {
		return ""
	}
	return search.Index().ID()
}

// searchUnder returns nil if the planned rows of a table come from a scan.
func searchUnder(read sql.Node) *plan.IndexedTableAccess {
	for len(read.Children()) == 1 {
		read = read.Children()[0]
	}
	search, _ := read.(*plan.IndexedTableAccess)
	return search
}

func listsRows(condition sql.Expression) bool {
	in, ok := condition.(*expression.InTuple)
	return ok && plantree.IsOfType[expression.Tuple](in.Left())
}

// underAliasOf restores the alias that the engine drops when a table chooses its own index.
func underAliasOf(ctx *sql.Context, table, read sql.Node) (sql.Node, error) {
	switch read.(type) {
	case *plan.Filter:
		return plantree.MapChildren(ctx, read, func(ctx *sql.Context, child sql.Node) (sql.Node, error) {
			return underAliasOf(ctx, table, child)
		})
	case *plan.IndexedTableAccess:
		if alias, aliased := table.(*plan.TableAlias); aliased {
			return alias.WithChildren(ctx, read)
		}
	}
	return read, nil
}

// searchFor reads the rows of a stored table in which the first columns of an index may equal the keys.
func searchFor(ctx *sql.Context, table sql.Node, index sql.Index, keys []sql.Expression) (sql.Node, error) {
	lookup := plan.NewLookupBuilder(ctx, index, keys, make([]bool, len(keys)))
	search, err := plan.NewIndexedAccessForTableNode(ctx, storedTableOf(table), lookup)
	if err != nil {
		return nil, err
	}
	return underAliasOf(ctx, table, search)
}

func hasParameter(ctx *sql.Context, e sql.Expression) bool {
	return plantree.HasPart(ctx, e, plantree.IsOfType[*plantree.Parameter])
}

// varies reports whether an expression may have another value for the same row in another run of its plan.
func varies(ctx *sql.Context, e sql.Expression) bool {
	return hasParameter(ctx, e) || plantree.HasPart(ctx, e, plantree.IsVolatileExpression)
}

// isSteady reports whether a node has the same rows in every run of its plan.
func isSteady(ctx *sql.Context, node sql.Node) bool {
	return !plantree.DependsOnRun(ctx, node) && !plantree.IsVolatile(ctx, node)
}

// equality says that an expression of a table's columns has a value which does not depend on them.
type equality struct {
	own, value sql.Expression
	// nullSafe is set if NULL equals NULL.
	nullSafe bool
}

func (e equality) isOf(value sql.Expression) bool { return reflect.DeepEqual(e.value, value) }

func equalitiesOn(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (found []equality) {
	columns := plantree.ColumnsGivenBy(table)
	for _, condition := range conditions {
		nullSafe := plantree.IsOfType[*expression.NullSafeEquals](condition)
		if !nullSafe && !plantree.IsOfType[*expression.Equals](condition) ||
			plantree.HasPart(ctx, condition, plantree.IsVolatileExpression) {
			continue
		}
		sides := condition.Children()
		typing.EachPair(
			sides[0],
			sides[1],
			func(a, b sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
				for _, e := range []equality{{a, b, nullSafe}, {b, a, nullSafe}} {
					if !plantree.ColumnsUsedBy(ctx, e.own).Empty() && isOwn(ctx, e.own, columns) &&
						!types.IsTuple(e.own.Type(ctx)) &&
						!plantree.ColumnsUsedBy(ctx, e.value).Intersects(columns) {
						found = append(found, e)
					}
				}
				return a, b, transform.SameTree
			},
		)
	}
	return found
}

// fitsIndex reports whether the comparison is the one by which an index of the column is ordered.
func (e equality) fitsIndex(ctx *sql.Context) bool {
	column, value := e.own.Type(ctx), e.value.Type(ctx)
	if types.IsTextOnly(column) && types.IsTextOnly(value) {
		return scalar.TextCollation(value) == scalar.TextCollation(column)
	}
	if types.IsInteger(column) && types.IsFloat(value) { // where no two integers are the same DOUBLE
		return column.Type() != sqltypes.Int64 && column.Type() != sqltypes.Uint64
	}
	exact := func(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) }
	return column.Equals(value) || exact(column) && exact(value) || types.IsFloat(column) && types.IsNumber(value) ||
		types.IsTime(column) && types.IsTime(value) || types.IsBinaryType(column) && types.IsBinaryType(value)
}

func storedTableOf(node sql.Node) *plan.ResolvedTable {
	if alias, ok := node.(*plan.TableAlias); ok {
		node = alias.Child
	}
	table, _ := node.(*plan.ResolvedTable)
	return table
}

func isWholeKey(index sql.Index, keys []sql.Expression) bool {
	return index.IsUnique() && len(keys) == len(index.Expressions())
}

// bestIndex returns the index of which the equalities fix the most, and the values of its first columns.
func bestIndex(ctx *sql.Context, node sql.Node, equalities []equality) (best sql.Index, bestKeys []sql.Expression) {
	table := storedTableOf(node)
	if table == nil {
		return nil, nil
	}
	bestRank := 0
	for _, index := range searchableIndexes(ctx, table) {
		keys, rank := keysFor(ctx, table, index, equalities), 0
		for _, key := range keys {
			if rank++; !plantree.IsOfType[*expression.Literal](key) { // a constant is more often a flag
				rank += 16
			}
		}
		if isWholeKey(index, keys) {
			return index, keys
		}
		if rank > bestRank {
			best, bestKeys, bestRank = index, keys, rank
		}
	}
	return best, bestKeys
}

// searchableIndexes are those that find values.
func searchableIndexes(ctx *sql.Context, table *plan.ResolvedTable) []sql.Index {
	return usableIndexes(ctx, table, func(index sql.Index) bool {
		return !index.IsSpatial() && !index.IsFullText() && !index.IsVector()
	})
}

func usableIndexes(ctx *sql.Context, table *plan.ResolvedTable, suits func(sql.Index) bool) []sql.Index {
	indexed, ok := table.UnderlyingTable().(sql.IndexAddressable)
	if !ok {
		return nil
	}
	indexes, _ := indexed.GetIndexes(ctx) // without them, the table is scanned
	return slices.DeleteFunc(slices.Clone(indexes), func(index sql.Index) bool {
		ours, ok := index.(interface{ IsSearchable() bool })
		return ok && !ours.IsSearchable() || !suits(index)
	})
}

func columnNames(table *plan.ResolvedTable, index sql.Index) (names []string) {
	for _, column := range index.Expressions() {
		names = append(names, column[min(len(table.Name())+1, len(column)):])
	}
	return names
}

func keysFor(
	ctx *sql.Context, table *plan.ResolvedTable, index sql.Index, equalities []equality,
) (keys []sql.Expression) {
	for _, name := range columnNames(table, index) {
		i := slices.IndexFunc(equalities, func(e equality) bool {
			return !e.nullSafe && isColumn(ctx, table, name, e.own) && e.fitsIndex(ctx)
		})
		if i < 0 {
			break
		}
		keys = append(keys, equalities[i].value)
	}
	return keys
}

// isColumn reports whether an expression of a table's columns is the named one, which may stand for the expression of
// an index.
func isColumn(ctx *sql.Context, table *plan.ResolvedTable, name string, e sql.Expression) bool {
	if field, ok := e.(*expression.GetField); ok {
		return reflog.SameName(name, field.Name())
	}
	virtual, ok := table.Table.(*plan.VirtualColumnTable)
	position := table.Schema(ctx).IndexOfColName(name)
	if !ok || position < 0 || !table.Schema(ctx)[position].HiddenSystem {
		return false
	}
	bare := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
		if field, ok := e.(*expression.GetField); ok {
			return expression.NewGetField(0, field.Type(ctx), strings.ToLower(field.Name()), true), nil
		}
		return nil, nil
	})
	indexed := virtual.Projections[position]
	if generated, ok := indexed.(*sql.ColumnDefaultValue); ok {
		if generated == nil { // the tables of an UPDATE are given none
			return false
		}
		indexed = generated.Expr
	}
	both, _, err := bare.InEach(ctx, []sql.Expression{indexed, e})
	return err == nil && both[0].String() == both[1].String() && indexed.Type(ctx).Equals(e.Type(ctx))
}
