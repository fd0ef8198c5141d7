package consensus

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A voter that is killed leaves no Farewell. So one of three also notes its bounds in the machine's memory, before each vote
// or acknowledgement leaves. No disk takes that back. But a machine may be restored with the memory that it had between two
// runs, so the note counts as a farewell only if the one witness that it names can tell that no run has taken part since.
// Such a run would have needed one of these:
//
//   - An answer from the witness. So the witness keeps a Tally of the runs that ask, and the note has what that was.
//     A run adds itself to the note's Idle before it asks, and the witness's answers to those do not count. It first glances
//     at the tally, and moves the note's past the idle runs, so that no number of those uses the note up.
//   - An empty entry that the third voter has committed with the witness, or other members. So the witness names the latest
//     such entry that it has taken, which must be no later than the note's log. The first of a term vouches for nobody.
//   - A farewell at another witness. So a voter that leaves one names the same witness in its note.

// Tally counts how often one run of a voter has been asked by another run of some other voter than before.
type Tally struct{ Run, Askers uint64 }

// Note has the bounds of a run so far. One without a Last has none.
type Note struct {
	// Group is an ID, and the rest are Raft's IDs of the three voters.
	Group, Voter, Witness, Absent uint64
	Tally                         Tally
	Term                          uint64
	Last                          Point
	// Idle have asked the witness since, and had taken no part when they last wrote the note.
	Idle Runs
}

// Runs are the latest few, the latest first.
type Runs [8]uint64

func (r Runs) with(run uint64) Runs {
	copy(r[1:], r[:])
	r[0] = run
	return r
}

// Encode always gives the same number of bytes.
func (n Note) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, n) // all its fields have a fixed size
	return encoded
}

// DecodeNote gives the zero Note for any other bytes than those of one.
func DecodeNote(encoded []byte) (n Note) {
	if size, err := binary.Decode(encoded, binary.LittleEndian, &n); err != nil || size != len(encoded) {
		return Note{}
	}
	return n
}

// notes is a voter's part in that.
type notes struct {
	// keep is Config.KeepNote, and kept what that was last given.
	keep func(Note)
	kept Note
	// saved has the Term and Last of what is on the disk, and saving those of the write in progress.
	saved, saving Note
	witness       string
	// inherited is the last run's note, until this run takes part. bequest has the bounds of the farewell on which it then did.
	inherited, bequest Note
	// told has each voter's latest tally of this one's runs, until its connection is lost.
	told map[string]heardTally
	// lastChange is the index of the latest change of members that has entered the log.
	lastChange uint64

	// As a witness it knows who has asked, and the latest entry by which a run may have taken part without asking.
	askers  map[string]askers
	opening Point
}

type askers struct {
	latest Runs
	count  uint64
}

func (n *notes) countAsker(name string, run uint64) {
	if known := n.askers[name]; known.latest[0] != run {
		n.askers[name] = askers{latest: known.latest.with(run), count: known.count + 1}
	}
}

func (c *Core) tallyOf(name string) Tally {
	return Tally{Run: c.run, Askers: c.notes.askers[name].count}
}

type heardTally struct {
	Tally
	at ticks
}

func (c *Core) hearTally(from string, t Tally) {
	if t.Run == 0 {
		return
	}
	if known := c.notes.told[from]; known.Run == t.Run {
		t.Askers = max(t.Askers, known.Askers)
	}
	c.notes.told[from] = heardTally{t, c.now}
	c.chooseWitness()
}

// noteOpenings looks at entries as they enter the log.
func (c *Core) noteOpenings(entries []*pb.Entry) {
	for i, e := range entries {
		termBefore, err := c.log.term(e.GetIndex() - 1)
		if i > 0 {
			termBefore, err = entries[i-1].GetTerm(), nil
		}
		beginsTerm := err == nil && termBefore < e.GetTerm()
		if e.GetType() != pb.EntryNormal {
			c.notes.lastChange = e.GetIndex()
		} else if len(e.Data) > 0 || beginsTerm || c.node == nil || c.node.BasicStatus().RaftState == raft.StateLeader {
			continue
		}
		c.notes.opening = later(c.notes.opening, pointOf(e))
	}
}

