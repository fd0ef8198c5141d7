// Package overlap tells whether a transaction has met a rival: whether both changed one key, or one changed what the
// other read. It only reads.
package overlap

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Check returns a *ClashError if a rival's step has changed a row or a unique key that a transaction's own has, or
// the schema of such a table. The two need not begin at one root value. It costs what the smaller of them changed.
func Check(ctx *sql.Context, store table.Store, own, rival table.Step) error {
	ownBefore, ownAfter, ownErr := table.OpenBoth(ctx, store, own.From, own.To)
	rivalBefore, rivalAfter, rivalErr := table.OpenBoth(ctx, store, rival.From, rival.To)
	if err := cmp.Or(ownErr, rivalErr); err != nil {
		return err
	}
	for difference, err := range tree.Diff(ctx, ownBefore.TablesOf(ownBefore.Base), ownAfter.TablesOf(ownAfter.Base)) {
		if err != nil {
			return err
		}
		o := rivalry{name: string(difference.Key())}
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
	from, to *table.Contents
	root     *table.Root
}

func changeOf(ctx context.Context, name string, before, after *table.Root) (tableChange, error) {
	from, fromErr := before.Get(ctx, name)
	to, toErr := after.Get(ctx, name)
	return tableChange{from, to, after}, cmp.Or(fromErr, toErr)
}

func (c tableChange) keepsLayout() bool {
	return c.from != nil && c.to != nil && c.from.Layout.ID == c.to.Layout.ID
}

// differ compares the index at a position.
func (c tableChange) differ(ctx context.Context, position int) (*tree.Differ, error) {
	before, beforeErr := c.from.Maps[position].Tree(ctx, &c.root.Storage, c.from.Index(position))
	after, afterErr := c.to.Maps[position].Tree(ctx, &c.root.Storage, c.to.Index(position))
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, err
	}
	return tree.NewDiffer(ctx, before, after)
}

// entries finds a key of a unique index in both versions, in any spelling. The index must not scatter equals.
func (c tableChange) entries(ctx context.Context, position int, key tuple.Tuple) (was, is layout.Row, _ error) {
	storage, index := &c.root.Storage, c.to.Index(position)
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
	was, wasErr := find(c.from.Maps[position])
	is, isErr := find(c.to.Maps[position])
	return was, is, cmp.Or(wasErr, isErr)
}

// rivalry compares what a transaction and a rival did to one table.
type rivalry struct {
	name       string
	own, rival tableChange
}

func (o rivalry) check(ctx *sql.Context) error {
	if table.SameContents(o.rival.from, o.rival.to) {
		return nil
	}
	if !o.own.keepsLayout() || !o.rival.keepsLayout() || o.own.to.Layout.ID != o.rival.to.Layout.ID {
		if table.IsSystemTable(o.name) { // which comes and goes with its rows
			return nil
		}
		return &table.ClashError{Clashes: []string{"table " + o.name + ": another transaction replaced it, or changed its schema"}}
	}
	for position := range o.own.to.Maps {
		var err error
		if index := o.own.to.Index(position); index.ScattersEquals {
			err = o.checkDigests(ctx, position)
		} else if table.IdentifiesRows(index) {
			err = o.checkIndex(ctx, position)
		}
		if err == nil && table.HidesEqualPrefixes(o.own.to.Index(position)) {
			err = o.checkPrefixes(ctx, position)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDigests is for an index in which only a scan finds a value. It reads both changes whole.
func (o rivalry) checkDigests(ctx *sql.Context, position int) error {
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
	index := c.to.Index(position)
	err := c.differences(ctx, position, func(d tree.Difference) bool {
		if index.HasNull(d.Key()) {
			return true
		}
		var digest edits.Digest
		if digest, failure = edits.DigestOf(ctx, &c.root.Storage, index, d.Key()); failure == nil {
			failure = visit(digest, d)
		}
		return failure == nil
	})
	return cmp.Or(failure, err)
}

// checkIndex takes a key of each change by turns, until one has no more.
func (o rivalry) checkIndex(ctx *sql.Context, position int) error {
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

func (o rivalry) checkKey(ctx *sql.Context, position int, key tuple.Tuple) error {
	l, index := o.own.to.Layout, o.own.to.Index(position)
	if !index.Primary && index.HasNull(key) {
		return nil
	}
	was, is, err := o.rival.entries(ctx, position, key)
	if err != nil || table.SameRow(was, is) {
		return err
	}
	if was, is, err = o.own.entries(ctx, position, key); err != nil || table.SameRow(was, is) {
		return err
	}
	// Copies that a transaction adds to a table without a key clash with nothing.
	if index.Primary && l.Keyless && table.CopiesOf(is) > table.CopiesOf(was) {
		return nil
	}
	return o.clash(ctx, position, was, is)
}

// clash names the row that the transaction's own change of an entry belongs to.
func (o rivalry) clash(ctx *sql.Context, position int, was, is layout.Row) (err error) {
	l, index := o.own.to.Layout, o.own.to.Index(position)
	row, holder, what := is, o.own.to, "it"
	if !row.Exists() {
		row, holder = was, o.own.from
	}
	if !index.Primary {
		what = valueIn(index)
		row, err = holder.Maps[0].Find(ctx, &o.own.root.Storage, l.Primary, index.AppendRowKey(nil, row.Key))
		if err != nil {
			return err
		}
	}
	return o.clashOfRow(ctx, row, what)
}

func valueIn(index *layout.Index) string { return "its value in the unique key " + index.Name }

func (o rivalry) clashOfRow(ctx *sql.Context, row layout.Row, what string) error {
	clash := "table " + o.name + ", row " + o.own.root.DescribeRow(ctx, o.name, o.own.to.Layout, row) + ": both sides changed " + what
	return &table.ClashError{Clashes: []string{clash}}
}
