package remote

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// push is one Commit: a swap of the root that the client read for one that it made.
type push struct {
	server           *Server
	caller           *caller
	rights           *access.Rights
	database         string
	oldRoot, newRoot chunk.Addr
	request          reflog.RequestID
	// named are the files of the Commit itself, and known adds those that AddTableFiles accepted.
	named, known fileSet

	mu   sync.Mutex
	used map[*upload]bool
}

// Commit applies the difference between two roots, unless one of its refs changed after the old one was served.
// In that case it answers false, upon which Dolt reads the root again and redoes its edit, without limit: so
// whatever would fail again must be an error.
func (s *Server) Commit(ctx context.Context, request *remotesapi.CommitRequest) (*remotesapi.Outcome, error) {
	c, err := s.authorizePush(ctx, request.Path)
	if err != nil {
		return nil, err
	}
	roots, err := parseAddrs([][]byte{request.OldRoot, request.NewRoot})
	if err != nil {
		return nil, err
	}
	named, allHere, err := s.namedFiles(c, request.Path, request.Files)
	if err != nil {
		return nil, err
	}
	// The old root has a position in it, so the same roots can only be the same Commit again.
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %s %s", request.Path, c.user, roots[0], roots[1]))
	p := &push{
		server: s, caller: c, rights: c.rights(),
		database: request.Path, oldRoot: roots[0], newRoot: roots[1], request: reflog.RequestID(sum[:]),
		named: named, used: make(map[*upload]bool),
	}
	p.known = slices.Concat(named, s.uploads.added(request.Path).openTo(p.rights))
	firstTry := allHere && !slices.ContainsFunc(named, func(file *upload) bool { return file.tried.Load() })
	err = p.apply(ctx)
	switch {
	case err == nil:
		s.uploads.drop(named...)
		p.dropStored(ctx)
	case errors.Is(err, ingest.ErrUnseen) && !firstTry:
		return nil, status.Error(codes.FailedPrecondition,
			"this Commit was sent before, and the node can no longer tell whether it took effect: fetch, and "+
				"push again if it did not")
	case errors.Is(err, ingest.ErrUnseen), errors.Is(err, ingest.ErrChanged):
		s.uploads.drop(named...)
	case codeOf(err) == codes.FailedPrecondition, errors.Is(err, access.ErrDenied):
		// Files that turned out not to be whole must stop counting as present, or no later push would send the rest.
		// The others stay, since another push may have been told that their chunks are here.
		s.uploads.drop(named...)
		p.dropBroken(ctx)
		return nil, withCure(err)
	default:
		return nil, err
	}
	s.sessions.noteCommit(c.on(request.Path), err == nil)
	c.rereads.noteCommit(c.on(request.Path))
	return &remotesapi.Outcome{Success: err == nil}, nil
}

func (p *push) apply(ctx context.Context) error {
	if p.newRoot == p.oldRoot {
		return nil
	}
	old, stamp, err := p.server.roots.recall(ctx, p.database, p.oldRoot)
	if err != nil {
		return err
	}
	view, err := p.server.opts.Node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	defer view.Release()
	if stamp.Epoch != view.Head().Epoch {
		return ingest.ErrUnseen // its position may belong to a history that was cut off
	}
	write := ingest.Write{Database: p.database, Request: p.request, Since: stamp.Position}
	write.Author, write.AwaitTurns = p.rights.Author, p.server.opts.AwaitTurns
	finder, done := p.server.newFinder(p.database, p.oldRoot)
	defer done()
	write.Source = ingest.Local(func(ctx context.Context, addr chunk.Addr) (record tablefile.Record, err error) {
		if record, err = p.read(ctx, addr); !chunk.IsMissing(err) {
			return record, err
		}
		if keeper := finder.keeper(p.rights, addr); keeper != nil {
			record.Addr = addr
			record.Data, err = keeper.Get(ctx, addr)
		}
		return record, err
	})
	write.Withheld = func(addr chunk.Addr) (bool, error) { return p.mustBring(ctx, view, finder, addr) }
	write.Approve = func(updates []reflog.Update) error { return p.approve(ctx, view, finder, updates) }
	// Look for an earlier answer first: the files of a Commit that succeeded are gone.
	if position, err := write.Check(view); position != 0 || err != nil {
		return err
	}
	write.Moves, err = p.moves(ctx, old)
	if chunk.IsMissing(err) && stamp.Position < view.Head().Position {
		// Connections of one Dolt server share a buffer, so this root may have gone with another's Commit.
		return ingest.ErrChanged
	}
	if err != nil || len(write.Moves) == 0 {
		return err
	}
	if err := p.checkRights(view, write.Moves); err != nil {
		return err
	}
	for _, file := range p.named {
		file.tried.Store(true)
	}
	_, err = write.Submit(ctx, p.server.opts.Node, view)
	return err
}

