package spatial_test

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// searches are the statements that an index of the table roads serves. A layer fills in the words in braces.
var searches = []string{
	"SELECT id FROM roads r WHERE {rel}({shape}, g)",
	"SELECT id FROM roads r WHERE {distance}(g, {shape}) < 1e7 AND id BETWEEN 5 AND 9",
	"SELECT id FROM roads r WHERE {rel}(g, {shape}) OR kind = 1 AND {rel}({shape}, g) OR {distance}(g, {shape}) < {r}",
	"SELECT id FROM roads r WHERE {r} >= {distance}({shape}, g{unit})",
	"SELECT d.id, r.id FROM roads r JOIN d ON {tie}",
	"SELECT d.id, r.id FROM d, roads r WHERE ({tie} OR {tie}) AND r.kind <> d.id",
	"SELECT d.id, r.id FROM d LEFT JOIN roads r ON {tie} AND r.kind > 0",
	"SELECT d.id FROM roads r RIGHT JOIN d ON {tie} WHERE r.id IS NULL",
	"SELECT d.id, r.id, s.id FROM d JOIN roads r ON {tie} AND r.id % 16 = d.id LEFT JOIN roads s ON {rel}(r.g, s.g)",
	"SELECT d.id, COUNT(*) FROM (SELECT * FROM d ORDER BY id LIMIT 3) d JOIN roads r ON {tie} GROUP BY d.id",
	"SELECT id FROM roads r WHERE {rel}(g, (SELECT g FROM d WHERE id = {k}))",
	"SELECT id, (SELECT SUM(r.id) FROM roads r WHERE {tie}) FROM d",
	"SELECT id, (SELECT SUM(r.id) FROM d e JOIN roads r ON {rel}(e.g, r.g) WHERE e.id = d.id + 1) FROM d",
	"SELECT id FROM d WHERE EXISTS (SELECT 1 FROM roads r WHERE {tie} AND kind = 1)",
	"SELECT id FROM roads r WHERE EXISTS (SELECT 1 FROM d WHERE {tie} AND d.id > {k})",
	"SELECT id FROM roads r WHERE kind IN (SELECT d.id FROM d WHERE {tie})",
	"SELECT id FROM roads r ORDER BY {distance}(g, {shape}{unit}), id LIMIT {k}",
	"SELECT id, {distance}({shape}, g) AS far FROM roads WHERE kind = 1 ORDER BY far, id DESC LIMIT {k}, {k}",
	"SELECT * FROM (SELECT {distance}(g, (SELECT g FROM d WHERE id = {k})) FROM roads ORDER BY 1 LIMIT {k}) n",
	"SELECT id, (SELECT r.id FROM roads r WHERE r.id <> d.id ORDER BY {distance}(r.g, d.g), r.id LIMIT 1) FROM d",
	"SELECT d.id, n.id FROM d, LATERAL (SELECT r.id FROM roads r ORDER BY {distance}(d.g, r.g), r.id LIMIT {k}) n",
	"UPDATE roads r JOIN d ON {tie} SET r.kind = 2 WHERE d.id = {k}",
	"UPDATE roads SET kind = (kind + 1) % 3 WHERE {distance}(g, {shape}) < {r} OR {rel}(g, {shape})",
	"DELETE r FROM d JOIN roads r ON {tie} WHERE r.id % 32 = {k}",
	"DELETE FROM roads WHERE {rel}(g, (SELECT g FROM d WHERE id = {k})) AND id % 32 = {k}",
}

// layer draws small shapes around one place, on a grid, so that distances tie.
type layer struct {
	generator
	// system is the SRID. The generator knows only 4326 among the geographic ones.
	system int
	// onSphere layers have only points, and use ST_Distance_Sphere.
	onSphere bool
	// step is about the distance between two lines of the grid.
	step float64
}

