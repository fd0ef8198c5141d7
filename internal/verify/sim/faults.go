package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type fault struct {
	name       string
	begin, end func()
}

func nothing() {}

// injectFault starts one fault, and arranges its end.
func (w *world) injectFault() {
	n := pick(w.plan, w.nodes)
	if w.plan.chance(0.3) {
		n = w.nodes[w.plan.IntN(w.Relays)]
	}
	l := pick(w.plan, n.wires)
	voter, ofGroup := w.top.faults(n)
	keeps := w.randomKeeps()
	fault := pick(w.plan, slices.Concat([]fault{
		{"kill", func() { n.crash(false) }, n.start},
		{"power loss", func() { n.crash(true) }, n.start},
		{"kill while filling in", func() { n.killIn = 1 + w.IntN(12) }, func() { n.killIn = 0; n.start() }},
		{"wipe", n.wipe, n.start},
		{"quick restarts", func() { n.restartQuickly(4) }, n.start},
		{"old disk", n.restoreOrBackUp, n.start},
		{"pause", n.pause, n.resume},
		{"cut", l.cut, l.mend},
		{"cut upwards", func() { l.up.cut = true }, l.mend},
		{"cut downwards", func() { l.down.cut = true }, l.mend},
		{"lag", func() { l.lag = w.upTo(90 * time.Second) }, l.mend},
		{"garble", func() { l.garbled = true }, l.mend},
		{"reset", l.reset, nothing},
		{"clock jump", n.jumpClock, nothing},
	}, ofGroup, []fault{
		{"change of keep", func() { n.keep(keeps) }, nothing},
		{"spoilt cache", func() { n.spoilCache(pick(w.dice, cacheFaults)) }, nothing},
	}))
	// Most faults are short, and a few outlast the hold.
	length := w.plan.upTo(w.plan.upTo(w.LongestFault))
	w.see(fault.name)
	w.result.Faults = append(w.result.Faults, fmt.Sprintf("%s: %s (%s, %s, %s) for %s",
		w.now.Round(time.Millisecond), fault.name, n.Name, l.to, voter, length.Round(time.Millisecond)))
	fault.begin()
	w.after(length, fault.end)
}

func (w *world) heal() {
	w.healed = true
	w.top.heal()
	for _, l := range w.network.wires {
		l.mend()
	}
	for _, n := range w.nodes {
		n.killIn = 0
		n.start()
		n.resume()
	}
}

func (n *node) copyOfDisk() *vfs.MemFS {
	return n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (n *node) wipe() {
	n.swapDisk(vfs.NewCrashableMem())
	n.newCacheDir()
}

func (n *node) swapDisk(disk *vfs.MemFS) {
	n.crash(false)
	n.disk = disk
	n.place++
}

// restartQuickly leaves joins on their way from processes that are dead, some of them slower than the next one's.
func (n *node) restartQuickly(times int) {
	w := n.w
	if times == 0 || w.healed {
		return
	}
	if n.crash(false); w.chance(0.3) {
		n.swapDisk(n.disk)
	}
	n.start()
	l := pick(w.dice, n.wires)
	w.after(w.upTo(time.Second), func() {
		if l.lag == 0 && !w.healed {
			l.lag = w.upTo(3 * time.Second)
		}
		w.after(w.upTo(2*time.Second), func() {
			l.mend()
			n.restartQuickly(times - 1)
		})
	})
}

func (n *node) restoreOrBackUp() {
	old := n.backup
	n.backup = n.copyOfDisk()
	if old != nil {
		n.swapDisk(old)
		n.w.see("restored")
	}
}

func (n *node) pause() {
	if p := n.process; p != nil {
		p.freeze()
		p.paused = true
	}
}

func (n *node) resume() {
	if p := n.process; p != nil {
		if frozenAt := time.Duration(p.frozenAt.Swap(0)); frozenAt != 0 {
			p.forCPU.Note(p.clock(), p.clock()-frozenAt)
		}
		p.program.resume()
	}
}

// jumpClock is a forward jump: the boot clock makes no other kind.
func (n *node) jumpClock() { n.offset.Add(int64(n.w.upTo(n.w.upTo(100 * time.Hour)))) }
