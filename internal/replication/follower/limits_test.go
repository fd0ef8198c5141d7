package follower_test

import (
	"context"
	"flag"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// distant is an origin whose answer to a join takes as long as several hops of slow links.
type distant struct{ *origin }

func (d distant) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	time.Sleep(5500 * time.Millisecond)
	return d.origin.Join(ctx, join)
}

func TestAFollowerFarFromThePrimaryJoins(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	server := peer.NewServer(o.cluster.Node(t, "origin", status.Primary), quiet)
	follower.Serve(server, o.store, o.exchange, distant{o})
	address, _ := peertest.Serve(t, server)
	o.start("leaf", status.Replica, address).requireCurrent()
}

func wordyReport(name string, detail int) protocol.Report {
	return protocol.Report{
		Process: protocol.Process{Name: name, Start: 1}, Counter: 1,
		Status: status.Node{Problems: []status.Problem{{Kind: status.Disk, Detail: strings.Repeat("x", detail)}}},
	}
}

func TestWordyReportsDoNotBreakARelaysLink(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	relay.requireCurrent()
	var reports []protocol.Report
	for i := range 1000 {
		reports = append(reports, wordyReport(fmt.Sprint("r", i), 6000))
	}
	relay.Report(reports)
	eventually(t, func() bool { return o.reportOf("r999").Counter == 1 }, "all reports arrive")
}

func TestAnOversizedReportIsRefused(t *testing.T) {
	downstream := protocol.NewDownstream("leaf", status.Replica, nil)
	require.ErrorContains(t,
		downstream.Receive(0, protocol.Up{Reports: []protocol.Report{wordyReport("leaf", 30_000)}}), "limit")
	twice := []protocol.Report{wordyReport("leaf", 1), wordyReport("leaf", 1)}
	require.ErrorContains(t, downstream.Receive(0, protocol.Up{Reports: twice}), "limit")
}

func TestANodeWithManyUpstreamsShortensItsOwnReport(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	upstreams := []string{o.address}
	for i := range 100 {
		upstreams = append(upstreams, fmt.Sprint(strings.Repeat("no port ", 30), i))
	}
	o.start("leaf", status.Replica, upstreams...).requireCurrent()
	eventually(t, func() bool { return o.reportOf("leaf").Status.State == status.Ready }, "the report arrives")
}

// What a distributor accepts from below, it must be able to pass up.
func FuzzUp(f *testing.F) {
	seed, err := cbor.Marshal(protocol.Up{
		Ask: &protocol.Ask{ID: 1}, Reports: []protocol.Report{wordyReport("leaf", 10)},
	})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := peer.Decode[protocol.Up](body)
		if downstream := (protocol.NewDownstream("", status.Relay, nil)); err != nil || downstream.Receive(0, m) != nil {
			return
		}
		body, err = cbor.Marshal(protocol.Up{Reports: m.Reports})
		require.NoError(t, err)
		require.LessOrEqual(t, len(body), peer.MaxRequest)
		_, err = peer.Decode[protocol.Up](body)
		require.NoError(t, err)
	})
}

// emptyHost has no log, and does nothing that it is told.
type emptyHost struct{}

func (emptyHost) Head() reflog.Head                            { return reflog.Head{} }
func (emptyHost) Durable() reflog.Head                         { return reflog.Head{} }
func (emptyHost) Oldest() reflog.Position                      { return 0 }
func (emptyHost) HashAt(p reflog.Position) (reflog.Hash, bool) { return reflog.Hash{}, p == 0 }
func (emptyHost) Send(string, protocol.Up)                     {}
func (emptyHost) Unread(string) uint64                         { return 0 }
func (emptyHost) HangUp(string)                                {}
func (emptyHost) CallOff(protocol.JobKind)                     {}
func (emptyHost) IsShipping(string) bool                       { return false }
func (emptyHost) Start(protocol.Job)                           {}
func (emptyHost) Waits(time.Duration) protocol.Waits           { return protocol.Waits{} }
func (emptyHost) Describe(*status.Node)                        {}
func (emptyHost) Needed() reflog.Position                      { return 0 }
func (emptyHost) IsArchive() bool                              { return false }
func (emptyHost) Stored() reflog.Position                      { return 0 }
func (emptyHost) Copied() uint64                               { return 0 }

// challengeSeen notes the challenge of the node's latest ask.
type challengeSeen struct {
	emptyHost
	challenge *protocol.Challenge
}

func (h challengeSeen) Send(_ string, m protocol.Up) {
	if m.Ask != nil {
		*h.challenge = m.Ask.Challenge
	}
}

// Whatever comes down a link, a node is ready only on a proof of the head that it has.
func FuzzDown(f *testing.F) {
	offer, err := cbor.Marshal(protocol.Offer{
		Sequence: 1, Route: protocol.Route{Path: []string{"origin"}, Rules: protocol.Rules{Forgotten: []string{"x"}}},
	})
	require.NoError(f, err)
	proof, err := cbor.Marshal(protocol.Proof{Ask: protocol.Ask{ID: 1}})
	require.NoError(f, err)
	f.Add(offer, proof)
	f.Fuzz(func(t *testing.T, offerBody, proofBody []byte) {
		offer, _ := peer.Decode[protocol.Offer](offerBody)
		proof, _ := peer.Decode[protocol.Proof](proofBody)
		config := protocol.Config{Self: status.Self{Name: "leaf"}, Settings: settings("up")}
		core := protocol.NewFollower(0, config, challengeSeen{challenge: &proof.Ask.Challenge})
		core.Connected(0, "up", "origin")
		core.Finished(0, protocol.Job{Kind: protocol.JoinCluster}, 1, nil)
		core.Offered(0, "up", offer)
		core.Proved(0, "up", proof)
		core.Tick(time.Second)
		if core.Status(time.Second).State == status.Ready {
			require.Zero(t, proof.Head.Position)
			require.Zero(t, proof.Head.Hash)
		}
	})
}

var hugeRefs = flag.Int("refs", 60_000, "how many refs one entry creates and another drops")

func TestHugeEntriesCrossLinksSnapshotsAndBackfills(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	target := o.create("main", 1)
	leaf := o.start("leaf", status.Replica, o.start("relay", status.Relay, o.address).address)
	leaf.requireCurrent()
	apply := func(p *reflog.Proposal) {
		view := o.store.View()
		defer view.Release()
		entry, err := reflog.Next(view.Head(), view, p, time.Now())
		require.NoError(t, err)
		require.NoError(t, o.store.Apply(t.Context(), store.Batch{Record: store.Record{Entry: o.signed(entry)}}))
	}
	push := &reflog.Proposal{Database: "many", Scope: reflog.CreateDatabase}
	for i := range *hugeRefs {
		push.Updates = append(push.Updates, reflog.Update{Name: fmt.Sprint("refs/heads/branch-", i), Target: target})
	}
	apply(push)
	o.steer(func(r *protocol.Route) { r.Rules.Floor = 1 })
	collect(t, o.store, 1)
	late := o.start("late", status.Relay, o.address)
	eventually(t, func() bool { return reflect.DeepEqual(late.store.Head(), o.store.Head()) }, "the late relay takes a snapshot")
	apply(&reflog.Proposal{Database: "many", Scope: reflog.DropDatabase})
	leaf.requireCurrent()
	late.requireCurrent()
	eventually(t, func() bool { return late.store.Oldest() == 1 }, "the late relay fills in its log")
}
