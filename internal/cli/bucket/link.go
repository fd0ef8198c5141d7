package bucket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/stall"
)

// defaultPatience is how long a request may stand still. It doubles with each stall, since a proxy or a busy server
// may be at work unseen.
var defaultPatience = backoff.Range{Shortest: 15 * time.Second, Longest: time.Minute}

const (
	// maxStalls is how often one request may stall before the command gives up.
	maxStalls = 3
	// maxUnsent bounds what waits in a socket. The system would take megabytes, and a slow link that drains those
	// would look stalled.
	maxUnsent = 128 << 10
)

// link carries every request of one command, so none lacks a deadline. The library and its callers each try again, and
// some forgive a failure. So the link bounds them all, by ending the command's context.
type link struct {
	transport http.RoundTripper
	patience  backoff.Range
	// command is done once giveUp was called.
	command context.Context
	giveUp  context.CancelCauseFunc

	mu sync.Mutex
	// stalls counts by request. A read that has got further is another request.
	stalls map[string]int
}

// gaveUpError is the cause of a context that the link has ended.
type gaveUpError struct{ error }

func (e gaveUpError) Unwrap() error { return e.error }

func newLink(ctx context.Context, isSecure bool, patience backoff.Range) (*link, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	// These only end a dial that has outlived its request. A shorter one would be a stall that nobody counts.
	late := 2 * patience.Longest
	transport.DialContext = (&net.Dialer{Timeout: late, Control: limitUnsent}).DialContext
	transport.TLSHandshakeTimeout, transport.ResponseHeaderTimeout = late, 0
	l := &link{transport: transport, patience: patience, stalls: map[string]int{}}
	l.command, l.giveUp = context.WithCancelCause(ctx)
	return l, nil
}

func limitUnsent(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) // it works without, too
	})
}

func (l *link) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := l.failure(); err != nil { // the library cleans up under a context of its own
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	key := fmt.Sprintln(request.Method, request.URL, request.Header.Get("Range"))
	l.mu.Lock()
	patience := l.patience.Nth(l.stalls[key])
	l.mu.Unlock()
	return stall.Watch{Patience: patience, OnStall: func(stalled *stall.Error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.stalls[key]++; l.stalls[key] >= maxStalls {
			l.giveUp(gaveUpError{fmt.Errorf("gave up after %d tries: %w", maxStalls, stalled)})
		}
	}}.Do(request, l.transport.RoundTrip)
}

// failure is nil unless the link has given up.
func (l *link) failure() error {
	if cause, ok := errors.AsType[gaveUpError](context.Cause(l.command)); ok {
		return cause
	}
	return nil
}

// explain gives the reason why the link has ended the command, in place of an error that only says that it has.
func (l *link) explain(err error) error {
	if failure := l.failure(); err != nil && failure != nil && !errors.Is(err, failure) {
		return failure
	}
	return err
}
