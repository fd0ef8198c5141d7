package vcs

import "github.com/relaychain/relaychain/internal/model/repo"

// No client has seen the AUTO_INCREMENT values of a run that clashed, so the next run of that statement uses them again.

// maxDrawnRanges bounds what a transaction remembers. The values of further ranges are left as a gap.
const maxDrawnRanges = 64

// drawnRange has consecutive values that a transaction was given.
type drawnRange struct {
	counter repo.CounterName
	era     uint64
	valueRange
}

// noteDrawn follows each draw.
func (c counters) noteDrawn(name string, values valueRange) {
	t := c.tx
	if n := len(t.drawn); n > 0 && t.drawn[n-1].counter == c.name(name) && t.drawn[n-1].to == values.from {
		t.drawn[n-1].to = values.to
	} else if n < maxDrawnRanges {
		t.drawn = append(t.drawn, drawnRange{c.name(name), c.era(name), values})
	}
}

// noteUnused takes the end of the last draw, which may go to another transaction.
func (c counters) noteUnused(name string, values valueRange) {
	t := c.tx
	if n := len(t.drawn); n > 0 && t.drawn[n-1].counter == c.name(name) && t.drawn[n-1].to == values.to {
		t.drawn[n-1].to = values.from
	}
}

// Spare implements table.Counters. It drops the values of a counter that has begun anew.
func (c counters) Spare(name string) (from, to uint64) {
	for t := c.tx; len(t.spare) > 0; {
		next := t.spare[0]
		if t.spare = t.spare[1:]; next.counter == c.name(name) && next.era != 0 && next.era == c.era(name) {
			c.noteDrawn(name, next.valueRange)
			return next.from, next.to
		}
	}
	return 0, 0
}

// era changes whenever a counter begins anew. A follower goes by its ceiling. It is zero if that is unknown.
func (c counters) era(name string) uint64 {
	if group := c.tx.repo.node.Counters(); group != nil {
		return group.Counter(c.name(name)).Era
	}
	s, err := c.lockBorrowed(name)
	if err != nil {
		return 0
	}
	defer s.mu.Unlock()
	return uint64(s.life.Ceiling)
}
