package replication_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/peer/peertest"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/replication"
	"github.com/relaychain/relaychain/internal/status"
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
	replication.Feed(server, o.store, distant{o})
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
	feed := protocol.Feed{Name: "leaf", Role: status.Replica}
	require.ErrorContains(t, feed.Receive(protocol.Up{Reports: []protocol.Report{wordyReport("leaf", 30_000)}}), "limit")
	twice := []protocol.Report{wordyReport("leaf", 1), wordyReport("leaf", 1)}
	require.ErrorContains(t, feed.Receive(protocol.Up{Reports: twice}), "limit")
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

// What a feeder accepts from below, it must be able to pass up.
func FuzzUp(f *testing.F) {
	seed, err := cbor.Marshal(protocol.Up{Ask: &protocol.Ask{ID: 1}, Reports: []protocol.Report{wordyReport("leaf", 10)}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := peer.Decode[protocol.Up](body)
		if feed := (protocol.Feed{Role: status.Relay}); err != nil || feed.Receive(m) != nil {
			return
		}
		body, err = cbor.Marshal(protocol.Up{Reports: m.Reports})
		require.NoError(t, err)
		require.LessOrEqual(t, len(body), peer.MaxRequest)
		_, err = peer.Decode[protocol.Up](body)
		require.NoError(t, err)
	})
}
