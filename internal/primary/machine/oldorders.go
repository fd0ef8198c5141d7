package machine

import (
	"errors"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// Releases up to 9cc68fa kept forgotten names and mirrors in the notes, and changed them by orders that made no entry.
// Their Raft logs must replay to the same entries, so those orders still change the notes, until the first decision
// takes all of it into the log.

// oldEdit returns what an order of those releases asks for, if it is one.
func oldEdit(o *command.Order) (decision.Edit, bool) {
	edit := decision.Edit{Forget: o.Forget, Readmit: o.Readmit, Mirror: o.Mirror}
	return edit, o.Forget != "" || o.Readmit != "" || o.Mirror != nil
}

func (s *step) applyOldEdit(edit decision.Edit) error {
	if s.Decided.InLog {
		return errors.New("the voter that was asked runs an earlier release: upgrade it")
	}
	if name := edit.Forget; name != "" && !s.Decided.Forgotten.Has(name) &&
		!MayHaveJoined(s.Roster, s.checkpoint.Former, name) {
		return errors.New("no such follower has joined")
	}
	next, err := s.edited(edit)
	if err == nil {
		s.Decided, s.groupChanged = next, true
	}
	return err
}
