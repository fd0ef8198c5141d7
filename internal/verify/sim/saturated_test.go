package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/replication/roster"
)

// saturatedWait is long enough for a node to miss two heartbeats.
const saturatedWait = 1500 * time.Millisecond

// machine has relays and replicas that share too few cores. Each replica lists one relay.
type machine struct {
	*world
	relays, replicas []*node
	isSaturated      bool
}

func onSaturatedMachine(t *testing.T, do func(m *machine)) {
	const relays, replicas = 6, 12
	t.Parallel()
	var nodes []Placement
	for i := range relays {
		nodes = append(nodes, relay(fmt.Sprint("relay", i), "voter0"))
	}
	for i := range replicas {
		nodes = append(nodes, replica(fmt.Sprint("replica", i), fmt.Sprint("relay", i%relays)))
	}
	_, err := play(t, Scenario{
		Seed: 1, Voters: 1, Nodes: nodes, Limits: roster.Limits{Hold: time.Hour, MinHistory: time.Second},
		MaxStaleness: 30 * time.Second, CollectGap: time.Minute, Rate: 50 << 20, RegionRate: regionRate, Discover: true,
	}, func(w *world) {
		w.hushed = true
		w.primary.set("main", w.graph.Tree(shape))
		w.runFor(20 * time.Second)
		m := &machine{world: w, relays: w.nodes[:relays], replicas: w.nodes[relays:], isSaturated: true}
		for _, n := range w.nodes {
			m.starveAtRandom(n)
		}
		do(m)
	})
	require.NoError(t, err)
}

// starveAtRandom lets a node run for a fifth of the time.
func (m *machine) starveAtRandom(n *node) {
	m.after(m.upTo(saturatedWait/4), func() {
		if n.process.starved = m.isSaturated && !m.healed; n.process.starved {
			n.pause()
			m.after(m.upTo(saturatedWait), func() {
				n.resume()
				m.starveAtRandom(n)
			})
		}
	})
}

// unrest is what the replicas did in some time.
type unrest struct {
	changes, dials    int
	meanLag, worstLag time.Duration
}

// writeFor makes five commits a second.
func (m *machine) writeFor(d time.Duration) (u unrest) {
	const gap, looksPerCommit = 50 * time.Millisecond, 4
	dialsBefore, looks, parents := m.dials(), int(d/gap), map[*node]string{}
	for look := range looks {
		if look%looksPerCommit == 0 {
			m.primary.set("bot", m.graph.Tree(tinyCommit))
		}
		m.runFor(gap)
		for _, n := range m.replicas {
			parent, lag := n.process.followed(), m.lagOf(n)
			if look > 0 && parent != parents[n] {
				u.changes++
			}
			parents[n], u.meanLag, u.worstLag = parent, u.meanLag+lag/time.Duration(looks*len(m.replicas)), max(u.worstLag, lag)
		}
	}
	u.dials = m.dials() - dialsBefore
	return u
}

func (m *machine) dials() (count int) {
	for _, l := range m.network.wires {
		for _, n := range m.replicas {
			if l.from == n.Name {
				count += l.dials
			}
		}
	}
	return count
}

func TestReplicasOnASaturatedMachineSeldomChangeParent(t *testing.T) {
	onSaturatedMachine(t, func(m *machine) {
		m.writeFor(30 * time.Second)
		seen := m.writeFor(time.Minute)
		t.Logf("%d changes, %d dials, a mean lag of %s, and %s at worst", seen.changes, seen.dials, seen.meanLag, seen.worstLag)
		m.requireAtMost(seen.changes, 10*len(m.replicas), "changes of parent were made in a minute")
		m.requireAtMost(seen.dials, 25*len(m.replicas), "dials were made in a minute")
		m.requireAtMost(int(seen.worstLag.Milliseconds()), 6000, "ms of lag were seen")

		m.isSaturated = false
		m.runFor(time.Minute + backWithin) // the longest that a parent is avoided
		for _, n := range m.replicas {
			m.requireParent(n, n.Upstreams[0])
		}
		m.starve(starvedFor, m.relays[0])
		m.requireUnharmed(m.replicas, tinyCommit, noticedWithin)
	})
}

func TestReplicasOnASaturatedMachineStillLeaveAFailedRelay(t *testing.T) {
	faults := map[string]func(*node){"killed": func(n *node) { n.crash(false) }, "hung": (*node).pause}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			onSaturatedMachine(t, func(m *machine) {
				m.writeFor(30 * time.Second)
				m.isSaturated = false
				m.writeFor(2 * saturatedWait)
				for _, n := range m.relays[:len(m.relays)/2] {
					fault(n)
				}
				worst := m.writeFor(6 * time.Second).worstLag
				t.Log("the worst lag was", worst)
				m.requireAtMost(int(worst.Milliseconds()), 3000, "ms of lag were seen")
			})
		})
	}
}
