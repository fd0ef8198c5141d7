package table

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

const (
	// MaxListedKeys bounds the keys that are made by combining lists. One list may be longer.
	MaxListedKeys = 1 << 16
	// shortList is left to the engine, which compares each of its ranges with every other.
	shortList = 200
)

// valueList is a condition that gives some columns one of a list of values: an =, or an IN of values or of rows.
type valueList struct {
	condition sql.Expression
	columns   []int
	rows      [][]any
	// loose is set if a row with one of the values may yet fail the condition.
	loose bool
}

// listLookup serves lists that are too long for the engine, by the index of which they fix the most fields. It returns
// the conditions that must still be tested.
func (t *Table) listLookup(
	ctx *sql.Context, l *layout.Layout, conditions []sql.Expression,
) (_ sql.IndexLookup, rest []sql.Expression, found bool) {
	ranges := rangesOf(conditions...)
	if ranges <= shortList {
		return sql.IndexLookup{}, nil, false
	}
	var lists []valueList
	for _, condition := range conditions {
		if list, ok := listIn(ctx, l, condition); ok {
			lists = append(lists, list)
		}
	}
	var best listedKeys
	indexes := slices.DeleteFunc(slices.Concat([]*layout.Index{l.Primary}, l.Indexes), func(index *layout.Index) bool {
		return index == l.Primary && l.Keyless || !index.Searchable || index.Spatial || index.HasJSONText ||
			index.Predicate != ""
	})
	for _, index := range indexes {
		if keys := keysIn(index, lists); keys.isBetterThan(best) {
			best = keys
		}
	}
	if best.index == nil ||
		ranges <= maxPlannedRanges && !best.areUnique() && best.haveRival(ctx, l, indexes, conditions) {
		return sql.IndexLookup{}, nil, false
	}
	rest = slices.DeleteFunc(slices.Clone(conditions), func(e sql.Expression) bool {
		return slices.Contains(best.met, e)
	})
	described := t.newIndex(l, best.index)
	return sql.IndexLookup{Index: described, Ranges: best.ranges(ctx, described.columns)}, rest, true
}

// listIn takes only the columns of which it is known what they must hold to equal each value.
func listIn(ctx *sql.Context, l *layout.Layout, condition sql.Expression) (_ valueList, ok bool) {
	var left, choices expression.Tuple
	switch e := condition.(type) {
	case *expression.Equals:
		left, choices = partsOf(e.Left()), expression.Tuple{e.Right()}
	case *expression.InTuple:
		left, choices = partsOf(e.Left()), partsOf(e.Right())
	}
	list := valueList{condition: condition, rows: make([][]any, len(choices))}
	if slices.ContainsFunc(choices, func(choice sql.Expression) bool { return len(partsOf(choice)) != len(left) }) {
		return list, false
	}
	for i, part := range left {
		position := -1
		if field, ok := part.(*expression.GetField); ok {
			position = l.ColumnByName(field.Name())
		}
		if position < 0 || slices.Contains(list.columns, position) ||
			!list.addColumn(ctx, l.Columns[position].Codec.Type, choices, i) {
			list.loose = true
		} else {
			list.columns = append(list.columns, position)
		}
	}
	list.rows = slices.DeleteFunc(list.rows, func(row []any) bool { return slices.Contains(row, nil) })
	return list, len(list.columns) > 0 && len(list.rows) > 0
}

// addColumn adds the value at one place of each choice to the rows, or else none.
func (list *valueList) addColumn(ctx *sql.Context, typ sql.Type, choices expression.Tuple, place int) (ok bool) {
	values := make([]any, len(choices))
	for i, choice := range choices {
		if values[i], ok = ListedValue(ctx, typ, partsOf(choice)[place]); ok {
			continue
		}
		if values[i], ok = nearestValue(ctx, typ, partsOf(choice)[place]); !ok {
			return false
		}
		list.loose = true
	}
	for i, value := range values {
		list.rows[i] = append(list.rows[i], value)
	}
	return true
}

