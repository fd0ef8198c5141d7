package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// Promotion is a plan for starting a new epoch from one stopped node.
type Promotion struct {
	// Head is the node's last entry.
	Head reflog.Mark
	// Recovered counts writes that are in this voter's Raft log and not yet in its store. They may have been confirmed,
	// so they are applied after Head, as far as their chunks are here.
	Recovered int
	// Floor is the position after which the new primary has the log. Followers below it are resynced.
	Floor reflog.Position
	// Dropped names the voters that lose their place.
	Dropped []string
	// Lost lists the refs that the epoch's first entry moves back or deletes.
	Lost []LostRef

	loss    reflog.Loss
	machine *machine
	log     tail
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
	// Fetch, unless it is nil, is asked for what the node shows and lacks.
	Fetch Fetch
	// AboveEpoch is the highest epoch that any other node is known to have seen.
	AboveEpoch uint64
	// GroupSecret is needed for Promote.
	GroupSecret []byte
}

// PlanPromotion changes nothing that the node shows. It keeps the chunks that it fetches.
func PlanPromotion(ctx context.Context, opts PromoteOptions) (plan Promotion, err error) {
	st := opts.Store
	if st.Keeps().Partial {
		return plan, fmt.Errorf("%s cannot be promoted: %w", opts.Self.Name, st.RequireAll())
	}
	if plan.machine, err = loadMachine(st, opts.Format, opts.GroupSecret); err != nil {
		return plan, err
	}
	if plan.log, err = readTail(cmp.Or(opts.FS, disk.System), opts.Dir, plan.machine.checkpoint); err != nil {
		return plan, err
	}
	plan.Head, plan.Floor = st.Head().Mark, st.Oldest()
	if !st.KeepsHistory() {
		plan.Floor = plan.Head.Position
	}
	plan.Dropped = namesOf(opts.Peers)
	for _, member := range plan.machine.checkpoint.Members {
		plan.Dropped = append(plan.Dropped, member.Name)
	}
	slices.Sort(plan.Dropped)
	plan.Dropped = slices.DeleteFunc(slices.Compact(plan.Dropped), func(name string) bool {
		return name == opts.Self.Name
	})
	for _, e := range plan.log.entries {
		if isWrite(e.Data) {
			plan.Recovered++
		}
	}
	if err := opts.Self.check(); err != nil || !st.HasGap() {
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

// Promote begins a new epoch and makes the node the only voter. It returns the epoch's first entry.
// If it is interrupted, the node stays out of every group until it is run again.
func Promote(ctx context.Context, opts PromoteOptions) (reflog.Mark, error) {
	if len(opts.GroupSecret) == 0 {
		return reflog.Mark{}, errNoSecret
	}
	plan, err := PlanPromotion(ctx, opts)
	if err != nil {
		return reflog.Mark{}, err
	}
	st, m := opts.Store, plan.machine
	plan.log.commit = math.MaxUint64
	if err := m.replay(ctx, plan.log); err != nil && !chunk.IsMissing(err) {
		return reflog.Mark{}, err
	}
	epoch := reflog.NextEpoch(max(plan.Head.Epoch.Number, opts.AboveEpoch), time.Now())
	s := &step{progress: m.progress, shared: *m.state.Load()}
	s.batch.Entry = reflog.BeginEpoch(st.Head(), epoch, plan.loss, time.Now())
	if size := len(s.batch.Entry.Bytes()); size > reflog.MaxEntrySize {
		return reflog.Mark{}, fmt.Errorf("%s lacks the commits of %d refs, which is too many for one entry: "+
			"promote another node", opts.Self.Name, len(plan.Lost))
	}
	s.halted, s.roster = "", s.roster.Clone()
	s.roster.Drop(opts.Self.Name)
	s.roster.BeginEpoch(epoch, max(plan.Floor, s.roster.Rules.Floor))
	first, err := m.found(ctx, s, consensus.Membership{
		Members: []consensus.Member{{Name: opts.Self.Name, Address: opts.Self.Address}},
		Former:  append(plan.Dropped, m.checkpoint.Former...),
	})
	if err == nil && st.HasGap() {
		err = closeGap(st)
	}
	if err != nil {
		return reflog.Mark{}, err
	}
	return s.batch.Entry.Mark, createLog(ctx, st, cmp.Or(opts.FS, disk.System), opts.Dir, first)
}

// closeGap records that the store is whole, now that the log says which of its targets are lost.
func closeGap(st *store.Store) error {
	gap, err := st.Gap(st.Oldest())
	if err != nil {
		return err
	}
	return errors.Join(st.CloseGap(gap), st.RequireAll())
}
