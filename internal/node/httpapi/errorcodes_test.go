package httpapi_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAnOperationsErrorGoesByItsCodeAndNotByItsWords(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	ended := fmt.Errorf("user %q: %w", "ada", access.ErrEnded)
	f.server.Handle("POST /v1/fail", access.Admin, httpapi.Operation(func(_ context.Context, wraps bool) (string, error) {
		if wraps {
			return "", ended
		}
		return "", errors.New(ended.Error())
	}))
	for _, wraps := range []bool{true, false} {
		_, err := httpapi.Operate[string](t.Context(), f.client(httpapi.Login{}), "/v1/fail", wraps, nil)
		require.EqualError(t, err, ended.Error())
		require.Equal(t, wraps, errors.Is(err, access.ErrEnded))
	}
}
