package room

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/primary/consensus"
)

const nudgeLooks = int(time.Second / Interval)

// withdraw takes a damaged voter towards a fresh copy. While the group needs it, it goes on with what still works. Once the
// others can carry on, it sits out, so that its log ends. It may go when they have saved more than that log.
func (w *Watch) withdraw(f Facts) (recopy, nudge bool) {
	voters, follows := f.Voters(), f.Leader != "" && f.Leader != w.Self
	if f.Damaged && len(voters) == 0 { // its first copy has not ended, so it has nothing of its own
		return follows, false
	}
	if w.withdrawn++; !f.Damaged || !w.othersCarryOn(voters, func(saved consensus.LogEnd) bool { return saved != consensus.LogEnd{} }) {
		w.withdrawn = 0
	}
	if w.withdrawn < 2 { // the facts are from before it sat out
		return false, false
	}
	recopy = follows && w.othersCarryOn(voters, func(saved consensus.LogEnd) bool { return covers(saved, f.toBeSavedByOthers()) })
	return recopy, !recopy && w.withdrawn%nudgeLooks == 2
}

// othersCarryOn reports whether a majority without this voter has saved enough, and one of them is sound. Damaged voters
// go in the order of their names, so those that come later count.
func (w *Watch) othersCarryOn(voters []string, isEnough func(consensus.LogEnd) bool) bool {
	anyIsSound := false
	isMajority := w.haveMajority(voters, w.Self, func(other Report) bool {
		anyIsSound = anyIsSound || isEnough(other.Saved)
		return isEnough(other.Saved) || other.name > w.Self && isEnough(other.Holds)
	})
	return isMajority && anyIsSound
}

// heir names, now and then, a sound voter that a damaged leader should give way to, even while the group needs its vote.
// Snapshots come from the leader, and the voter that would make a sound majority may be waiting for one.
func (w *Watch) heir(f Facts) string {
	if !f.Damaged || f.Leader != w.Self {
		return ""
	}
	sound := slices.DeleteFunc(f.Voters(), func(name string) bool {
		found, known := w.Of(name)
		return name == w.Self || !known || !found.isSound()
	})
	if w.ledDamaged++; w.ledDamaged%nudgeLooks != 0 || len(sound) == 0 {
		return ""
	}
	return sound[w.ledDamaged/nudgeLooks%len(sound)]
}

func (r *Ledger) anyDamaged(members []consensus.Member) bool {
	return slices.ContainsFunc(members, func(m consensus.Member) bool {
		found, known := r.Of(m.Name)
		return known && found.Damaged && m.Name != r.Self
	})
}
