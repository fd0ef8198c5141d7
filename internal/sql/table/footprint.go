package table

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Footprint has the rows that a transaction depends on although its edits do not show it: those that it read under
// protection, and those that it wrote and left as they were. It maps the names of tables and then of indexes to ranges.
// It is plain data, and holds no chunk.
type Footprint map[string]map[string]KeyRanges

// KeyRange has the sort keys from Low up to, but without, High. An empty High is beyond every key.
type KeyRange struct{ Low, High []byte }

// KeyRanges in a Footprint are in order, and do not overlap.
type KeyRanges []KeyRange

// maxEdgeBytes is how much of a sort key a range keeps. Cutting an edge only widens the range.
const maxEdgeBytes = 128

// keysBetween gives the range from low to the last sort key that starts with high.
func keysBetween(low, high []byte) KeyRange {
	low, high = low[:min(len(low), maxEdgeBytes)], high[:min(len(high), maxEdgeBytes)]
	both := slices.Concat(low, high)
	end := both[len(low):]
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return KeyRange{Low: both[:len(low):len(low)], High: end}
}

func (r KeyRange) endsAfter(key []byte) bool {
	return len(r.High) == 0 || bytes.Compare(r.High, key) > 0
}

func (rs KeyRanges) contain(key []byte) bool {
	i := sort.Search(len(rs), func(i int) bool { return rs[i].endsAfter(key) })
	return i < len(rs) && bytes.Compare(rs[i].Low, key) <= 0
}

// tidied sorts the ranges and joins those that overlap, in a new slice.
func (rs KeyRanges) tidied() (tidy KeyRanges) {
	byLow := func(a, b KeyRange) int { return bytes.Compare(a.Low, b.Low) }
	for _, r := range slices.SortedFunc(slices.Values(rs), byLow) {
		last := len(tidy) - 1
		switch {
		case !r.endsAfter(r.Low):
		case last < 0 || !tidy[last].endsAfter(r.Low):
			tidy = append(tidy, r)
		case len(tidy[last].High) > 0 && r.endsAfter(tidy[last].High):
			tidy[last].High = r.High
		}
	}
	return tidy
}

// halved joins tidy ranges in pairs, with the keys between them.
func (rs KeyRanges) halved() (fewer KeyRanges) {
	for pair := range slices.Chunk(rs, 2) {
		fewer = append(fewer, KeyRange{Low: pair[0].Low, High: pair[len(pair)-1].High})
	}
	return fewer
}

// Check returns a *ClashError if a row in the footprint differs between two root values, or is in only one of them.
// It costs in proportion to what changed in the footprint's tables.
func (f Footprint) Check(ctx *sql.Context, store Store, base, head chunk.Addr) error {
	if len(f) == 0 || base == head {
		return nil
	}
	before, err := Open(ctx, store, base)
	if err != nil {
		return err
	}
	after, err := Open(ctx, store, head)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(f)) {
		from, err := before.get(ctx, name)
		if err != nil {
			return err
		}
		to, err := after.get(ctx, name)
		switch {
		case err != nil:
			return err
		case sameContents(from, to):
		case from == nil || to == nil || from.layout.ID != to.layout.ID:
			return &ClashError{Clashes: []string{"table " + name + ": another transaction changed its schema"}}
		default:
			if err := after.checkRanges(ctx, name, f[name], from, to); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRanges compares two versions of a table that have the same layout.
func (r *Root) checkRanges(ctx *sql.Context, name string, ranges map[string]KeyRanges, from, to *contents) error {
	l := to.layout
	before, err := from.maps[0].Tree(ctx, &r.storage, l.Primary)
	if err != nil {
		return err
	}
	after, err := to.maps[0].Tree(ctx, &r.storage, l.Primary)
	if err != nil {
		return err
	}
	coder := newCoder(l, name, &r.storage)
	for difference, err := range tree.Diff(ctx, before, after) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, entry := range []tree.Entry{difference.From, difference.To} {
			row := layout.Row{Key: entry.Key, Value: entry.Value}
			if !row.Exists() {
				continue
			}
			inside, err := r.liesIn(ctx, ranges, to, coder, row)
			if err != nil {
				return err
			}
			if inside {
				clash := "table " + name + ", row " + r.describeRow(ctx, name, l, row) +
					": another transaction changed it, and this one has written it or protected its range"
				return &ClashError{Clashes: []string{clash}}
			}
		}
	}
	return nil
}

func (r *Root) liesIn(ctx *sql.Context, ranges map[string]KeyRanges, t *contents, c *coder, row layout.Row) (bool, error) {
	for name, keys := range ranges {
		position := t.indexNamed(name)
		if position < 0 || len(keys) > 0 && len(keys[0].Low)+len(keys[0].High) == 0 {
			return true, nil
		}
		key, index := row.Key, t.index(position)
		if position > 0 {
			var err error
			if key, err = c.IndexKey(ctx, index, row, tuple.Tuple{}); err != nil {
				return false, err
			}
		}
		if goesByDigest(index) {
			if digest, err := edits.DigestOf(ctx, &r.storage, index, key); err != nil || keys.contain(digest[:]) {
				return true, err
			}
		}
		// A search for a text is noted by its plain spelling, whichever spellings it found.
		if keys.contain(index.Order.AppendSortKey(nil, key)) ||
			keys.contain(index.Order.AppendSortKey(nil, edits.Plain(index, len(index.Fields), key))) {
			return true, nil
		}
	}
	return false, nil
}
