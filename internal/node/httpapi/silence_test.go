package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnExportEndsIfItsNodeFallsSilent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"progress": {}}`)
		_ = http.NewResponseController(w).Flush()
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	client, err := NewClient(server.URL, Login{})
	require.NoError(t, err)
	client.patience = 200 * time.Millisecond
	_, err = client.Export(t.Context(), ExportRequest{}, nil, nil)
	require.ErrorContains(t, err, "/v1/export stalled")
}
