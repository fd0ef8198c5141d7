package compat_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/memory"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestASpatialSearchKeepsTheAlias(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, g POINT NOT NULL SRID 0, SPATIAL KEY (g))",
		"INSERT INTO t VALUES (1, POINT(1, 1)), (2, POINT(2, 2))",
	}
	const near = " WHERE MBRIntersects(a.g, POINT(2, 2))"
	compattest.Run(t, setup, []compattest.Case{
		{Query: "SELECT id FROM (SELECT * FROM t) a" + near, Want: "2"},
		{Query: "SELECT (SELECT MAX(id) FROM t WHERE id < a.id) FROM t a" + near, Want: "1"},
		{
			Query: "SELECT id, (SELECT a.id FROM t a" + near + " AND a.id > t.id) FROM t ORDER BY id",
			Want:  "1,2; 2,NULL",
		},
		{Query: "SELECT t.id, a.id FROM t LEFT JOIN t a ON a.id > t.id" + near, Want: "1,2"},
		// Here the filter is about the outer table, and says nothing of the inner one's column of the same name.
		{Query: "SELECT (SELECT COUNT(*) FROM t" + near + ") FROM t a ORDER BY id", Want: "0; 2"},
		{Query: "SELECT (SELECT COUNT(*) FROM t b" + near + ") FROM t a ORDER BY id", Want: "0; 2"},
		{
			Query: "SELECT (SELECT COUNT(*) FROM t b JOIN t c ON b.id = c.id" + near + ") FROM t a ORDER BY id",
			Want:  "0; 2",
		},
		{Query: "SELECT id FROM t a WHERE 1 IN (SELECT id FROM t" + near + ")", Want: "2"},
		{Query: "SELECT id FROM t a WHERE EXISTS (SELECT 1 FROM t" + near + " AND t.id < a.id)", Want: "2"},
		{Setup: []string{"DELETE a FROM t a" + near}, Query: "SELECT id FROM t", Want: "1"},
		{Setup: []string{"UPDATE t a SET a.g = POINT(3, 2)" + near}, Query: "SELECT SUM(ST_X(g)) FROM t", Want: "4"},
	}...)
}

// selfSearching is a table that answers any filter from its first index.
type selfSearching struct{ *memory.Table }

func (selfSearching) SkipIndexCosting() bool { return true }

func (s selfSearching) LookupForExpressions(
	ctx *sql.Context, filters ...sql.Expression,
) (sql.IndexLookup, *sql.FuncDepSet, sql.Expression, bool, error) {
	indexes, err := s.GetIndexes(ctx)
	everything := sql.MySQLRangeCollection{{sql.AllRangeColumnExpr(types.Int64)}}
	return sql.IndexLookup{Index: indexes[0], Ranges: everything}, nil, filters[0], true, err
}

func TestTheEngineStillDropsTheAliasOfASearch(t *testing.T) {
	database := memory.NewDatabase("db")
	provider := memory.NewDBProvider(database)
	ctx := sql.NewContext(t.Context(), sql.WithSession(memory.NewSession(sql.NewBaseSession(), provider)))
	schema := sql.NewPrimaryKeySchema(sql.Schema{{Name: "id", Source: "t", Type: types.Int64, PrimaryKey: true}})
	table := memory.NewTable(ctx, database, "t", schema, nil)
	aliased := plan.NewTableAlias("a", plan.NewResolvedTable(selfSearching{table}, database, nil))
	before := plan.NewFilter(ctx, expression.NewLiteral(true, types.Boolean), aliased)
	var after sql.Node
	for _, rule := range analyzer.OnceAfterDefault {
		if rule.Id.String() == "optimizeJoins" {
			var err error
			after, _, err = rule.Apply(ctx, analyzer.NewDefault(provider), before, nil,
				analyzer.DefaultRuleSelector, nil)
			require.NoError(t, err)
		}
	}
	require.IsType(t, &plan.IndexedTableAccess{}, after.Children()[0], "the alias is kept: delete restoreAliases")
}
