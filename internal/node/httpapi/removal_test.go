package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
)

func TestAUserWhoIsRemovedWhileADocumentIsAwaitedDoesNotGetIt(t *testing.T) {
	role := access.Admin
	ctx := context.WithValue(t.Context(), rightsKey{}, func() *access.Rights { return access.Holding("ex", role) })
	recorded := httptest.NewRecorder()
	Document(func(*http.Request) (string, error) {
		role = access.None
		return "the present users", nil
	}).ServeHTTP(recorded, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
	require.Equal(t, http.StatusUnauthorized, recorded.Code)
	require.NotContains(t, recorded.Body.String(), "present users")
}
