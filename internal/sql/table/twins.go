package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Where SQL and the stored order disagree about which keys are equal, a REPLACE or an upsert could destroy a row that
// was not meant. Such a write is refused, by an error that does not look like a duplicate.

// refuseLookAlike is for a new key that the stored order takes for an old one, although SQL does not. Under unicode_ci
// it gives a combining accent the weight of a space, and under a Danish collation it takes 'aá' for 'aa', which is 'å'.
func (w *Writer) refuseLookAlike(ctx *sql.Context, entries *edits.Writer, index *layout.Index, key, stored tuple.Tuple) error {
	if index.HasPrefix || !index.ConflatesUnequals && (index.ScattersEquals || !edits.MayHaveTwins(index)) {
		return nil
	}
	if equal, err := entries.AreEqual(ctx, key, stored); equal || err != nil {
		return err
	}
	if index.ConflatesUnequals {
		return hook.Unsupported("key %s of %s has another collation than its expression, and cannot tell this text from "+
			"another row's; drop the key and make it again", index.Name, w.Name)
	}
	return hook.Unsupported(
		"key %s of %s cannot tell this text from another row's, which differs only by an accent or a "+
			"control character; store texts in NFC, or use utf8mb4_0900_ai_ci",
		index.Name,
		w.Name,
	)
}

// RefuseTwinned is for a row that a REPLACE would remove. If it has a twin, that would be in the way next.
func (w *Writer) RefuseTwinned(ctx *sql.Context, values sql.Row) error {
	l := w.Table.Layout
	for _, ix := range append([]*IndexWriter{{Writer: w.Rows, Index: l.Primary}}, w.Indexes...) {
		if !ix.Index.Unique || !edits.MayHaveTwins(ix.Index) {
			continue
		}
		row, err := w.stored(ctx, values)
		if !row.Exists() {
			return err
		}
		key := row.Key
		if !ix.Index.Primary {
			if key, err = w.Coder.IndexKey(ctx, ix.Index, row, nil); err != nil {
				return err
			} else if ix.Index.HasNull(key) {
				continue
			}
		}
		if twin, err := ix.FindTwin(ctx, key, nil); err != nil {
			return err
		} else if twin.Exists() {
			return hook.Unsupported("REPLACE would remove two rows of %s that are spelt differently and equal under "+
				"key %s; UPDATE the one that is meant", w.Name, ix.Index.Name)
		}
	}
	return nil
}
