package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func (l *leader) shown() (names []string) {
	members, _ := l.tracker.Describe(&l.Roster, l.Limits, l.now)
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

func TestTransientMembersLeaveNoTraceAndHoldNoFloor(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	listed := l.mustJoin(t, "listed", 1)
	for i := range 50 {
		process := l.mustJoin(t, fmt.Sprint("web.", i), 1)
		if i > 0 { // the first dies before it reports
			l.hear(protocol.Report{Process: process, Leaving: i%2 == 0})
		}
	}
	require.Len(t, l.shown(), 27, "those that said goodbye are not shown")
	l.head = 9
	l.hear(protocol.Report{Process: listed, Durable: 9, Leaving: true})
	l.pass(9)
	require.Len(t, l.Members, 27)
	require.Zero(t, l.Rules.Floor)

	require.False(t, l.pass(3))
	require.Len(t, l.Members, 1)
	require.Equal(t, []string{"listed"}, l.shown())
	require.EqualValues(t, 9, l.Rules.Floor)
	require.Equal(t, 25, l.tracker.Lost())
	require.Len(t, l.tracker.latest, 1)
	require.Len(t, l.tracker.admissions, 1)
}

func TestATransientMemberThatLivesStays(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	first := l.mustJoin(t, "web.a", 1)
	l.hear(protocol.Report{Process: first, Leaving: true})
	l.now += time.Second
	departure, _ := l.tracker.Progress(&l.Roster, l.Limits, 0, l.now)
	second := l.mustJoin(t, "web.a", 2)
	l.Advance(departure, Log{})
	l.pass(2)
	require.Equal(t, []string{"web.a"}, l.shown(), "it started again before its departure was applied")

	l.now += time.Hour
	l.pass(2)
	require.Len(t, l.Members, 1, "a leader that was paused could not have heard it")

	l.pass(12)
	require.Empty(t, l.Members)
	l.hear(protocol.Report{Process: second})
	require.Equal(t, []string{"web.a"}, l.tracker.Lingering(&l.Roster, l.now), "a wait counts it before it is enrolled")
	l.pass(1)
	require.Equal(t, []string{"web.a"}, l.shown(), "it was only cut off")
}

func TestSilenceOutlastsElections(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	dead := l.mustJoin(t, "dead", 1)
	l.hear(protocol.Report{Process: dead, Status: status.Node{Position: 7, Whole: 7}})
	for range 2 {
		l.pass(20)
		absences := l.tracker.Absences(&l.Roster, l.now)
		l.tracker = NewTracker(l.now)
		l.tracker.Inherit(absences, 0, l.now)
	}
	members, problems := l.tracker.Describe(&l.Roster, l.Limits, l.now)
	require.Equal(t, 40*time.Second, members[0].Age)
	require.EqualValues(t, 7, members[0].Whole)
	require.Contains(t, problems[0].Detail, "dead has not reported for 40s")
}

func TestANewLeaderKnowsHowLongACutOffReplicaMayAnswer(t *testing.T) {
	const name, limit = "web.abcdefgh", 10 * time.Minute
	for way, joinsWith := range map[string]time.Duration{"from its join": limit, "from a report": time.Second} {
		l := newLeader(Limits{Hold: time.Hour})
		web, err := l.admit(protocol.Join{Name: name, Role: status.Replica, Instance: 1, StalenessLimit: joinsWith})
		require.NoError(t, err)
		if joinsWith != limit {
			l.hear(protocol.Report{Process: web, Status: status.Node{StalenessLimit: limit}})
			l.pass(1)
		}
		l.tracker = NewTracker(l.now)
		l.tracker.UsualLimit = 5 * time.Second
		l.pass(int(limit / time.Second))
		require.Equal(t, []string{name}, l.tracker.Lingering(&l.Roster, l.now), way)
		l.pass(10)
		require.Empty(t, l.Members, way)
		require.Empty(t, l.Traits, way)
	}
}

func TestAnIdleLeaderCommitsAMembersUpstreamAtItsNextTurn(t *testing.T) {
	l := newLeader(Limits{Hold: 96 * time.Hour, MinHistory: time.Hour})
	require.LessOrEqual(t, l.Interval(), 5*time.Second)
	web := l.mustJoin(t, "web", 1)
	l.hear(protocol.Report{Process: web})
	require.False(t, l.pass(100), "it has nothing else to commit")

	home := []status.Upstream{{Name: "relay"}}
	l.hear(protocol.Report{Process: web, Status: status.Node{Upstreams: home}})
	l.pass(1)
	members, _ := NewTracker(l.now).Describe(&l.Roster, l.Limits, l.now)
	require.Equal(t, home, members[0].Upstreams)
}

func TestANewLeaderKnowsTheAddressOfARelayThatItHasNotHeard(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	relay, self := l.mustJoin(t, "relay", 1), status.Self{Role: status.Relay, Peer: "relay.example.net:7401"}
	l.hear(protocol.Report{Process: relay, Status: status.Node{Self: self}})
	l.pass(1)
	members, _ := NewTracker(l.now).Describe(&l.Roster, l.Limits, l.now)
	require.Equal(t, self.Peer, members[0].Peer)

	l.Members[0].Durable = 7
	heir := NewTracker(l.now)
	heir.Inherit([]Absence{{Name: "relay", Age: time.Minute}}, 0, l.now)
	members, _ = heir.Describe(&l.Roster, l.Limits, l.now)
	require.Equal(t, self.Peer, members[0].Peer, "the last leader had found it silent")
	require.EqualValues(t, 7, members[0].Durable)

	l.BeginEpoch(1, 0)
	members, _ = NewTracker(l.now).Describe(&l.Roster, l.Limits, l.now)
	require.Empty(t, members[0].Peer, "a backup on trial would send a replica to the living cluster")
}

func TestAReplacedProcessLingersByItsOwnLimitAndSilence(t *testing.T) {
	const name, limit, silence = "web.abcdefgh", 120, 20
	for _, successorLeaves := range []bool{false, true} {
		l := newLeader(Limits{Hold: time.Hour})
		join := protocol.Join{
			Name: name, Role: status.Replica, Instance: 1, Place: "a/a/1/2/p", StalenessLimit: limit * time.Second,
		}
		_, err := l.admit(join)
		require.NoError(t, err)
		l.pass(silence)
		join.Instance, join.Place, join.StalenessLimit = 2, "b/b/1/2/p", time.Second
		successor, err := l.admit(join)
		require.NoError(t, err)
		goOn := func(seconds int) {
			for range seconds {
				l.hear(protocol.Report{
					Process: successor, Counter: uint64(l.now), Leaving: successorLeaves,
					Status: status.Node{StalenessLimit: time.Second},
				})
				l.pass(1)
			}
		}
		goOn(limit - silence)
		require.Equal(t, []string{"the earlier process of " + name}, l.tracker.Lingering(&l.Roster, l.now))
		goOn(5)
		require.Empty(t, l.tracker.Lingering(&l.Roster, l.now))
	}
}

func TestANewLeaderKnowsThatAProcessStoppedInOrder(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	join := protocol.Join{Name: "web", Role: status.Replica, Instance: 1, Place: "a/a/1/2/p", StalenessLimit: time.Hour}
	old, err := l.admit(join)
	require.NoError(t, err)
	l.hear(protocol.Report{Process: old, Leaving: true})
	l.pass(1)
	l.tracker = NewTracker(l.now)
	l.pass(5)
	join.Instance, join.Place = 2, "b/b/1/2/p"
	_, err = l.admit(join)
	require.NoError(t, err)
	require.Empty(t, l.tracker.Lingering(&l.Roster, l.now))
}

func TestAProcessThatLostItsNameToAnotherMachineLingers(t *testing.T) {
	const limit, first = time.Minute, "host/boot/1/2/path"
	for _, c := range []struct {
		why, place       string
		goodbye, lingers bool
	}{
		{"another machine", "other/boot2/1/3/path", false, true},
		{"a pod that has moved", "host/boot2/1/3/path", false, true},
		{"another directory", "host/boot/1/3/path2", false, true},
		{"an orderly move", "other/boot2/1/3/path", true, false},
		{"an orderly reboot", "host/boot2/1/2/path", true, false},
		{"a machine that has just booted from an image of the first", "host/boot2/1/2/path", false, true},
		{"a wipe", "host/boot/1/3/path", false, false},
	} {
		l := newLeader(Limits{Hold: time.Hour})
		join := protocol.Join{Name: "web", Role: status.Replica, Instance: 1, Place: first, StalenessLimit: limit}
		old, err := l.admit(join)
		require.NoError(t, err)
		l.pass(1)
		l.hear(protocol.Report{Process: old, Leaving: c.goodbye})
		l.pass(5)
		join.Instance, join.Place = 2, c.place
		successor, err := l.admit(join)
		require.NoError(t, err)
		l.hear(protocol.Report{Process: successor})
		l.pass(1)
		l.tracker = NewTracker(l.now)
		l.hear(protocol.Report{Process: successor})
		l.pass(int(limit / time.Second))
		require.Equal(t, c.lingers, len(l.tracker.Lingering(&l.Roster, l.now)) > 0, c.why)
		l.pass(10)
		require.Empty(t, l.tracker.Lingering(&l.Roster, l.now), c.why)
		require.Empty(t, NewTracker(l.now).Lingering(&l.Roster, l.now), c.why)
	}
}

func TestAProcessThatWasForgottenLingersOnceItsNameIsReadmitted(t *testing.T) {
	const limit = 60
	first := protocol.Join{
		Name: "web", Role: status.Replica, Instance: 1, Place: "a/a/1/2/p", StalenessLimit: limit * time.Second,
	}
	startAt := func(place string) func(*leader, protocol.Process) {
		return func(l *leader, _ protocol.Process) {
			_, err := l.join(first.Name, 2, place)
			require.NoError(t, err)
		}
	}
	for _, c := range []struct {
		why              string
		then             func(*leader, protocol.Process)
		goodbye, lingers bool
	}{
		{"it is cut off", func(*leader, protocol.Process) {}, false, true},
		{"the leader changes", func(l *leader, _ protocol.Process) { l.tracker = NewTracker(l.now) }, false, true},
		{"its name starts elsewhere", startAt("b/b/1/2/p"), false, true},
		{"it restarts", startAt(first.Place), false, false},
		{"it reports", func(l *leader, old protocol.Process) { l.hear(protocol.Report{Process: old}) }, false, false},
		{"it had stopped", func(*leader, protocol.Process) {}, true, false},
	} {
		l := newLeader(Limits{Hold: time.Hour})
		old, err := l.admit(first)
		require.NoError(t, err)
		l.hear(protocol.Report{Process: old, Leaving: c.goodbye})
		l.pass(5)
		l.ShutOut(decision.Forgotten{first.Name})
		l.pass(1)
		require.Empty(t, l.tracker.Lingering(&l.Roster, l.now), "nobody waits for a name that is forgotten")
		l.ShutOut(nil)
		c.then(l, old)
		l.pass(limit)
		require.Equal(t, c.lingers, len(l.tracker.Lingering(&l.Roster, l.now)) > 0, c.why)
		require.False(t, l.pass(10), c.why)
		require.Empty(t, l.tracker.Lingering(&l.Roster, l.now), c.why)
		require.Empty(t, NewTracker(l.now).Lingering(&l.Roster, l.now), c.why)
	}
}

// A follower that runs through a promotion does not join again.
func TestAProcessThatIsKnownOnlyByItsReportsLingersWhenItIsReplaced(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	l.hear(protocol.Report{
		Process: protocol.Process{Name: "web", Start: 7}, Status: status.Node{StalenessLimit: time.Minute},
	})
	l.pass(5)
	_, err := l.join("web", 2, "b/b/1/2/p")
	require.NoError(t, err)
	require.Equal(t, []string{"the earlier process of web"}, l.tracker.Lingering(&l.Roster, l.now))
	l.pass(60)
	require.Empty(t, l.tracker.Lingering(&l.Roster, l.now))
}

func TestForgettingANameIsTheOperatorsWordThatItsEarlierProcessesAreGone(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	join := protocol.Join{Name: "web", Role: status.Replica, StalenessLimit: 1000 * time.Hour}
	startAt := func(place string) {
		l.pass(5)
		join.Instance, join.Place = join.Instance+1, place
		_, err := l.admit(join)
		require.NoError(t, err)
	}
	forgetAndUndo := func() {
		l.ShutOut(decision.Forgotten{join.Name})
		l.ShutOut(nil)
	}
	startAt("a/a/1/2/p")
	forgetAndUndo()
	startAt("b/b/1/2/p")
	startAt("b/c/1/2/p")
	require.Len(t, l.tracker.Lingering(&l.Roster, l.now), 2)
	forgetAndUndo()
	startAt("b/c/1/2/p")
	require.Empty(t, l.tracker.Lingering(&l.Roster, l.now))
}

func TestASilentJoinedReplicaThatServesWithoutProofIsShownUntilItIsForgotten(t *testing.T) {
	const name = "web.abcdefgh"
	l := newLeader(Limits{Hold: time.Hour})
	_, err := l.admit(protocol.Join{Name: name, Role: status.Replica, Instance: 1, Unbounded: true})
	require.NoError(t, err)
	l.pass(100)
	members, problems := l.tracker.Describe(&l.Roster, l.Limits, l.now)
	require.Len(t, members, 1)
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Detail, "forget it")

	l.ShutOut(decision.Forgotten{name})
	l.ShutOut(nil)
	l.pass(100)
	require.Empty(t, l.tracker.Lingering(&l.Roster, l.now), "nothing that the status leaves out holds a wait up for ever")
}

