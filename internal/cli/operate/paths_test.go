package operate

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// seedingElsewhere is a node whose copies never appear here. Without a locator it is of an earlier release.
func seedingElsewhere(t *testing.T, locator http.Handler) (_ *httpapi.Client, copies *atomic.Int64) {
	mux, copies := http.NewServeMux(), new(atomic.Int64)
	mux.Handle("POST /v1/seed", httpapi.Operation(func(_ context.Context, r httpapi.SeedRequest) (httpapi.Seeded, error) {
		copies.Add(1)
		return httpapi.Seeded{Dir: r.Dir}, nil
	}))
	if locator != nil {
		mux.Handle("POST /v1/locate", locator)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	client, err := httpapi.NewClient(server.URL, httpapi.Login{})
	require.NoError(t, err)
	return client, copies
}

func TestAMachineFromTheSameImageIsAnotherPlace(t *testing.T) {
	node, copies := seedingElsewhere(t, httpapi.Operation(func(_ context.Context, r httpapi.LocateRequest) (httpapi.Location, error) {
		location, err := httpapi.Locate(r.Path)
		location.Boot = "another"
		return location, err
	}))
	dir := t.TempDir()
	_, err := Seed(t.Context(), node, httpapi.SeedRequest{Dir: dir}, nil)
	require.ErrorContains(t, err, "on another machine")
	require.Zero(t, copies.Load())

	require.ErrorIs(t, CheckSource(t.Context(), node, dir, true), ErrUnseen)
	require.NoError(t, CheckSource(t.Context(), node, dir, false))
}

func TestASeedThatIsNotFoundFailsWhateverTheNodeSays(t *testing.T) {
	for _, locator := range []http.Handler{nil, httpapi.Locator()} {
		node, _ := seedingElsewhere(t, locator)
		_, err := Seed(t.Context(), node, httpapi.SeedRequest{Dir: filepath.Join(t.TempDir(), "new")}, nil)
		require.ErrorContains(t, err, "not found here")
	}
}
