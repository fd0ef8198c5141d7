package node

import (
	"errors"
	"os"
	"slices"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/status"
)

// checkFiles reports whether the data directory is still the one that the instance opened, with all its files. If not,
// it ends the instance, so that the next one begins with whatever is there now, as after a restart. But the files that
// it has open are gone once they are closed. So it stays, and saves nothing, unless it is in touch with a node to copy
// from.
func (i *instance) checkFiles() (inPlace bool) {
	err := i.store.CheckFiles()
	if i.group != nil {
		err = errors.Join(err, i.group.CheckRaftLog())
	}
	if !errors.Is(err, disk.ErrDisplaced) {
		return true
	}
	// A node whose configuration is gone too is being taken down.
	if _, gone := os.Stat(i.opts.Config); gone == nil && i.hasSource() {
		i.logger.Error("opening the data directory again", "error", err)
		i.stop(errReopen)
	}
	return false
}

func (i *instance) hasSource() bool {
	if i.group != nil {
		return i.group.FollowsAnother()
	}
	self := i.Status()
	return self.State != status.Stopped &&
		slices.ContainsFunc(self.Upstreams, func(u status.Upstream) bool { return u.Connected })
}
