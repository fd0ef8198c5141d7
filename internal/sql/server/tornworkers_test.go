package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const globalLock, tableLock = "FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"

// expectTornDump has a worker begin and read after a write that followed the lock. It should see the lock's state, or someone
// should get an error.
func expectTornDump(t *testing.T, here testServer, worker func() testClient, lock, begin, end string) {
	holder := here.withTable()
	holder.must(lock, sumOfT)
	here.connectOtherProgram().must("UPDATE t SET v = 0")
	w := worker()
	answers := w.ask(begin) + w.ask(sumOfT) + holder.ask(end) + w.ask("COMMIT")
	knownbug.Open(t, "parallel-dump-still-torn", `"0"`, func(t require.TestingT) { require.Regexp(t, "^30$|error", answers) })
}

func TestAWorkerThatLooksLikeAnyReaderReadsThePositionOfTheLock(t *testing.T) {
	const unlock, disconnect = "UNLOCK TABLES", "COMMIT RELEASE"
	for name, dump := range map[string]struct {
		lock, begin, end                      string
		isOtherProcess, isElsewhere, isCutOff bool
	}{
		"of another process, elsewhere":          {globalLock, snapshot, unlock, true, true, false},
		"of another process, under a table lock": {tableLock, snapshot, unlock, true, false, false},
		"elsewhere, if the holder disconnects":   {globalLock, "BEGIN", disconnect, false, true, false},
		"elsewhere, under a table lock":          {tableLock, "BEGIN", unlock, false, true, false},
		"cut off, under a table lock":            {tableLock, snapshot, unlock, false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			node := newNode(t)
			here := serve(t, Options{Node: node})
			there := here
			if dump.isCutOff {
				there = serve(t, Options{Node: cutOffNode{node}})
			} else if dump.isElsewhere {
				there = serve(t, Options{Node: node})
			}
			worker := func() testClient { return there.connect("db") }
			if dump.isOtherProcess {
				worker = there.connectOtherProgram
			}
			expectTornDump(t, here, worker, dump.lock, dump.begin, dump.end)
		})
	}
}

// unheedingNode has a leader whose roll calls do not wait for the worker's node: that is a silent primary, or else a follower
// which is past its own bound on staleness.
type unheedingNode struct {
	*repotest.Node
	lacksVoter bool
}

func (n unheedingNode) CallRoll(context.Context, repo.RollOrder) (repo.Roll, error) {
	return repo.Roll{Worst: repo.RollAnswer{ClearFor: repo.AlwaysClear}, LacksVoter: n.lacksVoter}, nil
}

func TestAWorkerOnAPrimaryThatFallsSilentReadsThePositionOfTheLock(t *testing.T) {
	node := newNode(t)
	here, there := serve(t, Options{Node: unheedingNode{node, true}}), serve(t, Options{Node: node})
	expectTornDump(t, here, func() testClient { return there.connect("db") }, globalLock, "BEGIN", "UNLOCK TABLES")
}

func TestAWorkerWithALooseBoundOnACutOffNodeReadsThePositionOfTheLock(t *testing.T) {
	node := newNode(t)
	here, there := serve(t, Options{Node: unheedingNode{node, false}}), serve(t, Options{Node: cutOffNode{node}})
	expectTornDump(t, here, func() testClient {
		worker := there.connect("db")
		worker.must("SET @@relaychain_max_staleness = '10m'")
		return worker
	}, globalLock, snapshot, "UNLOCK TABLES")
}
