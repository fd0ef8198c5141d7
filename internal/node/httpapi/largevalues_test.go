package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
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

// decodingView makes the event at position 2 large, and gives each reader a copy of its own, as a store does from its disk.
type decodingView struct {
	repo.View
	copies chan<- weak.Pointer[reflog.Change]
}

const largeEventChanges = 5000

func (v decodingView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range v.View.Events(after) {
			if event.Position == 2 {
				event.Changes = slices.Repeat(event.Changes, largeEventChanges)
				v.copies <- weak.Make(&event.Changes[0])
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestAConsumerWaitsForRoomForALargeEventAndHoldsNoCopyMeanwhile(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("small", "large")
	copies := make(chan weak.Pointer[reflog.Change], 10)
	f.wrap = func(view repo.View) repo.View { return decodingView{view, copies} }
	defer memorytest.SetLimit(64 << 30)()
	var others memory.Client
	memory.Pages.Count(&others, 64<<30)
	defer memory.Pages.Release(&others)

	page, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{})
	require.NoError(t, err)
	require.EqualValues(t, 1, page.Next, "what comes before it does not wait")
	<-copies

	answered := make(chan error, 1)
	go func() {
		page, err = f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{After: 1})
		answered <- err
	}()
	for first := <-copies; first.Value() != nil; {
		runtime.GC()
	}
	memory.Pages.Release(&others)
	require.NoError(t, <-answered)
	require.Len(t, page.Events[0].Changes, largeEventChanges)
	require.Len(t, copies, 1, "it has read the event again")
}
