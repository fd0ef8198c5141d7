// Package merge compares root values, and joins their changes: the merge of two branches, and the replay of a
// transaction on a later head.
//
// A Lineage tells from the commits between two root values which table and column is which. A Diff and a merge both go
// by it.
package merge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Mode says what counts as a clash.
type Mode int

const (
	// MergeBranches takes equal changes on both sides as one, and joins changes to different columns of a row.
	MergeBranches Mode = iota
	// Replay refuses any row that both sides changed, so that no update is lost.
	Replay
)

// Merge applies to ours what theirs changed since base, and returns the new root value or a *ClashError.
// To replay, pass the transaction as theirs. A table that one side left alone costs nothing. Any other costs in
// proportion to the smaller of the two changes, unless a side changed its schema.
// It does not look again for the changes that are listed, of which there may be none.
func (listed RowChanges) Merge(
	ctx *sql.Context, store table.Store, mode Mode, base, ours, theirs chunk.Addr,
) (chunk.Addr, error) {
	m, err := newMerger(ctx, store, Branches{Base: base, Ours: ours, Theirs: theirs})
	if err != nil {
		return chunk.Addr{}, err
	}
	m.mode, m.listed = mode, listed
	return m.run(ctx)
}

func newMerger(ctx *sql.Context, store table.Store, b Branches) (*merger, error) {
	root, err := table.Open(ctx, store, chunk.Addr{})
	if err != nil {
		return nil, err
	}
	if err := root.MakeWritable(); err != nil {
		return nil, err
	}
	if b.ToOurs == nil {
		b.ToOurs, b.ToTheirs = oneStep(b.Base, b.Ours), oneStep(b.Base, b.Theirs)
	}
	m := &merger{root: root, branches: b, mergedTags: map[storedColumn]uint64{}}
	var errs [3]error
	m.base, errs[0] = store.Cache.RootValue(ctx, root.Storage.Source, b.Base)
	m.ours, errs[1] = store.Cache.RootValue(ctx, root.Storage.Source, b.Ours)
	m.theirs, errs[2] = store.Cache.RootValue(ctx, root.Storage.Source, b.Theirs)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	root.Version = table.Version{Base: m.ours, IsDirty: true}
	return m, nil
}

func (m *merger) run(ctx *sql.Context) (chunk.Addr, error) {
	if err := m.merge(ctx); err != nil {
		return chunk.Addr{}, err
	}
	if len(m.clashes) > 0 {
		return chunk.Addr{}, &table.ClashError{Clashes: m.clashes}
	} else if len(m.pairings) > 0 {
		return chunk.Addr{}, m.pairings[0].Unused()
	}
	m.editBytes += m.root.PendingBytes()
	return m.root.Flush(ctx)
}

type merger struct {
	// root starts as ours, and becomes the result.
	root               *table.Root
	mode               Mode
	base, ours, theirs *table.RootValue
	branches           Branches
	listed             RowChanges
	joined             joinedTrees
	clashes            []string
	winners            Winners
	// pairings has those that no table has taken yet.
	pairings []Pairing
	// statedSources has those of ours and of theirs, for each table that has taken some.
	statedSources map[string][2][]int
	// mergedTags has those in the result, for the tables whose schemas both sides have changed in different ways.
	mergedTags map[storedColumn]uint64
	// followed has the later names of the tables that have been merged across a rename.
	followed set.Of[string]
	// replayable and retagged are as in Merged, for what has been merged so far.
	replayable, retagged bool
	editBytes            int
	// preview, if set, is given the rows that clash, and no rows are merged.
	preview *preview
	// trial, if set, takes the rows that break a constraint, and the merge goes on.
	trial *trial
	// shape, if set, is only given the layouts in which the rows would be compared.
	shape func(base, ours, theirs *layout.Layout)
}

// clash records one. It returns an error only once there are enough.
func (m *merger) clash(format string, args ...any) error {
	if m.clashes = append(m.clashes, fmt.Sprintf(format, args...)); len(m.clashes) >= table.MaxClashes {
		return &table.ClashError{Clashes: m.clashes}
	}
	return nil
}

// threeWay merges a value that has no parts.
func threeWay[T comparable](base, ours, theirs T) (merged T, ok bool) {
	if ours == base {
		return theirs, true
	}
	return ours, theirs == base || theirs == ours
}

