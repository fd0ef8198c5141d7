package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A disk cannot tell that it is old, so after every start a voter may have forgotten votes and acknowledgements.
// It says nothing to Raft until it has bounds on both: a term, through which it will not vote again and below which
// it follows nobody; and a log, behind which it helps nobody to lead. Either of these gives them:
//
//   - Every other voter has answered since the start. Each majority that this voter was part of has a member that
//     kept its disk, and so does each candidate or leader that is still counting on its word.
//   - A leader has committed, without this voter, an entry made since the start. That entry follows all that was
//     committed before, and dooms every older candidacy.
//
// The Farewell or the Note of the voter's last run may stand in for one answer.
//
// Answers from a mere majority are not enough: a candidate or leader outside it could still complete a quorum
// with a forgotten promise. A voter that knows that it lost its log takes only the second way, so that a group
// which has lost most of its disks stops instead of going on from a survivor that may be behind.
type recovery struct {
	peers   []string
	answers map[string]*Answer
	since   ticks
	// bound is the log that a candidate must have. It is zero once the voter's own log has got there.
	bound Point
	// reached and saved are as in Config.
	reached, saved Point
	// note is Config.Note, once claimNote has brought it up to date.
	note Note
	// isVouched is set by TrustDisk.
	isVouched bool
}

const (
	probeTicks = 2
	// formerTicks is how long a voter waits for former members that are still configured, in case they have become
	// members again.
	formerTicks = 20
)

// SetPeers replaces Config.Peers.
func (c *Core) SetPeers(names []string) {
	c.recovery.peers = names
	for _, name := range names {
		c.learn(name)
	}
}

func (c *Core) doubt() {
	c.stop()
	c.recovery = recovery{
		peers: c.recovery.peers, reached: c.recovery.reached, saved: c.recovery.saved,
		answers: map[string]*Answer{}, since: c.now,
	}
	c.tickRecovery()
}

func (c *Core) tickRecovery() {
	c.noteCaughtUp()
	// A bound from answers may name an entry that is later lost, so the voter asks until it has passed it.
	if c.recovery.answers == nil || (c.now-c.recovery.since)%probeTicks != 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Values(c.names)) {
		if name != c.name {
			c.probe(name)
		}
	}
	c.weighAnswers()
}

func (c *Core) probe(name string) {
	c.send(name, Message{Probe: c.run, Glance: c.mustGlanceAt(name), Tally: c.tallyOf(name)})
}

func (c *Core) answer(to string, run uint64, isGlance bool) {
	if isGlance {
		c.send(to, Message{Answer: &Answer{Run: run, Askers: c.notes.askers[to].latest}, Glance: true, Tally: c.tallyOf(to)})
		return
	}
	a := c.ownAnswer()
	a.Run, a.Vouch = run, c.vouch(to, run)
	if to == c.testimony.of {
		a.Farewell = c.testimony.farewell // the probe has ended any that is not for this run
	}
	c.notes.countAsker(to, run)
	if rest := allBut(c.otherTwo(), to); len(rest) == 1 {
		a.Third, a.Opening, a.Askers = rest[0], c.notes.opening, c.notes.askers[to].latest
	}
	c.send(to, Message{Answer: a, Tally: c.tallyOf(to)})
}

func (c *Core) ownAnswer() *Answer {
	a := &Answer{
		Term: c.state.Term, Applied: c.checkpoint.Applied.Index, Voters: c.checkpoint.Voters(),
		Former: c.checkpoint.Former, Unsaved: c.checkpoint.Applied.Index - c.settled(),
	}
	if c.state.Sound { // otherwise this is the disk that was lost, and it cannot stand
		a.Last = c.log.last()
	}
	for _, e := range c.log.after(a.Applied) {
		if e.GetType() != pb.EntryConfChange {
			continue
		}
		if membership := Decode(e).Membership; membership != nil {
			a.Coming, a.Changes = append(a.Coming, membership.Voters()...), a.Changes+1
		}
	}
	return a
}

// vouch returns an entry that this leader made after it first heard of a voter's run, once that is committed.
func (c *Core) vouch(name string, run uint64) Point {
	if _, member := c.checkpoint.Find(name); c.reign == nil || !member {
		return Point{}
	}
	v := c.reign.vouchers[name]
	if v.run != run {
		if !c.changing() && c.node.Propose(nil) == nil {
			c.reign.vouchers[name] = voucher{run: run, index: c.log.last().Index + 1}
		}
		return Point{}
	}
	if v.index > c.state.Commit {
		return Point{}
	}
	return Point{Term: c.reign.term, Index: v.index}
}

type voucher struct{ run, index uint64 }

func (c *Core) hear(from string, group Group, a *Answer) {
	if c.reign != nil && a.Run == c.run {
		c.reign.noteApplied(from, a)
	}
	if c.recovery.answers == nil || a.Run != c.run {
		return
	}
	if a.Vouch == (Point{}) {
		c.recovery.answers[from] = a
		for _, name := range slices.Concat(a.Voters, a.Coming) {
			c.learn(name)
		}
		c.weighAnswers()
		return
	}
	c.checkpoint.Group, c.state.Group = group, group.ID
	c.recovery.answers = nil
	c.trust(a.Vouch.Term, a.Vouch)
}

