package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A rival is a node in a later epoch than this group's. Either a promotion has replaced the group, or somebody has
// restored a copy beside it, and nothing in the rival tells which. So a rival stops the group only if that loses
// nothing, and never by dialling a voter's link.

var (
	// errLaterEpoch tells a voter that it was left behind by a promotion. A frame of kindEpoch comes before it.
	errLaterEpoch = errors.New("this voter is in a later epoch")
	// errEarlierEpoch turns away a rival that has dialled.
	errEarlierEpoch = errors.New("this voter still has the data of an earlier epoch")
)

const rejoin = protocol.SetDataAside + ", then add it to the new group"

// rivalShownFor bridges the time between two tries of a link or of a join.
const rivalShownFor = readPatience + 2*protocol.Silence

type sighting struct {
	status.Problem
	at time.Time
}

// noteRival makes a rival known to the operator.
func (g *Group) noteRival(name string, epoch uint64) error {
	err := fmt.Errorf("%s is in epoch %d, which a promotion began. If it is a restored copy, stop it. If this group "+
		"has been replaced, then for each old voter: %s", name, epoch, rejoin)
	g.rival.Store(&sighting{status.Problem{Kind: status.Fork, Detail: err.Error()}, time.Now()})
	g.complain("met a node of a later epoch", err)
	return err
}

func (g *Group) rivalProblems() []status.Problem {
	if seen := g.rival.Load(); seen != nil && time.Since(seen.at) < rivalShownFor {
		return []status.Problem{seen.Problem}
	}
	return nil
}

// meetRival stops the group if the rival's epoch has kept all of its entries. It returns what the operator is told.
func (g *Group) meetRival(ctx context.Context, name string, epoch reflog.Epoch) error {
	keepsAll := func() bool {
		head := g.store.Head()
		return epoch.Continues(head.Epoch.Number, head.Position)
	}
	// Until it has passed a barrier, this voter may lack entries that the group has.
	if !keepsAll() || g.barrier(ctx) != nil || !keepsAll() {
		return g.noteRival(name, epoch.Number)
	}
	err := fmt.Errorf("%s is in epoch %d, which has all that this group has and replaces it. For each old voter: %s",
		name, epoch.Number, rejoin)
	g.halt(err.Error())
	return err
}

// turnAway refuses a voter that has dialled from a later epoch. A working group only logs that.
func (g *Group) turnAway(name string, epoch uint64) error {
	if g.standing().current {
		g.complain("turned away a voter of a later epoch", fmt.Errorf("%s is in epoch %d", name, epoch))
	} else {
		_ = g.noteRival(name, epoch)
	}
	return errEarlierEpoch
}

// peersToAsk names the configured voters that a voter asks about its disk when it starts. One that is alone, as after
// a promotion, leaves its former voters in peace: it may be a restored copy, and they the living cluster.
func peersToAsk(peers []Voter, known consensus.Membership) []string {
	return slices.DeleteFunc(namesOf(peers), func(name string) bool {
		return len(known.Members) == 1 && slices.Contains(known.Former, name)
	})
}
