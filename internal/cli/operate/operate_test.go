package operate

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

func answering[Body any](t *testing.T, code int, body Body) *httptest.Server {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(code)
		assert.NoError(t, json.NewEncoder(w).Encode(body))
	}))
	t.Cleanup(node.Close)
	return node
}

func TestWaitCountsAWriteThatTheLeaderHasYetToApply(t *testing.T) {
	replica := status.Member{Node: status.Node{Self: status.Self{Name: "replica-1", Role: status.Replica}, Position: 6}}
	voter := answering(t, http.StatusOK, httpapi.Status{
		Node: status.Node{Position: 7}, Cluster: &status.Cluster{Position: 6, Nodes: []status.Member{replica}},
	})
	client, err := httpapi.NewClient(voter.URL, httpapi.Login{})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	spread, err := Wait(ctx, client, Goal{}, func(httpapi.Progress) { cancel() })
	require.NoError(t, err)
	assert.Equal(t, Spread{Position: 7, Lacking: []string{"replica-1"}}, spread)
}

type laggingRelay struct{ Candidate }

func (laggingRelay) Describe(context.Context, httpapi.PromoteRequest) (Description, error) {
	self := Description{Name: "relay-1"}
	self.Confirmed.Position, self.Head.Position, self.Others = 5, 5, true
	return self, nil
}

func TestOnlyANodeThatIsDownIsLeftOutOfAPromotion(t *testing.T) {
	objection := func(address string) error {
		survivors, err := Survey(t.Context(), "", []string{address}, httpapi.Login{})
		require.NoError(t, err)
		plan, err := PlanPromotion(t.Context(), laggingRelay{}, survivors)
		require.NoError(t, err)
		plan.MayMissJoined = false
		return plan.Objection()
	}
	node := answering(t, http.StatusUnauthorized, httpapi.Error{
		Status: http.StatusUnauthorized, Message: "access denied",
	})
	assert.ErrorContains(t, objection(node.URL), "access denied")
	assert.ErrorContains(t, objection("no port"), "not an address")
	node.Close()
	assert.NoError(t, objection(node.URL))
}

func TestALaggingVoterDoesNotHideAWorkingLeader(t *testing.T) {
	leaderAfter := func(troubled string) string {
		return survivorOf(httpapi.Status{
			Cluster:  &status.Cluster{Leader: "primary-1"},
			Findings: []httpapi.Finding{{Node: troubled, Problem: status.Problem{Kind: status.NoQuorum}}},
		}).Leader
	}
	assert.Equal(t, "primary-1", leaderAfter("primary-3"))
	assert.Empty(t, leaderAfter("primary-1"))
}

func TestASurvivorThatIsBehindMayStillHaveALostCommit(t *testing.T) {
	plan := Promotion{
		Position: 9, LostRefs: []promotion.LostRef{{Database: "atlas", Ref: "import", Since: 8}},
		Survivors: []Survivor{{Name: "replica-1", Position: 8, Whole: 8}},
	}
	assert.ErrorContains(t, plan.Objection(), "replica-1 has the commit")
	plan.Survivors[0].Whole = 7
	assert.NoError(t, plan.Objection())
}

func TestASurvivorThatKeepsSomeRefsMayHaveALostCommit(t *testing.T) {
	objection := func(keeps reflog.Selection) error {
		replica := status.Node{Self: status.Self{Name: "replica-1"}, Position: 8, Whole: 8, Partial: true}
		return Promotion{
			Position: 9, LostRefs: []promotion.LostRef{{Database: "atlas", Ref: "refs/heads/import", Since: 8}},
			Survivors: []Survivor{survivorOf(httpapi.Status{Node: replica, Keeps: keeps})},
		}.Objection()
	}
	only := func(database string) reflog.Selection {
		return reflog.Selection{Partial: true, Patterns: []reflog.Pattern{{Database: database, Name: "*"}}}
	}
	assert.ErrorContains(t, objection(only("atlas")), "replica-1 may have the commit")
	assert.ErrorContains(t, objection(reflog.Selection{}), "replica-1 may have the commit", "it does not say which")
	assert.NoError(t, objection(only("other")))
}

func TestReplicasThatKeepLittleCrowdOutNoSourceOfALostCommit(t *testing.T) {
	survivors := []Survivor{{Name: "relay", peer: "relay:7401", Whole: 8}}
	for range 100 {
		survivors = append(survivors,
			Survivor{peer: "nothing:7401", Whole: 10, Lacking: true, keeps: reflog.Selection{Partial: true}},
			Survivor{peer: "some:7401", Whole: 9, Lacking: true})
	}
	sources := requestAmong(survivors).Sources
	assert.Contains(t, sources, "relay:7401")
	assert.NotContains(t, sources, "nothing:7401")
}

func TestASurvivorThatRefusesTheAccountIsNoReasonToForce(t *testing.T) {
	replica := answering(t, http.StatusUnauthorized, httpapi.Error{Status: http.StatusUnauthorized, Message: "who?"})
	survivors, err := Survey(t.Context(), "", []string{replica.URL}, httpapi.Login{})
	require.NoError(t, err)
	objection := Promotion{Position: 9, Survivors: survivors}.Objection()
	require.ErrorContains(t, objection, "--survivor-user")
	assert.NotContains(t, objection.Error(), "--force")
}

func TestAFollowerIsWholeOnlyOnItsWordDuringTheWait(t *testing.T) {
	relay := status.Member{Node: status.Node{Self: status.Self{Name: "relay-1", Role: status.Relay}}, Age: time.Second}
	relay.Position, relay.Whole = 4, 4
	cluster := &status.Cluster{Position: 4, Nodes: []status.Member{relay}}
	goal := Goal{Position: &cluster.Position, Whole: true}
	assert.False(t, goal.spreadIn(cluster, time.Millisecond).Done, "it may have been emptied since")
	assert.True(t, goal.spreadIn(cluster, 2*time.Second).Done)
}

func TestWaitTakesNoGoalFromALeaderThatMayBeDeposed(t *testing.T) {
	voter := answering(t, http.StatusOK, httpapi.Status{
		Cluster: &status.Cluster{Leader: "primary-1", Position: 5, Unconfirmed: true},
	})
	client, err := httpapi.NewClient(voter.URL, httpapi.Login{})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	spread, err := Wait(ctx, client, Goal{}, func(httpapi.Progress) {})
	assert.Error(t, err)
	assert.False(t, spread.Done)
}
