package write

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// upsert changes the row that is in the way of a new one.
func (in *insertion) upsert(ctx *sql.Context, rival sql.UniqueKeyError, values, found sql.Row) (err error) {
	if !rival.IsPK {
		in.editor.ProtectKey(ctx, values) // a row with that primary key would have come first
		if rival.Existing, err = in.firstRival(ctx, values); err != nil {
			return err
		}
	}
	before := rival.Existing
	after, changed := in.editor.Sketch.Revision(before)
	if after == nil {
		if after, changed, err = in.revise(ctx, before, slices.Concat(before, values, found)); err != nil {
			return err
		}
	}
	in.noteKey(after)
	if err := in.editor.Revise(ctx, in.coder, before, after, changed); err != nil {
		return err
	}
	if changed {
		in.wrote = true
		in.result.RowsAffected += 2
	} else if countsFoundRows(ctx) {
		in.result.RowsAffected++
	}
	return in.give(ctx, after)
}

// revise gives a stored row as ON DUPLICATE KEY UPDATE leaves it. That is the start of row, on which the
// assignments are evaluated, and which begins with a copy of before.
func (in *insertion) revise(ctx *sql.Context, before, row sql.Row) (after sql.Row, changed bool, err error) {
	after = row[:len(before):len(before)]
	for _, a := range in.onDuplicate {
		if after[a.column], err = in.assigned(ctx, in.coder, a, row, after); err != nil {
			return nil, false, err
		}
	}
	changed, err = in.coder.Revise(ctx, before, after, in.updated)
	return after, changed, err
}

// firstRival gives the row that an upsert changes, if its primary key is free. MySQL tries the unique keys without
// NULLs first, and otherwise goes by the order of their declaration, which Dolt's format does not keep.
func (in *insertion) firstRival(ctx *sql.Context, values sql.Row) (sql.Row, error) {
	if err := in.editor.OpenWriter(ctx); err != nil {
		return nil, err
	}
	w := in.editor.Writer
	row, err := w.Coder.Encode(ctx, values, layout.Row{})
	if err != nil {
		return nil, err
	}
	var first layout.Row
	var through, alsoThrough *layout.Index
	var free []*table.IndexWriter
	for _, ix := range w.Indexes {
		rival, err := w.RivalIn(ctx, ix, row)
		switch {
		case err != nil:
			return nil, err
		case !rival.Exists():
			if ix.Index.Unique && !ix.Index.HasNull(ix.After) {
				free = append(free, ix)
			}
		case through == nil || rankOf(w, ix.Index) < rankOf(w, through):
			first, through, alsoThrough = rival, ix.Index, nil
		case rankOf(w, ix.Index) == rankOf(w, through) && !bytes.Equal(rival.Key, first.Key):
			alsoThrough = ix.Index
		}
	}
	if alsoThrough != nil {
		return nil, hook.Unsupported("the new row matches one row of %s through key %s and another through %s, so "+
			"ON DUPLICATE KEY UPDATE cannot choose; UPDATE the one that is meant",
			w.Name, through.Name, alsoThrough.Name)
	}
	for _, ix := range free { // a row under such a key would have come first
		if reads := in.editor.CheckedReads(); reads != nil && through != nil &&
			rankOf(w, ix.Index) <= rankOf(w, through) {
			reads.AddPrefix(w.Name, ix.Index, len(ix.Index.Declared), ix.After)
		}
	}
	return w.Coder.Decode(ctx, first)
}

// rankOf orders unique keys as MySQL does: those without NULLs come first, and within each kind those without prefixes.
func rankOf(w *table.Writer, index *layout.Index) (rank int) {
	if slices.ContainsFunc(index.Declared, func(i int) bool { return w.Table.Layout.Columns[i].Nullable }) {
		rank += 2
	}
	if len(index.PrefixLengths) > 0 {
		rank++
	}
	return rank
}

// bindOnDuplicate points the references of ON DUPLICATE KEY UPDATE at their places. The engine knows no place for the
// query's row, and reads its values from the new row instead.
func (in *insertion) bindOnDuplicate(ctx *sql.Context, node *plan.InsertInto, source sql.Node) error {
	if !node.OnDupExprs.HasUpdates() {
		return nil
	}
	l, width := in.coder.Layout, len(in.coder.Layout.Columns)
	values, isListed := source.(*plan.Values)
	place := func(field *expression.GetField) int {
		own := l.ColumnByName(field.Name())
		switch {
		case own >= 0 && reflog.SameName(field.Table(), in.coder.Table):
			return own
		case !isListed:
			if at := placeIn(source.Schema(ctx), field); at >= 0 {
				return 2*width + at
			}
		default:
			for name, alias := range values.ColumnNames {
				if reflog.SameName(alias, field.Name()) {
					return width + l.ColumnByName(name)
				}
			}
		}
		if own >= 0 && (isListed || field.Table() == planbuilder.OnDupValuesPrefix) {
			return width + own
		}
		return -1
	}
	bind := func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if column, isInserted := execution.InsertedColumn(e); isInserted {
			at := l.ColumnByName(column.Name())
			return expression.NewGetField(width+at, l.Columns[at].Codec.Type, column.Name(),
				true), transform.NewTree, nil
		}
		field, ok := e.(*expression.GetField)
		if !ok {
			return e, transform.SameTree, nil
		}
		at := place(field)
		if at < 0 {
			return nil, transform.SameTree, sql.ErrColumnNotFound.New(field.Name())
		}
		return field.WithIndex(at), transform.NewTree, nil
	}
	for _, e := range node.OnDupExprs.ExplicitUpdateExprs() {
		set := e.(*expression.SetField)
		value := set.RightChild
		if _, isDefault := value.(*expression.Wrapper); !isDefault {
			var err error
			if value, _, err = transform.Expr(ctx, value, bind); err != nil {
				return err
			}
		}
		a, err := newAssignment(ctx, in.coder, l.ColumnByName(set.LeftChild.(*expression.GetField).Name()), value)
		if err != nil {
			return err
		}
		in.onDuplicate = append(in.onDuplicate, a)
	}
	in.updated = columnsOf(in.onDuplicate)
	return nil
}

// placeIn finds the column of a query that a reference means, or gives -1.
func placeIn(schema sql.Schema, field *expression.GetField) int {
	if at := schema.IndexOf(field.Name(), field.Table()); at >= 0 {
		return at
	}
	return schema.IndexOfColName(field.Name())
}
