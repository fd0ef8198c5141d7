package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/relaychain/relaychain/internal/verify/sim/agenda"
)

// world runs voters on simulated time. Everything in it follows from one seed.
type world struct {
	scenario
	random *rand.Rand
	now    time.Duration
	events agenda.Agenda
	nodes  []*simNode
	// cut has the directions in which the network is down.
	cut    map[[2]string]bool
	healed bool
	// slow has the directions in which it is late or narrow.
	slow map[[2]string]*slowLink
	// changingUntil spaces out changes of membership, so that each is judged by the one before.
	changingUntil time.Duration

	// history is the one log that all voters must apply, by index, and states the state machine after each entry.
	history     map[uint64]Committed
	states      map[uint64]register
	last        uint64
	memberships []Membership
	operations  []*operation
	byValue     map[uint64]*operation
	// reached counts rare paths, so that a test can tell that they ran.
	reached map[string]int
}

// scenario is drawn from the seed.
type scenario struct {
	voters, standbys int
	latency, sync    time.Duration
	loss, duplicate  float64
	faultGap         time.Duration
	// slowFailure is added to each fetch that fails, as when a large commit is damaged near its end.
	slowFailure time.Duration
	// filler is added to the bytes of each swap.
	filler int
	// badLinks adds late links and single cut ones to the faults, of which the others then have a smaller share.
	badLinks bool
	// cleanStops has faults that are aimed at farewells in the place of the usual ones.
	cleanStops bool
	// notes gives each machine a memory, which outlasts a crash.
	notes bool
	// keepsLog has no voter compact its log.
	keepsLog bool
	// premises has some writes do without a read round, and read rounds overlap.
	premises bool
	// slowDisks has each voter's disk slow now and then, and gives each start the milestones of the run before.
	slowDisks bool
	// bug names a planted fault.
	bug string
}

// violation is a broken promise. It is thrown as a panic, so that it ends the run wherever it is found.
type violation string

func violated(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func pick[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func newWorld(seed uint64, adjust func(*scenario)) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]string]bool{}, last: 1,
		slow:    map[[2]string]*slowLink{},
		history: map[uint64]Committed{}, states: map[uint64]register{}, byValue: map[uint64]*operation{},
		reached: map[string]int{},
	}
	const ms = time.Millisecond
	w.scenario = scenario{
		voters: pick(w, 1, 3, 3, 3, 5, 5), standbys: pick(w, 0, 0, 2),
		latency: pick(w, ms/10, 2*ms, 40*ms), sync: pick(w, ms/4, 5*ms, 60*ms),
		loss: pick(w, 0, 0.01, 0.1), duplicate: pick(w, 0, 0.05), faultGap: pick(w, 200*ms, 700*ms, 2000*ms),
	}
	if adjust != nil {
		adjust(&w.scenario)
	}
	var founders Membership
	for i := range w.voters + w.standbys {
		n := &simNode{world: w, name: string(rune('a' + i))}
		w.nodes = append(w.nodes, n)
		if i < w.voters {
			founders.Members = append(founders.Members, Member{Name: n.name})
		}
	}
	w.memberships = []Membership{founders}
	for _, n := range w.nodes[:w.voters] {
		n.disk.machine.Checkpoint, n.disk.log = Found(0, nil, founders)
	}
	for _, n := range w.nodes {
		n.start()
	}
	return w
}

func (w *world) after(d time.Duration, do func()) { w.events.Add(w.now+d, do) }

// around returns a time near d, and while there are faults, now and then a far longer one.
func (w *world) around(d time.Duration) time.Duration {
	if !w.healed && w.random.IntN(100) == 0 {
		return time.Duration(w.random.Int64N(int64(pick(w, 20*d, 20*d, 3*time.Second))))
	}
	return d/2 + time.Duration(w.random.Int64N(int64(d)))
}

// maxEvents is over ten times what a run takes.
const maxEvents = 1_000_000

// runUntil reports whether done came true within limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.now < end; {
		if done() {
			return true
		}
		if w.events.Added() > maxEvents {
			violated("a storm of messages: %s", w.describe())
		}
		at, do := w.events.Take()
		w.now = at
		do()
		if *trace {
			w.traceChanges()
		}
	}
	return false
}

func (w *world) traceChanges() {
	for _, n := range w.nodes {
		if now := n.describe(); now != n.traced {
			fmt.Println(w.now, now)
			n.traced = now
		}
	}
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *world) node(name string) *simNode { return w.nodes[name[0]-'a'] }

func (w *world) membership() Membership { return w.memberships[len(w.memberships)-1] }

func (w *world) connected(from, to *simNode) bool {
	return to.core != nil && !w.cut[[2]string{from.name, to.name}] && !w.cut[[2]string{to.name, from.name}]
}

