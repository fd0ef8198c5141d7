package checker

import (
	"slices"
	"sort"
)

// reference is the log as the feeds showed it, from the record's start up to its first hole.
type reference struct {
	start, end Position
	// complete is false if the log may go on past end.
	complete bool
	// entries and digests are indexed by position - start.
	entries [][]Change
	digests []uint64
	// lives has the states of each branch name, oldest first.
	lives map[string][]state
}

// state is a branch from one position on. A deleted branch has no hash and no incarnation.
type state struct {
	since       Position
	incarnation Position
	hash        string
}

func (r *reference) covers(p Position) bool { return r.start <= p && p <= r.end }

func (r *reference) changes(p Position) []Change { return r.entries[p-r.start] }

// upTo returns the states of a branch that began at or before p.
func (r *reference) upTo(branch string, p Position) []state {
	life := r.lives[branch]
	return life[:sort.Search(len(life), func(i int) bool { return life[i].since > p })]
}

func (r *reference) at(branch string, p Position) state {
	if life := r.upTo(branch, p); len(life) > 0 {
		return life[len(life)-1]
	}
	return state{}
}

// newest returns the highest position up to high at which the branch is in a state that fits.
func (r *reference) newest(branch string, high Position, fits func(state) bool) (p Position, found bool) {
	for _, s := range slices.Backward(r.upTo(branch, high)) {
		if fits(s) {
			return high, true
		}
		high = s.since - 1
	}
	return high, fits(state{})
}

// buried reports whether an incarnation that was deleted by position p once had this hash.
func (r *reference) buried(branch, hash string, p Position) bool {
	live := r.at(branch, p).incarnation
	return slices.ContainsFunc(r.upTo(branch, p), func(s state) bool { return s.hash == hash && s.incarnation != live })
}

// buildReference replays the delivered entries, and checks that each follows from those before it.
func (j *judge) buildReference() {
	h := j.header
	j.log = reference{
		start: h.Start, end: h.Start, entries: [][]Change{nil}, digests: []uint64{BranchDigest(RootBranch, h.Root)},
		lives: map[string][]state{RootBranch: {{h.Start, h.RootIncarnation, h.Root}}},
	}
	j.Branches = 1
	for e := j.delivered[h.Start+1]; e != nil; e = j.delivered[j.log.end+1] {
		j.replay(e)
	}
	j.Entries = int(j.log.end - j.log.start)
	j.log.complete = j.fed <= j.log.end
	for p := range j.delivered {
		// The table leaves out other databases' entries. If the voters were lost, no feed may have had time for those.
		j.log.complete = j.log.complete && (p <= j.log.end || j.cutShort)
	}
	j.check(Conclusive, j.log.complete, nil, "no feed delivered entry %d, so nothing after it was judged", j.log.end+1)
	j.log.complete = j.log.complete && !j.cutShort
}

func (j *judge) replay(e *Event) {
	log, p := &j.log, e.Delivery.Position
	digest := log.digests[len(log.digests)-1]
	for _, c := range e.Delivery.Changes {
		before, after := log.at(c.Branch, p), state{since: p}
		if c.Kind == Created {
			j.check(DeletedStaysDeleted, c.Incarnation == p, e, "a new branch has an old incarnation")
		} else {
			j.check(DeletedStaysDeleted, c.Incarnation == before.incarnation, e,
				"the live incarnation of %s is %d", c.Branch, before.incarnation)
		}
		follows := c.Old == before.hash && (c.Old == "") == (c.Kind == Created) && (c.New == "") == (c.Kind == Deleted)
		j.check(OneHistory, follows, e, "the entry does not follow from %s at %q", c.Branch, before.hash)

		if before.hash != "" {
			digest -= BranchDigest(c.Branch, before.hash)
			j.Branches--
		}
		if c.New != "" {
			after.incarnation, after.hash = c.Incarnation, c.New
			digest += BranchDigest(c.Branch, c.New)
			j.Branches++
		}
		log.lives[c.Branch] = append(log.lives[c.Branch], after)
	}
	log.entries, log.digests, log.end = append(log.entries, e.Delivery.Changes), append(log.digests, digest), p
}
