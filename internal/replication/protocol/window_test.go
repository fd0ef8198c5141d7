package protocol

import (
	"fmt"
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

func TestALinkThatIsFreeDetachesNothingWhileItsReceiptsAreLate(t *testing.T) {
	d, position := NewDownstream("relay", status.Relay, NewCouriers([32]byte{})), reflog.Position(1)
	require.NoError(t, d.Receive(time.Second, Up{Subscription: 1, Subscribe: new(position), Receipt: &Receipt{}}))
	d.Cursor(time.Second, position)
	detaches := func(now time.Duration) bool {
		position++
		return d.Detaches(now, &reflog.Entry{Mark: reflog.Mark{Position: position}}, leastWindow)
	}
	d.NoteFree(time.Second)
	for range 10 {
		require.False(t, detaches(time.Second+windowTime/2))
	}
	require.True(t, detaches(time.Second+windowTime), "it has had a backlog for too long")
	d.NoteFree(2 * time.Second)
	require.True(t, detaches(2*time.Second), "what was detached has yet to cross")
}

func TestABacklogThatWaitsInTheLogIsDetachedThoughTheWindowHasRoom(t *testing.T) {
	const head = 100
	d, position := NewDownstream("relay", status.Relay, NewCouriers([32]byte{})), reflog.Position(1)
	require.NoError(t, d.Receive(time.Second, Up{Subscription: 1, Subscribe: new(position), Receipt: &Receipt{}}))
	d.Cursor(time.Second, position)
	d.NoteFree(time.Second)
	detaches := func(waited time.Duration) bool {
		d.Cursor(time.Second+waited, head)
		d.Sent(position, position+1)
		position++
		return d.Detaches(time.Second+waited, &reflog.Entry{Mark: reflog.Mark{Position: position}}, 2*MaxSmallRecord)
	}
	require.False(t, detaches(0))
	require.False(t, detaches(windowTime))
	require.True(t, detaches(crowdedAfter))
}

// linkedHost hands what its follower sends to the upstream's end of the link.
type linkedHost struct {
	idleHost
	receive func(Up)
}

func (h *linkedHost) Send(_ string, m Up) { h.receive(m) }

func TestANearReplicaWhoseFirstProbeWasSlowKeepsItsBundles(t *testing.T) {
	now, d := time.Second, NewDownstream("replica", status.Replica, NewCouriers([32]byte{}))
	host := &linkedHost{receive: func(m Up) { require.NoError(t, d.Receive(now, m)) }}
	host.head.Position = 1
	f := NewFollower(now, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
	}, host)
	offerAfter := func(trip time.Duration) {
		offer := d.Offer(now, host, Route{Path: []string{"primary", "relay"}})
		now += trip
		f.Offered(now, "relay", offer)
	}
	f.Connected(now, "relay", "relay")
	offerAfter(0)
	f.Finished(now, host.jobs[0], 1, nil)
	offerAfter(2 * localTrip)
	f.Took(receiptAfter)
	require.True(t, d.window.open)
	offerAfter(localTrip / 10)

	d.Cursor(now, 1)
	for range 100 {
		host.head.Position++
		require.False(t, d.Detaches(now, &reflog.Entry{Mark: host.head.Mark}, receiptAfter))
		f.Took(receiptAfter)
	}
}

func TestAFollowerThatIsLateGetsFewBundlesWithItsEntries(t *testing.T) {
	const size, head = 1 << 10, 1000
	for name, c := range map[string]struct {
		says   Up
		window int
	}{
		"on time": {Up{Receipt: &Receipt{}}, leastWindow},
		"late":    {Up{Receipt: &Receipt{Late: true}}, lateWindow},
		"narrow":  {Up{Subscription: 2, Subscribe: new(reflog.Position), Narrow: true}, lateWindow},
	} {
		d := NewDownstream("relay", status.Relay, NewCouriers([32]byte{}))
		require.NoError(t, d.Receive(time.Second, Up{Subscription: 1, Subscribe: new(reflog.Position)}))
		d.Cursor(time.Second, 0)
		require.NoError(t, d.Receive(time.Second, c.says))
		d.Cursor(time.Second, head)
		var attached int
		for i := range reflog.Position(head) {
			changes := []reflog.Change{{Ref: reflog.Ref{Name: fmt.Sprint(i)}}}
			if !d.Detaches(time.Second, &reflog.Entry{Mark: reflog.Mark{Position: i + 1}, Changes: changes}, size) {
				attached += size
			}
		}
		require.Equal(t, c.window, attached, name)
	}
}

func TestABundleThatWouldFillAFarLinkByItselfIsDetached(t *testing.T) {
	detaches := func(size int, rate float64, near bool) bool {
		d, position := NewDownstream("relay", status.Relay, NewCouriers([32]byte{})), reflog.Position(1)
		d.GaugeBy(func() float64 { return rate })
		require.NoError(t, d.Receive(time.Second, Up{Subscription: 1, Subscribe: &position, Receipt: &Receipt{Near: near}}))
		d.Cursor(time.Second, position)
		return d.Detaches(time.Second, &reflog.Entry{Mark: reflog.Mark{Position: position + 1}}, size)
	}
	const long, unknown, slow, fast = 1 << 20, 0, 1e6, 12e6
	require.True(t, detaches(long, unknown, false))
	require.True(t, detaches(long, slow, false))
	require.False(t, detaches(long, fast, false))
	require.False(t, detaches(long, unknown, true))
	require.False(t, detaches(leastWindow, slow/100, false))
}

func TestOnlyALongAbsenceDetachesAllThatWasMissed(t *testing.T) {
	for missed, want := range map[reflog.Position]bool{longAbsence - 1: false, longAbsence: true, maxHurried + 1: false} {
		d, position := NewDownstream("relay", status.Relay, NewCouriers([32]byte{})), reflog.Position(1)
		require.NoError(t, d.Receive(time.Second, Up{Subscription: 1, Subscribe: new(position)}))
		head := position + missed
		detachesAfter := func(sent reflog.Position) bool {
			d.Sent(position, sent)
			position = sent
			d.Cursor(time.Second, head)
			return d.Detaches(time.Second, &reflog.Entry{Mark: reflog.Mark{Position: sent + 1}}, 100)
		}
		require.Equal(t, want, detachesAfter(position), missed)
		require.Equal(t, missed >= longAbsence, detachesAfter(head-1), missed)
		require.False(t, detachesAfter(head), missed)
	}
}
