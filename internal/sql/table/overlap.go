package table

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// CheckOverlap returns a *ClashError if a rival's step has changed a row or a unique key that a transaction's own has, or
// the schema of such a table. The two need not begin at one root value. It costs what the smaller of them changed.
func CheckOverlap(ctx *sql.Context, store Store, own, rival Step) error {
	ownBefore, ownAfter, ownErr := openBoth(ctx, store, own.From, own.To)
	rivalBefore, rivalAfter, rivalErr := openBoth(ctx, store, rival.From, rival.To)
	if err := cmp.Or(ownErr, rivalErr); err != nil {
		return err
	}
	for difference, err := range tree.Diff(ctx, ownBefore.tablesOf(ownBefore.base), ownAfter.tablesOf(ownAfter.base)) {
		if err != nil {
			return err
		}
		o := overlap{name: string(difference.Key())}
		o.own, ownErr = changeOf(ctx, o.name, ownBefore, ownAfter)
		o.rival, rivalErr = changeOf(ctx, o.name, rivalBefore, rivalAfter)
		if err := cmp.Or(ownErr, rivalErr); err != nil {
			return err
		}
		if err := o.check(ctx); err != nil {
			return err
		}
	}
	return nil
}

// tableChange has two versions of a table, of which either may be nil.
type tableChange struct {
	from, to *contents
	root     *Root
}

func changeOf(ctx context.Context, name string, before, after *Root) (tableChange, error) {
	from, fromErr := before.get(ctx, name)
	to, toErr := after.get(ctx, name)
	return tableChange{from, to, after}, cmp.Or(fromErr, toErr)
}

func (c tableChange) keepsLayout() bool {
	return c.from != nil && c.to != nil && c.from.layout.ID == c.to.layout.ID
}

// differ compares the index at a position.
func (c tableChange) differ(ctx context.Context, position int) (*tree.Differ, error) {
	before, beforeErr := c.from.maps[position].Tree(ctx, &c.root.storage, c.from.index(position))
	after, afterErr := c.to.maps[position].Tree(ctx, &c.root.storage, c.to.index(position))
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, err
	}
	return tree.NewDiffer(ctx, before, after)
}

// entries finds a key of a unique index in both versions, in any spelling. The index must not scatter equals.
func (c tableChange) entries(ctx context.Context, position int, key tuple.Tuple) (was, is layout.Row, _ error) {
	storage, index := &c.root.storage, c.to.index(position)
	find := func(m edits.Map) (layout.Row, error) {
		entry, err := m.Find(ctx, storage, index, key)
		if err != nil || entry.Exists() || !edits.MayHaveTwins(index) {
			return entry, err
		}
		inline, err := edits.Inlined(ctx, storage, index, key)
		if inline == nil {
			return entry, err
		}
		searcher := edits.NewWriter(storage, index, m, 0)
		defer searcher.Abandon()
		return searcher.FindTwin(ctx, inline, nil)
	}
	was, wasErr := find(c.from.maps[position])
	is, isErr := find(c.to.maps[position])
	return was, is, cmp.Or(wasErr, isErr)
}

// overlap compares what a transaction and a rival did to one table.
type overlap struct {
	name       string
	own, rival tableChange
}

func (o overlap) check(ctx *sql.Context) error {
	if sameContents(o.rival.from, o.rival.to) {
		return nil
	}
	if !o.own.keepsLayout() || !o.rival.keepsLayout() || o.own.to.layout.ID != o.rival.to.layout.ID {
		if isSystemTable(o.name) { // which comes and goes with its rows
			return nil
		}
		return &ClashError{Clashes: []string{"table " + o.name + ": another transaction replaced it, or changed its schema"}}
	}
	for position := range o.own.to.maps {
		var err error
		if index := o.own.to.index(position); index.ScattersEquals {
			err = o.checkDigests(ctx, position)
		} else if identifies(index) {
			err = o.checkIndex(ctx, position)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDigests is for an index in which only a scan finds a value. It reads both changes whole.
func (o overlap) checkDigests(ctx *sql.Context, position int) error {
	theirs := map[edits.Digest]bool{}
	err := o.rival.digests(ctx, position, func(digest edits.Digest, _ tree.Difference) error {
		theirs[digest] = true
		return nil
	})
	if err != nil || len(theirs) == 0 {
		return err
	}
	return o.own.digests(ctx, position, func(digest edits.Digest, d tree.Difference) error {
		if !theirs[digest] {
			return nil
		}
		return o.clash(ctx, position, layout.Row{Key: d.From.Key}, layout.Row{Key: d.To.Key})
	})
}

// digests visits the changed entries of a unique index that have no NULL.
func (c tableChange) digests(ctx context.Context, position int, visit func(edits.Digest, tree.Difference) error) (failure error) {
	index := c.to.index(position)
	err := c.differences(ctx, position, func(d tree.Difference) bool {
		if index.HasNull(d.Key()) {
			return true
		}
		var digest edits.Digest
		if digest, failure = edits.DigestOf(ctx, &c.root.storage, index, d.Key()); failure == nil {
			failure = visit(digest, d)
		}
		return failure == nil
	})
	return cmp.Or(failure, err)
}

// checkIndex takes a key of each change by turns, until one has no more.
func (o overlap) checkIndex(ctx *sql.Context, position int) error {
	own, ownErr := o.own.differ(ctx, position)
	rival, rivalErr := o.rival.differ(ctx, position)
	if err := cmp.Or(ownErr, rivalErr); err != nil {
		return err
	}
	for {
		for _, differ := range []*tree.Differ{own, rival} {
			difference, found, err := differ.Next(ctx)
			if err = cmp.Or(err, ctx.Err()); err != nil || !found {
				return err
			}
			if err := o.checkKey(ctx, position, difference.Key()); err != nil {
				return err
			}
		}
	}
}

func (o overlap) checkKey(ctx *sql.Context, position int, key tuple.Tuple) error {
	l, index := o.own.to.layout, o.own.to.index(position)
	if !index.Primary && index.HasNull(key) {
		return nil
	}
	was, is, err := o.rival.entries(ctx, position, key)
	if err != nil || sameRow(was, is) {
		return err
	}
	if was, is, err = o.own.entries(ctx, position, key); err != nil || sameRow(was, is) {
		return err
	}
	// Copies that a transaction adds to a table without a key clash with nothing.
	if index.Primary && l.Keyless && copiesOf(is) > copiesOf(was) {
		return nil
	}
	return o.clash(ctx, position, was, is)
}

// clash names the row that the transaction's own change of an entry belongs to.
func (o overlap) clash(ctx *sql.Context, position int, was, is layout.Row) (err error) {
	l, index := o.own.to.layout, o.own.to.index(position)
	row, holder, what := is, o.own.to, "it"
	if !row.Exists() {
		row, holder = was, o.own.from
	}
	if !index.Primary {
		what = "its value in the unique key " + index.Name
		row, err = holder.maps[0].Find(ctx, &o.own.root.storage, l.Primary, index.AppendRowKey(nil, row.Key))
		if err != nil {
			return err
		}
	}
	clash := "table " + o.name + ", row " + o.own.root.describeRow(ctx, o.name, l, row) + ": both sides changed " + what
	return &ClashError{Clashes: []string{clash}}
}
