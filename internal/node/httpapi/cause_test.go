package httpapi_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestFindingsNameTheNodeToMend(t *testing.T) {
	var cluster status.Cluster
	add := func(name, upstream string, age time.Duration, state status.State, problems ...status.Problem) {
		cluster.Nodes = append(cluster.Nodes, status.Member{Age: age, Node: status.Node{
			Self: status.Self{Name: name, Peer: name + ":1"}, State: state, Problems: problems,
			Upstreams: []status.Upstream{{Address: upstream + ":1"}},
		}})
		if age > 0 {
			silence := status.Problem{Kind: status.Silent, About: name, Detail: name + " is gone"}
			cluster.Problems = append(cluster.Problems, silence)
		}
	}
	add("primary", "", 0, status.Ready)
	add("upper", "primary", time.Minute, status.Ready)
	add("lower", "upper", time.Minute, status.Ready)
	add("hidden", "lower", time.Minute+time.Second, status.Ready)
	add("long-dead", "lower", time.Hour, status.Ready)
	add("starved", "lower", 0, status.Stale)
	add("moved", "upper", 0, status.Ready,
		status.Problem{Kind: status.Unreachable, Upstream: "upper:1", Detail: "moved cannot follow upper:1: refused"})
	add("ring-a", "ring-b", 0, status.Stale)
	add("ring-b", "ring-a", 0, status.Stale)

	causes, details := map[string]string{}, map[string]string{}
	for _, f := range httpapi.Diagnose(cluster.Nodes[0].Node, cluster, nil).Findings {
		causes[f.Node], details[f.Node] = f.Cause, f.Detail
	}
	assert.Equal(t, map[string]string{
		"upper": "", "lower": "upper", "hidden": "upper", "long-dead": "", "starved": "upper", "moved": "upper",
		"ring-a": "ring-b", "ring-b": "ring-a",
	}, causes)
	assert.Equal(t, "hidden has not reported for 1m1s; its reports came through upper, so look at that first",
		details["hidden"])
	assert.Equal(t, "moved cannot follow upper (upper:1): refused", details["moved"])
}

func TestAnElectionIsOneFindingAndADeadVoterIsTheCauseOfItsLinks(t *testing.T) {
	link := []status.Problem{{Kind: status.Unreachable, About: "primary-1", Detail: "primary-2 cannot reach primary-1"}}
	leader := status.Node{Self: status.Self{Name: "primary-2"}, State: status.Ready, Problems: link}
	cluster := status.Cluster{Leader: "primary-2", Nodes: []status.Member{{Node: leader}}}
	for _, name := range []string{"primary-1", "relay-1", "replica-1"} {
		cluster.Nodes = append(cluster.Nodes, status.Member{Node: status.Node{Self: status.Self{Name: name}}, Age: -1})
	}
	s := httpapi.Diagnose(leader, cluster, nil)
	assert.False(t, s.Healthy)
	require.Len(t, s.Findings, 2)
	assert.Contains(t, s.Findings[0].Detail, "primary-2 has yet to hear from 3 of 4 nodes")
	assert.Equal(t, httpapi.Finding{Node: "primary-2", Problem: link[0], Cause: "primary-1"}, s.Findings[1])
}

func TestARefIsToldFromAMistypedOne(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("main")
	for query, want := range map[string]string{
		"database=ATLAS&ref=main":            `"database_exists":true,"incarnation":1,"hash"`,
		"database=atlas&ref=refs/heads/main": `"database_exists":true,"incarnation":1,"hash"`,
		"database=atlas&ref=mian":            `"database_exists":true,"incarnation":0}`,
		"database=atals&ref=main":            `"database_exists":false,"incarnation":0}`,
		"database=atlas":                     "both required",
	} {
		_, body := f.send(http.MethodGet, "/v1/ref?"+query, "")
		assert.Contains(t, body, want, query)
	}
}
