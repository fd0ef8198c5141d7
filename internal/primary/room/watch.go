package room

import (
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// Interval is how often Observe is to be called.
const Interval = 100 * time.Millisecond

// copyRounds leaves time for a collection between two snapshots, which may be all that it takes.
const copyRounds = int(3 * time.Second / Interval)

// Facts are what a voter finds when it looks at itself.
type Facts struct {
	consensus.Status
	// Current says that it has caught up lately, and Whole that its store has all the log that it should, undamaged.
	Current, Whole bool
	// Head is read after the status, so it has all that the status calls applied.
	Head, Durable, Floor, Dropped reflog.Position
	Disk                          store.Room
	// Charged is that of the allowance, before the disk was measured.
	Charged, RaftLogBytes int64
	// Damaged says that the store has damage which no repair has mended, and that the voter may copy afresh.
	Damaged bool
	// CannotWrite may be set with blocks to spare, if the disk is out of inodes or over a quota.
	CannotWrite bool
	// Displaced says that files were moved or deleted under the voter.
	Displaced                    bool
	Remembers, Copied, Upgrading bool
}

// Verdict is what the voter is to do.
type Verdict struct {
	// Own is for the other voters.
	Own Report
	// Problem is for the operator, or nil.
	Problem error
	// Cramped says that the others' data fits only in place of the voter's own, all of which a majority has.
	Cramped bool
	// Recopy says that the voter is damaged, and that a majority without it has saved all that it has.
	Recopy bool
	// Nudge asks for an entry, and Sync for a flush of the store, so that a damaged voter need not wait for those.
	Nudge, Sync bool
	// Collect asks the store for room.
	Collect bool
	// SitOut has the voter take no entries, and give up the lead.
	SitOut bool
	// Heir, unless it is empty, is to be given the lead.
	Heir string
	// Credit is how many bytes of entries fit until the next look, since a backlog can come faster than that.
	Credit int64
	// Dispensable says that a majority goes on without the voter.
	Dispensable bool
	// TakeSnapshot has a voter that sits out copy from the leader.
	TakeSnapshot bool
}

// Watch is one voter's part in the policy. One goroutine calls Observe; any may use the rest.
type Watch struct {
	Ledger
	// The kinds of download: a write's chunks, a snapshot that skips a write which cannot be applied, a snapshot that Raft
	// asks for, and old log.
	Fetching, Applying, Copying, Backfilling Downloads
	Allowance                                Allowance

	leeway leeway
	saved  savedLog
	// These count the looks since the voter began to sit out for room, to sit out for damage, and to be needed.
	satOut, withdrawn, needed int
	// ledDamaged counts the looks at which it has led with damage.
	ledDamaged int
	// lowAt is when this voter last lacked ample room, and shortAt when any voter had next to none.
	lowAt, shortAt time.Time
}

// NewWatch returns that of the voter of a name.
func NewWatch(self string) *Watch {
	w := &Watch{Ledger: Ledger{Self: self}}
	for _, kind := range []*Downloads{&w.Fetching, &w.Applying, &w.Copying, &w.Backfilling} {
		kind.ledger = &w.Ledger
	}
	return w
}

// Observe takes one look.
func (w *Watch) Observe(f Facts) Verdict {
	lasting, own, voters := w.leeway.observe(f.Disk), w.report(f), f.Voters()
	w.Note(w.Self, own)
	v := Verdict{Own: own, Cramped: w.isCramped(f), Credit: w.leeway.left(f.Disk) / copiesOnDisk}

	// The voter stays out even when the others have filled up too, since it has no room for what it has missed.
	goOnWithout := func(other Report) bool { return other.outlasts(own) }
	if own.SitsOut {
		goOnWithout = takesEntries
	}
	if v.Dispensable = w.haveMajority(voters, w.Self, goOnWithout); v.Dispensable && w.leeway.left(lasting) < 0 {
		w.satOut++
	} else {
		w.satOut = 0
	}
	w.Allowance.limit.Store(f.Charged + w.allowance(f, own, v.Dispensable))
	v.Recopy, v.Nudge = w.withdraw(f)
	v.Heir = w.heir(f)
	v.Sync = f.Durable < f.Head && w.anyDamaged(f.Members)
	v.Collect, v.Problem = w.satOut > 0 || lasting.Spare-own.Margin < own.nextToNothing(), w.problem(own, voters)

	handsOver := v.Dispensable && f.Leader == w.Self && own.Spare < own.nextToNothing()
	if f.Displaced { // it can open its directory afresh only once another leads
		v.Problem, handsOver = nil, w.haveMajority(voters, w.Self, takesEntries)
	}
	v.SitOut = w.satOut > 0 || w.withdrawn > 0 || handsOver || w.Applying.resting(false) != nil
	v.TakeSnapshot = w.satOut%copyRounds == copyRounds-1 && w.Copying.IsDue(f.Leader, f.Head)
	return v
}

func (r Report) nextToNothing() int64 { return r.Margin / 8 }

func (w *Watch) report(f Facts) Report {
	margin := marginOf(f.Disk)
	own := Report{
		Spare: f.Disk.Spare - margin, Used: f.Disk.Used, Capacity: f.Disk.Capacity + f.RaftLogBytes - margin, Margin: margin,
		SitsOut: w.satOut > 0, Saved: w.saved.observe(f), Floor: f.Floor, Dropped: f.Dropped, Upgrading: f.Upgrading,
		Remembers: f.Remembers, Copied: f.Copied && !f.Remembers, Damaged: f.Damaged,
	}
	if f.Damaged && f.Current && !f.Blank {
		own.Holds = w.saved.saved
	}
	if f.CannotWrite {
		own.Spare, own.Capacity = min(own.Spare, 0), min(own.Capacity, own.Used)
	}
	own.Ample = own.Spare > min(f.Disk.Total/4, maxAmple)
	return own
}

func (w *Watch) problem(own Report, voters []string) error {
	if !own.Ample {
		w.lowAt = time.Now()
	}
	if own.Spare < own.nextToNothing() || w.anyBelow(voters, own.nextToNothing()) {
		w.shortAt = time.Now()
	}
	switch {
	case w.satOut > 0:
		return fmt.Errorf("the disk of %s is full, so it takes no more changes. Free some space there, or delete branches", w.Self)
	case max(time.Since(w.lowAt), time.Since(w.shortAt)) < shortageShownFor:
		// Writes are also refused while a slow collection holds the room, and the operator must see why. The voters
		// that are low too are named, since a majority with ample room would have gone on.
		return fmt.Errorf("the disk of %s is nearly full. Free some space there, or delete branches", w.Self)
	}
	return nil
}
