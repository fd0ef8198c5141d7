package follower

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/drain"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// This file makes a Follower a read-only repo.Node.
var _ repo.Node = (*Follower)(nil)

// maxReadWait bounds the wait for a minimum position or for a new proof.
const maxReadWait = 10 * time.Second

// readWithinOwnBound applies max_staleness.
func (f *Follower) readWithinOwnBound() (repo.View, error) {
	// The head only rises, so a view opened after the check is at least as current as the check found.
	if f.opts.Clock() <= time.Duration(f.currentUntil.Load()) {
		return f.view(), nil
	}
	node := f.Status()
	switch node.State {
	case status.Ready:
		return f.view(), nil
	case status.Unproven:
		return markUnproven(f.view()), nil
	default:
		return nil, refusal(node, "max_staleness")
	}
}

// refusal says why a node does not meet a bound on staleness.
func refusal(node status.Node, bound string) error {
	switch {
	case node.State == status.Stopped:
		return fmt.Errorf("%w: %s", repo.ErrStale, node.Problems[0].Detail)
	case node.Staleness < 0:
		return fmt.Errorf("%w: %s is %s, and has had no proof since it started", repo.ErrStale, node.Name, node.State)
	}
	return fmt.Errorf("%w: %s is stale: it was last known to be current %s ago, which is over %s",
		repo.ErrStale, node.Name, node.Staleness.Round(100*time.Millisecond), bound)
}

func (f *Follower) await(ctx context.Context, need repo.Need) error {
	ctx, cancel := drain.WithTimeout(ctx, maxReadWait)
	defer cancel()
	if need.Latest {
		if _, err := f.awaitProof(ctx, func(f protocol.Freshness) protocol.Ticket { return f.Settled }); err != nil {
			return fmt.Errorf("%w: %s got no new proof from the primary: %w", repo.ErrStale, f.opts.Self.Name, err)
		}
	}
	if err := f.store.Await(ctx, need.MinPosition); err != nil {
		return fmt.Errorf("%w: %s is at position %d, and the read needs %d: %w",
			repo.ErrStale, f.opts.Self.Name, f.store.Head().Position, need.MinPosition, err)
	}
	return nil
}

func markUnproven(view repo.View) repo.View {
	if through, ok := view.(*throughView); ok {
		through.unproven = true // a wrapper would hide that it is a chunk.Remote
		return through
	}
	return unproven{view}
}

type unproven struct{ repo.View }

func (unproven) Unproven() bool { return true }

// NewStage refuses: only the primary group makes entries.
func (f *Follower) NewStage() (repo.Stage, error) { return nil, f.readOnly() }

// Submit refuses likewise.
func (f *Follower) Submit(context.Context, *reflog.Proposal, repo.Stage) (reflog.Position, error) {
	return 0, f.readOnly()
}

func (f *Follower) readOnly() error {
	route, _ := f.Route()
	return &repo.ReadOnlyError{Primary: route.Writers}
}
