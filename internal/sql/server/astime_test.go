package server

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// moment gives a time, as SQL, that lies between the writes before and after it.
func (c testClient) moment() string {
	c.must("SELECT SLEEP(0.002)")
	defer c.must("SELECT SLEEP(0.002)")
	return "'" + c.ask("SELECT NOW(6)") + "'"
}

func TestAsOfATimeWithinAResyncIsRefused(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('quiet')", "DELETE FROM t")
	within := c.moment()
	c.must("CALL dolt_reset('--hard', 'HEAD~')")
	node.Resync(0, 4)
	// To this node, a branch that was changed and put back looks the same as one that stayed.
	c.refused("SELECT id FROM `db/quiet`.t AS OF "+within, 1049, "a resync skipped")
	c.expect("SELECT id FROM t AS OF "+c.moment(), "1; 2")
	c.expect("SELECT kind FROM relaychain_log WHERE position > 4", "resync; move; jump")
}

func TestAsOfATimeThatTheTransactionHasNotReachedIsRefused(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	writer, c := server.withTable(), server.connect("db")
	early := c.moment()
	writer.must("CALL dolt_branch('quiet')")
	c.must("BEGIN")
	writer.must("DELETE FROM t")
	late := writer.moment()
	c.refused("SELECT id FROM t AS OF "+late, 1297, "a position from before")
	c.expect("SELECT id FROM t AS OF "+early, "1; 2")
	c.expect("SELECT id FROM `db/quiet`.t AS OF "+late, "1; 2")
	c.refused("SELECT id FROM t AS OF '2999-01-01'", 1049, "in the future")
}

func TestARangeOfTheLogThatEndsWithinAResyncIsRefused(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('gone')", "CALL dolt_branch('-D', 'gone')", "CALL dolt_branch('a')", "CALL dolt_branch('b')")
	node.Resync(0, 4)
	for _, order := range []string{"", " ORDER BY position DESC"} {
		for _, bounds := range []string{"BETWEEN 4 AND 6", "= 5", "<= 6"} {
			c.refused("SELECT kind FROM relaychain_log WHERE position "+bounds+order, 1105, "after position 4")
		}
		c.expect("SELECT kind FROM relaychain_log WHERE position = 4"+order, "create")
		require.Contains(t, c.ask("SELECT kind FROM relaychain_log WHERE position BETWEEN 4 AND 7"+order), "resync")
	}
}

func TestAsOfAPrunedTimeIsRefusedThoughTheBranchIsYoungerThanTheLog(t *testing.T) {
	node := newNode(t)
	c := serve(t, Options{Node: node}).withTable()
	c.must("CALL dolt_branch('release')", "DELETE FROM `db/release`.t WHERE id = 2")
	pruned := c.moment()
	c.must("CALL dolt_branch('-D', 'release')")
	node.Prune()
	kept := c.moment()
	c.must("CALL dolt_branch('release')")
	c.refused("SELECT id FROM `db/release`.t AS OF "+pruned, 1049, "does not go back that far")
	c.expect("SELECT id FROM `db/release`.t AS OF "+kept, "1; 2")
	c.expect("SELECT id FROM `db/release~0`.t AS OF "+pruned, "1; 2")
}

// lagging gives its next read a view that was opened earlier.
type lagging struct {
	repo.Node
	behind chan repo.View
}

func (n lagging) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	select {
	case view := <-n.behind:
		return view, nil
	default:
		return n.Node.Read(ctx, need)
	}
}

func TestALoneAsOfWaitsUntilTheNodeHasReachedItsTime(t *testing.T) {
	node := lagging{newNode(t), make(chan repo.View, 1)}
	c := serve(t, Options{Node: node}).withTable()
	earlier, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	c.must("DELETE FROM t WHERE id = 2")
	query := "SELECT MAX(id) FROM t AS OF " + c.moment()
	node.behind <- earlier
	c.expect(query, "1")
	require.Empty(t, node.behind)

	// This one has the form of a fast lookup.
	earlier, err = node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	c.must("UPDATE t SET v = 77")
	query = "SELECT v FROM t AS OF " + c.moment() + " WHERE id = 1"
	node.behind <- earlier
	c.expect(query, "77")
}

func TestAStatementThatTakesANewViewLandsOnceAndEndsItsTransaction(t *testing.T) {
	for _, autocommit := range []string{"0", "1"} {
		node := lagging{newNode(t), make(chan repo.View, 1)}
		server := serve(t, Options{Node: node})
		other, c := server.withTable(), server.connect("db")
		c.must("SET autocommit = " + autocommit)
		earlier, err := node.Read(t.Context(), repo.Need{})
		require.NoError(t, err)
		other.must("DELETE FROM t WHERE id = 2")
		copying := "CREATE TABLE u AS SELECT id FROM t AS OF " + other.moment()
		node.behind <- earlier
		c.must(copying)
		require.Empty(t, node.behind)
		c.must("ROLLBACK")
		other.expect("SELECT id FROM u", "1")
	}
}

