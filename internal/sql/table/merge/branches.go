package merge

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A column that was dropped and added again looks like the old one, and a table that had another name for a while has
// generated keys that other branches generated too. A merge guesses in neither case: the rows in doubt clash.

// Branches are the root values of a merge, and what lies between the base and each side.
type Branches struct {
	Base, Ours, Theirs chunk.Addr
	ByUs, ByThem       Traces
	// ToOurs and ToTheirs lead from the base. If they are nil, each side counts as one commit.
	ToOurs, ToTheirs *Lineage
	// ForeignToUs and ForeignToThem are nil if there are none.
	ForeignToUs, ForeignToThem ForeignSteps
	// Revert is only for Origins, and nil for other merges.
	Revert *Revert
	// InFull, unless it is nil, gives the same with the traces of routine commits, which these may lack. It is slow.
	InFull func(context.Context) (Branches, error)
}

// Tables yields the names of the tables that may clash.
func (b Branches) Tables(ctx context.Context, store table.Store) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, names := range []iter.Seq2[string, error]{
			ChangedTables(ctx, store, b.Base, b.Theirs), b.seemingUnchanged(ctx, store),
		} {
			for name, err := range names {
				if !yield(name, err) || err != nil {
					return
				}
			}
		}
	}
}

// seemingUnchanged yields the tables that ours has changed, and that on their side may be another table, or have
// other columns, though they have the same bytes as the base.
func (b Branches) seemingUnchanged(ctx context.Context, store table.Store) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if !b.ByThem.Reshape() {
			return
		}
		base, theirs, err := table.OpenBoth(ctx, store, b.Base, b.Theirs)
		if err != nil {
			yield("", err)
			return
		}
		for name, err := range ChangedTables(ctx, store, b.Base, b.Ours) {
			was, wasErr := base.TableAddr(ctx, name)
			is, isErr := theirs.TableAddr(ctx, name)
			err = cmp.Or(err, wasErr, isErr)
			if (err != nil || was == is) && (!yield(name, err) || err != nil) {
				return
			}
		}
	}
}

func (m *merger) mergeSeemingUnchanged(ctx *sql.Context) error {
	for name, err := range m.branches.seemingUnchanged(ctx, m.root.Store) {
		if err == nil {
			err = m.mergeTable(ctx, name)
		}
		if err != nil && !table.IsBadDefinition(err) {
			return err
		}
	}
	return nil
}

func counterTagsOf(t trio) (tags []uint64) {
	for _, side := range []*table.Contents{t.base, t.ours, t.theirs} {
		if side != nil && side.Layout.AutoIncrement >= 0 {
			tags = append(tags, side.Layout.Columns[side.Layout.AutoIncrement].Tag)
		}
	}
	return tags
}

// hadTwoCounters reports whether the sides may have generated the same keys for the table.
func (r *rowMerger) hadTwoCounters(ctx context.Context) (bool, error) {
	if r.ours.Layout.AutoIncrement < 0 {
		return false, nil
	}
	b := &r.branches
	if b.InFull != nil {
		full, err := b.InFull(ctx)
		if err != nil {
			return false, err
		}
		b.ByUs.counters, b.ByThem.counters, b.InFull = full.ByUs.counters, full.ByThem.counters, nil
	}
	for ours := range b.ByUs.counters {
		for theirs := range b.ByThem.counters {
			if slices.Contains(r.counterTags, ours.tag) && slices.Contains(r.counterTags, theirs.tag) && ours.table != theirs.table {
				return true, nil
			}
		}
	}
	return false, nil
}

const errKeyGeneratedTwice rowClash = "both sides added it, and each may have generated its key for a row of its own " +
	"while the table had different names"
