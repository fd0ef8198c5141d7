// Package stall ends an HTTP exchange that has stopped moving. It judges by progress, so one that is slow may take any time.
package stall

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// Error says which exchange stalled, and at which step.
type Error struct {
	// Request is the method and the URL.
	Request string
	Step    string
	Silence time.Duration
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s stalled: the server %s for %v", e.Request, e.Step, e.Silence)
}

// Watch bounds the silences of an exchange.
type Watch struct {
	Patience time.Duration
	// OnStall, unless nil, is called before the exchange is cut off.
	OnStall func(*Error)
}

// Do has send make the exchange. It, or a read of the answer's body, fails with an *Error if nothing moves for the
// Patience. The time between two reads of that body does not count.
func (w Watch) Do(request *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	x := &exchange{Watch: w, ctx: ctx, cancel: cancel, name: request.Method + " " + request.URL.Redacted()}
	request = request.WithContext(ctx)

	var isSending, isAnswered atomic.Bool
	silence := time.AfterFunc(w.Patience, func() {
		switch {
		case isAnswered.Load(): // the body may still be read after that, which winds the timer again
		case isSending.Load():
			x.cutOff("took no more of the request")
		default:
			x.cutOff("sent nothing")
		}
	})
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = sending{request.Body, func(hasMore bool) {
			isSending.Store(hasMore)
			silence.Reset(w.Patience)
		}}
	}
	response, err := send(request)
	isAnswered.Store(true)
	silence.Stop()
	if err != nil {
		defer cancel(nil)
		return nil, x.explain(err)
	}
	response.Body = receiving{response.Body, x}
	return response, nil
}

type exchange struct {
	Watch
	name   string
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (x *exchange) cutOff(step string) {
	stalled := &Error{Request: x.name, Step: step, Silence: x.Patience}
	if x.OnStall != nil {
		x.OnStall(stalled)
	}
	x.cancel(stalled)
}

// explain replaces the error that a cut leaves behind by its reason.
func (x *exchange) explain(err error) error {
	if stalled, ok := errors.AsType[*Error](context.Cause(x.ctx)); ok {
		return stalled
	}
	return err
}

// sending is a request's body. The transport reads on only once the connection has taken what it read before.
type sending struct {
	io.ReadCloser
	moved func(hasMore bool)
}

func (s sending) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	s.moved(err == nil)
	return n, err
}

// receiving is an answer's body.
type receiving struct {
	body io.ReadCloser
	*exchange
}

func (r receiving) Read(p []byte) (int, error) {
	silence := time.AfterFunc(r.Patience, func() { r.cutOff("sent nothing more of its answer") })
	n, err := r.body.Read(p)
	silence.Stop()
	if err != nil && err != io.EOF { //nolint:errorlint // as io.Reader has it
		err = r.explain(err)
	}
	return n, err
}

func (r receiving) Close() error {
	defer r.cancel(nil)
	return r.body.Close()
}
