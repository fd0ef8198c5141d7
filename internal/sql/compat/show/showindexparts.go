package show

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine's SHOW INDEX leaves the columns Collation and Sub_part NULL.
func IndexParts() hook.Correction {
	return hook.Correction{Name: "showindexparts", Iterator: completeShownIndexes}
}

// boxBytes is the Sub_part of a spatial index, whose keys in MySQL are four doubles.
const boxBytes int64 = 32

// showingIndexes is the key that marks a context in which the engine's own SHOW INDEX is wanted.
type showingIndexes struct{}

func completeShownIndexes(
	ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row,
) (sql.RowIter, error) {
	show, ok := node.(*plan.ShowIndexes)
	if !ok || ctx.Value(showingIndexes{}) != nil {
		return nil, nil
	}
	iterator, err := executor.Build(ctx.WithContext(context.WithValue(ctx.Context, showingIndexes{}, true)), node, row)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, iterator)
	if err != nil {
		return nil, err
	}
	const keyName, sequence, collation, subPart = 2, 3, 5, 7
	for _, shown := range rows {
		isShown := func(index sql.Index) bool { return index.ID() == shown[keyName] }
		index := show.IndexesToShow[slices.IndexFunc(show.IndexesToShow, isShown)]
		if !index.IsFullText() && !index.IsVector() {
			shown[collation] = "A"
		}
		part := shown[sequence].(int) - 1
		if descends(index, part) {
			shown[collation] = "D"
		}
		if lengths := index.PrefixLengths(); part < len(lengths) && lengths[part] > 0 {
			shown[subPart] = int64(lengths[part])
		} else if index.IsSpatial() {
			shown[subPart] = boxBytes
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

// NewStatistics is information_schema.statistics. The engine's gives a whole column beside a prefix the Sub_part 0.
func NewStatistics() sql.Table {
	listing := information_schema.NewDefaultStats()
	list, subPart := listing.Reader, listing.TableSchema.IndexOfColName("sub_part")
	indexType := listing.TableSchema.IndexOfColName("index_type")
	listing.Reader = func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		rows, err := list(ctx, catalog)
		if err != nil {
			return nil, err
		}
		return &plantree.Filtered{RowIter: rows, Keep: func(ctx *sql.Context, row sql.Row) (bool, error) {
			if row[indexType] == "SPATIAL" {
				row[subPart] = boxBytes
			} else if row[subPart] == int64(0) {
				row[subPart] = nil
			}
			return true, markDescending(ctx, catalog, row)
		}}, nil
	}
	return listing
}
