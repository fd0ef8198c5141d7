package boxes

import (
	"bytes"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// comparison finds the changes from an anchor to a version, one row at a time.
type comparison struct {
	view
	differ *tree.Differ
}

// nearest compares the version with all anchors by turns, and takes the first that ends. The latest has most turns.
// It returns errFar after so many steps, and another error if no anchor can be read.
func (r *reader) nearest(l *lineage, steps int) (view, error) {
	const headStart = 4
	rows, err := r.Rows.Sorted(r.ctx, r.Storage, r.Layout.Primary)
	if err != nil {
		return view{}, err
	}
	running := make([]comparison, 0, len(l.anchors))
	for _, a := range l.byRecentUse() {
		running = append(running, comparison{view: view{anchor: a}})
	}
	for step := range steps {
		var turn int
		switch {
		case step < headStart || step%2 == 0:
		case step%4 == 1:
			turn = 1 % len(running)
		default:
			turn = step / 4 % len(running)
		}
		l.credit.spend(rowsPerStep)
		c := &running[turn]
		if more, err := c.step(r, rows); err != nil {
			if running = slices.Delete(running, turn, turn+1); len(running) == 0 || r.ctx.Err() != nil {
				return view{}, err
			}
		} else if !more {
			l.use(c.anchor)
			return c.view, nil
		}
	}
	return view{}, errFar
}

func (c *comparison) step(r *reader, rows tree.Tree) (more bool, err error) {
	if c.differ == nil {
		old := tree.Tree{Source: r.Storage.Source, Layout: r.Layout.Primary.TreeLayout(r.Storage), Root: c.anchor.rows}
		if c.differ, err = tree.NewDiffer(r.ctx, old, rows); err != nil {
			return false, err
		}
	}
	difference, more, err := c.differ.Next(r.ctx)
	if !more {
		return false, err
	}
	var before, after change
	if difference.To.Key != nil {
		row := layout.Row{Key: difference.To.Key, Value: difference.To.Value}
		if after.entry, err = r.entryOf(row, nil); err != nil {
			return false, err
		}
		if after.extent, err = r.extentOf(row); err != nil {
			return false, err
		}
	}
	if difference.From.Key != nil {
		if before.entry, err = r.entryOf(layout.Row{Key: difference.From.Key, Value: difference.From.Value}, nil); err != nil {
			return false, err
		}
	}
	if before.entry != nil && !bytes.Equal(before.entry, after.entry) {
		before.square, before.isGone = squareOf(before.entry), true
		c.changes = append(c.changes, before)
	}
	if after.entry != nil {
		after.square = squareOf(after.entry)
		c.changes = append(c.changes, after)
	}
	return true, nil
}
