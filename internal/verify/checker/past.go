package checker

import (
	"slices"
	"sort"
	"time"
)

// PastRead is one query for all rows of Branch as they were at a time. Any error is a lawful answer to it.
type PastRead struct {
	Branch string    `json:"branch"`
	At     time.Time `json:"at"`

	// Position is the one that the query read at, for whoever looks into a violation.
	Position Position `json:"position,omitempty"`
	Tokens   []Token  `json:"tokens,omitempty"`
	Error    string   `json:"error,omitempty"`
}

// orderTimes prepares for checkPastRead. It stops at the first entry whose time no consumer was told.
func (j *judge) orderTimes() {
	for p := j.log.start + 1; p <= j.log.end && !j.made[p].IsZero(); p++ {
		j.latestTimes = append(j.latestTimes, j.made[p])
	}
	j.earliestTimes = slices.Clone(j.latestTimes)
	for i, last := 1, len(j.latestTimes)-1; i <= last; i++ {
		if j.latestTimes[i].Before(j.latestTimes[i-1]) {
			j.latestTimes[i] = j.latestTimes[i-1]
		}
		if j.earliestTimes[last-i].After(j.earliestTimes[last-i+1]) {
			j.earliestTimes[last-i] = j.earliestTimes[last-i+1]
		}
	}
}

// positionsAt returns the positions that the log may have been at, at a time. They are one, unless a clock jumped back.
func (j *judge) positionsAt(t time.Time) (low, high Position) {
	upTo := func(times []time.Time) Position {
		return j.log.start + Position(sort.Search(len(times), func(i int) bool { return times[i].After(t) }))
	}
	return upTo(j.latestTimes), upTo(j.earliestTimes)
}

// checkPastRead compares an answer with the whole log, so also with entries that its node lacked or were yet to come.
func (j *judge) checkPastRead(e *Event) {
	r := e.PastRead
	low, high := j.positionsAt(r.At)
	switch {
	case r.Error != "":
		j.Steps["refused as of a time"]++
		return
	case low == j.log.start || high == j.log.start+Position(len(j.latestTimes)):
		return // the record does not reach that far
	}
	rows := &Read{Outcome: OK, Tokens: r.Tokens}
	newest, found := j.log.newest(r.Branch, high, func(s state) bool { return j.fits(rows, s) })
	j.check(AsOf, len(r.Tokens) == Cells && found && newest >= low, e,
		"at that time the log was at position %d, and the branch at %q", high, j.log.at(r.Branch, high).hash)
}
