package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// Bootstrap makes st, whose data directory is dir, one of the first voters of a group. Every one of voters must be
// bootstrapped with the same list and the same data; voters that were not ignore each other.
// It refuses a directory that has a Raft log: that is a voter's already, and only Promote may start a group from it.
func Bootstrap(ctx context.Context, st *store.Store, dir string, voters []Voter) error {
	return bootstrap(ctx, st, vfs.Default, dir, voters)
}

func bootstrap(ctx context.Context, st *store.Store, disk vfs.FS, dir string, voters []Voter) error {
	if len(voters) == 0 || len(voters) > consensus.MaxMembers {
		return fmt.Errorf("a primary group has 1 to %d voters, not %d", consensus.MaxMembers, len(voters))
	}
	var membership consensus.Membership
	for _, voter := range slices.SortedFunc(slices.Values(voters), func(a, b Voter) int { return cmp.Compare(a.Name, b.Name) }) {
		if err := voter.check(); err != nil {
			return err
		}
		if _, twice := membership.Find(voter.Name); twice {
			return fmt.Errorf("the voter %s is listed twice", voter.Name)
		}
		membership.Members = append(membership.Members, consensus.Member{Name: voter.Name, Address: voter.Address})
	}
	if record, err := readLog(disk, dir); err != nil || record.Term != 0 {
		return errors.Join(fmt.Errorf("%s is a voter's data directory already: serve it, or promote it", dir), err)
	}
	// Notes that came with a seed may differ between the founders, so all start without.
	state := shared{roster: &roster.Roster{}}
	state.roster.Rules.Epoch = st.Head().Epoch.Number
	return found(ctx, &machine{store: st}, disk, dir, &step{shared: state}, membership)
}

func readLog(disk vfs.FS, dir string) (consensus.Record, error) {
	log, record, err := wal.Open(disk, raftDir(disk, dir))
	if err != nil {
		return record, err
	}
	return record, log.Close()
}

// found applies s as the beginning of a new group. Until the last write the node is a blank voter, which does nothing.
func found(ctx context.Context, m *machine, disk vfs.FS, dir string, s *step, membership consensus.Membership) error {
	head := m.store.Head().Mark
	if s.batch.Entry != nil {
		head = s.batch.Entry.Mark
	}
	var first consensus.Record
	s.checkpoint, first = consensus.Found(head.Epoch.Number, head.Hash[:], membership)
	s.groupChanged, s.countersChanged = true, true
	if err := errors.Join(m.commit(ctx, s, true), m.store.Sync(ctx)); err != nil {
		return err
	}
	return wal.Create(disk, raftDir(disk, dir), first)
}

// Promotion is a plan for starting a new epoch from one stopped node.
type Promotion struct {
	// Head is the node's last entry.
	Head  reflog.Mark `json:"head"`
	Epoch uint64      `json:"epoch"`
	// Recovered counts writes that are in this voter's Raft log and not yet in its store. They may have been confirmed,
	// so they are applied after Head, as far as their chunks are here.
	Recovered int `json:"recovered"`
	// Floor is the position after which the new primary has the log. Followers below it are resynced.
	Floor reflog.Position `json:"floor"`
	// Dropped names the voters that lose their place.
	Dropped []string `json:"dropped"`
}

// PromoteOptions describe the node to promote.
type PromoteOptions struct {
	// Store must keep history for Promote.
	Store  *store.Store
	Format chunk.Format
	Dir    string
	// FS is nil for the real disk.
	FS   vfs.FS
	Self Voter
	// Replica says that the node has kept no old chunks, so that it cannot serve the log that it has.
	Replica bool
	// Peers are the voters that the node's configuration lists. It will not wait for them.
	Peers []Voter
	// AboveEpoch is the highest epoch that any other node is known to have seen.
	AboveEpoch uint64
	// GroupSecret is needed for Promote.
	GroupSecret []byte
}

// PlanPromotion changes nothing.
func PlanPromotion(opts PromoteOptions) (Promotion, error) {
	plan, _, _, err := opts.plan()
	return plan, err
}

func (opts *PromoteOptions) plan() (plan Promotion, m *machine, log consensus.Record, err error) {
	if opts.FS == nil {
		opts.FS = vfs.Default
	}
	if err := opts.Store.RequireAll(); err != nil {
		return plan, nil, log, fmt.Errorf("%s cannot be promoted: %w", opts.Self.Name, err)
	}
	if m, err = loadMachine(opts.Store, opts.Format, opts.GroupSecret); err != nil {
		return plan, nil, log, err
	}
	if log, err = readLog(opts.FS, opts.Dir); err != nil && !errors.Is(err, wal.ErrDamaged) {
		return plan, nil, log, err
	}
	head := opts.Store.Head().Mark
	plan = Promotion{Head: head, Epoch: max(head.Epoch.Number, opts.AboveEpoch) + 1, Floor: opts.Store.Oldest()}
	if opts.Replica {
		plan.Floor = head.Position
	}
	plan.Dropped = namesOf(opts.Peers)
	for _, member := range m.checkpoint.Members {
		plan.Dropped = append(plan.Dropped, member.Name)
	}
	slices.Sort(plan.Dropped)
	plan.Dropped = slices.DeleteFunc(slices.Compact(plan.Dropped), func(name string) bool { return name == opts.Self.Name })
	for _, e := range m.unapplied(log) {
		if isWrite(e.Data) {
			plan.Recovered++
		}
	}
	return plan, m, log, opts.Self.check()
}

// Promote begins a new epoch and makes the node the only voter. It returns the epoch's first entry.
// If it is interrupted, the node stays out of every group until it is run again.
func Promote(ctx context.Context, opts PromoteOptions) (reflog.Mark, error) {
	if len(opts.GroupSecret) == 0 {
		return reflog.Mark{}, errNoSecret
	}
	plan, m, log, err := opts.plan()
	if err != nil {
		return reflog.Mark{}, err
	}
	if err := m.replay(ctx, log, math.MaxUint64); err != nil && !chunk.IsMissing(err) {
		return reflog.Mark{}, err
	}
	s := &step{progress: m.progress, shared: *m.state.Load()}
	s.batch.Entry = reflog.BeginEpoch(opts.Store.Head(), plan.Epoch, reflog.Loss{}, time.Now())
	s.halted, s.roster = "", s.roster.Clone()
	s.roster.Drop(opts.Self.Name)
	s.roster.BeginEpoch(plan.Epoch, max(plan.Floor, s.roster.Rules.Floor))
	return s.batch.Entry.Mark, found(ctx, m, opts.FS, opts.Dir, s, consensus.Membership{
		Members: []consensus.Member{{Name: opts.Self.Name, Address: opts.Self.Address}},
		Former:  append(plan.Dropped, m.checkpoint.Former...),
	})
}
