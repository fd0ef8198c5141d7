package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/verify/sim/agenda"
)

// ctx is for the director's own calls, none of which waits for another node.
var ctx = context.Background()

type world struct {
	Scenario
	// plan draws the topology and the faults, and nothing whose order depends on goroutines. dice draws the rest.
	dice
	plan dice
	// dir has the files that are real: those of caches.
	dir string
	// openFiles has the files that stores have created in memory, and not closed. See watchedDisk.
	openFiles sync.Map

	// now is true time, which no node can read.
	now    time.Duration
	began  time.Time
	events agenda.Agenda
	mail   mailbox
	// healed ends faults, churn and message loss.
	healed bool
	// votersLost keeps the voters down, whatever fault ends meanwhile.
	votersLost bool

	graph *chunktest.Graph
	truth truth
	// rolledBack are the roots of shipments that never landed.
	rolledBack []chunk.Addr
	top        top
	// primary is top if that is the stand-in, and else nil.
	primary *primary
	// authority is nil beside the stand-in.
	authority *peer.Authority
	nodes     []*node
	network   network
	// programs counts those that have yet to end, the killed ones included.
	programs sync.WaitGroup
	// hushed keeps clients from beginning transactions.
	hushed bool
	// watching has the followers that start measure their pauses themselves. See process.forCPU.
	watching bool

	result Result
	// laggingUntil is when the last frame arrives that a lag has held. It holds up those behind it, also after the fault.
	laggingUntil time.Duration
}

// Run plays a scenario. Its error is a *Violation.
func Run(t *testing.T, scenario Scenario) (Result, error) {
	return play(t, scenario, func(w *world) {
		w.repeat(w.dice, w.ChangeGap, w.top.change)
		w.repeat(w.plan, w.FaultGap, w.injectFault)
		if w.BurstGap > 0 {
			w.repeat(w.dice, w.BurstGap, w.primary.burst)
		}
		w.runUntil(w.Duration)
		if w.LosesVoters {
			w.checkSurvivors()
		}
		if g, isReal := w.top.(*realGroup); isReal {
			w.heal()
			g.checkService()
		}
	})
}

// play starts a cluster and runs a script on it. The cluster must then heal.
func play(t *testing.T, scenario Scenario, script func(*world)) (result Result, err error) {
	dir := t.TempDir()
	synctest.Test(t, func(*testing.T) {
		w := &world{
			Scenario: scenario, dice: newDice(scenario.Seed, 1), plan: newDice(scenario.Seed, 2), dir: dir,
			began: time.Now(),
			mail:  mailbox{arrived: make(chan struct{}, 1)}, graph: chunktest.NewGraph(scenario.Seed),
			network: newNetwork(), truth: newTruth(),
			result: Result{Seen: map[string]int{}},
		}
		err = violationOf(func() {
			if scenario.Real != nil {
				w.top = newRealGroup(w)
			} else {
				w.primary = newPrimary(w)
				w.top = w.primary
			}
			w.buildTopology()
			script(w)
			w.heal()
			w.checkConvergence()
		})
		if leak := violationOf(w.shutDown); err == nil {
			err = leak
		}
		result = w.result
	})
	return result, err
}

func violationOf(do func()) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			violation, ok := failure.(*Violation)
			if !ok {
				panic(failure)
			}
			err = violation
		}
	}()
	do()
	return nil
}

// shutDown demands that every program ends, and closes its files. Package synctest finds any goroutine that is left.
func (w *world) shutDown() {
	for _, p := range w.network.listening {
		p.kill(true)
	}
	ended := make(chan struct{})
	go func() {
		w.programs.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		w.fail("a program has not ended a minute after it was told to")
	}
	if w.top != nil {
		w.top.close()
	}
	synctest.Wait()
	w.checkNoOpenFiles(w.dir)
	w.checkNoUnnamedFiles()
}

// fail ends the run. Only the director may call it.
func (w *world) fail(format string, args ...any) {
	panic(&Violation{Seed: w.Seed, At: w.now, Detail: fmt.Sprintf(format, args...), Faults: w.result.Faults})
}

// must ends the run on an error that no simulated fault can cause.
func (w *world) must(err error, who, doing string) {
	if err != nil {
		w.fail("%s cannot %s: %v", who, doing, err)
	}
}

// see counts an event.
func (w *world) see(what string) { w.result.Seen[what]++ }

func (w *world) after(delay time.Duration, do func()) { w.events.Add(w.now+delay, do) }

// repeat calls do at uneven intervals until the cluster heals.
func (w *world) repeat(d dice, meanGap time.Duration, do func()) {
	w.after(time.Duration(d.ExpFloat64()*float64(meanGap)), func() {
		if !w.healed {
			do()
			w.repeat(d, meanGap, do)
		}
	})
}

func (w *world) runFor(d time.Duration) { w.runUntil(w.now + d) }

func (w *world) runUntil(end time.Duration) {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		w.now = time.Since(w.began)
		for _, do := range w.mail.take() {
			do()
		}
		switch {
		case w.events.Due(w.now):
			_, do := w.events.Take()
			w.result.Steps++
			do()
		case w.now >= end:
			return
		default:
			alarm.Reset(w.events.Next(end) - w.now)
			select {
			case <-alarm.C:
			case <-w.mail.arrived:
			}
		}
	}
}

// mailbox has what other goroutines want the director to do.
type mailbox struct {
	mu      sync.Mutex
	posted  []func()
	arrived chan struct{}
}

// post may be called from any goroutine, and never blocks.
func (w *world) post(do func()) {
	w.mail.mu.Lock()
	defer w.mail.mu.Unlock()
	w.mail.posted = append(w.mail.posted, do)
	parallel.Wake(w.mail.arrived)
}

func (m *mailbox) take() (posted []func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	posted, m.posted = m.posted, nil
	return posted
}

// ask posts a question, and waits until the director calls answer, which it may do later.
func ask[T any](ctx context.Context, w *world, question func(answer func(T, error))) (value T, err error) {
	type reply struct {
		value T
		err   error
	}
	replies := make(chan reply, 1)
	w.post(func() { question(func(value T, err error) { replies <- reply{value, err} }) })
	select {
	case r := <-replies:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) upTo(longest time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(longest) + 1))
}

func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }
