package bucket

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/backoff"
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
	serve(t, func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(stalling{w, r, int(bytesPerAnswer.Load())}, r, "", time.Now(), strings.NewReader(content))
	})
	t.Setenv("AWS_REGION", "here")
	readWith := func(patience time.Duration, bytes int64) (got []byte, err error) {
		bytesPerAnswer.Store(bytes)
		err = run(t, backoff.Range{Shortest: patience, Longest: patience}, func(ctx context.Context, p place) error {
			return p.get(ctx, "object", func(r io.Reader) (err error) {
				got, err = io.ReadAll(r)
				return err
			})
		})
		return got, err
	}

	got, err := readWith(time.Second, 10)
	require.NoError(t, err)
	require.Equal(t, content, string(got))
	_, err = readWith(50*time.Millisecond, 0)
	require.ErrorContains(t, err, "the server sent nothing")
}
