package table

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// In MySQL a write waits for whoever has locked its row, so the reads that follow see that holder's work. A lock changes
// no data here. So a commit says what it had locked, and a transaction that has written such a row meanwhile has its
// later reads checked.

// LockMark is a Bloom filter of rows and tables, in the lowest LockMarkBits. A false match can cause a clash over rows
// that really were read and changed. It cannot hide one. Every voter must compute the same marks.
type LockMark uint64

const (
	// LockMarkBits is the size of a LockMark.
	LockMarkBits = 48
	// Past maxMarkedLocks, a lock on a row is marked as one on its table, which keeps the filter sparse.
	maxMarkedLocks = 4
	// Past maxMarkedWrites, a transaction counts as having written whatever another has locked.
	maxMarkedWrites = 64
)

// markOf takes the key of a row, or nil for the whole table.
func markOf(table string, primary *layout.Index, key tuple.Tuple) (mark LockMark) {
	name := append([]byte(table), 0)
	if key != nil && !primary.HasLargeField {
		name = primary.Order.AppendSortKey(name, key)
	}
	hash := xxh3.Hash(name)
	for range 3 {
		mark, hash = mark|1<<(hash%LockMarkBits), hash/LockMarkBits
	}
	return mark
}

// lockMarks is what a transaction gathers for them.
type lockMarks struct {
	held     LockMark
	rowLocks int
	written  []LockMark
	// readsAfter are the unprotected reads since the first write.
	readsAfter rangeSet
}

func (m *lockMarks) noteLock(table string, primary *layout.Index, key tuple.Tuple) {
	if key != nil && m.rowLocks == maxMarkedLocks {
		key = nil
	}
	mark := markOf(table, primary, key)
	if key != nil && m.held&mark != mark {
		m.rowLocks++
	}
	m.held |= mark
}

func (m *lockMarks) noteWrite(table string, primary *layout.Index, key tuple.Tuple) {
	if len(m.written) > maxMarkedWrites {
		return
	}
	for _, mark := range []LockMark{markOf(table, primary, nil), markOf(table, primary, key)} {
		if !slices.Contains(m.written, mark) {
			m.written = append(m.written, mark)
		}
	}
	if len(m.written) > maxMarkedWrites {
		m.written = append(m.written, 0) // which every filter has
	}
}

// Locks gives the mark of what the transaction has locked, which is zero for nothing.
func (r *Root) Locks() LockMark { return r.Protection.marks.held }

// Exposure is what a transaction depends on only if another has locked a row that it wrote. It is plain data.
type Exposure struct {
	Written []LockMark
	Reads   Footprint
}

// Exposure returns nil if nothing was read, unprotected, after a write. It is valid until the Root is used again.
func (r *Root) Exposure() *Exposure {
	m := &r.Protection.marks
	if m.readsAfter.count == 0 {
		return nil
	}
	m.readsAfter.replaceAll(KeyRanges.tidied)
	return &Exposure{m.written, m.readsAfter.ranges}
}

// Meets reports whether another transaction's locks may include a row that was written.
func (e *Exposure) Meets(locks LockMark) bool {
	return locks != 0 && slices.ContainsFunc(e.Written, func(mark LockMark) bool { return locks&mark == mark })
}

// With returns a new Footprint that has the ranges of both.
func (f Footprint) With(other Footprint) Footprint {
	both := Footprint{}
	maps.Copy(both, f)
	for table, indexes := range other {
		both[table] = map[string]KeyRanges{}
		maps.Copy(both[table], f[table])
		for name, ranges := range indexes {
			both[table][name] = slices.Concat(f[table][name], ranges).tidied()
		}
	}
	return both
}
