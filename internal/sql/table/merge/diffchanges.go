package merge

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// KeyLimits says that a column of the primary key is at least one of Low, and at most one of High. Either may be nil.
type KeyLimits struct {
	Column    *sql.Column
	Low, High []*expression.Literal
}

// Change is a row whose values differ.
type Change struct {
	RowDiff
	// Cells counts, in an updated row, the values that differ and the columns that are new.
	Cells int
}

// Changes is Rows without those that a change of schema merely stored anew. It may leave out the rows beyond the
// limits, which are for the leading columns of the key, and then reads nothing of them.
func (d *Diff) Changes(ctx *sql.Context, limits []KeyLimits) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		if table.SameContents(d.From.contents, d.To.contents) {
			return
		}
		narrowed := *d
		narrowed.within = d.keyRange(ctx, limits)
		if d.From.Layout != nil && d.To.Layout != nil {
			narrowed.sources = d.columnSources()
		}
		for row, err := range narrowed.Rows(ctx, tree.Progress{}) {
			change, differs := Change{RowDiff: row}, true
			if err == nil && row.Before != nil && row.After != nil {
				change.Cells, differs, err = narrowed.compareCells(ctx, row)
			}
			if (differs || err != nil) && !yield(change, err) {
				return
			}
		}
	}
}

// compareCells takes a column that only one side has for NULL on the other.
func (d *Diff) compareCells(ctx *sql.Context, row RowDiff) (cells int, differs bool, _ error) {
	from, to := d.From.Layout, d.To.Layout
	for i := range from.Columns {
		differs = differs || row.Before[i] != nil && !slices.Contains(d.sources, i)
	}
	for i, column := range to.Columns {
		earlier := d.sources[i]
		if earlier < 0 {
			cells, differs = cells+1, differs || row.After[i] != nil
			continue
		}
		if same, err := isSameCell(ctx, from.Columns[earlier].Codec.Type, column.Codec.Type, row.Before[earlier], row.After[i]); err != nil {
			return 0, false, err
		} else if !same {
			cells, differs = cells+1, true
		}
	}
	return cells, differs || !d.SchemaChanged(), nil
}

// isSameCell compares values as they print, and also as they are where printing may lose a difference: in a repeated hour,
// in a float's last digits, or in characters that the session lacks.
func isSameCell(ctx *sql.Context, from, to sql.Type, before, after any) (bool, error) {
	printsLossily := types.IsTime(to) || types.IsFloat(to) || types.IsText(to)
	if printsLossily && from.Type() == to.Type() && !coding.IsSameValue(ctx, before, after) {
		return false, nil
	}
	was, wasErr := from.SQL(ctx, nil, before)
	is, isErr := to.SQL(ctx, nil, after)
	return was.IsNull() == is.IsNull() && bytes.Equal(was.Raw(), is.Raw()), cmp.Or(wasErr, isErr)
}

// keyRange returns nil if the limits say nothing about this version's keys.
func (d *Diff) keyRange(ctx *sql.Context, limits []KeyLimits) tree.Range {
	var index *layout.Index
	for _, l := range []*layout.Layout{d.From.Layout, d.To.Layout} {
		if l == nil {
			continue
		}
		index = l.Primary
		usable := 0
		for index.IsOrdered() && !index.HasLargeField && usable < min(len(limits), len(index.Declared)) {
			column, wanted := l.Columns[index.Declared[usable]], limits[usable].Column
			if column.Name != wanted.Name || !column.Codec.Type.Equals(wanted.Type) {
				break
			}
			usable++
		}
		limits = limits[:usable]
	}
	low := keyEdge(ctx, index, limits, func(l KeyLimits) []*expression.Literal { return l.Low }, slices.MinFunc)
	high := keyEdge(ctx, index, limits, func(l KeyLimits) []*expression.Literal { return l.High }, slices.MaxFunc)
	if low == nil && high == nil {
		return nil
	}
	compare := func(key tuple.Tuple, edge [][]byte) (order int) {
		for i := 0; i < len(edge) && order == 0; i++ {
			order = index.Order[i].Compare(key.Field(i), edge[i])
		}
		return order
	}
	return func(key []byte) int {
		if compare(key, low) < 0 {
			return -1
		}
		return max(compare(key, high), 0)
	}
}

// keyEdge encodes one end of the limits, for as many leading columns as have that end in exactly their own type.
func keyEdge(
	ctx *sql.Context, index *layout.Index, limits []KeyLimits, end func(KeyLimits) []*expression.Literal,
	outermost func([][]byte, func(a, b []byte) int) []byte,
) (edge [][]byte) {
	for i, limit := range limits {
		var fields [][]byte
		for _, literal := range end(limit) {
			codec := index.Fields[i].Codec
			value, exact := pushdown.ExactValue(ctx, codec.Type, literal)
			if !exact {
				return edge
			}
			field, err := codec.Append(ctx, nil, nil, value)
			if err != nil {
				return edge
			}
			fields = append(fields, field)
		}
		if fields == nil {
			return edge
		}
		edge = append(edge, outermost(fields, index.Order[i].Compare))
	}
	return edge
}
