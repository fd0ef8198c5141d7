package table

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The rows of one place lie all over their table, so a search by place mostly waits for memory. It therefore takes
// several entries from the index, and finds their rows together.

// candidate is an entry of a spatial index that the cursor has passed.
type candidate struct {
	key tuple.Tuple
	// row is zero if it has yet to be read.
	row layout.Row
	// unknown is zero unless the sieve wants to learn where the row lies.
	unknown tree.Slot
}

// nextCandidate is nextRow for a span with a sieve. That stays the first until its last candidate is taken.
func (r *Rows) nextCandidate(ctx *sql.Context, box *cellSearch) (_ layout.Row, err error) {
	if len(box.candidates) == 0 && !box.ended {
		if err := r.gatherCandidates(ctx, box); err != nil {
			return layout.Row{}, err
		}
	}
	if len(box.candidates) == 0 {
		box.ended = false
		box.sieve.publish()
		r.finishSpan()
		return layout.Row{}, nil
	}
	c := &box.candidates[0]
	if box.candidates = box.candidates[1:]; c.row.Exists() {
		err = c.row.Check()
	} else {
		c.row, err = r.rowOf(ctx, layout.Row{Key: c.key})
	}
	if err != nil || !c.row.Exists() || c.unknown.Leaf.IsZero() {
		return c.row, err
	}
	if mayMeet, err := box.sieve.learn(ctx, r, c, &box.area); !mayMeet {
		return layout.Row{}, err
	}
	return c.row, nil
}

func (r *Rows) gatherCandidates(ctx *sql.Context, box *cellSearch) error {
	var rowKeys [tree.FoundTogether][]byte
	spans, gathered, keyBytes := r.spans, box.room[:0], box.keyBytes[:0]
	for len(gathered) == 0 || len(gathered) < len(rowKeys) && !r.isCold() { // a cold read has its scout
		entry, err := r.nextEntry(ctx, &spans[0])
		if box.ended = err == nil && !entry.Exists(); box.ended {
			r.spans = spans
			break
		}
		if err := cmp.Or(err, entry.Key.Check()); err != nil {
			return err
		}
		r.rowKey = r.index.AppendRowKey(r.rowKey[:0], entry.Key)
		keyBytes = append(keyBytes, r.rowKey...)
		rowKeys[len(gathered)] = keyBytes[len(keyBytes)-len(r.rowKey):]
		gathered = append(gathered, candidate{key: entry.Key})
		if slot := r.cursor.Slot(); box.coarse && !box.sieve.knows(slot) {
			gathered[len(gathered)-1].unknown = slot
		}
	}
	found := box.sieve.rows.FindCached(ctx, rowKeys[:len(gathered)])
	for i := range gathered {
		gathered[i].row = layout.Row{Key: found[i].Key, Value: found[i].Value}
	}
	box.candidates, box.room, box.keyBytes = gathered, gathered, keyBytes
	return turns.Step(ctx)
}
