package reflog

import (
	"fmt"
	"slices"
)

// Hole is the positions that a promotion skipped. Whatever another history has there is lost to this one.
type Hole struct {
	// After is the last position that the promotion kept, and Next the first of the new epoch.
	After Position `json:"after"`
	Next  Position `json:"next"`
}

// Holes are those of one history, in rising order. Any arithmetic on positions must go through them.
type Holes []Hole

// LostError says that a position lies in a hole.
type LostError struct {
	Position Position
	Hole     Hole
}

func (e *LostError) Error() string {
	return fmt.Sprintf("position %d was lost in a promotion, which kept the log up to %d and went on at %d",
		e.Position, e.Hole.After, e.Hole.Next)
}

// Check fails with a *LostError if a position lies in a hole.
func (holes Holes) Check(position Position) error {
	for _, hole := range holes {
		if hole.After < position && position < hole.Next {
			return &LostError{Position: position, Hole: hole}
		}
	}
	return nil
}

// Count is the number of entries in (after, last].
func (holes Holes) Count(after, last Position) uint64 {
	if last <= after {
		return 0
	}
	count := last - after
	for _, hole := range holes {
		if from, to := max(after, hole.After), min(last, hole.Next-1); from < to {
			count -= to - from
		}
	}
	return uint64(count)
}

// Back returns the position that leaves n entries up to last, or zero if there are not so many. It is in no hole.
func (holes Holes) Back(last Position, n uint64) Position {
	for _, hole := range slices.Backward(holes) {
		if last >= hole.Next {
			since := uint64(last-hole.Next) + 1
			if n < since {
				break
			}
			n -= since
		}
		last = min(last, hole.After)
	}
	return last - min(last, Position(n))
}

// epochs lists the epochs that h knows its history to have, oldest first.
func (h Head) epochs() []Epoch { return append(slices.Clip(h.Earlier), h.Epoch) }

// Holes lists what the promotions of this history have skipped, however much of the log was pruned.
func (h Head) Holes() (holes Holes) {
	if !h.Epoch.leaps() {
		return nil
	}
	for _, epoch := range h.epochs() {
		if epoch.leaps() {
			holes = append(holes, Hole{After: epoch.After, Next: epoch.Start})
		}
	}
	return holes
}

// CheckKept fails with a *LostError if a promotion has undone a position.
func (h Head) CheckKept(position Position) error {
	if position == 0 || position >= h.Epoch.Start {
		return nil
	}
	return h.Holes().Check(position)
}

// Includes reports whether a position that was read in the epoch with that number is known to belong to h's history.
func (h Head) Includes(number uint64, position Position) bool {
	return h.CheckKept(position) == nil && slices.ContainsFunc(h.epochs(), func(e Epoch) bool {
		return number == e.Number || e.Continues(number, position)
	})
}

// Excludes reports whether the epochs show that a mark is no part of h's history. The mark's epoch must not be the
// later one.
func (h Head) Excludes(mark Mark) bool {
	for _, epoch := range slices.Backward(h.epochs()) {
		if epoch.Number <= mark.Epoch.Number {
			return epoch != mark.Epoch
		}
		if mark.Position > epoch.kept() || epoch.Skips(mark.Epoch.Number) {
			return true
		}
	}
	return false
}
