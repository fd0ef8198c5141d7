package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// moment gives a time, as SQL, that lies between the writes before and after it.
func (c testClient) moment() string {
	c.must("SELECT SLEEP(0.002)")
	defer c.must("SELECT SLEEP(0.002)")
	return "'" + c.ask("SELECT NOW(6)") + "'"
}

func TestAsOfATimeThatTheLogHasLostIsRefused(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('ahead')", "INSERT INTO `db/ahead`.t VALUES (10, 0)")
	before := c.moment()
	c.must("CALL dolt_merge('ahead', '--ff-only')")
	node.Prune()
	after := c.moment()
	c.must("CALL dolt_branch('later')")
	for _, write := range []string{"SELECT 1", "INSERT INTO t VALUES (11, 0)"} {
		c.must(write)
		c.refused("SELECT id FROM t AS OF "+before, 1049, "does not go back")
		c.refused("SELECT id FROM `db/main~0`.t AS OF "+before, 1049, "only a branch")
		c.refused("SELECT id FROM `db/later`.t AS OF "+after, 1049, "created since")
		c.expect("SELECT id FROM t AS OF "+after, "1; 2; 10")
	}
}

func TestAsOfATimeWithinAResyncIsRefused(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('quiet')")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	c.must("DELETE FROM t")
	within := c.moment()
	c.must("CALL dolt_reset('--hard', 'HEAD~')")
	node.Resync(0, view.Head().Position)
	// To this node, a branch that was changed and put back looks the same as one that stayed.
	c.refused("SELECT id FROM t AS OF "+within, 1049, "lacks the changes")
	c.refused("SELECT id FROM `db/quiet`.t AS OF "+within, 1049, "lacks the changes")
	c.expect("SELECT id FROM t AS OF "+c.moment(), "1; 2")
}

// laggingNode gives an old view, once, to a read that allows it. While it is cut off, it cannot settle a time.
type laggingNode struct {
	repo.Node
	old    chan repo.View
	cutOff *atomic.Bool
}

func (n laggingNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.Latest || len(n.old) == 0 {
		return n.Node.Read(ctx, need)
	}
	return <-n.old, nil
}

func (n laggingNode) Settle(ctx context.Context, when time.Time) (repo.Settled, error) {
	if n.cutOff.Load() {
		return repo.Settled{}, repo.ErrStale
	}
	return n.Node.Settle(ctx, when)
}

func TestAsOfATimeThatTheNodeHasNotReachedIsRefused(t *testing.T) {
	node := laggingNode{newNode(t), make(chan repo.View, 1), new(atomic.Bool)}
	c := serve(t, Options{Node: node}).withTable()
	early := c.moment()
	c.must("INSERT INTO t VALUES (3, 30)", "CALL dolt_branch('quiet')")
	for _, cutOff := range []bool{false, true} {
		behind, err := node.Node.Read(t.Context(), repo.Need{})
		require.NoError(t, err)
		c.must("UPDATE t SET v = v + 1")
		late := c.moment()
		node.old <- behind
		node.cutOff.Store(cutOff)
		c.must("BEGIN")
		c.refused("SELECT id FROM t AS OF "+late, 1297, "try again")
		c.expect("SELECT id FROM t AS OF "+early, "1; 2")
		if !cutOff {
			c.expect("SELECT id FROM `db/quiet`.t AS OF "+late, "1; 2; 3")
		}
		c.must("ROLLBACK")
	}
}
