package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

// Promotion is a plan for starting a new epoch from one stopped node.
type Promotion struct {
	// Head is the last entry that the node knows to be committed.
	Head reflog.Mark
	// Recovered counts the later writes in this voter's Raft log. They may have been confirmed, so they are applied
	// too, as far as their chunks are here. But the group may have given their positions to other writes, so they
	// belong to the new epoch unless another node shows them.
	Recovered int
	// Floor is the position after which the new primary has the log. Followers below it are resynced.
	Floor reflog.Position
	// Dropped names the voters that lose their place.
	Dropped []string
	// Lost lists the refs that the epoch's first entry moves back or deletes.
	Lost []LostRef
	// Mirrors go on, and are as in Group.Mirrors.
	Mirrors map[string]string

	loss    reflog.Loss
	machine *machine
	log     consensus.Record
}

// PromoteOptions describe the node to promote.
type PromoteOptions struct {
	// Store was opened with HistoryAsFound.
	Store  *store.Store
	Format chunk.Format
	Dir    string
	// FS is nil for the real disk.
	FS   disk.FS
	Self Voter
	// Peers are the voters that the node's configuration lists. It will not wait for them.
	Peers []Voter
	// Filler is as in Options. It is needed if the node lacks chunks.
	Filler Filler
	// Fetch, unless it is nil, is asked for what the node shows and lacks.
	Fetch Fetch
	// Shown, unless it is nil, returns the hashes of the next count entries that other nodes have after a position.
	Shown func(ctx context.Context, after reflog.Position, count int) map[reflog.Hash]bool
	// AboveEpoch is the highest epoch that any other node is known to have seen.
	AboveEpoch uint64
	// GroupSecret is needed for Promote. Without it, a plan leaves the Raft log alone.
	GroupSecret []byte
}

// PlanPromotion changes nothing that the node would show: it applies only what a start would, and keeps the chunks
// that it fetches.
func PlanPromotion(ctx context.Context, opts PromoteOptions) (plan Promotion, err error) {
	st := opts.Store
	if st.Keeps().Partial {
		return plan, fmt.Errorf("%s cannot be promoted: %w", opts.Self.Name, st.RequireAll())
	}
	if plan.machine, err = loadMachine(st, opts.Format, opts.GroupSecret); err != nil {
		return plan, err
	}
	if plan.log, err = readLog(cmp.Or(opts.FS, disk.System), opts.Dir); err != nil && !errors.Is(err, wal.ErrDamaged) {
		return plan, err
	}
	if len(opts.GroupSecret) > 0 {
		if err := plan.machine.replayCommitted(ctx, plan.log, opts.Self.Name); err != nil {
			return plan, err
		}
	}
	plan.Head, plan.Floor = st.Head().Mark, st.Oldest()
	if !st.KeepsHistory() {
		plan.Floor = plan.Head.Position
	}
	plan.Mirrors = plan.machine.state.Load().decided.Mirrors
	plan.Dropped = namesOf(opts.Peers)
	for _, member := range plan.machine.checkpoint.Members {
		plan.Dropped = append(plan.Dropped, member.Name)
	}
	slices.Sort(plan.Dropped)
	plan.Dropped = slices.DeleteFunc(slices.Compact(plan.Dropped), func(name string) bool {
		return name == opts.Self.Name
	})
	for _, e := range plan.machine.unapplied(plan.log) {
		if isWrite(e.Data) {
			plan.Recovered++
		}
	}
	if err := opts.Self.check(); err != nil || !st.HasGap() {
		return plan, err
	}
	if err := opts.Filler.putIn(ctx, st); err != nil {
		return plan, err
	}
	s := &salvage{store: st, format: opts.Format}
	if opts.Fetch != nil {
		if err := s.fill(ctx, opts.Fetch); err != nil {
			return plan, fmt.Errorf("fetch what %s lacks: %w", opts.Self.Name, err)
		}
	}
	plan.loss, plan.Lost, err = s.loss()
	return plan, err
}

// notePromoting exists from the first change that a promotion makes until after its last.
const notePromoting = "primary.promoting"

// checkNotPromoting refuses a store whose promotion was interrupted. It belongs neither to the old group nor to a new.
func checkNotPromoting(st *store.Store) error {
	if st.Note(notePromoting) != nil {
		return errors.New("a promotion of this node was interrupted: run `relaychain promote --config` again")
	}
	return nil
}

func setPromoting(ctx context.Context, st *store.Store, note []byte) error {
	return st.Apply(ctx, store.Batch{Notes: map[string][]byte{notePromoting: note}})
}

