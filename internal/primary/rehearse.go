package primary

import (
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/store"
)

// rehearse refuses a write whose apply would read damaged refs, if this is the only voter. That commits all that it logs,
// and has nobody to copy from, so such a write would stop every later one. Any other verdict is left to the apply.
func (wr *writer) rehearse(w *command.Write) error {
	if !readsOtherRefs(w) && !wr.store.IsDamaged() || !wr.seat.standing().isOnlyVoter() {
		return nil
	}
	view := wr.store.View()
	defer view.Release()
	if err := wr.readAsApply(view, w); errors.Is(err, store.ErrCorrupt) {
		return fmt.Errorf("the write was not made: %w", err)
	}
	return nil
}

// readsOtherRefs reports whether the apply may be the first to meet damage. A mere move reads only what its writer has.
func readsOtherRefs(w *command.Write) bool {
	return w.Edit != nil || w.Scope != reflog.InDatabase ||
		slices.ContainsFunc(w.Updates, func(u reflog.Update) bool { return !u.Expect.Exists() || u.Renew })
}

func (wr *writer) readAsApply(view *store.View, w *command.Write) error {
	if w.Edit != nil { // only the apply works out which of these a decision changes
		for _, err := range view.Refs(w.Database, "") {
			if err != nil {
				return err
			}
		}
		return reflog.CheckDatabaseTwin(view, w.Database)
	}
	entry, err := wr.machine.Next(view, &command.Write{Proposal: w.Proposal})
	if err == nil {
		_, err = view.Head().Extend(entry, view)
	}
	return err
}
