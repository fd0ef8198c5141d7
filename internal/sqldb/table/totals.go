package table

import (
	"fmt"
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/compat"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Total is an aggregate that can be computed from stored fields.
type Total uint8

// The totals. CountRows ignores its column.
const (
	CountRows Total = iota
	Count
	Sum
	Average
	Least
	Greatest
)

// Takes reports whether the total can be computed for a column of a type.
func (t Total) Takes(typ sql.Type) bool {
	switch t {
	case Sum, Average:
		return types.IsInteger(typ) && !typ.Equals(types.Uint64)
	case Least, Greatest:
		return types.IsInteger(typ) || typ.Type() == sqltypes.VarChar && !compat.Pads(typ) &&
			typ.(sql.StringType).CharacterSet() == sql.CharacterSet_utf8mb4
	default:
		return true
	}
}

// running is a Total of the rows so far.
type running struct {
	count, sum int64
	extreme    []byte
}

// Totals uses up the rows, and gives a total for each of their columns as text, or nil for NULL. It gives up, with no
// texts, after the most rows or where a sum nears the end of an int64.
func (r *Rows) Totals(ctx *sql.Context, totals []Total, columns []int, most int) ([][]byte, error) {
	states := make([]running, len(totals))
	for ; ; most-- {
		if more, err := r.Advance(ctx); err != nil || more && most == 0 {
			return nil, err
		} else if !more {
			break
		}
		for i, total := range totals {
			if !states[i].add(total, r.table.layout.Columns[columns[i]].Order, r.field(i)) {
				return nil, nil
			}
		}
	}
	texts := make([][]byte, len(totals))
	for i, state := range states {
		var err error
		if texts[i], err = state.text(ctx, totals[i], r.outputs[i].codec); err != nil {
			return nil, err
		}
	}
	return texts, nil
}

func (s *running) text(ctx *sql.Context, total Total, codec layout.Codec) ([]byte, error) {
	switch {
	case total == CountRows || total == Count:
		return strconv.AppendInt(nil, s.count, 10), nil
	case s.count == 0:
		return nil, nil
	case total == Sum:
		return strconv.AppendInt(nil, s.sum, 10), nil
	case total == Average:
		average, err := compat.Average(apd.New(s.sum, 0), s.count)
		return average.Append(nil, 'f'), err
	}
	value, err := codec.Decode(ctx, nil, s.extreme)
	return fmt.Append([]byte{}, value), err
}

// add reports false if it cannot.
func (s *running) add(total Total, order tuple.FieldOrder, field []byte) bool {
	if field == nil && total != CountRows {
		return true
	}
	s.count++
	switch total {
	case Sum, Average:
		term := int64(tuple.Uint(field))
		if order.Encoding.IsSigned() {
			term = tuple.Int(field)
		}
		if max(term, s.sum) > math.MaxInt64/2 || min(term, s.sum) < math.MinInt64/2 {
			return false
		}
		s.sum += term
	case Least, Greatest:
		if sign := order.Compare(field, s.extreme); s.extreme == nil || sign != 0 && sign > 0 == (total == Greatest) {
			s.extreme = field
		}
	}
	return true
}
