package overlap

import (
	"bytes"
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// prefixes finds the values that a change has taken or given up in an index that table.HidesEqualPrefixes. It goes by the
// rows, since a value can change while its entry stays.
type prefixes struct {
	ctx   *sql.Context
	coder *coding.Coder
	index *layout.Index
}

// newPrefixes leaves the session alone, which may be in use on another core.
func newPrefixes(ctx context.Context, name string, l *layout.Layout, index *layout.Index, storage *edits.Storage) prefixes {
	return prefixes{coding.ContextForKeys(ctx, l), coding.NewCoder(l, name, storage), index}
}

// rowChange has a row before and after. Either may be the zero Row.
type rowChange [2]layout.Row

func rowsOf(d tree.Difference) rowChange {
	return rowChange{{Key: d.From.Key, Value: d.From.Value}, {Key: d.To.Key, Value: d.To.Value}}
}

// compare also gives the table.UncutEntry of each row whose value has changed.
func (p prefixes) compare(rows rowChange) (uncut [2]tuple.Tuple, differ bool, err error) {
	if rows[1].Exists() && table.KeepsEntry(p.coder.Layout, p.index, rows[0], rows[1]) {
		return uncut, false, nil
	}
	var entries [2]tuple.Tuple
	for i, row := range rows {
		if err == nil && row.Exists() {
			if entries[i], err = p.coder.IndexKey(p.ctx, p.index, row, nil); err == nil {
				uncut[i], err = table.UncutEntry(p.ctx, p.coder, p.index, row, entries[i])
			}
		}
	}
	return uncut, !bytes.Equal(entries[0], entries[1]) || !bytes.Equal(uncut[0], uncut[1]), err
}

// gather adds what the entries do not show. It reports false once the keys stand for all, as they do if a row cannot be read.
func (p prefixes) gather(g *keyGatherer, rows rowChange) bool {
	uncut, differ, err := p.compare(rows)
	g.all = g.all || err != nil
	for _, entry := range uncut {
		if differ && entry != nil && !g.all {
			g.addIdentity(p.ctx, entry)
		}
	}
	return !g.all
}

func (p prefixes) gatherChanged(g *keyGatherer, c tableChange) error {
	return c.differences(p.ctx, 0, func(d tree.Difference) bool { return p.gather(g, rowsOf(d)) })
}

func (p prefixes) gatherEdited(g *keyGatherer, base, edited *table.Contents) (failure error) {
	err := edited.Maps[0].EditedKeys(p.ctx, func(key tuple.Tuple) bool {
		before, beforeErr := base.Maps[0].Find(p.ctx, g.storage, base.Layout.Primary, key)
		after, afterErr := edited.Maps[0].Find(p.ctx, g.storage, edited.Layout.Primary, key)
		failure = cmp.Or(beforeErr, afterErr)
		return failure == nil && p.gather(g, rowChange{before, after})
	})
	return cmp.Or(failure, err)
}

// holders finds values in the two versions of a table.
type holders struct {
	versions [2]*table.Writer
	position int
}

func (c tableChange) holders(name string, position int) holders {
	return holders{[2]*table.Writer{c.root.NewWriter(name, c.from), c.root.NewWriter(name, c.to)}, position - 1}
}

func (h holders) abandon() {
	h.versions[0].Abandon()
	h.versions[1].Abandon()
}

// mover gives a row that has taken or given up the value of another, or the zero Row.
func (h holders) mover(ctx *sql.Context, row layout.Row) (layout.Row, error) {
	was, wasErr := h.versions[0].HolderOfPrefix(ctx, h.position, row)
	is, isErr := h.versions[1].HolderOfPrefix(ctx, h.position, row)
	switch err := cmp.Or(wasErr, isErr); {
	case err != nil || bytes.Equal(was.Key, is.Key):
		return layout.Row{}, err
	case is.Exists():
		return is, nil
	}
	return was, nil
}

// checkPrefixes takes a row of each change by turns, until one has no more.
func (o rivalry) checkPrefixes(ctx *sql.Context, position int) error {
	own, ownErr := o.own.differ(ctx, 0)
	rival, rivalErr := o.rival.differ(ctx, 0)
	if err := cmp.Or(ownErr, rivalErr); err != nil {
		return err
	}
	p := prefixes{ctx, coding.NewCoder(o.own.to.Layout, o.name, &o.own.root.Storage), o.own.to.Index(position)}
	ours, theirs := o.own.holders(o.name, position), o.rival.holders(o.name, position)
	defer ours.abandon()
	defer theirs.abandon()
	for {
		for _, differ := range []*tree.Differ{own, rival} {
			difference, found, err := differ.Next(ctx)
			if err = cmp.Or(err, ctx.Err()); err != nil || !found {
				return err
			}
			if row, err := p.contested(rowsOf(difference), ours, theirs); err != nil {
				return err
			} else if row.Exists() {
				return o.clashOfRow(ctx, row, valueIn(p.index))
			}
		}
	}
}

// contested gives our row that has taken or given up one of the values of a change, if one of theirs has too.
func (p prefixes) contested(rows rowChange, ours, theirs holders) (own layout.Row, err error) {
	_, differ, err := p.compare(rows)
	for _, row := range rows {
		if err != nil || own.Exists() || !differ || !row.Exists() {
			continue
		}
		var rival layout.Row
		if rival, err = theirs.mover(p.ctx, row); rival.Exists() {
			own, err = ours.mover(p.ctx, row)
		}
	}
	return own, err
}