// checkRights comes before any look at the refs. A hidden one is not in the user's root, so it would seem to have
// changed at every try.
func (p *push) checkRights(view repo.View, moves []ingest.Move) error {
	hasInitial := false
	for _, move := range moves {
		if err := p.rights.Require(access.ReadWrite, reflog.Ref{Database: p.database, Name: move.Ref}); err != nil {
			return err
		}
		hasInitial = hasInitial || move.Ref == reflog.BranchPrefix+defaultbranch.Initial
	}
	if exists, err := ingest.Exists(view, p.database); exists || hasInitial || err != nil {
		return err
	}
	if err := p.rights.Require(access.ReadWrite, reflog.Ref{Database: p.database}); err != nil {
		return fmt.Errorf("%w, and this push would create the database and choose its default branch", err)
	}
	return nil
}

// approve keeps a push from passing for a move forward, or opening a commit, by a false list of ancestors. Then it asks
// Options.CheckPush.
func (p *push) approve(ctx context.Context, view repo.View, finder *finder, updates []reflog.Update) error {
	chunks := ingest.Local(func(ctx context.Context, addr chunk.Addr) (record tablefile.Record, err error) {
		if record, _, err = p.known.find(addr); !chunk.IsMissing(err) {
			return record, err
		}
		holder := view
		if present, _ := view.Has(addr); !present {
			if keeper := finder.keeper(p.rights, addr); keeper != nil {
				holder = keeper
			}
		}
		record.Data, err = holder.Get(ctx, addr)
		return record, err
	})
	err := commit.CheckLineage(ctx, tree.Source{Chunks: chunks}, (&reflog.Proposal{Updates: updates}).Targets(), view.Has)
	if check := p.server.opts.CheckPush; check != nil && err == nil {
		return check(ctx, chunks, view.Has, updates)
	}
	return err
}

// moves are the differences in branches and tags. Working sets, remote refs and the like are not carried.
func (p *push) moves(ctx context.Context, old tree.Tree) ([]ingest.Move, error) {
	pushed, err := commit.LoadRefs(ctx, tree.Source{Chunks: ingest.Local(p.readRefMap)}, p.newRoot)
	if err != nil {
		return nil, err
	}
	moves, err := ingest.Moves(ctx, old, pushed)
	if err != nil {
		return nil, err
	}
	return moves, p.refuseOnWrite(ctx, pushed, moves)
}

func (p *push) read(_ context.Context, addr chunk.Addr) (tablefile.Record, error) {
	record, file, err := p.known.find(addr)
	if file != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.used[file] = true
	}
	return record, err
}

func (p *push) readRefMap(ctx context.Context, addr chunk.Addr) (tablefile.Record, error) {
	record, err := p.read(ctx, addr)
	if chunk.IsMissing(err) {
		record.Data, err = p.server.rootStore.Get(ctx, addr)
	}
	return record, err
}

// dropBroken drops the files that the push drew on and that are damaged, or not whole.
func (p *push) dropBroken(ctx context.Context) {
	broken := fileSet(slices.Collect(maps.Keys(p.used)))
	if files, view, err := p.server.holdings(ctx, p.database); err == nil {
		defer view.Release()
		if found, err := p.server.checkAgain(ctx, view, files, p.caller.on(p.database), broken); err == nil {
			broken = found
		}
	}
	p.server.uploads.drop(broken...)
}

// dropStored frees the files that the push drew on, except those with chunks that another push may still need.
func (p *push) dropStored(ctx context.Context) {
	view, err := p.server.opts.Node.Read(ctx, repo.Need{})
	if err != nil {
		return // they expire
	}
	defer view.Release()
	for file := range p.used {
		if isStored(view, file) {
			p.server.uploads.dropUnlessAwaited(file)
		}
	}
}

func isStored(view repo.View, file *upload) bool {
	for item, err := range file.Items(0, file.Count()) {
		if present, _ := view.Has(item.Addr); err != nil || !present {
			return false
		}
	}
	return true
}
