package remote_test

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

const halfSentSize = 4_000_000

// halfSend announces a message and sends none of it. The channel gets the call's status once the server ends it.
func (w *world) halfSend(user string) <-chan string {
	body, sender := io.Pipe()
	w.t.Cleanup(func() { _ = sender.Close() })
	go func() { _, _ = sender.Write(binary.BigEndian.AppendUint32([]byte{0}, halfSentSize)) }()
	request, err := http.NewRequestWithContext(w.t.Context(), http.MethodPost,
		"http://"+w.Address+"/dolt.services.remotesapi.v1alpha1.ChunkStoreService/HasChunks", body)
	require.NoError(w.t, err)
	request.Header.Set("Content-Type", "application/grpc")
	request.SetBasicAuth(user, remotetest.Password)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	w.t.Cleanup(transport.CloseIdleConnections)
	ended := make(chan string, 1)
	go func() {
		response, err := transport.RoundTrip(request)
		if err != nil {
			ended <- err.Error()
			return
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		ended <- response.Trailer.Get("Grpc-Status")
	}()
	return ended
}

func TestAStrangerIsRefusedBeforeItsMessage(t *testing.T) {
	require.Equal(t, "16", <-newWorld(t, 0).halfSend("stranger"), "which is Unauthenticated")
}

func TestHalfSentMessagesGiveWay(t *testing.T) {
	w := newWorld(t, 0)
	const limit = 64 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	var others memory.Client
	memory.Arriving.Count(&others, limit/memory.PoolPart-halfSentSize*3/2)
	defer memory.Arriving.Release(&others)
	select {
	case <-w.halfSend("reader"):
	case <-w.halfSend("reader"):
	}
	c := w.open("reader")
	addrs := make([][]byte, 150_000)
	for i := range addrs {
		addrs[i] = w.main[:]
	}
	_, err := c.HasChunks(c.ctx, &remotesapi.AddrsRequest{Path: atlas, Addrs: addrs})
	require.NotEqual(t, codes.Unavailable, status.Code(err))
}

type panickingNode struct{ *repotest.Node }

func (panickingNode) Read(context.Context, repo.Need) (repo.View, error) { panic("a bug") }

func TestAPanicEndsOneCall(t *testing.T) {
	w := newWorld(t, 0)
	w.Remote = remotetest.Start(t, panickingNode{w.Node})
	err := w.dial("reader", remotetest.Password).rebase()
	require.Equal(t, codes.Internal, status.Code(err))
	require.ErrorContains(t, err, "a bug")
}
