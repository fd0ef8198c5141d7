package table

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Side is one of the two sides of a merge.
type Side int

// The zero Side is neither.
const (
	Ours Side = iota + 1
	Theirs
)

// Winners says whose version of a clashing row a merge takes, whole. Its keys are tables' names in lower case,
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
func (c Choices) Merge(ctx *sql.Context, store Store, branches Branches) (Merged, error) {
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

// settle takes a change of theirs that clashes, and returns our row and the winner's.
func (r *rowMerger) settle(ctx *sql.Context, base, theirs layout.Row, winner Side) (ours, won layout.Row, err error) {
	added := theirs
	if base, theirs, err = r.convertBoth(ctx, base, theirs); err != nil {
		return ours, won, err
	}
	ours, identified, err := r.findOurs(ctx, base, theirs)
	if err == nil {
		base, theirs, err = r.withoutOldValues(ctx, base, theirs)
	}
	if err != nil {
		return ours, won, err
	}
	won, lost, loser := theirs, ours, r.ours
	if (winner == Ours) != r.swapped {
		won, lost, loser = ours, theirs, r.theirs
	}
	if !identified {
		err = r.checkWinnable(ctx, loser, base, lost)
	}
	if err == nil && !base.Exists() && !won.Exists() {
		if err = r.refuseValuesIn(ctx, slices.Concat(r.byUs.emptied, r.byUs.replaced), base, lost, won, ""); isConflict(err) {
			err = errDoubtedNewRow
		} else if err == nil { // the winner has never had the row, so it has no say in whether that stays
			err = r.refuseUnplaced(ctx, base, added)
		}
	}
	if err == nil && won.Exists() && !sameRow(won, ours) {
		err = r.check(ctx, won)
	}
	return ours, won, err
}

// ourRow finds our row for one of their changes.
func (r *rowMerger) ourRow(ctx *sql.Context, base, theirs layout.Row) (ours layout.Row, err error) {
	if base, theirs, err = r.convertBoth(ctx, base, theirs); err == nil {
		ours, _, err = r.findOurs(ctx, base, theirs)
	}
	return ours, err
}

// mergeDocument joins the changes to a JSON column. It gives nil for any other column, and if the changes clash.
func (r *rowMerger) mergeDocument(
	ctx *sql.Context, column layout.Column, base, ours, theirs layout.Row,
) (sql.JSONWrapper, error) {
	var documents [3]jsondoc.Value
	for i, row := range []layout.Row{base, ours, theirs} {
		field := row.At(column.Place)
		if len(field) == 0 || !types.IsJSON(column.Codec.Type) {
			return nil, nil
		}
		text, err := column.Codec.Content(ctx, &r.root.storage, field)
		if err != nil {
			return nil, err
		}
		if documents[i], err = jsondoc.NewStored(text).ToInterface(ctx); err != nil {
			return nil, err
		}
	}
	merged, ok := jsondoc.ThreeWay(documents[0], documents[1], documents[2])
	if !ok {
		return nil, nil
	}
	text, err := jsondoc.Marshal(merged)
	return jsondoc.NewStored(text), err
}

// Conflict is a row that both sides of a merge changed, in ways that do not join.
type Conflict struct {
	// Key is the row's stored key.
	Key                []byte
	Base, Ours, Theirs RowVersion
}

// RowVersion is a row on one side, in that side's layout. It is zero if the side lacks the row.
type RowVersion struct {
	Values sql.Row
	Copies uint64
}

// Conflicts yields the rows that would clash in one table, whose name must be as stored. If the table clashes
// as a whole, as when both sides changed its schema, the error is a *ClashError.
// The store takes only large values that merged.
func Conflicts(ctx *sql.Context, store Store, branches Branches, name string) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		m, err := newMerger(ctx, store, branches)
		if err == nil {
			m.preview = func(conflict Conflict) bool { return yield(conflict, nil) }
			err = m.mergeTable(ctx, name)
		}
		if err == nil && len(m.clashes) > 0 {
			err = &ClashError{Clashes: m.clashes}
		}
		if err != nil && !errors.Is(err, errPreviewEnded) {
			yield(Conflict{}, err)
		}
	}
}

// BaseColumns gives those of Conflict.Base. They are zero if no row of the table can clash.
func BaseColumns(ctx *sql.Context, store Store, branches Branches, name string) (columns Columns, _ error) {
	m, err := newMerger(ctx, store, branches)
	if err == nil {
		m.shape = func(l *layout.Layout) { columns = DiffSide{Name: name, Layout: l}.Columns(ctx) }
		err = m.mergeTable(ctx, name)
	}
	if errors.Is(err, errPreviewEnded) {
		err = nil
	}
	return columns, err
}

var errPreviewEnded = errors.New("no more conflicts are wanted")

// listConflicts takes the place of apply in a preview.
func (r *rowMerger) listConflicts(ctx *sql.Context) error {
	err := r.theirChanges(ctx, func(key []byte, base, theirs layout.Row) error {
		if _, _, err := r.resolve(ctx, base, theirs); !isConflict(err) {
			if err != nil && !isRowClash(err) {
				return err
			}
			return ctx.Err()
		}
		ours, err := r.ourRow(ctx, base, theirs)
		if err != nil {
			return err
		}
		return r.showConflict(ctx, key, base, ours, theirs)
	})
	if err != nil {
		return err
	}
	return r.ourOldValues(ctx, func(row doubtedRow) error {
		return r.showConflict(ctx, row.ours.Key, row.base, row.ours, row.base)
	})
}

func (r *rowMerger) showConflict(ctx *sql.Context, key []byte, base, ours, theirs layout.Row) error {
	conflict := Conflict{Key: key}
	var errs [3]error
	conflict.Base, errs[0] = r.version(ctx, r.base, base)
	conflict.Ours, errs[1] = r.version(ctx, r.ours, ours)
	conflict.Theirs, errs[2] = r.version(ctx, r.theirs, theirs)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if r.swapped {
		conflict.Ours, conflict.Theirs = conflict.Theirs, conflict.Ours
	}
	if !r.preview(conflict) {
		return errPreviewEnded
	}
	return nil
}

func (r *rowMerger) version(ctx *sql.Context, side *contents, row layout.Row) (v RowVersion, err error) {
	coder := r.coders[side.layout]
	if coder == nil {
		coder = r.writer.coder
	}
	v.Values, v.Copies, err = decodeCopies(ctx, coder, side.layout, row)
	return v, err
}

// isConflict tells the clashes that have a winner from those with a key or a check.
func isConflict(err error) bool {
	_, ok := errors.AsType[rowClash](err)
	return ok
}
