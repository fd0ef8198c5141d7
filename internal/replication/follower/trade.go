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
// share little, so that the old one takes the room that the new one needs. The old one never goes first: all other nodes might
// be lost meanwhile, and a promotion deletes a ref that has neither.

// These bound a survey. One that would go further changes nothing.
const maxSurveyDepth, maxSurveyed, surveyBatch = 1024, 1 << 22, 256

var errSurveyTooLong = errors.New("too much is missing to tell whether it would fit")

// tradeFootholds fetches into the store's reserve the targets of the refs that no longer descend from their footholds. It does
// so only if it has found that those footholds will then give the room back.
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
	needed += needed / 8 // for the index, and the ends of files
	gain, err := f.store.FreedWithoutFootholds(ctx, outdated)
	if room := f.store.Room(); err != nil || room.Spare+min(gain, room.Loan) < needed {
		return err
	}
	fetched, err := f.transfer.Fill(store.WithLoan(ctx), targets)
	fetched.Release() // their refs hold them
	if err != nil {
		return err
	}
	_, err = f.store.Collect(ctx, store.CollectOptions{Full: true})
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
	seen, room := map[chunk.Addr]bool{}, f.store.Room()
	capacity := room.Spare + room.Loan + f.opts.Cache.Size()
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
