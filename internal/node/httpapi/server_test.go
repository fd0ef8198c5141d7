package httpapi_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// fixture is a server on loopback, and the node behind it.
type fixture struct {
	*repotest.Node
	t                  *testing.T
	server             *httpapi.Server
	address, authority string

	mu      sync.Mutex
	changed chan struct{}
	cluster status.Cluster
	// cutOff, if set, is why the node reaches no leader.
	cutOff error
	// wrap, if set, alters the views that the server reads.
	wrap func(repo.View) repo.View
	// filling takes the log out of the views that do not wait for it.
	filling bool
	// self, if set, takes the place of the status of a ready primary.
	self atomic.Pointer[status.Node]
}

func (f *fixture) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	view, err := f.Node.Read(ctx, need)
	if err == nil && f.filling && !need.Log {
		view = withoutLog{view}
	}
	if err == nil && f.wrap != nil {
		view = f.wrap(view)
	}
	return view, err
}

func (f *fixture) Changed() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.changed
}

func (f *fixture) Status() status.Node {
	if self := f.self.Load(); self != nil {
		return *self
	}
	return status.Node{Self: status.Self{Name: "primary-1", Role: status.Primary}, State: status.Ready}
}

func (f *fixture) Cluster(context.Context) (status.Cluster, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.withLag(f.cluster), f.cutOff
}

// withLag completes a picture as the leader does. A member without a Lag has had no entry lately.
func (f *fixture) withLag(cluster status.Cluster) status.Cluster {
	view, err := f.Node.Read(context.Background(), repo.Need{})
	if err != nil {
		return cluster
	}
	defer view.Release()
	cluster.Nodes = slices.Clone(cluster.Nodes)
	for i, m := range cluster.Nodes {
		cluster.Nodes[i].Lag = cmp.Or(m.Lag, &status.Lag{UnixMicro: 1000 * cluster.UnixMilli})
	}
	lag.Survey{Silence: protocol.Silence, TimeAfter: func(position reflog.Position) time.Time {
		for event, err := range view.Events(position) {
			assert.NoError(f.t, err)
			return event.Time
		}
		return time.Time{}
	}}.Complete(&cluster)
	return cluster
}

// newFixture listens on loopback whatever host is. With users, each has its role's name as name and as password.
func newFixture(t *testing.T, host string, withUsers bool) *fixture {
	dir := t.TempDir()
	f := &fixture{Node: repotest.New(chunktest.Format{}), t: t, changed: make(chan struct{}),
		authority: filepath.Join(dir, "ca.pem")}
	authority, err := peer.NewAuthority("test")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.authority, authority.Cert, 0o600))
	pair, err := authority.Issue(peer.Identity{Name: "primary-1"}, "127.0.0.1")
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Cert, pair.Key)
	require.NoError(t, err)

	path := ""
	if withUsers {
		file := access.File{Users: map[string]access.User{}}
		for _, role := range []access.Role{access.Monitor, access.ReadOnly, access.ReadWrite, access.Admin} {
			hash, err := access.Hash(role.String())
			require.NoError(t, err)
			file.Users[role.String()] = access.User{Role: role, Hash: hash}
		}
		path = filepath.Join(dir, "users.toml")
		require.NoError(t, file.Write(path))
	}
	users, err := access.Open(path, withUsers)
	require.NoError(t, err)

	f.server = httpapi.NewServer(httpapi.Options{
		Node: f, Users: users, Address: config.Address{Host: host},
		TLS:            &tls.Config{Certificates: []tls.Certificate{certificate}},
		MaxConnections: 100, Logger: slog.New(slog.DiscardHandler),
	})
	echo := func(_ context.Context, r httpapi.SeedRequest) (string, error) {
		if r.Dir == "" {
			return "", errors.New("no dir")
		}
		return r.Dir, nil
	}
	f.server.Handle("POST /v1/echo", access.Admin, httpapi.Operation(echo))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.address = listener.Addr().String()
	served := make(chan error, 1)
	go func() { served <- f.server.Serve(listener) }()
	t.Cleanup(func() {
		f.server.Shutdown(t.Context())
		assert.NoError(t, <-served)
	})
	return f
}

func (f *fixture) client(login httpapi.Login) *httpapi.Client {
	client, err := httpapi.NewClient(f.address, login)
	require.NoError(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

// send makes a plain request, with headers as names and values in turn.
func (f *fixture) send(method, path, body string, headers ...string) (int, string) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, "http://"+f.address+path, strings.NewReader(body))
	require.NoError(f.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*httpapi.Error](err); ok {
		return refusal.Status
	}
	return 0
}

