package edits

import (
	"context"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Put takes an entry of a new index, and keeps neither tuple.
type Put func(key, value tuple.Tuple) error

// Build makes a settled map of the entries that some calls of fill put, in any order and with different keys.
// The calls run side by side, and together hold back up to limit bytes. It does not test uniqueness.
func Build(
	ctx context.Context, storage *Storage, index *layout.Index, limit, calls int, fill func(call int, put Put) error,
) (Map, error) {
	sorters := make([]sorter, calls)
	defer func() {
		for _, s := range sorters {
			closeRuns(s.sorted.spilled)
		}
	}()
	err := parallel.EachInBulk(calls, func(call int) error {
		s := sorter{spiller: spiller{files: storage.Files, index: index}, limit: limit / calls, recent: &batch{}}
		err := fill(call, func(key, value tuple.Tuple) error { return s.put(ctx, key, value) })
		s.recent.sort()
		sorters[call] = s
		return err
	})
	if err != nil {
		return Map{}, err
	}
	var all Map
	for _, s := range sorters {
		all.spilled = append(all.spilled, s.sorted.spilled...)
		if len(s.recent.entries) > 0 {
			all.runs = append(all.runs, newRun(*s.recent))
		}
	}
	return all.Settle(ctx, storage, index)
}

// sorter makes runs of the entries of one goroutine.
type sorter struct {
	spiller
	limit   int
	sorted  pending
	recent  *batch
	sortKey []byte
}

func (s *sorter) put(ctx context.Context, key, value tuple.Tuple) error {
	s.sortKey = s.index.Order.AppendSortKey(s.sortKey[:0], key)
	s.recent.add(s.sortKey, tree.Edit{Key: key, Value: value})
	if s.recent.size() < s.limit {
		return nil
	}
	s.recent.sort()
	sorted, replaced, err := s.spill(ctx, pending{spilled: s.sorted.spilled, runs: []*run{newRun(*s.recent)}})
	if err != nil {
		return err
	}
	closeRuns(replaced)
	s.sorted, s.recent = sorted, &batch{data: s.recent.data[:0], entries: s.recent.entries[:0]}
	return nil
}

func closeRuns(runs []*spilledRun) {
	for _, run := range runs {
		run.file.close()
	}
}