// TrustDisk takes somebody's word that the voter's disk has not gone back, in place of the answers that it still waits for.
// It is of no effect on a disk that is known to have.
func (c *Core) TrustDisk(whose string) {
	if c.needsWord() && !c.recovery.isVouched {
		c.logger.Warn("going on without the other voters' answers, on the word that this primary's disk was not restored",
			"word_of", whose, "unheard", c.unheard())
		c.recovery.isVouched = true
		c.weighAnswers()
	}
}

// PassOnTrust gives an admin's word to the other voters. It names the runs that have asked, so it holds for no later one.
func (c *Core) PassOnTrust() {
	for _, name := range slices.Sorted(maps.Keys(c.notes.askers)) {
		c.send(name, Message{Trusted: c.notes.askers[name].latest[0]})
	}
}

// needsWord reports whether TrustDisk would end the voter's wait.
func (c *Core) needsWord() bool {
	return c.node == nil && c.state.Sound && !c.log.last().Before(c.recovery.saved)
}

func (c *Core) weighAnswers() {
	if !c.state.Sound || len(c.unheard()) > 0 && !c.recovery.isVouched {
		return
	}
	term, bound := max(c.state.Term, c.recovery.reached.Term), c.recovery.reached
	witnesses, latest := c.witnesses()
	// With one more than an odd number of voters, every majority still holds a majority of the old ones.
	// So the newcomer, which may not know that it can stand, need not set the bound.
	changes := c.ownAnswer().Changes
	for _, a := range c.recovery.answers {
		changes = max(changes, a.Changes)
	}
	if changes == 1 && len(latest.Voters)%2 == 1 {
		witnesses = latest.Voters
	}
	for name, a := range c.recovery.answers {
		// Only a voter's log may set the bound: no other could be elected to pass it on.
		term = max(term, a.Term)
		if slices.Contains(witnesses, name) {
			bound = later(bound, a.Last)
		}
	}
	if last := c.recovery.lastFarewell(); last != nil {
		term, bound = max(term, last.Term), later(bound, last.Last)
	}
	if c.node == nil || bound.Before(c.recovery.bound) {
		c.trust(term, bound)
	}
}

func (c *Core) trust(term uint64, bound Point) {
	c.recovery.bound = bound
	if c.node == nil {
		c.takePart(c.recovery.lastFarewell())
		c.abstainThrough(max(term, c.state.Term))
		c.start()
	}
	c.noteCaughtUp()
}

// abstainThrough moves the voter to a term and marks its vote as used, so it neither votes nor stands in that term.
func (c *Core) abstainThrough(term uint64) { c.state.Term, c.state.Vote = term, c.id }

// witnesses lists the voters of the latest membership that anyone has applied, and of any change that may have been
// committed after it. It also returns the answer that has that membership.
func (c *Core) witnesses() (voters []string, latest *Answer) {
	latest = c.ownAnswer()
	answers := map[string]*Answer{c.name: latest}
	for _, name := range slices.Sorted(maps.Keys(c.recovery.answers)) {
		answers[name] = c.recovery.answers[name]
		if answers[name].Applied > latest.Applied {
			latest = answers[name]
		}
	}
	// A change that no voter has was not committed, whoever else has it.
	voters = slices.Clone(latest.Voters)
	for i := 0; i < len(voters); i++ {
		if a := answers[voters[i]]; a != nil {
			voters = append(voters, slices.DeleteFunc(slices.Clone(a.Coming), func(name string) bool {
				return slices.Contains(voters, name)
			})...)
		}
	}
	return voters, latest
}

// unheard lists who must still answer: the witnesses, and the configured peers, since the group may have gained one
// and lost others after all of those disks were written.
func (c *Core) unheard() []string {
	needed, latest := c.witnesses()
	for _, name := range c.recovery.peers {
		if c.now-c.recovery.since < formerTicks || !slices.Contains(latest.Former, name) {
			needed = append(needed, name)
		}
	}
	if last := c.recovery.lastFarewell(); last != nil {
		needed = allBut(needed, last.Absent)
	}
	slices.Sort(needed)
	return slices.DeleteFunc(slices.Compact(needed), func(name string) bool {
		return name == c.name || c.recovery.answers[name] != nil
	})
}

func (c *Core) noteCaughtUp() {
	r := &c.recovery
	switch {
	case c.node == nil:
	case c.state.Sound && !c.log.last().Before(r.bound):
		r.answers, r.bound = nil, Point{}
	case !c.state.Sound && c.checkpoint.Applied.Index >= r.bound.Index:
		c.state.Sound = true
		c.flush()
		c.drain()
	}
}

func (c *Core) mayVoteFor(candidate Point) bool {
	return c.state.Sound && !candidate.Before(c.recovery.bound)
}
