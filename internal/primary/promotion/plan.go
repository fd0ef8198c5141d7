package promotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// Plan is a plan for starting a new epoch from one node.
type Plan struct {
	// Confirmed is the last entry that is known to be committed, and so the last that keeps its position.
	Confirmed reflog.Mark `json:"confirmed"`
	// Head is the entry that the old group made of the Raft log's last write, if it committed that. The writes after
	// Confirmed are in doubt: they are kept, at positions of the new epoch.
	Head reflog.Mark `json:"head"`
	// MayBeRefused is set if the client of a write in doubt may have been told that it failed.
	MayBeRefused bool `json:"may_be_refused,omitempty"`
	// LostIfAside names, for people, the changes of those writes that SetInDoubtAside drops.
	LostIfAside []string `json:"lost_if_aside,omitempty"`
	// Log is where the Raft log ends. It is zero if the node has none, or one that damage has left with holes.
	Log consensus.LogEnd `json:"log,omitzero"`
	// Dropped names the voters that lose their place.
	Dropped []string `json:"dropped"`
	// Lost lists the refs that are moved back or deleted.
	Lost []LostRef `json:"lost"`
	// Foreign has those of Options.Shown that are no part of what is kept.
	Foreign []reflog.Mark `json:"foreign"`
	// Unfinished is set if refs are lost because the node never finished its first copy, or a resync.
	Unfinished bool `json:"unfinished,omitempty"`
	// ShortLog, unless it is zero, is the start of a log that a new follower has yet to fill in. A relay that is behind it
	// would be resynced, and so lose its history.
	ShortLog reflog.Position `json:"short_log,omitempty"`
	// LogObstacle says what kept the survivors from filling in a ShortLog, if one may have more. The next plan goes on with it.
	LogObstacle string `json:"log_obstacle,omitempty"`
	// Omitted counts the commits that a survivor may have, and that are given up for lack of room, time or an answer.
	// OmittedFor is the reason for one of them. The next plan tries again.
	Omitted    int    `json:"omitted,omitempty"`
	OmittedFor string `json:"omitted_for,omitempty"`
	// LacksHistory says that a relay lacks some of the log above the floor, or commits that an earlier promotion gave up.
	// For a replica it says that no relay in touch has all of the history.
	LacksHistory bool `json:"lacks_history,omitempty"`
	// Damage says why writes may be missing from the Raft log, or from the store.
	Damage string `json:"damage,omitempty"`
	// Others is set if the node has belonged to a running cluster that has other nodes. A restored backup has not.
	Others bool `json:"others"`
	// Followers has those of the others that are in its roster, with their HTTP addresses where it knows them. Only a
	// voter has one.
	Followers map[string]string `json:"followers,omitempty"`
	// Restored is set for a backup, which is meant to give up what came later.
	Restored bool `json:"restored,omitempty"`
	// ShutsOutAll is set for a backup that cannot know who was forgotten. All earlier tokens end, and so do all names
	// but those in Options.Admit.
	ShutsOutAll bool `json:"shuts_out_all,omitempty"`
	// MayBeOldBackup is set if that is only because a follower's data cannot be told from such a backup.
	MayBeOldBackup bool `json:"may_be_old_backup,omitempty"`
	// Electorates names the voters of each membership that may be in force at the end of the Raft log: the last that is known
	// to be committed, and all later ones. It is empty unless the log is sound, and has all that the node has acknowledged.
	Electorates [][]string `json:"electorates,omitempty"`
	// Voters has the peer addresses that the node's group has recorded.
	Voters []string `json:"-"`

	// tail's commit also covers the writes that another node shows.
	tail machine.Tail
	// collected is the result of collectedCommits.
	collected []chunk.Addr
}

// Options describe the node to promote.
type Options struct {
	// Store was opened with HistoryAsFound.
	Store  *store.Store
	Format chunk.Format
	Dir    string
	// FS is nil for the real disk.
	FS   disk.FS
	Self consensus.Member
	// IsPrimary says that the node is configured as one.
	IsPrimary bool
	// NotUpgraded says that a follower's data may never have followed primaries that keep their decisions in the log.
	NotUpgraded bool
	// Filler is that of primary.Options.
	Filler machine.Filler
	// Peers names the voters that are known from outside the node's data. It will not wait for them.
	Peers []string
	// Followers are known from outside the node's data too. They count as members until they are forgotten.
	Followers []Follower
	InDoubt   InDoubt
	// Admit matters only if the plan ShutsOutAll.
	Admit []string
	// Fetch, unless it is nil, is asked for what the node shows and lacks.
	Fetch Fetch
	// FetchOld is set with it, and is for commits that no ref needs. Those for which there is too little room are Omitted.
	FetchOld Fetch
	// FetchLog, unless it is nil, extends the log back towards a floor, as far as other nodes give it before ctx ends.
	// It fails if one of them may have more.
	FetchLog func(ctx context.Context, floor reflog.Position) error
	// Shown has the last entries of other nodes.
	Shown []reflog.Mark
	// OnRelays is what the relays that answered have of the history, between them.
	OnRelays Stretch
	// Floor is the highest that another node has heard of.
	Floor reflog.Position
	// AboveEpoch is the highest epoch or position that any other node is known to have seen.
	AboveEpoch uint64
	// Milestones are those of primary.Options.
	Milestones milestone.Places
	// Amend, unless it is nil, may add to the changes that give up lost commits, which view does not have yet.
	Amend func(ctx context.Context, view *store.View, stage *store.Stage, lost []reflog.Change) ([]reflog.Change, error)
	// GroupSecret is needed for Promote.
	GroupSecret []byte
}

