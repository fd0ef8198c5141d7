package vcs

import (
	"iter"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

// The log's positions are cut into windows, at several levels, and a summary says what all moves of a branch in one window
// did. So a check passes over unrelated moves in a number of steps that grows with the logarithm of theirs. A summary only
// rules moves out: where it does not, or is missing, they are checked one by one.

const (
	summaryLevels = 5
	// A window of the lowest level has 1<<windowBits positions, and any other has 1<<fanOutBits of the level below.
	windowBits, fanOutBits = 6, 3
	// maxSummaryBytes bounds each list of keys in a summary.
	maxSummaryBytes = 512 << 10
)

// window has the positions after start, up to its end.
type window struct {
	ref   reflog.Ref
	level int
	start reflog.Position
}

// windowAfter gives the window that has the next position.
func windowAfter(ref reflog.Ref, level int, position reflog.Position) window {
	w := window{ref: ref, level: level}
	w.start = position - position%w.length()
	return w
}

func (w window) length() reflog.Position { return 1 << (windowBits + fanOutBits*w.level) }
func (w window) end() reflog.Position    { return w.start + w.length() }

// summary is of the moves after a position of its window, up to the end.
type summary struct {
	// touch has whereabouts only if it has those of all the moves.
	touch
	locks table.LockMark
	after reflog.Position
}

// joinSummaries takes the latest first.
func joinSummaries(parts []summary) (all summary) {
	var keys, whereabouts []overlap.Touched
	for _, part := range parts {
		keys, all.locks, all.after = append(keys, part.keys), all.locks|part.locks, part.after
		if part.whereabouts != nil {
			whereabouts = append(whereabouts, overlap.Touched(part.whereabouts))
		}
	}
	all.keys = overlap.JoinTouched(keys, maxSummaryBytes)
	if len(whereabouts) == len(parts) {
		all.whereabouts = overlap.Whereabouts(overlap.JoinTouched(whereabouts, maxSummaryBytes))
	}
	return all
}

// summaries has the latest of each level, so the many small ones do not push out the few that reach far back.
type summaries [summaryLevels]latest[window, summary]

// add takes the summary of a window, and makes those of the longer ones that end with it.
func (ss *summaries) add(w window, s summary) {
	ss[w.level].set(w, s)
	for w.level+1 < summaryLevels {
		parent := windowAfter(w.ref, w.level+1, w.start)
		if parent.end() != w.end() {
			return
		}
		parts := []summary{s}
		for s.after == w.start && w.start > parent.start {
			w.start -= w.length()
			var found bool
			if s, found = ss[w.level].get(w); !found {
				break
			}
			parts = append(parts, s)
		}
		w, s = parent, joinSummaries(parts)
		ss[w.level].set(w, s)
	}
}

// addStill takes whole windows in which a ref has not moved, and notes the fewest that cover them.
func (ss *summaries) addStill(ref reflog.Ref, still stretch) {
	for still.after < still.until {
		w := windowAfter(ref, summaryLevels-1, still.after)
		for w.level > 0 && (w.start != still.after || w.end() > still.until) {
			w = windowAfter(ref, w.level-1, still.after)
		}
		none := joinSummaries(nil)
		none.after, still.after = w.start, w.end()
		ss.add(w, none)
	}
}

// follow reports whether there is a summary of the first whole window after a position.
func (ss *summaries) follow(ref reflog.Ref, position reflog.Position) bool {
	_, found := ss.nextStep(ref, windowAfter(ref, 0, position).end(), func(summary) bool { return true })
	return found
}

// stretch has the positions after one, up to another.
type stretch struct{ after, until reflog.Position }

// inDoubtUpTo is inDoubt for all positions after one. What lies near the hole of a promotion is in doubt.
func (ss *summaries) inDoubtUpTo(
	head reflog.Head, ref reflog.Ref, after reflog.Position, rulesOut func(summary) bool,
) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		done := after
		for _, part := range (stretch{after, head.Position}).clearOf(head.Holes()) {
			if done < part.after && !yield(stretch{done, part.after}) {
				return
			}
			for doubted := range ss.inDoubt(ref, part, rulesOut) {
				if !yield(doubted) {
					return
				}
			}
			done = part.until
		}
		if done < head.Position {
			yield(stretch{done, head.Position})
		}
	}
}

// windowsOver gives the shortest windows that have a part of a hole.
func windowsOver(hole reflog.Hole) stretch {
	return stretch{windowAfter(reflog.Ref{}, 0, hole.After).start, windowAfter(reflog.Ref{}, 0, hole.Next).end()}
}

// clearOf lists the parts of a stretch that are left without the windowsOver some holes. Only those may be walked by windows.
func (s stretch) clearOf(holes reflog.Holes) (parts []stretch) {
	for _, hole := range holes {
		over := windowsOver(hole)
		if until := min(over.after, s.until); s.after < until {
			parts = append(parts, stretch{s.after, until})
		}
		s.after = max(s.after, over.until)
	}
	if s.after < s.until {
		parts = append(parts, s)
	}
	return parts
}

// inDoubt yields the parts of a stretch, in order, for which no summary rulesOut the moves of a ref. ss may be nil.
func (ss *summaries) inDoubt(ref reflog.Ref, whole stretch, rulesOut func(summary) bool) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		doubted := stretch{whole.after, whole.after}
		for doubted.until < whole.until {
			end, ruledOut := ss.nextStep(ref, doubted.until, rulesOut)
			end = min(end, whole.until)
			if ruledOut {
				if doubted.after < doubted.until && !yield(doubted) {
					return
				}
				doubted.after = end
			}
			doubted.until = end
		}
		if doubted.after < doubted.until {
			yield(doubted)
		}
	}
}

// nextStep gives the end of the longest window that is ruled out after a position, or else that of the shortest.
func (ss *summaries) nextStep(ref reflog.Ref, after reflog.Position, rulesOut func(summary) bool) (reflog.Position, bool) {
	for level := summaryLevels - 1; level >= 0 && ss != nil; level-- {
		w := windowAfter(ref, level, after)
		if s, found := ss[level].get(w); found && s.after <= after && rulesOut(s) {
			return w.end(), true
		}
	}
	return windowAfter(ref, 0, after).end(), false
}
