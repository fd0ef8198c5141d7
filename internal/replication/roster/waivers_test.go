package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestAWaiverIsGrantedOnceEveryHeirHasSavedItAndEndsWithItsProcess(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	var decided decision.Record
	settle := func(onVoters reflog.Position) {
		for range 3 {
			if changes := l.tracker.Waivers(&l.Roster, decided.Waivers, l.head, onVoters); len(changes) > 0 {
				next, err := decided.With(decision.Edit{Waivers: changes})
				require.NoError(t, err)
				decided, l.head = next, l.head+1
			}
		}
	}
	relay, partial := l.mustJoin(t, "relay", 1), l.mustJoin(t, "partial", 1)
	l.hear(protocol.Report{Process: partial, Status: status.Node{Partial: true}})
	web, err := l.admit(protocol.Join{Name: "web.abcdefgh", Role: status.Replica, Instance: 1, Unbounded: true})
	require.NoError(t, err)
	settle(0)
	l.hear(protocol.Report{Process: relay})
	l.head = 9
	settle(9)
	require.Equal(t, map[string]decision.Waiver{web.Name: {Start: web.Start}}, decided.Waivers, "the relay lacks it")
	l.hear(protocol.Report{Process: relay, Durable: 1})
	settle(0)
	require.False(t, decided.Waives(web.Name, web.Start), "a voter lacks it")
	settle(1)
	require.True(t, decided.Waives(web.Name, web.Start))
	require.False(t, decided.Waives(web.Name, web.Start+1))

	l.pass(100)
	settle(1)
	require.True(t, decided.Waives(web.Name, web.Start), "silence does not end it")
	l.hear(protocol.Report{Process: web, Leaving: true})
	l.pass(100)
	settle(1)
	require.Empty(t, decided.Waivers)
}

func TestTheLogRecordsAJoinedReplicaWithALooserLimitThanTheLeaders(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour})
	l.tracker.UsualLimit = time.Minute
	for name, limit := range map[string]time.Duration{"usual.abcdefgh": time.Minute, "loose.abcdefgh": time.Hour} {
		_, err := l.admit(protocol.Join{Name: name, Role: status.Replica, Instance: 1, StalenessLimit: limit})
		require.NoError(t, err)
	}
	changes := l.tracker.Waivers(&l.Roster, nil, l.head, l.head)
	require.Len(t, changes, 1)
	require.Contains(t, changes, "loose.abcdefgh")
}
