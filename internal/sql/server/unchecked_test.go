package server

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// The first commit lands, and its writer gives it up, just as the second has its turn and a view without it.
func TestACommitThatWasGivenUpHidesNoRival(t *testing.T) {
	node := newNode(t)
	watcher := &queueWatcher{Sequencer: node.Sequencer()}
	server := serve(t, Options{Node: sequencedNode{node, watcher}})
	second, first := server.withTable(), server.connect("db")
	for c, id := range map[testClient]string{first: "3", second: "4"} {
		c.must("BEGIN", "SELECT * FROM t WHERE id > 2 FOR UPDATE", "INSERT INTO t VALUES ("+id+", 0)")
	}
	submitted, released := make(chan struct{}), make(chan struct{})
	node.SetFaults(repotest.Faults{AfterSubmit: repo.ErrUnknownOutcome, BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		close(submitted)
		<-released
		return nil
	}})
	var committer sync.WaitGroup
	committer.Go(func() { assert.Contains(t, first.ask("COMMIT"), "error 1180") })
	<-submitted
	var views atomic.Int64
	watcher.inTurn.Store(new(func() {
		if views.Add(1) == 2 { // one is opened before the turn
			close(released)
			committer.Wait()
		}
	}))
	second.refused("COMMIT", 1213, "")
	server.connect("db").expect("SELECT id FROM t WHERE id > 2", "3")
}
