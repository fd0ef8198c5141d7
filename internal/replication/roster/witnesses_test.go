package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// chain is a leader whose followers report below the parents that a test names.
type chain struct {
	*leader
	processes map[string]protocol.Process
}

func newChain(t *testing.T, relays ...string) chain {
	c := chain{newLeader(Limits{Hold: time.Hour}), map[string]protocol.Process{}}
	c.processes["replica"] = c.mustJoin(t, "replica", 1)
	for _, name := range relays {
		var err error
		c.processes[name], err = c.admit(protocol.Join{Name: name, Role: status.Relay})
		require.NoError(t, err)
	}
	return c
}

func (c chain) report(name, parent string, isLeaving bool) {
	c.hear(protocol.Report{Process: c.processes[name], Leaving: isLeaving, Status: status.Node{
		State: status.Ready, Upstreams: []status.Upstream{{Name: "spare"}, {Name: parent, Following: true}},
	}})
	c.Advance(Progress{Steps: c.tracker.ChangesOfStep(&c.Roster, c.now)}, Log{})
}

func (c chain) missingAfterReboot(returned ...string) []string {
	c.tracker = NewTracker(0)
	for _, name := range returned {
		c.hear(protocol.Report{Process: c.processes[name]})
	}
	return c.tracker.MissingWitnesses(&c.Roster)
}

func TestAfterAnOrderlyStopAndARebootTheOnlyRelayIsWitnessEnough(t *testing.T) {
	c := newChain(t, "relay")
	c.report("relay", "primary", false)
	c.report("replica", "relay", false)
	c.report("relay", "primary", true) // the replica stops later, so its goodbye never arrives
	assert.Empty(t, c.missingAfterReboot("relay"))
}

func TestNobodyBelowARelayThatHasStoppedIsAwaited(t *testing.T) {
	c := newChain(t, "top", "middle", "other")
	c.report("middle", "top", false)
	c.report("replica", "middle", false)
	c.report("top", "primary", true)
	assert.Empty(t, c.missingAfterReboot("top", "other"))
}

func TestAReplicaThatHasFoundAnotherWayUpIsAwaited(t *testing.T) {
	c := newChain(t, "relay")
	c.report("replica", "relay", false)
	c.report("relay", "primary", true)
	c.report("replica", "primary", false)
	assert.Equal(t, []string{"replica"}, c.missingAfterReboot("relay"))
}

func TestRelaysThatNameEachOtherAsParentsStayInStep(t *testing.T) {
	c := newChain(t, "a", "b")
	c.report("a", "b", false)
	c.report("b", "a", false)
	assert.True(t, c.Traits["a"].InStep && c.Traits["b"].InStep)
}
