package checker

import (
	"cmp"
	"slices"
)

// bound is a position that a promise forbids a read to fall below.
type bound struct {
	promise  Promise
	position Position
}

func (j *judge) bounds(e *Event) []bound {
	bounds := []bound{
		{NeverBackwards, j.shown[e.Node].before(e.Call)},
		{BoundedStaleness, j.known.before(e.Call - cmp.Or(e.Read.MaxStaleness, j.header.MaxStaleness))},
	}
	if e.Read.MinPosition != 0 {
		bounds = append(bounds, bound{MinPosition, e.Read.MinPosition})
	}
	if e.Read.OwnWrite != 0 {
		bounds = append(bounds, bound{OwnWrites, e.Read.OwnWrite})
	}
	if e.Read.Latest {
		bounds = append(bounds, bound{Latest, j.known.before(e.Call)})
	}
	// A voter that has been removed is not waited for, and the record does not say when one was.
	if waited := j.waited.before(e.Call); waited != 0 && !slices.Contains(j.header.Voters, e.Node) {
		bounds = append(bounds, bound{Wait, waited})
	}
	return bounds
}

func (j *judge) checkRead(e *Event) {
	r := e.Read
	switch {
	case r.Outcome == Refused:
		return
	case r.Outcome == Broken:
		j.check(WholeData, j.damageExcuses(e), e, "the node could not read what it shows")
		return
	case r.Outcome == OK && (r.Garbled != "" || len(r.Tokens) != r.Count):
		j.check(WholeData, false, e, "rows are missing, surplus or garbled")
		return
	case r.Latest && r.Branch != "" && (!r.Bare || r.Outcome == Missing):
		j.addLatestRead(e)
	}
	if r.Position == 0 {
		j.checkUnplaced(e)
		return
	}
	for _, b := range j.bounds(e) {
		j.check(b.promise, r.Position >= b.position, e, "the read is older than position %d", b.position)
	}
	switch {
	case r.Position < j.log.start:
		j.check(OneHistory, r.Outcome == Missing || r.Branch == "" || r.Branch == RootBranch, e,
			"the branch was not yet made")
	case r.Position > j.log.end:
		j.check(OneHistory, !j.log.complete, e, "the log ends at %d", j.log.end)
	case r.Branch == "":
		j.check(OneHistory, r.Digest == j.log.digests[r.Position-j.log.start], e,
			"the branches are not those of this position")
	case r.Bare && r.Outcome == OK:
		j.check(WholeData, j.fits(r, j.log.at(r.Branch, r.Position)), e,
			"these are not the branch's rows at this position")
	default:
		j.checkBranch(e)
	}
}

// checkUnplaced judges an answer from an unknown position: it must be true of one that each promise allows.
func (j *judge) checkUnplaced(e *Event) {
	r := e.Read
	high := r.AtMost
	if high == 0 {
		high = j.log.end
	}
	if high > j.log.end || r.AtMost == 0 && !j.log.complete {
		return
	}
	newest, found := j.log.newest(r.Branch, high, func(s state) bool { return j.fits(r, s) })
	if r.Outcome == OK {
		j.check(WholeData, found, e, "up to position %d the branch never had these rows", high)
	}
	if !found {
		return
	}
	for _, b := range j.bounds(e) {
		j.check(b.promise, newest >= b.position, e, "the answer is true of no position from %d to %d", b.position, high)
	}
}

// fits reports whether a branch in this state could have given the read its answer.
func (j *judge) fits(r *Read, s state) bool {
	if r.Outcome == Missing || s.hash == "" {
		return r.Outcome == Missing && s.hash == ""
	}
	content := j.rows[s.hash]
	if content == nil {
		return true // the commit has no lawful origin, which is reported already
	}
	for i, got := range r.Tokens {
		if cell := r.First + i; content[cell] != got && (content[cell] != unsure || !j.mayHold(cell, got)) {
			return false
		}
	}
	return true
}

func (j *judge) checkBranch(e *Event) {
	r := e.Read
	want := j.log.at(r.Branch, r.Position).hash
	revived := r.Hash != want && r.Hash != "" && j.log.buried(r.Branch, r.Hash, r.Position)
	j.check(DeletedStaysDeleted, !revived, e, "this commit belongs to a deleted incarnation")
	j.check(OneHistory, r.Hash == want || revived, e, "at this position the branch is at %q", want)
	if r.Outcome != OK {
		return
	}
	content := j.rows[r.Hash]
	if content == nil {
		return // the commit has no lawful origin, which is reported already
	}
	whole := true
	for i, got := range r.Tokens {
		cell := r.First + i
		if content[cell] == unsure && j.mayHold(cell, got) {
			content[cell] = got // every later read of this commit must agree
		}
		whole = whole && content[cell] == got
	}
	j.check(WholeData, whole, e, "the commit holds %v", content[r.First:r.First+r.Count])
}

// mayHold reports whether any write that did not fail put the token into the row.
func (j *judge) mayHold(cell int, token Token) bool {
	w := j.tokens[token]
	return token == 0 || w != nil && w.Cell == cell && (w.Outcome == OK || w.Outcome == Unknown)
}
