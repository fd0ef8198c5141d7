package checker

import (
	"math"
	"slices"
)

// rows is the content of a commit.
type rows [Cells]Token

// unsure stands for a row that one of several unanswered commits may have written.
const unsure Token = math.MaxUint32

// mayHaveLanded reports whether the write can be the cause of an entry that no client knows as its own.
func (w *Write) mayHaveLanded() bool {
	return w.Outcome == Unknown || w.Outcome == OK && (w.Position == 0 || w.mayChangeNothing())
}

// mayChangeNothing reports whether the write succeeds on a branch that is at its target already. It then gives the
// position that it read, which may be another write's.
func (w *Write) mayChangeNothing() bool { return w.Op == Force || w.Op == Reset }

// explains reports whether an entry with these changes is what the write asked for.
func (j *judge) explains(w *Write, changes []Change) bool {
	if w.Op == Rename {
		if len(changes) != 2 {
			return false
		}
		gone, made := changes[0], changes[1]
		if gone.Kind != Deleted {
			gone, made = made, gone
		}
		return gone.Kind == Deleted && gone.Branch == w.Branch && made.Kind == Created && made.Branch == w.NewName &&
			gone.Old == made.New
	}
	if len(changes) != 1 || changes[0].Branch != w.Branch {
		return false
	}
	switch c := changes[0]; w.Op {
	case Create:
		return c.Kind == Created && c.New == w.Target
	case Force:
		return c.Kind != Deleted && c.New == w.Target
	case Reset:
		return (c.Kind == Moved || c.Kind == Forced) && c.New == w.Target
	case Delete:
		return c.Kind == Deleted
	default:
		return c.Kind == Moved && j.rows[c.New] == nil
	}
}

// checkWrites pairs entries with writes, one to one, and works out the content of each commit on the way.
func (j *judge) checkWrites() {
	confirmed := map[Position]*Event{}
	open := map[string][]*Event{} // by branch
	for _, e := range j.writes {
		switch w := e.Write; {
		case w.mayHaveLanded():
			open[w.Branch] = append(open[w.Branch], e)
			if w.Position != 0 {
				j.checkAtTarget(e)
			}
		case w.Outcome == OK && !j.log.covers(w.Position):
			j.check(ConfirmedIsSaved, !j.log.complete, e, "the log ends at %d", j.log.end)
		case w.Outcome == OK && confirmed[w.Position] != nil:
			j.check(ConfirmedIsSaved, false, e, "%+v was confirmed at the same position", *confirmed[w.Position].Write)
		case w.Outcome == OK:
			confirmed[w.Position] = e
		}
		j.addAnswer(e)
	}

	causes, effects := map[Position][]*Event{}, map[*Event][]Position{}
	var unclaimed []Position
	for p := j.log.start + 1; p <= j.log.end; p++ {
		changes := j.log.changes(p)
		if e := confirmed[p]; e != nil && j.checkConfirmed(e) || len(changes) == 0 {
			continue
		}
		unclaimed = append(unclaimed, p)
		causes[p] = j.possibleCauses(p, open)
		for _, e := range causes[p] {
			effects[e] = append(effects[e], p)
		}
		j.deriveRows(changes, causes[p])
		j.addUnclaimed(p, causes[p])
	}

	entries := newMatching(causes)
	for _, p := range unclaimed {
		j.check(OnlyWhatWasSent, entries.add(p), j.delivered[p],
			"only a failed write, or one that has landed already, asked for this")
	}
	// If a pairing covers all entries and another covers all confirmed writes, then some pairing covers both.
	writes := newMatching(effects)
	for _, e := range j.writes {
		if w := e.Write; j.log.complete && w.Outcome == OK && w.Position == 0 && !w.mayChangeNothing() {
			j.check(ConfirmedIsSaved, writes.add(e), e, "no entry has this write")
		}
	}
}

// checkAtTarget checks the position of a write that may have changed nothing.
func (j *judge) checkAtTarget(e *Event) {
	w := e.Write
	if !j.log.covers(w.Position) {
		j.check(ConfirmedIsSaved, !j.log.complete, e, "the log ends at %d", j.log.end)
		return
	}
	hash := j.log.at(w.Branch, w.Position).hash
	j.check(ConfirmedIsSaved, hash == w.Target, e, "at that position the branch is at %q", hash)
	j.check(Latest, w.Position >= j.known.before(e.Call), e, "a later position was seen before the write was sent")
}

// checkConfirmed reports whether a write is the entry at the position that its client was told.
func (j *judge) checkConfirmed(e *Event) bool {
	w := e.Write
	changes := j.log.changes(w.Position)
	saved := j.explains(w, changes)
	j.check(ConfirmedIsSaved, saved, e, "the log has %v at that position", changes)
	if !saved {
		return false
	}
	j.check(OnlyWhatWasSent, j.known.before(e.Call) < w.Position, e, "the entry was seen before the write was sent")
	if w.Op == Commit && w.Base != 0 {
		j.checkIsolation(e, changes[0])
	}
	j.deriveRows(changes, []*Event{e})
	return true
}

func (j *judge) checkIsolation(e *Event, landed Change) {
	w := e.Write
	base := j.log.at(w.Branch, w.Base)
	j.check(Isolation, base.incarnation == landed.Incarnation, e,
		"the transaction began on incarnation %d and landed on %d", base.incarnation, landed.Incarnation)
	if read, replaced := j.rows[base.hash], j.rows[landed.Old]; read != nil && replaced != nil {
		was, is := read[w.Cell], replaced[w.Cell]
		j.check(Isolation, was == is || was == unsure || is == unsure, e,
			"it overwrote token %d, which it never saw", is)
	}
}

// possibleCauses lists the open writes that ask for the entry at p, and were sent before anyone saw it.
func (j *judge) possibleCauses(p Position, open map[string][]*Event) []*Event {
	var causes []*Event
	changes, seen := j.log.changes(p), j.known.reached(p)
	for _, c := range changes {
		for _, e := range open[c.Branch] {
			if w := e.Write; e.Call <= seen && (w.Position == 0 || w.Position == p) && j.explains(w, changes) {
				causes = append(causes, e)
			}
		}
	}
	return causes
}

// deriveRows gives the content of the commit that one of these writes made, if they are commits.
func (j *judge) deriveRows(changes []Change, causes []*Event) {
	commits := slices.DeleteFunc(slices.Clone(causes), func(e *Event) bool { return e.Write.Op != Commit })
	parent := j.rows[changes[0].Old]
	if len(commits) == 0 || parent == nil {
		return
	}
	content := *parent
	for _, e := range commits {
		content[e.Write.Cell] = unsure
	}
	if len(commits) == 1 {
		content[commits[0].Write.Cell] = commits[0].Write.Token
	}
	j.rows[changes[0].New] = &content
}

// matching gives each left a right of its own, by augmenting paths.
type matching[L, R comparable] struct {
	edges map[L][]R
	taken map[R]L
}

func newMatching[L, R comparable](edges map[L][]R) matching[L, R] {
	return matching[L, R]{edges, map[R]L{}}
}

// add reports whether left can be served along with all that were added before.
func (m matching[L, R]) add(left L) bool { return m.augment(left, map[R]bool{}) }

func (m matching[L, R]) augment(left L, tried map[R]bool) bool {
	for _, right := range slices.Backward(m.edges[left]) {
		if tried[right] {
			continue
		}
		tried[right] = true
		if rival, taken := m.taken[right]; !taken || m.augment(rival, tried) {
			m.taken[right] = left
			return true
		}
	}
	return false
}
