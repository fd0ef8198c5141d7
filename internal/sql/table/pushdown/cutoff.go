package pushdown

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Cutoff is a Shortcut that drops the rows which a sort with a limit would: those after the last that it has kept.
type Cutoff struct {
	// keys are the sort's first, as far as those are stored columns.
	keys []cutoffKey
	// hasAllKeys lets it drop a tie, since that has come later than the row that is kept.
	hasAllKeys bool
	isSet      bool
}

type cutoffKey struct {
	column *layout.Column
	output int
	// sign is -1 for DESC, and otherwise 1.
	sign int
	last []byte
}

// NewCutoff returns nil unless the first key is a stored column.
func NewCutoff(order sql.SortConditions, columns Columns) *Cutoff {
	c := new(Cutoff)
	for _, by := range order {
		field, ok := by.Expr.(*expression.GetField)
		if !ok {
			break
		}
		key := cutoffKey{sign: 1}
		if key.column, key.output = columns(field); key.column == nil || !IsSortable(key.column.Codec) {
			break
		}
		if by.Order == sql.Descending {
			key.sign = -1
		}
		c.keys = append(c.keys, key)
	}
	if c.hasAllKeys = len(c.keys) == len(order); c.keys == nil {
		return nil
	}
	return c
}

// Set takes the keys of the last row that is kept.
func (c *Cutoff) Set(ctx *sql.Context, last sql.Row) {
	c.isSet = true
	for i := range c.keys {
		var err error
		key := &c.keys[i]
		key.last, err = key.column.Codec.Append(ctx, nil, key.last[:0], last[i])
		c.isSet = c.isSet && err == nil
	}
}

// Takes implements Shortcut.
func (c *Cutoff) Takes(row Row) bool {
	if !c.isSet {
		return false
	}
	for i := range c.keys {
		key := &c.keys[i]
		if order := key.column.Order.Compare(row.Field(key.output), key.last); order != 0 {
			return order*key.sign > 0
		}
	}
	return c.hasAllKeys
}

// Fork implements Shortcut.
func (c *Cutoff) Fork() (_ Shortcut, join func()) { return c, func() {} }

// IsSortable picks the types whose fields are in the order that the engine gives their values.
func IsSortable(c layout.Codec) bool {
	// A TIMESTAMP is sorted by the clock of the session's zone.
	return types.IsNumber(c.Type) || IsPlainText(c) || c.Type.Type() == sqltypes.Date || c.Type.Type() == sqltypes.Datetime
}

// IsPlainText leaves out a text that SQL orders otherwise than its fields are.
func IsPlainText(c layout.Codec) bool {
	text, ok := c.Type.(sql.StringType)
	return ok && c.Encoding == tuple.Text && text.CharacterSet() == sql.CharacterSet_utf8mb4 &&
		!scalar.OrdersUnlikeKeys(c.Type)
}
