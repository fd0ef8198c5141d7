package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// A tree of inner and left joins runs as a chain, which adds one table at a time. Any order is right in which the
// optional side of a left join comes after all that its ON reads. That ON stays with its table. Every other condition
// is tested as soon as its columns are there, and after the left join that brings the last of them.

// joinTree is what the inner and left joins under one node consist of.
type joinTree struct {
	members []*joinMember
	// conditions hold for every row of the result.
	conditions []joinCondition
	equal      equalColumns
}

// joinMember is a table, or the whole optional side of a left join.
type joinMember struct {
	node     sql.Node
	columns  sql.ColSet
	optional bool
	// needs has the columns that must be there before the member.
	needs sql.ColSet
	// own has the conditions that need no other member and no parameter, and on the rest of an optional member's ON.
	own, on []sql.Expression
	size    tableSize
}

type joinCondition struct {
	sql.Expression
	needs sql.ColSet
}

func isPlanned(join *plan.JoinNode) bool {
	return join.Op.IsPhysical() || plantree.IsOfType[*pairing](join.Filter)
}

func isInnerJoin(join *plan.JoinNode) bool {
	return (join.Op == plan.JoinTypeInner || join.Op == plan.JoinTypeCross) && !isLateral(join) && !isPlanned(join)
}

func isLeftJoin(join *plan.JoinNode) bool {
	return join.Op == plan.JoinTypeLeftOuter && !isLateral(join) && !isPlanned(join)
}

// joins plans those rows of a tree of joins that meet the conditions.
func (p planner) joins(ctx *sql.Context, join *plan.JoinNode, conditions []sql.Expression) (sql.Node, error) {
	if err := checkNames(tablesOf(join)); err != nil {
		return nil, err
	}
	var tree joinTree
	conditions = tree.gather(ctx, join, slices.Clone(conditions))
	tree.distribute(ctx, p, conditions)
	steps, err := tree.cheapestChain(ctx)
	if err != nil {
		return nil, err
	}
	joined, err := p.where(ctx, steps[0].member.node, slices.Concat(steps[0].member.own, steps[0].on))
	for _, step := range steps[1:] {
		if err != nil {
			return nil, err
		}
		joined, err = p.add(ctx, joined, step)
	}
	if p.keepsColumns && err == nil {
		joined = plan.NewProject(ctx, writtenColumns(ctx, join), joined)
	}
	return joined, err
}

// tablesOf lists the tables of a FROM.
func tablesOf(node sql.Node) (tables []plan.TableIdNode) {
	if table, ok := node.(plan.TableIdNode); ok {
		return []plan.TableIdNode{table}
	}
	for _, child := range node.Children() {
		tables = append(tables, tablesOf(child)...)
	}
	return tables
}

// checkNames allows two tables of one name only if they are stored in different databases.
func checkNames(tables []plan.TableIdNode) error {
	for i, table := range tables {
		for _, other := range tables[:i] {
			a, _ := table.(sql.TableNode)
			b, _ := other.(sql.TableNode)
			if reflog.SameName(table.Name(), other.Name()) &&
				(a == nil || b == nil || reflog.SameName(a.Database().Name(), b.Database().Name())) {
				return sql.ErrDuplicateAliasOrTable.New(table.Name())
			}
		}
	}
	return nil
}

// gather notes the members under a node, and adds the conditions that hold for all rows to those given.
func (t *joinTree) gather(ctx *sql.Context, node sql.Node, conditions []sql.Expression) []sql.Expression {
	join, joins := node.(*plan.JoinNode)
	if !joins || !isInnerJoin(join) && !isLeftJoin(join) {
		t.members = append(t.members, &joinMember{node: node, columns: plantree.ColumnsGivenBy(node)})
		return conditions
	}
	right, on := plantree.ColumnsGivenBy(join.Right()), plantree.Conjuncts(ctx, join.Filter)
	if isInnerJoin(join) ||
		slices.ContainsFunc(conditions, func(e sql.Expression) bool { return failsOnNull(e, right) }) {
		return t.gather(ctx, join.Right(), t.gather(ctx, join.Left(), append(conditions, on...)))
	}
	conditions = t.gather(ctx, join.Left(), conditions)
	m := &joinMember{node: join.Right(), columns: right, optional: true}
	m.own, m.on = partition(on, func(e sql.Expression) bool { return isOwn(ctx, e, right) })
	both := plantree.ColumnsGivenBy(join)
	for _, condition := range m.on {
		m.needs = m.needs.Union(neededBy(ctx, condition, both).Difference(right))
	}
	t.members = append(t.members, m)
	return conditions
}

// failsOnNull reports whether a condition is sure to drop a row in which all these columns are NULL.
func failsOnNull(condition sql.Expression, columns sql.ColSet) bool {
	var operands []sql.Expression
	switch condition.(type) {
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan,
		*expression.GreaterThanOrEqual, *expression.InTuple:
		operands = condition.Children()
	}
	compared := plainColumns(operands)
	return !compared.Contains(0) && compared.Intersects(columns)
}

func isOwn(ctx *sql.Context, condition sql.Expression, columns sql.ColSet) bool {
	used := plantree.ColumnsUsedBy(ctx, condition)
	return !used.Contains(0) && used.SubsetOf(columns) && !varies(ctx, condition)
}

