package sim

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

var (
	globeReplicas = flag.Int("globe", 0, "measure so many replicas in twelve regions; see journal/a-thousand-replicas.md")
	globeLoad     = flag.Duration("globe-load", time.Second, "for how long those get 200 changes a second")
)

// site is a region with two relays. They follow those of the site above, or the voters, which are in the first site.
type site struct {
	name, above         string
	latitude, longitude float64
}

// A replica in Sydney, Singapore or Mumbai is five hops from the voters.
var sites = []site{
	{"virginia", "", 39, -77}, {"saopaulo", "virginia", -24, -47}, {"oregon", "virginia", 46, -120},
	{"tokyo", "oregon", 36, 140}, {"sydney", "tokyo", -34, 151}, {"singapore", "tokyo", 1, 104},
	{"dublin", "", 53, -6}, {"frankfurt", "dublin", 50, 9}, {"stockholm", "frankfurt", 59, 18},
	{"capetown", "frankfurt", -34, 18}, {"bahrain", "frankfurt", 26, 51}, {"mumbai", "bahrain", 19, 73},
}

// arc is the angle between two sites, seen from the middle of the earth.
func arc(a, b site) float64 {
	const degree = math.Pi / 180
	sinA, cosA := math.Sincos(a.latitude * degree)
	sinB, cosB := math.Sincos(b.latitude * degree)
	return math.Acos(min(1, sinA*sinB+cosA*cosB*math.Cos((a.longitude-b.longitude)*degree)))
}

// distance makes the longest round trip, from São Paulo to Tokyo, 220 ms.
func distance(a, b int) time.Duration {
	return time.Duration(float64(110*time.Millisecond) * arc(sites[a], sites[b]) / arc(sites[1], sites[3]))
}

func aroundTheGlobe(replicas int) (nodes []Placement) {
	add := func(region int, p Placement) {
		p.Region = region
		nodes = append(nodes, p)
	}
	relaysOf := func(site string, first int) []string {
		if site == "" {
			return []string{fmt.Sprint("voter", first), "voter2"}
		}
		return []string{fmt.Sprint(site, first%2), fmt.Sprint(site, (first+1)%2)}
	}
	for region, s := range sites {
		for i, name := range relaysOf(s.name, 0) {
			add(region, relay(name, relaysOf(s.above, i)...))
		}
	}
	for i := range replicas {
		region := len(sites) - 1 - i%len(sites)
		add(region, replica(fmt.Sprint("replica", i), relaysOf(sites[region].name, i/len(sites))...))
	}
	return nodes
}

// globe is a world that is being measured.
type globe struct {
	*world
	t        *testing.T
	replicas []*node
}

// The simulator charges nothing for work, so the times are those of the links and of the protocol's own waits.
func TestReplicasAroundTheGlobe(t *testing.T) {
	if *globeReplicas == 0 {
		t.Skip("a measurement, which needs -globe")
	}
	const gigabit = 125_000_000
	_, err := play(t, Scenario{
		Seed: 1, Voters: 3, Nodes: aroundTheGlobe(*globeReplicas), Discover: true, Distance: distance,
		Limits: roster.Limits{Hold: time.Hour, MinHistory: 16 * time.Second}, MaxStaleness: 30 * time.Second,
		CollectGap: 10 * time.Minute, Rate: gigabit, RegionRate: gigabit,
	}, func(w *world) {
		w.hushed = true
		g := globe{w, t, w.nodes[2*len(sites):]}
		g.phase("start", g.awaitAChange)
		g.phase("survey", func() { w.runFor(25 * time.Second) })
		g.phase("idle", func() { w.runFor(6 * time.Second) })
		g.phase("reads of the latest", g.readLatest)
		g.phase("200 changes a second", g.load)
		g.phase("all links reset", g.resetLinks)
		g.phase("a second without a leader", g.changeLeader)
		g.phase("all replicas move to other machines", g.moveReplicas)
		w.runFor(8 * time.Second)
		g.forgetAsMany()
		g.phase("idle, with as many names forgotten", func() { w.runFor(2 * time.Second) })
		g.forget(nil)
	})
	require.NoError(t, err)
}