var layers = []layer{
	{generator{region: region{0, -20, -20, 1, 1}}, 0, false, 1},
	{generator{region: region{3857, 1e6, 6e6, 250, 250}}, 3857, false, 250},
	{generator{region: region{4326, 7.9, 47.9, 1.0 / 128, 1.0 / 128}}, 4326, false, 700},
	{generator{region: region{4326, 175, -5, 0.25, 0.25}}, 4258, false, 27e3},
	{generator{region: region{4326, 0, 80, 9, 0.25}}, 4326, false, 30e3},
	{generator{region: region{4326, 3, 50, 0.125, 0.125}}, 4807, false, 10e3},
	{generator{region: region{4326, 100, -89.75, 4, 0.25}}, 4326, true, 30e3},
	{generator{region: region{0, -177, 70, 8.875, 0.5}}, 0, true, 90e3},
}

func (l layer) shape() string {
	const patches = 4
	g := l.generator
	g.west += float64(g.IntN(patches*gridSize+1)) * g.width
	g.south += float64(g.IntN(patches*gridSize+1)) * g.height
	text := "POINT" + g.point()
	if !l.onSphere && g.IntN(4) == 0 {
		text = g.text(true)
	}
	return fmt.Sprintf("ST_GeomFromText('%s',%d)", text, l.system)
}

var blank = regexp.MustCompile(`\{\w+\}`)

func (l layer) fill(statement string) string {
	return blank.ReplaceAllStringFunc(statement, func(word string) string {
		switch word {
		case "{shape}":
			return l.shape()
		case "{rel}":
			if l.south >= 80 { // where long edges bend so much that rings cross themselves
				return l.pick("ST_Intersects", "MBRIntersects")
			}
			return l.pick("ST_Intersects", "MBRIntersects", l.pick("ST_Contains", "ST_Equals", "MBRCoveredBy"))
		case "{tie}":
			return l.fill(l.pick("{rel}(d.g, r.g)", "{rel}(r.g, d.g) = 1", "{distance}(r.g, d.g) <= d.reach"))
		case "{r}":
			return fmt.Sprint(float64(l.IntN(8)-1) * l.step * math.Pow(30, float64(l.IntN(8)/7)))
		case "{k}":
			return fmt.Sprint(1 + l.IntN(5))
		case "{distance}":
			if l.onSphere {
				return "ST_Distance_Sphere"
			}
			return "ST_Distance"
		}
		if l.onSphere {
			return l.pick("", ", 3e6")
		} else if l.system != 0 {
			return l.pick("", ", 'foot'", ", 'fathom'")
		}
		return ""
	})
}

// setup makes the table roads without an index, and a few districts.
func (l layer) setup(count int, declared bool) []string {
	column := "GEOMETRY NOT NULL"
	if declared {
		column += fmt.Sprint(" SRID ", l.system)
	}
	roads, districts := make([]string, count), []string{"(0, NULL, 1)", l.fill("(6, {shape}, NULL)")}
	for id := range roads {
		roads[id] = fmt.Sprintf("(%d, %d, %s)", id, id%3, l.shape())
	}
	for id := range 5 {
		districts = append(districts, l.fill(fmt.Sprintf("(%d, {shape}, {r})", id+1)))
	}
	return []string{
		"CREATE TABLE roads (id INT PRIMARY KEY, kind INT, g " + column + ")",
		"CREATE TABLE d (id INT PRIMARY KEY, g GEOMETRY, reach DOUBLE)",
		"INSERT INTO roads VALUES " + strings.Join(roads, ","), "INSERT INTO d VALUES " + strings.Join(districts, ","),
	}
}

const addIndex = "ALTER TABLE roads ADD SPATIAL KEY (g)"

func inAnyOrder(answer string) []string { return slices.Sorted(strings.SplitSeq(answer, "; ")) }

