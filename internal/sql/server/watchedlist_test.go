package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// busyNode calls meanwhile whenever it has opened a view.
type busyNode struct {
	repo.Node
	meanwhile func()
}

func (n busyNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	defer n.meanwhile()
	return n.Node.Read(ctx, need)
}

func TestALongStatementThatReadsAllBranchesDoesNotKeepItsTurnForRunAfterRun(t *testing.T) {
	node := newNode(t)
	bot := serve(t, Options{Node: node}).withTable()
	bot.must("CALL dolt_branch('bot')", "USE `db/bot`")
	reporter := serve(t, Options{Node: busyNode{node, func() {
		_, _ = bot.ExecContext(t.Context(), "UPDATE t SET v = v + 1")
	}}}).connect("db")
	reporter.must("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE")
	bot.must("UPDATE t SET v = 0")
	reporter.refused("INSERT INTO t SELECT 3, SLEEP(0.5) + (SELECT COUNT(*) FROM dolt_branches)", 1213, "has changed since it was read")
	require.Equal(t, "1", bot.ask("SELECT MAX(v) < 32 FROM t"), "it opened the views of many runs")
}
