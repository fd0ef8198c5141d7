package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stalling passes on so many bytes of an answer, and then keeps its connection open.
type stalling struct {
	http.ResponseWriter
	request *http.Request
	after   int
}

func (s stalling) Write(p []byte) (int, error) {
	n, err := s.ResponseWriter.Write(p[:min(len(p), s.after)])
	if n < len(p) {
		_ = http.NewResponseController(s.ResponseWriter).Flush()
		<-s.request.Context().Done()
		err = io.ErrShortWrite
	}
	return n, err
}

func TestAReadGoesOnAfterEachStallAndEndsIfNothingComes(t *testing.T) {
	const content = "The quick brown fox jumps over the lazy dog"
	var bytesPerAnswer atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(stalling{w, r, int(bytesPerAnswer.Load())}, r, "", time.Now(), strings.NewReader(content))
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_REGION", "here")
	t.Setenv("AWS_ACCESS_KEY_ID", "operator")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	p, err := open("s3://vault/atlas")
	require.NoError(t, err)
	readWith := func(patience time.Duration, bytes int64) (got []byte, err error) {
		p.patience = patience
		bytesPerAnswer.Store(bytes)
		err = p.get(t.Context(), "object", func(r io.Reader) (err error) {
			got, err = io.ReadAll(r)
			return err
		})
		return got, err
	}

	got, err := readWith(time.Second, 10)
	require.NoError(t, err)
	require.Equal(t, content, string(got))
	_, err = readWith(50*time.Millisecond, 0)
	require.ErrorContains(t, err, "the server sent nothing")
}
