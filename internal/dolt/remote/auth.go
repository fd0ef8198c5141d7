package remote

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/access"
	"github.com/relaychain/relaychain/internal/chunk"
)

const (
	dataPrefix = "/dolt/v1/"
	// urlLifetime is how long a transfer may take to start.
	urlLifetime = time.Hour
	// stallTimeout is how long a transfer may stand still.
	stallTimeout = time.Minute
)

// caller is who made a gRPC call.
type caller struct {
	user string
	// rights is nil if the login failed.
	rights func() access.Role
	// address is the client's end of the connection, and origin the server's as the client names it.
	address, origin string
}

type callerKey struct{}

func (c *caller) on(database string) connection { return connection{database, c.user, c.address} }

// identify takes a call without a password, as one with a key from `dolt creds` is, for root's.
func (s *Server) identify(r *http.Request) *caller {
	user, password, given := r.BasicAuth()
	if !given {
		user = access.Root
	}
	c := &caller{user: user, address: r.RemoteAddr, origin: "http://" + r.Host}
	if r.TLS != nil {
		c.origin = "https://" + r.Host
	}
	if rights, ok := s.opts.Users.Login(user, password); ok {
		c.rights = rights
	}
	return c
}

func authorize(ctx context.Context, need access.Role) (*caller, error) {
	c, _ := ctx.Value(callerKey{}).(*caller)
	if c == nil || c.rights == nil || c.rights() == access.None {
		return nil, status.Error(codes.Unauthenticated,
			"wrong user or password: give Dolt --user NAME, and the password in DOLT_REMOTE_PASSWORD")
	}
	if c.rights() < need {
		return nil, status.Errorf(codes.PermissionDenied, "user %s may not push", c.user)
	}
	return c, nil
}

// signer vouches for data URLs, since Dolt sends no credentials with them. Its key ends with the process.
type signer struct{ key []byte }

func newSigner() signer { return signer{[]byte(rand.Text())} }

// url returns an address that allows one method until a time. Its parts come back through pathPart.
func (s signer) url(c *caller, method, kind string, until time.Time, parts ...string) string {
	path := dataPrefix + kind
	for _, part := range parts {
		// The dash keeps an empty part from vanishing.
		path += "/-" + base64.RawURLEncoding.EncodeToString([]byte(part))
	}
	expires := strconv.FormatInt(until.Unix(), 10)
	return c.origin + path + "?" + url.Values{"expires": {expires}, "signature": {s.sign(method, path, expires)}}.Encode()
}

func pathPart(r *http.Request, name string) string {
	part, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(r.PathValue(name), "-")) // it is signed, so it is ours
	return string(part)
}

func pathAddr(r *http.Request, name string) (addr chunk.Addr) {
	copy(addr[:], pathPart(r, name))
	return addr
}

func (s signer) sign(method, path, expires string) string {
	mac := hmac.New(sha256.New, s.key)
	fmt.Fprintf(mac, "%s %s %s", method, expires, path)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func (s signer) allows(r *http.Request, now time.Time) bool {
	query := r.URL.Query()
	expires, err := strconv.ParseInt(query.Get("expires"), 10, 64)
	return err == nil && now.Unix() <= expires &&
		hmac.Equal([]byte(query.Get("signature")), []byte(s.sign(r.Method, r.URL.Path, query.Get("expires"))))
}

// signed serves a data URL. An error after the first byte of the answer breaks the connection.
func (s *Server) signed(serve func(*transfer, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.signer.allows(r, time.Now()) {
			http.Error(w, "this URL has expired, or was not signed by this node since it last started", http.StatusForbidden)
			return
		}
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
