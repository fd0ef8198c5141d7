package compat_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
)

// Each table gains, in a seeded order, a column of every name that the views use for something else.
func TestAViewMeansWhatItMeantWhenItWasMade(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, "CREATE TABLE routes (route INT PRIMARY KEY, name VARCHAR(9), date DATE)",
		"CREATE TABLE stops (route INT, seq INT, doc JSON)", "CREATE TABLE fares (price INT)",
		"INSERT INTO routes VALUES (7, 'Coast', '2024-01-31'), (8, 'Hill', '2024-02-01'), (9, 'Moor', NULL)",
		`INSERT INTO stops VALUES (7, 1, '[4]'), (7, 2, '[5]'), (8, 3, '[6]')`, "INSERT INTO fares VALUES (2)")
	queries := []string{
		"SELECT routes.name FROM routes NATURAL JOIN stops ORDER BY seq",
		"SELECT * FROM routes r NATURAL LEFT JOIN stops s NATURAL JOIN fares ORDER BY route, seq",
		"SELECT name, seq FROM (SELECT * FROM stops) AS s NATURAL RIGHT JOIN (routes NATURAL JOIN fares) ORDER BY 1, 2",
		"SELECT name FROM routes r WHERE EXISTS (SELECT * FROM stops s WHERE s.route = r.route AND name <> '') ORDER BY name",
		"SELECT route, name`n`, UPPER(name), /* name */ CAST(date AS date), 'name' FROM routes JOIN stops USING (route) ORDER BY seq",
		"SELECT name, SUM(seq) FROM routes r JOIN stops s ON s.route = r.route AND seq > 0 GROUP BY name " +
			"HAVING SUM(seq) > 1 AND name > '' ORDER BY name",
		"SELECT COUNT(*) FROM routes, fares GROUP BY name HAVING name > 'Hill'",
		"SELECT seq % 2 AS k, COUNT(*) FROM stops GROUP BY k HAVING k < 5 ORDER BY k",
		"SELECT route, -seq AS k FROM stops ORDER BY k + 0 LIMIT 2",
		"SELECT (SELECT MAX(seq * price) FROM stops), (SELECT seq FROM stops ORDER BY ABS(seq - price) LIMIT 1) FROM fares",
		"WITH w AS (SELECT name, price FROM routes, fares) SELECT name, seq FROM w JOIN stops ON seq = price ORDER BY name",
		"SELECT doc->>'$[0]', RANK() OVER (PARTITION BY name ORDER BY seq) FROM routes JOIN stops USING (route) ORDER BY 1",
		"SELECT k FROM fares, LATERAL (SELECT seq AS k FROM stops WHERE seq = price) AS l",
		"SELECT route, seq price FROM stops ORDER BY -price, seq LIMIT 1",
		"SELECT route, seq * 2 'k', 0 FROM stops ORDER BY -k, seq LIMIT 1",
		"SELECT route, name, seq FROM routes NATURAL JOIN stops NATURAL JOIN (SELECT 'Coast' AS name, 7 AS route) AS c ORDER BY seq",
		"SELECT seq, COUNT(*) FROM (fares, stops) LEFT JOIN stops s USING (seq) GROUP BY seq HAVING seq > 1 ORDER BY seq",
		"SELECT GROUP_CONCAT(name ORDER BY date) FROM db.routes, fares UNION ALL SELECT price FROM fares, stops WHERE seq = 1",
	}
	var want []string
	for i, query := range queries {
		c.Must(t, fmt.Sprintf("CREATE VIEW v%d AS %s", i, query))
		want = append(want, c.Ask(query))
		require.NotContains(t, want[i], "error", query)
	}
	assert.Equal(t, "route; n; UPPER(name)", c.Ask("SELECT column_name FROM information_schema.columns "+
		"WHERE table_name = 'v4' ORDER BY ordinal_position LIMIT 3"))
	additions := strings.Fields("routes.seq routes.doc routes.price routes.k stops.name stops.date stops.price stops.k " +
		"fares.name fares.seq fares.date fares.k")
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(len(additions)) {
		table, column, _ := strings.Cut(additions[n], ".")
		c.Must(t, "ALTER TABLE "+table+" ADD "+column+" INT")
		for i, query := range queries {
			require.Equal(t, want[i], c.Ask(fmt.Sprint("SELECT * FROM v", i)), "%s, after %s", query, additions[n])
		}
	}
}

func TestAViewOfAGeneratedSubqueryHasItsRows(t *testing.T) {
	server, compared := compattest.Ours(t), 0
	for seed := range uint64(12) {
		setup, cases := generateNested(seed)
		c := server.Fresh(t)
		c.Must(t, setup...)
		for _, query := range cases {
			if query.result != "" {
				continue
			}
			want, refusal := query.answer(t, c, false), c.Ask("CREATE OR REPLACE VIEW pinned AS "+query.statement)
			if !strings.HasPrefix(want, "error") && !strings.HasPrefix(refusal, "error 1060") { // two results of one name
				require.Empty(t, refusal, query.statement)
				require.Equal(t, want, nestedCase{statement: "SELECT * FROM pinned"}.answer(t, c, false), query.statement)
				compared++
			}
		}
		c.Close()
	}
	require.Greater(t, compared, 100)
}

// showingSession is in the middle of a SHOW CREATE VIEW v.
type showingSession struct {
	*sql.BaseSession
	hook.Session
}

func (showingSession) Statement() sqlparser.Statement {
	return &sqlparser.Show{Type: sqlparser.CreateViewStr, Table: sqlparser.TableName{Name: sqlparser.NewTableIdent("v")}}
}

func TestAnOldViewThatReadsALongResultByItsTextCanBeDumped(t *testing.T) {
	ctx := sql.NewContext(t.Context(), sql.WithSession(showingSession{BaseSession: sql.NewBaseSession()}))
	ctx.SetCurrentDatabase("db")
	result := "db.t.n" + strings.Repeat("+1", 40)
	shown, err := show.PortableView(ctx, sql.ViewDefinition{
		Name: "v", CreateViewStatement: "CREATE VIEW v AS SELECT `d`.`" + result + "` FROM (SELECT " + result + " FROM db.t) d",
	})
	require.NoError(t, err)
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)", shown.CreateViewStatement)
	assert.Equal(t, "41", c.Ask("SELECT * FROM v"))
}
