// Package pushdown tests conditions on the stored fields of a row, so that the rows that fail are never decoded, which
// is most of the cost of a scan. The fast path and the planner's scans share it.
package pushdown

import "github.com/relaychain/relaychain/internal/dolt/format/tuple"

// Comparison is the set of outcomes for which a comparison of two values holds.
type Comparison uint8

// These are joined with |. IsNull and IsNotNull stand alone, and have no second value.
const (
	Less Comparison = 1 << iota
	Equal
	Greater
	IsNull
	IsNotNull
)

// Holds compares two stored fields, of which nil is NULL. It is false where SQL's answer is NULL.
func (c Comparison) Holds(order *tuple.FieldOrder, left, right []byte) bool {
	if left == nil || c >= IsNull {
		return c == IsNull && left == nil || c == IsNotNull && left != nil
	}
	return right != nil && c.admits(order.Compare(left, right))
}

// admits takes an outcome of -1, 0 or 1.
func (c Comparison) admits(outcome int) bool { return c&(1<<(outcome+1)) != 0 }
