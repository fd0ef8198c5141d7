package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A node keeps its damaged data until it has the same again from other nodes, since it may be the only copy.
// The place for it is inside the data directory, which may be a mount point.
const (
	keptName = "damaged"
	// movingName exists while files are being moved. After a crash, the next start sees it and finishes the move.
	movingName = "damaged.moving"
	// epochName has the number of the store's epoch, unless that is the first. It outlasts damage to the manifest.
	epochName = "EPOCH"
)

// endsForDamage is false for a node that has stopped. It may have the only copy of its entries, and is of more use with
// what still works than empty. So is a voter, which ends by itself once others have saved its data.
func (i *instance) endsForDamage() bool {
	return i.group == nil && i.Status().State != status.Stopped
}

// setDataAside leaves the node with no data, so that it copies afresh.
func (n *Node) setDataAside(damage error) error {
	cfg := n.Config()
	switch voters, others := n.countVoters(); {
	case cfg.Role != status.Primary:
	case others == 0:
		return fmt.Errorf("%w; this is the only primary, so promote a follower, or restore a backup "+
			"(docs/guides/runbook.md)", damage)
	case others <= voters/2:
		return fmt.Errorf("%w; the other primary is no majority, so promote the most advanced node "+
			"(docs/guides/runbook.md)", damage)
	}
	n.logger.Error("copying the data afresh from other nodes", "error", damage)
	if err := os.RemoveAll(filepath.Join(cfg.Data, cacheName)); err != nil {
		return errors.Join(damage, err)
	}
	moving := filepath.Join(cfg.Data, movingName)
	if err := errors.Join(os.Mkdir(moving, 0o750), atomicfile.SyncDir(cfg.Data)); err != nil {
		return errors.Join(damage, err)
	}
	return finishMove(cfg.Data)
}

// dropData is setDataAside for data that other nodes are known to have. What was set aside earlier stays.
func (n *Node) dropData(reason error) error {
	kept := filepath.Join(n.Config().Data, keptName)
	_, absent := os.Stat(kept)
	if err := n.setDataAside(reason); err != nil || absent == nil {
		return err
	}
	return os.RemoveAll(kept)
}

// countVoters goes by the group that the node was last in. If it has no record of that, it knows only the others that its
// configuration lists.
func (n *Node) countVoters() (voters, others int) {
	if last := n.lastGroup.Load(); last != nil && last.Voters > 0 {
		return last.Voters, last.OtherVoters
	}
	if last, _ := n.milestones(n.milestonePlaces().inUse()).ReadFile(); last.Voters > 0 { // a damaged one is zero
		return last.Voters, last.OtherVoters
	}
	return 0, len(sourcesOf(n.Config()))
}

// finishMove does nothing unless a move was begun.
func finishMove(data string) error {
	moving, kept := filepath.Join(data, movingName), filepath.Join(data, keptName)
	if _, err := os.Stat(moving); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	entries, err := os.ReadDir(data)
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasPrefix(name, keptName) && name != store.LostAndFound {
			err = errors.Join(err, os.Rename(filepath.Join(data, name), filepath.Join(moving, name)))
		}
	}
	if err = errors.Join(err, atomicfile.SyncDir(data)); err != nil {
		return fmt.Errorf("move the damaged data aside: %w", err)
	}
	if _, err = os.Stat(kept); err == nil { // the node has not caught up since, so the earlier data is the better
		err = os.RemoveAll(moving)
	} else {
		err = os.Rename(moving, kept)
	}
	return errors.Join(err, atomicfile.SyncDir(data))
}

// tidyKeptData removes what setDataAside kept, once the node has caught up in the same history or needs the room to do
// so. After a promotion it may be the only copy of entries that were given up, and is renamed so that it stays.
func (i *instance) tidyKeptData() {
	kept := filepath.Join(i.Config().Data, keptName)
	var disk syscall.Statfs_t
	if syscall.Statfs(kept, &disk) != nil {
		return
	}
	self := i.Status()
	epoch, known := self.Epoch, self.Position > 0 || self.State == status.Ready
	if i.group != nil {
		epoch, known = i.group.Epoch()
	}
	had, unreadable := store.Checkpointed(kept)
	if unreadable != nil {
		had.Epoch.Number = recordedEpoch(kept)
	}
	caughtUp := self.State == status.Ready && self.Whole >= had.Position
	// A voter copies from a leader, which has all. A follower has the refs before their data.
	willCatchUp := i.group != nil && self.State == status.Copying || i.group == nil && self.Position >= had.Position
	// A copy that does not fit gives its bytes back, so the disk need not look full.
	needsRoom := disk.Bavail < disk.Blocks/10 ||
		slices.ContainsFunc(self.Problems, func(p status.Problem) bool { return p.Kind == status.Disk })
	var err error
	switch {
	case !known || epoch < had.Epoch.Number:
	case epoch > had.Epoch.Number:
		lasting := unusedPath(fmt.Sprintf("%s.before-%d", kept, epoch))
		i.logger.Warn("keeping damaged data from before a promotion; remove it if you need none of it", "path", lasting)
		err = os.Rename(kept, lasting)
	case caughtUp && i.store.IsArchive():
		lasting := unusedPath(kept + ".archive")
		i.logger.Warn("keeping an archive's damaged data; remove it if you need none of its past", "path", lasting)
		err = os.Rename(kept, lasting)
	case caughtUp || willCatchUp && needsRoom && !i.store.IsArchive():
		err = os.RemoveAll(kept)
	}
	if err != nil {
		i.logger.Warn("cannot tidy the damaged data", "error", err)
	}
}

// recordEpoch keeps epochName up to date. If that lags or is lost, damaged data is only kept for longer.
func (i *instance) recordEpoch() {
	data, epoch := i.Config().Data, i.store.Head().Epoch.Number
	if recordedEpoch(data) != epoch {
		_ = atomicfile.Write(filepath.Join(data, epochName), fmt.Appendln(nil, epoch), 0o644) // it is tried again
	}
}

// recordedEpoch counts data that may be of any epoch as of the first.
func recordedEpoch(data string) uint64 {
	text, _ := os.ReadFile(filepath.Join(data, epochName))
	epoch, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0
	}
	return epoch
}

// unusedPath adds a number to a path that exists.
func unusedPath(wanted string) string {
	for path, n := wanted, 2; ; path, n = fmt.Sprintf("%s.%d", wanted, n), n+1 {
		if _, err := os.Lstat(path); err != nil {
			return path
		}
	}
}
