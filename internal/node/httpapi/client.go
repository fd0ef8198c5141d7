package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/stall"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/store"
)

// Login is how a client gets in. The zero Login is root without a password, which suits `relaychain up`.
type Login struct {
	User, Password string
	// Authority is the path of the certificate to trust, if that is not one of the system's.
	Authority string
	// Dial, unless nil, opens the connections. It lets a benchmark reach nodes in other network namespaces.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client calls one node. A refusal comes back as an *Error. It is safe for concurrent use.
type Client struct {
	base  string
	login Login
	http  *http.Client
	tls   *tls.Config
	// patience bounds a node's silence, also in the middle of an answer. An operation reports its progress far more often.
	patience time.Duration
}

// NewClient returns a client for "host:port". It uses TLS unless host is loopback and no authority is named.
func NewClient(address string, login Login) (*Client, error) {
	address = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://"), "/")
	if err := config.CheckHostPort("node", address); err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: idleTimeout / 2,
	}
	if login.Dial != nil {
		transport.DialContext = login.Dial
	}
	c := clientOver(transport, address, login)
	if host, _, _ := net.SplitHostPort(address); login.Authority == "" && config.IsLoopback(host) {
		c.base = "http://" + address
		return c, nil
	}
	c.tls = &tls.Config{MinVersion: tls.VersionTLS12}
	if login.Authority != "" {
		pem, err := os.ReadFile(login.Authority)
		if err != nil {
			return nil, err
		}
		c.tls.RootCAs = x509.NewCertPool()
		if !c.tls.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", login.Authority)
		}
	}
	transport.TLSClientConfig = c.TLS()
	return c, nil
}

func clientOver(transport *http.Transport, address string, login Login) *Client {
	return &Client{base: "https://" + address, login: login, http: &http.Client{Transport: transport}, patience: maxWait + 15*time.Second}
}

// TLS is how the client secures its connections, or nil if it does not.
func (c *Client) TLS() *tls.Config { return c.tls.Clone() }

// At returns a client for another node, with the same login.
func (c *Client) At(address string) (*Client, error) { return NewClient(address, c.login) }

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Ready returns nil if the node answers reads.
func (c *Client) Ready(ctx context.Context) error {
	_, err := Get[readiness](ctx, c, "/readyz?"+onlyAsking)
	return err
}

// Node returns the node's account of itself, without asking the leader.
func (c *Client) Node(ctx context.Context) (status.Node, error) {
	return Get[status.Node](ctx, c, "/v1/node")
}

// Status returns the whole cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return Get[Status](ctx, c, "/v1/status")
}

// Temporary reports whether the call that failed with err may succeed later, unchanged.
func Temporary(err error) bool {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status == http.StatusServiceUnavailable || refusal.Status == http.StatusTooManyRequests
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !untrusted
}

// Collect runs a collection pass on the node.
func (c *Client) Collect(ctx context.Context, request CollectRequest) (store.Collected, error) {
	return Operate[store.Collected](ctx, c, "/v1/gc", request, nil)
}

// Verify checks the node's data, and repairs it from upstream. progress may be nil.
func (c *Client) Verify(ctx context.Context, progress func(Progress)) (store.Verified, error) {
	return Operate[store.Verified](ctx, c, "/v1/verify", struct{}{}, progress)
}

// Seed copies the node's data to a directory on its machine.
func (c *Client) Seed(ctx context.Context, dir string) (Seeded, error) {
	return c.SeedWith(ctx, SeedRequest{Dir: dir}, nil)
}

// SeedWith is Seed of any moment. progress may be nil.
func (c *Client) SeedWith(ctx context.Context, request SeedRequest, progress func(Progress)) (Seeded, error) {
	return Operate[Seeded](ctx, c, "/v1/seed", request, progress)
}

// Forget shuts followers out, or lets them in again. The node must be a primary.
func (c *Client) Forget(ctx context.Context, request ForgetRequest) (Forgotten, error) {
	return Operate[Forgotten](ctx, c, "/v1/forget", request, nil)
}

// ChangeVoters changes the primary group, and returns its members. The node must be a primary.
func (c *Client) ChangeVoters(ctx context.Context, request VoterRequest) ([]primary.Voter, error) {
	return Operate[[]primary.Voter](ctx, c, "/v1/voters", request, nil)
}

// HandOver makes a voter the leader. The node must be a primary.
func (c *Client) HandOver(ctx context.Context, heir string) (Lead, error) {
	return Operate[Lead](ctx, c, "/v1/lead", Lead{Leader: heir}, nil)
}

// Vouch lets a group that waits for its followers go on, and returns its members. The node must be a primary.
func (c *Client) Vouch(ctx context.Context) ([]primary.Voter, error) {
	return Operate[[]primary.Voter](ctx, c, "/v1/vouch", struct{}{}, nil)
}

// Get fetches a JSON document.
func Get[Reply any](ctx context.Context, c *Client, path string) (Reply, error) {
	return decode[Reply](c.send(ctx, http.MethodGet, path, nil))
}

func decode[Reply any](body io.ReadCloser, err error) (reply Reply, _ error) {
	if err != nil {
		return reply, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&reply)
	_, _ = io.Copy(io.Discard, body) // frees the connection for the next call
	return reply, err
}

// Operate posts a request to what Operation serves, and waits for the result. progress may be nil.
func Operate[Result, Request any](
	ctx context.Context, c *Client, path string, request Request, progress func(Progress),
) (result Result, err error) {
	body, err := post(ctx, c, path, request)
	if err != nil {
		return result, err
	}
	defer body.Close()
	return awaitResult[Result](json.NewDecoder(body), progress)
}

func post[Request any](ctx context.Context, c *Client, path string, request Request) (io.ReadCloser, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return c.send(ctx, http.MethodPost, path, encoded)
}

func (c *Client) send(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.login.User != "" {
		request.SetBasicAuth(c.login.User, c.login.Password)
	}
	response, err := stall.Watch{Patience: c.patience}.Do(request, c.http.Do)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	refusal := &Error{Status: response.StatusCode, Message: c.base + " answered " + response.Status}
	if text, _ := io.ReadAll(io.LimitReader(response.Body, maxBody)); json.Unmarshal(text, refusal) != nil {
		refusal.Message += fmt.Sprintf(": %.100q", bytes.TrimSpace(text))
	}
	return nil, refusal
}
