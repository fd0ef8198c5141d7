package consensus

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

type entry = pb.Entry

// register is the state machine. A command swaps its value. An even value stands for a big commit: it needs a blob of
// that number, which travels outside the log, and which voters drop some time after the next one.
type register struct{ value, blob, hash uint64 }

type simMachine struct {
	Checkpoint
	register
}

func blobOf(data []byte) uint64 {
	if len(data) == 0 || binary.LittleEndian.Uint64(data)%2 == 1 {
		return 0
	}
	return binary.LittleEndian.Uint64(data)
}

// simDisk is what survives a crash.
type simDisk struct {
	log     Record
	machine simMachine
	blobs   map[uint64]bool
	// memory is the machine's in a copy that was made between two runs, and otherwise nil.
	memory *Note
}

func (d simDisk) has(blob uint64) bool { return blob == 0 || d.blobs[blob] }

func (d simDisk) clone() simDisk {
	d.log.Entries, d.blobs = slices.Clone(d.log.Entries), maps.Clone(d.blobs)
	return d
}

// simNode is a Host.
type simNode struct {
	*world
	name   string
	disk   simDisk
	copies []simDisk
	note   Note
	// forgetful is set from a rollback until the voter has its data back. forgotAt is the log's length at that time.
	forgetful bool
	forgotAt  uint64
	traced    string

	// core is nil while the node is down.
	core        *Core
	incarnation int
	pausedUntil time.Duration
	// Until rottenUntil the node believes that it has its blobs, and cannot serve them.
	rottenUntil time.Duration
	// slowApply is added to each job of the state machine.
	slowApply time.Duration
	// slowSync is added to each write of the Raft log.
	slowSync time.Duration
	// applied and saved are its milestones, if the scenario has slowDisks.
	applied, saved Point
	ownDelay       time.Duration
	// unheardBy names a voter that gets none of this run's messages, by any way.
	unheardBy string
	// unflushed are writes that a planted bug has reported as durable too soon.
	unflushed []Record
	machine   simMachine
	leases    map[uint64]int
	swaps     map[ID]*operation
	reads     map[uint64][]*operation
}

func (n *simNode) start() {
	if n.disk.blobs == nil {
		n.disk.blobs = map[uint64]bool{}
	}
	n.machine, n.leases, n.swaps, n.reads = n.disk.machine, map[uint64]int{}, map[ID]*operation{},
		map[uint64][]*operation{}
	var peers []string
	for _, peer := range n.nodes {
		peers = append(peers, peer.name)
	}
	n.incarnation++
	if n.disk.memory != nil {
		n.note, n.disk.memory = *n.disk.memory, nil
		n.reached["old memory"]++
	}
	var keepNote func(Note)
	if n.notes {
		keepNote = func(note Note) { n.note = DecodeNote(note.Encode()) }
	}
	n.core = New(Config{
		KeepNote: keepNote, Note: n.note, Reached: n.applied, Saved: n.saved,
		Name: n.name, Peers: peers, Checkpoint: n.machine.Checkpoint, Log: n.disk.clone().log,
		Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		Date: func([]byte) bool { return true }, OwnDelay: func() time.Duration { return n.ownDelay },
	}, n)
	if n.slowDisks {
		n.checkStartAfterSlowDisk()
	}
	n.every(TickInterval, func() {
		n.plant()
		n.core.Tick()
		n.plantAfterTick()
	})
	n.every(400*time.Millisecond, n.flush)
}

// crash loses all that is not on the disk. Those who are connected notice at once, unless the machine went with it.
func (n *simNode) crash() {
	n.core, n.unflushed, n.pausedUntil, n.unheardBy = nil, nil, 0, ""
	n.incarnation++
	if n.random.IntN(2) == 0 {
		n.hangUp()
	}
}

func (n *simNode) hangUp() {
	for _, other := range n.nodes {
		if n.connected(n, other) {
			other.after(3*n.latency/2, func() { other.core.Lost(n.name) })
		}
	}
}

// after runs do in this run of the node, once it is not paused.
func (n *simNode) after(d time.Duration, do func()) {
	incarnation := n.incarnation
	n.world.after(d, func() {
		switch {
		case n.incarnation != incarnation || n.core == nil:
		case n.now < n.pausedUntil:
			n.after(n.pausedUntil-n.now+time.Duration(n.random.IntN(1000))*time.Microsecond, do)
		default:
			do()
		}
	})
}

func (n *simNode) every(d time.Duration, do func()) {
	n.after(d-time.Duration(n.random.Int64N(int64(d/50))), func() {
		do()
		n.every(d, do)
	})
}

// shortTail is a few entries' worth of log, in bytes.
const shortTail = 2000

