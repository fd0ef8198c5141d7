package transfer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// A pull has pullBatches requests under way, of pullBatchSize chunks. Together they fill 1 Gbit/s at 130 ms.
	pullBatches   = 32
	pullBatchSize = 256
	// A pull that fails has to walk all that it has fetched again, or even loses it. So it waits out an outage for as
	// long as it had been working before, but at least minOutage and at most maxOutage.
	minOutage = time.Second
	maxOutage = 5 * time.Minute
	// saveInterval is how often a resumable pull is saved, and so the most work that a crash can cost it.
	saveInterval = 30 * time.Second
)

// Pull makes all that roots reach present, starting from the chunks at hand and fetching the rest from the node at
// address. It makes no connection if nothing is missing. If that node lacks a chunk too: *chunk.MissingError.
func (x *Exchange) Pull(
	ctx context.Context, address string, roots []chunk.Addr, atHand []chunk.Chunk,
) (*store.Lease, error) {
	return fetcher{Exchange: x, addresses: []string{address}}.pull(ctx, roots, atHand)
}

// Salvage is Pull for a cluster that has lost its primaries. Each chunk may come from any of the nodes at addresses,
// which may have any role. They give only what they have themselves, since their upstreams may never answer.
func (x *Exchange) Salvage(
	ctx context.Context, addresses []string, roots []chunk.Addr, atHand []chunk.Chunk,
) (*store.Lease, error) {
	return fetcher{Exchange: x, addresses: append([]string{}, addresses...), hops: maxHops}.pull(ctx, roots, atHand)
}

// Fill is Pull from the sources, for one caller at a time, and begins with a copy if the gap is long. It goes on where
// the last call was interrupted, even by a restart.
func (x *Exchange) Fill(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	defer x.backlog.endShortfall()
	return fetcher{Exchange: x}.obtain(ctx, roots)
}

// IsOwnFault reports whether a pull failed because of this node's disk, and not of a link or another node.
func IsOwnFault(err error) bool {
	return err != nil && !errors.Is(err, errOutage) && !chunk.IsMissing(err) &&
		!errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}

// OutageBehind returns the failure of a link or another node for which a pull may have missed what a source has, or nil.
func OutageBehind(err error) error {
	if unheard, found := errors.AsType[unheardError](err); found {
		return unheard.outage
	}
	if IsOwnFault(err) || chunk.IsMissing(err) {
		return nil
	}
	return err
}

// fetcher is an Exchange together with the nodes to fetch from.
type fetcher struct {
	*Exchange
	// addresses are nil for the node's sources, as they are at each moment.
	addresses []string
	hops      byte
	// ofThePast is for commits that no ref may reach, and so no first copy.
	ofThePast bool
	watchdog  watchdog
}

// from lists the nodes to ask, the best first.
func (f fetcher) from() []string {
	if f.addresses != nil {
		return f.addresses
	}
	addresses := f.sources.Load().addresses
	if courier := f.couriering(); courier.Address != "" && (f.store.WholeAt() > 0 || !courier.Lacking) {
		addresses = withFirst(courier.Address, addresses)
	}
	return f.stalls.putLast(addresses, bulkService)
}

// pull fetches all that some roots reach into one stage, and then admits that to the store.
type pull struct {
	fetcher
	ownSource ownSource
	stage     *store.Stage
	resumable bool
	pulled    atomic.Uint64
	began     time.Time
	// worked is the time from began to the latest chunk, and saved that to the latest save.
	worked, saved atomic.Int64
}

func (f fetcher) pull(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	p := &pull{fetcher: f, stage: f.store.NewStage()}
	defer p.stage.Close()
	defer f.depot.letSteer(p, roots)()
	for _, c := range atHand {
		if err := p.stage.PutChunk(ctx, c); err != nil {
			return nil, err
		}
	}
	return p.finish(ctx, roots, nil)
}

// resume is a pull that goes on from what was saved.
func (f fetcher) resume(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	stage, err := f.store.ResumeStage(ctx)
	if err != nil {
		return nil, err
	}
	return f.pullAndSave(ctx, stage, roots, nil)
}

// pullAndSave is a pull that saves its stage if it fails, and closes it. Before it loads anything it calls unpack, unless
// that is nil, to put chunks in the stage.
func (f fetcher) pullAndSave(
	ctx context.Context, stage *store.Stage, roots []chunk.Addr, unpack func(*pull) error,
) (*store.Lease, error) {
	defer stage.Close()
	p := &pull{fetcher: f, stage: stage, resumable: true}
	lease, err := p.finish(ctx, roots, unpack)
	switch {
	case err == nil:
	case IsOwnFault(err):
		// This disk may be full, or what was saved damaged.
		stage.Close()
		err = errors.Join(err, p.store.DropSavedStage(ctx))
	case p.pulled.Load() > 0:
		grown, saveErr := stage.Save(context.WithoutCancel(ctx))
		p.progress.note(p.pulled.Load(), grown && saveErr == nil)
		err = errors.Join(err, saveErr)
	}
	return lease, err
}

func (p *pull) finish(ctx context.Context, roots []chunk.Addr, unpack func(*pull) error) (*store.Lease, error) {
	p.began = time.Now()
	defer p.nearby.add(p.stage)()
	if unpack != nil {
		if err := unpack(p); err != nil {
			return nil, err
		}
	}
	supplier := chunk.Supplier{Fetch: p.fetch, Batches: pullBatches, BatchSize: pullBatchSize}
	for wanted := roots; ctx.Err() == nil; {
		if err := p.stage.Fill(ctx, wanted, supplier); err != nil {
			return nil, err
		}
		p.watchdog.pause()
		lease, err := p.stage.Admit(ctx, roots)
		p.watchdog.restart()
		missing, isMissing := errors.AsType[*chunk.MissingError](err)
		if !isMissing {
			p.progress.note(p.pulled.Load(), err == nil)
			return lease, err
		}
		wanted = missing.Addrs
	}
	return nil, ctx.Err()
}

// count is told of bytes that have reached the stage.
func (p *pull) count(bytes int) {
	p.progress.note(p.pulled.Add(uint64(bytes)), false)
	p.watchdog.restart()
	p.worked.Store(int64(time.Since(p.began)))
}

// took is count, and also saves the stage if that is due.
func (p *pull) took(ctx context.Context, bytes int) error {
	p.count(bytes)
	last, now := p.saved.Load(), p.worked.Load()
	if !p.resumable || time.Duration(now-last) < saveInterval || !p.saved.CompareAndSwap(last, now) {
		return nil
	}
	_, err := p.stage.Save(ctx)
	return err
}

func (p *pull) fetch(ctx context.Context, addrs []chunk.Addr, put func(chunk.Chunk, chunk.Packed) error) error {
	l := &load{Exchange: p.Exchange, urgency: background, from: p.from, hops: p.hops, patience: sessionPatience}
	l.want(addrs)
	l.take = func(_ int, c chunk.Chunk, packed chunk.Packed) error {
		if err := put(c, packed); err != nil {
			return err
		}
		return p.took(ctx, len(packed))
	}
	for {
		if err := p.runSteered(ctx, l); err == nil || !p.sitOut(ctx, err) {
			return err
		}
	}
}

// sitOut pauses and returns true if err is an outage that the pull should wait out. See minOutage.
func (p *pull) sitOut(ctx context.Context, err error) bool {
	worked := time.Duration(p.worked.Load())
	outage := time.Since(p.began) - worked
	return errors.Is(err, errOutage) && worked > 0 && outage < min(max(worked, minOutage), maxOutage) &&
		parallel.Sleep(ctx, retryInterval)
}