func TestAnIndexChangesNoAnswer(t *testing.T) {
	plainServer, indexedServer := compattest.Ours(t), compattest.Ours(t)
	for seed := range max(uint64(len(layers)), *seeds/20) {
		l := layers[seed%uint64(len(layers))]
		l.Rand, l.jitter = newGenerator(seed).Rand, seed%3 == 2
		plain, indexed, setup := plainServer.Fresh(t), indexedServer.Fresh(t), l.setup(300, seed%5 != 3)
		plain.Must(t, append(setup, "BEGIN")...)
		indexed.Must(t, append(setup, addIndex, "BEGIN")...)
		found := 0
		for _, search := range searches {
			edit := l.fill(l.pick("COMMIT", "BEGIN", "UPDATE roads SET g = {shape} WHERE id IN ({k}{k}, 1{k}{k})"))
			plain.Must(t, edit)
			indexed.Must(t, edit)
			statement := l.fill(search)
			if !strings.HasPrefix(statement, "SELECT") {
				require.Equal(t, plain.Write(statement), indexed.Write(statement), "seed %d: %s", seed, statement)
				statement = "SELECT id, kind FROM roads"
			}
			want := plain.Ask(statement)
			require.NotContains(t, want, "error", statement)
			query, args := withParameters(strings.TrimPrefix(statement, "SELECT "))
			for _, got := range []string{indexed.Ask(statement), indexed.AskPrepared(query, args...)} {
				require.Equal(t, inAnyOrder(want), inAnyOrder(got), "seed %d: %s", seed, statement)
			}
			found += min(1, len(want))
		}
		require.Greater(t, found, len(searches)/2, "the queries found too little to prove anything")
		plain.Close()
		indexed.Close()
	}
}

func indexedLayer(t *testing.T, server *compattest.Server, declared bool) (layer, compattest.Conn) {
	l, conn := layers[2], server.Fresh(t)
	l.Rand = newGenerator(1).Rand
	conn.Must(t, append(l.setup(300, declared), addIndex)...)
	return l, conn
}

func TestJoinsSubqueriesAndDistancesUseTheIndex(t *testing.T) {
	l, conn := indexedLayer(t, compattest.Ours(t), true)
	for _, search := range searches {
		want := "[roads.g]"
		if strings.Contains(search, "BETWEEN") {
			want = "[roads.id]"
		}
		assert.Contains(t, conn.Ask("EXPLAIN PLAN "+l.fill(search)), want, search)
	}
}

func TestAnIndexHidesNoUnfitArgument(t *testing.T) {
	for _, declared := range []bool{true, false} {
		l, conn := indexedLayer(t, compattest.Ours(t), declared)
		conn.Must(t, "DELETE FROM roads WHERE ST_IsEmpty(g)", "UPDATE d SET g = POINT(-1000, -1000)")
		for _, search := range searches {
			statement := l.fill(strings.ReplaceAll(search, "{shape}", "POINT(-1000, -1000)"))
			assert.Contains(t, conn.Ask(statement), "one reference system", statement)
		}
		for _, rest := range []string{
			"WHERE ST_Distance(g, ST_SRID(POINT(-9, -9), 4326), 'cubit') < 1",
			"ORDER BY ST_Distance_Sphere(g, ST_SRID(POINT(-9, -9), 4326), -1) LIMIT 1",
			"JOIN d ON ST_Intersects(roads.g, CONCAT('road ', d.id))",
			"WHERE ST_Intersects(g, (SELECT g FROM d))",
		} {
			assert.Contains(t, conn.Ask("SELECT roads.id FROM roads "+rest), "error ", rest)
		}
	}
}

