package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func (i *instance) undo(ctx context.Context, request undo.Request) (undo.Plan, error) {
	if err := i.needGroup(); err != nil {
		return undo.Plan{}, err
	}
	// Only the search for one user's work could go wrong without a commit. Any other undo names what it lacks.
	if err := i.group.AwaitHistory(ctx, request.Position, request.Time); err != nil && request.By != "" {
		return undo.Plan{}, err
	}
	archives := func() (all []undo.Archive) {
		members, _ := i.archives(ctx) // without them, the voter's own objection stands
		for _, m := range members {
			all = append(all, i.reach(m))
		}
		return all
	}
	plan, err := undo.RunAsking(ctx, i.group, archives, httpapi.RightsOf(ctx).Author, request)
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

// archives begins with the one that goes back furthest.
func (i *instance) archives(ctx context.Context) ([]status.Member, error) {
	cluster, err := i.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	archives := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(m status.Member) bool { return m.Archive == nil })
	slices.SortFunc(archives, func(a, b status.Member) int { return cmp.Compare(a.Archive.Unbroken, b.Archive.Unbroken) })
	return archives, nil
}

func (i *instance) reach(archive status.Member) undo.Archive {
	return i.exchange.Load().Archive(archive.Peer, archive.Archive.Unbroken)
}

func (i *instance) undoWithArchives(ctx context.Context, request undo.Request, failure error) (undo.Plan, error) {
	archives, err := i.archives(ctx)
	if err != nil {
		return undo.Plan{}, errors.Join(failure, err)
	}
	for _, m := range archives {
		var plan undo.Plan
		oldest, err := fromPresentStart(m.Archive.Unbroken, func(oldest reflog.Position) (err error) {
			plan, err = undo.RunWith(ctx, i.group, i.exchange.Load().Archive(m.Peer, oldest), httpapi.RightsOf(ctx).Author, request)
			return err
		})
		if !isTooOld(err) && !errors.Is(err, undo.ErrArchive) {
			return plan, err
		}
		failure = fmt.Errorf("%w\n%s, whose log is unbroken after position %d: %w", failure, m.Name, oldest, err)
	}
	return undo.Plan{}, failure
}

// fromPresentStart reads an archive's log from where its last report has it begin. If it has pruned more since, its refusal
// says how much, and the reading begins again there.
func fromPresentStart(oldest reflog.Position, read func(oldest reflog.Position) error) (_ reflog.Position, err error) {
	const mostTries = 16
	for range mostTries {
		err = read(oldest)
		pruned, isPruned := errors.AsType[*reflog.PrunedError](err)
		if !isPruned || pruned.After < oldest || pruned.Oldest <= oldest {
			break
		}
		oldest = pruned.Oldest
	}
	return oldest, err
}
