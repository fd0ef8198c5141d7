package server

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

func TestAFirstKeyAmongManyBranchesIsAboveAllOfThem(t *testing.T) {
	const census = "take a census"
	on := func(branch string, id int) string {
		return fmt.Sprintf("INSERT INTO `db/%s`.t VALUES (%d)", branch, id)
	}
	for name, c := range map[string]struct {
		steps    []string
		want     string
		readsAll bool
	}{
		"no values":           {[]string{census}, "1", false},
		"one before":          {[]string{on("b1", 70), on("b2", 50), census}, "71", false},
		"one after":           {[]string{on("b1", 70), census, on("b2", 80)}, "81", false},
		"one between two":     {[]string{on("b1", 70), census, on("b2", 80), census, on("b3", 9), census}, "81", false},
		"a new table":         {[]string{census, "CREATE TABLE u LIKE t", "DROP TABLE t", "RENAME TABLE u TO t"}, "1", false},
		"a merged witness":    {[]string{on("b1", 70), census, "CALL dolt_merge('b1')", "CALL dolt_branch('-D', 'b1')"}, "71", false},
		"a deleted witness":   {[]string{on("b1", 70), on("b2", 50), census, "CALL dolt_branch('-D', 'b1')"}, "51", true},
		"another name":        {[]string{on("b1", 70), "USE `db/b1`", "RENAME TABLE t TO r", census}, "71", false},
		"another letter case": {[]string{"USE `db/b1`", "DROP TABLE t", "CREATE TABLE T (k SERIAL PRIMARY KEY)", on("b1", 70), census}, "71", false},
	} {
		t.Run(name, func(t *testing.T) {
			node, chunks := newNode(t), new(atomic.Int64)
			writer := serve(t, Options{Node: node}).connect("")
			writer.must("CREATE DATABASE db", "USE db", "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)")
			branches := make(map[string]chunk.Addr)
			for len(branches) < 3100 {
				head, err := chunk.ParseAddr(writer.ask("CALL dolt_commit('--allow-empty', '-m', 'Empty')"))
				require.NoError(t, err)
				for range 31 {
					branches[fmt.Sprint("refs/heads/b", len(branches))] = head
				}
			}
			require.NoError(t, node.Load(t.Context(), node, "db", branches))
			taker := vcs.NewCensusTaker(node, func() map[string]string { return nil }, slog.Default())
			for _, step := range c.steps {
				if step != census {
					writer.must(step)
					continue
				}
				view, err := node.Read(t.Context(), repo.Need{})
				require.NoError(t, err)
				written, err := taker.Take(t.Context(), view)
				view.Release()
				require.NoError(t, err)
				require.Equal(t, 1, written)
			}
			m := meter{serve(t, Options{Node: countingNode{node, chunks}}).connect("db"), chunks}
			_, reads := m.reads("INSERT INTO t VALUES ()")
			require.Equal(t, c.want, m.ask("SELECT LAST_INSERT_ID()"))
			require.Equal(t, c.readsAll, reads > 200, "it read %d chunks", reads)
		})
	}
}
