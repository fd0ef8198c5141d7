package table

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// maxListedKeys bounds the keys that are made by combining lists. One list may be longer.
const maxListedKeys = 1 << 16

// valueList is a condition that gives some columns one of a list of values: an =, or an IN of values or of rows.
type valueList struct {
	condition sql.Expression
	columns   []int
	rows      [][]any
}

// listLookup serves lists that are too long for the engine, by the index of which they fix the most fields. It returns
// the conditions that must still be tested.
func (t *Table) listLookup(
	ctx *sql.Context, l *layout.Layout, conditions []sql.Expression,
) (_ sql.IndexLookup, rest []sql.Expression, found bool) {
	if rangesOf(conditions...) <= maxPlannedRanges {
		return sql.IndexLookup{}, nil, false
	}
	var lists []valueList
	for _, condition := range conditions {
		if list, ok := exactList(ctx, l, condition); ok {
			lists = append(lists, list)
		}
	}
	var best listedKeys
	for _, candidate := range slices.Concat([]*layout.Index{l.Primary}, l.Indexes) {
		if candidate == l.Primary && l.Keyless || !candidate.Searchable || !candidate.IsOrdered() ||
			candidate.HasPrefix || candidate.Predicate != "" {
			continue
		}
		if keys := keysIn(candidate, lists); len(keys.keys) > max(len(best.keys), 1) ||
			len(keys.keys) == len(best.keys) && keys.fields > best.fields {
			best = keys
		}
	}
	if best.index == nil {
		return sql.IndexLookup{}, nil, false
	}
	rest = slices.DeleteFunc(slices.Clone(conditions), func(e sql.Expression) bool {
		return slices.Contains(best.met, e)
	})
	described := t.newIndex(l, best.index)
	return sql.IndexLookup{Index: described, Ranges: best.ranges(ctx, described.columns)}, rest, true
}

// exactList takes only values that lose nothing as the column's type.
func exactList(ctx *sql.Context, l *layout.Layout, condition sql.Expression) (_ valueList, ok bool) {
	var left, choices expression.Tuple
	switch e := condition.(type) {
	case *expression.Equals:
		left, choices = partsOf(e.Left()), expression.Tuple{e.Right()}
	case *expression.InTuple:
		left, choices = partsOf(e.Left()), partsOf(e.Right())
	}
	list := valueList{condition: condition}
	for _, part := range left {
		field, isField := part.(*expression.GetField)
		if !isField {
			return list, false
		}
		position := l.ColumnByName(field.Name())
		if position < 0 || slices.Contains(list.columns, position) {
			return list, false
		}
		list.columns = append(list.columns, position)
	}
	for _, choice := range choices {
		parts := partsOf(choice)
		if len(parts) != len(left) {
			return list, false
		}
		row := make([]any, len(parts))
		for i, part := range parts {
			if row[i], ok = listedValue(ctx, l.Columns[list.columns[i]].Codec.Type, part); !ok {
				return list, false
			}
		}
		if !slices.Contains(row, nil) {
			list.rows = append(list.rows, row)
		}
	}
	return list, len(list.rows) > 0
}

// listedValue gives nil for a value that no row has. Many drivers put quotes around numbers.
func listedValue(ctx *sql.Context, typ sql.Type, e sql.Expression) (value any, ok bool) {
	literal, ok := e.(*expression.Literal)
	if !ok || literal.Value() == nil {
		return nil, ok
	}
	if text, quoted := literal.Value().(string); quoted && types.IsInteger(typ) {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil {
			literal = expression.NewLiteral(n, types.Int64)
		}
	}
	if value, exact := pushdown.ExactValue(ctx, typ, literal); exact {
		return value, true
	}
	return nil, types.IsInteger(typ) && types.IsInteger(literal.Type(ctx))
}

func partsOf(e sql.Expression) expression.Tuple {
	if row, ok := e.(expression.Tuple); ok {
		return row
	}
	return expression.Tuple{e}
}

// listedKeys are the values that lists allow in the first fields of an index.
type listedKeys struct {
	index  *layout.Index
	fields int
	keys   [][]any
	// met are the conditions that every row under the keys meets.
	met []sql.Expression
}

func keysIn(index *layout.Index, lists []valueList) listedKeys {
	found := listedKeys{index: index, keys: [][]any{nil}}
	for found.fields < len(index.Declared) {
		next := index.Declared[found.fields:]
		i := slices.IndexFunc(lists, func(list valueList) bool { return slices.Contains(list.columns, next[0]) })
		if i < 0 || len(found.keys)*len(lists[i].rows) > max(maxListedKeys, len(found.keys), len(lists[i].rows)) {
			break
		}
		found.extend(lists[i], next)
	}
	return found
}

// extend combines each key with each row of a list, as far as the list has the next columns.
func (k *listedKeys) extend(list valueList, next []int) {
	var places []int
	for _, column := range next {
		place := slices.Index(list.columns, column)
		if place < 0 {
			break
		}
		places = append(places, place)
	}
	keys := make([][]any, 0, len(k.keys)*len(list.rows))
	for _, key := range k.keys {
		for _, row := range list.rows {
			longer := slices.Clip(key)
			for _, place := range places {
				longer = append(longer, row[place])
			}
			keys = append(keys, longer)
		}
	}
	k.keys, k.fields = keys, k.fields+len(places)
	if len(places) == len(list.columns) {
		k.met = append(k.met, list.condition)
	}
}

// ranges are in the order of the index, and have each key once.
func (k *listedKeys) ranges(ctx *sql.Context, columns []sql.ColumnExpressionType) sql.MySQLRangeCollection {
	compare := func(a, b []any) (order int) {
		for i := 0; i < len(a) && order == 0; i++ {
			order, _ = columns[i].Type.Compare(ctx, a[i], b[i]) // both are of this type
		}
		return order
	}
	slices.SortFunc(k.keys, compare)
	var ranges sql.MySQLRangeCollection
	for _, key := range slices.CompactFunc(k.keys, func(a, b []any) bool { return compare(a, b) == 0 }) {
		r := make(sql.MySQLRange, len(columns))
		for i, column := range columns {
			if r[i] = sql.AllRangeColumnExpr(column.Type); i < len(key) {
				r[i] = sql.ClosedRangeColumnExpr(key[i], key[i], column.Type)
			}
		}
		ranges = append(ranges, r)
	}
	return ranges
}
