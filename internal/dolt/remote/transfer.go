package remote

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// stallTimeout is how long a transfer may stand still.
const stallTimeout = time.Minute

// signed serves a data URL. An error after the first byte of the answer breaks the connection.
func (s *Server) signed(serve func(*transfer, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rights, allowed := s.signer.holder(r, time.Now())
		if !allowed {
			http.Error(w, "this URL has expired, its user's rights have changed, or this node has restarted",
				http.StatusForbidden)
			return
		}
		if err := s.checkKnown(rights); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		release, err := s.opts.Usage.ServeDolt(rights, r.URL.Query().Get("client"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer release()
		t := &transfer{ResponseWriter: w, ctx: r.Context(), body: r.Body, control: http.NewResponseController(w)}
		defer t.interruptOn(s.closing)()
		w.Header().Set("Content-Type", "application/octet-stream")
		switch refusal := status.Convert(s.call(func() error { return serve(t, r) })); {
		case refusal.Code() == codes.OK:
		case t.begun:
			panic(http.ErrAbortHandler)
		case refusal.Code() == codes.FailedPrecondition:
			http.Error(w, refusal.Message(), http.StatusConflict)
		default:
			http.Error(w, refusal.Message(), http.StatusServiceUnavailable)
		}
	})
}

// transfer is the two bodies of a data request, which may take any time as long as they move.
type transfer struct {
	http.ResponseWriter
	ctx     context.Context
	body    io.Reader
	control *http.ResponseController
	begun   bool
}

// interruptOn ends a blocked read or write when ctx ends, until the result is called.
func (t *transfer) interruptOn(ctx context.Context) (stop func()) {
	done := make(chan struct{})
	cancel := context.AfterFunc(ctx, func() {
		defer close(done)
		_, _ = t.control.SetReadDeadline(time.Now()), t.control.SetWriteDeadline(time.Now())
	})
	return func() {
		if !cancel() {
			<-done
		}
	}
}

func (t *transfer) Read(p []byte) (int, error) {
	return t.move(t.control.SetReadDeadline, t.body.Read, p)
}

func (t *transfer) Write(p []byte) (int, error) {
	t.begun = true
	return t.move(t.control.SetWriteDeadline, t.ResponseWriter.Write, p)
}

func (t *transfer) move(setDeadline func(time.Time) error, move func([]byte) (int, error), p []byte) (int, error) {
	_ = setDeadline(time.Now().Add(stallTimeout)) // a connection that takes no deadline fails below
	if err := t.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := move(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = status.Errorf(codes.Unavailable, "the transfer broke off: %v", err)
	}
	return n, err
}
