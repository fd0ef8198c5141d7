package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

func init() {
	register(Correction{Name: "joinkeys", Node: exactJoin})
}

// exactJoin mends the two kinds of join that lose rows.
func exactJoin(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	join, ok := node.(*plan.JoinNode)
	if !ok {
		return node, transform.SameTree, nil
	}
	if lookup, ok := join.Right().(*plan.HashLookup); ok {
		return hashEqualsAlike(ctx, join, lookup)
	}
	if !join.Op.IsMerge() {
		return join, transform.SameTree, nil
	}
	filters := expression.SplitConjunction(ctx, join.Filter)
	key, ok := filters[0].(*expression.Equals)
	if !ok {
		return join, transform.SameTree, nil
	}
	left, _ := key.Left().(expression.Tuple)
	right, _ := key.Right().(expression.Tuple)
	if len(left) < 2 || len(left) != len(right) {
		return join, transform.SameTree, nil
	}
	merge := &mergeKey{Equals: key}
	for i := range left {
		merge.parts = append(merge.parts, expression.NewEquals(left[i], right[i]))
	}
	filters[0] = merge
	mended := *join
	mended.Filter = expression.JoinAnd(filters...)
	return &mended, transform.NewTree, nil
}

// mergeKey orders the two sides of a merge join on several columns as their indexes do. The engine's comparison gives
// up at a NULL, and the join then moves on the wrong side.
type mergeKey struct {
	*expression.Equals
	parts []*expression.Equals
}

func (k *mergeKey) Compare(ctx *sql.Context, row sql.Row) (int, error) {
	for _, part := range k.parts {
		order, err := part.Compare(ctx, row)
		if expression.ErrNilOperand.Is(err) {
			return k.skipNull(ctx, part, row)
		} else if order != 0 || err != nil {
			return order, err
		}
	}
	return 0, nil
}

// skipNull puts NULL first. Two NULLs do not match, so it does not matter which side moves on.
func (k *mergeKey) skipNull(ctx *sql.Context, part *expression.Equals, row sql.Row) (int, error) {
	left, err := part.Left().Eval(ctx, row)
	if left == nil {
		return -1, err
	}
	return 1, err
}

// hashEqualsAlike makes a hash join put equal texts, and equal numbers of different types, in one bucket.
// The engine heeds the collation only if the key is
// one column with the very same type on both sides.
func hashEqualsAlike(
	ctx *sql.Context, join *plan.JoinNode, lookup *plan.HashLookup,
) (sql.Node, transform.TreeIdentity, error) {
	left, right, same := byWeights(ctx, lookup.LeftProbeKey, lookup.RightEntryKey)
	left, right, sameNumbers := hashingAlike(ctx, left, right)
	if same = same && sameNumbers; same == transform.SameTree {
		return join, same, nil
	}
	mended, err := join.WithChildren(ctx, join.Left(),
		plan.NewHashLookup(ctx, lookup.Child, right, left, lookup.JoinType))
	return mended, same, err
}