func (opts Options) filesystem() disk.FS { return cmp.Or(opts.FS, disk.System) }

// MakePlan changes nothing that a stopped node shows. It keeps the chunks and old entries that it fetches.
func MakePlan(ctx context.Context, opts Options) (Plan, error) {
	return makePlan(ctx, opts, func(applied consensus.Checkpoint) (machine.Tail, error) {
		return machine.ReadTail(opts.filesystem(), opts.Dir, applied)
	})
}

// MakePlanFrom is MakePlan for a voter that is running, and has this Raft log beyond what it has applied.
func MakePlanFrom(ctx context.Context, opts Options, log consensus.Record) (Plan, error) {
	if !log.Sound {
		return MakePlan(ctx, opts)
	}
	return makePlan(ctx, opts, func(applied consensus.Checkpoint) (machine.Tail, error) {
		return machine.TailOf(log, applied), nil
	})
}

// tailReader gives what a node's Raft log has after a checkpoint.
type tailReader func(consensus.Checkpoint) (machine.Tail, error)

func makePlan(ctx context.Context, opts Options, read tailReader) (plan Plan, err error) {
	st := opts.Store
	if st.Keeps().Partial {
		return plan, fmt.Errorf("%s cannot be promoted: %w", opts.Self.Name, st.RequireAll())
	}
	m, err := machine.Load(st, opts.Format, opts.GroupSecret)
	if err == nil {
		plan.tail, err = read(m.Checkpoint())
	}
	if err = errors.Join(err, machine.CheckVoter(opts.Self)); err != nil {
		return plan, err
	}
	if plan.tail.Damage != nil {
		plan.Damage = plan.tail.Damage.Error()
	} else if err := st.CheckLengths(); err != nil {
		plan.Damage = err.Error()
	}
	plan.Dropped = slices.Concat(opts.Peers, namesOfMembers(m.Checkpoint().Members))
	plan.Electorates = electorates(m.Checkpoint(), plan.tail)
	if err := plan.fetchLacking(ctx, opts); err != nil {
		return plan, fmt.Errorf("fetch what %s lacks: %w", opts.Self.Name, err)
	}
	if plan.tail.HasWrites() {
		err = plan.rehearse(ctx, opts, read)
	} else {
		err = plan.judge(opts, m)
		plan.Confirmed = plan.Head
	}
	slices.Sort(plan.Dropped)
	plan.Dropped = slices.DeleteFunc(slices.Compact(plan.Dropped), func(name string) bool {
		return name == opts.Self.Name
	})
	return plan, err
}

// fetchLacking copies what the survivors give, and says in the plan what it had to do without.
func (plan *Plan) fetchLacking(ctx context.Context, opts Options) (err error) {
	omitted := omissions{}
	opts.Fetch, opts.FetchOld = omitted.noting(opts.Fetch), omitted.noting(opts.FetchOld)
	if opts.Fetch != nil {
		if err := gather(ctx, opts, plan.tail, omitted); err != nil {
			return err
		}
	}
	plan.fillLog(ctx, opts)
	if plan.collected, err = collectedCommits(ctx, opts, omitted); err != nil {
		return err
	}
	if plan.Omitted, plan.OmittedFor, err = omitted.count(opts); err != nil {
		return err
	}
	plan.LacksHistory, err = lacksHistory(opts)
	return cmp.Or(err, ctx.Err())
}

// gather fetches the chunks that the store's entries lack, and those of the writes that are still in the Raft log.
func gather(ctx context.Context, opts Options, t machine.Tail, omitted omissions) error {
	s := &salvage{store: opts.Store, format: opts.Format, omitted: omitted}
	if opts.Store.HasGap() {
		if err := s.fill(ctx, opts.Fetch, opts.FetchOld); err != nil {
			return err
		}
	}
	for _, e := range t.Entries {
		if !command.IsWrite(e.Data) {
			continue
		}
		w, err := command.DecodeWrite(e.Data)
		if err != nil {
			return err
		}
		buildsOnLost := func(u reflog.Update) bool { return !u.Force && s.lacks(u.Expect.Target) }
		if !slices.ContainsFunc(w.Targets(), s.lacks) || len(w.Updates) == 1 && buildsOnLost(w.Updates[0]) {
			continue // whoever had its commit would have given the ancestor
		}
		if err := s.fetchWith(ctx, opts.Fetch, w.Targets(), w.Bundle); err != nil {
			return err
		}
	}
	return s.failure
}

