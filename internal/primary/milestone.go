package primary

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// milestone is a Raft entry that a voter has applied. It is kept outside the data directory, and so shows that the
// directory has been replaced by an older copy even if all other voters' have been too. It is only ever a further
// reason to wait: a voter goes on if the file is lost, or a write to it fails.
type milestone struct {
	Cluster string
	Group   consensus.Group
	Applied consensus.Point
}

// milestoneInterval is how far the milestone may lag after a crash. A change of members is recorded at once.
const milestoneInterval = time.Second

// milestoneFile has what the file holds. Its lock is held while that is written, and no other is taken under it.
type milestoneFile struct {
	mu sync.Mutex
	milestone
	failing bool
}

// readMilestone gives the zero milestone if there is none of this cluster.
func readMilestone(path, cluster string) (m milestone, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && m.Cluster != cluster {
		return milestone{}, nil
	}
	return m, err
}

// checkDiskAge returns the entry that the voter must have before it trusts its log.
func (g *Group) checkDiskAge() consensus.Point {
	furthest, err := readMilestone(g.opts.Milestone, g.opts.Credentials.Cluster)
	if err != nil {
		g.opts.Logger.Warn("cannot tell whether the data directory is an old copy", "error", err)
		return consensus.Point{}
	}
	own := g.machine.checkpoint.Group
	if own.IsZero() { // an empty voter takes whichever group has it, and its milestone with that
		return consensus.Point{}
	}
	g.furthest.milestone = furthest
	switch {
	case own == furthest.Group:
		return furthest.Applied
	case own.Epoch < furthest.Group.Epoch:
		g.halted.Store(new(fmt.Sprintf("%s was in epoch %d, and now has a data directory from epoch %d. To go on from "+
			"that, promote it. To join a living group, empty it", g.name, furthest.Group.Epoch, own.Epoch)))
	}
	return consensus.Point{}
}

// recordMilestone never moves the milestone back.
func (g *Group) recordMilestone(applied consensus.Checkpoint) {
	f := &g.furthest
	f.mu.Lock()
	defer f.mu.Unlock()
	if g.opts.Milestone == "" || applied.Group.IsZero() || applied.Group.Epoch < f.Group.Epoch ||
		applied.Group == f.Group && applied.Applied.Index <= f.Applied.Index {
		return
	}
	f.milestone = milestone{Cluster: g.opts.Credentials.Cluster, Group: applied.Group, Applied: applied.Applied}
	data, err := json.Marshal(f.milestone)
	if err == nil {
		err = atomicfile.Write(g.opts.Milestone, data, 0o644)
	}
	if err != nil && !f.failing {
		g.opts.Logger.Warn("cannot record how far this voter has come, so an old copy of its data may go unnoticed",
			"error", err)
	}
	f.failing = err != nil
}

func (g *Group) keepMilestone(ctx context.Context) {
	var recorded reflog.Position
	for parallel.Sleep(ctx, milestoneInterval) {
		if position := g.store.Head().Position; position != recorded {
			recorded = position
			g.recordMilestone(g.standing().Checkpoint)
		}
	}
}

// Epoch is that of the voter's group, which it knows before it has the data. It reports false if it knows none.
func (g *Group) Epoch() (_ uint64, known bool) {
	group := g.standing().Group
	return group.Epoch, !group.IsZero()
}
