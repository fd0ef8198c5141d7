package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestASecondSubscriptionGetsNoSecondWindow(t *testing.T) {
	const entries = 20
	d := NewDownstream("relay", status.Relay, NewCouriers([32]byte{}))
	attachedAfter := func(position reflog.Position) (attached int) {
		require.NoError(t, d.Receive(time.Second, Up{Subscription: d.subscription + 1, Subscribe: &position}))
		d.Cursor(time.Second, position)
		for i := range reflog.Position(entries) {
			if !d.Detaches(2*time.Second, &reflog.Entry{Mark: reflog.Mark{Position: position + 1 + i}}, leastWindow/4) {
				attached++
			}
		}
		return attached
	}
	require.NoError(t, d.Receive(0, Up{Receipt: &Receipt{}}))
	require.Equal(t, 4, attachedAfter(0))
	require.Zero(t, attachedAfter(1), "the first ones are still on the link")
	require.Equal(t, 4, attachedAfter(1+entries))
}
