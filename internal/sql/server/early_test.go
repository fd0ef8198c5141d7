package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// distantLeader gives the next transaction an early view, if it has one.
type distantLeader struct {
	repo.Sequencer
	next chan repo.EarlyView
}

func (l distantLeader) Early(context.Context, repo.EarlyScope) repo.EarlyView {
	select {
	case view := <-l.next:
		return view
	default:
		return nil
	}
}

// slowView knows whether it was the latest once heard is closed.
type slowView struct {
	repo.View
	heard    chan struct{}
	isLatest bool
}

func (v slowView) Confirm(ctx context.Context) (bool, error) {
	err := parallel.Await(ctx, v.heard)
	return err == nil && v.isLatest, err
}

func (v slowView) Premise() reflog.Premise {
	if parallel.IsClosed(v.heard) {
		return reflog.Premise{}
	}
	return reflog.Premise{Term: 1}
}

func beginEarly(t *testing.T, isLatest bool) (client, other testClient, heard chan struct{}) {
	node := newNode(t)
	leader := distantLeader{node.Sequencer(), make(chan repo.EarlyView, 1)}
	server := serve(t, Options{Node: sequencedNode{node, leader}})
	client, other, heard = server.withTable(), server.connect("db"), make(chan struct{})
	view, err := node.Read(t.Context(), repo.Need{})
	if err != nil {
		t.Fatal(err)
	}
	leader.next <- slowView{view, heard, isLatest}
	client.must("BEGIN")
	return client, other, heard
}

func TestAQueryThatTimesOutBeforeItsViewIsConfirmedLeavesTheTransactionOpen(t *testing.T) {
	client, other, heard := beginEarly(t, true)
	client.must("INSERT INTO t VALUES (3, 30)")
	client.refused("SELECT /*+ MAX_EXECUTION_TIME(1) */ STD(v) FROM t", 3024, "")
	close(heard)
	client.must("COMMIT")
	other.expect(sumOfT, "60")
}

func TestAViewThatWasBehindIsTakenAgainIfNothingWasShownOfIt(t *testing.T) {
	for next, want := range map[string]string{sumOfT: "0", "SELECT STD(v) FROM t": "0", "COMMIT": ""} {
		client, other, heard := beginEarly(t, false)
		other.must("UPDATE t SET v = 0")
		close(heard)
		client.expect(next, want)
	}
	client, _, heard := beginEarly(t, false)
	client.must("DELETE FROM t WHERE id = 1")
	close(heard)
	client.refused(sumOfT, 1297, "rolled back")
}

func TestAWriteWhoseViewWasBehindRunsOnceMoreAndNotEarly(t *testing.T) {
	node := newNode(t)
	leader := distantLeader{node.Sequencer(), make(chan repo.EarlyView, 2)}
	server := serve(t, Options{Node: sequencedNode{node, leader}})
	client, other, heard := server.withTable(), server.connect("db"), make(chan struct{})
	close(heard)
	var views []repo.View
	for range cap(leader.next) {
		view, err := node.Read(t.Context(), repo.Need{})
		require.NoError(t, err)
		views = append(views, view)
	}
	other.must("INSERT INTO t VALUES (3, 30)")
	for _, view := range views {
		leader.next <- slowView{view, heard, false}
	}
	client.must("UPDATE t SET v = v + 1")
	require.Len(t, leader.next, 1)
	(<-leader.next).Release()
	client.expect(sumOfT, "63")
}
