package primary

import (
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// ErrCramped ends a voter that has room for the others' data only in place of its own. A majority without it has all that
// it has, so its directory is to be emptied.
var ErrCramped = errors.New("a snapshot fits only in place of this voter's old data, all of which a majority has")

// crampedTries is how many snapshots must fail first, since a collection between two may be all that it takes.
const crampedTries = 3

// savedLog follows how much of the Raft log a voter has applied and has on its disk, with the chunks.
type savedLog struct {
	saved LogEnd
	// next is saved once the store is durable up to position.
	next     LogEnd
	position reflog.Position
}

// observeSaved is zero unless the voter could be copied from.
func (g *Group) observeSaved(l *savedLog, s standing) LogEnd {
	if g.store.Durable().Position >= l.position {
		l.saved = l.next
		l.next, l.position = LogEnd{Group: s.Group, Last: s.Applied}, g.store.Head().Position
	}
	if !s.current || s.Blank || g.lacksHistory() || g.store.Stats().Damage != nil {
		return LogEnd{}
	}
	return l.saved
}

// isCramped reports whether the voter should end with ErrCramped. One that is blank has no old data to give up.
func (g *Group) isCramped(s standing) bool {
	tries := max(g.copying.failedThoughFitting(s.current), g.applying.failedThoughFitting(s.current))
	return tries >= crampedTries && !s.Blank && s.Leader != "" && g.wouldFit(s.Leader) &&
		g.rooms.haveSaved(s.Voters(), g.name, s.toBeSavedByOthers())
}

// toBeSavedByOthers is the end of the voter's log, and beyond all that it may itself have reported as saved. So voters
// cannot empty themselves on each other's word, however late their reports: of those with the longest log, at least one
// counts only voters that keep their data.
func (s standing) toBeSavedByOthers() LogEnd {
	end := LogEnd{Group: s.Group, Last: s.Last}
	if !s.Applied.Before(s.Last) {
		end.Last = consensus.Point{Term: s.Applied.Term, Index: s.Applied.Index + 1}
	}
	return end
}

// haveSaved reports whether a majority without one voter has saved all that its log may have committed. The rest must be
// in touch, but may be cramped too: two would otherwise wait for each other.
func (r *rooms) haveSaved(voters []string, except string, log LogEnd) bool {
	isSilent := func(name string) bool {
		_, known := r.of(name)
		return !known && name != except
	}
	return !slices.ContainsFunc(voters, isSilent) && r.haveMajority(voters, except, func(other room) bool {
		return other.Saved == log || log.Yields(other.Saved)
	})
}
