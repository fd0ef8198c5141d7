package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
)

func TestAFollowersWriteLandsOnlyWhileItsTicketCounts(t *testing.T) {
	own := reflog.Ticket{Voter: "p1", Run: 1, Number: 1}
	fences := Fences{Runs: map[string]command.Run{"p1": {ID: 1}}}
	fence := func(name string, run, number uint64) {
		fences.Origins, _ = fences.Origins.after(reflog.Ticket{Voter: name, Run: run, Number: number})
	}
	lands := func(run, number uint64) bool {
		fencing := reflog.Fencing{Ticket: own, Origin: reflog.Ticket{Voter: "a", Run: run, Number: number}}
		w, err := command.DecodeWrite((&command.Write{Proposal: &reflog.Proposal{Fencing: fencing}}).Encode())
		require.NoError(t, err)
		return fences.check(w.Fencing, nil) == nil
	}
	require.False(t, lands(7, 1), "before its run")
	fence("a", 7, 0)
	fence("b", 8, 0)
	require.True(t, lands(7, 1))

	fence("a", 7, 2)
	fence("a", 7, 1) // it comes late
	require.False(t, lands(7, 2))
	require.True(t, lands(7, 3))

	fence("a", 9, 0)
	fence("a", 7, 3) // so does this, of the process before
	require.False(t, lands(7, 4))
	require.True(t, lands(9, 1))

	for i := range maxOrigins {
		fence(fmt.Sprint("web.", i), 1, 0)
	}
	require.Len(t, fences.Origins, maxOrigins)
	require.False(t, lands(9, 1), "after it was dropped for room")
}
