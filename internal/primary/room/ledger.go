// Package room is the voters' policy for their disks. It does no I/O.
//
// A voter must store whatever its group commits, and can give space back only by applying a delete. So it keeps a
// margin above the store's reserve, and tells the others how much room it has beyond that.
//
//   - A write that adds data is refused if a voter has no room for it. The margin is then left for deletes.
//   - But one small disk does not stop a majority that outlasts it. Its voter sits out once it has used up its
//     leeway: it takes no more entries. When the data would fit again it takes a snapshot, which skips what was
//     deleted.
//
// Disks of one size fill and are collected out of step, so a bare majority with room would leave one of them behind.
// What tells a small disk from one that is merely at its peak is how much it could hold.
package room

import (
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

const (
	// The margin is an eighth of the disk and ample room a quarter, up to these sizes.
	maxMargin = 256 << 20
	maxAmple  = 1 << 30
	// copiesOnDisk counts the places of a small commit's bytes: the Raft log, the store's log and a pack.
	copiesOnDisk = 3
	// roomPatience is how long a voter's report on its disk is believed.
	roomPatience = 3 * time.Second
	// shortageShownFor is how long status reports a shortage of room that a collection has ended.
	shortageShownFor = 15 * time.Second
)

// Report is what a voter says of its disk.
type Report struct {
	// Spare is the free bytes beyond the reserve and the margin, and may be negative. Used is the size of the store.
	Spare, Used    int64
	Ample, SitsOut bool
	// Capacity is the size to which the store and the Raft log could grow together. It does not depend on what the voter
	// is doing, so one that helps a small voter to catch up does not come to look small itself.
	Capacity, Margin int64
	// Saved is what the voter could give to one that empties itself.
	Saved consensus.LogEnd
	// Floor lets a voter that sits out, and so applies no new floor, go on pruning.
	Floor reflog.Position
	// Dropped is the store's LastDropped. Used does not fall while the log keeps what was dropped, but a snapshot skips that.
	Dropped reflog.Position `cbor:",omitempty"`
	// Upgrading says that the voter was stopped in order, and has since refused a follower for its older protocol. See hearing.
	Upgrading bool `cbor:",omitempty"`
	// Remembers says that the voter would know if the disk had gone back. See hearing.
	Remembers bool
	// Copied says that it does not, and that its files have been copied since it last ran.
	Copied bool `cbor:",omitempty"`
	// Damaged says that the voter waits for the others to save what it has.
	Damaged bool `cbor:",omitempty"`
	// Holds is Saved for a damaged voter that still keeps up. It can make a majority, but is not to be copied from.
	Holds consensus.LogEnd `cbor:",omitzero"`

	name string
	at   time.Time
}

// isSound reports whether the voter is current, and could be copied from.
func (r Report) isSound() bool { return r.Saved != consensus.LogEnd{} }

// Ledger has the latest report on every voter's disk, including this one's. No other lock is taken under its own.
type Ledger struct {
	// Self names this voter.
	Self string

	mu     sync.Mutex
	byName map[string]Report
	noted  parallel.Signal
}

func (r *Ledger) Note(name string, news Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName == nil {
		r.byName = map[string]Report{}
	}
	news.name, news.at = name, time.Now()
	r.byName[name] = news
	r.noted.Raise()
}

func (r *Ledger) Of(name string) (_ Report, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest(name)
}

// latest is Of for a caller that holds mu.
func (r *Ledger) latest(name string) (_ Report, known bool) {
	found := r.byName[name]
	return found, time.Since(found.at) < roomPatience
}

// haveMajority reports whether most of the voters are in touch and meet a condition, not counting one of them.
func (r *Ledger) haveMajority(voters []string, except string, meets func(Report) bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mostMeet(voters, except, meets)
}

// mostMeet is haveMajority for a caller that holds mu.
func (r *Ledger) mostMeet(voters []string, except string, meets func(Report) bool) bool {
	count := 0
	for _, name := range voters {
		if found, known := r.latest(name); known && name != except && meets(found) {
			count++
		}
	}
	return count > len(voters)/2
}

// anyBelow reports whether a voter that takes entries has less than so many bytes to spare.
func (r *Ledger) anyBelow(voters []string, bytes int64) bool {
	return slices.ContainsFunc(voters, func(name string) bool {
		found, known := r.Of(name)
		return known && !found.SitsOut && found.Spare < bytes
	})
}

// outlasts reports whether a voter could go on for a good while after another is full.
func (r Report) outlasts(other Report) bool {
	return r.Ample || r.Capacity-r.Margin > other.Capacity
}

func takesEntries(r Report) bool { return !r.SitsOut }

// Claim subtracts a write of so many bytes from every voter's room until its next report, or else names the voters that lack the room.
// A full voter is ignored if a majority outlasts it. But a full leader always counts, since it must store each entry
// that it makes; it hands over the lead instead.
func (r *Ledger) Claim(voters []string, leader string, bytes int64) (full []string) {
	bytes *= copiesOnDisk
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range voters {
		own, known := r.latest(name)
		goesOn := func(other Report) bool { return other.outlasts(own) && other.Spare >= bytes }
		if known && !own.SitsOut && own.Spare < bytes && (name == leader || !r.mostMeet(voters, "", goesOn)) {
			full = append(full, name)
		}
	}
	if full != nil {
		return full
	}
	for name, found := range r.byName {
		found.Spare -= bytes
		r.byName[name] = found
	}
	return nil
}

// HalfRemember reports whether every majority has a voter that remembers.
func (r *Ledger) HalfRemember(voters []string) bool {
	return r.halfMeet(voters, func(found Report) bool { return found.Remembers })
}

// HalfAreOriginal reports whether every majority has a voter whose files are no copies.
func (r *Ledger) HalfAreOriginal(voters []string) bool {
	return r.halfMeet(voters, func(found Report) bool { return !found.Copied })
}

// MostKnownAreCopies reports whether the files are copies at most of the voters that have reported.
func (r *Ledger) MostKnownAreCopies(voters []string) bool {
	var known []string
	for _, name := range voters {
		if _, isKnown := r.Of(name); isKnown {
			known = append(known, name)
		}
	}
	return len(known) == 0 || !r.HalfAreOriginal(known)
}

func (r *Ledger) halfMeet(voters []string, meets func(Report) bool) bool {
	count := 0
	for _, name := range voters {
		if found, known := r.Of(name); known && meets(found) {
			count++
		}
	}
	return 2*count >= len(voters)
}

// WouldFit reports whether this voter's disk could hold another's store in place of its own.
func (r *Ledger) WouldFit(other string) bool {
	own, _ := r.Of(r.Self)
	theirs, known := r.Of(other)
	return known && theirs.Used < own.Used+own.Spare
}

// HasNoRoomForHistoryOf reports whether this voter's disk is known to be too small for all that another keeps.
func (r *Ledger) HasNoRoomForHistoryOf(other string) bool {
	own, _ := r.Of(r.Self)
	theirs, known := r.Of(other)
	return known && theirs.outlasts(own) && !r.WouldFit(other)
}

// AnyIsUpgrading goes by Report.Upgrading.
func (r *Ledger) AnyIsUpgrading(voters []string) bool {
	return slices.ContainsFunc(voters, func(name string) bool {
		found, known := r.Of(name)
		return known && found.Upgrading
	})
}

// Changed returns a channel that the next report closes.
func (r *Ledger) Changed() <-chan struct{} { return r.noted.Next() }
