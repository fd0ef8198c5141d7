package primary

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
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
	n.observe(n.rig.Context(), []protocol.Report{report})
	require.NoError(n.rig, n.leading(func(t *term) {
		members, _ := t.tracker.Describe(t.roster, n.limits(n.census(t)), t.now)
		for _, m := range members {
			believed = believed || m.Name == report.Name && m.Refs == report.Counter
		}
	}))
	return believed
}

func TestARelayCannotSpeakForAFollowerThatSigns(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n, _ := r.roles()
	own, thief := r.authority.Node(t, "r1", status.Replica), r.authority.Node(t, "relay", status.Relay)
	foreign := peertest.NewCluster(t).Node(t, "r1", status.Replica)
	follower, err := n.join("r1", 1, "here")
	require.NoError(t, err)
	require.True(t, n.believes(follower.relayed(nil)), "it may be of release 9cc68fa")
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

	r.await("the roster to note the signer", func() bool { return n.roster().Traits["r1"].Signs })
	n.stop()
	n.start()
	n, _ = r.roles()
	require.NoError(t, n.checkCurrent(t.Context()))
	refusesForgeries()

	require.True(t, n.believes(follower.relayed(own)))
	join := protocol.Join{Name: "r1", Role: status.Replica, Instance: 2, Place: "here"}
	join.Provenance = protocol.Provenance{Relayed: true, Signature: own.Vouch(join.Claim())}
	start, err := n.Join(t.Context(), join)
	require.NoError(t, err)
	require.Greater(t, start, follower.Start)
}

func TestSignaturesAreDemandedOnlyOnceEveryRelayPassesThemOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n, _ := r.roles()
	follower, err := n.join("r1", 1, "here")
	require.NoError(t, err)
	require.True(t, n.believes(follower.relayed(r.authority.Node(t, "r1", status.Replica))))

	old := protocol.Join{Name: "old", Role: status.Relay, Instance: 1, Provenance: protocol.Provenance{Relayed: true}}
	_, err = n.Join(t.Context(), old)
	require.ErrorContains(t, err, "signature", "a relay cannot make up one that drops signatures")
	require.False(t, n.believes(follower.relayed(nil)))

	old.Relayed = false
	_, err = n.Join(t.Context(), old)
	require.NoError(t, err)
	require.True(t, n.believes(follower.relayed(nil)))

	old.Signature = r.authority.Node(t, "old", status.Relay).Vouch(old.Claim())
	_, err = n.Join(t.Context(), old)
	require.NoError(t, err)
	require.False(t, n.believes(follower.relayed(nil)))
}

// introductionOf is what a relay would put in a node's messages, if it signed nothing.
func introductionOf(t *testing.T, r *rig, name string) []byte {
	method := peer.Method[struct{}, []byte]{Name: "introduce", Servers: peer.Everyone, Callers: peer.Everyone}
	server := peer.NewServer(r.authority.Node(t, "relay", status.Relay), slog.New(slog.DiscardHandler))
	method.Handle(server, func(ctx context.Context, _ peer.Identity, _ struct{}) ([]byte, error) {
		return peer.Introduce(ctx), nil
	})
	address, _ := peertest.Serve(t, server)
	introduction, err := method.Call(t.Context(), r.authority.Node(t, name, status.Replica), address, struct{}{})
	require.NoError(t, err)
	return introduction
}

func TestARelayCannotMakeAFollowerUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, nil)
	n, _ := r.roles()
	join := func(name string, introduction []byte) error {
		_, err := n.Join(t.Context(), protocol.Join{
			Name: name, Role: status.Replica, Instance: 1,
			Provenance: protocol.Provenance{Relayed: true, Signature: introduction},
		})
		return err
	}
	old := introductionOf(t, r, "old")
	require.Error(t, join("nobody", nil))
	require.Error(t, join("nobody", old))
	require.NoError(t, join("old", old), "it runs release 9cc68fa")

	signer, err := n.join("signer", 1, "here")
	require.NoError(t, err)
	require.True(t, n.believes(signer.relayed(r.authority.Node(t, "signer", status.Replica))))
	report := signer.relayed(nil)
	report.Signature = introductionOf(t, r, "signer")
	require.False(t, n.believes(report), "a certificate is no signature")
}

func TestARelayCannotSpeakForAReplicaThatSignsNothing(t *testing.T) {
	t.Parallel()
	n, _ := newRig(t, 1, nil).roles()
	old, err := n.join("old", 1, "here")
	require.NoError(t, err)
	believed := n.believes(old.relayed(nil))
	knownbug.Open(t, "q10-relay-reports-for-anyone", func(t require.TestingT) { require.False(t, believed) })
}
