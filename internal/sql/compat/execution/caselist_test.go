package execution

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
)

func TestTheCloneOfALongCaseLooksItsBranchUpToo(t *testing.T) {
	ctx := sql.NewEmptyContext()
	var branches []expression.CaseBranch
	for i := range int64(2 * shortCase) {
		branches = append(branches, expression.CaseBranch{
			Cond: expression.NewLiteral(i, types.Int64), Value: expression.NewLiteral(10*i, types.Int64),
		})
	}
	listed, err := WithListedCases(ctx, expression.NewCase(expression.NewGetField(0, types.Int64, "id", false), branches, nil))
	require.NoError(t, err)
	clone, err := transform.Clone(ctx, listed)
	require.NoError(t, err)
	require.IsType(t, &listedCase{}, clone)
	require.NotSame(t, listed, clone)
	value, err := clone.Eval(ctx, sql.Row{int64(7)})
	require.NoError(t, err)
	require.Equal(t, int64(70), value)
}
