package merge

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Most merges join changes to different rows of one definition. Each entry of an index belongs to one row, so then no
// entry has been changed by both sides either, and each tree can be merged by itself, without a look at the rows.

// joinedTrees has what joinTrees gave for the base, ours and theirs of some tables.
type joinedTrees map[[3]*table.Contents]*table.Contents

// joinAhead joins the trees of several tables side by side. Each is still merged in its turn, where it meets any error.
func (m *merger) joinAhead(ctx *sql.Context, names []string) joinedTrees {
	var contested []*rowMerger
	for i := 0; i < len(names) && len(names) > 1; i++ {
		t, err := m.trioNamed(ctx, names[i])
		if err == nil && m.isPlain(t.name, t.base, t.ours, t.theirs) && !table.SameContents(t.base, t.ours) {
			contested = append(contested, &rowMerger{trio: t})
		}
	}
	if len(contested) < 2 {
		return nil
	}
	var mu sync.Mutex
	joined := joinedTrees{}
	_ = parallel.Each(len(contested), func(i int) error {
		r := contested[i]
		if err := r.findFew(ctx); err != nil || !r.mayMergeTrees() {
			return err
		}
		merged, err := r.joinTrees(ctx)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			joined[[...]*table.Contents{r.base, r.ours, r.theirs}] = merged
		}
		return err
	})
	return joined
}

// mergeTrees returns nil if the rows must be merged one by one.
func (r *rowMerger) mergeTrees(ctx context.Context) (_ *table.Contents, err error) {
	if !r.mayMergeTrees() {
		return nil, nil
	}
	merged, isKnown := r.joined[[...]*table.Contents{r.base, r.ours, r.theirs}]
	if !isKnown {
		merged, err = r.joinTrees(ctx)
	}
	for i := 0; merged != nil && i < len(merged.Maps); i++ {
		r.editBytes += len(merged.Maps[i].StoredRoot()) // all rows under it are old
	}
	return merged, err
}

// joinTrees changes nothing but the stage. It returns nil as mergeTrees does.
func (r *rowMerger) joinTrees(ctx context.Context) (*table.Contents, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	trees := make([]tree.Tree, len(r.ours.Maps))
	err := parallel.EachInBulk(len(trees), func(i int) (err error) {
		trees[i], err = edits.Merge(ctx, &r.root.Storage, r.ours.Index(i), r.base.Maps[i], r.ours.Maps[i], r.theirs.Maps[i])
		if err != nil {
			stop(err)
		}
		return context.Cause(ctx)
	})
	// An index that cannot be used matters to a merge of rows only on the side that it edits.
	if errors.Is(err, tree.ErrOverlap) || errors.Is(err, serial.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	merged := r.ours.Copy()
	merged.Count = trees[0].Count()
	for i, t := range trees {
		merged.Maps[i] = edits.FromRoot(t.Root).AsSound(merged.Index(i)) // edits.Merge has checked all three versions
	}
	return merged, nil
}

func (r *rowMerger) mayMergeTrees() bool {
	l := r.base.Layout
	isOdd := func(side *table.Contents) bool { return side.Layout.Addr != l.Addr || side.Addr.IsZero() }
	// Where Dolt may spell an entry otherwise, an index is not decided by its rows alone.
	needsRows := func(index *layout.Index) bool {
		return index.HasJSONText || index.HasUnmarked || index.Unique && !edits.FindsRivals(index)
	}
	return r.few == nil && r.preview == nil && r.byUs.isUneventful(l) && r.byThem.isUneventful(l) && r.keptAs == "" &&
		!slices.ContainsFunc([]*table.Contents{r.base, r.ours, r.theirs}, isOdd) &&
		!l.Keyless && edits.FindsRivals(l.Primary) && !slices.ContainsFunc(l.Indexes, needsRows) &&
		chunk.Cold(r.root.Storage.Source.Chunks) == nil // a Differ fetches ahead
}

// isUneventful reports whether the side has kept the base's table and each of its columns, beyond doubt. Equal
// definitions do not show that, and only a merge of rows finds the values that must clash otherwise.
func (k *kinship) isUneventful(base *layout.Layout) bool {
	return (k.sources == nil || slices.Equal(k.sources, table.AllColumns(base))) &&
		len(k.emptied)+len(k.stated) == 0 &&
		!k.passed && !k.displaced && !k.unsure
}
