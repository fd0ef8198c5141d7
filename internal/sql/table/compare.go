package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// MaxClashes is how many clashes a merge collects before it gives up.
const MaxClashes = 10

// ClashError refuses a merge.
type ClashError struct {
	// Clashes describes the first few, each with its table.
	Clashes []string
}

func (e *ClashError) Error() string {
	text := strings.Join(e.Clashes, "; ")
	if len(e.Clashes) >= MaxClashes {
		text += "; and perhaps more"
	}
	return text
}

// ShareTag reports whether two layouts have a column's tag in common.
func ShareTag(a, b *layout.Layout) bool {
	return slices.ContainsFunc(a.Columns, func(c layout.Column) bool { return b.ColumnByTag(c.Tag) >= 0 })
}

// TagsOf gives those of the columns that an index was declared with.
func TagsOf(l *layout.Layout, index *layout.Index) (tags []uint64) {
	for _, column := range index.Declared {
		tags = append(tags, l.Columns[column].Tag)
	}
	return tags
}

// CopiesOf takes a row of a table without a primary key, or the zero Row.
func CopiesOf(row layout.Row) uint64 {
	if !row.Exists() {
		return 0
	}
	return tuple.Copies(row.Value)
}

// SameRow compares the stored bytes.
func SameRow(a, b layout.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }

// OpenBoth opens two root values.
func OpenBoth(ctx context.Context, store Store, from, to chunk.Addr) (before, after *Root, err error) {
	// A dry run thus asks for both sides in one round.
	before, fromErr := Open(ctx, store, from)
	after, toErr := Open(ctx, store, to)
	return before, after, cmp.Or(fromErr, toErr)
}

// Step is one commit, seen from one of its parents.
type Step struct {
	From, To chunk.Addr
	IsRevert bool
}
