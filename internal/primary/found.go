package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// Bootstrap makes st, whose data directory is dir, one of the first voters of a group. Every one of voters must be
// bootstrapped with the same list and the same data; voters that were not ignore each other.
// It refuses a directory that has a Raft log: that is a voter's already, and only Promote may start a group from it.
func Bootstrap(ctx context.Context, st *store.Store, dir string, voters []Voter) error {
	return bootstrap(ctx, st, disk.System, dir, voters)
}

func bootstrap(ctx context.Context, st *store.Store, filesystem disk.FS, dir string, voters []Voter) error {
	if len(voters) == 0 || len(voters) > consensus.MaxMembers {
		return fmt.Errorf("a primary group has 1 to %d voters, not %d", consensus.MaxMembers, len(voters))
	}
	var membership consensus.Membership
	for _, voter := range slices.SortedFunc(slices.Values(voters), byName) {
		if err := voter.check(); err != nil {
			return err
		}
		if _, twice := membership.Find(voter.Name); twice {
			return fmt.Errorf("the voter %s is listed twice", voter.Name)
		}
		membership.Members = append(membership.Members, consensus.Member{Name: voter.Name, Address: voter.Address})
	}
	if record, err := readLog(filesystem, raftDir(dir), 0); err != nil || record.Term != 0 {
		return errors.Join(fmt.Errorf("%s is a voter's data directory already: serve it, or promote it", dir), err)
	}
	// Notes that came with a seed may differ between the founders, so all start without.
	state := shared{roster: &roster.Roster{}}
	state.roster.Rules.Epoch = st.Head().Epoch.Number
	first, err := (&machine{store: st}).found(ctx, &step{shared: state}, membership)
	if err != nil {
		return err
	}
	return createLog(ctx, st, filesystem, dir, first)
}

// found applies s as the beginning of a new group, and returns the first record of its Raft log.
func (m *machine) found(ctx context.Context, s *step, members consensus.Membership) (first consensus.Record, _ error) {
	head := m.store.Head().Mark
	if s.batch.Entry != nil {
		head = s.batch.Entry.Mark
	}
	s.checkpoint, first = consensus.Found(head.Epoch.Number, head.Hash[:], members)
	s.groupChanged, s.countersChanged, s.fences = true, true, fences{}
	return first, m.commit(ctx, s, true)
}

// createLog is the last step in founding a group. Until then the node is a blank voter, which does nothing.
func createLog(ctx context.Context, st *store.Store, filesystem disk.FS, dir string, first consensus.Record) error {
	if err := st.Sync(ctx); err != nil {
		return err
	}
	return wal.Create(filesystem, raftDir(dir), first)
}
