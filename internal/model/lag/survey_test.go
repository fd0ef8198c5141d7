package lag_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// The log has an entry for each millisecond, up to now.
const now = 1_000_000

var survey = lag.Survey{
	Silence:   3 * time.Second,
	TimeAfter: func(position reflog.Position) time.Time { return time.UnixMilli(int64(position) + 1) },
}

// chain is a leader, a relay and a replica with those lags. Their reports took 120 ms to come, and are 500 ms old.
func chain(lags ...int) *status.Cluster {
	c := &status.Cluster{Leader: "primary", Position: now, UnixMilli: now}
	for i, role := range []status.Role{status.Primary, status.Relay, status.Replica} {
		own := time.Duration(lags[i]) * ms
		c.Nodes = append(c.Nodes, status.Member{Age: 500 * ms, Node: status.Node{
			Self: status.Self{Name: string(role), Role: role}, State: status.Ready, Position: reflog.Position(now - 620 - lags[i]),
			Lag: &status.Lag{Entries: 9, Mean: own, Worst: own, UnixMicro: 1000 * (now - 620)},
		}})
		if i > 0 {
			c.Nodes[i].Feeds = []string{c.Nodes[i-1].Name}
		}
	}
	return c
}

func TestTheWorstLagAndItsCause(t *testing.T) {
	const primary, relay, replica = 0, 1, 2
	for name, c := range map[string]struct {
		cluster *status.Cluster
		spoil   func(nodes []status.Member)
		want    string
	}{
		"the way of the reports adds nothing": {chain(3, 4, 5), nil, "5ms on replica, by primary"},
		"a far link":                          {chain(3, 405, 406), nil, "406ms on replica, by relay from primary"},
		"a slow commit":                       {chain(500, 501, 502), nil, "502ms on replica, by primary"},
		"one slow commit, which the relay has yet to report": {chain(120, 4, 125), nil, "125ms on replica, by primary"},
		"one slow commit, which only the replica still reports": {chain(3, 4, 125), func(n []status.Member) {
			n[primary].Lag.Earlier = 120 * ms
		}, "125ms on replica, by primary"},
		"a starved replica": {chain(3, 4, 100), func(n []status.Member) { n[replica].OwnDelay = 80 * ms },
			"100ms on replica, by replica"},
		"a relay that passes entries on late": {chain(3, 10, 100), func(n []status.Member) { n[relay].OwnDelay = 80 * ms },
			"100ms on replica, by relay"},
		"a starved relay, whose worst wait is far above its usual": {chain(3, 190, 195), func(n []status.Member) {
			n[relay].OwnDelay, n[relay].Lag.Worst = 80*ms, 640*ms
		}, "640ms on relay, by relay"},
		"a far link to a relay that is also starved": {chain(3, 480, 485), func(n []status.Member) { n[relay].OwnDelay = 80 * ms },
			"485ms on replica, by relay from primary"},
		"a second feed makes up for a late one": {chain(3, 9, 50), func(n []status.Member) {
			n[replica].Feeds = []string{"relay", "primary"}
		}, "50ms on replica, by replica from primary"},
		"a stuck replica": {chain(3, 4, 5), func(n []status.Member) { n[replica].Position = now - 2621 },
			"over 2s on replica, by replica from relay"},
		"a silent relay": {chain(3, 4, 5), func(n []status.Member) {
			n[relay].Position, n[replica].Position, n[relay].Age, n[replica].Age = now-9001, now-9002, 9*time.Second, 9*time.Second
		}, "over 9.001s on replica, by relay"},
		"a replica that starts": {chain(3, 4, 5), func(n []status.Member) {
			n[replica].State, n[replica].Position, n[replica].Staleness = status.Copying, 0, -1
		}, "4ms on relay, by primary"},
		"an unheard replica":              {chain(3, 4, 5), func(n []status.Member) { n[replica].Age = -1 }, "over 4ms on relay, by primary"},
		"a replica of an earlier release": {chain(3, 4, 5), func(n []status.Member) { n[replica].Lag = nil }, "over 4ms on relay, by primary"},
		"a ring": {chain(3, 4, 50), func(n []status.Member) { n[relay].Feeds, n[primary].Lag = []string{"replica"}, nil },
			"50ms on replica, by replica from relay"},
	} {
		if c.spoil != nil {
			c.spoil(c.cluster.Nodes)
		}
		survey.Complete(c.cluster)
		sum := c.cluster.Lag
		got := fmt.Sprint(sum.Worst, " on ", sum.Node, ", by ", sum.Cause)
		if sum.AtLeast {
			got = "over " + got
		}
		if sum.Via != "" {
			got += " from " + sum.Via
		}
		assert.Equal(t, c.want, got, name)
	}
}

func TestAReplicaThatStandsStillNowAndThenIsBlamed(t *testing.T) {
	// It is stopped for 0.5 s in every 2 s. Its own delay is a median, and so shows nothing of that.
	c := chain(3, 4, 67)
	c.Nodes[2].Lag.Worst, c.Nodes[2].OwnDelay = 505*ms, ms
	survey.Complete(c)
	require.Equal(t, "replica", c.Lag.Cause)
	knownbug.Open(t, "dashboard-misleads", "a sound link is blamed", func(t require.TestingT) {
		require.Empty(t, c.Lag.Via, "a sound link is blamed")
	})
}

func TestALinksDelayLeavesOutThatOfItsEnds(t *testing.T) {
	c := chain(3, 50, 100)
	c.Nodes[2].OwnDelay = 45 * ms
	survey.Complete(c)
	assert.Nil(t, c.Nodes[0].Hop)
	assert.Equal(t, &status.Hop{From: "primary", Link: 47 * ms}, c.Nodes[1].Hop)
	assert.Equal(t, &status.Hop{From: "relay", Link: 5 * ms}, c.Nodes[2].Hop)
}

func TestASurveyLeavesTheReportsAsTheyAre(t *testing.T) {
	c := chain(3, 4, 5)
	c.Nodes[2].Position = 1
	reported := c.Nodes[2].Lag
	survey.Complete(c)
	assert.True(t, c.Nodes[2].Lag.AtLeast)
	assert.Equal(t, chain(3, 4, 5).Nodes[2].Lag, reported)
}

func TestTheHistoryKeepsThePeaksOfOneHour(t *testing.T) {
	var h lag.History
	for second := range int64(3 * 3600) {
		point := status.ClusterLag{UnixMilli: 1000 * second, Worst: ms, Median: ms, Node: "usual"}
		if second%3600 == 15 {
			point.Worst, point.Node = time.Second, "late"
		}
		h.Add(point)
	}
	points := h.Points()
	require.Len(t, points, 360)
	assert.Equal(t, status.ClusterLag{UnixMilli: 7215_000, Worst: time.Second, Median: ms, Node: "late"}, points[1])

	h.Add(status.ClusterLag{UnixMilli: 7230_000}) // the clock goes back
	assert.Len(t, h.Points(), 4)
}

func BenchmarkASurveyOfAThousandNodes(b *testing.B) {
	c := chain(3, 4, 5)
	for i := range 997 {
		c.Nodes = append(c.Nodes, c.Nodes[2])
		c.Nodes[3+i].Name = fmt.Sprint("replica-", i)
	}
	for b.Loop() {
		survey.Complete(c)
	}
}
