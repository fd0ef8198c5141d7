package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// BenchmarkQueries measures the kinds of query that operators serve, with those and with the planner.
func BenchmarkQueries(b *testing.B) {
	s := sessionWithPlaces(b)
	for _, q := range commonQueries {
		texts := q.texts()
		b.Run(q.name+"/direct", func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				reply, _, err := s.Lookup(b.Context(), texts[i%len(texts)], false, nil, nil)
				require.NoError(b, err)
				reply.Recycle()
			}
		})
		b.Run(q.name+"/planned", func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				runPlanned(b, s, texts[i%len(texts)])
			}
		})
	}
}

// commonQuery has a format that takes a number below 1,000, that plus 99, and that plus 10.
type commonQuery struct{ name, format string }

var commonQueries = []commonQuery{
	{"point", "SELECT name FROM places WHERE id = %[1]d1"},
	{"range", "SELECT name FROM places WHERE id BETWEEN %[1]d AND %[2]d"},
	{"order", "SELECT name FROM places WHERE id BETWEEN %[1]d AND %[2]d ORDER BY name"},
	{"distinct", "SELECT DISTINCT name FROM places WHERE id BETWEEN %[1]d AND %[2]d ORDER BY name"},
	{"index", "SELECT id, name FROM places WHERE owner = %[1]d"},
	{"join", "SELECT p.id, p.name, o.name FROM places p JOIN places o ON o.id = p.tile WHERE p.owner = %[1]d"},
	{
		"box", "SELECT id, name FROM places WHERE MBRContains(ST_MakeEnvelope(POINT(%[1]d, %[1]d), POINT(%[3]d, " +
			"%[3]d)), spot)",
	},
}

func (q commonQuery) texts() (texts []string) {
	for _, n := range rand.Perm(990) {
		texts = append(texts, fmt.Sprintf(q.format, n+1, n+100, n+11))
	}
	return texts
}

func sessionWithPlaces(b testing.TB) *Session {
	const rows = 200_000
	e := New(Config{
		Node: repotest.New(serial.Format{}), MaxTransactionBytes: 1 << 30, MaxTransactionAge: time.Hour,
		CacheBytes: 512 << 20, Logger: slog.Default(),
	})
	s := e.NewSession(Client{User: "root", Rights: access.Fixed("root", access.Admin)})
	b.Cleanup(s.Close)
	runPlanned(b, s, "CREATE DATABASE db")
	runPlanned(b, s, "USE db")
	runPlanned(b, s, `CREATE TABLE places (id INT PRIMARY KEY, owner INT, tile INT, name VARCHAR(80),
		spot POINT NOT NULL SRID 0, KEY (owner), SPATIAL KEY (spot))`)
	values := make([]string, 10_000)
	for first := 0; first < rows; first += len(values) {
		for i := range values {
			values[i] = fmt.Sprintf("(%d, %d, %d, '%x', POINT(%f, %f))",
				first+i, (first+i)%(rows/10), rand.IntN(rows), rand.Perm(16), 1000*rand.Float64(), 1000*rand.Float64())
		}
		runPlanned(b, s, "INSERT INTO places VALUES "+strings.Join(values, ","))
	}
	return s
}

func runPlanned(b testing.TB, s *Session, query string) {
	statement, _, err := s.Parse(query, false)
	if err == nil {
		_, err = s.Run(b.Context(), statement, nil, nil)
	}
	require.NoError(b, err)
}