// saving has a write that its leader has taken, and that does not land.
type saving struct{ repo.Node }

func (n saving) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	still := func(context.Context) (repo.Landing, error) { return repo.Landing{Pending: true}, nil }
	if _, err := new(repo.Landings).Await(ctx, need, still); err != nil {
		return nil, err
	}
	return n.Node.Read(ctx, need)
}

func TestAsOfARecentTimeWaitsForTheWritesThatAreLanding(t *testing.T) {
	c := serve(t, Options{Node: saving{newNode(t)}}).withTable()
	c.refused("SELECT id FROM t AS OF "+c.moment(), 1297, "still saving")
	c.expect("SELECT id FROM t", "1; 2")
}

// leaderless has recent proofs. Once it is cut off it can get no more, and cannot ask the leader.
type leaderless struct {
	repo.Node
	landings *repo.Landings
	cut      *atomic.Bool
}

func (n leaderless) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	need, err := n.landings.Await(asking, need, func(context.Context) (repo.Landing, error) {
		if !n.cut.Load() {
			return repo.Landing{UnixMicro: time.Now().UnixMicro()}, nil
		}
		giveUp()
		return repo.Landing{}, repo.ErrUnavailable
	})
	if err != nil || need.Latest && n.cut.Load() {
		return nil, cmp.Or(err, repo.ErrStale)
	}
	return n.Node.Read(ctx, need)
}

func TestAsOfATimeNeedsNoLeaderOnlyOnceTheWritesOfThatTimeAreKnownToHaveLanded(t *testing.T) {
	node := leaderless{newNode(t), new(repo.Landings), new(atomic.Bool)}
	c := serve(t, Options{Node: node}).withTable()
	passed := "SELECT id FROM t AS OF " + c.moment()
	c.must("SELECT SLEEP(0.3)", "DELETE FROM t WHERE id = 2")
	last := "SELECT id FROM t AS OF " + c.moment()
	c.must("SELECT SLEEP(2.3)")
	node.cut.Store(true)
	c.expect(passed, "1; 2")
	c.refused(last, 1297, "the leader cannot be asked")

	node.cut.Store(false)
	c.expect(last, "1")
	node.cut.Store(true)
	c.expect(last, "1")
}

// filledIn is a node that was resynced from position 4, and has since fetched the entries after position 6.
type filledIn struct {
	repo.Node
	entries repo.View
}

func (n filledIn) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return filledInLog{view, n.entries}, err
}

type filledInLog struct {
	repo.View
	entries repo.View
}

func (v filledInLog) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	switch {
	case after >= 6:
		return v.entries.Events(after)
	case after > 4:
		return func(yield func(reflog.Event, error) bool) {
			yield(reflog.Event{}, &reflog.PrunedError{After: after, Oldest: 6})
		}
	}
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range v.View.Events(after) {
			if event.Resync { // all that was done within it was undone
				event.Changes = nil
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestEntriesThatWereFilledInAfterAResyncAreUsedAndHideNoJump(t *testing.T) {
	node := newNode(t)
	writer := serve(t, Options{Node: node}).withTable()
	flicker := func(times int) {
		for range times {
			writer.must("CALL dolt_branch('x')", "CALL dolt_branch('-D', 'x')")
		}
	}
	writer.must("CALL dolt_tag('v1')")
	flicker(2)
	within := writer.moment()
	writer.must("CALL dolt_branch('edit')", "DELETE FROM `db/edit`.t WHERE id = 1")
	hash := writer.ask("SELECT hashof('edit')")
	writer.must("CALL dolt_branch('-D', 'edit')")
	flicker(300)
	entries, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer entries.Release()
	node.Resync(0, 4)

	c := serve(t, Options{Node: filledIn{node, entries}}).connect("db")
	falling := strings.Split(c.ask("SELECT position, kind FROM relaychain_log ORDER BY position DESC"), "; ")
	slices.Reverse(falling)
	c.expect("SELECT position, kind FROM relaychain_log ORDER BY position", strings.Join(falling, "; "))
	c.expect("SELECT id FROM `db/"+hash+"`.t", "2")
	c.expect("SELECT id FROM t AS OF "+within, "1; 2")
}

func TestAsOfATimeIsRefusedWhereAWrongClockLeftTheLogOutOfOrder(t *testing.T) {
	for _, skew := range []time.Duration{40 * time.Second, -40 * time.Second, time.Hour, -time.Hour} {
		node := newNode(t)
		c := serve(t, Options{Node: node}).withTable()
		before := c.moment()
		node.SetFaults(repotest.Faults{Skew: skew})
		c.must("DELETE FROM t WHERE id = 2")
		node.SetFaults(repotest.Faults{})
		after := c.moment()
		c.must("DELETE FROM t")
		c.refused("SELECT id FROM t AS OF "+before, 1049, "clock was wrong")
		c.refused("SELECT id FROM t AS OF "+after, 1049, "clock was wrong")
		if skew < 0 {
			c.expect("SELECT COUNT(*) FROM t AS OF "+c.moment(), "0")
		}
	}
}
