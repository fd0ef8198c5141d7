package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Dolt gives a column or a table that it drops and adds again its old tags. If one commit has both steps, its bytes are
// those of plain writes. So a merge distrusts the commits of others that have emptied a column, or left no row as it was.

// ForeignSteps yields those of the commits between a base and a side that may hide a drop.
type ForeignSteps func(context.Context) iter.Seq2[ForeignStep, error]

// ForeignStep is a commit whose writer would not have told of a drop, or one that stands for such commits.
type ForeignStep struct {
	table.Step
	// IsUntold says that the tables must be searched for the signs.
	IsUntold bool
	// Past is nil unless its message calls it a revert.
	Past *Past
	// Doubts are its origins of the kind MayBeAddedAgain.
	Doubts []Origin
}

// suspicion is what one such commit may have done to a table.
type suspicion struct {
	// emptied has the tags of the columns that it left with nothing but their defaults.
	emptied  []uint64
	refilled bool
	// crossed says that it may have given columns each other's names.
	crossed bool
}

func (s suspicion) and(other suspicion) suspicion {
	return suspicion{slices.Concat(s.emptied, other.emptied), s.refilled || other.refilled, s.crossed || other.crossed}
}

// suspectDrops completes the kinship of a side.
func suspectDrops(ctx *sql.Context, store table.Store, steps ForeignSteps, side *table.Contents, k *kinship) error {
	if steps == nil || k.sources == nil {
		return nil
	}
	peek := table.InContext(ctx, func(ctx *sql.Context, step ForeignStep) error {
		_, err := step.suspect(ctx, store, k.names, side)
		return err
	})
	for step, err := range chunk.Prefetching(ctx, store.Chunks, steps(ctx), peek) {
		var found suspicion
		if err == nil {
			found, err = step.suspect(ctx, store, k.names, side)
		}
		if err != nil && !table.IsBadDefinition(err) {
			return err
		}
		k.passed, k.unsure = k.passed || found.refilled, k.unsure || found.crossed
		for _, tag := range found.emptied {
			if at := side.Layout.ColumnByTag(tag); at >= 0 && k.sources[at] >= 0 && !slices.Contains(k.emptied, at) {
				k.emptied = append(k.emptied, at)
			}
		}
	}
	return nil
}

// suspect takes all the names that a table has had.
func (s ForeignStep) suspect(
	ctx *sql.Context, store table.Store, names []string, contents *table.Contents,
) (found suspicion, _ error) {
	own, err := s.suspectOwn(ctx, store, names, contents)
	if err != nil || s.Past == nil {
		return own, err
	}
	revived, revivedErr := s.suspectRevival(ctx, store, names)
	undone, undoneErr := s.suspectUndoneDrop(ctx, store, names, contents)
	return own.and(revived).and(undone), cmp.Or(revivedErr, undoneErr)
}

// suspectOwn leaves out what the step may have done as a revert.
func (s ForeignStep) suspectOwn(
	ctx *sql.Context, store table.Store, names []string, contents *table.Contents,
) (suspicion, error) {
	told, err := s.told(ctx, store, names)
	if err != nil || !s.IsUntold {
		return told, err
	}
	found, err := suspectAny(ctx, store, s.Step, names, contents)
	return found.and(told), err
}

func (s ForeignStep) told(ctx *sql.Context, store table.Store, names []string) (told suspicion, _ error) {
	for _, doubt := range s.Doubts {
		if !slices.Contains(names, doubt.Table) {
			continue
		} else if doubt.Column == "" {
			told.refilled = true
			continue
		}
		root, err := table.Open(ctx, store, s.To)
		if err != nil {
			return told, err
		}
		table, err := root.Get(ctx, doubt.Table)
		if err != nil {
			return told, err
		} else if table == nil {
			continue
		}
		if at := table.Layout.ColumnByName(doubt.Column); at >= 0 {
			told.emptied = append(told.emptied, table.Layout.Columns[at].Tag)
		}
	}
	return told, nil
}

