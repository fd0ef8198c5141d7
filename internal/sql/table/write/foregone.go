package write

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The write of a row is foregone if it depends on nothing but the row that is stored under its key: it meets no check,
// no foreign key and no twin, it keeps its key, and it gives no unique index an entry. Its sketcher then writes the edits
// of all indexes, and drops the sketch. The statement only sees that the stored row is still the same, and copies the
// edits. Otherwise it begins that row anew. journal/foregone-rows.md has the measurements.

// foregoneRow is such a write. It is the zero value for any other row.
type foregoneRow struct {
	isKnown bool
	// step is the row's in the scripts of its part.
	step int
	// sighting has the row that is replaced or deleted, if there is one.
	sighting edits.Sighting
	// isFirst is set if that is known to be as the transaction found it.
	isFirst bool

	// listed is the row of an INSERT. given is its AUTO_INCREMENT value, and kept the one that is stored.
	listed      literals.List
	given, kept any
}

// mayBeForegone reports whether that can be said of any write to a table.
func mayBeForegone(ctx *sql.Context, r *table.Root, name string, l *layout.Layout) bool {
	if edits.MayHaveTwins(l.Primary) || l.Primary.ConflatesUnequals || !table.SpansSortKeys(l.Primary) || len(l.Message.Checks) > 0 {
		return false
	}
	keys, err := r.LoadForeignKeys(ctx, r.ForeignKeys)
	return err == nil && !slices.ContainsFunc(keys, func(key serial.ForeignKey) bool { return table.ForeignKeyInvolves(key, name) })
}

// hasOriginalTree reports whether all that the transaction has done to a table's rows is pending.
func hasOriginalTree(ctx *sql.Context, r *table.Root, name string, contents *table.Contents) bool {
	base, err := r.GetFrom(ctx, r.Base, name)
	if err != nil || base == nil {
		return false
	}
	_, allPending := contents.Maps[0].EditsSince(base.Maps[0])
	return allPending
}

// foretell writes the edits that lead from a sketch's stored row to another, if that is foregone. Either may be missing.
func (r *sketcher) foretell(part *sketchedPart, d *table.Sketch, after *table.RowForms) (row foregoneRow) {
	l, before := r.layout, &d.Stored
	if !r.foretells || !before.IsComplete(l) || !after.IsComplete(l) || table.SameRow(before.Encoded, after.Encoded) ||
		before.Encoded.Exists() && after.Encoded.Exists() && !bytes.Equal(before.Encoded.Key, after.Encoded.Key) {
		return row
	}
	for _, index := range l.Indexes {
		// A unique value that the transaction has given must be protected as it leaves.
		if index.Unique && !table.KeepsEntry(l, index, before.Encoded, after.Encoded) && (after.Encoded.Exists() || !r.isOriginal(d)) {
			return row
		}
	}
	for i := range l.Indexes {
		script, leaving, coming := &part.scripts[1+i], before.Entry(i), after.Entry(i)
		if !bytes.Equal(leaving, coming) {
			if leaving != nil {
				script.Add(tree.Edit{Key: leaving, Delete: true})
			}
			if coming != nil {
				script.Add(tree.Edit{Key: coming, Value: table.NoValue()})
			}
		}
		script.EndStep()
	}
	if after.Encoded.Exists() {
		part.scripts[0].Add(tree.Edit{Key: after.Encoded.Key, Value: after.Encoded.Value})
	} else {
		part.scripts[0].Add(tree.Edit{Key: before.Encoded.Key, Delete: true})
	}
	if r.isOriginal(d) {
		part.firsts.add(before.Encoded, after.Encoded)
	}
	return foregoneRow{isKnown: true, step: part.scripts[0].EndStep(), sighting: d.Sighting, isFirst: r.isOriginal(d)}
}

// isOriginal reports that a sketch's stored row, or the lack of one, is known to be as the transaction found it.
func (r *sketcher) isOriginal(d *table.Sketch) bool { return r.treeIsOriginal && d.Sighting.IsOfTree() }

// foregoneWrite is a foregoneRow with its edits.
type foregoneWrite struct {
	*foregoneRow
	scripts       []edits.Script
	before, after layout.Row
}