// Promote begins a new epoch and makes the node the only voter. It returns the epoch's first entry.
// It may be run again from any point, and then begins one more epoch.
func Promote(ctx context.Context, opts PromoteOptions) (reflog.Mark, error) {
	if len(opts.GroupSecret) == 0 {
		return reflog.Mark{}, errNoSecret
	}
	plan, err := PlanPromotion(ctx, opts)
	if err != nil {
		return reflog.Mark{}, err
	}
	if size := len(plan.firstEntry(opts).Bytes()); size > reflog.MaxEntrySize {
		return reflog.Mark{}, fmt.Errorf("%s lacks the commits of %d refs, which is too many for one entry: "+
			"promote another node", opts.Self.Name, len(plan.Lost))
	}
	if err := setPromoting(ctx, opts.Store, []byte{noteVersion}); err != nil {
		return reflog.Mark{}, err
	}
	first, err := plan.beginEpoch(ctx, opts)
	if err == nil {
		err = plan.foundGroup(ctx, opts)
	}
	if err != nil {
		return reflog.Mark{}, err
	}
	return first, setPromoting(ctx, opts.Store, nil)
}

func (plan Promotion) firstEntry(opts PromoteOptions) *reflog.Entry {
	head := opts.Store.Head()
	number := reflog.NextEpoch(max(head.Epoch.Number, uint64(head.Position), opts.AboveEpoch), time.Now())
	at := max(time.Now().UnixMicro(), head.Time+1, plan.machine.clock+1)
	return reflog.BeginEpoch(head, number, plan.loss, time.UnixMicro(at))
}

// beginEpoch applies the rest of the old group's Raft log, with the new epoch's first entry before the first write that
// may not have been committed.
func (plan Promotion) beginEpoch(ctx context.Context, opts PromoteOptions) (reflog.Mark, error) {
	m := plan.machine
	if opts.Shown != nil && plan.Recovered > 0 {
		shown := opts.Shown(ctx, plan.Head.Position, plan.Recovered)
		isShown := func(e consensus.Committed) bool { return m.yieldsOnly(e, shown) }
		if err := m.replayWhile(ctx, plan.log, isShown); err != nil {
			return reflog.Mark{}, err
		}
	}
	s := &step{progress: m.progress, shared: *m.state.Load(), countersChanged: true}
	s.batch.Entry = plan.firstEntry(opts)
	s.clock = s.batch.Entry.Time.UnixMicro()
	if err := m.commit(ctx, s, false); err != nil {
		return reflog.Mark{}, err
	}
	return s.batch.Entry.Mark, m.replayWhile(ctx, plan.log, func(consensus.Committed) bool { return true })
}

// foundGroup makes the node the only voter of the epoch that its store is in.
func (plan Promotion) foundGroup(ctx context.Context, opts PromoteOptions) error {
	st, m := opts.Store, plan.machine
	s := &step{progress: m.progress, shared: *m.state.Load()}
	s.halted, s.roster = "", s.roster.Clone()
	s.roster.Drop(opts.Self.Name)
	s.roster.BeginEpoch(st.Head().Epoch.Number, max(plan.Floor, s.roster.Rules.Floor))
	first, err := m.found(ctx, s, consensus.Membership{
		Members: []consensus.Member{{Name: opts.Self.Name, Address: opts.Self.Address}},
		Former:  append(plan.Dropped, m.checkpoint.Former...),
	})
	if err == nil && st.HasGap() {
		err = closeGap(st)
	}
	if err != nil {
		return err
	}
	return createLog(ctx, st, cmp.Or(opts.FS, disk.System), opts.Dir, first)
}

// replayCommitted applies what the voter called self knows to be committed. A lone voter commits all that it logs.
func (m *machine) replayCommitted(ctx context.Context, log consensus.Record, self string) error {
	return m.replayWhile(ctx, log, func(e consensus.Committed) bool {
		return e.Index <= log.Commit || slices.Equal(m.checkpoint.Voters(), []string{self})
	})
}

// replayWhile applies a Raft log up to the first entry that is not wanted, or whose chunks are not here.
func (m *machine) replayWhile(ctx context.Context, log consensus.Record, wanted func(consensus.Committed) bool) error {
	for _, e := range m.unapplied(log) {
		if !wanted(e) {
			break
		}
		if _, err := m.apply(ctx, e, nil); chunk.IsMissing(err) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// yieldsOnly reports whether applying e now would make one of the shown entries, or none at all.
func (m *machine) yieldsOnly(e consensus.Committed, shown map[reflog.Hash]bool) bool {
	if e.Membership != nil || !isWrite(e.Data) {
		return true
	}
	w, err := decodeWrite(e.Data)
	if err != nil {
		return false
	}
	view := m.store.View()
	defer view.Release()
	entry, err := m.next(view, w)
	return isRefusal(err) || err == nil && shown[entry.Hash]
}

// closeGap records that the store is whole, now that the log says which of its targets are lost.
func closeGap(st *store.Store) error {
	gap, err := st.Gap(st.Oldest())
	if err != nil {
		return err
	}
	return errors.Join(st.CloseGap(gap), st.RequireAll())
}
