package follower

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/drain"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

// This file opens views for reads, within the bounds on staleness that they ask for.

const (
	// maxReadWait bounds the wait for a minimum position or for a new proof.
	maxReadWait = 10 * time.Second
	// catchUpWait bounds it for a read that can do without. A voter tries for as long.
	catchUpWait = 5 * time.Second
)

// Read opens a view if the node can prove that it meets need.
func (f *Follower) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if err := need.AwaitLog(ctx, f.hurryLog); err != nil {
		return nil, err
	}
	need, err := f.landings.Await(ctx, need, f.AwaitLanding)
	if err != nil {
		return nil, err
	}
	if need.ForWriting && !need.Latest {
		return need.Checked(f.readForWriting(ctx, need))
	}
	return need.Checked(f.read(ctx, need))
}

// readForWriting waits for the latest position only on a node that would answer any other read as current.
func (f *Follower) readForWriting(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.MaxStaleness != 0 {
		if f.opts.Clock() <= time.Duration(f.currentUntil.Load()) {
			brief, cancel := drain.WithTimeout(ctx, catchUpWait)
			_ = f.awaitLatest(brief) // without it, the read's own bound decides
			cancel()
		}
		return f.read(ctx, need)
	}
	view, err := f.read(ctx, need)
	if _, outdated := view.(repo.Outdated); err != nil || outdated || view.Unproven() {
		return view, err
	}
	view.Release()
	need.Latest = true
	return f.read(ctx, need)
}

func (f *Follower) read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.Latest || need.MinPosition > 0 && need.MinPosition > f.store.Head().Position {
		if err := f.await(ctx, need); err != nil {
			return nil, err
		}
	}
	var view repo.View
	var err error
	if need.MaxStaleness == 0 {
		view, err = f.readWithinOwnBound()
	} else {
		view, err = f.readWithin(ctx, need)
	}
	if errors.Is(err, repo.ErrStale) && need.MaxOutdated > 0 && f.ProvenWithin(need.MaxOutdated) {
		return repo.Outdate(f.view(), err), nil
	}
	if err == nil && need.History {
		return f.withHistory(view, need.HistoryAfter), nil
	}
	return view, err
}

// readWithin opens a view if the node meets the bound of one read. The node asks for proofs only as often as its
// max_staleness needs, so to meet a tighter bound it may ask for one more.
func (f *Follower) readWithin(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.Latest || f.ProvenWithin(need.MaxStaleness) {
		return f.view(), nil
	}
	if f.opts.Clock() <= time.Duration(f.currentUntil.Load()) {
		ctx, cancel := drain.WithTimeout(ctx, maxReadWait)
		defer cancel()
		if _, err := f.awaitSettled(ctx); err != nil {
			return nil, err
		}
		return f.view(), nil
	}
	return nil, refusal(f.Status(), fmt.Sprintf("this read's bound of %s", need.MaxStaleness))
}

// ProvenWithin reports whether the node was provably current within bound. It is false until the first proof.
func (f *Follower) ProvenWithin(bound time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.core.Freshness().Within(f.opts.Clock(), bound)
}

// readWithinOwnBound opens a view if the node meets its own max_staleness, or is set to serve unproven reads.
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
		if err := f.awaitLatest(ctx); err != nil {
			return err
		}
	}
	if err := f.store.Await(ctx, need.MinPosition); err != nil {
		return fmt.Errorf("%w: %s is at position %d, and the read needs %d: %w",
			repo.ErrStale, f.opts.Self.Name, f.store.Head().Position, need.MinPosition, err)
	}
	return nil
}

// awaitLatest needs a second proof if the first lacks a write that the leader had taken.
func (f *Follower) awaitLatest(ctx context.Context) error {
	pending, err := f.awaitSettled(ctx)
	if err != nil || !pending {
		return err
	}
	if err := f.landings.Ask(ctx, f.AwaitLanding); err != nil {
		return err
	}
	_, err = f.awaitSettled(ctx)
	return err
}

// awaitSettled returns once the node has applied a new proof, and gives its Pending.
func (f *Follower) awaitSettled(ctx context.Context) (pending bool, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	ticket := f.core.WantProof(f.opts.Clock())
	if err := f.awaitProof(ctx, func() bool { return f.freshness.Settled >= ticket }); err != nil {
		return false, fmt.Errorf("%w: %s got no new proof from the primary: %w", repo.ErrStale, f.opts.Self.Name, err)
	}
	return f.freshness.SettledPending, nil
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
