package memory

import "sync/atomic"

// lent is the sum of all clients' loans.
var lent atomic.Int64

// Borrow reports whether the client's request may keep size bytes that only make it quicker, until Repay. If not, it must
// take a way that needs less. All loans together have the part of a Pool. A nil Client may keep any amount.
func (c *Client) Borrow(size int64) bool {
	if size < Large || c == nil {
		return true
	}
	size += Large - size%Large // so that a request that grows seldom touches what all share
	for before := c.loan.Load(); before < size; before = c.loan.Load() {
		if lent.Add(size-before) > Limit()/PoolPart {
			lent.Add(before - size)
			return false
		}
		if !c.loan.CompareAndSwap(before, size) {
			lent.Add(before - size)
		}
	}
	return true
}

// Repay follows each request that may have borrowed.
func (c *Client) Repay() {
	if c != nil && c.loan.Load() > 0 {
		lent.Add(-c.loan.Swap(0))
	}
}
