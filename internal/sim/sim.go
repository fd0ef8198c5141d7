// Package sim runs a whole cluster in one goroutine from a seed. The followers' decisions (protocol), the floor
// (roster), the log (ledger) and the stores with their collection (store) are production code; the clock, the network
// and the disks are simulated. The primary group is one reliable log behind several voters: its own simulation is in
// package consensus.
//
// A run has faults under churn, then heals, and must converge and fall quiet. The promises are checked at every step.
package sim

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/protocol/roster"
	"github.com/relaychain/relaychain/internal/sim/agenda"
)

// Scenario fixes a run completely.
type Scenario struct {
	Seed                     uint64
	Voters, Relays, Replicas int
	// Duration is how long faults and churn last.
	Duration     time.Duration
	Limits       roster.Limits
	MaxStaleness time.Duration
	// The mean times between changes, between faults, and between one node's collections.
	ChangeGap, FaultGap, CollectGap time.Duration
	// LongestFault bounds how long a fault lasts.
	LongestFault time.Duration
	// Loss, Duplication and Reordering are each a message's chance of that, until the cluster heals.
	Loss, Duplication, Reordering float64
}

// Random returns a small scenario of a few simulated minutes, in which holds run out.
func Random(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 0))
	seconds := func(from, to int) time.Duration { return time.Duration(from+r.IntN(to-from)) * time.Second }
	rate := func() float64 { return []float64{0, 0, 0.01, 0.1}[r.IntN(4)] }
	return Scenario{
		Seed: seed, Voters: 1 + 2*r.IntN(2), Relays: 1 + r.IntN(5), Replicas: 1 + r.IntN(6),
		Duration: seconds(120, 400), Limits: roster.Limits{Hold: seconds(5, 120), MinHistory: seconds(1, 20)}, MaxStaleness: seconds(2, 40),
		ChangeGap: seconds(2, 20) / 10, FaultGap: seconds(3, 20), CollectGap: seconds(3, 30), LongestFault: seconds(10, 150),
		Loss: rate(), Duplication: rate(), Reordering: rate(),
	}
}

// Result is what a run that kept every promise did.
type Result struct {
	Steps uint64
	// Seen counts notable events by name, so that a test can tell that the rare paths ran.
	Seen map[string]int
	// Trace is a hash of the run: the same scenario gives the same one.
	Trace uint64
}

// Violation is a broken promise.
type Violation struct {
	Seed   uint64
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("seed %d at %s: %s", v.Seed, v.At, v.Detail) }

type world struct {
	Scenario
	random *rand.Rand
	// now is true time, which no node can read.
	now    time.Duration
	events agenda.Agenda
	// healed ends faults, churn and message loss.
	healed bool

	graph   *chunktest.Graph
	primary *primary
	nodes   []*node
	feeders map[string]feeder

	result Result
}

// Run plays a scenario. Its error is a *Violation.
func Run(scenario Scenario) (result Result, err error) {
	w := &world{
		Scenario: scenario, random: rand.New(rand.NewPCG(scenario.Seed, 1)), graph: chunktest.NewGraph(scenario.Seed),
		feeders: map[string]feeder{}, result: Result{Seen: map[string]int{}},
	}
	defer func() {
		if failure := recover(); failure != nil {
			violation, ok := failure.(*Violation)
			if !ok {
				panic(failure)
			}
			err = violation
		}
	}()
	w.primary = newPrimary(w)
	w.buildTopology()
	w.repeat(w.ChangeGap, w.primary.change)
	w.repeat(w.FaultGap, w.injectFault)
	w.runUntil(w.Duration)
	w.heal()
	w.checkConvergence()
	return w.result, nil
}

// fail ends the run.
func (w *world) fail(format string, args ...any) {
	panic(&Violation{Seed: w.Seed, At: w.now, Detail: fmt.Sprintf(format, args...)})
}

// must ends the run on an error that no simulated fault can cause.
func (w *world) must(err error, who, doing string) {
	if err != nil {
		w.fail("%s cannot %s: %v", who, doing, err)
	}
}

// see counts an event, and adds it to the trace.
func (w *world) see(what string) {
	w.result.Seen[what]++
	trace := fnv.New64a()
	_, _ = fmt.Fprint(trace, w.result.Trace, w.now, what)
	w.result.Trace = trace.Sum64()
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

func (w *world) after(delay time.Duration, do func()) { w.events.Add(w.now+delay, do) }

// repeat calls do at uneven intervals until the cluster heals.
func (w *world) repeat(meanGap time.Duration, do func()) {
	w.after(time.Duration(w.random.ExpFloat64()*float64(meanGap)), func() {
		if !w.healed {
			do()
			w.repeat(meanGap, do)
		}
	})
}

func (w *world) runUntil(end time.Duration) {
	for w.events.Due(end) {
		at, do := w.events.Take()
		w.now = at
		w.result.Steps++
		do()
	}
	w.now = end
}
