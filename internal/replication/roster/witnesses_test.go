package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestAfterARebootAMemberThatWasInStepMustReport(t *testing.T) {
	r := &Roster{}
	for _, name := range []string{"a", "b", "c"} {
		_, err := r.Join(protocol.Join{Name: name, Role: status.Relay}, 0)
		require.NoError(t, err)
	}
	having := func(now time.Duration, reporters ...string) *Tracker {
		tracker := NewTracker(0)
		for _, name := range reporters {
			m, _ := r.Member(name)
			tracker.Observe(r, protocol.Report{
				Process: protocol.Process{Name: name, Start: m.Start}, Status: status.Node{State: status.Ready},
			}, now)
		}
		return tracker
	}
	record := func(now time.Duration, reporters ...string) {
		r.Advance(Progress{Steps: having(now, reporters...).ChangesOfStep(r, now)}, Log{})
	}

	record(0, "a", "b", "c")
	record(time.Second, "c") // a new leader has yet to hear the others
	assert.Empty(t, having(0, "a", "b").MissingWitnesses(r), "one that died with the voters stops nothing")
	assert.Equal(t, []string{"b", "c"}, having(0, "a").MissingWitnesses(r))

	record(protocol.Silence, "c")
	assert.Equal(t, []string{"c"}, having(0, "a", "b").MissingWitnesses(r))
	assert.Empty(t, having(0, "a", "c").MissingWitnesses(r))

	record(protocol.Silence)
	assert.Empty(t, having(0, "a", "b").MissingWitnesses(r), "none was in step")
}

func TestAJoinedReplicaIsAwaitedOnlyIfItOutlastedTheListedFollowers(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	listed, web := l.mustJoin(t, "listed", 1), l.mustJoin(t, "web.a", 1)
	l.hear(protocol.Report{Process: listed, Leaving: true})
	for _, want := range []map[string]bool{{}, {"web.a": true}} {
		l.hear(protocol.Report{Process: web, Status: status.Node{State: status.Ready}})
		assert.Equal(t, want, l.tracker.ChangesOfStep(&l.Roster, l.now))
		l.now += protocol.Silence
	}
}

func TestAfterAnOrderlyStopAndARebootTheOnlyRelayIsWitnessEnough(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	relay, err := l.admit(protocol.Join{Name: "relay", Role: status.Relay})
	require.NoError(t, err)
	replica := l.mustJoin(t, "replica", 1)
	l.head = 5
	atHead := status.Node{State: status.Ready, Position: l.head}
	// The replica stops after its relay, so its goodbye never arrives.
	for _, report := range []protocol.Report{{Process: relay}, {Process: replica}, {Process: relay, Leaving: true}} {
		report.Durable, report.Status = l.head, atHead
		l.hear(report)
		l.Advance(Progress{Steps: l.tracker.ChangesOfStep(&l.Roster, l.now)}, Log{Head: l.head})
	}

	l.tracker = NewTracker(0)
	l.hear(protocol.Report{Process: relay, Durable: l.head, Status: atHead})
	missing := l.tracker.MissingWitnesses(&l.Roster)
	knownbug.Open(t, "orderly-stop-waits-for-listed-replica", "waits for [replica]", func(t require.TestingT) {
		require.Empty(t, missing, "the group waits for %v", missing)
	})
}
