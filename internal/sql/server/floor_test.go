package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// flooredNode has heard of a floor that is not where its log begins.
type flooredNode struct {
	*repotest.Node
	floor atomic.Uint64
	// While it is filling, its views have no log. A read that waits for the log ends that, unless it is stuck.
	filling, stuck atomic.Bool
	// filled is how many of the last entries it has all the same.
	filled reflog.Position
}

func (n *flooredNode) Floor() reflog.Position { return reflog.Position(n.floor.Load()) }

func (n *flooredNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.Log && n.stuck.Load() {
		return nil, fmt.Errorf("%w: it has yet to fill in its log", repo.ErrStale)
	} else if need.Log {
		n.filling.Store(false)
	}
	view, err := n.Node.Read(ctx, need)
	if err == nil && n.filling.Load() {
		view = withoutLog{view, n.filled}
	}
	return view, err
}

type withoutLog struct {
	repo.View
	filled reflog.Position
}

func (v withoutLog) OldestEvent() reflog.Position { return v.Head().Position - v.filled }

// leftCommit returns the hash of a commit that no branch reaches any more.
func leftCommit(c testClient) string {
	c.must("CALL dolt_branch('gone')", "DELETE FROM `db/gone`.t WHERE id = 2")
	hash := c.ask("SELECT dolt_hashof('gone')")
	c.must("CALL dolt_branch('-D', 'gone')")
	return hash
}

func TestACommitThatNoRefReachesEndsAtTheFloorAndNotAtTheNextCollection(t *testing.T) {
	node := &flooredNode{Node: newNode(t)}
	c := serve(t, Options{Node: node}).withTable()
	query := "SELECT id FROM `db/" + leftCommit(c) + "`.t"
	reached := "SELECT id FROM `db/" + c.ask("SELECT dolt_hashof('main')") + "`.t"
	var deleted uint64
	_, _ = fmt.Sscan(c.ask("SELECT relaychain_position()"), &deleted)

	node.floor.Store(deleted - 1)
	c.must("BEGIN")
	c.expect(query, "1")
	node.floor.Store(deleted)
	c.expect(query, "1")
	c.must("COMMIT")
	c.refused(query, 1049, "not found")
	c.expect(reached, "1; 2")
}

func TestANodeThatIsFillingInItsLogDoesNotSayThatThePastIsGone(t *testing.T) {
	node := &flooredNode{Node: newNode(t)}
	c := serve(t, Options{Node: node}).withTable()
	hash, then := leftCommit(c), c.moment()
	c.must("DELETE FROM t WHERE id = 1")
	other := leftCommit(c)
	for query, want := range map[string]string{
		"SELECT id FROM `db/" + hash + "`.t":           "1",
		"SELECT COUNT(*) FROM t AS OF '" + other + "'": "0",
		"SELECT id FROM t AS OF " + then:               "1; 2",
	} {
		node.filling.Store(true)
		node.stuck.Store(true)
		c.refused(query, 1297, "yet to fill in")
		node.stuck.Store(false)
		c.expect(query, want)
	}
}

func TestAQueryThatMeetsAnUnfilledLogAmongItsRowsIsNotRunAgain(t *testing.T) {
	node := &flooredNode{Node: newNode(t)}
	c := serve(t, Options{Node: node}).withTable()
	hash := leftCommit(c)
	for _, query := range []string{
		"SELECT id, dolt_hashof(IF(id = 1, 'main', '" + hash + "')) IS NULL FROM t",
		"SELECT COUNT(*) > 0, 0 FROM relaychain_log WHERE position > 1",
	} {
		node.filling.Store(true)
		c.refused(query, 1297, "try again")
		c.must(query)
	}
}

func TestANodeThatIsFillingInItsLogGivesNoPartOfItForTheWhole(t *testing.T) {
	node := &flooredNode{Node: newNode(t)}
	c := serve(t, Options{Node: node}).withTable()
	leftCommit(c)
	for _, query := range []string{
		"SELECT COUNT(*) FROM relaychain_log WHERE kind = 'delete'",
		"SELECT MIN(position) FROM relaychain_log",
		"SELECT position FROM relaychain_log WHERE position >= 1",
		"SELECT position FROM relaychain_log ORDER BY position DESC",
		"SELECT position FROM relaychain_log WHERE position < 3 ORDER BY position DESC LIMIT 1",
	} {
		whole := c.ask(query)
		node.filling.Store(true)
		node.stuck.Store(true)
		c.refused(query, 1297, "yet to fill in")
		node.stuck.Store(false)
		c.refused(query, 1297, "try again")
		c.expect(query, whole)
	}
}

func TestANodeThatIsFillingInItsLogGivesItsLastChange(t *testing.T) {
	node := &flooredNode{Node: newNode(t), filled: 1}
	c := serve(t, Options{Node: node}).withTable()
	leftCommit(c)
	node.filling.Store(true)
	node.stuck.Store(true)
	c.expect("SELECT kind FROM relaychain_log ORDER BY position DESC LIMIT 1", "delete")
	c.refused("SELECT kind FROM relaychain_log ORDER BY position DESC LIMIT 2", 1297, "yet to fill in")
}

func TestABranchAtAHashWaitsUntilTheLogIsFilledIn(t *testing.T) {
	node := &flooredNode{Node: newNode(t)}
	c := serve(t, Options{Node: node}).withTable()
	call := "CALL dolt_branch('back', '" + leftCommit(c) + "')"
	node.filling.Store(true)
	node.stuck.Store(true)
	c.refused(call, 1297, "yet to fill in")
	node.stuck.Store(false)
	c.expect(call, "0")
}