// RehearsalDir has a store that shares its files with the node's, while a promotion is being planned.
func RehearsalDir(dir string) string { return filepath.Join(dir, "rehearsal") }

// rehearse applies the whole Raft log to a clone of the store, as the old group would have, and judges that. The store
// itself must not change: the node may yet go on in its group, which may not have committed all of those writes.
func (plan *Plan) rehearse(ctx context.Context, opts Options, read tailReader) (err error) {
	dir := RehearsalDir(opts.Dir)
	if err := opts.filesystem().RemoveAll(dir); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opts.filesystem().RemoveAll(dir)) }()
	clone, err := opts.Store.Clone(ctx, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, clone.Close()) }()
	m, err := machine.Load(clone, opts.Format, opts.GroupSecret)
	if err == nil {
		plan.tail, err = read(m.Checkpoint()) // a running voter may have gone on
	}
	if err != nil {
		return err
	}
	m.AllowLoss()
	plan.Confirmed, plan.Electorates = clone.Head().Mark, electorates(m.Checkpoint(), plan.tail)
	for _, e := range plan.tail.Entries {
		isAlone := m.IsAlone(opts.Self.Name)
		o, err := m.Apply(ctx, e, machine.Prepared{})
		if err != nil {
			return err
		}
		if isAlone || o.Position != 0 && slices.Contains(opts.Shown, clone.Head().Mark) {
			plan.tail.Commit = max(plan.tail.Commit, e.Index)
		}
		if e.Index <= plan.tail.Commit {
			plan.Confirmed, plan.LostIfAside = clone.Head().Mark, nil
		} else if o.Position != 0 {
			lost, err := lostIfAside(e.Data)
			if err != nil {
				return err
			}
			plan.LostIfAside = append(plan.LostIfAside, lost...)
		}
	}
	plan.MayBeRefused = plan.Confirmed != clone.Head().Mark && hasWriteFromOutside(partInDoubt(plan.tail), opts.Self.Name)
	return plan.judge(opts, m)
}

// judge fills in the plan from a machine that has all that is kept.
func (plan *Plan) judge(opts Options, m *machine.Machine) (err error) {
	st := m.Store()
	plan.Head, plan.Dropped = st.Head().Mark, append(plan.Dropped, namesOfMembers(m.Checkpoint().Members)...)
	for _, member := range m.Checkpoint().Members {
		plan.Voters = append(plan.Voters, member.Address)
	}
	if plan.tail.Damage == nil {
		plan.Log = consensus.LogEnd{Group: m.Checkpoint().Group, Last: m.Checkpoint().Applied}
		if n := len(plan.tail.Entries); n > 0 {
			plan.Log.Last = plan.tail.Entries[n-1].Point
		}
	}
	isResumed := st.Note(notePromotion) != nil
	for _, mark := range opts.Shown {
		// A node of an earlier epoch was given up by an earlier promotion, unless that is the one which was interrupted.
		counts := mark.Epoch.Number >= plan.Head.Epoch.Number || isResumed
		if counts && (mark.Position > plan.Head.Position || protocol.Diverged(st, mark)) {
			plan.Foreign = append(plan.Foreign, mark)
		}
	}
	_, noLog := opts.filesystem().Stat(wal.DirIn(opts.Dir))
	if noLog == nil {
		roster := m.State().Roster
		plan.Followers = map[string]string{}
		for _, follower := range roster.Members {
			plan.Followers[follower.Name] = roster.Traits[follower.Name].HTTP
		}
		plan.Others = len(m.Checkpoint().Members) > 1 || len(plan.Followers) > 0
	}
	isRestored := plan.isRestored(opts)
	if noLog != nil || plan.tail.Damage != nil || isRestored {
		plan.Electorates = nil
	}
	plan.Restored = isRestored
	plan.ShutsOutAll = (isRestored || !opts.IsPrimary && opts.NotUpgraded) && plan.Head.Position > 0 && lacksDecisions(m)
	plan.MayBeOldBackup = plan.ShutsOutAll && !isRestored
	if st.HasGap() {
		_, plan.Lost, err = (&salvage{store: st, format: opts.Format}).loss()
		plan.Unfinished = len(plan.Lost) > 0 && st.WholeAt() == 0
	}
	return err
}

func electorates(applied consensus.Checkpoint, t machine.Tail) [][]string {
	all := [][]string{applied.Voters()}
	for _, e := range t.Entries {
		if e.Membership == nil {
			continue
		}
		if e.Index <= t.Commit {
			all = nil
		}
		all = append(all, e.Membership.Voters())
	}
	return all
}

func namesOfMembers(members []consensus.Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}
