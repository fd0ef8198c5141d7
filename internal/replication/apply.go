package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/cargo"
	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/rawio"
	"github.com/relaychain/relaychain/internal/store"
)

// receiveRecord is the live path. It runs on the goroutine that read the record, and touches no disk but to read.
func (f *Follower) receiveRecord(ctx context.Context, address string, record store.Record) error {
	f.mu.Lock()
	admitted := f.core.Admit(rawio.Uptime(), address, record.Entry)
	f.mu.Unlock()
	if !admitted {
		return nil
	}
	err := f.apply(ctx, address, record)
	switch {
	case errors.Is(err, ledger.ErrNotNext):
		return nil // another link was quicker
	case errors.Is(err, ledger.ErrMismatch):
		f.fail(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
		return err
	case err != nil:
		if ctx.Err() == nil {
			f.complaints.Do(func() {
				f.opts.Logger.Warn("cannot apply an entry; will try again", "position", record.Entry.Position, "error", err)
			})
		}
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.core.Applied(rawio.Uptime()) {
		f.publishFreshness()
	}
	return nil
}

func (f *Follower) apply(ctx context.Context, address string, record store.Record) error {
	bases := f.store.Borrow()
	contents, err := cargo.Unpack(ctx, f.opts.Format, bases, record.Cargo)
	if err == nil {
		err = f.store.Apply(ctx, store.Batch{Record: record, Chunks: contents.Chunks, Edits: contents.Edits})
	}
	bases.Release()
	if !chunk.IsMissing(err) {
		return err
	}
	// The entry is a big commit, or it reuses chunks that this node has pruned.
	f.setFetching(address, true)
	defer f.setFetching(address, false)
	targets := record.Entry.Targets()
	f.awaitStaging(ctx, targets)
	lease, err := f.transfer.Pull(ctx, address, targets, contents.Chunks)
	if err != nil {
		return err
	}
	defer lease.Release()
	return f.store.Apply(ctx, store.Batch{Record: record})
}

func (f *Follower) setFetching(address string, fetching bool) {
	f.tell(func(now time.Duration) { f.core.Fetching(now, address, fetching) })
}
