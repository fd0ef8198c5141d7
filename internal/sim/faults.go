package sim

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// injectFault starts one fault, and arranges its end.
func (w *world) injectFault() {
	n, p := pick(w, w.nodes), w.primary
	if w.chance(0.3) {
		n = w.nodes[w.random.IntN(w.Relays)]
	}
	l, v := pick(w, n.wires), pick(w, p.voters)
	fault := pick(w, []struct {
		name       string
		begin, end func()
	}{
		{"kill", func() { n.crash(false) }, n.start},
		{"power loss", func() { n.crash(true) }, n.start},
		{"wipe", func() { n.swapDisk(vfs.NewCrashableMem()) }, n.start},
		{"quick restarts", func() { n.restartQuickly(4) }, n.start},
		{"old disk", n.restoreOrBackUp, n.start},
		{"pause", n.pause, n.resume},
		{"cut", func() { l.cutUp, l.cutDown = true, true }, l.mend},
		{"cut upwards", func() { l.cutUp = true }, l.mend},
		{"cut downwards", func() { l.cutDown = true }, l.mend},
		{"lag", func() { l.lag = w.upTo(90 * time.Second) }, l.mend},
		{"reset", l.reset, func() {}},
		{"clock jump", n.jumpClock, func() {}},
		{"leader's clock jump", func() { p.offset += w.upTo(1000 * time.Hour) }, func() {}},
		{"voter down", func() { v.down = true; v.below.each((*connection).close) }, func() { v.down = false }},
		{"no leader", p.depose, p.elect},
	})
	w.see(fault.name)
	fault.begin()
	// Most faults are short, and a few outlast the hold.
	w.after(w.upTo(w.upTo(w.LongestFault)), fault.end)
}

func (w *world) heal() {
	w.healed = true
	w.primary.elect()
	for _, v := range w.primary.voters {
		v.down = false
	}
	for _, n := range w.nodes {
		n.start()
		n.resume()
		for _, l := range n.wires {
			l.mend()
		}
	}
}

func (n *node) copyOfDisk() *vfs.MemFS {
	return n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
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
	l := pick(w, n.wires)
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
	if n.process != nil {
		n.process.paused = true
	}
}

func (n *node) resume() {
	if n.process != nil {
		n.process.resume()
	}
}

// jumpClock is a forward jump: the boot clock makes no other kind.
func (n *node) jumpClock() { n.offset += n.w.upTo(n.w.upTo(100 * time.Hour)) }

func (l *wire) mend() { l.cutUp, l.cutDown, l.lag = false, false, 0 }

func (l *wire) reset() {
	if l.connection != nil {
		l.connection.close()
	}
}