// confirm reports whether a row of a part is foregone, and meets the stored row that its sketcher met.
func confirm(ctx *sql.Context, e *table.Editor, part *sketchedPart, i int) (write foregoneWrite, holds bool, _ error) {
	row := &part.foregone[i]
	if !row.isKnown {
		return write, false, nil
	}
	if err := e.Open(ctx); err != nil {
		return write, false, err
	}
	write = part.write(i)
	stored, err := e.Writer.Rows.FindAgain(ctx, row.sighting, table.KeyOfChange(write.before, write.after))
	return write, err == nil && table.SameRow(stored, row.sighting.Row), err
}

func (p *sketchedPart) write(i int) foregoneWrite {
	write := foregoneWrite{foregoneRow: &p.foregone[i], scripts: p.scripts}
	edit := p.scripts[0].First(write.step)
	if stored := write.sighting.Row; stored.Exists() {
		write.before = layout.Row{Key: edit.Key, Value: stored.Value} // the stored key is in another core's cache
	}
	if !edit.Delete {
		write.after = layout.Row{Key: edit.Key, Value: edit.Value}
	}
	return write
}

// carryOut is replace for a foregone write.
func carryOut(ctx *sql.Context, w *table.Writer, write *foregoneWrite) (err error) {
	for _, ix := range w.Indexes { // no unique value comes, and none that leaves needs protection
		ix.Before, ix.After = ix.Before[:0], ix.After[:0]
	}
	if write.isFirst {
		_, err = w.Protector.NoteWrite(ctx, w, write.before, write.after)
	} else {
		err = w.Protector.ProtectWrite(ctx, w, write.before, write.after)
	}
	if err != nil {
		return err
	}
	w.Count(write.before, write.after)
	for i, ix := range w.Indexes {
		if err := ix.Follow(ctx, &write.scripts[1+i], write.step); err != nil {
			return err
		}
	}
	return w.Rows.Follow(ctx, &write.scripts[0], write.step)
}

// addForegone is read and add, for a foregone write.
func (in *insertion) addForegone(ctx *sql.Context, write *foregoneWrite) error {
	e, l := in.editor, in.coder.Layout
	if l.AutoIncrement >= 0 {
		if err := in.noteGiven(ctx, write.given); err != nil {
			return err
		}
		in.lastKey, _ = table.CounterBits(write.kept)
	}
	if !write.before.Exists() {
		in.countForegone(1, 0)
	} else {
		in.countForegone(1, 1)
		// The read is not exposed, since the edit clashes with any change of the row, and so does its undoing.
		if root := e.Table.Root; root.ReadMode() >= table.WritersReads {
			root.Protection.ReadRow(e.Table.Name(), l.Primary, write.before.Key)
		}
	}
	return carryOut(ctx, e.Writer, write)
}

// countForegone takes some rows, of which so many take the place of a stored one.
func (in *insertion) countForegone(rows, stored int) {
	in.coder.RowNumber += int64(rows)
	in.result.RowsAffected += uint64(rows + stored) //nolint:gosec // a count of rows
	in.wrote = true
}

// firstWrites counts the foregone rows of a part that the transaction has not written before.
type firstWrites struct {
	// Of these rows, stored are there before, and left afterwards.
	rows, stored, left int
}

func (f *firstWrites) add(before, after layout.Row) {
	if f.rows++; before.Exists() {
		f.stored++
	}
	if after.Exists() {
		f.left++
	}
}

// carryOutAll confirms and carries out all of a part's rows without a look at each, or else reports false and does nothing.
// It is for rising keys, of which only the last tells the transaction's protection anything.
func (g *sketching) carryOutAll(e *table.Editor, part *sketchedPart, rows int) (done bool, _ error) {
	if part.firsts.rows < rows || g.layout.AutoIncrement >= 0 || !e.Table.Root.NotesOnlyHighestWrite() {
		return false, nil
	}
	if err := e.Open(g.ctx); err != nil || !e.Writer.Rows.IsClearOf(&part.scripts[0], &g.rows) {
		return false, err
	}
	w, last := e.Writer, part.write(rows-1)
	if _, err := w.Protector.NoteWrite(g.ctx, w, last.before, last.after); err != nil {
		return false, err
	}
	count := w.Table.Count + uint64(part.firsts.left) - uint64(part.firsts.stored) //nolint:gosec // counts of rows
	w.Count(last.before, last.after)
	w.Table.Count = count
	for i, ix := range w.Indexes {
		if err := ix.FollowAll(g.ctx, &part.scripts[1+i]); err != nil {
			return false, err
		}
	}
	return true, w.Rows.FollowAll(g.ctx, &part.scripts[0])
}
