package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestLowerLimitsBringNoReplicaBackThatHasLeft(t *testing.T) {
	l := newLeader(Limits{Hold: time.Hour, MinHistory: time.Hour})
	l.tracker.UsualLimit = time.Minute
	l.hear(protocol.Report{Process: l.mustJoin(t, "web.a", 1)})
	l.pass(12)
	require.Empty(t, l.shown())

	l.now += l.Interval() - time.Second
	l.MinHistory = time.Second
	l.pass(1)
	require.Empty(t, l.shown(), "the longer interval was no pause of the leader")
}
