package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// GetUploadLocations hands out a URL for each file.
func (s *Server) GetUploadLocations(
	ctx context.Context, request *remotesapi.UploadRequest,
) (*remotesapi.UploadReply, error) {
	c, err := s.authorizePush(ctx, request.Path)
	if err != nil {
		return nil, err
	}
	reply := new(remotesapi.UploadReply)
	for _, file := range request.Files {
		id, err := parseAddr(file.Id)
		if err != nil {
			return nil, err
		}
		c.rereads.noteOffer(c.on(request.Path), parseToken(request.Token).mark, id)
		if file.Size > maxUploadBytes || len(request.Files) > maxUploads {
			return nil, status.Errorf(codes.FailedPrecondition, "a push may have %d files and %d GiB at most",
				maxUploads, maxUploadBytes>>30)
		}
		url := s.signer.url(c, http.MethodPut, "uploads",
			request.Path, c.user, string(file.Id), strconv.FormatUint(file.Size, 10))
		reply.Uploads = append(reply.Uploads,
			&remotesapi.Upload{Id: file.Id, Target: &remotesapi.UploadTarget{Url: url}})
	}
	return reply, nil
}

func (s *Server) serveUpload(t *transfer, r *http.Request) error {
	size, err := strconv.ParseInt(pathPart(r, "size"), 10, 64)
	if err != nil {
		return err
	}
	return s.uploads.receive(uploadKey{pathPart(r, "database"), pathPart(r, "user"), pathAddr(r, "id")}, size, t)
}

func (s *Server) namedFiles(
	c *caller, database string, named []*remotesapi.UploadedFile,
) (files fileSet, all bool, err error) {
	raw := make([][]byte, len(named))
	for i, file := range named {
		raw[i] = file.Id
	}
	ids, err := parseAddrs(raw)
	files, all = s.uploads.named(database, c.user, ids)
	return files, all, err
}

// AddTableFiles checks the files of a push, whose chunks then count as present although no ref reaches them yet.
func (s *Server) AddTableFiles(ctx context.Context, request *remotesapi.AddRequest) (*remotesapi.Outcome, error) {
	c, err := s.authorizePush(ctx, request.Path)
	if err != nil {
		return nil, err
	}
	files, all, err := s.namedFiles(c, request.Path, request.Files)
	if err != nil {
		return nil, err
	}
	if !all {
		return nil, status.Error(codes.FailedPrecondition,
			"the node no longer has the uploaded files; it may have restarted: push again")
	}
	added, view, err := s.holdings(ctx, request.Path)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	known := slices.Concat(files, added)
	finder, done := s.newFinder(request.Path, s.sessions.rootOf(c.on(request.Path)))
	defer done()
	rights := c.rights()
	present := func(addr chunk.Addr) (bool, error) {
		found, err := has(view, known, addr)
		return found || finder.keeper(rights, addr) != nil, err
	}
	for _, file := range files {
		if err := checkWhole(ctx, present, file); err != nil {
			if codeOf(err) == codes.FailedPrecondition {
				s.uploads.drop(files...)
			}
			return nil, withCure(err)
		}
	}
	s.uploads.add(files, c.on(request.Path))
	s.uploads.claim(files)
	return &remotesapi.Outcome{Success: true}, nil
}

// holdings returns the added files of a database, and a view. A file is dropped once its chunks have reached the store,
// and a view shows nothing later. So only in this order is each such chunk in one of the two.
func (s *Server) holdings(ctx context.Context, database string) (fileSet, repo.View, error) {
	files := s.uploads.added(database)
	view, err := s.opts.Node.Read(ctx, repo.Need{})
	return files, view, err
}

// wholeUploads returns the files of holdings, to answer a connection for some chunks. If one of those lies in a
// file that may not be whole for it, it leaves out the files that are not, since Dolt would not send what they have lost.
func (s *Server) wholeUploads(
	ctx context.Context, view repo.View, files fileSet, from connection, asked []chunk.Addr,
) (fileSet, error) {
	unproven := s.uploads.unproven(files, from)
	if !slices.ContainsFunc(asked, func(addr chunk.Addr) bool {
		file, _ := unproven.holder(addr) // the caller meets the same error
		return file != nil
	}) {
		return files, nil
	}
	broken, err := s.checkAgain(ctx, view, files, from, unproven)
	for _, file := range broken {
		if file.doubted.Load() { // until then the push that sent it may still succeed
			s.uploads.drop(file)
		}
	}
	return files.without(broken), err
}

// checkAgain returns the suspects among the files of holdings that are not whole without any session's help.
func (s *Server) checkAgain(
	ctx context.Context, view repo.View, files fileSet, by connection, suspects fileSet,
) (broken fileSet, _ error) {
	suspects = slices.DeleteFunc(slices.Clone(suspects), func(file *upload) bool { return !slices.Contains(files, file) })
	present := func(addr chunk.Addr) (bool, error) { return has(view, files, addr) }
	for i := 0; i < len(suspects); {
		switch err := checkWhole(ctx, present, suspects[i]); {
		case err == nil:
			i++
		case !chunk.IsMissing(err):
			return nil, err
		default: // those that have passed may have built on this one
			broken = append(broken, suspects[i])
			files, suspects, i = files.without(broken), suspects.without(broken), 0
		}
	}
	s.uploads.add(suspects, by)
	return broken, nil
}

// checkWhole reads each chunk of a file, and looks for its children.
func checkWhole(ctx context.Context, has func(chunk.Addr) (bool, error), file *upload) error {
	const share = 64
	return parallel.EachInBulk((file.Count()+share-1)/share, func(part int) error {
		var children []chunk.Addr
		for item, err := range file.Items(part*share, min((part+1)*share, file.Count())) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			record, err := item.Load()
			if err != nil {
				return err
			}
			if children, err = (serial.Format{}).Children(children[:0], record.Data); err != nil {
				return fmt.Errorf("chunk %s: %w", item.Addr, err)
			}
			for _, child := range children {
				if present, err := has(child); err != nil {
					return err
				} else if !present {
					return chunk.Missing(child)
				}
			}
		}
		return nil
	})
}

// withCure adds advice to the error of a push that was incomplete or damaged.
func withCure(err error) error {
	switch {
	case chunk.IsMissing(err):
		return fmt.Errorf("the push is incomplete: %w. Dolt does not send a chunk that it once saw here, "+
			"even if that has been collected since: push again, and if the push came from a Dolt server, "+
			"restart that first", err)
	case errors.Is(err, serial.ErrMalformed):
		return fmt.Errorf("the push is damaged: %w. Check the database with `dolt fsck`, and push again", err)
	}
	return err
}