// A row that arrives where a locking search found none must stop that transaction's commit.
func TestASearchByPlaceIsProtected(t *testing.T) {
	const place = "ST_SRID(POINT(8.001, 48.001), 4326)"
	server := compattest.Ours(t)
	_, conn := indexedLayer(t, server, true)
	other := server.Connect(t)
	conn.Must(t, "UPDATE d SET g = "+place)
	for _, search := range []string{
		"SELECT r.id FROM d JOIN roads r ON ST_Equals(d.g, r.g) FOR UPDATE",
		"SELECT id FROM roads ORDER BY ST_Distance(g, " + place + ") LIMIT 3 FOR UPDATE",
		"UPDATE d SET reach = (SELECT COUNT(*) FROM roads r WHERE ST_Distance(r.g, d.g) < 5)",
	} {
		conn.Must(t, "BEGIN", search, "INSERT INTO d VALUES (100, NULL, 0)")
		other.Must(t, "INSERT INTO db.roads VALUES (1000, 0, "+place+")")
		assert.Contains(t, conn.Ask("COMMIT"), "error 1213", search)
		conn.Must(t, "DELETE FROM roads WHERE id = 1000", "DELETE FROM d WHERE id = 100")
	}
}

// All these lines cross x = 64, so they share a cell wherever they move, and the index stays the same.
func TestASearchFollowsShapesThatMoveWithinTheirCell(t *testing.T) {
	const count = 2000
	conn, g := compattest.Ours(t).Fresh(t), newGenerator(1)
	line := func(y int) string { return fmt.Sprintf("ST_GeomFromText('LINESTRING(63 %d,65 %[1]d)')", 64+y) }
	rows := make([]string, count)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, %d, %s, %s)", id, id%64, line(id%64), line(63-id%64))
	}
	conn.Must(t, `CREATE TABLE roads (id INT PRIMARY KEY, y INT, g GEOMETRY NOT NULL SRID 0,
		mirrored GEOMETRY NOT NULL SRID 0, SPATIAL KEY (g), SPATIAL KEY (mirrored))`,
		"INSERT INTO roads VALUES "+strings.Join(rows, ","), "CALL dolt_branch('other')")
	for range 100 {
		table, y := g.pick("roads", "`db/other`.roads"), g.IntN(64)
		conn.Must(t, g.pick("BEGIN", "COMMIT"), fmt.Sprintf("UPDATE %s SET y = %d, g = %s, mirrored = %s WHERE id = %d",
			table, y, line(y), line(63-y), g.IntN(count)))
		for _, table := range []string{"roads", "`db/other`.roads"} {
			where := func(condition ...any) string {
				return conn.Ask("SELECT id FROM " + table + " WHERE " + fmt.Sprint(condition...) + " ORDER BY id")
			}
			want := where("y = ", y)
			require.Equal(t, want, where("MBRIntersects(g, ", line(y), ")"))
			require.Equal(t, want, where("ST_Distance(mirrored, ", line(63-y), ") < 1"))
		}
	}
}

