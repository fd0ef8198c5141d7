package operate

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

// described is a node that has these entries.
type described struct {
	Candidate
	name string
	plan promotion.Plan
}

func followerAt(position reflog.Position) described {
	head := reflog.Mark{Position: position}
	return described{name: "follower", plan: promotion.Plan{Confirmed: head, Head: head}}
}

// voterAt knows position 11 to be confirmed. Its Raft log goes on to a later one, and ends in a term.
func voterAt(name string, position reflog.Position, term uint64) described {
	return described{name: name, plan: promotion.Plan{
		Confirmed: reflog.Mark{Position: 11}, Head: reflog.Mark{Position: position},
		Log: consensus.LogEnd{Group: consensus.Group{ID: 1}, Last: consensus.Point{Term: term, Index: uint64(position)}},
	}}
}

func (d described) Describe(context.Context, httpapi.PromoteRequest) (self Description, _ error) {
	self.Name, self.Promotion.Plan = d.name, d.plan
	return self, nil
}

func (d described) survivor() Survivor {
	s := Survivor{Name: d.name}
	s.learn(d.plan)
	return s
}

// planAmong has the operator's word that all joined replicas are named.
func (d described) planAmong(t *testing.T, survivors ...Survivor) Promotion {
	plan := d.planWithoutWord(t, survivors...)
	plan.MayMissJoined = false
	return plan
}

func (d described) planWithoutWord(t *testing.T, survivors ...Survivor) Promotion {
	plan, err := PlanPromotion(t.Context(), d, survivors)
	require.NoError(t, err)
	return plan
}

func TestADeposedLeadersUncommittedWritesAreNoReasonToPromoteIt(t *testing.T) {
	voter := voterAt("voter", 19, 2).survivor()
	voter.lacks = func(context.Context, reflog.Mark) bool { return false }
	assert.ErrorContains(t, followerAt(13).planAmong(t, voter).Objection(), "voter has more", "they may be confirmed")
	voter.lacks = func(context.Context, reflog.Mark) bool { return true }
	assert.NoError(t, followerAt(13).planAmong(t, voter).Objection())
	relay := followerAt(13).survivor()
	relay.Name = "relay"
	assert.ErrorContains(t, followerAt(11).planAmong(t, voter, relay).Objection(), "relay has more")
}

func TestVotersWithWritesInDoubtAreComparedAsInAnElection(t *testing.T) {
	deposed, later := voterAt("deposed", 19, 2), voterAt("later", 13, 3)
	assert.NoError(t, later.planAmong(t, deposed.survivor()).Objection())
	assert.ErrorContains(t, deposed.planAmong(t, later.survivor()).Objection(), "later has the log of a later leader")
	assert.ErrorContains(t, followerAt(11).planAmong(t, deposed.survivor(), later.survivor()).Objection(),
		"later has more")

	longer := voterAt("longer", 14, 3)
	assert.ErrorContains(t, later.planAmong(t, deposed.survivor(), longer.survivor()).Objection(), "longer has more")
	assert.NoError(t, later.planAmong(t, voterAt("same writes", 13, 4).survivor()).Objection())

	deposed.plan.Log.Group.ID++
	assert.ErrorContains(t, later.planAmong(t, deposed.survivor()).Objection(), "deposed has more",
		"the terms of different groups say nothing")
}

func TestAPlanTellsWritesInDoubtFromPositionsThatAreKept(t *testing.T) {
	plan := voterAt("voter", 13, 2).planAmong(t)
	assert.EqualValues(t, 11, plan.Position)
	assert.EqualValues(t, 2, plan.InDoubt)
}

func TestWritesThatMayHaveBeenRefusedLandOnlyByChoice(t *testing.T) {
	deposed, other := voterAt("deposed", 13, 2), voterAt("other", 11, 2)
	three := [][]string{{"deposed", "other", "lost"}}
	deposed.plan.MayBeRefused, deposed.plan.Electorates, other.plan.Electorates = true, three, three
	assert.NoError(t, deposed.planAmong(t, other.survivor()).Objection(), "no majority can have gone on without both")

	plan := deposed.planAmong(t)
	assert.ErrorContains(t, plan.Objection(), "--in-doubt aside")
	assert.Error(t, plan.Choose("drop"))
	require.NoError(t, plan.Choose(promotion.SetInDoubtAside))
	assert.NoError(t, plan.Objection())
	assert.Equal(t, promotion.SetInDoubtAside, plan.request.InDoubt)
}

func TestTheLatestEntriesOfManySurvivorsReachTheCandidate(t *testing.T) {
	var survivors []Survivor
	for position := range reflog.Position(200) {
		survivors = append(survivors, followerAt(position+1).survivor())
	}
	assert.Contains(t, requestAmong(survivors).Shown, reflog.Mark{Position: 200})
}

func TestAVoterThatCannotSayWhatItsRaftLogHasIsNotPassedOver(t *testing.T) {
	for _, code := range []int{http.StatusInternalServerError, http.StatusServiceUnavailable} {
		voter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				w.WriteHeader(code)
				assert.NoError(t, json.NewEncoder(w).Encode(httpapi.Error{Status: code, Message: "no space left"}))
				return
			}
			assert.NoError(t, json.NewEncoder(w).Encode(httpapi.Status{
				Node: status.Node{Self: status.Self{Name: "voter", Role: status.Primary}, Position: 11},
			}))
		}))
		t.Cleanup(voter.Close)
		survivors, err := Survey(t.Context(), "", []string{voter.URL}, httpapi.Login{})
		require.NoError(t, err)
		assert.ErrorContains(t, followerAt(13).planAmong(t, survivors...).Objection(), "no space left")
	}
}

// A running voter's memory may know of more commits than the disk from which it is then promoted.
func TestTheOrderToPromoteNamesTheEntryThatThePlanCalledConfirmed(t *testing.T) {
	assert.Contains(t, voterAt("voter", 13, 2).planAmong(t).request.Shown, reflog.Mark{Position: 11})
}

func TestANewEpochBeginsAboveEveryPositionThatASurvivorHas(t *testing.T) {
	const aheadOfEveryClock = 1 << 52
	plan := voterAt("voter", 11, 2).planAmong(t, followerAt(aheadOfEveryClock).survivor())
	assert.EqualValues(t, aheadOfEveryClock, *plan.request.AboveEpoch)
}

func TestARelayThatLacksHistoryIsNotPromotedOverAVoterThatHasIt(t *testing.T) {
	relay, other := followerAt(11), voterAt("other", 11, 2).survivor()
	other.role, other.Whole = status.Primary, 11
	assert.NoError(t, relay.planAmong(t, other).Objection())
	relay.plan.LacksHistory = true
	assert.ErrorContains(t, relay.planAmong(t, other).Objection(), "lacks some of the history, which other may have")
	other.role = status.Relay
	assert.NoError(t, relay.planAmong(t, other).Objection(), "it copies from a relay later")
}

func TestWhatCouldNotBeCopiedIsAnObjection(t *testing.T) {
	heir := followerAt(11)
	heir.plan.ShortLog, heir.plan.LogObstacle = 5, "it is silent"
	assert.ErrorContains(t, heir.planAmong(t).Objection(), "it is silent")
	heir = followerAt(11)
	heir.plan.Omitted, heir.plan.OmittedFor = 3, "no room"
	assert.ErrorContains(t, heir.planAmong(t).Objection(), "3 commits that another node may have (no room)")
}
