package boxes

import (
	"errors"
	"sync/atomic"
)

// credit keeps boxes from costing much more than they spare. It counts rows: those that searches of an index read, or
// would have read, less those that were read to build packs and to compare versions. So an index that is seldom
// searched gets few packs, and one whose searches read many rows in vain gets all.
type credit struct{ rows atomic.Int64 }

const (
	// mostCredit bounds what may be spent at once after a long time without need.
	mostCredit = 1 << 16
	// entriesPerRow are passed in an index for the cost of reading one row.
	entriesPerRow = 16
	// rowsPerStep are read for each difference between two versions.
	rowsPerStep = 2
)

var errUnearned = errors.New("searches have not yet read enough to pay for boxes")

func (c *credit) earn(rows int) {
	if rows > 0 && c.rows.Load() < mostCredit {
		c.rows.Add(int64(rows))
	}
}

func (c *credit) spend(rows int) { c.rows.Add(-int64(rows)) }

// Earn is told of the entries that a search has taken from the index itself. A point's cell is as good as a box, so
// that earns nothing, and no search of a table of points ever waits for a pack.
func (c *Cache) Earn(t Table, read []Hit) {
	rows := 0
	for i := range read {
		if hasCell(read[i].Entry) && read[i].Entry[0] > 0 {
			rows++
		}
	}
	if rows == 0 {
		return
	} else if l, found := c.lineages.Get(t.lineageName()); found {
		l.credit.earn(rows)
	}
}

// maySpend counts what the search has spared so far.
func (s *search) maySpend(rows int) bool {
	return s.cache.isFree || s.credit.rows.Load()+int64(s.spared) >= int64(rows)
}
