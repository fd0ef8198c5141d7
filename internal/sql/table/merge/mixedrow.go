package merge

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// mixedRow makes one row of two that both sides have changed or added. All are in our layout.
type mixedRow struct {
	*rowMerger
	was, our, their layout.Row
	// winner, unless it is zero, has the cells that conflict. It names a side as the rowMerger has them now.
	winner Side
}

// mergeCells takes each column from the side that changed it, and tests the result.
func (r *rowMerger) mergeCells(ctx *sql.Context, base, ours, theirs layout.Row, winner Side) (layout.Row, error) {
	if table.HoldsDefinitions(r.name) {
		return layout.Row{}, errRedefined
	} else if err := r.refuseStrangers(ctx, base, ours, theirs); err != nil {
		return layout.Row{}, err
	}
	coder, mixed := r.writer.Coder, mixedRow{rowMerger: r, was: base, our: ours, their: theirs, winner: winner}
	values, err := coder.Decode(ctx, ours)
	for i := 0; i < len(values) && err == nil; i++ {
		err = mixed.mergeCell(ctx, i, values)
	}
	if err == nil {
		err = r.regenerate(ctx, values, base, ours, theirs)
	}
	if err == nil {
		err = strictly(ctx, func() error { return coder.Check(ctx, values) })
	}
	if err != nil {
		return layout.Row{}, err
	}
	return coder.Encode(ctx, values, layout.Row{})
}

// mergeCell takes values that have ours at a position.
func (m mixedRow) mergeCell(ctx *sql.Context, at int, values sql.Row) error {
	coder, column := m.writer.Coder, &m.ours.Layout.Columns[at]
	agree, err1 := coder.Same(ctx, at, m.our, m.their)
	theyKept, err2 := coder.Same(ctx, at, m.was, m.their)
	weKept, err3 := coder.Same(ctx, at, m.was, m.our)
	if err := errors.Join(err1, err2, err3); err != nil || column.Generated || agree {
		return err
	}
	doubtedByUs, doubtedByThem := m.doubts(at)
	if theyKept && m.was.Exists() && (!doubtedByThem || weKept) {
		return nil
	}
	theirs, err := column.Codec.Decode(ctx, &m.root.Storage, m.their.At(column.Place))
	if err != nil || weKept && m.was.Exists() && !doubtedByUs {
		values[at] = theirs
		return err
	}
	if column.OnUpdate != "" && types.IsTime(column.Codec.Type) && values[at] != nil && theirs != nil {
		if column.Order.Compare(m.our.At(column.Place), m.their.At(column.Place)) < 0 { // as stored, which is in UTC
			values[at] = theirs
		}
		return nil
	}
	if m.was.Exists() && !doubtedByUs && !doubtedByThem {
		if document, err := m.mergeDocument(ctx, column); document != nil || err != nil {
			values[at] = document
			return err
		}
	}
	switch {
	case m.winner == Theirs:
		values[at] = theirs
	case m.winner == Ours:
	case m.was.Exists():
		return rowClash("both sides changed " + column.Name + m.adviceOnMoves)
	default:
		return rowClash("both sides added it, with different values of " + column.Name)
	}
	return nil
}

// doubts says which sides may have put another column in the place of one, so that the other's value in it conflicts even
// with a cell that looks untouched. Without a winner such a row has been refused before.
func (m mixedRow) doubts(at int) (byUs, byThem bool) {
	if m.winner == 0 {
		return false, false
	}
	return slices.Contains(m.byUs.emptied, at),
		slices.Contains(m.byThem.emptied, sameColumn(m.ours.Layout, at, m.theirs.Layout))
}

// mergeDocument joins the changes to a JSON column. It gives nil for any other column, and if a conflict has no winner.
func (m mixedRow) mergeDocument(ctx *sql.Context, column *layout.Column) (sql.JSONWrapper, error) {
	var documents [3]jsondoc.Value
	for i, row := range []layout.Row{m.was, m.our, m.their} {
		field := row.At(column.Place)
		if len(field) == 0 || !types.IsJSON(column.Codec.Type) {
			return nil, nil
		}
		text, err := column.Codec.Content(ctx, &m.root.Storage, field)
		if err != nil {
			return nil, err
		}
		if documents[i], err = jsondoc.NewStored(text).ToInterface(ctx); err != nil {
			return nil, err
		}
	}
	base, preferred, other := documents[0], documents[1], documents[2]
	if m.winner == Theirs {
		preferred, other = other, preferred
	}
	merged, conflicts := jsondoc.ThreeWay(base, preferred, other)
	if conflicts && m.winner == 0 {
		return nil, nil
	}
	text, err := jsondoc.Marshal(merged)
	return jsondoc.NewStored(text), err
}
