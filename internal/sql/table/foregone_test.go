package table_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
	"github.com/relaychain/relaychain/internal/sql/table/write"
)

// sketchable is a session whose long statements get sketchers.
type sketchable struct{ sql.Session }

func (sketchable) MaxValue() int64      { return 1 << 20 }
func (sketchable) Share() *limits.Share { return nil }
func (sketchable) Text() string         { return "" }
func (sketchable) Fail(error)           {}

// byRecipe describes the outcome of a write to t, whose key is id.
func byRecipe(s *tabletest.Session, query string) string {
	scanned := literals.Scan(query, false, nil)
	require.NotNil(s.T, scanned, query)
	sample, _ := scanned.Sample()
	node, err := s.Engine.AnalyzeQuery(s.Ctx, sample)
	require.NoError(s.T, err)
	planned, err := s.Engine.Analyzer.ExecBuilder.Build(s.Ctx, node, nil)
	require.NoError(s.T, err)
	recipe := write.RecipeOf(s.Ctx, planned, scanned, []string{"id"}[:len(scanned.Compared)])
	require.NotNil(s.T, recipe, sample)
	rows, err := sql.RowIterToRows(s.Ctx, recipe.Begin(s.Ctx, s.MustTable("t"), scanned, s.Engine.Analyzer.Catalog))
	if err != nil {
		return "error: " + err.Error()
	}
	result := types.GetOkResult(rows[0])
	return fmt.Sprint(result.RowsAffected, result.InsertID, result.Info, s.Ctx.WarningCount())
}

// longWrite has runs of keys, which may overlap, and values of which some are the stored ones.
func longWrite(random *rand.Rand, isUnique bool) string {
	var ids, rows []string
	for range 1 + random.IntN(4) {
		for id, end := 1+random.IntN(1500), len(ids)+32+random.IntN(100); len(ids) < end; id++ {
			unique := fmt.Sprint(id)
			if isUnique && random.IntN(30) == 0 {
				unique = []string{"NULL", fmt.Sprint(-id)}[random.IntN(2)]
			}
			ids = append(ids, fmt.Sprint(id))
			rows = append(rows, fmt.Sprintf("(%d, %d, %s, POINT(%d, 1))", id, random.IntN(8), unique, random.IntN(2)))
		}
	}
	list, among := " INTO t VALUES "+strings.Join(rows, ","), " WHERE id IN ("+strings.Join(ids, ",")+")"
	choices := []string{
		"INSERT" + list, "INSERT IGNORE" + list, "REPLACE" + list,
		"INSERT" + list + " ON DUPLICATE KEY UPDATE v = v + 1, g = VALUES(g)",
		"INSERT" + list + " ON DUPLICATE KEY UPDATE v = VALUES(v), u = VALUES(u)",
		"UPDATE t SET v = v + 1" + among, "UPDATE t SET v = v - 1" + among, "UPDATE t SET v = 3" + among,
		"UPDATE t SET v = v + 1, id = IF(id % 50 = 0, id + 2000, id)" + among,
		"DELETE FROM t" + among, "DELETE FROM t" + among,
	}
	return choices[random.IntN(len(choices))]
}

func TestForegoneRowsAreWrittenAndProtectedAsOthersAre(t *testing.T) {
	for seed := range uint64(48) {
		random, isUnique := rand.New(rand.NewPCG(seed, 0)), seed%3 == 0
		definition := fmt.Sprintf("CREATE TABLE t (id INT %s PRIMARY KEY, v INT, u INT %s, g POINT NOT NULL SRID 0, "+
			"KEY (v), SPATIAL KEY (g))", []string{"", "AUTO_INCREMENT"}[seed%2], map[bool]string{true: "UNIQUE"}[isUnique])
		mode, mayUndo, memory := table.SnapshotReads, seed%5 == 0, []int{table.DefaultEditMemory, table.DefaultEditMemory, 1 << 12, 1 << 15}[seed/2%4]
		var both [2]*tabletest.Session
		var builders edits.Builders
		for i := range both {
			f := tabletest.New(t)
			base := f.Commit(chunk.Addr{}, definition, "INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL "+
				"SELECT i + 1 FROM n WHERE i < 900) SELECT i, i % 8, i, POINT(0, 1) FROM n")
			f.Store.ReadMode, f.Store.MayUndo, f.Store.EditMemory = &mode, &mayUndo, memory
			both[i] = f.Open(base)
		}
		serial, sketched := both[0], both[1]
		sketched.Ctx.Session = sketchable{sketched.Ctx.Session}
		for range 8 {
			query := longWrite(random, isUnique)
			mode = []table.ReadMode{table.SnapshotReads, table.SnapshotReads, table.SnapshotReads, table.WritersReads, table.SerializableReads}[random.IntN(5)]
			about := fmt.Sprintf("seed %d: %.60s ... %s", seed, query, query[len(query)-60:])
			require.Equal(t, byRecipe(serial, query), byRecipe(sketched, query), about)
			if random.IntN(2) == 0 {
				buildAllAhead(sketched, &builders, sketched.Store.Chunks)
			}
			if random.IntN(4) == 0 {
				serial.ProtectUndoable()
				sketched.ProtectUndoable()
			}
			require.Equal(t, serial.Footprint(), sketched.Footprint(), about)
			require.Equal(t, serial.Locks(), sketched.Locks(), about)
			require.Equal(t, serial.HoldsLocks(), sketched.HoldsLocks(), about)
			require.Equal(t, serial.WrittenMarks(), sketched.WrittenMarks(), about)
		}
		require.Equal(t, serial.Changed["t"].Count, sketched.Changed["t"].Count, "seed %d", seed)
		require.Equal(t, serial.MustFlush(), sketched.MustFlush(), "seed %d", seed)
		builders.Stop()
	}
}
