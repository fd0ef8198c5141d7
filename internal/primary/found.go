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
	if len(voters) == 0 || len(voters) > consensus.MaxMembers {
		return fmt.Errorf("a primary group has 1 to %d voters, not %d", consensus.MaxMembers, len(voters))
	}
	var membership consensus.Membership
	for _, voter := range slices.SortedFunc(slices.Values(voters), byName) {
		if err := machine.CheckVoter(consensus.Member(voter)); err != nil {
			return err
		}
		if _, twice := membership.Find(voter.Name); twice {
			return fmt.Errorf("the voter %s is listed twice", voter.Name)
		}
		membership.Members = append(membership.Members, consensus.Member{Name: voter.Name, Address: voter.Address})
	}
	if record, err := wal.Read(filesystem, wal.DirIn(dir), 0); err != nil || record.Term != 0 {
		return errors.Join(fmt.Errorf("%s is a voter's data directory already: serve it, or promote it", dir), err)
	}
	return machine.FoundFirst(ctx, st, machine.Founding{FS: filesystem, Dir: dir, Membership: membership})
}
