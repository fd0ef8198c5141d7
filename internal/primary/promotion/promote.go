// Package promotion begins a new epoch from one node, when the majority of the voters is lost or a backup is restored.
package promotion

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// Follower is a relay or a replica.
type Follower struct {
	Name string      `json:"name"`
	Role status.Role `json:"role"`
	// Unbounded says that it is known to serve without proof.
	Unbounded bool `json:"serve_without_proof,omitempty"`
}

// notePromotion exists from the first change that a promotion makes until the node has started as a primary. Meanwhile
// it belongs neither to its old group nor to a new one, and must not speak to either.
const notePromotion = "primary.promotion"

// The values of notePromotion.
const (
	promotionBegun = "begun"
	// restoreBegun stands for promotionBegun on a backup, which no longer looks like one when it is run again.
	restoreBegun = "begun on a backup"
	// promotionFounded lets the node start as a primary. A follower's certificate and configuration may still be old.
	promotionFounded = "founded"
)

// ErrHalfDone is the state of a node whose promotion began to change its data, and did not end.
var ErrHalfDone = errors.New("the promotion is half done, and the node does not start until it is finished: " +
	"run `relaychain promote --config` again")

// CheckFinished must pass before a node of that role uses its store.
func CheckFinished(ctx context.Context, st *store.Store, role status.Role) error {
	switch note := st.Note(notePromotion); {
	case note == nil:
		return nil
	case string(note) == promotionFounded && role == status.Primary:
		return notePromotionStep(ctx, st, "")
	}
	return ErrHalfDone
}

func notePromotionStep(ctx context.Context, st *store.Store, step string) error {
	return st.Apply(ctx, store.Batch{Notes: map[string][]byte{notePromotion: []byte(step)}})
}

// Promote begins a new epoch and makes a stopped node the only voter. It returns the node's last entry. If it fails
// with ErrHalfPromoted it must be run again, and then begins one more epoch. After any other error the node is as it was.
func Promote(ctx context.Context, opts Options) (reflog.Mark, error) {
	if len(opts.GroupSecret) == 0 {
		return reflog.Mark{}, machine.ErrNoSecret
	}
	plan, err := MakePlan(ctx, opts)
	if err == nil {
		err = errors.Join(opts.InDoubt.Check(), plan.checkFits(opts))
	}
	if err != nil {
		return reflog.Mark{}, err
	}
	if err := plan.carryOut(ctx, opts); err != nil {
		return reflog.Mark{}, fmt.Errorf("%w; %w", err, ErrHalfDone)
	}
	return opts.Store.Head().Mark, nil
}

// checkFits finds the failures that can be foreseen.
func (plan Plan) checkFits(opts Options) error {
	const (
		neededRoom = 2 * wal.SegmentSize
		// bytesPerLoss is what an entry has for a lost ref, besides its names.
		bytesPerLoss = 80
	)
	if free, _, err := opts.filesystem().Space(opts.Dir); err == nil && free < neededRoom {
		return fmt.Errorf("the disk of %s needs %d MiB free for a new Raft log", opts.Self.Name, neededRoom>>20)
	}
	for _, name := range opts.Admit {
		if err := roster.CheckName(name); err != nil {
			return err
		}
	}
	var size int
	for _, lost := range plan.Lost {
		size += len(lost.Database) + len(lost.Ref) + bytesPerLoss
	}
	if size > reflog.MaxEntrySize {
		return tooManyLost(opts, len(plan.Lost))
	}
	return nil
}

func tooManyLost(opts Options, refs int) error {
	return fmt.Errorf("%s lacks the commits of %d refs, which is too many for one entry: promote another node",
		opts.Self.Name, refs)
}

