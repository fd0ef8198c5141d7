package primary

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func (r *rig) narrowLink(t *testing.T, from, to *node) {
	narrow, err := faultnet.ListenOn(r.network, to.voter.Address)
	require.NoError(t, err)
	t.Cleanup(func() { narrow.Close() })
	narrow.Set(faultnet.Conditions{BytesPerSecond: 50 << 10, Queue: 200 * time.Millisecond})
	r.redirect(from, to, narrow.Addr())
}

// narrowConnections caps each connection by itself. Raft's messages then wait behind no chunks, so no leader is replaced as slow.
func (r *rig) narrowConnections(t *testing.T, from, to *node) {
	socket, err := r.network.Listen()
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := r.network.Dial(t.Context(), to.voter.Address)
		if err != nil {
			return
		}
		defer context.AfterFunc(t.Context(), func() { far.Close() })()
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		for buffer := make([]byte, 1<<10); err == nil; {
			var n int
			if n, err = far.Read(buffer); err == nil {
				_, err = near.Write(buffer[:n])
			}
			parallel.Sleep(t.Context(), time.Duration(n)*time.Second/(20<<10))
		}
	}
	go func() {
		for near, err := socket.Accept(); err == nil; near, err = socket.Accept() {
			go carry(near)
		}
	}()
	r.redirect(from, to, socket.Addr().String())
}

// redirect holds for what a node dials after its next start.
func (r *rig) redirect(from, to *node, address string) {
	earlier := r.configure
	r.configure = func(opts *Options) {
		if earlier != nil {
			earlier(opts)
		}
		for i, voter := range opts.Peers {
			if voter == to.voter && opts.Self.Name == from.voter.Name {
				opts.Peers[i].Address = address
			}
		}
	}
}

func TestTheLeaderTakesAShipmentFromAnotherIfItsLinkToTheMakerIsNarrow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, others := r.roles()
		leader, maker := others[0], others[1]
		r.narrowLink(t, leader, maker)
		leader.stop()
		leader.start()
		r.awaitReady(leader)
		r.await("the lead to pass", func() bool { return leader.HandOver(t.Context(), leader.name) == nil })
		r.agree(maker.create("big", chunktest.Shape{Depth: 3, Fanout: 32, LeafSize: 4096}))
	})
}

func TestTheLeaderTakesAShipmentFromAnyOfFiveVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 5, nil)
		wide, others := r.roles()
		leader, maker := others[0], others[1]
		for _, n := range others[1:] {
			r.narrowConnections(t, leader, n)
		}
		// The one voter with a wide link to the leader is the last to have the shipment.
		wide.distance.Store(int64(500 * time.Millisecond))
		leader.stop()
		leader.start()
		r.awaitReady(leader)
		r.await("the lead to pass", func() bool { return leader.HandOver(t.Context(), leader.name) == nil })
		maker.shows(maker.create("big", chunktest.Shape{Depth: 3, Fanout: 24, LeafSize: 4096}))
	})
}

// The narrow link would need over a minute for the commits, while the voter's other link is idle.
func TestAVoterTakesACommitFromAnotherIfItsLinkToTheLeaderIsNarrow(t *testing.T) {
	t.Parallel()
	big := chunktest.Shape{Depth: 3, Fanout: 24, LeafSize: 4096}
	for _, way := range []string{"shipment", "pull", "shipment that the other has lost"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				leader, others := r.roles()
				straggler := others[0]
				r.narrowLink(t, straggler, leader)
				straggler.stop()
				if way != "pull" {
					straggler.start()
					r.awaitReady(straggler)
				}
				first, second := leader.create("first", big), leader.create("second", big)
				if way == "pull" {
					straggler.start()
				} else if way != "shipment" {
					others[1].stop()
					others[1].start()
				}
				r.await("the commits", func() bool { return straggler.store.Head().Position == leader.store.Head().Position })
				r.agree(first, second)
			})
		})
	}
}
