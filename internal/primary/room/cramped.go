package room

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// crampedTries is how many snapshots must fail first, since a collection between two may be all that it takes.
const crampedTries = 3

// savedLog follows how much of the Raft log a voter has applied and has on its disk, with the chunks.
type savedLog struct {
	saved consensus.LogEnd
	// next is saved once the store is durable up to position.
	next     consensus.LogEnd
	position reflog.Position
}

// observe is zero unless the voter could be copied from.
func (l *savedLog) observe(f Facts) consensus.LogEnd {
	if f.Durable >= l.position {
		l.saved = l.next
		l.next, l.position = consensus.LogEnd{Group: f.Group, Last: f.Applied}, f.Head
		if f.Saved.Before(f.Applied) { // not every entry moves the store's position
			l.next.Last = f.Saved
		}
	}
	if !f.Current || f.Blank || !f.Whole || f.Damaged {
		return consensus.LogEnd{}
	}
	return l.saved
}

// isCramped is Verdict.Cramped. A voter that is blank has no old data to give up.
func (w *Watch) isCramped(f Facts) bool {
	tries := max(w.Copying.failedThoughFitting(f.Current), w.Applying.failedThoughFitting(f.Current))
	return tries >= crampedTries && !f.Blank && f.Leader != "" && w.WouldFit(f.Leader) &&
		w.haveSaved(f.Voters(), w.Self, f.toBeSavedByOthers())
}

// toBeSavedByOthers is the end of the voter's log, and beyond all that it may itself have reported as saved. So voters
// cannot empty themselves on each other's word, however late their reports: of those with the longest log, at least one
// counts only voters that keep their data.
func (s Facts) toBeSavedByOthers() consensus.LogEnd {
	end := consensus.LogEnd{Group: s.Group, Last: s.Last}
	if !s.Applied.Before(s.Last) {
		end.Last = consensus.Point{Term: s.Applied.Term, Index: s.Applied.Index + 1}
	}
	return end
}

// haveSaved reports whether a majority without one voter has saved all that its log may have committed. The rest must be
// in touch, but may be cramped too: two would otherwise wait for each other.
func (r *Ledger) haveSaved(voters []string, except string, log consensus.LogEnd) bool {
	isSilent := func(name string) bool {
		_, known := r.Of(name)
		return !known && name != except
	}
	return !slices.ContainsFunc(voters, isSilent) && r.mostHaveSaved(voters, except, log)
}

func (r *Ledger) mostHaveSaved(voters []string, except string, log consensus.LogEnd) bool {
	return r.haveMajority(voters, except, func(other Report) bool { return covers(other.Saved, log) })
}

func covers(saved, log consensus.LogEnd) bool {
	return saved != consensus.LogEnd{} && (saved == log || log.Yields(saved))
}
