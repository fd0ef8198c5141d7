package remote

import (
	"context"
	"errors"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// caller is who made a gRPC call.
type caller struct {
	user string
	// rights is nil if the login failed, and refusal then says why.
	rights  func() *access.Rights
	refusal error
	// address is the client's end of the connection, and origin the server's as the client names it.
	address, origin string
	// follows marks another cluster's mirror.
	follows bool
	// rereads is nil unless the client is a release of Dolt whose pushes read the root again.
	rereads *rereads
}

type callerKey struct{}

func (c *caller) on(database string) connection { return connection{database, c.user, c.address} }

// identify logs the caller in. A call without a password, such as one with a key from `dolt creds`, counts as root's.
func (s *Server) identify(r *http.Request) *caller {
	user, password, given := r.BasicAuth()
	if !given {
		user = access.Root
	}
	c := &caller{user: user, address: r.RemoteAddr, origin: "http://" + r.Host}
	c.follows = r.Header.Get(ingest.FollowerHeader) != ""
	if rereadingDolt.MatchString(r.UserAgent()) {
		c.rereads, _ = r.Context().Value(rereadsKey{}).(*rereads)
	}
	if r.TLS != nil {
		c.origin = "https://" + r.Host
	}
	c.rights, c.refusal = access.LoginFrom(s.opts.Users, r.RemoteAddr, user, password)
	return c
}

func (c *caller) checkLogin() error {
	if c != nil && errors.Is(c.refusal, access.ErrBusy) {
		return status.Error(codes.Unavailable, c.refusal.Error())
	}
	if c != nil && errors.Is(c.refusal, access.ErrLimit) {
		return status.Error(codes.ResourceExhausted, c.refusal.Error())
	}
	if c == nil || c.rights == nil || c.rights().Role == access.None {
		return status.Error(codes.Unauthenticated,
			"wrong user or password: give Dolt --user NAME, and the password in DOLT_REMOTE_PASSWORD")
	}
	return nil
}

// authorize lets in a caller who has a role on at least some refs of the database.
func (s *Server) authorize(ctx context.Context, database string, need access.Role) (*caller, error) {
	c, _ := ctx.Value(callerKey{}).(*caller)
	if err := c.checkLogin(); err != nil {
		return nil, err
	}
	if role := c.rights().Within(database); role < access.ReadOnly {
		return nil, status.Errorf(codes.PermissionDenied, "user %s may not read %q", c.user, database)
	} else if role < need {
		return nil, status.Errorf(codes.PermissionDenied, "user %s may not push", c.user)
	}
	return c, s.checkKnown(c.rights())
}

// checkKnown fails if the node is too stale to know whether a user was removed. A clone that has begun opens no new
// view, which would tell.
func (s *Server) checkKnown(rights *access.Rights) error {
	if node, bounded := s.opts.Node.(repo.Bounded); bounded && rights.Account != 0 {
		return node.CheckUsers()
	}
	return nil
}

// authorizeChunks begins a call that asks about chunks.
func (s *Server) authorizeChunks(
	ctx context.Context, database string, raw [][]byte,
) (*caller, []chunk.Addr, error) {
	c, err := s.authorize(ctx, database, access.ReadOnly)
	if err != nil {
		return nil, nil, err
	}
	addrs, err := parseAddrs(raw)
	return c, addrs, err
}

func (s *Server) authorizePush(ctx context.Context, database string) (*caller, error) {
	c, err := s.authorize(ctx, database, access.ReadWrite)
	if err != nil {
		return nil, err
	}
	return c, s.refusesWrites()
}