// carryOut applies the Raft log as a follower would have its entries, whether or not their chunks are here. Writes that
// may not have been committed go into the new epoch, since the old group may have given their positions to others.
func (plan Plan) carryOut(ctx context.Context, opts Options) error {
	st := opts.Store
	floor := newFloor(opts)
	if !st.KeepsHistory() && floor < st.Head().Position {
		if err := st.SpareLog(ctx); err != nil {
			return err
		}
	}
	m, err := machine.Load(st, opts.Format, opts.GroupSecret)
	if err != nil {
		return err
	}
	m.AllowLoss()
	begun := promotionBegun
	if plan.isRestored(opts) || plan.MayBeOldBackup {
		begun = restoreBegun
	}
	if err := errors.Join(notePromotionStep(ctx, st, begun), m.Replay(ctx, plan.tail)); err != nil {
		return err
	}
	inDoubt := partInDoubt(plan.tail)
	hasWrites := inDoubt.HasWrites()
	var lostAfter time.Time
	if plan.isRestored(opts) || len(plan.Foreign) > 0 {
		lostAfter = st.CompleteUntil()
	}
	if hasWrites {
		if err := beginEpoch(ctx, m, opts, reflog.Loss{EntriesAfter: lostAfter}); err != nil {
			return err
		}
		lostAfter = time.Time{}
	}
	if opts.InDoubt == SetInDoubtAside {
		err = replayAside(ctx, m, inDoubt)
	} else {
		err = m.Replay(ctx, inDoubt)
	}
	if err != nil {
		return err
	}
	// Only the first entry of an epoch can give up commits, so that may take a second one.
	if !hasWrites || st.HasGap() {
		if err := giveUpLost(ctx, m, opts, reflog.Loss{Targets: plan.collected, EntriesAfter: lostAfter}); err != nil {
			return err
		}
	}
	m.Resume()
	if begun == restoreBegun {
		if err := distrust(ctx, m, opts, plan); err != nil {
			return err
		}
	}
	return foundAlone(ctx, m, opts, plan.Dropped, floor)
}

// giveUpLost begins an epoch with the changes that make the store whole.
func giveUpLost(ctx context.Context, m *machine.Machine, opts Options, known reflog.Loss) error {
	st := m.Store()
	if !st.HasGap() {
		return beginEpoch(ctx, m, opts, known)
	}
	loss, _, err := (&salvage{store: st, format: opts.Format}).loss()
	if err != nil {
		return err
	}
	loss.Targets, loss.EntriesAfter = append(loss.Targets, known.Targets...), known.EntriesAfter
	if opts.Amend != nil {
		view, stage := st.View(), st.NewStage()
		defer view.Release()
		defer stage.Close()
		added, err := opts.Amend(ctx, view, stage, loss.Changes)
		if err != nil {
			return err
		}
		lease, err := stage.Admit(ctx, (&reflog.Entry{Changes: added}).Targets())
		if err != nil {
			return err
		}
		defer lease.Release()
		loss.Changes = append(loss.Changes, added...)
	}
	if err := beginEpoch(ctx, m, opts, loss); err != nil {
		return err
	}
	gap, err := st.Gap(st.Oldest())
	if err != nil {
		return err
	}
	return errors.Join(st.CloseGap(gap), st.RequireAll())
}

func beginEpoch(ctx context.Context, m *machine.Machine, opts Options, loss reflog.Loss) error {
	head := m.Store().Head()
	above := max(head.Epoch.Number, uint64(head.Position), opts.AboveEpoch, opts.Milestones.Furthest().Group.Epoch)
	first := reflog.BeginEpoch(head, reflog.NextEpoch(above, time.Now()), loss, time.Now())
	if len(first.Bytes()) > reflog.MaxEntrySize {
		return tooManyLost(opts, len(loss.Changes))
	}
	return m.BeginEpoch(ctx, first)
}

// foundAlone makes the node the only voter of the epoch that its store is in.
func foundAlone(ctx context.Context, m *machine.Machine, opts Options, dropped []string, floor reflog.Position) error {
	followers := m.State().Roster.Clone()
	for _, follower := range opts.Followers {
		followers.Expect(follower.Name, follower.Role, follower.Unbounded)
	}
	for _, name := range slices.AppendSeq(opts.Milestones.Waived(), maps.Keys(m.State().Decided.Waivers)) {
		followers.Expect(name, status.Replica, true)
	}
	followers.Drop(opts.Self.Name)
	followers.BeginEpoch(m.Store().Head().Epoch.Number, max(floor, followers.Rules.Floor))
	known := []uint64{opts.AboveEpoch, opts.Milestones.Furthest().Group.Epoch}
	for _, mark := range opts.Shown {
		known = append(known, mark.Epoch.Number)
	}
	followers.Replace(known)
	alone := consensus.Membership{
		Members: []consensus.Member{{Name: opts.Self.Name, Address: opts.Self.Address}},
		Former:  slices.Concat(dropped, m.Checkpoint().Former),
	}
	err := m.FoundNext(ctx, followers, machine.Founding{Membership: alone, FS: opts.filesystem(), Dir: opts.Dir})
	if err == nil {
		err = notePromotionStep(ctx, m.Store(), promotionFounded)
	}
	if err != nil {
		return err
	}
	return m.Store().Sync(ctx)
}
