package primary

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

// resume takes up the Raft log before the voter runs. It applies what is committed, and keeps the rest prepared until release
// is called. The voter may have acknowledged those entries, so no collection may take their chunks.
func (a *applier) resume(ctx context.Context, tail machine.Tail) (release func(), _ error) {
	var releases []func()
	var recent recentChunks
	a.tail.lease = a.store.NewLease()
	for _, e := range a.replay(ctx, tail) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		// A write can be prepared only once the entries before it have put their chunks back.
		release, ok := a.prepared.secure(withoutRepair(ctx), e.Command)
		releases = append(releases, release)
		if command.IsWrite(e.Data) && !ok {
			a.keepNeeds(withoutRepair(ctx), e, &recent)
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}, context.Cause(ctx)
}

// replay applies committed entries while it can, and returns the rest. It repairs and fetches nothing, since the other voters
// may be starting too, and the node gives no status meanwhile.
func (a *applier) replay(ctx context.Context, tail machine.Tail) []consensus.Committed {
	for i, e := range tail.Entries {
		if a.rooms.Allowance.IsSpent() {
			a.rooms.AllowReplay(a.store.Room())
		}
		if e.Index > tail.Commit || ctx.Err() != nil || !a.hasRoomFor(e) {
			return tail.Entries[i:]
		}
		o, err := a.machine.Apply(withoutRepair(ctx), e, machine.Prepared{})
		if err != nil {
			// An entry that was committed without this voter enters its log before its chunks come.
			if !chunk.IsMissing(err) && ctx.Err() == nil {
				a.opts.Logger.Warn("cannot replay the Raft log yet", "error", err)
			}
			return tail.Entries[i:]
		}
		a.rooms.Allowance.Charge(o.ChunkBytes)
	}
	return nil
}

// unpreparedTail keeps what the store has for the writes that a start could neither apply nor prepare.
type unpreparedTail struct {
	lease *store.Lease
	// last is the index of the last of them.
	last uint64
}

// keepNeeds leases what the store has of all that a write can be seen to need. recent has the chunks of the writes before it.
func (a *applier) keepNeeds(ctx context.Context, e consensus.Committed, recent *recentChunks) {
	w, err := command.DecodeWrite(e.Data)
	if err != nil {
		return
	}
	view := a.store.View()
	defer view.Release()
	contents, _ := bundle.Unpack(ctx, a.opts.Format, chunk.Either(recent, view), w.Bundle) // a part is better than none
	recent.add(contents.Chunks)
	needs, _ := needsOf(w, &contents, a.opts.Format)
	for _, addr := range slices.Concat(needs, w.Targets(), w.External) {
		if present, _ := view.Has(addr); present {
			a.tail.lease.Add(addr)
		}
	}
	a.tail.last = e.Index
}

func (a *applier) releaseTail(ctx context.Context) {
	for applied := a.seat.applied.Next(); a.seat.standing().Applied.Index < a.tail.last; applied = a.seat.applied.Next() {
		if parallel.Await(ctx, applied) != nil {
			return
		}
	}
	a.tail.lease.Release()
}

type noRepairKey struct{}

func withoutRepair(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRepairKey{}, true)
}

// MayRepair is false for the reads of Open, which must not wait for other nodes. The voter repeats those once it runs.
func MayRepair(ctx context.Context) bool { return ctx.Value(noRepairKey{}) == nil }
