package httpapi_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAWithdrawnServerKnowsWhetherABalancerChecksIt(t *testing.T) {
	for checks, watched := range []bool{false, true} {
		f := newFixture(t, "127.0.0.1", false)
		client, err := httpapi.NewClient(f.address, httpapi.Login{})
		require.NoError(t, err)
		t.Cleanup(client.Close)
		require.NoError(t, client.Ready(t.Context()))
		for range checks {
			_, err := httpapi.Get[struct{}](t.Context(), client, "/readyz")
			require.NoError(t, err)
		}
		assert.Equal(t, watched, f.server.Withdraw(), "%d checks", checks)
		require.ErrorContains(t, client.Ready(t.Context()), "about to stop")
		_, err = client.Node(t.Context())
		assert.NoError(t, err, "all else goes on")
	}
}
