package primary

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// relayed returns the next report as a relay hands it in, with a signature unless key is nil.
func (f *reporter) relayed(key *peer.Credentials) protocol.Report {
	f.Counter++
	report := f.Report
	if report.Relayed = true; key != nil {
		report.Signature = key.Vouch(report.Claim())
	}
	return report
}

// believes reports whether the leader takes a report for its follower's latest. It marks the report's Refs, which are
// not signed.
func (n *node) believes(report protocol.Report) (believed bool) {
	report.Status.Refs = report.Counter
	n.leadership.observe(n.rig.Context(), []protocol.Report{report})
	require.NoError(n.rig, n.leadership.leading(func(t *term) {
		members, _ := t.tracker.Describe(t.roster, n.leadership.limits(n.leadership.census(t)), t.now)
		for _, m := range members {
			believed = believed || m.Name == report.Name && m.Refs == report.Counter
		}
	}))
	return believed
}

func TestARelayCannotSpeakForAFollower(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n, _ := r.roles()
		own, thief := r.authority.Node(t, "r1", status.Replica), r.authority.Node(t, "relay", status.Relay)
		foreign := peertest.NewCluster(t).Node(t, "r1", status.Replica)
		follower, err := n.join("r1", 1, "here")
		require.NoError(t, err)
		require.False(t, n.believes(follower.relayed(nil)), "even if it has never signed")
		require.True(t, n.believes(follower.relayed(own)))

		refusesForgeries := func() {
			for _, key := range []*peer.Credentials{nil, thief, foreign} {
				require.False(t, n.believes(follower.relayed(key)))
				join := protocol.Join{Name: "r1", Role: status.Replica, Instance: 2, Place: "here"}
				if join.Relayed = true; key != nil {
					join.Signature = key.Vouch(join.Claim())
				}
				_, err := n.Join(t.Context(), join)
				require.ErrorContains(t, err, "sign")
			}
			for field, alter := range map[string]func(*protocol.Report){
				"start":    func(r *protocol.Report) { r.Start++ },
				"counter":  func(r *protocol.Report) { r.Counter += 1000 },
				"durable":  func(r *protocol.Report) { r.Durable++ },
				"copied":   func(r *protocol.Report) { r.Copied++ },
				"leaving":  func(r *protocol.Report) { r.Leaving = true },
				"position": func(r *protocol.Report) { r.Status.Position++ },
				"whole":    func(r *protocol.Report) { r.Status.Whole++ },
				"role":     func(r *protocol.Report) { r.Status.Role = status.Relay },
			} {
				report := follower.relayed(own)
				alter(&report)
				require.False(t, n.believes(report), field)
			}
		}
		refusesForgeries()

		n.stop()
		n.start()
		n, _ = r.roles()
		require.NoError(t, n.seat.checkCurrent(t.Context()))
		refusesForgeries()

		require.True(t, n.believes(follower.relayed(own)))
		join := protocol.Join{Name: "r1", Role: status.Replica, Instance: 2, Place: "here"}
		join.Provenance = protocol.Provenance{Relayed: true, Signature: own.Vouch(join.Claim())}
		start, err := n.Join(t.Context(), join)
		require.NoError(t, err)
		require.Greater(t, start, follower.Start)
	})
}

func TestARelayCannotMakeAFollowerUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n, _ := r.roles()
		for _, role := range []status.Role{status.Replica, status.Relay} {
			for _, key := range []*peer.Credentials{nil, r.authority.Node(t, "relay", status.Relay)} {
				join := protocol.Join{Name: "nobody", Role: role, Instance: 1}
				if join.Relayed = true; key != nil {
					join.Signature = key.Vouch(join.Claim())
				}
				_, err := n.Join(t.Context(), join)
				require.ErrorContains(t, err, "sign")
			}
		}
		require.Empty(t, n.seat.roster().Members)
	})
}
