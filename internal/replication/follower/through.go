package follower

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

var _ repo.RemoteView = (*throughView)(nil)

// Caching implements repo.Node.
func (f *Follower) Caching() repo.Caching { return f }

// ReadsThrough implements repo.Caching.
func (f *Follower) ReadsThrough() bool { return f.store.HasGap() || f.store.Keeps().Partial }

// ReadThrough implements repo.Caching.
func (f *Follower) ReadThrough(whole repo.View) repo.RemoteView {
	marked, isUnproven := whole.(unproven)
	if isUnproven {
		whole = marked.View
	}
	unpin := sync.OnceFunc(f.pins.hold(whole.Head().Position))
	return &throughView{View: whole, stored: whole.(*store.View), follower: f, unpin: unpin, unproven: isUnproven}
}

// Consult implements repo.Caching.
func (f *Follower) Consult(inUse func(chunk.Addr) bool) { f.opts.Cache.Consult(inUse) }

// view opens the present state. If the store lacks data, the view reads through, and keeps the upstreams from pruning
// what it may yet ask for.
func (f *Follower) view() repo.View {
	whole := f.store.View()
	if whole.HasAll() {
		return whole
	}
	whole.Release()
	// The pin is taken before the view is opened. Otherwise a report could release the view's position in between.
	unpin := sync.OnceFunc(f.pins.hold(f.store.Head().Position))
	stored := f.store.View()
	return &throughView{View: stored, stored: stored, follower: f, unpin: unpin}
}

// throughView is a view that reads through: it gets the chunks that the store lacks from the cache or a transfer on
// this node, or else from upstream. Has still reports only what the store holds.
type throughView struct {
	repo.View
	stored   *store.View
	follower *Follower
	unpin    func()
	unproven bool
	cold     atomic.Bool
}

func (v *throughView) Release() {
	v.stored.Release()
	v.unpin()
}

// CountInHitRate implements repo.RemoteView.
func (v *throughView) CountInHitRate() {
	if v.IsCold() {
		v.follower.remoteReads.Add(1)
	} else {
		v.follower.localReads.Add(1)
	}
}

func (v *throughView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return v.GetInto(ctx, addr, nil)
}

// GetInto is Get, using buf if the chunk is in the store and fits.
func (v *throughView) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	f := v.follower
	data, err := v.stored.GetInto(ctx, addr, buf)
	if chunk.IsMissing(err) && chunk.IsDryRun(ctx) {
		if data, err = f.transfer.Nearby().Get(ctx, addr); err != nil {
			return nil, chunk.Postpone(ctx, addr)
		}
	}
	var remote bool
	if chunk.IsMissing(err) {
		data, remote, err = f.transfer.Read(ctx, addr)
		if chunk.IsMissing(err) && f.store.IsArchive() && v.stored.HasAll() {
			err = fmt.Errorf("%w: %w", repo.ErrGivenUp, err)
		} else if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w: %s lacks a chunk, and got it from no upstream: %w",
				repo.ErrStale, f.opts.Self.Name, err)
		}
	}
	if remote {
		v.cold.Store(true)
		f.remoteChunks.Add(1)
	}
	return data, err
}

func (v *throughView) GetPacked(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	if packed, err := v.stored.GetPacked(ctx, addr); !chunk.IsMissing(err) {
		return packed, err
	}
	data, err := v.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	return chunk.Pack(data), nil
}

// IsCold implements chunk.Remote.
func (v *throughView) IsCold() bool { return v.cold.Load() }

// Prefetch implements chunk.Remote.
func (v *throughView) Prefetch(addrs []chunk.Addr) {
	if len(addrs) > 0 {
		v.follower.transfer.Prefetch(addrs)
	}
}

func (v *throughView) Ref(ref reflog.Ref) (reflog.State, error) {
	v.follower.warmer.noteRead(v.follower.opts.Clock(), ref)
	return v.stored.Ref(ref)
}

func (v *throughView) Unproven() bool { return v.unproven }
