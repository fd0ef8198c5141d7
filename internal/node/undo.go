package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

var errArchive = errors.New("the archive failed")

func (i *instance) undo(ctx context.Context, request undo.Request) (undo.Plan, error) {
	if err := i.needGroup(); err != nil {
		return undo.Plan{}, err
	}
	plan, err := undo.Run(ctx, i.group, httpapi.RightsOf(ctx).Author, request)
	if isTooOld(err) {
		plan, err = i.undoWithArchives(ctx, request, err)
	}
	if _, mirrored := i.group.Mirrors()[plan.Database]; mirrored && plan.Entry == 0 {
		plan.Objection = repo.ErrMirrored.Error()
	}
	return plan, err
}

func isTooOld(err error) bool {
	_, pruned := errors.AsType[*reflog.PrunedError](err)
	return pruned || errors.Is(err, repo.ErrBeyondLog)
}

// undoWithArchives tries the relays whose logs go back further than this voter's, the furthest first.
func (i *instance) undoWithArchives(ctx context.Context, request undo.Request, failure error) (undo.Plan, error) {
	cluster, err := i.Cluster(ctx)
	if err != nil {
		return undo.Plan{}, errors.Join(failure, err)
	}
	archives := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(m status.Member) bool {
		return m.Role != status.Relay || m.Peer == "" || m.Oldest >= i.store.Oldest()
	})
	slices.SortFunc(archives, func(a, b status.Member) int { return cmp.Compare(a.Oldest, b.Oldest) })
	for _, m := range archives {
		node := withArchive{Node: i.group, store: i.store, archive: i.exchange.Archive(m.Peer), oldest: m.Oldest}
		plan, err := undo.Run(ctx, node, httpapi.RightsOf(ctx).Author, request)
		if !isTooOld(err) && !errors.Is(err, errArchive) {
			return plan, err
		}
		failure = fmt.Errorf("%w\n%s, whose log is unbroken after position %d: %w", failure, m.Name, m.Oldest, err)
	}
	return undo.Plan{}, failure
}

// withArchive is a voter that takes the entries and chunks which it has pruned from an archive.
type withArchive struct {
	repo.Node
	store   *store.Store
	archive transfer.Archive
	// oldest is the position after which the archive has the log.
	oldest reflog.Position
}

func (n withArchive) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	// The start of the log is read first, so that the view includes it.
	start := n.store.Oldest()
	hash, known := n.store.HashAt(start)
	if !known {
		return nil, fmt.Errorf("%w: its log was pruned just now; try again", repo.ErrUnavailable)
	}
	view, err := n.Node.Read(ctx, need)
	if err != nil {
		return nil, err
	}
	earlier := func(after reflog.Position) iter.Seq2[*reflog.Entry, error] {
		return n.archive.Entries(ctx, after, reflog.Mark{Position: start, Hash: hash})
	}
	chunks := chunk.Either(view, n.archive)
	return archivedView{View: view, oldest: n.oldest, start: start, earlier: earlier, chunks: chunks}, nil
}

// Submit first stages what the targets reach, which then travels like the chunks of any other write.
func (n withArchive) Submit(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (reflog.Position, error) {
	if err := stage.Fill(ctx, p.Targets(), n.archive.Supplier()); err != nil {
		return 0, fmt.Errorf("nothing was undone, as %w: %w", errArchive, err)
	}
	return n.Node.Submit(ctx, p, stage)
}

// archivedView has the archive's log from oldest to start, and its own from there on.
type archivedView struct {
	repo.View
	oldest, start reflog.Position
	earlier       func(after reflog.Position) iter.Seq2[*reflog.Entry, error]
	chunks        chunk.Getter
}

func (v archivedView) OldestEvent() reflog.Position { return v.oldest }
func (v archivedView) PrunedUntil() time.Time       { return time.Time{} }

func (v archivedView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return v.chunks.Get(ctx, addr)
}

func (v archivedView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for entry, err := range v.earlier(after) {
			if err != nil {
				yield(reflog.Event{}, fmt.Errorf("%w: %w", errArchive, err))
				return
			} else if !yield(entry.Event(), nil) {
				return
			}
		}
		v.View.Events(max(after, v.start))(yield)
	}
}