// flush saves the state machine, and sometimes compacts the log and drops blobs.
func (n *simNode) flush() {
	n.disk.machine = n.machine
	if n.core.fit() && !n.core.disk.busy && n.machine.Applied.Index >= n.last {
		n.forgetful = false
	}
	if n.random.IntN(4) > 0 || n.keepsLog {
		return
	}
	// Without faults a voter keeps a tail and its blobs, as the product does: a snapshot for being one entry behind
	// would lose the outcomes of the writes that it covers.
	keep := int64(shortTail)
	if !n.healed {
		maps.DeleteFunc(n.disk.blobs, func(blob uint64, _ bool) bool {
			return blob != n.machine.blob && n.leases[blob] == 0
		})
		keep = pick[int64](n.world, 0, shortTail, 50000)
	}
	index, _ := n.core.Surplus(keep)
	n.core.Compact(index)
	n.disk.log.Entries = slices.DeleteFunc(n.disk.log.Entries, func(e *entry) bool { return e.GetIndex() < index })
}

func (n *simNode) Send(to string, m Message) {
	if to != n.unheardBy && (m.Forward == nil || m.Forward.To != n.unheardBy) {
		n.send(n.name, to, m)
	}
}

func (n *simNode) Write(r Record) {
	saving := n.around(n.sync) + n.slowSync
	if n.bug == "acknowledge before the sync" {
		n.after(0, func() { n.core.Written() })
		n.unflushed = append(n.unflushed, r)
		n.after(saving, func() {
			n.disk.log.Merge(n.unflushed[0])
			n.unflushed = n.unflushed[1:]
		})
		return
	}
	// A crash can come after the write and before the news of it.
	n.after(saving/2, func() {
		n.disk.log.Merge(r)
		n.after(saving/2, func() { n.core.Written() })
	})
}

func (n *simNode) Secure(c Command) (func(), bool) {
	blob := blobOf(c.Data)
	if !n.disk.has(blob) && n.bug != "acknowledge without the data" {
		return nil, false
	}
	return n.lease(blob), true
}

func (n *simNode) lease(blob uint64) (release func()) {
	n.leases[blob]++
	return func() { n.leases[blob]-- }
}

func (n *simNode) fetch(from *simNode, blob uint64) bool {
	if n.connected(n, from) && from.disk.has(blob) && n.now >= from.rottenUntil {
		n.disk.blobs[blob] = true
	}
	return n.disk.has(blob)
}

func (n *simNode) Fetch(from string, c Command) {
	n.reached["fetch"]++
	n.after(n.around(2*n.latency+n.sync), func() {
		if n.fetch(n.node(from), blobOf(c.Data)) {
			n.core.Fetched(c.ID, true)
		} else {
			n.after(200*time.Millisecond+n.slowFailure, func() { n.core.Fetched(c.ID, false) })
		}
	})
}

func (n *simNode) Apply(entries []Committed) {
	n.after(n.around(time.Millisecond)+n.slowApply, func() {
		for i, e := range entries {
			blob := blobOf(e.Data)
			if !slices.ContainsFunc(n.nodes, func(other *simNode) bool { return n.fetch(other, blob) }) {
				if n.snapshot(pick(n.world, n.nodes...), e.Index) {
					n.core.Restored(n.machine.Checkpoint)
				} else {
					n.after(50*time.Millisecond, func() { n.Apply(entries[i:]) })
				}
				return
			}
			n.applyEntry(e)
		}
		n.core.Applied()
		if s := n.core.Status(); n.slowDisks && n.applied.Before(s.Applied) {
			n.applied, n.saved = s.Applied, s.Saved
		}
	})
}

func (n *simNode) applyEntry(e Committed) {
	m := &n.machine
	before := m.register
	if e.Index != m.Applied.Index+1 {
		violated("two histories: %s applied index %d after %d", n.name, e.Index, m.Applied.Index)
	}
	if m.Advance(e); len(e.Data) > 0 {
		m.value = binary.LittleEndian.Uint64(e.Data)
		m.hash = m.hash*31 + m.value
		if blob := blobOf(e.Data); blob != 0 {
			m.blob = blob
		}
	}
	if op := n.byValue[m.value]; len(e.Data) > 0 && op != nil && op.read != nil {
		if n.reached["premise held"]++; !op.read.wasCurrent && op.read.register != before {
			violated("stale read: the write at index %d rests on a state that was not current", e.Index)
		}
	}
	n.observe(n, e, before)
	if e.Membership != nil {
		n.disk.machine = n.machine
	}
	if op := n.swaps[e.ID]; op != nil {
		delete(n.swaps, e.ID)
		op.done, op.ended, op.found = true, n.now, before.value
		n.reached["swap"]++
	}
}