func TestRolesOnAnExposedNode(t *testing.T) {
	f := newFixture(t, "node.example", true)
	for _, c := range []struct {
		user, password string
		read, operate  int
	}{
		{"", "", 401, 401}, {"admin", "wrong", 401, 401}, {"read-only", "read-only", 0, 403},
		{"read-write", "read-write", 0, 403}, {"admin", "admin", 0, 0},
	} {
		client := f.client(httpapi.Login{User: c.user, Password: c.password, Authority: f.authority})
		assert.NoError(t, client.Ready(t.Context()), "a load balancer has no password")
		for _, path := range []string{"/", "/v1/node", "/v1/status", "/v1/log"} {
			_, err := httpapi.Get[struct{}](t.Context(), client, path)
			assert.Equal(t, c.read, statusOf(err), "%s %s", c.user, path)
		}
		_, err := httpapi.Operate[string](t.Context(), client, "/v1/echo", httpapi.SeedRequest{Dir: "x"}, nil)
		assert.Equal(t, c.operate, statusOf(err), c.user)
		_, err = httpapi.Get[struct{}](t.Context(), client, "/debug/pprof/")
		assert.Equal(t, c.operate, statusOf(err), c.user)
	}
	code, _ := f.send(http.MethodGet, "/healthz", "")
	assert.Equal(t, http.StatusBadRequest, code, "without TLS")
}

func TestOnePortSpeaksEveryProtocol(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	trust := f.client(httpapi.Login{Authority: f.authority}).TLS()
	for _, c := range []struct {
		scheme string
		major  int
		enable func(*http.Protocols, bool)
	}{
		{"http", 1, (*http.Protocols).SetHTTP1}, {"http", 2, (*http.Protocols).SetUnencryptedHTTP2},
		{"https", 1, (*http.Protocols).SetHTTP1}, {"https", 2, (*http.Protocols).SetHTTP2},
	} {
		silent, err := net.Dial("tcp", f.address) // holds up no one
		require.NoError(t, err)
		transport := &http.Transport{TLSClientConfig: trust.Clone(), Protocols: new(http.Protocols)}
		c.enable(transport.Protocols, true)
		response, err := (&http.Client{Transport: transport}).Get(fmt.Sprintf("%s://%s/v1/node", c.scheme, f.address))
		require.NoError(t, err)
		assert.Equal(t, []int{http.StatusOK, c.major}, []int{response.StatusCode, response.ProtoMajor})
		require.NoError(t, errors.Join(response.Body.Close(), silent.Close()))
		transport.CloseIdleConnections()
	}
}

func TestAWebPageCannotDriveALoopbackNode(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	for _, c := range []struct {
		method, path, header, value string
		want                        int
	}{
		{"POST", "/v1/echo", "Sec-Fetch-Site", "same-origin", 200},
		{"POST", "/v1/echo", "Sec-Fetch-Site", "cross-site", 403},
		{"POST", "/v1/echo", "Origin", "http://page.example", 403},
		{"GET", "/v1/echo", "Accept", "*/*", 405},
		{"GET", "/v1/status", "Host", "localhost:1", 200},
		{"GET", "/v1/status", "Host", "[::1]:1", 200},
		{"GET", "/v1/status", "Host", "127.0.0.1.page.example", 403},
		{"GET", "/debug/pprof/profile", "Sec-Fetch-Site", "same-site", 403},
		{"GET", "/", "Sec-Fetch-Site", "cross-site", 200},
	} {
		code, _ := f.send(c.method, c.path, "", c.header, c.value)
		assert.Equal(t, c.want, code, c)
	}
}

func TestBadRequestsAreRefusedWithTheReason(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	for _, c := range [][4]string{
		{"POST", "/v1/echo", `{"dri": "x"}`, "unknown field"},
		{"POST", "/v1/echo", `{"dir": "` + strings.Repeat("x", 70<<10), "too large"},
		{"GET", "/v1/log?after=-1", "", "not a whole number"},
		{"GET", "/v1/log?afer=1", "", "not a parameter"},
		{"GET", "/v1/log?wait=2h", "", "not a duration"},
	} {
		code, text := f.send(c[0], c[1], c[2])
		assert.Equal(t, http.StatusBadRequest, code)
		assert.Contains(t, text, c[3])
	}
	_, err := httpapi.Operate[string](t.Context(), f.client(httpapi.Login{}), "/v1/echo", struct{}{}, nil)
	assert.EqualError(t, err, "no dir")
}
