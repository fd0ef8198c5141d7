package vcs

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// watchedView is a view that reads through, and remembers a read that failed until the statement ends. The engine and
// the fast path pass over some errors and then try another way. Each try would wait in full, and an outage must never
// read as "no such table".
type watchedView struct {
	repo.RemoteView
	failure     atomic.Pointer[error]
	interrupted atomic.Bool
	// allowance is the transaction's.
	allowance *atomic.Pointer[allowance]
}

func (t *Tx) watch(view repo.View) repo.View {
	if outdated, ok := view.(repo.Outdated); ok {
		return repo.Outdate(t.watch(outdated.Old), outdated.Reason)
	}
	if remote, ok := view.(repo.RemoteView); ok {
		return &watchedView{RemoteView: remote, allowance: &t.allowance}
	}
	return view
}

func (v *watchedView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return v.GetInto(ctx, addr, nil)
}

func (v *watchedView) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	if failure := v.failure.Load(); failure != nil {
		return nil, *failure
	}
	defer v.allowance.Load().wait()()
	data, err := v.RemoteView.GetInto(ctx, addr, buf)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		v.interrupted.Store(true)
	case errors.Is(err, repo.ErrStale) && (!chunk.IsMissing(err) || !isProbing(ctx)):
		v.failure.CompareAndSwap(nil, new(err))
	}
	return data, err
}

type probingKey struct{}

// Probing marks the reads for which a chunk that no node has is an answer, and not a failure.
func Probing(ctx context.Context) context.Context { return context.WithValue(ctx, probingKey{}, true) }

func isProbing(ctx context.Context) bool { return ctx.Value(probingKey{}) != nil }

// readThrough lets a follower that has all its data read, for the rest of the transaction, what only upstreams keep.
func (t *Tx) readThrough() {
	if _, already := t.view.(repo.RemoteView); already || t.repo.caching == nil || t.sharesView {
		return
	}
	if view, borrowed := t.view.(borrowedView); borrowed {
		view.shared.readThrough(t.repo.caching)
		t.replaceView(t.watch(view.shared.borrowed()))
	} else {
		t.replaceView(t.watch(t.repo.caching.ReadThrough(t.view)))
	}
}

// replaceView takes a view of the same position, whose release is also the old one's.
func (t *Tx) replaceView(view repo.View) {
	for _, c := range t.checkouts {
		if c.view == t.view {
			c.view = view
		}
	}
	t.view = view
}

// EndReads returns why the statement of ctx could not read some chunk through, if so. The next statement starts afresh.
func (t *Tx) EndReads(ctx context.Context) error {
	v, watched := t.chunks().(*watchedView)
	if !watched {
		return nil
	}
	interrupted := v.interrupted.Swap(false)
	if failure := v.failure.Swap(nil); failure != nil {
		return *failure
	}
	if interrupted {
		return ctx.Err() // nil if only a part of the statement was called off, as under a LIMIT
	}
	return nil
}

// NoteQuery makes the transaction count in the hit rate of a node that lacks data.
func (t *Tx) NoteQuery() { t.queried = true }

func (t *Tx) countInHitRate() {
	if remote, lacksData := t.chunks().(repo.RemoteView); lacksData && t.queried {
		remote.CountInHitRate()
	}
	t.queried = false
}

// MayWait reports whether a read on this node may have to wait for another node.
func (r *Repo) MayWait() bool { return r.caching != nil && r.caching.ReadsThrough() }
