package protocol

import (
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A resync leaves a gap in an archive for good, and ends its hold. So within that hold it takes none while a relay may have
// the log that a promoted primary lacks.

// noteLogOf remembers a node that does not have an archive's next entry, since a trial of an upstream soon ends.
func (f *Follower) noteLogOf(name string, oldest, head reflog.Position) {
	if position := f.position(); f.host.IsArchive() && (oldest > position || head <= position) {
		f.lacksAfter[name] = position
	} else {
		delete(f.lacksAfter, name)
	}
}

// noteLogsBelow keeps an archive from waiting for a relay that waits for it.
func (f *Follower) noteLogsBelow(reports []Report) {
	for _, report := range reports {
		isSender := func(keeper Distributor) bool { return keeper.Name == report.Name }
		if u := f.parent.upstream; u != nil && slices.ContainsFunc(u.offer.Route.Keepers, isSender) {
			f.noteLogOf(report.Name, report.Status.Oldest, report.Status.Position)
		}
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
