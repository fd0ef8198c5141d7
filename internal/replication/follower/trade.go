package follower

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// A store keeps each ref's latest present commit, its foothold, until it has the ref's target. After a force the two may
// share little, and the disk may have room for only one.

// These bound a survey. One that would go further changes nothing.
const maxSurveyDepth, maxSurveyed, surveyBatch = 1024, 1 << 22, 256

var errSurveyTooLong = errors.New("too much is missing to tell whether it would fit")

// tradeFootholds gives up the footholds that their refs no longer descend from, and fetches those refs' targets. It does so
// only if it has found that they will fit, since a promotion deletes a ref that has neither.
func (f *Follower) tradeFootholds(ctx context.Context) error {
	view := f.store.View()
	defer view.Release()
	outdated, targets, err := f.outdatedFootholds(ctx, view)
	if err != nil || len(outdated) == 0 {
		return err
	}
	shared, needed, err := f.survey(ctx, view, targets, func(data []byte) ([]chunk.Addr, error) {
		return f.opts.Format.Children(nil, data)
	})
	if err != nil {
		return err
	}
	view.Release()       // it holds the files that are to go
	f.opts.Cache.Clear() // the survey has filled it, and its room counts
	kept := f.store.NewLease()
	defer kept.Release()
	for addr := range shared {
		kept.Add(addr)
	}
	trade := store.CollectOptions{Full: true, DryRun: true, WithoutFootholds: outdated}
	would, err := f.store.Collect(ctx, trade)
	// A small gain, as after an amend, is not worth the risk to what the two commits share.
	if room := f.store.Room(); err != nil || would.BytesFreed < room.Used/16 || room.Spare+would.BytesFreed < needed+needed/8 {
		return err
	}
	trade.DryRun = false
	if _, err := f.store.Collect(ctx, trade); err != nil {
		return err
	}
	fetched, err := f.transfer.Fill(ctx, targets)
	fetched.Release() // their refs hold them
	return err
}

// outdatedFootholds also returns the targets of those refs.
func (f *Follower) outdatedFootholds(ctx context.Context, view *store.View) (outdated map[reflog.Ref]bool, _ []chunk.Addr, _ error) {
	footholds, err := view.Footholds()
	targets := make([]chunk.Addr, len(footholds))
	for i := 0; err == nil && i < len(footholds); i++ {
		var now reflog.State
		now, err = view.Ref(footholds[i].Ref)
		targets[i] = now.Target
	}
	if err != nil {
		return nil, nil, err
	}
	ancestors, _, err := f.survey(ctx, view, targets, func(data []byte) ([]chunk.Addr, error) {
		return f.opts.Format.Parents(data), nil
	})
	outdated = map[reflog.Ref]bool{}
	var wanted []chunk.Addr
	for i, foothold := range footholds {
		if !ancestors[foothold.Target] {
			outdated[foothold.Ref], wanted = true, append(wanted, targets[i])
		}
	}
	return outdated, wanted, err
}

// survey reads through all that roots lead to and the store lacks. It returns the present chunks at which it stopped, and
// the stored size of the others.
func (f *Follower) survey(
	ctx context.Context, view *store.View, roots []chunk.Addr, onward func(data []byte) ([]chunk.Addr, error),
) (present map[chunk.Addr]bool, lacking int64, _ error) {
	present = map[chunk.Addr]bool{}
	seen, capacity := map[chunk.Addr]bool{}, f.store.Room().Capacity
	needsNoRead := func(addr chunk.Addr) bool {
		if has, _ := view.Has(addr); has { // one that cannot be looked up is fetched again
			present[addr] = true
		}
		was := seen[addr]
		seen[addr] = true
		return was || present[addr]
	}
	for depth, level := 0, slices.Clone(roots); len(level) > 0; depth++ {
		var next []chunk.Addr
		for batch := range slices.Chunk(slices.DeleteFunc(level, needsNoRead), surveyBatch) {
			if depth > maxSurveyDepth || len(seen)+len(next) > maxSurveyed || lacking > capacity {
				return nil, 0, errSurveyTooLong
			}
			f.transfer.Prefetch(batch)
			for _, addr := range batch {
				data, _, err := f.transfer.Read(ctx, addr)
				if err != nil {
					return nil, 0, err
				}
				further, err := onward(data)
				if err != nil {
					return nil, 0, err
				}
				next, lacking = append(next, further...), lacking+int64(len(chunk.Pack(data)))
			}
		}
		level = next
	}
	return present, lacking, nil
}
