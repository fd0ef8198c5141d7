package table

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/literals"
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
func (r *Root) mayBeForegone(ctx *sql.Context, name string, l *layout.Layout) bool {
	if edits.MayHaveTwins(l.Primary) || l.Primary.ConflatesUnequals || !spansSortKeys(l.Primary) || len(l.Message.Checks) > 0 {
		return false
	}
	keys, err := r.loadForeignKeys(ctx, r.foreignKeys)
	return err == nil && !slices.ContainsFunc(keys, func(key serial.ForeignKey) bool { return involves(key, name) })
}

// hasOriginalTree reports whether all that the transaction has done to a table's rows is pending.
func (r *Root) hasOriginalTree(ctx *sql.Context, name string, table *contents) bool {
	base, err := r.getFrom(ctx, r.base, name)
	if err != nil || base == nil {
		return false
	}
	_, allPending := table.maps[0].EditsSince(base.maps[0])
	return allPending
}

// foretell writes the edits that lead from a sketch's stored row to another, if that is foregone. Either may be missing.
func (r *sketcher) foretell(part *sketchedPart, d *sketch, after *rowForms) (row foregoneRow) {
	l, before := r.layout, &d.stored
	if !r.foretells || !before.isComplete(l) || !after.isComplete(l) || sameRow(before.encoded, after.encoded) ||
		before.encoded.Exists() && after.encoded.Exists() && !bytes.Equal(before.encoded.Key, after.encoded.Key) {
		return row
	}
	for _, index := range l.Indexes {
		// A unique value that the transaction has given must be protected as it leaves.
		if index.Unique && !keepsEntry(l, index, before.encoded, after.encoded) && (after.encoded.Exists() || !r.isOriginal(d)) {
			return row
		}
	}
	for i := range l.Indexes {
		script, leaving, coming := &part.scripts[1+i], before.entry(i), after.entry(i)
		if !bytes.Equal(leaving, coming) {
			if leaving != nil {
				script.Add(tree.Edit{Key: leaving, Delete: true})
			}
			if coming != nil {
				script.Add(tree.Edit{Key: coming, Value: noValue()})
			}
		}
		script.EndStep()
	}
	if after.encoded.Exists() {
		part.scripts[0].Add(tree.Edit{Key: after.encoded.Key, Value: after.encoded.Value})
	} else {
		part.scripts[0].Add(tree.Edit{Key: before.encoded.Key, Delete: true})
	}
	if r.isOriginal(d) {
		part.firsts.add(before.encoded, after.encoded)
	}
	return foregoneRow{isKnown: true, step: part.scripts[0].EndStep(), sighting: d.sighting, isFirst: r.isOriginal(d)}
}

// isOriginal reports that a sketch's stored row, or the lack of one, is known to be as the transaction found it.
func (r *sketcher) isOriginal(d *sketch) bool { return r.treeIsOriginal && d.sighting.IsOfTree() }

// isComplete reports that a row, if there is one, has all its entries.
func (f *rowForms) isComplete(l *layout.Layout) bool {
	return !f.encoded.Exists() || len(f.entries) == len(l.Indexes)
}

func (f *rowForms) entry(position int) tuple.Tuple {
	if !f.encoded.Exists() {
		return nil
	}
	return f.entries[position]
}

// foregoneWrite is a foregoneRow with its edits.
type foregoneWrite struct {
	*foregoneRow
	scripts       []edits.Script
	before, after layout.Row
}

// confirm reports whether a row of a part is foregone, and meets the stored row that its sketcher met.
func (e *editor) confirm(ctx *sql.Context, part *sketchedPart, i int) (write foregoneWrite, holds bool, _ error) {
	row := &part.foregone[i]
	if !row.isKnown {
		return write, false, nil
	}
	if err := e.open(ctx); err != nil {
		return write, false, err
	}
	write = part.write(i)
	stored, err := e.writer.rows.FindAgain(ctx, row.sighting, keyOfChange(write.before, write.after))
	return write, err == nil && sameRow(stored, row.sighting.Row), err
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
func (w *writer) carryOut(ctx *sql.Context, write *foregoneWrite) (err error) {
	for _, ix := range w.indexes { // no unique value comes, and none that leaves needs protection
		ix.before, ix.after = ix.before[:0], ix.after[:0]
	}
	if write.isFirst {
		_, err = w.protector.noteWrite(ctx, w, write.before, write.after)
	} else {
		err = w.protector.protectWrite(ctx, w, write.before, write.after)
	}
	if err != nil {
		return err
	}
	w.count(write.before, write.after)
	for i, ix := range w.indexes {
		if err := ix.Follow(ctx, &write.scripts[1+i], write.step); err != nil {
			return err
		}
	}
	return w.rows.Follow(ctx, &write.scripts[0], write.step)
}

// addForegone is read and add, for a foregone write.
func (in *insertion) addForegone(ctx *sql.Context, write *foregoneWrite) error {
	e, l := in.editor, in.coder.layout
	if l.AutoIncrement >= 0 {
		if err := in.noteGiven(ctx, write.given); err != nil {
			return err
		}
		in.lastKey, _ = keyOf(write.kept)
	}
	if !write.before.Exists() {
		in.countForegone(1, 0)
	} else {
		in.countForegone(1, 1)
		// The read is not exposed, since the edit clashes with any change of the row, and so does its undoing.
		if root := e.table.root; root.readMode() >= WritersReads {
			root.protection.readRow(e.table.name, l.Primary, write.before.Key)
		}
	}
	return e.writer.carryOut(ctx, write)
}

// countForegone takes some rows, of which so many take the place of a stored one.
func (in *insertion) countForegone(rows, stored int) {
	in.coder.rowNumber += int64(rows)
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
func (g *sketching) carryOutAll(e *editor, part *sketchedPart, rows int) (done bool, _ error) {
	if part.firsts.rows < rows || g.layout.AutoIncrement >= 0 || !e.table.root.notesOnlyHighestWrite() {
		return false, nil
	}
	if err := e.open(g.ctx); err != nil || !e.writer.rows.IsClearOf(&part.scripts[0], &g.rows) {
		return false, err
	}
	w, last := e.writer, part.write(rows-1)
	if _, err := w.protector.noteWrite(g.ctx, w, last.before, last.after); err != nil {
		return false, err
	}
	count := w.table.count + uint64(part.firsts.left) - uint64(part.firsts.stored) //nolint:gosec // counts of rows
	w.count(last.before, last.after)
	w.table.count = count
	for i, ix := range w.indexes {
		if err := ix.FollowAll(g.ctx, &part.scripts[1+i]); err != nil {
			return false, err
		}
	}
	return true, w.rows.FollowAll(g.ctx, &part.scripts[0])
}
