package peer_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

// reworded is an error with other words than the one that it wraps.
type reworded struct{ error }

func (reworded) Error() string   { return "in other words" }
func (e reworded) Unwrap() error { return e.error }

func TestARefusalGoesByItsCodeAndNotByItsWords(t *testing.T) {
	errBusy, errGone, errHidden := errors.New("busy"), errors.New("gone"), errors.New("hidden")
	method := peer.Method[string, struct{}]{
		Name: "fail", Servers: peer.Distributors, Callers: peer.Distributors, Refusals: []error{errBusy, errGone},
	}
	cases := map[string]struct {
		sent  error
		found []error
	}{
		"wrapped":         {fmt.Errorf("r: %w", errGone), []error{errGone}},
		"reworded":        {reworded{errBusy}, []error{errBusy}},
		"both":            {errors.Join(errBusy, errGone), []error{errBusy, errGone}},
		"only quoted":     {errors.New(`no branch "gone" or "busy"`), nil},
		"not listed":      {errHidden, nil},
		"like the coding": {errors.New("\x00\x03"), nil},
	}
	cluster := peertest.NewCluster(t)
	serveWith := func(node *peer.Credentials, answer func(context.Context, string) error) string {
		server := peer.NewServer(node, slog.New(slog.DiscardHandler))
		method.Handle(server, func(ctx context.Context, _ peer.Identity, name string) (struct{}, error) {
			return struct{}{}, answer(ctx, name)
		})
		address, _ := peertest.Serve(t, server)
		return address
	}
	relay, caller := cluster.Node(t, "r", status.Relay), cluster.Node(t, "c", status.Relay)
	direct := serveWith(cluster.Node(t, "p", status.Primary), func(_ context.Context, name string) error { return cases[name].sent })
	relayed := serveWith(relay, func(ctx context.Context, name string) error {
		_, err := method.Call(ctx, relay, direct, name)
		return err
	})
	for name, c := range cases {
		for way, address := range map[string]string{"p: ": direct, "r: p: ": relayed} {
			_, err := method.Call(t.Context(), caller, address, name)
			require.EqualError(t, err, way+c.sent.Error(), name)
			var found []error
			for _, sentinel := range []error{errBusy, errGone, errHidden} {
				if errors.Is(err, sentinel) {
					found = append(found, sentinel)
				}
			}
			require.Equal(t, c.found, found, "%s%s", way, name)
		}
	}
}
