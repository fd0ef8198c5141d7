package compat

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// A plan with parameters runs many times. The optimizer cannot search an index for a parameter, and its joins keep
// rows from one run to the next. So the parts of a plan that depend on a parameter are planned here, just before it
// plans the rest: joins become loops that begin at a table which a parameter narrows, and filters become searches.
func init() {
	register(Correction{
		Name:  "subquerysearch",
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"optimizeJoins": withSearches},
	})
}

func withSearches(optimize analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		_, updates := root.(*plan.Update) // which needs the engine's own joins
		if updates && !isParameterized(ctx, root) && hasUnsafeJoins(ctx, root) {
			return asWrittenJoins(ctx, root)
		}
		isOurs := func(node sql.Node) bool {
			return isParameterized(ctx, node) || !updates && hasUnsafeJoins(ctx, node)
		}
		if !flags.SubqueryIsSet() && !flags.JoinIsSet() || !isOurs(root) {
			return optimize(ctx, a, root, scope, selector, flags)
		}
		var planPart func(*sql.Context, sql.Node) (sql.Node, error)
		planPart = func(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
			if sql.IsOpaque(node) { // which the optimizer comes to by itself
				return node, nil
			}
			if !isOurs(node) {
				node, _, err = optimize(ctx, a, node, scope, selector, flags)
				return node, err
			}
			switch n := node.(type) {
			case *plan.JoinNode:
				node, err = asLoops(ctx, n)
			case *plan.Filter:
				node, err = asSearch(ctx, n)
			}
			if err != nil {
				return nil, err
			}
			return mapChildren(ctx, node, planPart)
		}
		planned, err := planPart(ctx, root)
		return planned, transform.NewTree, err
	}
}

func isParameterized(ctx *sql.Context, node sql.Node) bool {
	return hasExpression(ctx, node, isOfType[*parameter]) || hasNode(node, func(n sql.Node) bool {
		_, loops := n.(*loopJoin)
		return loops
	})
}

func isInnerJoin(join *plan.JoinNode) bool {
	return (join.Op == plan.JoinTypeInner || join.Op == plan.JoinTypeCross) && !isLateral(join)
}

// innerJoinParts lists the tables of a tree of inner joins, and all its conditions.
func innerJoinParts(ctx *sql.Context, node sql.Node) (tables []sql.Node, conditions []sql.Expression) {
	switch n := node.(type) {
	case *plan.Filter:
		tables, conditions = innerJoinParts(ctx, n.Child)
		return tables, append(conditions, conjuncts(ctx, n.Expression)...)
	case *plan.JoinNode:
		if isInnerJoin(n) {
			tables, conditions = innerJoinParts(ctx, n.Left())
			rightTables, rightConditions := innerJoinParts(ctx, n.Right())
			return append(tables, rightTables...), slices.Concat(conditions, rightConditions, conjuncts(ctx, n.Filter))
		}
	}
	return []sql.Node{node}, nil
}

func asLoops(ctx *sql.Context, join *plan.JoinNode) (joined sql.Node, err error) {
	if join.Op.IsFullOuter() {
		return nil, Unsupported("a FULL JOIN cannot refer to an outer query, or include a lateral table")
	}
	if !isInnerJoin(join) {
		return newLoopJoin(ctx, join.Op, join.Left(), filteredBy(ctx, join.Right(), conjuncts(ctx, join.Filter)))
	}
	tables, conditions := innerJoinParts(ctx, join)
	for len(tables) > 0 {
		// A condition goes to the first table after which it needs no other.
		conditionsAt := func(i int) (ready, later []sql.Expression) {
			var missing sql.ColSet
			for _, other := range slices.Delete(slices.Clone(tables), i, i+1) {
				missing = missing.Union(columnsGivenBy(other))
			}
			return partition(conditions, func(e sql.Expression) bool {
				return !columnsUsedBy(ctx, e).Intersects(missing)
			})
		}
		best, bestRank := 0, -1
		for i, table := range tables {
			ready, _ := conditionsAt(i)
			if rank := narrowness(ctx, table, ready); rank > bestRank {
				best, bestRank = i, rank
			}
		}
		ready, later := conditionsAt(best)
		next := filteredBy(ctx, tables[best], ready)
		tables, conditions = slices.Delete(tables, best, best+1), later
		if joined == nil {
			joined = next
		} else if joined, err = newLoopJoin(ctx, plan.JoinTypeInner, joined, next); err != nil {
			return nil, err
		}
	}
	return joined, nil
}

