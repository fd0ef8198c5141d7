package machine

import (
	"context"
	"fmt"
	"net"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// Founding describes a new group, and the data directory that gets its Raft log.
type Founding struct {
	consensus.Membership
	FS  disk.FS
	Dir string
}

// FoundFirst makes a store that of one of a cluster's first voters. Notes that came with a seed may differ between those, so
// all start without.
func FoundFirst(ctx context.Context, st *store.Store, f Founding) error {
	state := State{Roster: &roster.Roster{}}
	state.Roster.Rules.Epoch = st.Head().Epoch.Number
	return (&Machine{store: st}).found(ctx, &step{State: state}, f)
}

// FoundNext begins a group that goes on from the machine's state, with another roster.
func (m *Machine) FoundNext(ctx context.Context, followers *roster.Roster, f Founding) error {
	s := &step{progress: m.progress, State: *m.State()}
	s.Roster, s.Counters = followers, s.Counters.Lapsed()
	return m.found(ctx, s, f)
}

// found makes the Raft log last. Until then the node is a blank voter, which does nothing.
func (m *Machine) found(ctx context.Context, s *step, f Founding) error {
	var first consensus.Record
	head := m.store.Head().Mark
	s.checkpoint, first = consensus.Found(head.Epoch.Number, head.Hash[:], f.Membership)
	s.groupChanged, s.countersChanged, s.Fences = true, true, Fences{}
	if err := m.commit(ctx, s, true); err != nil {
		return err
	}
	if err := m.store.Sync(ctx); err != nil {
		return err
	}
	return wal.Create(f.FS, wal.DirIn(f.Dir), first)
}

// AllowLoss lets each write make its entry without its chunks, as on a follower. It is for a promotion.
func (m *Machine) AllowLoss() { m.mayLack = true }

// BeginEpoch applies the first entry of an epoch.
func (m *Machine) BeginEpoch(ctx context.Context, first *reflog.Entry) error {
	s := &step{progress: m.progress, State: *m.State(), groupChanged: true}
	s.batch.Entry = first
	return m.commit(ctx, s, false)
}

// Resume ends a halt. It is for a promotion, once all commands of the group that stopped are applied or refused.
func (m *Machine) Resume() {
	resumed := *m.State()
	resumed.Halted = ""
	m.state.Store(&resumed)
}

// CheckVoter refuses a name or an address that the state could not hold.
func CheckVoter(v consensus.Member) error {
	_, _, err := net.SplitHostPort(v.Address)
	if err != nil || len(v.Address) > roster.MaxName || !utf8.ValidString(v.Address) {
		return fmt.Errorf("the address of voter %.80q must be HOST:PORT, unlike %.80q", v.Name, v.Address)
	}
	return roster.CheckName(v.Name)
}
