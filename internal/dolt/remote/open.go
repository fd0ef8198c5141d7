package remote

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxAddrsPerCall is twice the most that Dolt names at once.
const maxAddrsPerCall = 32768

// GetRepoMetadata is a client's first call.
func (s *Server) GetRepoMetadata(
	ctx context.Context, request *remotesapi.MetadataRequest,
) (*remotesapi.Metadata, error) {
	c, err := s.authorize(ctx, request.Path, access.ReadOnly)
	if err != nil {
		return nil, err
	}
	if err := serial.CheckFormat(request.GetFormat().GetName(), request.GetFormat().GetStoreVersion()); err != nil {
		return nil, err
	}
	view, exists, err := s.openDatabase(ctx, c, request.Path)
	if err != nil {
		return nil, err
	}
	view.Release()
	s.pushersOnWrite.forget(c.on(request.Path))
	reply := &remotesapi.Metadata{
		FormatName: serial.FormatName, StoreVersion: serial.StoreVersion,
		PushMode: remotesapi.PushMode_PUSH_MODE_WRITE_WORKING_SETS, // which tells a push from a push on write
	}
	if mark := c.rereads.noteMetadata(c.on(request.Path)); mark != "" {
		reply.Token = token{mark: mark}.String()
	}
	if exists {
		reply.Size = 1 // Dolt only compares it with 0, and the true size would take a walk of the database
	}
	return reply, nil
}

// openDatabase lets only those who could create a database by a push open one that does not exist.
func (s *Server) openDatabase(
	ctx context.Context, c *caller, database string,
) (view repo.View, exists bool, err error) {
	if view, err = s.opts.Node.Read(ctx, repo.Need{}); err != nil {
		return nil, false, err
	}
	exists, err = ingest.Exists(view, database)
	if err == nil && !exists && (c.rights().Within(database) < access.ReadWrite || s.refusesWrites() != nil) {
		err = status.Errorf(codes.NotFound,
			"there is no database %q; only a push to the primary, by a user who may write, creates one", database)
	}
	// An admin may be about to give a lost source its work back.
	rescues := !c.follows && c.rights().Within(database) == access.Admin
	var unproven bool
	if node, mirrors := s.opts.Node.(repo.Mirroring); mirrors && err == nil && !rescues {
		unproven, err = node.CheckSource(view, database, repo.Need{})
	}
	// A mirror could pass no warning on to its readers.
	if err == nil && c.follows && (unproven || view.Unproven()) {
		err = fmt.Errorf("%w: serve_without_proof does not apply to a mirror of it", repo.ErrStale)
	}
	if err != nil {
		view.Release()
		return nil, false, err
	}
	return view, exists, nil
}

// refusesWrites returns a follower's error, which names the primary.
func (s *Server) refusesWrites() error {
	stage, err := s.opts.Node.NewStage()
	if err == nil {
		stage.Close()
	}
	if _, readOnly := errors.AsType[*repo.ReadOnlyError](err); readOnly {
		return err
	}
	return nil
}

// Root returns the database as it is now.
func (s *Server) Root(ctx context.Context, request *remotesapi.RootRequest) (*remotesapi.RootReply, error) {
	c, err := s.authorize(ctx, request.Path, access.ReadOnly)
	if err != nil {
		return nil, err
	}
	root, err := s.serveRoot(ctx, c, request.Path)
	if err != nil {
		return nil, err
	}
	c.rereads.noteRead(c.on(request.Path))
	return &remotesapi.RootReply{Root: root[:]}, nil
}

func (s *Server) serveRoot(ctx context.Context, c *caller, database string) (chunk.Addr, error) {
	from, rights := c.on(database), c.rights()
	var writer *connection
	if s.refusesWrites() == nil && rights.Within(database) >= access.ReadWrite {
		writer = &from
	}
	served, view, err := s.makeRoot(ctx, c, database, writer)
	if err == nil {
		s.sessions.begin(from, served, view)
		s.reaches.of(c.rights(), database).allow(served.addr)
	}
	return served.addr, err
}

// makeRoot returns a root with the refs that the caller may read, and the view that it was made from.
func (s *Server) makeRoot(
	ctx context.Context, c *caller, database string, writer *connection,
) (root, repo.View, error) {
	rights, of := c.rights(), scope{database: database}
	if !rights.Reads(reflog.Ref{Database: database}) {
		sum := sha256.Sum256(fmt.Append(nil, rights.Grants)) // a map is printed in order
		of.user, of.grants = c.user, hex.EncodeToString(sum[:8])
	}
	return s.roots.serve(ctx, of, func() (repo.View, error) {
		view, _, err := s.openDatabase(ctx, c, database)
		if err != nil {
			return nil, err
		}
		if !c.rights().Equal(rights) {
			view.Release()
			return nil, status.Error(codes.Unavailable, "the user's rights have just changed")
		}
		if err := s.mirrorFetches.note(view, database); err != nil {
			view.Release()
			return nil, err
		}
		if of.user != "" {
			view = rights.Filter(view)
		}
		return view, nil
	}, s.refusesWrites() == nil, writer)
}

func parseAddr(raw []byte) (chunk.Addr, error) {
	if len(raw) != chunk.AddrSize {
		return chunk.Addr{}, status.Errorf(codes.InvalidArgument, "an address has %d bytes, not %d",
			chunk.AddrSize, len(raw))
	}
	return chunk.Addr(raw), nil
}

func parseAddrs(raw [][]byte) (addrs []chunk.Addr, err error) {
	if len(raw) > maxAddrsPerCall {
		return nil, status.Errorf(codes.InvalidArgument, "%d addresses in one call are over the limit of %d",
			len(raw), maxAddrsPerCall)
	}
	addrs = make([]chunk.Addr, len(raw))
	for i := 0; i < len(raw) && err == nil; i++ {
		addrs[i], err = parseAddr(raw[i])
	}
	return addrs, err
}
