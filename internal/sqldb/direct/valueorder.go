package direct

import (
	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/compat/expansion"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// valueOrder compares a column's fields as SQL does its values. Unlike an index, it may take 'ß' for 'ss'.
type valueOrder struct {
	tuple.FieldOrder
	spellings *expansion.Table
}

func orderOf(column *layout.Column) valueOrder {
	return valueOrder{column.Order, expansion.OfType(column.Codec.Type)}
}

func (o valueOrder) compare(a, b []byte) int {
	if o.spellings != nil {
		a, b = o.spellings.RespellField(a), o.spellings.RespellField(b)
	}
	return o.Compare(a, b)
}