func TestSearchesInOtherStatementsAndTables(t *testing.T) {
	const nearest = "SELECT id FROM roads ORDER BY ST_Distance(g, POINT(3, 3)), id LIMIT 3"
	plainServer, indexedServer, l := compattest.Ours(t), compattest.Ours(t), layers[0]
	l.Rand = newGenerator(1).Rand
	for _, change := range []string{"ADD KEY (kind)", "DROP PRIMARY KEY", "ADD v INT AS (id + 1) VIRTUAL FIRST"} {
		plain, indexed := plainServer.Fresh(t), indexedServer.Fresh(t)
		setup := append(l.setup(300, true), "ALTER TABLE roads "+change, "DELETE FROM roads WHERE ST_IsEmpty(g)",
			"CREATE TABLE found (id INT)", "CREATE VIEW nearest AS "+nearest)
		plain.Must(t, setup...)
		indexed.Must(t, append(setup, addIndex)...)
		for _, statement := range []string{
			"INSERT INTO found " + nearest, "CREATE TABLE copied AS " + nearest, "SELECT * FROM copied",
			"SELECT a.id, b.id FROM nearest a JOIN nearest b ON a.id <= b.id",
			"WITH n AS (" + nearest + ") SELECT id, (SELECT SUM(n.id) FROM n WHERE n.id > d.id * 30) FROM d",
			"(" + nearest + ") UNION ALL SELECT * FROM nearest WHERE id % 2 = 0",
			"SELECT SQL_CALC_FOUND_ROWS" + strings.TrimPrefix(nearest, "SELECT"), "SELECT FOUND_ROWS()",
			"SELECT DISTINCT ST_Distance(g, POINT(3, 3)) FROM roads ORDER BY 1 LIMIT 5",
			"SELECT COUNT(*) OVER () FROM roads ORDER BY ST_Distance(g, POINT(3, 3)) LIMIT 1",
			"SELECT id FROM roads ORDER BY ST_Distance(g, POINT(3, 3)) DESC, id LIMIT 2",
			"SELECT id, ST_Distance(g, POINT(3, 3)) far FROM roads HAVING far > 9 ORDER BY far, id LIMIT 2",
			"SELECT id FROM roads WHERE id % 200 = 7 ORDER BY ST_Distance(g, POINT(3e9, 3)) LIMIT 5",
			"UPDATE roads r SET kind = 7 WHERE r.id < 4 AND ST_Distance(r.g, POINT(3, 3)) < 20",
			"UPDATE roads r SET kind = 8 WHERE r.id > 4 AND ST_Distance(r.g, POINT(3, 3)) < 4",
			"DELETE FROM roads ORDER BY ST_Distance(g, POINT(3, 3)), id LIMIT 2",
			"SELECT d.id, r.id FROM d LEFT JOIN roads r ON ST_Distance(r.g, d.g) < 3",
			"SELECT * FROM found", "SELECT id, reach FROM d", "SELECT id, kind FROM roads",
		} {
			want := plain.Ask(statement)
			assert.NotContains(t, want, "error", statement)
			assert.Equal(t, inAnyOrder(want), inAnyOrder(indexed.Ask(statement)), "%s: %s", change, statement)
		}
	}
}

// The table is large enough for several packs of boxes, and a result for several batches.
func TestWhatANodeHasLearntChangesNoAnswer(t *testing.T) {
	plainServer, indexedServer := compattest.Ours(t), compattest.Ours(t)
	for seed, l := range layers {
		l.Rand, l.jitter = newGenerator(uint64(seed)).Rand, seed%2 == 1
		plain, indexed, setup := plainServer.Fresh(t), indexedServer.Fresh(t), l.setup(1500, true)
		plain.Must(t, setup...)
		indexed.Must(t, append(setup, addIndex)...)
		for range 20 {
			edit := l.fill("UPDATE roads SET g = {shape} WHERE id IN ({k}{k}, 1{k}{k}{k})")
			plain.Must(t, edit)
			indexed.Must(t, edit)
			search := l.fill("SELECT id, g FROM roads WHERE MBRIntersects(g, {shape})")
			want := inAnyOrder(plain.Ask(search))
			for _, way := range []string{"", "", " /* planned */"} {
				require.Equal(t, want, inAnyOrder(indexed.Ask(search+way)), "seed %d: %s", seed, search+way)
			}
		}
		plain.Close()
		indexed.Close()
	}
}

func TestASearchFailsAlsoAfterItHasSentRows(t *testing.T) {
	const search = "SELECT id FROM roads WHERE MBRIntersects(g, ST_MakeEnvelope(POINT(0, 0), POINT(9000, 9)))"
	conn, rows := compattest.Ours(t).Fresh(t), make([]string, 5000)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, POINT(%[1]d, 1))", id)
	}
	conn.Must(t, "CREATE TABLE roads (id INT PRIMARY KEY, g GEOMETRY NOT NULL, SPATIAL KEY (g))",
		"INSERT INTO roads VALUES "+strings.Join(rows, ","))
	require.Len(t, inAnyOrder(conn.Ask(search)), len(rows))
	require.Equal(t, conn.Ask(search+" /* planned */"), conn.Ask(search))
	conn.Must(t, "UPDATE roads SET g = ST_SRID(g, 3857) WHERE id = 4990")
	require.Contains(t, conn.Ask(search), "error 3033")
}