// send may deliver to a later run of the receiver, or after the sender's death, which no connection would.
func (w *world) send(from, to string, m Message) {
	data, err := m.Append(nil)
	if err != nil {
		violated("encode: %v", err)
	}
	if w.cut[[2]string{from, to}] || !w.healed && w.random.Float64() < w.loss {
		return
	}
	if m.Forgot {
		w.reached["progress reset"]++
	}
	if m.Answer != nil && m.Answer.Farewell != nil {
		w.reached["testimony"]++
	}
	deliver := func() {
		parsed, err := ParseMessage(data)
		if err != nil {
			violated("decode: %v", err)
		}
		n := w.node(to)
		n.after(0, func() { n.core.Receive(from, parsed) })
	}
	if m.Forward != nil {
		w.reached["detour"]++
	}
	if delay, arrives := w.travel(w.slow[[2]string{from, to}], m.Bulky(), len(data)); arrives {
		w.after(delay, deliver)
	}
	if w.random.Float64() < w.duplicate {
		w.after(w.around(10*w.latency), deliver)
	}
}

// operation is a client's swap of the register, or if value is zero, its read.
type operation struct {
	value, found uint64
	began, ended time.Duration
	// index is where a swap was applied, and for a read the highest index that anyone had applied when it began.
	index uint64
	// failed means that the client was told that the swap did not happen.
	failed, done bool
	// read is set for a swap on a premise.
	read *unprovenRead
}

// observe checks an entry that a voter has applied against the one history.
func (w *world) observe(n *simNode, e Committed, before register) {
	if known, ok := w.history[e.Index]; ok {
		if known.Point != e.Point || known.ID != e.ID || w.states[e.Index] != n.machine.register {
			violated("two histories: %s applied %v at index %d, and another %v", n.name, e.Point, e.Index, known.Point)
		}
		return
	}
	if e.Index != w.last+1 {
		violated("two histories: %s skipped to index %d", n.name, e.Index)
	}
	w.history[e.Index], w.states[e.Index], w.last = e, n.machine.register, e.Index
	w.checkSaved(e)
	if e.Membership != nil {
		w.memberships = append(w.memberships, *e.Membership)
		w.reached["membership"]++
	}
	if len(e.Data) == 0 {
		return
	}
	op := w.byValue[n.machine.value]
	if op.index != 0 || op.failed {
		violated("applied twice, or after it had failed: value %d at index %d", op.value, e.Index)
	}
	op.index, op.found = e.Index, before.value
}

// checkSaved demands that an entry and its blob are on the disks of a majority by the time that anyone applies it.
// The leader may have been one change of membership behind, and a disk that was rolled back counts as if it were not.
func (w *world) checkSaved(e Committed) {
	for _, membership := range w.memberships[max(0, len(w.memberships)-2):] {
		voters, saved := membership.Voters(), 0
		for _, name := range voters {
			n := w.node(name)
			logged := slices.ContainsFunc(n.disk.log.Entries, func(have *entry) bool {
				return pointOf(have) == e.Point
			})
			if n.forgotAt >= e.Index-min(e.Index, forgetWindow) && n.forgotAt != 0 || n.forgetful ||
				logged && n.disk.has(blobOf(e.Data)) {
				saved++
			}
		}
		if saved > len(voters)/2 {
			return
		}
	}
	violated("not saved: index %d was applied before a majority had it", e.Index)
}

// forgetWindow is how many entries a leader may have under way when one of its followers is rolled back.
const forgetWindow = 100

func (w *world) checkLinearizable() {
	var history []porcupine.Operation
	for _, op := range essential(w.operations) {
		ended := op.ended
		if !op.done {
			ended = w.now + 1
		}
		// A swap whose outcome stayed unknown counts if it happened.
		if op.done || op.value != 0 && op.index != 0 {
			history = append(history, porcupine.Operation{
				Input: op.value, Output: op.found, Call: int64(op.began), Return: int64(ended),
			})
		}
	}
	model := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, output any) (bool, any) {
			if input == uint64(0) {
				return state == output, state
			}
			return state == output, input
		},
	}
	if result := porcupine.CheckOperationsTimeout(model, history, 20*time.Second); result != porcupine.Ok {
		violated("not linearizable: %s", result)
	}
}

// essential keeps, of the reads that found one value, the first to end and the last to begin. Values are unique, so
// the rest fit if those do; and Porcupine would try every subset of them.
func essential(operations []*operation) []*operation {
	first, last := map[uint64]*operation{}, map[uint64]*operation{}
	for _, op := range operations {
		if op.value == 0 && op.done {
			last[op.found] = op
			if first[op.found] == nil || op.ended < first[op.found].ended {
				first[op.found] = op
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(operations), func(op *operation) bool {
		return op.value == 0 && op != first[op.found] && op != last[op.found]
	})
}
