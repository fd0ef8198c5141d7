package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// heir is what a leader knows of a voter that may take over.
type heir struct {
	name  string
	match uint64
	// isFarBehind rules it out unless the leader must go, since no write is taken while it catches up.
	isFarBehind bool
	// slowness is that of its disk, which its election waits for.
	slowness ticks
	ownDelay time.Duration
}

func (h heir) delay() ticks { return h.slowness + ticks(h.ownDelay/TickInterval) }

func (h heir) compare(other heir) int {
	switch {
	case h.isFarBehind == other.isFarBehind:
		return cmp.Or(cmp.Compare(h.delay(), other.delay()), cmp.Compare(other.match, h.match))
	case h.isFarBehind:
		return 1
	}
	return -1
}

// heirs lists the voters that are fit and in touch, the best first.
func (c *Core) heirs() (heirs []heir) {
	matches := c.matches()
	for _, name := range c.checkpoint.Voters() {
		if !c.mayInherit(name) {
			continue
		}
		h := heir{name: name, match: matches[idOf(name)]}
		h.isFarBehind = h.match < c.log.base.Index || c.log.bytesAfter(h.match) > c.log.bytesAfter(c.state.Commit)+maxMessageBytes
		if pulse := c.survey.latest(name, c.now); pulse != nil {
			h.slowness, h.ownDelay = pulse.Slowness, pulse.OwnDelay
		}
		heirs = append(heirs, h)
	}
	slices.SortStableFunc(heirs, heir.compare)
	return heirs
}

// Abdicate asks the best heir to take over. The result is empty if there is none, or if this voter does not lead.
func (c *Core) Abdicate() (name string) {
	if c.reign == nil {
		return ""
	}
	for _, h := range c.heirs() {
		if h.match > 0 {
			c.node.TransferLeader(idOf(h.name))
			c.drain()
			return h.name
		}
	}
	return ""
}

// HandOver asks the leader once to make way for a voter. It does so if that voter is fit and has caught up.
func (c *Core) HandOver(heir string) error {
	switch {
	case !slices.Contains(c.checkpoint.Voters(), heir):
		return fmt.Errorf("%s is not a voter of the primary group", heir)
	case c.reign != nil:
		c.handOver(heir)
	case c.leader != "":
		c.send(c.leader, Message{Heir: heir})
	}
	return nil
}

// GiveWay offers the lead to a voter, if this one has it.
func (c *Core) GiveWay(heir string) {
	if c.reign != nil {
		c.handOver(heir)
	}
}

func (c *Core) handOver(name string) {
	heirs, owesReads := c.heirs(), c.owesReads()
	c.reign.pendingHeir = ""
	switch i := slices.IndexFunc(heirs, func(h heir) bool { return h.name == name }); {
	case i < 0:
	case heirs[i].match == 0 || owesReads:
		c.reign.pendingHeir = name
	case !heirs[i].isFarBehind:
		c.node.TransferLeader(idOf(name))
		c.drain()
	}
}

func (c *Core) mayInherit(name string) bool {
	return name != c.name && c.live(name) && c.reign.fit[name] && (!c.disk.hangs(silenceTicks, c.now) || c.OthersCanElect())
}

// ableHeir is the best whose disk works, or empty.
func (c *Core) ableHeir() string {
	for _, h := range c.heirs() {
		if c.isAble(h.name) && c.OthersCanElect() {
			return h.name
		}
	}
	return ""
}

func (c *Core) isAble(name string) bool {
	pulse := c.survey.latest(name, c.now)
	return pulse != nil && !pulse.Unable
}

// OthersCanElect reports whether a majority without this voter could vote and take entries. Otherwise an heir would only depose the
// leader, and end all reads. A voter need not be fit for that: it may be waiting for this leader's data.
func (c *Core) OthersCanElect() bool {
	voters, able := c.checkpoint.Voters(), 0
	for _, name := range voters {
		if name != c.name && c.isAble(name) {
			able++
		}
	}
	return able > len(voters)/2
}

// GroupWaitsForDisk reports whether no entry can be confirmed until this voter's stalled disk ends a write of its log.
func (c *Core) GroupWaitsForDisk() bool {
	return c.disk.hangs(stallTicks, c.now) && !c.OthersCanElect()
}

// outpaced reports whether the leader's state machine is stuck, and another's is not. A command that is slow on every
// voter is no reason to hand over. A voter that sends no pulses is taken to be ahead.
func (c *Core) outpaced() bool {
	r, applying := c.reign, c.machine.entries
	isAhead := func(name string) bool {
		pulse := c.survey.latest(name, c.now)
		return c.mayInherit(name) && (pulse == nil || pulse.Applied >= applying[len(applying)-1].Index)
	}
	if len(applying) == 0 || !slices.ContainsFunc(c.checkpoint.Voters(), isAhead) {
		r.outpacedFor = 0
		return false
	}
	// Two sound voters differ in speed too, by a share of the time that the job takes.
	took := c.now - c.machine.since
	r.outpacedFor = min(r.outpacedFor+1, took)
	return took > stallTicks && r.outpacedFor > took/2
}