func (m *merger) merge(ctx *sql.Context) error {
	var collationOK bool
	m.root.Collation, collationOK = threeWay(m.base.Collation, m.ours.Collation, m.theirs.Collation)
	if !collationOK {
		const reason = "both sides changed the database's collation"
		m.trial.noteTable(wholeDatabase, reason)
		return m.clash(reason)
	}
	var changed, added []string
	for difference, err := range tree.Diff(ctx, m.root.TablesOf(m.base), m.root.TablesOf(m.theirs)) {
		if err != nil {
			return err
		}
		name := string(difference.Key())
		if m.trial != nil && m.canBreakNothing(ctx, name) {
			continue
		}
		if changed = append(changed, name); difference.From.Key == nil {
			added = append(added, name)
		}
	}
	m.joined = m.joinAhead(ctx, changed)
	for _, name := range changed {
		if err := m.mergeTable(ctx, name); err != nil {
			return err
		}
	}
	if err := m.mergeSeemingUnchanged(ctx); err != nil {
		return err
	}
	if err := m.refuseNamesakes(ctx, added); err != nil || len(m.clashes) > 0 {
		return err
	}
	if slices.Contains(changed, table.FragmentTable) || len(added) > 0 {
		if err := m.refuseHiddenViews(ctx); err != nil || len(m.clashes) > 0 {
			return err
		}
	}
	if m.mode == MergeBranches {
		if err := m.refuseStrandedTriggers(ctx); err != nil || len(m.clashes) > 0 {
			return err
		}
	}
	return m.mergeForeignKeys(ctx)
}

func (m *merger) clashOfName(table, reason string) error {
	m.trial.noteTable(table, reason)
	return m.clash("table %s: %s", table, reason)
}

// refuseHiddenViews catches a view and a table of one name, unless one side had both already.
func (m *merger) refuseHiddenViews(ctx *sql.Context) error {
	views, err := m.root.AllViews(ctx)
	if err != nil {
		return err
	}
	for _, view := range views {
		hidden, err := hasTableAndView(ctx, m.root, view.Name)
		for _, side := range []*table.RootValue{m.ours, m.theirs} {
			if !hidden || err != nil {
				break
			}
			var root *table.Root
			if root, err = table.Open(ctx, m.root.Store, side.Addr); err == nil {
				hidden, err = hasTableAndView(ctx, root, view.Name)
				hidden = !hidden
			}
		}
		if err != nil {
			return err
		} else if hidden {
			return m.clashOfName(view.Name, "the other side has a view of that name")
		}
	}
	return nil
}

func hasTableAndView(ctx *sql.Context, r *table.Root, name string) (bool, error) {
	stored, _, err := r.Find(ctx, name)
	if stored == "" || err != nil && !table.IsBadDefinition(err) {
		return false, err
	}
	_, isView, err := r.GetViewDefinition(ctx, name)
	return isView, err
}

// refuseNamesakes catches tables that the two sides added under names that differ only in case.
func (m *merger) refuseNamesakes(ctx *sql.Context, added []string) error {
	if len(added) == 0 {
		return nil
	}
	names, err := m.root.AllNames(ctx)
	for _, name := range added {
		if slices.ContainsFunc(names,
			func(other string) bool { return other != name && strings.EqualFold(other, name) }) {
			return m.clashOfName(name, "both sides created it, in different letter case")
		}
	}
	return err
}

func (m *merger) trioNamed(ctx *sql.Context, name string) (t trio, _ error) {
	var errs [3]error
	t.merger, t.name, t.nameInFlags = m, name, name
	t.base, errs[0] = m.root.GetFrom(ctx, m.base, name)
	t.ours, errs[1] = m.root.GetFrom(ctx, m.ours, name)
	t.theirs, errs[2] = m.root.GetFrom(ctx, m.theirs, name)
	return t, cmp.Or(errs[:]...)
}

func (m *merger) mergeTable(ctx *sql.Context, name string) error {
	t, err := m.trioNamed(ctx, name)
	if err != nil || m.followed[name] {
		return err
	}
	m.replayable = m.replayable && m.isPlain(name, t.base, t.ours, t.theirs)
	if m.mode == MergeBranches && t.ours != nil && t.theirs != nil && name != table.FragmentTable {
		err = t.identify(ctx)
	} else if m.mode == MergeBranches && name != table.FragmentTable {
		err = m.followRename(ctx, &t)
	}
	if name = t.name; err != nil {
		return err
	}
	switch base, ours, theirs := t.base, t.ours, t.theirs; {
	case t.byThem.isAsBefore(base, theirs):
		return nil
	case t.byUs.isAsBefore(base, ours):
		m.root.Set(name, theirs)
		return nil
	case name == table.FragmentTable && (base == nil || ours == nil || theirs == nil):
		return m.mergeFragments(ctx, base, ours, theirs)
	case ours == nil && theirs == nil:
		return m.checkGone(ctx, name)
	case (ours == nil || theirs == nil) && isRespelt(base, cmp.Or(ours, theirs)):
		m.root.Set(name, nil)
		return nil
	case ours == nil || theirs == nil:
		return m.clash("table %s: one side dropped it and the other changed it", name)
	}
	return m.mergeChanged(ctx, t)
}