// ListedValue gives nil for a value that no row has. Many drivers put quotes around numbers.
func ListedValue(ctx *sql.Context, typ sql.Type, e sql.Expression) (value any, ok bool) {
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

// nearestValue gives the only value of the type that may equal a literal, or nil if there is none.
func nearestValue(ctx *sql.Context, typ sql.Type, e sql.Expression) (value any, ok bool) {
	literal, ok := e.(*expression.Literal)
	if !ok {
		return nil, false
	}
	value, given := literal.Value(), literal.Type(ctx)
	if number := typing.DecimalIn(literal); number != nil && (types.IsDecimal(typ) || types.IsFloat(typ)) {
		value, given = number, types.InternalDecimalType
	}
	exact := types.IsInteger(given) || types.IsDecimal(given)
	switch _, isText := value.(string); {
	case types.IsTextOnly(typ) && isText && scalar.OrdersUnlikeKeys(typ):
		return value, types.IsTextOnly(given)
	case types.IsText(typ) && types.IsBinaryType(typ) && types.IsText(given):
	case types.IsTextOnly(typ) && types.IsTextOnly(given) && !scalar.IsLenient(typ):
	case (types.IsInteger(typ) || types.IsDecimal(typ)) && exact, types.IsFloat(typ) && (exact || types.IsFloat(given)):
	case typ.Equals(given) && (types.IsTimespan(typ) || types.IsTime(typ) && !types.IsTimestampType(typ)):
	default:
		return nil, false
	}
	value, inRange, err := typ.Convert(ctx, value)
	if types.ErrLengthBeyondLimit.Is(err) || types.ErrConvertToDecimalLimit.Is(err) ||
		err == nil && inRange != sql.InRange {
		return nil, true
	}
	return value, err == nil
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
	// used are the conditions that gave the keys, and met those of them that every row under the keys meets.
	used, met []sql.Expression
}

// areUnique reports whether each key finds one row at most.
func (k *listedKeys) areUnique() bool {
	return k.index != nil && k.index.Unique && k.fields == len(k.index.Declared)
}

// isBetterThan takes the longest list for the one that picks the fewest rows, unless its keys are unique.
func (k *listedKeys) isBetterThan(other listedKeys) bool {
	if k.areUnique() || other.areUnique() {
		return k.areUnique() && (!other.areUnique() || len(k.keys) < len(other.keys))
	}
	return len(k.keys) > max(len(other.keys), 1) || len(k.keys) == len(other.keys) && k.fields > other.fields
}

// haveRival reports whether a condition reads a column by which these keys' index, or another, could find fewer rows.
func (k *listedKeys) haveRival(
	ctx *sql.Context, l *layout.Layout, indexes []*layout.Index, conditions []sql.Expression,
) bool {
	fixed := k.index.Declared[:k.fields]
	narrows := func(_ *sql.Context, e sql.Expression) bool {
		field, ok := e.(*expression.GetField)
		return ok && slices.ContainsFunc(indexes, func(index *layout.Index) bool {
			next := slices.IndexFunc(index.Declared, func(column int) bool { return !slices.Contains(fixed, column) })
			return next >= 0 && index.Declared[next] == l.ColumnByName(field.Name())
		})
	}
	return slices.ContainsFunc(conditions, func(e sql.Expression) bool {
		return !slices.Contains(k.used, e) && transform.InspectExpr(ctx, e, narrows)
	})
}

func keysIn(index *layout.Index, lists []valueList) listedKeys {
	found := listedKeys{index: index, keys: [][]any{nil}}
	for found.fields < len(index.Declared) {
		next := index.Declared[found.fields:]
		i := slices.IndexFunc(lists, func(list valueList) bool { return slices.Contains(list.columns, next[0]) })
		if i < 0 || len(found.keys)*len(lists[i].rows) > max(MaxListedKeys, len(found.keys), len(lists[i].rows)) {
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
	k.keys, k.fields, k.used = keys, k.fields+len(places), append(k.used, list.condition)
	if len(places) == len(list.columns) && !list.loose {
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
