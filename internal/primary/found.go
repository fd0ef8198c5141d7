package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

// Bootstrap makes st, whose data directory is dir, one of the first voters of a group. Every one of voters must be
// bootstrapped with the same list and the same data; voters that were not ignore each other.
// It refuses a directory that has a Raft log: that is a voter's already, and only Promote may start a group from it.
func Bootstrap(ctx context.Context, st *store.Store, filesystem disk.FS, dir string, voters []Voter) error {
	membership, err := FirstMembers(voters)
	if err != nil {
		return err
	}
	if record, err := wal.Read(filesystem, wal.DirIn(dir), 0); err != nil || record.Term != 0 {
		return errors.Join(fmt.Errorf("%s is a voter's data directory already: serve it, or promote it", dir), err)
	}
	return machine.FoundFirst(ctx, st, machine.Founding{FS: filesystem, Dir: dir, Membership: membership})
}

// FirstMembers refuses voters that can form no group.
func FirstMembers(voters []Voter) (membership consensus.Membership, _ error) {
	if len(voters) == 0 || len(voters) > consensus.MaxMembers {
		return membership, fmt.Errorf("a primary group has 1 to %d voters, not %d", consensus.MaxMembers, len(voters))
	}
	for _, voter := range slices.SortedFunc(slices.Values(voters), byName) {
		if err := machine.CheckVoter(consensus.Member(voter)); err != nil {
			return membership, err
		}
		if _, twice := membership.Find(voter.Name); twice {
			return membership, fmt.Errorf("the voter %s is listed twice", voter.Name)
		}
		membership.Members = append(membership.Members, consensus.Member{Name: voter.Name, Address: voter.Address})
	}
	return membership, nil
}

// Origin is what a voter's data directory says of the beginning of its group.
type Origin struct {
	// Founders are the voters with which it was bootstrapped, by name. It is nil if that has not happened, or not to its end.
	Founders []Voter
	// HasRun says that it has seen an election. Founders means nothing then.
	HasRun bool
}

// Origin may also be called after Run has returned.
func (g *Group) Origin() (origin Origin) {
	s := g.seat.standing()
	origin.HasRun = s.Term > consensus.FirstTerm || isPastFounding(s.Group, s.Applied)
	if !s.Blank {
		for _, member := range s.Members {
			origin.Founders = append(origin.Founders, Voter(member))
		}
	}
	return origin
}

// RecallsRunning reports whether the voter's milestones, which outlast its data directory, show a group that has run.
func (g *Group) RecallsRunning() (bool, error) {
	_, err := g.opts.Milestones.ReadFile()
	furthest := g.opts.Milestones.Furthest()
	return isPastFounding(furthest.Group, furthest.Applied), err
}

func isPastFounding(group consensus.Group, applied consensus.Point) bool {
	return group.Epoch > 0 || applied.Term > consensus.FirstTerm
}
