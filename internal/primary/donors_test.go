package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// narrowLink holds for what a node dials after its next start.
func (r *rig) narrowLink(t *testing.T, from, to *node) {
	narrow, err := faultnet.Listen(to.voter.Address)
	require.NoError(t, err)
	t.Cleanup(func() { narrow.Close() })
	narrow.Set(faultnet.Conditions{BytesPerSecond: 50 << 10, Queue: 200 * time.Millisecond})
	r.configure = func(opts *Options) {
		for i, voter := range opts.Peers {
			if voter == to.voter && opts.Self.Name == from.voter.Name {
				opts.Peers[i].Address = narrow.Addr()
			}
		}
	}
}

func TestTheLeaderTakesAShipmentFromAnotherIfItsLinkToTheMakerIsNarrow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	_, others := r.roles()
	leader, maker := others[0], others[1]
	r.narrowLink(t, leader, maker)
	leader.stop()
	leader.start()
	r.awaitReady(leader)
	r.await("the lead to pass", func() bool { return leader.HandOver(t.Context(), leader.name) == nil })
	r.agree(maker.create("big", chunktest.Shape{Depth: 3, Fanout: 32, LeafSize: 4096}))
}

// The narrow link would need over a minute for the commits, while the voter's other link is idle.
func TestAVoterTakesACommitFromAnotherIfItsLinkToTheLeaderIsNarrow(t *testing.T) {
	t.Parallel()
	big := chunktest.Shape{Depth: 3, Fanout: 24, LeafSize: 4096}
	for _, way := range []string{"shipment", "pull", "shipment that the other has lost"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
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
	}
}
