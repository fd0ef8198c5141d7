package follower_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// lateJoins is an origin that answers the Joins of the node "leaf" only once it is told to.
type lateJoins struct {
	*origin
	asked  *atomic.Int32
	answer chan struct{}
}

func (l lateJoins) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	if join.Name == "leaf" {
		l.asked.Add(1)
		select {
		case <-l.answer:
		case <-ctx.Done():
		}
	}
	return l.origin.Join(ctx, join)
}

func TestAJoinThatOutlastsItsCallerAnswersTheNextTry(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	late := lateJoins{o, new(atomic.Int32), make(chan struct{})}
	server := peer.NewServer(o.cluster.Node(t, "origin", status.Primary), quiet)
	follower.Serve(server, o.store, o.exchange, late)
	address, _ := peertest.Serve(t, server)
	uplink, err := faultnet.Listen(address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = uplink.Close() })
	relay := o.start("relay", status.Relay, uplink.Addr())
	relay.requireCurrent()
	uplink.SetOneWay(faultnet.Down, faultnet.Conditions{Delay: 2600 * time.Millisecond})
	eventually(t, func() bool {
		_, err := relay.Join(t.Context(), protocol.Join{Name: "first", Role: status.Replica})
		return err == nil && relay.credentials.Slack(uplink.Addr()) > 0
	}, "the relay knows that its link is late")

	join := protocol.Join{Name: "leaf", Role: status.Replica, Instance: 1}
	first, giveUp := context.WithCancel(t.Context())
	go func() {
		eventually(t, func() bool { return late.asked.Load() == 1 }, "the join goes up")
		giveUp()
	}()
	_, err = relay.Join(first, join)
	require.Error(t, err)

	start, err := relay.Join(whenAwaited{t.Context(), sync.OnceFunc(func() { close(late.answer) })}, join)
	require.NoError(t, err)
	require.NotZero(t, start)
	require.EqualValues(t, 1, late.asked.Load())
}

// whenAwaited calls do once somebody begins to wait on it.
type whenAwaited struct {
	context.Context
	do func()
}

func (w whenAwaited) Done() <-chan struct{} {
	w.do()
	return w.Context.Done()
}