// bounds is zero unless the voter has caught up since its start, or knows the bounds of its earlier runs.
func (c *Core) bounds() Note {
	switch {
	case c.node == nil || !c.state.Sound:
	case c.recovery.bound == Point{}:
		return Note{Term: c.state.Term, Last: c.log.last()}
	case c.notes.bequest != Note{}:
		return Note{Term: c.state.Term, Last: later(c.log.last(), c.notes.bequest.Last)}
	}
	return Note{}
}

func (c *Core) mustGlanceAt(name string) bool {
	return c.notes.inherited.Witness == idOf(name) && c.notes.inherited.Idle[0] != c.run
}

// claimNote takes the answer to a glance. The note then serves the next run too, if this one is killed before it takes part.
func (c *Core) claimNote(from string, tally Tally, a *Answer) {
	if a.Run != c.run || !c.mustGlanceAt(from) {
		return
	}
	note := &c.notes.inherited
	if note.knowsAll(tally, a.Askers) {
		note.Tally = tally
	}
	note.Idle = note.Idle.with(c.run)
	c.recovery.note = *note
	c.keepNote(Note{})
	c.probe(from)
}

// takePart precedes the run's first word to Raft. last is nil unless it stands in for an answer.
func (c *Core) takePart(last *Farewell) {
	c.notes.inherited, c.notes.bequest = Note{}, Note{}
	if last != nil {
		c.notes.bequest = Note{Term: last.Term, Last: last.Last}
	}
	c.keepNote(c.notes.bequest)
}

// chooseWitness keeps the witness unless it is gone or silent, and another voter is not.
func (c *Core) chooseWitness() {
	n, voters := &c.notes, c.checkpoint.Voters()
	for _, name := range voters {
		present, isThere := n.told[n.witness]
		if other, isHeard := n.told[name]; isHeard && c.leave == nil &&
			(!isThere || !slices.Contains(voters, n.witness) || other.at-present.at > silenceTicks) {
			n.witness = name
		}
	}
	c.writeNote()
}

func (c *Core) writeNote() {
	if c.disk.busy {
		c.keepNote(c.notes.saved)
	} else {
		c.keepNote(c.bounds())
	}
}

// keepNote takes only bounds that are on the disk. Others might name an entry that no voter has after a crash.
func (c *Core) keepNote(saved Note) {
	n := &c.notes
	if n.saved = saved; n.keep == nil {
		return
	}
	note := n.inherited
	voters := c.checkpoint.Voters()
	rest := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return name == c.name || name == n.witness })
	if n.saved != (Note{}) && len(voters) == 3 && len(rest) == 1 && n.lastChange <= c.checkpoint.Applied.Index {
		note = n.saved
		note.Group, note.Voter, note.Witness, note.Absent = c.checkpoint.Group.ID, c.id, idOf(n.witness), idOf(rest[0])
		note.Tally = n.told[n.witness].Tally
	}
	if note != n.kept {
		n.kept = note
		n.keep(note)
	}
}

// knowsAll reports whether only idle runs have asked the witness since the note.
func (n Note) knowsAll(tally Tally, askers Runs) bool {
	since := tally.Askers - n.Tally.Askers
	if tally.Run != n.Tally.Run || since > uint64(len(askers)) {
		return false
	}
	return !slices.ContainsFunc(askers[:since], func(run uint64) bool { return run == 0 || !slices.Contains(n.Idle[:], run) })
}

// withNote gives an answer the last run's note as its farewell, if it bears that out.
func (c *Core) withNote(from string, tally Tally, a *Answer) *Answer {
	n := c.recovery.note
	if a.Farewell != nil || n.Group != c.checkpoint.Group.ID || n.Voter != c.id || n.Witness != idOf(from) ||
		n.Absent != idOf(a.Third) || !n.knowsAll(tally, a.Askers) || n.Last.Before(a.Opening) {
		return a
	}
	borneOut := *a
	borneOut.Farewell = &Farewell{Term: n.Term, Last: n.Last, Absent: a.Third}
	return &borneOut
}
