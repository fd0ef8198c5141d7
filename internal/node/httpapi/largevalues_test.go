package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAStalledConsumerOfALargeValueGivesWay(t *testing.T) {
	const size, limit = 24 << 20, 64 << 30
	f := newFixture(t, "127.0.0.1", false)
	f.Node = nodeWithEdits(t, 0, "CREATE TABLE db.big (id INT PRIMARY KEY, b LONGBLOB)",
		fmt.Sprintf("INSERT INTO db.big VALUES (1, REPEAT('x', %d))", size))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	var others memory.Client
	memory.Leaving.Count(&others, limit/memory.PoolPart-4*size)
	defer memory.Leaving.Release(&others)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
		"http://"+f.address+"/v1/log?rows=true&after=4", nil)
	require.NoError(t, err)
	stalled, err := new(http.Transport).RoundTrip(request)
	require.NoError(t, err)
	defer stalled.Body.Close()

	code, page := f.send(http.MethodGet, "/v1/log?rows=true&after=4", "")
	require.Equal(t, http.StatusOK, code)
	require.Greater(t, len(page), size)
	_, err = io.Copy(io.Discard, stalled.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestNoPageIsMadeWithoutRoom(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.Node = nodeWithEdits(t, 1)
	limit := debug.SetMemoryLimit(1)
	code, _ := f.send(http.MethodGet, "/v1/log?rows=true&after=3", "")
	debug.SetMemoryLimit(limit)
	require.Equal(t, http.StatusServiceUnavailable, code)
	code, _ = f.send(http.MethodGet, "/v1/log?rows=true&after=3", "")
	require.Equal(t, http.StatusOK, code)
}

func TestAPanicEndsOneOperation(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.server.Handle("POST /v1/bug", access.Admin,
		httpapi.Operation(func(context.Context, struct{}) (string, error) { panic("a bug") }))
	_, answer := f.send(http.MethodPost, "/v1/bug", "")
	require.Contains(t, answer, "internal error: a bug")
}

func TestAPageEndsEarlyWhileOthersHaveTheMemory(t *testing.T) {
	const branches = 1000
	f := newFixture(t, "127.0.0.1", false)
	for i := range branches {
		f.create(fmt.Sprint("edit-", i))
	}
	query := httpapi.LogQuery{Limit: branches}
	page, err := f.client(httpapi.Login{}).Log(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, page.Events, branches)

	defer debug.SetMemoryLimit(debug.SetMemoryLimit(64 << 30))
	var others memory.Client
	memory.Pages.Count(&others, 64<<30)
	defer memory.Pages.Release(&others)
	page, err = f.client(httpapi.Login{}).Log(t.Context(), query)
	require.NoError(t, err)
	require.Less(t, len(page.Events), branches/2)
	var last reflog.Position
	require.NoError(t, f.client(httpapi.Login{}).ReadLog(t.Context(), query, func(e httpapi.Event) error {
		last++
		require.Equal(t, last, e.Position)
		return nil
	}))
	require.EqualValues(t, branches, last)
}
