package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestAFollowerLingersUntilItCanNoLongerAnswer(t *testing.T) {
	report := func(l *leader, p protocol.Process, limit time.Duration) {
		l.hear(protocol.Report{Process: p, Status: status.Node{StalenessLimit: limit}})
	}
	for name, c := range map[string]struct {
		then func(*leader, protocol.Process)
		// seconds is for how long it must count after that.
		seconds int
	}{
		"cut off before its first report": {func(*leader, protocol.Process) {}, 33},
		"cut off": {func(l *leader, p protocol.Process) {
			l.pass(5)
			report(l, p, 30*time.Second)
		}, 33},
		"with a raised limit": {func(l *leader, p protocol.Process) { report(l, p, time.Hour) }, 3603},
		"after an election": {func(l *leader, p protocol.Process) {
			report(l, p, time.Minute)
			l.pass(20)
			l.tracker = NewTracker(l.now)
		}, 63},
		"stopped": {func(l *leader, p protocol.Process) { l.hear(protocol.Report{Process: p, Leaving: true}) }, 0},
		"forgotten, and without a limit": {func(l *leader, p protocol.Process) {
			report(l, p, repo.AnyAge)
			l.pass(1)
			l.ShutOut([]string{p.Name})
		}, 62},
	} {
		l := newLeader(Limits{Hold: time.Hour})
		process, err := l.admit(protocol.Join{Name: "web.a", Instance: 1, StalenessLimit: 30 * time.Second})
		require.NoError(t, err)
		c.then(l, process)
		counted := 0
		for ; len(l.shown())+len(l.tracker.Lingering(&l.Roster, l.now)) == 1 && counted < 5000; counted++ {
			l.pass(1)
		}
		require.Equal(t, c.seconds, counted, name)
		require.False(t, l.pass(4), name)
		require.Empty(t, l.StalenessLimits, name)
		require.Empty(t, l.tracker.dropped, name)
	}
}

func TestReplicasThatAreLostWithTheLeaderAreCounted(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	for _, name := range []string{"web.a", "web.b", "listed"} {
		l.hear(protocol.Report{Process: l.mustJoin(t, name, 1)})
	}
	l.pass(1)
	l.tracker = NewTracker(l.now)
	l.pass(30)
	require.Equal(t, 2, l.tracker.Lost())
}
