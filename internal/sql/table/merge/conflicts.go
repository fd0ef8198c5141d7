package merge

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Side is one of the two sides of a merge.
type Side int

// The zero Side is neither.
const (
	Ours Side = iota + 1
	Theirs
)

// Winners says whose version of a conflicting cell a merge takes. Its keys are tables' names in lower case,
// and AnyTable. Clashes of schemas, unique keys and checks have no winner.
type Winners map[string]Side

// AnyTable stands for the tables that Winners does not name.
const AnyTable = ""

func (w Winners) of(table string) Side {
	if side, named := w[strings.ToLower(table)]; named {
		return side
	}
	return w[AnyTable]
}

// Choices are what the user has decided for a merge.
type Choices struct {
	Winners  Winners
	Pairings []Pairing
}

// Merge is like the function in the mode MergeBranches, and settles the rows that clash. It fails if a pairing is of no use.
func (c Choices) Merge(ctx *sql.Context, store table.Store, branches Branches) (Merged, error) {
	m, err := newMerger(ctx, store, branches)
	if err != nil {
		return Merged{}, err
	}
	m.winners, m.pairings = c.Winners, slices.Clone(c.Pairings)
	m.statedSources = map[string][2][]int{}
	m.replayable = m.changesOnlyRows() && len(c.Pairings) == 0
	root, err := m.run(ctx)
	return Merged{Root: root, Replayable: m.replayable, Retagged: m.retagged, EditBytes: m.editBytes}, err
}

// winner names a side as r has them now. It is zero if the user has chosen none.
func (r *rowMerger) winner() Side {
	chosen := r.winners.of(r.nameInFlags)
	if chosen == 0 || !r.swapped {
		return chosen
	}
	return Ours + Theirs - chosen
}

// settle takes a change of theirs that clashes, and returns our row and what it is to become. The winner has the whole
// row only if the sides do not have two versions of one row.
func (r *rowMerger) settle(ctx *sql.Context, base, theirs layout.Row) (ours, won layout.Row, err error) {
	r.trial.noteConflict()
	added := theirs
	if err := r.refuseHollowWin(ctx, base, theirs); err != nil {
		return ours, won, err
	} else if base, theirs, err = r.convertBoth(ctx, base, theirs); err != nil {
		return ours, won, err
	}
	ours, identified, err := r.findOurs(ctx, base, theirs)
	if err != nil {
		return ours, won, err
	}
	won, lost, loser := theirs, ours, r.ours
	if r.winner() == Ours {
		won, lost, loser = ours, theirs, r.theirs
	}
	if !identified {
		err = r.checkWinnable(ctx, loser, base, lost)
	}
	if err == nil && !base.Exists() && !won.Exists() {
		if err = r.refuseValuesIn(ctx, r.byUs.emptied, base, lost, won); isConflict(err) {
			err = errDoubtedNewRow
		} else if err == nil { // the winner has never had the row, so it has no say in whether that stays
			err = r.refuseLostValues(ctx, r.lost, base, added)
		}
	}
	switch {
	case err != nil:
	case identified && ours.Exists() && theirs.Exists():
		won, err = r.mixOrTake(ctx, base, ours, theirs)
	case won.Exists() && !table.SameRow(won, ours):
		err = r.check(ctx, won)
	}
	return ours, won, err
}

// mixOrTake gives the winner the cells that conflict, or all if the two rows may have nothing in common but their key.
func (r *rowMerger) mixOrTake(ctx *sql.Context, base, ours, theirs layout.Row) (layout.Row, error) {
	if base.Exists() && r.keptAs == "" {
		if mixed, err := r.mergeCells(ctx, base, ours, theirs, r.winner()); !errors.Is(err, errAnotherTable) && !errors.Is(err, errRedefined) {
			return mixed, err
		}
	}
	if r.winner() == Ours {
		return ours, nil
	}
	return theirs, r.check(ctx, theirs)
}

// isConflict tells the clashes that have a winner from those with a key or a check.
func isConflict(err error) bool {
	_, ok := errors.AsType[rowClash](err)
	return ok
}
