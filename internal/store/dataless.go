package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// Stretch is the positions between From and To, without those two.
type Stretch struct{ From, To reflog.Position }

// maxDataless bounds the stretches in the catalog. Beyond it the earliest are joined.
const maxDataless = 256

// Dataless lists, in order, the stretches in which an archive has the log but lacks the data of some ref.
func (v *View) Dataless() (stretches []Stretch) {
	saved := v.state.saved
	for _, stretch := range saved.Dataless {
		if stretch.To > saved.oldestEvent() {
			stretches = append(stretches, stretch)
		}
	}
	return stretches
}

// findDataless returns the stretches of some segments.
func (v *View) findDataless(ctx context.Context, segments []segment.Segment) (found []Stretch, _ error) {
	start := max(v.OldestEvent(), 1) - 1
	lackingAfter := map[reflog.Ref]reflog.Position{}
	for _, seg := range segments {
		for item, err := range whileOpen(v, seg.Items(seg.After)) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			event := item.Event()
			for _, c := range event.Changes {
				// A target that a ref still has will be filled in, so only one that it leaves is lacking for good.
				if !c.Old.IsZero() && !v.state.surelyHas(c.Old) {
					found = withStretch(found, Stretch{cmp.Or(lackingAfter[c.Ref], start), event.Position})
				}
				delete(lackingAfter, c.Ref)
				if !c.New.IsZero() && !v.state.surelyHas(c.New) {
					lackingAfter[c.Ref] = event.After
				}
			}
		}
	}
	return found, nil
}

// withStretch appends a stretch, joined with all that end after its start.
func withStretch(stretches []Stretch, last Stretch) []Stretch {
	for n := len(stretches); n > 0 && stretches[n-1].To > last.From; n-- {
		last = Stretch{min(last.From, stretches[n-1].From), max(last.To, stretches[n-1].To)}
		stretches = stretches[:n-1]
	}
	if len(stretches) == maxDataless {
		stretches[1].From = stretches[0].From
		stretches = stretches[1:]
	}
	return append(stretches, last)
}

// ResurveyDataless finds the stretches that an earlier release did not record, and those of the commits that promotions have
// given up. It drops those whose data has come back. During a gap it does nothing.
func (s *Store) ResurveyDataless(ctx context.Context) (isPutOff bool, _ error) {
	if s.HasGap() {
		return true, nil
	} else if err := s.flusher.checkpoint(ctx); err != nil {
		return false, err
	}
	s.logStart.Lock()
	defer s.logStart.Unlock()
	view := s.View()
	defer view.Release()
	saved := view.state.saved
	if view.state.hasGap() {
		return true, nil
	}
	promoted, err := view.logWithLackedCommits()
	if err != nil {
		return false, err
	}
	found, err := view.findDataless(ctx, slices.Concat(saved.Resynced, promoted))
	if err != nil || slices.Equal(found, saved.Dataless) {
		return false, err
	}
	return false, s.flusher.commit(ctx, func(next *catalog) { next.Dataless = found })
}

// logWithLackedCommits returns the log up to the last promotion, if the store lacks a commit that any has given up.
func (v *View) logWithLackedCommits() ([]segment.Segment, error) {
	lost, err := v.lostTargets()
	for target := range lost {
		if !v.state.surelyHas(target) {
			isLater := func(seg segment.Segment) bool { return seg.After >= v.Head().Epoch.Start }
			return slices.DeleteFunc(slices.Clone(v.state.saved.Log), isLater), nil
		}
	}
	return nil, err
}