// doubts gives what a commit that stands for theirs must tell, since its own tables may no longer show the signs.
func (t *broughtTable) doubts(ctx *sql.Context, store table.Store, steps ForeignSteps) (doubts []Origin, _ error) {
	k := kinship{sources: t.byThem.sources, names: t.byThem.names, emptied: slices.Clone(t.byThem.emptied)}
	if err := suspectDrops(ctx, store, steps, t.theirs, &k); err != nil {
		return nil, err
	}
	if k.unsure {
		doubts = append(doubts, Origin{Kind: StepsUnknown, Table: t.name})
	}
	if k.passed {
		doubts = append(doubts, Origin{Kind: MayBeAddedAgain, Table: t.name})
	}
	for _, theirs := range k.emptied {
		column := &t.theirs.Layout.Columns[theirs]
		at := t.Layout.ColumnByTag(column.Tag)
		if t.Layout.ID != t.theirs.Layout.ID && t.Layout.ID == t.ours.Layout.ID && t.byUs.sources != nil {
			at = t.ourColumn(theirs)
		}
		if at >= 0 {
			doubts = append(doubts, Origin{Kind: MayBeAddedAgain, Table: t.name, Column: t.Layout.Columns[at].Name})
		}
	}
	return doubts, nil
}

// suspectAny looks for a table under each of the names that it has had.
func suspectAny(
	ctx *sql.Context, store table.Store, step table.Step, names []string, contents *table.Contents,
) (all suspicion, _ error) {
	if len(names) == 1 {
		return suspect(ctx, store, step, names[0], names[0])
	}
	was, is, err := changedContents(ctx, store, step.From, step.To)
	for name, former := range sourcesOf(was, is, nil) {
		if !slices.Contains(names, name) || !table.ShareTag(is[name].Layout, contents.Layout) {
			continue
		}
		found, err := suspect(ctx, store, step, former, name)
		if err != nil {
			return all, err
		}
		all = all.and(found)
	}
	return all, err
}

func suspect(ctx *sql.Context, store table.Store, step table.Step, former, name string) (s suspicion, _ error) {
	d, err := DiffTable(ctx, store, step.From, step.To, former, name)
	if err != nil || table.SameContents(d.From.contents, d.To.contents) || d.From.Entries == 0 || d.To.Entries == 0 || !d.hasSameKey() {
		return s, err
	}
	from, to := d.From.Layout, d.To.Layout
	differ, err := d.root.Differ(ctx, d.From.contents, d.To.contents)
	if err != nil {
		return s, err
	}
	var written []int
	var touched, removed uint64
	sources := pairColumns(from, to, false, nil)
	for change, err := range storedChanges(ctx, differ) {
		if err != nil {
			return s, err
		} else if !change.before.Exists() {
			continue
		}
		if touched++; !change.after.Exists() && (!to.Keyless || d.From.Entries != d.To.Entries) {
			removed++
			continue
		}
		for i, source := range sources {
			if c := &to.Columns[i]; source >= 0 && !c.Generated && !slices.Contains(written, i) &&
				!bytes.Equal(change.before.At(from.Columns[source].Place), fieldIn(change.after, c)) {
				written = append(written, i)
			}
		}
	}
	s.refilled = !to.Keyless && touched == d.From.Entries && removed > 0
	written, err = withOnlyDefaults(ctx, d.root, name, d.To.contents, written)
	if err != nil {
		return s, err
	}
	// Bytes also differ after a change of type, or an edit of a row without a key. A column that was empty has lost nothing.
	var wereEmpty []int
	for _, i := range written {
		if from.Columns[sources[i]].Default == to.Columns[i].Default {
			wereEmpty = append(wereEmpty, sources[i])
		}
	}
	wereEmpty, err = withOnlyDefaults(ctx, d.root, former, d.From.contents, wereEmpty)
	for _, i := range written {
		if !slices.Contains(wereEmpty, sources[i]) {
			s.emptied = append(s.emptied, to.Columns[i].Tag)
		}
	}
	return s, err
}

// fieldIn gives nil of a row that does not exist.
func fieldIn(row layout.Row, c *layout.Column) []byte {
	if !row.Exists() {
		return nil
	}
	return row.At(c.Place)
}

var errNoneLeft = errors.New("no column is left to look at")

// withOnlyDefaults keeps those of some columns in which no row has another value.
func withOnlyDefaults(ctx *sql.Context, r *table.Root, name string, contents *table.Contents, positions []int) ([]int, error) {
	l := contents.Layout
	rows, err := contents.Maps[0].Tree(ctx, &r.Storage, l.Primary)
	if err != nil || positions == nil {
		return nil, err
	}
	coder := coding.NewCoder(l, name, &r.Storage)
	err = table.EachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error {
		values, err := coder.DecodeStored(ctx, row)
		if err != nil {
			return err
		}
		if positions = slices.DeleteFunc(positions, func(i int) bool {
			value, unusable := coder.Default(ctx, i, values)
			return unusable != nil || !coding.IsSameValue(ctx, value, values[i])
		}); len(positions) == 0 {
			return errNoneLeft
		}
		return ctx.Err()
	})
	if errors.Is(err, errNoneLeft) {
		err = nil
	}
	return positions, err
}
