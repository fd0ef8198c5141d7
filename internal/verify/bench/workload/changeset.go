package workload

import (
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Move renames scattered places and moves them to other tiles, which also changes the index all over. It takes up to so
// many statements, and only keys of one parity, so that two moves of different parities merge cleanly.
func (e *Editor) Move(c Catalog, rows int64, statements int, parity int64) *Transaction {
	t, keys := e.beginMove(c, rows, parity)
	for part := range slices.Chunk(keys, (len(keys)+statements-1)/statements) {
		where := among(part)
		if len(part) == 1 {
			where = fmt.Sprint("id = ", part[0])
		}
		move := fmt.Sprintf(", tile = (id * %d + %d) %% %d", tileStride, e.revision, c.Tiles())
		t.Statements = append(t.Statements, renameAnd(mapdata.Places, e.revision, move, where))
	}
	return t
}

// Assign is Move with a statement for each row, in which the values are constants.
func (e *Editor) Assign(c Catalog, rows int64) *Transaction {
	t, keys := e.beginMove(c, rows, 0)
	for _, key := range keys {
		statement := fmt.Sprintf("UPDATE %s SET revision = %d, name = '%s', tile = %d WHERE id = %d",
			mapdata.Places, e.revision, revisedName(key, e.revision), movedTile(c.Atlas, key, e.revision), key)
		t.Statements = append(t.Statements, statement)
	}
	return t
}

// beginMove draws the keys, and leaves out only the statements.
func (e *Editor) beginMove(c Catalog, rows, parity int64) (*Transaction, []int64) {
	pairs := c.Rows(mapdata.Places) / 2
	rows = min(rows, pairs)
	t, keys, stride := e.begin(0, rows, rows*newsPerUpdate), make([]int64, rows), pairs/rows
	t.After = nil
	for i := range rows {
		keys[i] = 2*(i*stride+e.rand.Int64N(stride)) + parity
	}
	e.revision++
	t.Proof = Proof{
		Table: mapdata.Places, Keys: spread(rows, func(i int64) int64 { return keys[i] }), Revision: e.revision,
		Moved: true,
	}
	return t, keys
}

const tileStride = 7919

func movedTile(atlas mapdata.Atlas, key int64, revision mapdata.Revision) int64 {
	return (key*tileStride + int64(revision)) % atlas.Tiles()
}

// Follow returns the statement that puts the editor's branch at another's.
func (e *Editor) Follow(other *Editor) string { return branchCall("-f", e.Branch, other.Branch) }

// MergeInto is Merge for another editor's branch.
func (e *Editor) MergeInto(other *Editor) *Transaction {
	t := e.Merge(0)
	t.Class, t.Branch, t.After = "merge", other.Branch, nil
	return t
}
