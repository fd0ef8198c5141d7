package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// progressInterval is how often an operation says that it still runs.
const progressInterval = 250 * time.Millisecond

// Operation is OperationWithProgress for work that cannot tell how far it has got.
func Operation[Request, Result any](run func(context.Context, Request) (Result, error)) http.Handler {
	return OperationWithProgress(func(ctx context.Context, request Request, _ func(Progress)) (Result, error) {
		return run(ctx, request)
	})
}

// OperationWithProgress serves work that may take long, as lines of JSON: its progress, and then its result or error.
// The work is cancelled if the client goes. progress is cheap, and may be called from any goroutine.
func OperationWithProgress[Request, Result any](
	run func(ctx context.Context, request Request, progress func(Progress)) (Result, error),
) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, err := readRequest[Request](w, r)
		if err != nil {
			refuse(w, err)
			return
		}
		runOperation(w, r, func(progress func(Progress)) (Result, error) { return run(r.Context(), request, progress) })
	})
}

// Counting adapts a receiver of progress to work that tells two numbers.
func Counting(progress func(Progress)) func(done, total uint64) {
	return func(done, total uint64) { progress(Progress{Done: done, Total: total}) }
}

// runOperation returns the result that it has sent, or nil if it has sent an error.
func runOperation[Result any](
	w http.ResponseWriter, r *http.Request, run func(progress func(Progress)) (Result, error),
) *Result {
	control := http.NewResponseController(w)
	var latest atomic.Pointer[Progress]
	latest.Store(&Progress{})
	last := make(chan step[Result], 1)
	go func() {
		var result Result
		err := parallel.Contain(loggerOf(r), func() (err error) {
			result, err = run(func(p Progress) { latest.Store(&p) })
			return err
		})
		if err != nil {
			last <- step[Result]{Error: err.Error(), Code: codeOf(err)}
		} else {
			last <- step[Result]{Result: &result}
		}
	}()
	w.Header().Set("Content-Type", "application/x-ndjson")
	send := func(s step[Result]) { // a failure cancels the request's context
		_ = control.SetWriteDeadline(time.Now().Add(idleTimeout))
		_ = json.NewEncoder(w).Encode(s)
		_ = control.Flush()
	}
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			send(step[Result]{Progress: latest.Load()})
		case s := <-last:
			send(s)
			return s.Result
		}
	}
}

// readRequest takes an empty body as the zero Request.
func readRequest[Request any](w http.ResponseWriter, r *http.Request) (Request, error) {
	return readRequestUpTo[Request](w, r, maxBody)
}

func readRequestUpTo[Request any](w http.ResponseWriter, r *http.Request, maxBytes int64) (request Request, err error) {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(patience))
	body := http.MaxBytesReader(w, r.Body, maxBytes)
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil && !errors.Is(err, io.EOF) {
		return request, refusal(http.StatusBadRequest, "read the request: %v", err)
	}
	if _, err := io.Copy(io.Discard, body); err != nil { // net/http notices a client that has gone only after the body
		return request, refusal(http.StatusBadRequest, "read the request: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{})
	return request, nil
}

// awaitResult reads what runOperation sends. progress may be nil.
func awaitResult[Result any](lines *json.Decoder, progress func(Progress)) (result Result, _ error) {
	for {
		var s step[Result]
		switch err := lines.Decode(&s); {
		case err != nil:
			return result, fmt.Errorf("the node's answer broke off, so the outcome is unknown: %w", err)
		case s.Error != "":
			return result, &operationError{message: s.Error, code: s.Code}
		case s.Result != nil:
			return *s.Result, nil
		case s.Progress != nil && progress != nil:
			progress(*s.Progress)
		}
	}
}
