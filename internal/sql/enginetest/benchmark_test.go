package enginetest

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

var (
	primary   = flag.String("primary", "", "the SQL address of a running primary, for BenchmarkBesideDolt")
	loadBytes = flag.Int64("bytes", 200<<20, "how much map data BenchmarkBesideDolt loads")
)

// BenchmarkBesideDolt gives a running primary and a Dolt server the same work, over one connection.
func BenchmarkBesideDolt(b *testing.B) {
	b.Run("relaychain", func(b *testing.B) {
		if *primary == "" {
			b.Skip("no -primary was given")
		}
		benchmarkServer(b, connect(b, *primary))
	})
	b.Run("dolt", func(b *testing.B) {
		dolt := serveDolt(b, dolttest.NewDolt(b))
		must(b, dolt, "SET GLOBAL local_infile = 1", "SET @@dolt_transaction_commit = 1")
		benchmarkServer(b, dolt)
	})
}

func benchmarkServer(b *testing.B, server client) {
	atlas := mapdata.Atlas{Seed: uint64(time.Now().UnixNano()), Bytes: *loadBytes}
	places := atlas.Rows(mapdata.Places)
	must(b, server, "DROP DATABASE IF EXISTS benchmark", "CREATE DATABASE benchmark", "USE benchmark")
	defer must(b, server, "DROP DATABASE benchmark")

	// once reports a step that later ones build on, which therefore cannot be repeated.
	once := func(name string, statements ...string) {
		start := time.Now()
		must(b, server, statements...)
		elapsed := time.Since(start)
		b.Run(name, func(b *testing.B) { b.ReportMetric(float64(elapsed), "ns/op") })
	}
	for _, table := range mapdata.Tables() {
		mysql.RegisterReaderHandler(table.String(), func() io.Reader { return atlas.Reader(table) })
		must(b, server, table.Create(table.String()))
	}
	once("load indexed places", mapdata.CreateIndex, "LOAD DATA LOCAL INFILE 'Reader::places' INTO TABLE places")
	once("load roads", "LOAD DATA LOCAL INFILE 'Reader::roads' INTO TABLE roads")
	once("create index", "CREATE INDEX by_name ON places (name)")
	once("copy into a spatial index",
		"CREATE TABLE pins (id BIGINT PRIMARY KEY, at POINT NOT NULL SRID 0, SPATIAL KEY (at))",
		"INSERT INTO pins SELECT id, POINT(lon_e7 / 1e7, lat_e7 / 1e7) FROM places")
	once("update a tenth", "UPDATE places SET tile = tile + 1 WHERE id % 10 = 0")

	random := rand.New(rand.NewPCG(atlas.Seed, 1))
	repeat := func(name string, query func(id int64) string) {
		b.Run(name, func(b *testing.B) {
			rows := 0
			for b.Loop() {
				rows += drain(b, server, query(random.Int64N(places-1000)))
			}
			b.ReportMetric(float64(rows)/float64(b.N), "rows/op")
		})
	}
	repeat("range of 1000", func(id int64) string {
		return fmt.Sprintf("SELECT * FROM places WHERE id BETWEEN %d AND %d", id, id+999)
	})
	repeat("sum over 1000", func(id int64) string {
		return fmt.Sprintf("SELECT SUM(lat_e7), MAX(name) FROM places WHERE id BETWEEN %d AND %d", id, id+999)
	})
	repeat("index lookup", func(id int64) string {
		return fmt.Sprintf("SELECT * FROM places WHERE tile = %d", atlas.Tile(id))
	})
	repeat("index range with a filter", func(id int64) string {
		return fmt.Sprintf("SELECT id, name FROM places WHERE tile BETWEEN %d AND %d AND lat_e7 > 0", atlas.Tile(id),
			atlas.Tile(id)+20)
	})
	repeat("join", func(id int64) string {
		return fmt.Sprintf("SELECT r.id, p.name FROM roads r JOIN places p ON p.id = r.from_place WHERE r.id "+
			"BETWEEN %d AND %d", id/4, id/4+99)
	})
	repeat("box", func(id int64) string {
		x, y := id%300-150, id/300%120-60
		return fmt.Sprintf("SELECT id FROM pins WHERE ST_Intersects(at, ST_GeomFromText('POLYGON((%d %d, %d %[2]d, "+
			"%[3]d %d, %[1]d %[4]d, %[1]d %[2]d))'))", x, y, x+2, y+2)
	})
	repeat("scan with constants", func(id int64) string {
		return fmt.Sprintf("SELECT * FROM places WHERE lat_e7 BETWEEN %d AND %d AND kind > 'c'", id*100, id*100+1e6)
	})
	repeat("scan with an expression", func(int64) string { return "SELECT COUNT(*) FROM places WHERE lat_e7 > lon_e7" })
	repeat("group a scan", func(int64) string {
		return "SELECT kind, COUNT(*), AVG(lat_e7), COUNT(DISTINCT tile) FROM places GROUP BY kind"
	})
	repeat("window over 1000", func(id int64) string {
		return fmt.Sprintf("SELECT id, SUM(lat_e7) OVER (PARTITION BY kind ORDER BY id) FROM places WHERE id "+
			"BETWEEN %d AND %d", id, id+999)
	})
	next := places
	repeat("insert 1000", func(int64) string {
		var rows []string
		for range 1000 {
			rows, next = append(rows, fmt.Sprintf("(%d, 0, 'n%d', 'poi', %d, 0, 0, '')", next, random.Int32(),
				random.Int64N(places/8))), next+1
		}
		return "INSERT INTO places VALUES " + strings.Join(rows, ",")
	})
}

// drain counts a query's rows, at as little cost to the client as can be.
func drain(b *testing.B, server client, query string) (count int) {
	rows, err := server.Query(query)
	require.NoError(b, err)
	defer func() { _ = rows.Close() }()
	for rows.Next() {
		count++
	}
	require.NoError(b, rows.Err())
	return count
}
