package table

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/boxes"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// nextCandidate is nextRow for a search by place. Its span stays the first until its last candidate is taken.
func (r *Rows) nextCandidate(ctx *sql.Context, box *cellSearch) (layout.Row, error) {
	if len(box.candidates) == 0 && !box.ended && (r.cursor != nil || !r.takeFromBoxes(ctx, box)) {
		if err := r.gatherCandidates(ctx, box); err != nil {
			return layout.Row{}, err
		}
	}
	if len(box.candidates) == 0 {
		box.ended = false
		r.finishSpan()
		return layout.Row{}, nil
	}
	c := &box.candidates[0]
	if box.candidates, r.isInside = box.candidates[1:], c.IsInside; c.Row.Exists() {
		return c.Row, nil
	}
	return r.rowOf(ctx, layout.Row{Key: c.Entry})
}

// IsInside is true only if the current row's shape lies within a box of the searched area, clear of its edges.
func (r *Rows) IsInside() bool { return r.isInside }

// takeFromBoxes gets all candidates of a span, or none.
func (r *Rows) takeFromBoxes(ctx *sql.Context, box *cellSearch) bool {
	if !r.mayUseBoxes(box) {
		return false
	}
	box.candidates, box.ended = box.boxes.Search(ctx, r.forBoxes(), &box.area, box.room[:0])
	box.room = box.candidates
	return box.ended
}

// Boxes know only stored versions, and a cold read has its scout.
func (r *Rows) mayUseBoxes(box *cellSearch) bool {
	return box.boxes != nil && !r.table.Addr.IsZero() && !r.isCold()
}

func (r *Rows) forBoxes() boxes.Table {
	return boxes.Table{
		Addr: r.table.Addr, Layout: r.table.Layout, Index: r.Index, Storage: r.storage,
		Rows: &r.table.Maps[0], Entries: &r.table.Maps[r.position],
	}
}

// gatherCandidates takes several entries from the index. The rows of one place lie all over their table, so reading
// them mostly waits for memory, and is quicker for several together.
func (r *Rows) gatherCandidates(ctx *sql.Context, box *cellSearch) error {
	var rowKeys [tree.FoundTogether][]byte
	spans, gathered, keyBytes := r.Spans, box.room[:0], box.keyBytes[:0]
	for len(gathered) == 0 || len(gathered) < len(rowKeys) && !r.isCold() { // a cold read has its scout
		entry, err := r.nextEntry(ctx, &spans[0])
		if box.ended = err == nil && !entry.Exists(); box.ended {
			r.Spans = spans
			break
		}
		if err := cmp.Or(err, entry.Key.Check()); err != nil {
			return err
		}
		r.rowKey = r.Index.AppendRowKey(r.rowKey[:0], entry.Key)
		keyBytes = append(keyBytes, r.rowKey...)
		rowKeys[len(gathered)] = keyBytes[len(keyBytes)-len(r.rowKey):]
		gathered = append(gathered, boxes.Hit{Entry: entry.Key})
	}
	box.candidates, box.room, box.keyBytes = gathered, gathered, keyBytes
	if r.mayUseBoxes(box) {
		box.boxes.Earn(r.forBoxes(), gathered)
	}
	if r.table.Maps[0].Pending() > 0 || len(gathered) == 0 {
		return turns.Step(ctx)
	}
	rows, err := r.table.Maps[0].Sorted(ctx, r.storage, r.table.Layout.Primary)
	if err != nil {
		return err
	}
	found := rows.FindCached(ctx, rowKeys[:len(gathered)])
	for i := range gathered {
		if row := (layout.Row{Key: found[i].Key, Value: found[i].Value}); row.Exists() && row.Check() == nil {
			gathered[i].Row = row
		}
	}
	return turns.Step(ctx)
}
