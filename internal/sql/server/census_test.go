package server

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// drawCountingNode also counts the reads of a draw, which has a view of its own.
type drawCountingNode struct{ countingNode }

type countingSequencer struct {
	repo.Sequencer
	chunks *atomic.Int64
}

func (n drawCountingNode) Sequencer() repo.Sequencer {
	return countingSequencer{n.Node.Sequencer(), n.chunks}
}

func (s countingSequencer) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	view, err := s.Sequencer.Applied(ctx, atLeast)
	return countingView{view, s.chunks}, err
}

// withManyBranches makes db, whose branches from b0 on have an empty table t, and returns a client there.
func withManyBranches(t *testing.T, node *repotest.Node) testClient {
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
	return writer
}

func takeCensus(t *testing.T, node *repotest.Node) {
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	written, err := vcs.NewCensusTaker(node, func() map[string]string { return nil }, slog.Default()).Take(t.Context(), view)
	require.NoError(t, err)
	require.Equal(t, 1, written)
}

func TestACensusHidesNoKeyThatCameAfterTheTransactionBegan(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		node, chunks := newNode(t), new(atomic.Int64)
		writer := withManyBranches(t, node)
		writer.must("INSERT INTO `db/b1`.t VALUES (70)")
		takeCensus(t, node)
		m := meter{serve(t, Options{Node: drawCountingNode{countingNode{node, chunks}}}).connect("db"), chunks}
		m.must("BEGIN", "SELECT * FROM t")
		if writer.must("INSERT INTO `db/b2`.t VALUES (71)"); isRenewed {
			takeCensus(t, node)
		}
		_, reads := m.reads("INSERT INTO t VALUES ()")
		require.Equal(t, "72", m.ask("SELECT LAST_INSERT_ID()"))
		require.Less(t, int(reads), 200)
	}
}

func TestAHighKeyInACensusIsForgottenWithItsBranch(t *testing.T) {
	node := newNode(t)
	writer := withManyBranches(t, node)
	writer.must("INSERT INTO `db/b1`.t VALUES (2147483647)")
	takeCensus(t, node)
	require.Contains(t, writer.ask("INSERT INTO t VALUES ()"), "1467")
	writer.must("CALL dolt_branch('-D', 'b1')", "INSERT INTO t VALUES ()")
	require.Equal(t, "1", writer.ask("SELECT id FROM t"))
}

func TestTheLeaderTakesACensusOnceTheLogHasGrown(t *testing.T) {
	node := newNode(t)
	writer := withManyBranches(t, node)
	for i := range 1024 {
		writer.must(fmt.Sprintf("CALL dolt_branch('more%d')", i))
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	view, err := node.Read(ctx, repo.Need{})
	require.NoError(t, err)
	next := view.Head().Position + 1
	view.Release()
	running.Go(func() { vcs.NewCensusTaker(node, func() map[string]string { return nil }, slog.Default()).Run(ctx) })
	require.NoError(t, node.Sequencer().Await(ctx, next))
	chunks := new(atomic.Int64)
	_, reads := meter{serve(t, Options{Node: drawCountingNode{countingNode{node, chunks}}}).connect("db"), chunks}.reads("INSERT INTO t VALUES ()")
	require.Less(t, int(reads), 200)
}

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
			writer := withManyBranches(t, node)
			for _, step := range c.steps {
				if step == census {
					takeCensus(t, node)
				} else {
					writer.must(step)
				}
			}
			m := meter{serve(t, Options{Node: drawCountingNode{countingNode{node, chunks}}}).connect("db"), chunks}
			_, reads := m.reads("INSERT INTO t VALUES ()")
			require.Equal(t, c.want, m.ask("SELECT LAST_INSERT_ID()"))
			require.Equal(t, c.readsAll, reads > 200, "it read %d chunks", reads)
		})
	}
}
