package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// encodedGrowth is how much more memory a stored value takes on its way out as JSON than as a row of SQL.
const encodedGrowth = 3

// withLargeValues makes a request wait for room before it loads a large value, as a SQL statement does. It keeps the
// room until its answer is sent.
func withLargeValues(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		out := &steppedWriter{ResponseWriter: w}
		out.client.Cut = func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(-time.Second)) }
		defer memory.Leaving.Release(&out.client)
		defer memory.Pages.Release(&out.client)
		ctx := tree.WithBlobAdmission(memory.WithClient(r.Context(), &out.client), func(ctx context.Context, size int64) error {
			if err := memory.Leaving.Await(ctx, &out.client, size*encodedGrowth); err != nil {
				return err
			}
			return memory.Check(size)
		})
		next.ServeHTTP(out, r.WithContext(ctx))
	})
}

type steppedWriter struct {
	http.ResponseWriter
	client memory.Client
}

func (w *steppedWriter) Write(p []byte) (int, error) {
	memory.Leaving.Count(&w.client, int64(len(p)))
	return w.client.InSteps(p, w.ResponseWriter.Write)
}

// Unwrap is for http.ResponseController.
func (w *steppedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
