package direct

import (
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// planKey is all that a plan knows of a table, so one plan serves every branch that has it.
type planKey struct {
	schema chunk.Addr
	name   string
}

// plan is a template fitted to a table.
type plan struct {
	// fields are the engine's own description of the result.
	fields []*querypb.Field
	// outputs has an item for each field. The column items among them are read from columns, in order.
	outputs []item
	columns []int
	// totals, if there are any, turn the columns into one row.
	totals []table.Total

	index        string
	equal        []operand
	lower, upper *operand

	replies sync.Pool
}

// operand is a literal that is compared with a column, or assigned to it.
type operand struct {
	slot      slot
	column    int
	kind      sql.Type
	inclusive bool
}

// fit returns nil unless one range of one index holds exactly the rows asked for, in the order asked for.
func (t *template) fit(schema sql.Schema, keys []table.Key) *plan {
	p := &plan{}
	for _, it := range t.items {
		switch it.kind {
		case starItem:
			for i := range schema {
				p.outputs, p.columns = append(p.outputs, item{kind: columnItem}), append(p.columns, i)
			}
		case columnItem:
			p.outputs, p.columns = append(p.outputs, item{kind: columnItem}), append(p.columns, schema.IndexOfColName(it.name))
		default:
			p.outputs = append(p.outputs, it)
		}
	}
	if t.table == nil {
		return p
	}
	if len(keys) == 0 || !t.fitTotals(p, schema) || slices.Contains(p.columns, -1) || !p.readConditions(t.conditions, schema) {
		return nil
	}
	if len(t.conditions) == 0 {
		keys = keys[:1]
	}
	var usable []table.Key
	for _, key := range keys {
		if p.covers(key) {
			usable = append(usable, key)
		}
	}
	// Among several indexes the engine might choose another, which shows unless there is only one row.
	if len(usable) == 0 || len(usable) > 1 && (!usable[0].Unique || len(p.equal) < len(usable[0].Columns)) {
		return nil
	}
	key := usable[0]
	p.index = key.Name
	slices.SortFunc(p.equal, func(a, b operand) int {
		return slices.Index(key.Columns, a.column) - slices.Index(key.Columns, b.column)
	})
	var order []int
	for _, name := range t.order {
		order = append(order, schema.IndexOfColName(name))
	}
	// The order must leave no ties, which the engine might break differently.
	if len(order) > 0 && !slices.Equal(p.varying(order), p.varying(slices.Concat(key.Columns, keys[0].Columns))) {
		return nil
	}
	return p
}

func (p *plan) readConditions(conditions []condition, schema sql.Schema) bool {
	for _, c := range conditions {
		column := schema.IndexOfColName(c.column)
		if column < 0 || !isPlainKey(schema[column].Type) {
			return false
		}
		value := operand{slot: c.value, column: column, kind: schema[column].Type, inclusive: len(c.operator) == 2}
		switch {
		case c.operator == "=" && !p.fixes(column):
			p.equal = append(p.equal, value)
		case c.operator[0] == '>' && p.lower == nil:
			p.lower = &value
		case c.operator[0] == '<' && p.upper == nil:
			p.upper = &value
		default:
			return false
		}
	}
	return true
}

// isPlainKey picks the types whose comparison with a literal of their own kind involves no conversion.
func isPlainKey(t sql.Type) bool {
	text, isText := t.(sql.StringType)
	return types.IsInteger(t) || isText && t.Type() == sqltypes.VarChar && text.CharacterSet() == sql.CharacterSet_utf8mb4
}

func (p *plan) fixes(column int) bool {
	return slices.ContainsFunc(p.equal, func(o operand) bool { return o.column == column })
}

// covers reports whether key begins with the fixed columns, and then has the bounded one.
func (p *plan) covers(key table.Key) bool {
	n := len(p.equal)
	if n > len(key.Columns) || len(p.varying(key.Columns[:n])) > 0 {
		return false
	}
	next := func(bound *operand) bool {
		return bound == nil || n < len(key.Columns) && key.Columns[n] == bound.column
	}
	return next(p.lower) && next(p.upper)
}

// varying drops fixed columns and repeats.
func (p *plan) varying(columns []int) []int {
	var kept []int
	for _, column := range columns {
		if !p.fixes(column) && !slices.Contains(kept, column) {
			kept = append(kept, column)
		}
	}
	return kept
}

// query fills in the literals. It reports false for one that is not a value of its column's type.
func (p *plan) query(ctx *sql.Context, s *Scanner) (q table.Query, ok bool) {
	s.equal = slices.Grow(s.equal[:0], len(p.equal))
	q, ok = table.Query{Index: p.index, Columns: p.columns, Equal: s.equal[:len(p.equal)]}, true
	bound := func(o *operand) table.Bound {
		if o == nil {
			return table.Bound{}
		}
		value := o.value(ctx, s.literals[o.slot])
		ok = ok && value != nil
		return table.Bound{Value: value, Inclusive: o.inclusive}
	}
	for i := range p.equal {
		q.Equal[i] = bound(&p.equal[i]).Value
	}
	q.Lower, q.Upper = bound(p.lower), bound(p.upper)
	return q, ok
}

func (o *operand) value(ctx *sql.Context, l literal) any {
	if text, isText := o.kind.(sql.StringType); isText {
		if l.number || !utf8.ValidString(l.text) || int64(len(l.text)) > text.MaxCharacterLength() {
			return nil
		}
		return l.text
	}
	n, err := strconv.ParseInt(l.text, 10, 64)
	if !l.number || err != nil {
		return nil
	}
	value, fit, err := o.kind.Convert(ctx, n)
	if err != nil || fit != sql.InRange {
		return nil
	}
	return value
}
