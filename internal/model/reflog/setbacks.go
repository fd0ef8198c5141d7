package reflog

import "fmt"

// Setback is a stretch of the log that a promotion kept, although it undid a change of the entry at Since for want of
// its commit. Every position in it showed that change, so no later state is as new as any of them. A reader of the log
// can still go on from there, since the undoing is an entry too.
type Setback struct {
	Since Position `json:"since"`
	// Next is the position of the entry that undid the change.
	Next Position `json:"next"`
}

// Setbacks are those of one history.
type Setbacks []Setback

// Check fails if a position lies in a setback.
func (setbacks Setbacks) Check(position Position) error {
	for _, s := range setbacks {
		if s.Since <= position && position < s.Next {
			return fmt.Errorf("a part of position %d was lost in a promotion, which undid a change of position %d "+
				"whose data no survivor had, and went on at %d", position, s.Since, s.Next)
		}
	}
	return nil
}
