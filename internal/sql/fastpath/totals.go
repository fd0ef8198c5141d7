package fastpath

import (
	"fmt"
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// totalKind is an aggregate that can be computed from stored fields.
type totalKind uint8

const (
	countRows totalKind = iota
	countValues
	sum
	average
	least
	greatest
)

var totalKinds = map[string]totalKind{"count": countValues, "sum": sum, "avg": average, "min": least, "max": greatest}

// readTotal takes an aggregate of a plain column, or COUNT(*).
func (it *item) readTotal(call *sqlparser.FuncExpr) bool {
	kind, known := totalKinds[call.Name.Lowered()]
	if !known || len(call.Exprs) != 1 {
		return false
	}
	argument, ok := readItem(call.Exprs[0])
	it.kind, it.total, it.column = totalItem, kind, argument.column
	if argument.kind == starItem && argument.column.qualifier == "" && kind == countValues {
		it.total = countRows
		return ok
	}
	return ok && argument.kind == columnItem && argument.format == "" && argument.tag == nil
}

// suitsTotals leaves the engine what it finds without reading a range: a whole table's count, and a lone extreme.
func (t *template) suitsTotals() bool {
	loneExtreme := len(t.items) == 1 && t.items[0].total >= least
	return t.countItems(totalItem) == len(t.items) && len(t.conditions) > 0 && !loneExtreme
}

// totals turns all rows into one. It has the order of each output's column.
type totals []tuple.FieldOrder

// newTotals returns nil if some total cannot be computed here.
func (p *planner) newTotals(sameOrder bool) operator {
	var orders totals
	for _, o := range p.plan.outputs {
		column, takes := p.describe(o.from), true
		switch isInteger := types.IsInteger(column.Codec.Type); o.total {
		case sum, average:
			takes = isInteger && column.Codec.Encoding != tuple.Uint64
		case least, greatest: // of texts that compare equal, the first is shown
			takes = isInteger || sameOrder && pushdown.IsPlainText(column.Codec) && isComparable(column.Codec)
		default:
		}
		if !takes {
			return nil
		}
		orders = append(orders, column.Order)
	}
	return orders
}

// runningTotal is a total of the rows so far.
type runningTotal struct {
	count, sum int64
	extreme    []byte
}

func (t totals) take(r *run) error {
	for i := range r.plan.outputs {
		o, total := &r.plan.outputs[i], &r.totals[i]
		if o.total == countRows {
			total.count++
		} else if field := r.row[o.register]; field != nil && !total.add(o.total, t[i], field) {
			return errGaveUp
		}
	}
	return nil
}

// add reports false where a sum nears the end of an int64.
func (t *runningTotal) add(kind totalKind, order tuple.FieldOrder, field []byte) bool {
	t.count++
	switch kind {
	case sum, average:
		term := int64(tuple.Uint(field))
		if order.Encoding.IsSigned() {
			term = tuple.Int(field)
		}
		if max(term, t.sum) > math.MaxInt64/2 || min(term, t.sum) < math.MinInt64/2 {
			return false
		}
		t.sum += term
	case least, greatest:
		if sign := order.Compare(field, t.extreme); t.extreme == nil || sign != 0 && sign > 0 == (kind == greatest) {
			t.extreme = field
		}
	default:
	}
	return true
}

func (totals) finish(r *run) error {
	r.constants = make([]sqltypes.Value, len(r.plan.outputs))
	for i := range r.constants {
		text, err := r.totals[i].text(r, &r.plan.outputs[i])
		if err != nil {
			return err
		}
		if text != nil {
			r.constants[i] = sqltypes.MakeTrusted(r.plan.fields[i].Type, text)
		}
	}
	return r.show(nil)
}

// text is nil for NULL.
func (t *runningTotal) text(r *run, o *output) ([]byte, error) {
	switch {
	case o.total == countRows || o.total == countValues:
		return strconv.AppendInt(nil, t.count, 10), nil
	case t.count == 0:
		return nil, nil
	case o.total == sum:
		return strconv.AppendInt(nil, t.sum, 10), nil
	case o.total == average:
		average, err := functions.Average(apd.New(t.sum, 0), t.count)
		return average.Append(nil, 'f'), err
	}
	value, err := r.inputs[o.from.source].reader.Decode(r.ctx, o.from.position, t.extreme)
	return fmt.Append([]byte{}, value), err
}
