package protocol

import (
	"fmt"
	"strings"

	"github.com/relaychain/relaychain/internal/model/status"
)

// A resync leaves a gap in an archive for good, and ends its hold. So within that hold it takes none while a relay may have
// the log that a promoted primary lacks.

// noteWhetherKeeps remembers an upstream that does not have an archive's next entry, since a trial of one soon ends.
func (f *Follower) noteWhetherKeeps(u *upstream) {
	if position := f.position(); f.host.IsArchive() && (u.offer.Oldest > position || u.offer.Head.Position <= position) {
		f.lacksAfter[u.name] = position
	} else {
		delete(f.lacksAfter, u.name)
	}
}

// awaitedKeepers names the relays that may have the log which an archive needs, and which is lost on the route of u.
func (f *Follower) awaitedKeepers(u *upstream) (names []string) {
	position := f.position()
	if position < max(f.rules.Floor, 1) || position >= u.offer.Route.Lost || f.isCutOff(u) || !f.host.IsArchive() {
		return nil
	}
	for _, keeper := range u.offer.Route.Keepers {
		if keeper.Name != f.config.Self.Name && f.lacksAfter[keeper.Name] != position {
			names = append(names, keeper.Name)
		}
	}
	return names
}

// keepersProblem is for an archive that would have been resynced by now.
func (f *Follower) keepersProblem() *status.Problem {
	u := f.parent.upstream
	if u == nil || !f.lacksLog(u) || f.now-u.lostAt < lostAfter {
		return nil
	}
	names := f.awaitedKeepers(u)
	if len(names) == 0 {
		return nil
	}
	return &status.Problem{Kind: status.Incomplete, Detail: fmt.Sprintf(
		"%s waits for a stretch of the log that the primary lacks, and that may be on %s; before its hold ends, "+
			"start each and add it to the upstreams of %[1]s, or forget it if it is gone", f.config.Self.Name, strings.Join(names, ", "))}
}
