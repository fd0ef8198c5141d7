package primary

import (
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// ErrCramped ends a voter that has room for the others' data only in place of its own. Every other voter has all that
// it has, so its directory is to be emptied.
var ErrCramped = errors.New("a snapshot fits only in place of this voter's old data, all of which the others have")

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
		g.rooms.haveSaved(s.Voters(), g.name, LogEnd{Group: s.Group, Last: s.Last})
}

// haveSaved reports whether all voters but one are a majority, and have saved all that a log may have committed.
func (r *rooms) haveSaved(voters []string, except string, log LogEnd) bool {
	others := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return name == except })
	return len(others) > len(voters)/2 && !slices.ContainsFunc(others, func(name string) bool {
		found, known := r.of(name)
		return !known || found.Saved != log && !log.Yields(found.Saved)
	})
}
