package sim

import (
	"slices"
	"time"
)

const (
	// keepAlive is Go's default for TCP.
	keepAlive   = 15 * time.Second
	slowestSync = 4 * time.Second
	// longestStarving is the most that a starved node waits for its turn.
	longestStarving = 2 * time.Second
)

// faults hit the leader in half of the cases.
func (g *realGroup) faults(n *node) (victim string, _ []fault) {
	w := g.w
	order := w.plan.Perm(len(g.voters))
	v, other := g.voters[order[0]], g.voters[order[len(order)-1]]
	victim = v.name
	if w.plan.chance(0.5) {
		victim = "the leader, or " + victim
		if leader := g.leader(); leader == other {
			v, other = other, v
		} else if leader != nil {
			v = leader
		}
	}
	slow, starving := w.plan.upTo(w.plan.upTo(slowestSync)), w.plan.upTo(w.plan.upTo(longestStarving))
	link, all := w.wiresBetween(v.name, other.name), g.wiresOf(v)
	on := func(wires []*wire, do func(*wire)) func() {
		return func() {
			for _, l := range wires {
				do(l)
			}
		}
	}
	// The disks that are destroyed are the quick ones, and the others are slower than any round trip.
	ambush := fault{"power cut at a confirmation", func() {
		quick := []*realVoter{v, other}[:min(2, len(g.voters)/2)]
		for _, each := range g.voters {
			if !slices.Contains(quick, each) {
				each.slowDisk(6*maxLatency+w.upTo(slow/4), 0)
			}
		}
		g.cutPowerAtConfirmation(g.voters, quick)
	}, g.mendDisks}
	return victim, []fault{
		{"voter killed", func() { v.crash(false) }, v.start},
		{"voter stopped", v.stopGently, nothing},
		{"voter's power loss", func() { v.crash(true) }, v.start},
		{"voter's power loss at a confirmation", func() { g.cutPowerAtConfirmation([]*realVoter{v}, nil) }, nothing},
		{"power cut", func() { g.cutPower(g.voters, nil) }, nothing},
		ambush, ambush, ambush, // it tests the first of the promises
		{"voter wiped", v.wipe, v.start},
		{"voter's old disk", v.restoreOrBackUp, v.start},
		{"slow disk", func() { v.slowDisk(slow, slow) }, v.mendDisk},
		{"slow Raft log", func() { v.slowDisk(slow, 0) }, v.mendDisk},
		{"slow store", func() { v.slowDisk(0, slow) }, v.mendDisk},
		{"hung disk", func() { v.diskHangs.Store(true) }, v.mendDisk},
		{"voter paused", v.pause, v.resume},
		w.starvation("voter starved", v, starving),
		w.starvation("follower starved", n, starving),
		{"voters' link cut", on(link, (*wire).cut), on(link, (*wire).mend)},
		{"voters' link cut one way", func() { link[0].up.cut, link[1].down.cut = true, true }, on(link, (*wire).mend)},
		{"voters' link lags", on(link, func(l *wire) { l.lag = slow }), on(link, (*wire).mend)},
		{"voter cut off", on(all, (*wire).cut), on(all, (*wire).mend)},
		{"voter's links reset", on(all, (*wire).reset), nothing},
		{"handover", func() { other.askToHandOver(v) }, nothing},
	}
}

// wiresOf leaves out those of followers, so a leader that is cut off keeps them.
func (g *realGroup) wiresOf(v *realVoter) (wires []*wire) {
	for _, other := range g.voters {
		if other != v {
			wires = append(wires, g.w.wiresBetween(v.name, other.name)...)
		}
	}
	return wires
}

// starvation lets a node run only for a moment at a time. Its timers still fire.
func (w *world) starvation(name string, n interface {
	pause()
	resume()
}, longestWait time.Duration) fault {
	var ended bool
	var starve func()
	starve = func() {
		if !ended && !w.healed {
			n.pause()
			w.after(w.upTo(longestWait), func() {
				n.resume()
				w.after(time.Millisecond, starve)
			})
		}
	}
	return fault{name, starve, func() { ended = true }}
}