func TestAJoinedReplicaThatOnlyAnEarlierReleaseHasHeardStaysUntilItsTurn(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	l.mustJoin(t, "web.a", 1)
	l.Traits, l.tracker = map[string]Traits{"web.a": {StalenessLimit: time.Second}}, NewTracker(l.now)
	l.pass(60)
	require.Equal(t, []string{"web.a"}, l.shown())

	l.mustJoin(t, "web.a", 2)
	l.pass(60)
	require.Empty(t, l.Members)
}

func TestAFollowerCountsAsServingUntilItIsTooStaleOrHasStopped(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	l.tracker.UsualLimit = time.Minute
	l.hear(protocol.Report{Process: l.mustJoin(t, "silent", 1)})
	stopped, left := l.mustJoin(t, "stopped", 1), l.mustJoin(t, "web.a", 1)
	l.now += time.Second
	goodbye := l.now
	l.hear(protocol.Report{Process: stopped, Leaving: true})
	l.hear(protocol.Report{Process: left, Leaving: true})
	l.pass(2)
	require.Equal(t, []string{"silent", "stopped", "a replica that has left"}, l.tracker.ServingSince(&l.Roster, goodbye-1, l.now))
	require.Equal(t, []string{"silent"}, l.tracker.ServingSince(&l.Roster, goodbye+time.Minute, l.now))
	require.Empty(t, l.tracker.ServingSince(&l.Roster, goodbye+time.Minute+protocol.Silence, l.now))

	next := NewTracker(l.now)
	next.Inherit(nil, l.tracker.Departed(l.now), l.now)
	require.Contains(t, next.ServingSince(&l.Roster, goodbye-1, l.now), "a replica that has left")
	require.NotContains(t, next.ServingSince(&l.Roster, goodbye, l.now), "a replica that has left")
}

func TestANewLeaderKnowsThatAFollowerWhichSaidGoodbyeServesNoMore(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	l.hear(protocol.Report{Process: l.mustJoin(t, "stopped", 1), Leaving: true})
	l.pass(5)
	absences := l.tracker.Absences(&l.Roster, l.now)
	l.tracker = NewTracker(l.now)
	l.tracker.UsualLimit = time.Minute
	l.tracker.Inherit(absences, 0, l.now)
	require.Empty(t, l.tracker.ServingSince(&l.Roster, l.now-time.Second, l.now))
}
