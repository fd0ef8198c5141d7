package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A foothold is the latest present commit of a ref that has moved on within a gap. The ref's target probably shares most
// of it, and a promotion goes back to it, so it stays however full the disk is. The catalog keeps the footholds that
// pruning takes out of the log, at most one for each ref.

// Footholds returns those at the start of the log. There are none unless that was pruned across a gap.
func (s *Store) Footholds() ([]reflog.LiveRef, error) {
	view := s.View()
	defer view.Release()
	return view.footholdsAt(view.state.saved.oldest(), nil)
}

// Footholds returns those at the view's head.
func (v *View) Footholds() ([]reflog.LiveRef, error) { return v.footholdsAt(v.Head().Position, nil) }

// FreedWithoutFootholds tells how many bytes a full pass would free if some refs had no footholds.
func (s *Store) FreedWithoutFootholds(ctx context.Context, refs map[reflog.Ref]bool) (int64, error) {
	would, err := s.Collect(ctx, CollectOptions{Full: true, DryRun: true, withoutFootholds: refs})
	return would.BytesFreed, err
}

// footholdsAt returns the footholds of the kept refs at a position that the log has.
func (v *View) footholdsAt(position reflog.Position, pacer *pace.Pacer) ([]reflog.LiveRef, error) {
	now, keeps := v.state, v.store.Keeps()
	if !now.hasGap() {
		return nil, nil
	}
	held := map[reflog.Ref]reflog.LiveRef{}
	if now.isUnanchored() {
		for _, foothold := range now.saved.Footholds {
			held[foothold.Ref] = foothold
		}
	}
	for item, err := range pace.Each(pacer, whileOpen(v, now.entries(max(now.wholeAt(), now.saved.oldest())))) {
		if err != nil {
			return nil, err
		} else if item.Entry.Position > position {
			break
		}
		renamed := map[reflog.Ref]reflog.LiveRef{}
		for _, rename := range item.Entry.Renames() {
			if foothold, found := held[rename.From]; found {
				renamed[rename.To] = reflog.LiveRef{Ref: rename.To, State: foothold.State}
			}
		}
		for _, c := range item.Entry.Changes {
			if c.Kind == reflog.Create || c.Kind == reflog.Delete || now.surelyHas(c.New) {
				delete(held, c.Ref)
			} else if now.surelyHas(c.Old) {
				held[c.Ref] = reflog.LiveRef{Ref: c.Ref, State: c.Before()}
			}
		}
		maps.Copy(held, renamed)
	}
	maps.DeleteFunc(held, func(ref reflog.Ref, old reflog.LiveRef) bool { return !keeps.Has(ref) || !now.surelyHas(old.Target) })
	return slices.SortedFunc(maps.Values(held), func(a, b reflog.LiveRef) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), a.Compare(b.Ref))
	}), nil
}
