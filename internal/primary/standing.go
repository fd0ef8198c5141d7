package primary

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// A voter passes a read barrier every checkInterval, and counts as caught up for currentFor after one began.
const (
	checkInterval = 500 * time.Millisecond
	currentFor    = 3 * time.Second
)

// standing is a voter's place in its group at one moment.
type standing struct {
	consensus.Status
	// name and http are the voter's own.
	name, http string
	// provenAt is when its latest successful read barrier began.
	provenAt time.Time
	// proven says that it has caught up lately and has not stopped, and current that it is also in touch with a leader.
	proven, current bool
	// isStuck is about its disk. It may keep up nonetheless.
	isStuck bool
	// waiting is seat.waiting.
	waiting *string
}

// standing takes the core's lock for a moment.
func (v *seat) standing() standing {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.standingOf(v.core.Status())
}

func (v *seat) standingOf(status consensus.Status) standing {
	s := standing{Status: status, name: v.name, http: v.opts.Self.HTTP, provenAt: v.rounds.provenAt(), waiting: v.waiting.Load()}
	s.proven = time.Since(s.provenAt) < currentFor && v.refusal() == nil && v.life.Err() == nil
	s.current, s.isStuck = s.proven && s.Leader != "", v.store.Disk().IsStuck()
	return s
}

// StandsAside reports whether clients and followers should turn to the other voters, since this one's disk hangs and
// theirs can take writes. If they cannot, it is as good as they are for reads.
func (g *Group) StandsAside() (aside bool) {
	if g.store.Disk().Hangs() {
		g.seat.tell(func(core *consensus.Core) { aside = core.OthersCanElect() })
	}
	return aside
}

// isOnlyVoter reports whether no other member has a vote.
func (s standing) isOnlyVoter() bool { return slices.Equal(s.Voters(), []string{s.name}) }

// others lists the rest of the group, the leader first.
func (s standing) others() (names []string) {
	if s.Leader != "" && s.Leader != s.name {
		names = append(names, s.Leader)
	}
	for _, member := range s.Members {
		if member.Name != s.name && member.Name != s.Leader {
			names = append(names, member.Name)
		}
	}
	return names
}

func (s standing) isLedByOtherThan(names ...string) bool {
	return s.Leader != "" && !slices.Contains(names, s.Leader)
}

func (s standing) isCutFrom(name string) bool { return slices.Contains(s.Cut, name) }

// inDirectReach lists the others whose links are not cut, since chunks can take no detour.
func (s standing) inDirectReach() []string { return slices.DeleteFunc(s.others(), s.isCutFrom) }

// needsLeaderToReach reports whether a commit must go to a voter along the way to the leader, since this voter's direct
// links reach no majority.
func (s standing) needsLeaderToReach(name string, isDown func(string) bool) bool {
	direct := slices.DeleteFunc(s.Voters(), func(voter string) bool { return voter != s.name && (s.isCutFrom(voter) || isDown(voter)) })
	return s.isCutFrom(name) && len(direct) <= len(s.Voters())/2 && slices.Contains(s.inDirectReach(), s.towardsLeader())
}

// towardsLeader is the leader, or the voter in between if the link to it is cut.
func (s standing) towardsLeader() string {
	if s.isCutFrom(s.Leader) {
		return s.WayToLeader
	}
	return s.Leader
}

func (s standing) whyNotCurrent() string {
	_, member := s.Find(s.name)
	switch {
	case s.current && s.waiting != nil:
		return *s.waiting
	case s.Copying:
		return s.name + " is copying the state of another voter"
	case !member && slices.Contains(s.Former, s.name):
		return s.name + " was removed from the primary group"
	case s.Doubting && s.Blank:
		return s.name + " has no Raft log, and waits for a leader that the other voters have elected. A new voter " +
			"must be added to the group. If most voters have lost their data, promote the most advanced node"
	case s.Old:
		return s.name + " has a data directory that is older than what it had before, as after a restore, and waits " +
			"for a voter that has the rest. If there is none, promote the most advanced node"
	case s.Doubting:
		return fmt.Sprintf("%s has restarted and cannot know that its disk is current, so it waits for a leader or "+
			"for %s. Take any that is no member out of `voters`. %s. If most members are gone for good, promote the most "+
			"advanced node", s.name, strings.Join(s.Unheard, " and "), howToVouch(s.http))
	case len(s.Unvouched) > 0:
		return fmt.Sprintf("%s is not in touch with a majority of the voters, since after a restart %s must hear from all the "+
			"others. %s", s.name, strings.Join(s.Unvouched, " and "), howToVouch(s.http))
	case s.Leader == "":
		return s.name + " is not in touch with a majority of the voters"
	case s.Leader == s.name:
		return s.name + " leads, but no majority of the voters is keeping up"
	}
	return fmt.Sprintf("%s has not caught up with the leader, %s", s.name, s.Leader)
}

// refusal says why this voter has stopped and needs an operator. It is nil if the voter has not stopped.
func (v *seat) refusal() error {
	if committed := v.machine.State().Halted; committed != "" {
		return errors.New(committed)
	}
	if own := v.halted.Load(); own != nil {
		return errors.New(*own)
	}
	return nil
}

// halt stops this voter's answers at once, and has the group record why.
func (v *seat) halt(reason string) {
	data, err := (&command.Order{Halt: reason}).Encode()
	if err == nil && v.halted.CompareAndSwap(nil, &reason) {
		v.opts.Logger.Error("stopped", "reason", reason)
		v.tell(func(core *consensus.Core) { core.Submit(data) })
		v.onHalt()
	}
}