// snapshot may go back in the Raft log if the source was itself rolled back, but never to another value.
func (n *simNode) snapshot(from *simNode, atLeast uint64) bool {
	theirs := from.machine
	if !n.connected(n, from) || theirs.Group.IsZero() || theirs.Applied.Index < atLeast ||
		theirs.Applied.Index < n.machine.Applied.Index && theirs.register != n.machine.register ||
		!n.fetch(from, theirs.blob) {
		return false
	}
	n.machine, n.disk.machine = theirs, theirs
	n.reached["snapshot"]++
	return true
}

func (n *simNode) Copy(from string) {
	n.after(n.around(4*n.latency+4*n.sync), func() {
		n.snapshot(n.node(from), 0)
		n.after(n.around(time.Millisecond), func() { n.core.Restored(n.machine.Checkpoint) })
	})
}

func (n *simNode) Fail(id ID, err error) {
	if op := n.swaps[id]; op != nil && err.Error() == FalsePremise {
		if op.failed = true; op.index != 0 {
			violated("applied twice, or after it had failed: value %d was refused", op.value)
		}
		n.reached["false premise"]++
	}
	delete(n.swaps, id)
}

func (n *simNode) Confirm(round, _ uint64, _ Unsaved) {
	for _, earlier := range slices.Sorted(maps.Keys(n.reads)) {
		if earlier > round {
			return
		}
		for _, op := range n.reads[earlier] {
			if n.machine.Applied.Index < op.index && n.machine.register != n.states[op.index] {
				violated("stale read: %s is at index %d, and %d was applied before it began", n.name,
					n.machine.Applied.Index, op.index)
			}
			op.done, op.ended, op.found = true, n.now, n.machine.value
			n.reached["read"]++
		}
		delete(n.reads, earlier)
	}
}

const clientPatience = 4 * time.Second

func (n *simNode) swap(withBlob bool) *operation { return n.swapOn(Premise{}, withBlob) }

// swapUnproven reads the register without a round, and swaps it on the premise that what it read was current.
func (n *simNode) swapUnproven() {
	premise, index := n.core.Premise()
	if premise.Term == 0 || n.machine.Applied.Index < index {
		return
	}
	read := &unprovenRead{register: n.machine.register, wasCurrent: n.machine.register == n.states[n.last]}
	switch n.bug {
	case "take a write in a later term than it read in":
		if premise.After == 0 {
			premise.Term = 0
		}
	case "take a write that has missed another":
		premise.After = 0
	}
	n.swapOn(premise, false).read = read
}

// unprovenRead must have been current when it was made, or else be so when its write is applied.
type unprovenRead struct {
	register
	wasCurrent bool
}

func (n *simNode) swapOn(premise Premise, withBlob bool) *operation {
	op := &operation{value: uint64(2*len(n.operations) + 1), began: n.now}
	if withBlob {
		op.value++
		n.disk.blobs[op.value] = true
	}
	n.operations, n.byValue[op.value] = append(n.operations, op), op
	id, release := n.core.NextID(), n.lease(op.value)
	n.swaps[id] = op
	n.core.SubmitOn(premise, append(binary.LittleEndian.AppendUint64(nil, op.value), make([]byte, n.filler)...))
	n.after(clientPatience, func() {
		release()
		if n.swaps[id] == nil {
			return
		}
		delete(n.swaps, id)
		op.failed = !n.core.Abandon(id)
		if op.failed && op.index != 0 {
			violated("applied twice, or after it had failed: value %d was reported as failed", op.value)
		}
	})
	return op
}

func (n *simNode) read() *operation {
	op, round := &operation{began: n.now, index: n.last}, n.core.NextRound()
	n.operations, n.reads[round] = append(n.operations, op), append(n.reads[round], op)
	if n.bug == "a leader reads alone" && n.core.reign != nil && n.machine.Applied == n.core.log.last() {
		n.Confirm(round, 0, Unsaved{})
		return op
	}
	n.core.Read(n.premises && n.random.IntN(2) == 0)
	return op
}

// plant undoes one of the core's precautions.
func (n *simNode) plant() {
	c := n.core
	switch {
	case n.bug == "trust the disk" && c.node == nil && c.state.Sound:
		c.trust(0, Point{})
	case n.bug == "vote without catching up":
		c.recovery.bound = Point{}
	case n.bug == "forget what was proposed" && c.reign != nil:
		for _, s := range c.reign.sessions {
			clear(s.taken)
		}
	case n.bug == "resend into a new term at once":
		c.pending.expire(c.state.Term)
	}
}
