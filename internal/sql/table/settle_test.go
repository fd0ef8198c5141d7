package table_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// buildAllAhead is BuildAhead, however few the edits and however busy the cores.
func buildAllAhead(s *tabletest.Session, by *edits.Builders, from chunk.Getter) {
	for name, table := range s.Changed {
		if table != nil && table.Pending() > 0 {
			s.Set(name, table.BuiltAhead(by, tree.Source{Chunks: from, Cache: s.Storage.Source.Cache}))
		}
	}
}

func tableOfManyLeaves(f *tabletest.Fixture) chunk.Addr {
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, a INT, note VARCHAR(200), KEY (a))")
	s.Insert("t", 2000, func(i int) sql.Row { return sql.Row{int32(i), int32(i), int32(i % 50), strings.Repeat("n", 100)} })
	return s.MustFlush()
}

// flakyReads lacks every chunk at times.
type flakyReads struct {
	chunk.Getter
	left atomic.Int64
}

func (r *flakyReads) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if r.left.Add(-1)%40 == 0 {
		return nil, chunk.Missing(addr)
	}
	return r.Getter.Get(ctx, addr)
}

// stagedIn gives the fixture's store a stage of its own, and a cache that is too small to hide a lack.
func stagedIn(f *tabletest.Fixture, stage *dolttest.Memory) *tabletest.Fixture {
	staged := *f
	staged.Store.Cache, staged.Store.EditMemory = table.NewCache(64<<10), 24<<10
	staged.Store.Writable = func() (chunk.ReadWriter, error) {
		return struct {
			chunk.Getter
			chunk.Putter
		}{chunk.Either(stage, f.Chunks), stage}, nil
	}
	return &staged
}

func requireWhole(t *testing.T, from chunk.Getter, root chunk.Addr) {
	for todo := []chunk.Addr{root}; len(todo) > 0; todo = todo[1:] {
		data, err := from.Get(t.Context(), todo[0])
		require.NoError(t, err)
		todo, err = serial.Format{}.Children(todo, data)
		require.NoError(t, err)
	}
}

func TestTreesThatAreBuiltAheadChangeNoAnswerAndNoCommit(t *testing.T) {
	f := tabletest.New(t)
	base := tableOfManyLeaves(f)
	// Each ? is one of a few values, and each # one of many.
	statements := []string{
		"UPDATE t SET a = ? WHERE id IN (#, #, #, #)", "UPDATE t SET code = # WHERE id = #", "DELETE FROM t WHERE id IN (#, #)",
		"INSERT INTO t VALUES (3000 + #, NULL, ?, 'new'), (3000 + #, 3000 + ?, ?, 'new')", "REPLACE INTO t VALUES (#, #, ?, '')",
		"UPDATE t SET note = '?' WHERE id = ?", "UPDATE t SET a = a + 1 WHERE id > # LIMIT 300", "DELETE FROM t WHERE a = ?",
		"SELECT SUM(a), SUM(code) FROM t", "SELECT * FROM t WHERE id = ?", "SAVE", "UNDO",
	}
	blank := regexp.MustCompile(`[?#]`)
	for seed := range uint64(25) {
		random, stage := rand.New(rand.NewPCG(seed, 4)), dolttest.NewMemory()
		plain, ahead := stagedIn(f, dolttest.NewMemory()).Open(base), stagedIn(f, stage).Open(base)
		all := chunk.Either(stage, f.Chunks)
		var by edits.Builders
		flaky := &flakyReads{Getter: all}
		saved := [...]table.Savepoint{plain.Savepoint(), ahead.Savepoint()}
		for range 1 << random.IntN(7) {
			query := blank.ReplaceAllStringFunc(statements[random.IntN(len(statements))], func(kind string) string {
				return fmt.Sprint(random.IntN(map[string]int{"?": 4, "#": 2000}[kind]))
			})
			var answers [2]string
			for i, s := range [...]*tabletest.Session{plain, ahead} {
				switch before := s.Savepoint(); query {
				case "SAVE":
					saved[i] = before
				case "UNDO":
					s.Rollback(saved[i])
				default:
					if answers[i] = s.Ask(query); strings.HasPrefix(answers[i], "error") {
						s.Rollback(before)
					}
				}
			}
			require.Equal(t, answers[0], answers[1], "seed %d: %s", seed, query)
			if random.IntN(4) > 0 {
				buildAllAhead(ahead, &by, flaky)
			}
		}
		root := ahead.MustFlush()
		by.Stop()
		require.Equal(t, plain.MustFlush(), root, "seed %d", seed)
		requireWhole(t, all, root)
	}
}

type countedReads struct {
	chunk.ReadWriter
	reads atomic.Int64
}

func (c *countedReads) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	c.reads.Add(1)
	return c.ReadWriter.Get(ctx, addr)
}

func TestACommitBuildsOnlyWhatWasNotBuiltAhead(t *testing.T) {
	f := tabletest.New(t)
	base, counted := tableOfManyLeaves(f), &countedReads{ReadWriter: f.Chunks}
	f.Store.Cache, f.Store.Writable = table.NewCache(16<<10), func() (chunk.ReadWriter, error) { return counted, nil }
	readsOfCommit := func(between func(*tabletest.Session)) int64 {
		s := f.Open(base)
		for first := range 3 {
			var ids []string
			for id := first; id < 2000; id += 20 {
				ids = append(ids, fmt.Sprint(id))
			}
			s.Must("UPDATE t SET note = 'changed' WHERE id IN (" + strings.Join(ids, ",") + ")")
			between(s)
		}
		s.Must("DELETE FROM t WHERE id = 77")
		before := counted.reads.Load()
		s.MustFlush()
		return counted.reads.Load() - before
	}
	var by edits.Builders
	defer by.Stop()
	plain, ahead := readsOfCommit(func(*tabletest.Session) {}), readsOfCommit(func(s *tabletest.Session) { buildAllAhead(s, &by, f.Chunks) })
	require.Less(t, ahead, plain/3)
}
