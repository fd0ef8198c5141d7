package systable

import (
	"iter"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// mostTopRows bounds a LIMIT that a table is told of.
const mostTopRows = 10_000

// top says that only the rows with the highest values of an expression are wanted, and their ties.
type top struct {
	by    sql.Expression
	count int
}

// tellTop tells the table under an ORDER BY ... DESC LIMIT, if all its rows reach the sort.
func tellTop(ctx *sql.Context, limit *plan.Limit) (sql.Node, transform.TreeIdentity, error) {
	wanted := top{count: rowsIn(ctx, limit.Limit)}
	for node := limit.Child; !limit.CalcFoundRows && wanted.count <= mostTopRows; node = node.Children()[0] {
		switch node := node.(type) {
		case *plan.Project, *plan.TableAlias:
			continue
		case *plan.Offset:
			if wanted.count += rowsIn(ctx, node.Offset); wanted.by == nil {
				continue
			}
		case *plan.Sort:
			if first := node.SortConditions[0]; wanted.by == nil && first.Order == sql.Descending {
				wanted.by = first.Expr
				continue
			}
		case *plan.ResolvedTable:
			if wanted.by != nil {
				return Conditions{top: wanted}.tellChildren(ctx, limit)
			}
		}
		break
	}
	return limit, transform.SameTree, nil
}

// rowsIn is over mostTopRows for a number that is not known.
func rowsIn(ctx *sql.Context, e sql.Expression) int {
	if literal := constant(ctx, e); literal != nil {
		value, _, _ := types.Uint64.Convert(ctx, literal.Value())
		if count, isNumber := value.(uint64); isNumber && count <= mostTopRows {
			return int(count)
		}
	}
	return mostTopRows + 1
}

// logFor is commit.LogExcept for the rows of dolt_log, without some that the query does not want.
func logFor(
	ctx *sql.Context, tx *vcs.Tx, where Conditions, heads, excluded []*commit.Commit,
) iter.Seq2[*commit.Commit, error] {
	if hashes := where.texts(ctx, "commit_hash"); hashes != nil && len(heads) == 1 && len(excluded) == 0 {
		return commit.InLogOrder(past{tx: tx, head: vcs.Revision{Commit: heads[0]}}.commits(ctx, hashes))
	}
	if where.isColumn(where.top.by, []string{"date"}) {
		return commit.Newest(ctx, tx.History(), heads, excluded, where.top.count, overlapOnSessionClock(ctx))
	}
	return commit.LogExcept(ctx, tx.History(), heads, excluded)
}
