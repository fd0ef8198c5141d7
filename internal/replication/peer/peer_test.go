package peer_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

var (
	errNoName = errors.New("no name given")
	greet     = peer.Method[string, string]{
		Name: "greet", Servers: peer.Distributors, Callers: peer.Distributors, Refusals: []error{errNoName},
	}
	echo = peer.Service{Name: "echo", Servers: peer.Everyone, Callers: peer.Everyone}
)

func serve(t *testing.T, credentials *peer.Credentials) string {
	server := peer.NewServer(credentials, slog.New(slog.DiscardHandler))
	greet.Handle(server, func(_ context.Context, caller peer.Identity, name string) (string, error) {
		if name == "" {
			return "", fmt.Errorf("greet: %w", errNoName)
		}
		return caller.Name + " greets " + name, nil
	})
	server.Handle(echo, func(_ context.Context, conn *peer.Conn) error {
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		return conn.Send(kind, body)
	})
	address, _ := peertest.Serve(t, server)
	return address
}

func TestCallCarriesIdentityAndErrors(t *testing.T) {
	cluster := peertest.NewCluster(t)
	address, relay := serve(t, cluster.Node(t, "p", status.Primary)), cluster.Node(t, "r", status.Relay)

	reply, err := greet.Call(t.Context(), relay, address, "you")
	require.NoError(t, err)
	require.Equal(t, "r greets you", reply)
	_, err = greet.Call(t.Context(), relay, address, "")
	require.ErrorIs(t, err, errNoName)
	_, err = peer.Method[string, string]{Name: "wave", Servers: peer.Distributors}.Call(t.Context(), relay, address, "you")
	require.ErrorContains(t, err, `p has no service "wave"`)
}

func TestRolesBindBothSides(t *testing.T) {
	cluster := peertest.NewCluster(t)
	relay, replica := cluster.Node(t, "r", status.Relay), cluster.Node(t, "leaf", status.Replica)

	_, err := greet.Call(t.Context(), replica, serve(t, relay), "you")
	require.ErrorContains(t, err, "leaf is a replica, which may not use")
	_, err = greet.Call(t.Context(), relay, serve(t, replica), "you")
	require.ErrorContains(t, err, "is a replica, which may not serve")
}

func TestOnlyTheClustersOwnCertificatesPass(t *testing.T) {
	ours := peertest.NewCluster(t)
	relay := ours.Node(t, "r", status.Relay)
	address := serve(t, relay)

	_, err := greet.Call(t.Context(), peertest.NewCluster(t).Node(t, "stranger", status.Relay), address, "you")
	foreign, ok := errors.AsType[*peer.ForeignError](err)
	require.True(t, ok, "got %v", err)
	require.Equal(t, "r", foreign.Name)

	namesake, err := peer.NewAuthority(ours.Cluster)
	require.NoError(t, err)
	impostor := peertest.Cluster{Authority: namesake}.Node(t, "p", status.Primary)
	_, err = greet.Call(t.Context(), relay, serve(t, impostor), "you")
	require.ErrorContains(t, err, "not valid in this cluster")
	// The first impostor's server may still be reading its keys.
	impostor = peertest.Cluster{Authority: namesake}.Node(t, "p", status.Primary)
	keys := *relay.Keys()
	keys.Certificate = impostor.Keys().Certificate
	*impostor.Keys() = keys // it trusts the real authority
	_, err = greet.Call(t.Context(), impostor, address, "you")
	require.ErrorContains(t, err, "bad certificate")
}

func TestFramesUpToTheLimitArriveWhole(t *testing.T) {
	relay := peertest.NewCluster(t).Node(t, "r", status.Relay)
	address := serve(t, relay)
	for _, size := range []int{0, 1, 70_000, peer.MaxRequest} {
		conn, err := relay.Dial(t.Context(), address, echo)
		require.NoError(t, err)
		sent := bytes.Repeat([]byte("0123456"), size/7+1)[:size]
		require.NoError(t, conn.Send(7, sent[:size/2], sent[size/2:]))
		kind, got, err := conn.Receive()
		require.NoError(t, err)
		require.Equal(t, peer.Kind(7), kind)
		require.True(t, bytes.Equal(sent, got))
	}
}

func TestOversizedFrameIsRefusedBeforeItsBody(t *testing.T) {
	relay := peertest.NewCluster(t).Node(t, "r", status.Relay)
	conn, err := tls.Dial("tcp", serve(t, relay), &tls.Config{
		Certificates: []tls.Certificate{relay.Keys().Certificate}, NextProtos: []string{echo.Offer()},
		InsecureSkipVerify: true,
	})
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	_, err = conn.Write(append(binary.LittleEndian.AppendUint32(nil, peer.MaxRequest+1), 7))
	require.NoError(t, err)
	answer, _ := io.ReadAll(conn)
	require.Contains(t, string(answer), "over the limit")
}