// neededBy is all of the columns for a condition that must not be moved, or that reads one which is not among them.
func neededBy(ctx *sql.Context, condition sql.Expression, columns sql.ColSet) sql.ColSet {
	used := plantree.ColumnsUsedBy(ctx, condition)
	if used.Contains(0) || !used.SubsetOf(columns) || plantree.HasPart(ctx, condition, plantree.IsVolatileExpression) {
		return columns
	}
	return used
}

// distribute hands each member its own conditions, and keeps the others.
func (t *joinTree) distribute(ctx *sql.Context, p planner, conditions []sql.Expression) {
	var all, required sql.ColSet
	for _, m := range t.members {
		if all = all.Union(m.columns); !m.optional {
			required = required.Union(m.columns)
		}
	}
	written := conditions
	t.followDrawnKeys(ctx, written)
	hasChoice := slices.ContainsFunc(t.members[1:], func(m *joinMember) bool { return !m.optional })
	t.equal = equalColumnsIn(ctx, written, required)
	for _, m := range t.members {
		if !m.optional {
			m.own, conditions = partition(conditions, func(e sql.Expression) bool {
				return isOwn(ctx, e, m.columns) && !plantree.ColumnsUsedBy(ctx, e).Empty()
			})
			m.own = append(m.own, t.equal.constantsFor(ctx, m, written)...)
		}
		if m.size = sizeOf(ctx, m.node, m.own); hasChoice {
			m.size = p.measure(ctx, m.node, m.own, m.size)
		}
	}
	for _, condition := range conditions {
		t.conditions = append(t.conditions, joinCondition{condition, neededBy(ctx, condition, all)})
	}
}

// joinStep adds a member to the rows so far.
type joinStep struct {
	member *joinMember
	// on decides which rows are paired, together with the member's own conditions. After is tested on the result.
	on, after []sql.Expression
	// onlyImplied is set if nothing that is written ties the member to the rows so far.
	onlyImplied bool
	// index is nil unless the member may be searched for the keys of each row. Unless it serves all the equalities, that
	// is only an early search.
	servesAll bool
	index     sql.Index
	keys      []sql.Expression
}

// stepTo returns the step by which a member follows the columns so far, which are none for the first.
func (t *joinTree) stepTo(m *joinMember, before sql.ColSet, first bool) joinStep {
	step, after := joinStep{member: m}, before.Union(m.columns)
	for _, condition := range t.conditions {
		if condition.needs.SubsetOf(after) && (first || !condition.needs.SubsetOf(before)) {
			step.on = append(step.on, condition.Expression)
		}
	}
	if m.optional {
		step.on, step.after = m.on, step.on
	} else if implied := t.equal.ties(m.columns, before, step.on); implied != nil {
		step.onlyImplied, step.on = step.on == nil, append(step.on, implied...)
	}
	return step
}

func (p planner) add(ctx *sql.Context, left sql.Node, step joinStep) (_ sql.Node, err error) {
	left, step = drawKeys(ctx, left, step)
	m, kind := step.member, plan.JoinTypeInner
	if m.optional {
		kind = plan.JoinTypeLeftOuter
	}
	var right sql.Node
	var condition sql.Expression
	if step.servesAll {
		kind, condition = kind.AsLookup(), typing.AllOf(slices.Concat(step.on, m.own)...)
		right, err = searchFor(ctx, m.node, step.index, step.keys)
	} else if right, err = p.where(ctx, m.node, m.own); err == nil {
		var pairs *pairing
		pairs, err = pairingFor(ctx, step, right)
		if condition, right = pairs, (&pairedRows{right}); len(pairs.ways) > 0 {
			kind = kind.AsHash()
		}
	}
	if err != nil {
		return nil, err
	}
	return plantree.FilteredBy(ctx, plan.NewJoin(ctx, left, right, kind, condition), step.after), nil
}

func writtenColumns(ctx *sql.Context, join sql.Node) (fields []sql.Expression) {
	schema := join.Schema(ctx) // which alone says which columns may be NULL
	for _, table := range tablesOf(join) {
		own := schema[len(fields):][:len(table.Schema(ctx))]
		fields = append(fields, expression.SchemaToGetFields(own, table.Columns())...)
	}
	return fields
}

// innerJoinParts lists the tables of a tree of inner joins, and all its conditions.
func innerJoinParts(ctx *sql.Context, node sql.Node) (tables []sql.Node, conditions []sql.Expression) {
	switch n := node.(type) {
	case *plan.Filter:
		tables, conditions = innerJoinParts(ctx, n.Child)
		return tables, append(conditions, plantree.Conjuncts(ctx, n.Expression)...)
	case *plan.JoinNode:
		if isInnerJoin(n) {
			tables, conditions = innerJoinParts(ctx, n.Left())
			rightTables, rightConditions := innerJoinParts(ctx, n.Right())
			return append(
					tables,
					rightTables...), slices.Concat(
					conditions,
					rightConditions,
					plantree.Conjuncts(ctx, n.Filter),
				)
		}
	}
	return []sql.Node{node}, nil
}
