package console_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/cli/console"
	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func lagOf(ms int) *status.Lag {
	d := time.Duration(ms) * time.Millisecond
	return &status.Lag{Entries: 1, Mean: d, Worst: d}
}

// show prints a healthy cluster, after spoil has seen each member.
func show(topology config.Topology, all bool, spoil func(*status.Member)) string {
	cluster := status.Cluster{ID: "c", Position: 9, Floor: 4, Leader: "primary-1", FloorHeldBy: "replica-1"}
	for _, m := range topology.Nodes {
		member := status.Member{Held: time.Minute, Node: status.Node{
			Self:  status.Self{Name: m.Name, Role: m.Role, Version: "v1", HTTP: "h:1"},
			State: status.Ready, Position: 9, Whole: 9,
			Staleness: time.Second, Lag: lagOf(5),
		}}
		for i, upstream := range m.Upstreams {
			member.Upstreams = append(member.Upstreams, status.Upstream{Name: upstream, Following: i == 0})
			member.Feeds = append(member.Feeds, upstream)
		}
		spoil(&member)
		cluster.Nodes = append(cluster.Nodes, member)
	}
	lag.Survey{Silence: time.Minute, TimeAfter: func(reflog.Position) (unknown time.Time) { return }}.Complete(&cluster)
	var out strings.Builder
	console.Status(&out, httpapi.Diagnose(cluster.Nodes[0].Node, cluster, nil), all)
	return out.String()
}

func TestProblemsComeFirstAndAlikeReplicasAreSummedUp(t *testing.T) {
	assert.Equal(t, `Cluster c, epoch 0: 15 nodes, led by primary-1, at position 9
Floor 4, held by replica-1, which has used 1m0s of its hold
Lag 5ms at the median, and over 406ms at worst, on replica-3; the largest part arises on the link from relay-1 to replica-3

PROBLEM [not_ready] replica-1 is stale: it refuses reads until it has a new proof from the primary
note    [resync] clear  [2J

NODE                 STATE  POSITION  LAG      LINK   OWN   WHOLE      HITS    STALENESS  DISK   VERSION  HTTP  FEEDS
primary-1            ready  9         2ms      -      -     yes        -       1s         0 B    v1       h:1   -
└─ relay-1           ready  9         5ms      3ms    -     yes        -       1s         0 B    v1       h:1   primary-1
   ├─ replica-1      stale  4         unknown  -      -     at 3       -       1m0s       0 B    v1       h:1   relay-1, relay-2
   ├─ 5 replicas     ready  ≥ 9       406ms    401ms  -     yes        -       ≤ 1s       ≤ 0 B  v1       -     relay-1, relay-2
   └─ relay-2        ready  9         90ms     5ms    80ms  kept refs  99.99%  1s         0 B    v1       h:1   relay-1
      └─ 6 replicas  ready  ≥ 9       5ms      0ms    -     yes        -       ≤ 1s       ≤ 0 B  v1       -     relay-2, relay-1
`, show(config.Standard(1, 2, 12), false, func(m *status.Member) {
		switch m.Name {
		case "primary-1":
			m.Lag = lagOf(2)
		case "replica-3":
			m.Lag = lagOf(406)
		case "replica-1":
			m.Lag = nil
			m.State, m.Position, m.Whole, m.Staleness = status.Stale, 4, 3, time.Minute
		case "relay-2":
			m.Partial, m.LocalReads, m.RemoteReads = true, 999_999, 1
			m.Lag, m.OwnDelay = lagOf(90), 80*time.Millisecond
		case "relay-1":
			m.Problems = []status.Problem{{Kind: status.Resynced, Detail: "clear \x1b[2J"}}
		}
	}))
}

func TestAThousandNodesFitOnAScreenOrTwo(t *testing.T) {
	ring := func(m *status.Member) {
		if m.Name == "relay-1" {
			m.Upstreams[0].Name = "relay-6"
		}
		if m.Role == status.Replica && strings.HasSuffix(m.Name, "7") {
			m.Age = time.Hour
		}
	}
	shape := config.Standard(3, 10, 1000)
	assert.Less(t, strings.Count(show(shape, false, ring), "\n"), 50)
	rows := show(shape, true, ring)
	rows = rows[strings.Index(rows, "NODE"):]
	for _, m := range shape.Nodes {
		assert.Equal(t, 1, strings.Count(rows, m.Name+" "), m.Name)
	}
}

func TestANodeThatIsCutOffShowsItsLinks(t *testing.T) {
	self := status.Node{Self: status.Self{Name: "r", Role: status.Replica}, State: status.Stale,
		Upstreams: []status.Upstream{{Address: "up:1"}}}
	s := httpapi.Diagnose(self, status.Cluster{}, errors.New("no route"))
	assert.False(t, s.Healthy)
	var out strings.Builder
	console.Status(&out, s, false)
	assert.Contains(t, out.String(), "r cannot reach the leader, and shows only itself: no route")
	assert.Contains(t, out.String(), "upstream up:1: not connected")
}
