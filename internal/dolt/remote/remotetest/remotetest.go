// Package remotetest serves a node in memory as a Dolt remote, for tests of either end of the protocol.
package remotetest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/remote"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// Password is that of the users "reader", "writer" and "limited". Root has none.
const Password = "open-sesame"

type users struct{ *Remote }

func (u users) Login(name, password string) (func() *access.Rights, error) {
	if name == "limited" && password == Password {
		rights := access.Holding(name, access.Limited)
		rights.Grants = access.Grants{"atlas/main": access.ReadOnly, "atlas/own/*": access.ReadWrite}
		rights.Limits.Connections = int(u.Connections.Load())
		return func() *access.Rights {
			if u.Removed.Load() {
				return access.Holding(name, access.None)
			}
			if grants := u.Grants.Load(); grants != nil {
				return &access.Rights{Author: rights.Author, Role: rights.Role, Grants: *grants}
			}
			return rights
		}, nil
	}
	if name == "member" && password == Password { // a user of the cluster, and not of the node's own file
		rights := &access.Rights{Author: reflog.Author{Name: name, Account: 1}, Role: access.ReadOnly}
		return func() *access.Rights { return rights }, nil
	}
	role := map[[2]string]access.Role{
		{access.Root, ""}: access.Admin, {"reader", Password}: access.ReadOnly, {"writer", Password}: access.ReadWrite,
	}[[2]string{name, password}]
	if role == access.None {
		return nil, access.ErrWrongLogin
	}
	return access.Fixed(name, role), nil
}

// Remote is a server on a loopback port.
type Remote struct {
	// Address is "host:port".
	Address string
	// Intercept, if set, sees each request first, and returns false if it has answered.
	Intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// Removed takes all rights from the user "limited".
	Removed atomic.Bool
	// Connections is that user's limit.
	Connections atomic.Int32
	// Grants, if set, replaces that user's own.
	Grants atomic.Pointer[access.Grants]

	opts   remote.Options
	server atomic.Pointer[remote.Server]
}

// Start serves node until the test ends. Like Dolt, it names no cluster.
func Start(t testing.TB, node repo.Node) *Remote { return StartIn(t, node, "") }

// StartIn is Start for a node of a cluster.
func StartIn(t testing.TB, node repo.Node, cluster string) *Remote {
	r := &Remote{opts: remote.Options{
		Node: node, Cluster: cluster, Dir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
	r.opts.Users = users{r}
	r.server.Store(remote.NewServer(r.opts))
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if intercept := r.Intercept.Load(); intercept == nil || (*intercept)(w, request) {
			r.Server().ServeHTTP(w, request)
		}
	}))
	listener.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return remote.WithSocket(ctx) }
	listener.Config.Protocols = new(http.Protocols)
	listener.Config.Protocols.SetHTTP1(true)
	listener.Config.Protocols.SetUnencryptedHTTP2(true)
	listener.Start()
	t.Cleanup(func() {
		require.NoError(t, r.Server().Close())
		_ = listener.Config.Close()
	})
	r.Address = listener.Listener.Addr().String()
	return r
}

// Server is the present server.
func (r *Remote) Server() *remote.Server { return r.server.Load() }

// Restart replaces the server with a new one on the same directory.
func (r *Remote) Restart(t testing.TB) {
	require.NoError(t, r.Server().Close())
	r.server.Store(remote.NewServer(r.opts))
}

// Wipe is Restart on an empty directory.
func (r *Remote) Wipe(t testing.TB) {
	r.opts.Dir = t.TempDir()
	r.Restart(t)
}

// Dir is the server's own directory.
func (r *Remote) Dir() string { return r.opts.Dir }

// URL is what Dolt takes as the remote.
func (r *Remote) URL(database string) string { return "http://" + r.Address + "/" + database }

// Refs returns the targets of a database's branches and tags, and the node's position.
func Refs(t testing.TB, node repo.Node, database string) (map[string]chunk.Addr, reflog.Position) {
	t.Helper()
	view, err := node.Read(context.Background(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	refs := make(map[string]chunk.Addr)
	for ref, err := range view.Refs(database, "") {
		require.NoError(t, err)
		if !ref.IsProperty() {
			refs[ref.Name] = ref.Target
		}
	}
	return refs, view.Head().Position
}

// Set makes one entry of the targets that edit returns, in which zero deletes a ref.
func Set(t testing.TB, node repo.Node, database string, edit func(stage chunk.ReadWriter) map[string]chunk.Addr) {
	t.Helper()
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	proposal := &reflog.Proposal{Database: database, Scope: reflog.AnyDatabase}
	for name, target := range edit(stage) {
		state, err := view.Ref(reflog.Ref{Database: database, Name: name})
		require.NoError(t, err)
		proposal.Updates = append(proposal.Updates, reflog.Update{Name: name, Expect: state, Target: target})
	}
	_, err = node.Submit(t.Context(), proposal, stage)
	require.NoError(t, err)
}

// Point is Set for one ref, and a target that the node has.
func Point(t testing.TB, node repo.Node, database, ref string, target chunk.Addr) {
	t.Helper()
	Set(t, node, database, func(chunk.ReadWriter) map[string]chunk.Addr { return map[string]chunk.Addr{ref: target} })
}

// DeleteDuringEachWrite has a branch of another database deleted just before each write to this one is judged.
func DeleteDuringEachWrite(t testing.TB, node *repotest.Node, database string) {
	refs, _ := Refs(t, node, database)
	main := refs["refs/heads/main"]
	node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
		if p.Database == database {
			Point(t, node, "other", "refs/heads/scratch", main)
			Point(t, node, "other", "refs/heads/scratch", chunk.Addr{})
		}
		return nil
	}})
}
