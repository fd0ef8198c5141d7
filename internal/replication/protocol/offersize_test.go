package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAReplicaHearsOnlyOfTheConflictsOverItsOwnName(t *testing.T) {
	var route Route
	for i := range 1000 {
		name, all := fmt.Sprintf("r%03d", i/2), &route.NameConflicts
		all.Rivals = append(all.Rivals, Rival{name, uint64(i)})
		all.Superseded = append(all.Superseded, Process{name, uint64(i)})
	}
	offered := func(name string, role status.Role) NameConflicts {
		return NewDownstream(name, role, nil).Offer(1, &idleHost{}, route).Route.NameConflicts
	}
	require.Equal(t, NameConflicts{
		Rivals: []Rival{{"r007", 14}, {"r007", 15}}, Superseded: []Process{{"r007", 14}, {"r007", 15}},
	}, offered("r007", status.Replica))
	require.Zero(t, offered("another", status.Replica))
	require.Equal(t, route.NameConflicts, offered("r007", status.Relay), "any node may be below a relay")
}

func TestForgottenNamesAreOfferedOnlyUntilTheFollowerHasThem(t *testing.T) {
	upstream, cut := NewDownstream("relay", status.Relay, nil), false
	host := &linkedHost{receive: func(m Up) {
		if !cut {
			require.NoError(t, upstream.Receive(1, m))
		}
	}}
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "relay", Role: status.Relay},
		Settings: Settings{Upstreams: []string{"voter"}, MaxStaleness: time.Minute},
	}, host)
	f.Connected(0, "voter", "voter")
	for _, rules := range []Rules{
		{Version: 7, Forgotten: []string{"a"}},
		{Version: 8, Forgotten: []string{"a"}, Floor: 3},
		{Epoch: 1, Version: 2, Forgotten: []string{"a", "b"}},
	} {
		offer := func() Offer { return upstream.Offer(1, host, Route{Rules: rules}) }
		offer() // it is lost, and so is the answer to the next
		for _, cut = range []bool{true, false} {
			next := offer()
			require.Equal(t, rules, next.Route.Rules)
			f.Offered(1, "voter", next)
		}
		short := offer()
		require.Empty(t, short.Route.Rules.Forgotten)
		f.Offered(1, "voter", short)
		require.Equal(t, rules, f.Route().Rules)
	}
}

func TestAFollowerThatDropsUnsignedRulesIsOfferedTheWholeOnesAgain(t *testing.T) {
	signer, upstream := reflog.NewSigner([]byte("secret")), NewDownstream("replica", status.Replica, nil)
	host := &linkedHost{receive: func(m Up) { require.NoError(t, upstream.Receive(1, m)) }}
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
	}, host)
	f.Connected(0, "relay", "relay")
	signed := Rules{Version: 7, Forgotten: []string{"a"}}
	signed.Signature = signer.SignClaim(signed.Claim())
	offer := func() (abridged bool) {
		next := upstream.Offer(1, host, Route{Rules: signed})
		f.Offered(1, "relay", next)
		return next.Abridged
	}
	f.Ruled(1, Rules{Version: 1000})
	require.Equal(t, []bool{false, true}, []bool{offer(), offer()})

	f.Trust(signer.Key())
	require.Equal(t, []bool{true, false, true}, []bool{offer(), offer(), offer()})
	require.Equal(t, signed, f.Route().Rules)
}