// cutPower also destroys some of the disks, and brings the power back within seconds.
func (g *realGroup) cutPower(victims, destroyed []*realVoter) {
	for _, v := range victims {
		v.crash(true)
		g.w.after(g.w.upTo(2*time.Second), v.start)
	}
	for _, v := range destroyed {
		v.wipe()
	}
}

// cutPowerAtConfirmation is the test of "confirmed means that a majority can rebuild the commit from its disks".
func (g *realGroup) cutPowerAtConfirmation(victims, destroyed []*realVoter) {
	g.atConfirmation = func() {
		g.w.see("power lost at a confirmation")
		g.cutPower(victims, destroyed)
	}
}

func (g *realGroup) mendDisks() {
	for _, v := range g.voters {
		v.mendDisk()
	}
}

func (v *realVoter) slowDisk(logSync, storeSync time.Duration) {
	v.logSync.Store(int64(logSync))
	v.storeSync.Store(int64(storeSync))
}

func (v *realVoter) mendDisk() {
	v.slowDisk(0, 0)
	v.diskHangs.Store(false)
}

func (v *realVoter) crash(powerLoss bool) {
	p := v.process
	if p == nil {
		return
	}
	v.image = v.copyImage(powerLoss)
	v.g.observe()
	v.process = nil
	if powerLoss {
		v.boot()
		for _, s := range p.sockets {
			v.answerKeepAlive(s.other)
		}
	}
	p.kill(powerLoss)
}

// answerKeepAlive resets a connection that the machine has forgotten, when its other end next probes it. Between voters,
// nothing else ends one that only holds a shipment.
func (v *realVoter) answerKeepAlive(survivor *socket) {
	v.w.after(keepAlive, func() {
		if v.process == nil || survivor.wire.up.cut || survivor.wire.down.cut {
			v.answerKeepAlive(survivor)
		} else {
			survivor.receive(nil)
		}
	})
}

// stopGently does what a signal does, and starts the voter again.
func (v *realVoter) stopGently() {
	p := v.process
	if p == nil {
		return
	}
	p.isStopping = true
	p.tasks.Go(func() {
		p.group.StepDown()
		p.group.SayFarewell()
		p.tell(func() {
			v.crash(false)
			v.w.after(v.w.upTo(time.Second), v.start)
		})
	})
}

// askToHandOver ignores the outcome, which any other fault may spoil.
func (v *realVoter) askToHandOver(heir *realVoter) {
	if p := v.process; p != nil {
		p.tasks.Go(func() { _ = p.group.HandOver(p.life, heir.name) })
	}
}

func (v *realVoter) wipe() { v.swapMachine(v.emptyImage()) }

func (v *realVoter) restoreOrBackUp() {
	old := v.backup
	v.backup = new(v.copyImage(true))
	if old != nil {
		v.swapMachine(*old)
	}
}

// swapMachine does nothing if a majority would then have lost data, since nothing is promised for that.
func (v *realVoter) swapMachine(other image) {
	isSound := func(each *realVoter) bool { return each != v && !each.hasLostData }
	if lost := slices.DeleteFunc(slices.Clone(v.g.voters), isSound); 2*len(lost) < len(v.g.voters) {
		v.crash(true)
		v.image, v.hasLostData = other, true
		v.w.see("voter's data lost")
	}
}

func (v *realVoter) pause() {
	if p := v.process; p != nil && !p.paused {
		p.paused, p.pausedAt = true, v.w.now
	}
}

func (v *realVoter) resume() {
	if p := v.process; p != nil {
		if p.paused {
			p.ownDelay.Note(v.w.now, v.w.now-p.pausedAt)
		}
		p.program.resume()
	}
}