// mergeChanged merges a table that both sides have changed.
func (m *merger) mergeChanged(ctx *sql.Context, stored trio) error {
	r := &rowMerger{trio: stored, counterTags: counterTagsOf(stored), pastRows: map[*table.Contents]baseRows{}}
	if m.mode == MergeBranches && table.SameContents(r.ours, r.theirs) {
		if twice, err := r.changedTwice(ctx); err != nil || !twice {
			return err
		}
	}
	if r.base == nil {
		return m.clash("table %s: both sides created it", r.name)
	} else if r.byUs.isStranger(r.base, r.ours) || r.byThem.isStranger(r.base, r.theirs) {
		return m.clash("table %s: %v", r.name, errInconvertible)
	}
	r.bothPassed = r.byUs.passed && r.byThem.passed
	if err := cmp.Or(suspectDrops(ctx, m.root.Store, m.branches.ForeignToUs, r.ours, &r.byUs),
		suspectDrops(ctx, m.root.Store, m.branches.ForeignToThem, r.theirs, &r.byThem)); err != nil {
		return err
	}
	if err := r.heedPairings(); err != nil {
		return err
	}
	r.advise()
	if clash := cmp.Or(r.refuseUnpaired(), r.refuseNewKeys()); clash != nil {
		return m.clash("table %s: %v", r.name, clash)
	}
	isRetagged, err := r.retag()
	if err != nil {
		return err
	}
	retagged := r.trio
	if err = r.chooseSide(ctx); err == nil {
		err = r.mergeRows(ctx)
	} else if errors.Is(err, errDiverged) {
		err, isRetagged = (&divergence{rowMerger: r}).merge(ctx, stored), false
	}
	if (errors.Is(err, errInconvertible) || errors.Is(err, errKeylessDrop)) && len(r.advice) > 0 {
		return m.clash("table %s: %v%s", r.name, err, r.advice[slices.Min(slices.Collect(maps.Keys(r.advice)))])
	} else if err != nil || !isRetagged {
		return m.clashOrFail(r.name, err)
	}
	return m.restoreTags(ctx, stored, retagged)
}

// clashOrFail records an error that refuses a whole table, and returns any other.
func (m *merger) clashOrFail(name string, err error) error {
	if refusesTable(err) {
		return m.clash("table %s: %v", name, err)
	}
	return err
}

func refusesTable(err error) bool {
	_, isOfSchema := errors.AsType[schemaClash](err)
	return isOfSchema || isRowClash(err)
}

var errDiverged = errors.New("both sides changed its schema")

// chooseSide makes ours the side to edit: the one that changed the schema, or began the table anew.
func (r *rowMerger) chooseSide(ctx *sql.Context) error {
	asideByUs, asideByThem, err := r.setAside(ctx, r.byUs.laterName, r.byThem.laterName)
	if err != nil {
		return err
	}
	old := r.base.Layout.ID
	r.keptAs = cmp.Or(asideByUs, asideByThem)
	mayBeReshaped := r.theirs.Layout.ID != old || len(r.byThem.emptied) > 0
	if asideByThem != "" || asideByUs == "" && r.ours.Layout.ID == old && mayBeReshaped {
		r.swapSides()
	}
	switch {
	case r.mode == Replay && r.ours.Layout.ID != old:
		return rowClash("one side changed its schema while the other changed the table")
	case r.theirs.Layout.ID == old || r.theirs.Layout.ID == r.ours.Layout.ID:
		return nil
	case r.keptAs != "":
		return rowClash("one side changed its schema, and the other renamed it to " + r.keptAs + " and began a new one")
	}
	return errDiverged
}

// mergeFragments merges the table of views, which is absent from a side where it has no rows.
func (m *merger) mergeFragments(ctx *sql.Context, base, ours, theirs *table.Contents) error {
	if ours == nil && theirs == nil && m.mode == MergeBranches {
		return nil
	}
	empty := table.EmptyContents(cmp.Or(ours, theirs, base).Layout)
	base, ours, theirs = cmp.Or(base, empty), cmp.Or(ours, empty), cmp.Or(theirs, empty)
	if base.Layout.ID != ours.Layout.ID || base.Layout.ID != theirs.Layout.ID {
		return m.clash("table %s: the sides have it in the forms of different releases of Dolt", table.FragmentTable)
	}
	r := &rowMerger{trio: trio{merger: m, name: table.FragmentTable, nameInFlags: table.FragmentTable, base: base, ours: ours, theirs: theirs}}
	if err := r.mergeRows(ctx); err != nil {
		return m.clashOrFail(table.FragmentTable, err)
	}
	merged, err := m.root.Get(ctx, table.FragmentTable)
	if merged != nil && merged.Count == 0 {
		m.root.Set(table.FragmentTable, nil)
	}
	return err
}

// isRespelt reports whether a table differs from an earlier version only in how its schema is stored, as one of an
// earlier release does after any ALTER TABLE has given it the notes of its types.
func isRespelt(old, later *table.Contents) bool {
	return old != nil && old.Layout.Addr != later.Layout.Addr && rowsIn(old) == rowsIn(later) &&
		old.AutoIncrement == later.AutoIncrement && old.Artifacts == later.Artifacts
}
