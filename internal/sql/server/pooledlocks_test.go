package server

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// cutOffNode is a follower that is within its bound on staleness, and has no way to a leader.
type cutOffNode struct{ *repotest.Node }

var errNoLeader = errors.New("no way to the leader")

func (cutOffNode) PostLock(context.Context, repo.LockNote) (repo.LockNews, error) {
	return repo.LockNews{}, errNoLeader
}

func (cutOffNode) CallRoll(context.Context, repo.RollOrder) (repo.Roll, error) {
	return repo.Roll{}, errNoLeader
}

func TestSnapshotsAndLocksNeedNoLeader(t *testing.T) {
	server := serve(t, Options{Node: cutOffNode{newNode(t)}})
	holder, pooled := server.withTable(), server.connect("db")
	holder.must("CREATE TABLE other (id INT PRIMARY KEY)", snapshot, sumOfT, "LOCK TABLES t READ", "UNLOCK TABLES")
	holder.must("LOCK TABLES t READ", sumOfT)
	pooled.must("SELECT * FROM other")
	holder.must("UNLOCK TABLES", "FLUSH TABLES WITH READ LOCK")
	pooled.must(snapshot, sumOfT)
}

func TestUnlockingFailsIfASnapshotElsewhereWentOnWithoutTheLeader(t *testing.T) {
	node := newNode(t)
	here, there := serve(t, Options{Node: node}), serve(t, Options{Node: cutOffNode{node}})
	holder, writer := here.withTable(), here.connectOtherProgram()
	for _, lock := range []string{"FLUSH TABLES WITH READ LOCK", "LOCK TABLES t READ"} {
		holder.must(lock, sumOfT)
		here.connect("db").must(snapshot)
		writer.must("UPDATE t SET v = v + 1")
		there.connect("db").must(snapshot)
		holder.refused("UNLOCK TABLES", 1213, "another position")
	}
}

func TestALockWhoseNodeHasDiedRefusesNoLaterDump(t *testing.T) {
	node := dyingNode{newNode(t), new(atomic.Bool)}
	here, there := serve(t, Options{Node: node}), serve(t, Options{Node: node.Node})
	first := here.withTable()
	first.must("FLUSH TABLES WITH READ LOCK")
	node.isDead.Store(true)
	first.must("COMMIT RELEASE")
	there.connectOtherProgram().must("UPDATE t SET v = 0")
	there.connect("db").must("FLUSH TABLES WITH READ LOCK")
	answer := there.connect("db").ask(snapshot)
	knownbug.Open(t, "abandoned-lock-refuses-next-dump", "on another node", func(t require.TestingT) { require.Empty(t, answer) })
}

// dyingNode tells the leader nothing once it is dead.
type dyingNode struct {
	*repotest.Node
	isDead *atomic.Bool
}

func (n dyingNode) PostLock(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	if n.isDead.Load() {
		return repo.LockNews{}, errNoLeader
	}
	return n.Node.PostLock(ctx, note)
}

// lateNode answers the first roll call only when the second comes, and the leader has given up on it by then.
type lateNode struct {
	*repotest.Node
	first *repo.RollCall
}

func (n lateNode) CallRoll(ctx context.Context, order repo.RollOrder) (repo.Roll, error) {
	if n.first.ID == "" {
		*n.first = order.RollCall
		return repo.Roll{}, nil
	}
	n.Readers().Answer(*n.first)
	return n.Node.CallRoll(ctx, order)
}

func TestARollCallThatArrivesLateForgivesNoWorker(t *testing.T) {
	node := newNode(t)
	here, there := serve(t, Options{Node: lateNode{node, new(repo.RollCall)}}), serve(t, Options{Node: node})
	holder := here.withTable()
	holder.must("FLUSH TABLES WITH READ LOCK")
	there.connectOtherProgram().must("UPDATE t SET v = 0")
	there.connect("db").must("BEGIN")
	holder.refused("UNLOCK TABLES", 1213, "another position")
}
