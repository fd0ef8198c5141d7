package scalar

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// Keyer turns rows into bytes that are equal exactly if = holds, or both are NULL, for each column.
//
// It goes by the values, since one column of the engine's may hold several Go types.
type Keyer struct {
	columns []keyColumn
	key     []byte
}

type keyColumn struct {
	// weight is nil where only identical texts are equal.
	weight sql.CollationSorter
	// order is set where equal texts may have different weights.
	order *textorder.Order
	// TimeType is set for a time, which some functions give as text.
	timeType sql.Type
}

// The first byte of a value's key.
const (
	keyNull byte = iota
	keyInteger
	keyFraction
	keyTime
	keyText
	keyOther
)

func KeyerOfSchema(schema sql.Schema) *Keyer {
	k := &Keyer{}
	for _, column := range schema {
		k.Add(column.Type)
	}
	return k
}

func KeyerOf(ctx *sql.Context, exprs []sql.Expression) *Keyer {
	k := &Keyer{}
	for _, e := range exprs {
		k.Add(e.Type(ctx))
	}
	return k
}

func (k *Keyer) Add(typ sql.Type) {
	var column keyColumn
	if IsLenient(typ) {
		column.weight = TextCollation(typ).Sorter()
	} else if types.IsTime(typ) {
		column.timeType = typ
	}
	if OrdersUnlikeKeys(typ) {
		column.order = new(textorder.Of(TextCollation(typ)))
	}
	k.columns = append(k.columns, column)
}

// Of returns a key that is valid until the next call. It skips the outer row that a subquery's rows begin with.
func (k *Keyer) Of(ctx *sql.Context, row sql.Row) (_ []byte, err error) {
	k.key = k.key[:0]
	for i, value := range row[max(len(row)-len(k.columns), 0):] {
		column := &k.columns[i]
		if _, text := value.(string); text && column.timeType != nil {
			if value, _, err = column.timeType.Convert(ctx, value); err != nil {
				return nil, err
			}
		}
		if value != nil && column.order != nil {
			text, err := types.ConvertToString(ctx, value, types.LongText, nil)
			if err != nil {
				return nil, err
			}
			value = column.order.Plain(text)
		}
		if k.key, err = appendKey(ctx, k.key, value, column.weight); err != nil {
			return nil, err
		}
	}
	return k.key, nil
}

func appendKey(ctx *sql.Context, key []byte, value any, weight sql.CollationSorter) ([]byte, error) {
	if n, ok := coerce.Int64(value); ok {
		return appendInteger(key, n), nil
	}
	switch v := value.(type) {
	case nil:
		return append(key, keyNull), nil
	case string:
		return appendText(key, v, weight), nil
	case []byte:
		return appendText(key, string(v), weight), nil
	case time.Time:
		if calendar.IsSecondPass(v) {
			key = append(key, keyTime)
		}
		return binary.BigEndian.AppendUint64(append(key, keyTime), uint64(v.UnixMicro())), nil
	case uint64:
		return appendDecimal(key, types.DecimalFromUint64(v)), nil
	case float32:
		return appendFloat(key, float64(v))
	case float64:
		return appendFloat(key, v)
	case *apd.Decimal:
		return appendDecimal(key, v), nil
	case types.GeometryValue:
		return appendSized(key, keyOther, string(v.Serialize())), nil
	case sql.JSONWrapper:
		document, err := v.ToInterface(ctx)
		if err != nil {
			return nil, err
		}
		return appendSized(key, keyOther, string(jsondoc.Key(document))), nil
	case sql.AnyWrapper:
		inner, err := v.UnwrapAny(ctx)
		if err != nil {
			return nil, err
		}
		return appendKey(ctx, key, inner, weight)
	default:
		return appendSized(key, keyOther, fmt.Sprint(v)), nil
	}
}

func appendInteger(key []byte, n int64) []byte {
	return binary.AppendVarint(append(key, keyInteger), n)
}

func appendSized(key []byte, kind byte, content string) []byte {
	return append(binary.AppendUvarint(append(key, kind), uint64(len(content))), content...)
}

func appendText(key []byte, text string, weight sql.CollationSorter) []byte {
	if weight == nil {
		return appendSized(key, keyText, text)
	}
	key = append(key, keyText)
	for _, r := range text {
		key = binary.AppendUvarint(key, uint64(uint32(weight(r)))+1)
	}
	return append(key, 0)
}

func appendFloat(key []byte, f float64) ([]byte, error) {
	if f == math.Trunc(f) && math.Abs(f) < 1<<63 {
		return appendInteger(key, int64(f)), nil
	}
	d, err := new(apd.Decimal).SetFloat64(f)
	if err != nil {
		return nil, err
	}
	return appendDecimal(key, d), nil
}

func appendDecimal(key []byte, d *apd.Decimal) []byte {
	var reduced apd.Decimal
	reduced.Reduce(d)
	if reduced.Exponent >= 0 && reduced.NumDigits()+int64(reduced.Exponent) <= 19 {
		if n, err := reduced.Int64(); err == nil {
			return appendInteger(key, n)
		}
	}
	return append(reduced.Append(append(key, keyFraction), 'e'), 0)
}

// RowNumbers maps the keys of one keyer to numbers, and any other key to 0. The zero value is empty.
type RowNumbers struct {
	// short has the keys of up to eight bytes, which saves a pointer each. No key begins with another, so zeros can
	// fill them up.
	short map[[8]byte]int
	long  map[string]int
}

func (n *RowNumbers) Get(key []byte) int {
	var short [8]byte
	if copy(short[:], key) == len(key) {
		return n.short[short]
	}
	return n.long[string(key)]
}

func (n *RowNumbers) Set(key []byte, number int) {
	if n.short == nil {
		n.short, n.long = make(map[[8]byte]int), make(map[string]int)
	}
	var short [8]byte
	if copy(short[:], key) == len(key) {
		n.short[short] = number
	} else {
		n.long[string(key)] = number
	}
}

func (n *RowNumbers) Len() int { return len(n.short) + len(n.long) }
