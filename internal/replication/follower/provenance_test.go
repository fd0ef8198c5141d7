package follower_test

import (
	"context"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// joinsSeen is an origin that hands over the Joins of the node "leaf".
type joinsSeen struct {
	*origin
	joins chan protocol.Join
}

func (s joinsSeen) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	if join.Name == "leaf" {
		select {
		case s.joins <- join:
		default:
		}
	}
	return s.origin.Join(ctx, join)
}

func TestWhatRelaysPassUpIsSignedAndMarked(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	leader, seen := o.cluster.Node(t, "origin", status.Primary), joinsSeen{o, make(chan protocol.Join, 1)}
	server := peer.NewServer(leader, quiet)
	follower.Serve(server, o.store, o.exchange, seen)
	address, _ := peertest.Serve(t, server)
	upper := o.start("upper", status.Relay, address)
	lower := o.start("lower", status.Relay, upper.address)
	o.start("leaf", status.Replica, lower.address).requireCurrent()

	join := <-seen.joins
	require.True(t, join.Relayed)
	require.NoError(t, leader.CheckVouched("leaf", status.Replica, join.Claim(), join.Signature))
	for name, relayed := range map[string]bool{"upper": false, "lower": true, "leaf": true} {
		eventually(t, func() bool { return o.reportOf(name).Counter > 0 }, "a report of "+name)
		report := o.reportOf(name)
		require.Equal(t, relayed, report.Relayed, name)
		require.NoError(t, leader.CheckVouched(name, report.Status.Role, report.Claim(), report.Signature))
	}
}

func TestARelayDoesNotSignWhatAnotherSaysInItsName(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	relay.requireCurrent()
	forged := protocol.Up{Reports: []protocol.Report{{Process: protocol.Process{Name: "relay", Start: 99}}}}
	thief := protocol.NewDownstream("thief", status.Relay, nil)
	require.NoError(t, thief.Receive(0, forged))
	relay.Report(forged.Reports)
	eventually(t, func() bool { return o.reportOf("relay").Start == 99 }, "the report arrives")
	require.Equal(t, protocol.Provenance{Relayed: true}, o.reportOf("relay").Provenance)
}

func TestACertificateCrossesALinkOnce(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	leader := o.cluster.Node(t, "origin", status.Primary)
	uplink, err := faultnet.Listen(o.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = uplink.Close() })
	relay := o.start("relay", status.Relay, uplink.Addr())
	relay.requireCurrent()

	const reports = 200
	leaf, unsigned := o.cluster.Node(t, "leaf", status.Replica), 0
	pass := func(first uint64) {
		var batch []protocol.Report
		for i := range uint64(reports) {
			report := protocol.Report{Process: protocol.Process{Name: "leaf", Start: 1}, Counter: first + i}
			encoded, err := cbor.Marshal(report)
			require.NoError(t, err)
			unsigned, report.Signature = len(encoded), leaf.Vouch(report.Claim())
			batch = append(batch, report)
		}
		relay.Report(batch)
		eventually(t, func() bool { return o.reportOf("leaf").Counter == first+reports-1 }, "the reports arrive")
		last := o.reportOf("leaf")
		require.NoError(t, leader.CheckVouched("leaf", status.Replica, last.Claim(), last.Signature))
	}
	before := uplink.Bytes(faultnet.Up)
	pass(1)
	certificate := len(leaf.Keys().Certificate.Certificate[0])
	require.Less(t, int(uplink.Bytes(faultnet.Up)-before)/reports, unsigned+certificate)

	leaf = o.cluster.Node(t, "leaf", status.Replica) // with a renewed certificate
	pass(1 + reports)
}