// phase prints how long do takes, and the traffic meanwhile of the voters together, of a relay with five regions below
// it, of one with only its own, and of a replica.
func (g globe) phase(name string, do func()) {
	began, counted := g.now, newTraffic(g.world, "voter", "dublin0", "mumbai0", "replica0")
	g.network.tap = counted.add
	do()
	g.network.tap = nil
	g.t.Logf("%s: %s\n%s", name, (g.now - began).Round(time.Millisecond), counted.perSecond(g.now-began))
}

// awaitAChange makes one, and waits until every node shows it and has a proof that it asked for since.
func (g globe) awaitAChange() {
	began := g.now
	g.primary.set("main", g.graph.Tree(shape))
	for _, n := range g.nodes {
		g.await(n.Name+" has a new proof", time.Minute, func() bool {
			return n.isCurrent() && n.process.follower.Status().Staleness <= g.now-began
		})
	}
}

func (g globe) resetLinks() {
	for _, l := range g.network.wires {
		l.reset()
	}
	g.timeChanges(g.awaitAChange)
}

func (g globe) changeLeader() {
	leader := g.primary.voters[0]
	leader.stop()
	g.primary.depose()
	g.runFor(time.Second)
	g.primary.elect()
	g.timeChanges(g.awaitAChange)
	g.await("the new leader has heard all", time.Minute, func() bool { return g.primary.tracker.HeardAll(&g.primary.roster) })
	leader.start()
}

// moveReplicas makes each the rival of its own last process, until that counts as silent.
func (g globe) moveReplicas() {
	for _, n := range g.replicas {
		n.crash(true)
		n.start()
	}
	g.awaitAChange()
}

func (g globe) forgetAsMany() {
	var names decision.Forgotten
	for i := range g.replicas {
		names = append(names, fmt.Sprintf("retired-%05d", i))
	}
	g.forget(names)
}

func (g globe) forget(names decision.Forgotten) {
	g.primary.roster.ShutOut(names)
	g.primary.roster.Rules.Version++
	g.primary.publishRoutes()
	g.runFor(3 * time.Second)
}

func (g globe) load() {
	g.timeChanges(func() {
		for end := g.now + *globeLoad; g.now < end; g.runFor(time.Second / 200) {
			g.primary.set(g.primary.randomBranch(), g.graph.Tree(shape))
		}
		g.awaitCurrent(g.replicas...)
	})
}

// timeChanges prints the lag to the last replica of the changes that do makes and waits for.
func (g globe) timeChanges(do func()) {
	var mu sync.Mutex
	shownByAll, from := map[reflog.Position]time.Duration{}, g.primary.truth.head()
	var limit time.Duration
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for _, n := range g.replicas {
		limit = max(limit, distance(0, n.Region))
		go func(p *process) {
			for seen := from; watching.Err() == nil; {
				changed := p.store.Changed()
				mu.Lock()
				for ; seen < p.store.Head().Position; seen++ {
					shownByAll[seen+1] = time.Since(g.began)
				}
				mu.Unlock()
				_ = parallel.Await(watching, changed) // the loop checks it
			}
		}(n.process)
	}
	do()
	mu.Lock()
	defer mu.Unlock()
	var lags []time.Duration
	for position, at := range shownByAll {
		lags = append(lags, at-g.primary.truth.at(position).at)
	}
	g.t.Logf("lag to the last replica: %s; the limit is %s", spread(lags), limit.Round(100*time.Microsecond))
}

// readLatest has the first replica, which is five hops down, read with a new proof again and again.
func (g globe) readLatest() {
	const reads = 20
	var waits []time.Duration
	p := g.replicas[0].process
	p.tasks.Go(func() {
		for range reads {
			began := time.Now()
			view, err := p.follower.Read(p.life, repo.Need{Latest: true})
			took := time.Since(began)
			g.post(func() {
				g.must(err, p.Name, "read the latest")
				view.Release()
				waits = append(waits, took)
			})
		}
	})
	g.await("the reads end", time.Minute, func() bool { return len(waits) == reads })
	g.t.Logf("a read of the latest: %s", spread(waits))
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("least %s, p50 %s, p99 %s, worst %s of %d", at(0), at(50), at(99), at(100), len(times))
}
