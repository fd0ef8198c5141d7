package spatial_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// awkward are shapes whose vertices say little about where they are.
var awkward = []string{
	"POINT(90 0)", "POINT(-50 180)", "POINT(-52 -180)", "POINT(0 -0)", "LINESTRING(70 0,70 180)",
	"LINESTRING(60 1,60 179)", "LINESTRING(-50 -180,-48 -178)", "POLYGON((75 0,75 120,75 -120,75 0))",
	"POLYGON((90 0,70 150,70 170,90 0))", "LINESTRING(-45 -5,-45 -175)",
}

// twoTables makes the table plain, and its copy indexed.
func twoTables(t *testing.T, conn compattest.Conn, srid int, shapes []string) {
	conn.Must(t, "DROP TABLE IF EXISTS plain, indexed",
		fmt.Sprintf("CREATE TABLE plain (id INT PRIMARY KEY, g GEOMETRY NOT NULL SRID %d)", srid),
		fmt.Sprintf("CREATE TABLE indexed (id INT PRIMARY KEY, g GEOMETRY NOT NULL SRID %d, SPATIAL KEY (g))", srid))
	var rows []string
	for id, shape := range shapes {
		rows = append(rows, fmt.Sprintf("(%d,%s)", id, shape))
	}
	conn.Must(t, "INSERT INTO plain VALUES "+strings.Join(rows, ","), "INSERT INTO indexed SELECT * FROM plain")
}

func TestTheIndexFindsWhatAScanFinds(t *testing.T) {
	conn, found := compattest.Ours(t).Fresh(t), 0
	for seed := range *seeds / 5 {
		g := newGenerator(seed)
		var shapes []string
		for range 30 {
			shapes = append(shapes, g.shape())
		}
		for _, text := range awkward {
			if g.srid == 4326 {
				shapes = append(shapes, "ST_GeomFromText('"+text+"',4326)")
			}
		}
		srid := g.srid
		if srid == 4326 && seed/uint64(2*len(regions))%2 == 1 { // so that both systems have shapes on and off the grid
			srid = 4258 // which is stored with the latitude first
		}
		inSystem := strings.NewReplacer(",4326)", fmt.Sprintf(",%d)", srid)).Replace
		twoTables(t, conn, srid, strings.Split(inSystem(strings.Join(shapes, ";")), ";"))
		relation := func() string {
			return fmt.Sprintf(g.pick("%s(g,%s)", "%s(%s,g)"), g.pick(relations...),
				g.pick(g.shape(), g.pick(shapes...)))
		}
		for range 20 {
			filter := inSystem(relation() + g.pick("", "", " = 1", g.pick(" AND ", " OR ", " AND NOT ")+relation()))
			want := conn.Ask("SELECT id FROM plain WHERE " + filter + " ORDER BY id")
			require.NotContains(t, want, "error", filter)
			query, args := withParameters("id FROM indexed WHERE " + filter + " ORDER BY id")
			assert.Equal(t, want, conn.AskPrepared(query, args...), filter)
			assert.Equal(t, want,
				conn.Ask("SELECT i.id FROM indexed i JOIN (SELECT id FROM plain) p ON p.id = i.id WHERE "+
					filter+" ORDER BY i.id"), filter)
			found += strings.Count(want, ";")
		}
	}
	require.Greater(t, found, 5*int(*seeds), "the queries found too little to prove anything")
}

// Each line lies along the edge of its cell that faces the pole, so its middle is outside the cell.
func TestTheIndexFindsTheBulgeOfAnEdge(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	for _, sign := range []float64{1, -1} {
		for width := 64.0; width > 0.001; width /= 2 {
			latitude, east := sign*math.Nextafter(64, 0), math.Nextafter(64+width, 0)
			line := fmt.Sprintf("ST_GeomFromText('LINESTRING(%v 64,%[1]v %v)',4326)", latitude, east)
			twoTables(t, conn, 4326, []string{line})
			nearApex := sign * (64 + width*width/1300)
			probe := fmt.Sprintf("ST_GeomFromText('LINESTRING(%v %v,%v %[2]v)',4326)", nearApex, 64+width/2, sign*80)
			assert.Equal(t, "0", conn.Ask("SELECT id FROM indexed WHERE ST_Intersects(g,"+probe+")"), line)
		}
	}
}

func TestRelationsUseTheIndex(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	twoTables(t, conn, 0, []string{"POINT(1,1)"})
	conn.Must(t, "SET @place = POINT(1,1)")
	for _, name := range relations {
		for _, query := range []string{
			"SELECT id FROM indexed WHERE %s(g, POINT(1,1))",
			"SELECT id FROM indexed i WHERE %s(@place, i.g) = 1 AND id > 0",
			"DELETE FROM indexed WHERE %s(g, POINT(1,1))",
			"SELECT (SELECT SUM(i.id + p.id) FROM indexed i WHERE %s(i.g, POINT(1,1))) FROM plain p",
			"SELECT p.id FROM plain p JOIN indexed i ON p.id = i.id + 1 WHERE %s(i.g, POINT(1,1))",
		} {
			plan := conn.Ask("EXPLAIN PLAN " + fmt.Sprintf(query, name))
			assert.Equal(t, !strings.HasSuffix(name, "Disjoint"), strings.Contains(plan, "[indexed.g]"), plan)
		}
	}
	byKey := conn.Ask("EXPLAIN PLAN SELECT id FROM indexed WHERE MBRWithin(g, POINT(1,1)) AND id IN (1, 2)")
	assert.Contains(t, byKey, "[indexed.id]")
}
