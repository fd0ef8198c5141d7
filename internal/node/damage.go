package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A node keeps its damaged data until it has caught up again, since the other nodes may be damaged too, or gone.
// The place for it is inside the data directory, which may be a mount point.
const (
	keptName = "damaged"
	// movingName exists while files are being moved. After a crash, the next start sees it and finishes the move.
	movingName = "damaged.moving"
)

// discardData leaves the node with no data, so that it copies afresh.
func (n *Node) discardData(damage error) error {
	cfg := n.Config()
	if cfg.Role == status.Primary && len(sourcesOf(cfg)) == 0 {
		return fmt.Errorf("%w; this is the only primary, so promote a follower or restore a backup "+
			"(docs/guides/runbook.md)", damage)
	}
	n.logger.Error("copying the data afresh from other nodes", "error", damage)
	moving := filepath.Join(cfg.Data, movingName)
	if err := errors.Join(os.Mkdir(moving, 0o750), atomicfile.SyncDir(cfg.Data)); err != nil {
		return errors.Join(damage, err)
	}
	return finishMove(cfg.Data, cfg.Role)
}

// finishMove does nothing unless a move was begun. Of a follower it moves only the store.
func finishMove(data string, role status.Role) error {
	moving, kept := filepath.Join(data, movingName), filepath.Join(data, keptName)
	if _, err := os.Stat(moving); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	entries, err := os.ReadDir(data)
	for _, entry := range entries {
		name := entry.Name()
		if store.Owns(name) || role == status.Primary && name != movingName && name != keptName && name != lostAndFound {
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

// dropKeptData removes what discardData kept, once that is no longer needed. No other node has the past of an archive.
func (i *instance) dropKeptData() {
	if !i.Config().History.IsOff() {
		return
	}
	kept := filepath.Join(i.Config().Data, keptName)
	var disk syscall.Statfs_t
	if syscall.Statfs(kept, &disk) == nil && mayDropKeptData(i.Status(), disk.Bavail < disk.Blocks/10) {
		if err := os.RemoveAll(kept); err != nil {
			i.logger.Warn("cannot remove the damaged data", "error", err)
		}
	}
}

// mayDropKeptData reports whether a node has caught up, or needs the room to do so. A follower is ready before it has
// its chunks, and a node that has nobody to copy from needs no room.
func mayDropKeptData(self status.Node, nearlyFull bool) bool {
	if self.State == status.Ready && (self.Whole > 0 || self.Position == 0) {
		return true
	}
	hasSource := self.State == status.Ready || self.State == status.Copying ||
		slices.ContainsFunc(self.Upstreams, func(u status.Upstream) bool { return u.Following && u.Connected })
	lacksRoom := slices.ContainsFunc(self.Problems, func(p status.Problem) bool { return p.Kind == status.Disk })
	return hasSource && (nearlyFull || lacksRoom)
}