func partition(conditions []sql.Expression, is func(sql.Expression) bool) (those, others []sql.Expression) {
	for _, condition := range conditions {
		if is(condition) {
			those = append(those, condition)
		} else {
			others = append(others, condition)
		}
	}
	return those, others
}

// narrowness ranks a table by how few of its rows the conditions are likely to leave.
func narrowness(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (rank int) {
	equalities := equalitiesOn(ctx, table, conditions)
	if slices.ContainsFunc(equalities, func(e equality) bool { return !isOfType[*expression.Literal](e.value) }) {
		rank += 2
	}
	if index, keys := bestIndex(ctx, table, equalities); index != nil && isWholeKey(index, keys) {
		rank += 3
	} else if index != nil {
		rank++
	}
	return rank
}

// equality says that an expression of a table's columns has a value which does not depend on them.
type equality struct{ own, value sql.Expression }

func equalitiesOn(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (found []equality) {
	columns := columnsGivenBy(table)
	for _, condition := range conditions {
		equals, ok := condition.(*expression.Equals)
		if !ok || hasPart(ctx, equals, isVolatileExpression) {
			continue
		}
		for _, e := range []equality{{equals.Left(), equals.Right()}, {equals.Right(), equals.Left()}} {
			own := columnsUsedBy(ctx, e.own)
			if !own.Empty() && own.SubsetOf(columns) && !hasPart(ctx, e.own, isOfType[*parameter]) &&
				!columnsUsedBy(ctx, e.value).Intersects(columns) {
				found = append(found, e)
			}
		}
	}
	return found
}

// fitsIndex reports whether the comparison is the one by which an index of the column is ordered.
func (e equality) fitsIndex(ctx *sql.Context) bool {
	column, value := e.own.Type(ctx), e.value.Type(ctx)
	if types.IsTextOnly(column) && types.IsTextOnly(value) {
		collation, _ := resolve(ctx, e.own, e.value)
		return collation == textCollation(column)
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
	indexed, ok := table.UnderlyingTable().(sql.IndexAddressable)
	if !ok {
		return nil, nil
	}
	indexes, _ := indexed.GetIndexes(ctx) // without them, the table is scanned
	bestRank := 0
	for _, index := range indexes {
		if index.IsSpatial() || index.IsFullText() || index.IsVector() {
			continue
		}
		keys, rank := keysFor(ctx, table, index, equalities), 0
		for _, key := range keys {
			if rank++; !isOfType[*expression.Literal](key) { // a constant is more often a flag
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

func keysFor(ctx *sql.Context, table sql.Nameable, index sql.Index, equalities []equality) (keys []sql.Expression) {
	for _, column := range index.Expressions() {
		i := slices.IndexFunc(equalities, func(e equality) bool {
			field, ok := e.own.(*expression.GetField)
			return ok && strings.EqualFold(column, table.Name()+"."+field.Name()) && e.fitsIndex(ctx)
		})
		if i < 0 {
			break
		}
		keys = append(keys, equalities[i].value)
	}
	return keys
}

// asSearch gives a filter with parameters fewer rows to test. It still tests each of them.
func asSearch(ctx *sql.Context, filter *plan.Filter) (sql.Node, error) {
	source, conditions := filter.Child, conjuncts(ctx, filter.Expression)
	if inner, ok := source.(*plan.Filter); ok {
		return asSearch(ctx, filteredBy(ctx, inner, conditions).(*plan.Filter))
	}
	if !isParameterized(ctx, filter) || isParameterized(ctx, source) || isVolatile(ctx, source) ||
		hasNode(source, isWorkingTable) {
		return filter, nil
	}
	hasParameter := func(e sql.Expression) bool { return hasPart(ctx, e, isOfType[*parameter]) }
	equalities := slices.DeleteFunc(equalitiesOn(ctx, source, conditions), func(e equality) bool {
		return !columnsUsedBy(ctx, e.value).Empty() || hasPart(ctx, e.value, isOfType[subqueryRunner])
	})
	if index, keys := bestIndex(ctx, source, equalities); slices.ContainsFunc(keys, hasParameter) {
		lookup := plan.NewLookupBuilder(ctx, index, keys, make([]bool, len(keys)))
		search, err := plan.NewIndexedAccessForTableNode(ctx, storedTableOf(source), lookup)
		if err != nil {
			return nil, err
		}
		if _, aliased := source.(*plan.TableAlias); !aliased {
			return plan.NewFilter(ctx, filter.Expression, search), nil
		}
		aliased, err := source.WithChildren(ctx, search)
		return plan.NewFilter(ctx, filter.Expression, aliased), err
	}
	varying, fixed := partition(conditions, func(e sql.Expression) bool {
		return hasParameter(e) || hasPart(ctx, e, isVolatileExpression)
	})
	kept := &keptTable{source: filteredBy(ctx, source, fixed), state: &keptTableState{}}
	for _, e := range equalities {
		if own, value, ok := equalityKeys(ctx, e.own, e.value); ok && hasParameter(e.value) {
			kept.keys, kept.values = append(kept.keys, own), append(kept.values, value)
		}
	}
	if len(kept.keys) == 0 && storedTableOf(source) != nil { // which may yet be read in the order of an index
		return plan.NewFilter(ctx, expression.JoinAnd(varying...), kept.source), nil
	}
	return plan.NewFilter(ctx, expression.JoinAnd(varying...), kept), nil
}

// isWorkingTable picks the table of a recursion, which has other rows in each round.
func isWorkingTable(node sql.Node) bool {
	_, working := node.(*plan.RecursiveTable)
	return working
}

// maxKeptRows bounds a keptTable. A larger source is read anew in each run.
const maxKeptRows = 1 << 20

// keptTable stands in for a missing index. From its second run on it has the rows of its source in memory, and gives
// only those whose keys have the values.
type keptTable struct {
	source       sql.Node
	keys, values []sql.Expression
	state        *keptTableState
}

type keptTableState struct {
	runs int
	// set is nil unless all rows are kept. It has the position of each key in groups.
	set    *rowSet
	groups [][]sql.Row
}

func (t *keptTable) Resolved() bool                     { return t.source.Resolved() }
func (t *keptTable) IsReadOnly() bool                   { return true }
func (t *keptTable) Children() []sql.Node               { return []sql.Node{t.source} }
func (t *keptTable) Schema(ctx *sql.Context) sql.Schema { return t.source.Schema(ctx) }
func (t *keptTable) Expressions() []sql.Expression      { return slices.Concat(t.keys, t.values) }

// GathersRows tells the limit on memory that this node uses some.
func (t *keptTable) GathersRows() {}

func (t *keptTable) String() string {
	printer := sql.NewTreePrinter()
	_ = printer.WriteNode("Kept(by %s)", t.keys)
	_ = printer.WriteChildren(t.source.String())
	return printer.String()
}

func (t *keptTable) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &keptTable{children[0], t.keys, t.values, t.state}, nil
}

func (t *keptTable) WithExpressions(_ *sql.Context, exprs ...sql.Expression) (sql.Node, error) {
	return &keptTable{t.source, exprs[:len(t.keys)], exprs[len(t.keys):], t.state}, nil
}

// BuildRowIter implements sql.ExecBuilderNode.
func (t *keptTable) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, _ sql.Row) (sql.RowIter, error) {
	if t.state.runs++; t.state.runs == 2 {
		if err := t.keep(ctx, executor); err != nil {
			return nil, err
		}
	}
	if t.state.set == nil {
		return executor.Build(ctx, t.source, nil)
	}
	key, err := evaluate(ctx, nil, t.values, nil)
	if err != nil || slices.Contains(key, nil) {
		return sql.RowsToRowIter(), err
	}
	position, err := t.state.set.position(ctx, key)
	if position == 0 || err != nil {
		return sql.RowsToRowIter(), err
	}
	return sql.RowsToRowIter(t.state.groups[position-1]...), nil
}

func (t *keptTable) keep(ctx *sql.Context, executor sql.NodeExecBuilder) (err error) {
	rows, err := executor.Build(ctx, t.source, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close(ctx)) }()
	set := newRowSet(keyerOf(ctx, t.keys))
	var groups [][]sql.Row
	for range maxKeptRows {
		row, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			t.state.set, t.state.groups = set, groups
			return nil
		}
		if err != nil {
			return err
		}
		key, err := evaluate(ctx, nil, t.keys, row)
		if err != nil {
			return err
		}
		position, err := set.addNumbered(ctx, key)
		if err != nil {
			return err
		}
		if position > len(groups) {
			groups = append(groups, nil)
		}
		groups[position-1] = append(groups[position-1], row.Copy())
	}
	return nil
}

// asWrittenJoins leaves joins to run as nested loops in their written order, for which each needs a condition.
func asWrittenJoins(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if join, ok := node.(*plan.JoinNode); ok && join.Filter == nil && !join.Op.IsCross() {
			return join.WithFilter(expression.NewLiteral(true, types.Boolean)), transform.NewTree, nil
		}
		return node, transform.SameTree, nil
	})
}
