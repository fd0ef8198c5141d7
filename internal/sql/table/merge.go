package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// MergeMode says what counts as a clash.
type MergeMode int

const (
	// MergeBranches takes equal changes on both sides as one, and joins changes to different columns of a row.
	MergeBranches MergeMode = iota
	// Replay refuses any row that both sides changed, so that no update is lost.
	Replay
)

// maxClashes is how many clashes a merge collects before it gives up.
const maxClashes = 10

// ClashError refuses a merge.
type ClashError struct {
	// Clashes describes the first few, each with its table.
	Clashes []string
}

func (e *ClashError) Error() string {
	text := strings.Join(e.Clashes, "; ")
	if len(e.Clashes) >= maxClashes {
		text += "; and perhaps more"
	}
	return text
}

// Merge applies to ours what theirs changed since base, and returns the new root value or a *ClashError.
// To replay, pass the transaction as theirs. A table that one side left alone costs nothing. Any other costs in
// proportion to the smaller of the two changes, unless a side changed its schema: see mergeMigrated.
// It does not look again for the changes that are listed, of which there may be none.
func (listed RowChanges) Merge(
	ctx *sql.Context, store Store, mode MergeMode, base, ours, theirs chunk.Addr,
) (chunk.Addr, error) {
	m, err := newMerger(ctx, store, Branches{Base: base, Ours: ours, Theirs: theirs})
	if err != nil {
		return chunk.Addr{}, err
	}
	m.mode, m.listed = mode, listed
	return m.run(ctx)
}

func newMerger(ctx *sql.Context, store Store, b Branches) (*merger, error) {
	root, err := Open(ctx, store, chunk.Addr{})
	if err != nil {
		return nil, err
	}
	if err := root.makeWritable(); err != nil {
		return nil, err
	}
	m := &merger{root: root, branches: b.withoutSharedFolds()}
	var errs [3]error
	m.base, errs[0] = store.Cache.root(ctx, root.storage.Source, b.Base)
	m.ours, errs[1] = store.Cache.root(ctx, root.storage.Source, b.Ours)
	m.theirs, errs[2] = store.Cache.root(ctx, root.storage.Source, b.Theirs)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	root.version = version{base: m.ours, dirty: true}
	return m, nil
}

func (m *merger) run(ctx *sql.Context) (chunk.Addr, error) {
	if err := m.merge(ctx); err != nil {
		return chunk.Addr{}, err
	}
	if len(m.clashes) > 0 {
		return chunk.Addr{}, &ClashError{Clashes: m.clashes}
	}
	m.editBytes += m.root.PendingBytes()
	return m.root.Flush(ctx)
}

type merger struct {
	// root starts as ours, and becomes the result.
	root               *Root
	mode               MergeMode
	base, ours, theirs *rootValue
	branches           Branches
	listed             RowChanges
	joined             joinedTrees
	clashes            []string
	winners            Winners
	// replayable is as in Merged, for what has been merged so far.
	replayable bool
	editBytes  int
	// followed has the new names of the renamed tables that have been merged under their old ones.
	followed set[string]
	// copied has the tags of the columns that a copy has taken over from the base.
	copied set[uint64]
	// preview, if set, is given the rows that clash, and no rows are merged.
	preview func(Conflict) bool
}

// clash records one. It returns an error only once there are enough.
func (m *merger) clash(format string, args ...any) error {
	if m.clashes = append(m.clashes, fmt.Sprintf(format, args...)); len(m.clashes) >= maxClashes {
		return &ClashError{Clashes: m.clashes}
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
	m.root.collation, collationOK = threeWay(m.base.collation, m.ours.collation, m.theirs.collation)
	if !collationOK {
		return m.clash("both sides changed the database's collation")
	}
	var changed, added []string
	for difference, err := range tree.Diff(ctx, m.root.tablesOf(m.base), m.root.tablesOf(m.theirs)) {
		if err != nil {
			return err
		}
		name := string(difference.Key())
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
	if slices.Contains(changed, fragmentTable) || len(added) > 0 {
		if err := m.refuseHiddenViews(ctx); err != nil || len(m.clashes) > 0 {
			return err
		}
	}
	return m.mergeForeignKeys(ctx)
}

// refuseHiddenViews catches a view and a table of one name, unless one side had both already.
func (m *merger) refuseHiddenViews(ctx *sql.Context) error {
	views, err := m.root.AllViews(ctx)
	if err != nil {
		return err
	}
	for _, view := range views {
		hidden, err := m.root.hasTableAndView(ctx, view.Name)
		for _, side := range []*rootValue{m.ours, m.theirs} {
			if !hidden || err != nil {
				break
			}
			var root *Root
			if root, err = Open(ctx, m.root.store, side.addr); err == nil {
				hidden, err = root.hasTableAndView(ctx, view.Name)
				hidden = !hidden
			}
		}
		if err != nil {
			return err
		} else if hidden {
			return m.clash("table %s: the other side has a view of that name", view.Name)
		}
	}
	return nil
}

func (r *Root) hasTableAndView(ctx *sql.Context, name string) (bool, error) {
	stored, _, err := r.find(ctx, name)
	if stored == "" || err != nil && !isBadDefinition(err) {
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
	names, err := m.root.allNames(ctx)
	for _, name := range added {
		if slices.ContainsFunc(names,
			func(other string) bool { return other != name && strings.EqualFold(other, name) }) {
			return m.clash("table %s: both sides created it, in different letter case", name)
		}
	}
	return err
}

// sidesOf gives a table on the base, ours and theirs.
func (m *merger) sidesOf(ctx *sql.Context, name string) (sides [3]*contents, err error) {
	for i, side := range []*rootValue{m.base, m.ours, m.theirs} {
		if sides[i], err = m.root.getFrom(ctx, side, name); err != nil {
			break
		}
	}
	return sides, err
}

func (m *merger) mergeTable(ctx *sql.Context, name string) error {
	sides, err := m.sidesOf(ctx, name)
	if err != nil {
		return err
	}
	m.replayable = m.replayable && m.isPlain(name, sides[0], sides[1], sides[2])
	if m.followed[name] {
		return nil
	}
	return m.mergeVersions(ctx, name, sides, nil)
}

// mergeVersions takes a table on the base, ours and theirs, and its name in the result. renamed is nil if both sides
// have that name.
func (m *merger) mergeVersions(ctx *sql.Context, name string, sides [3]*contents, renamed *rename) error {
	ours, theirs := sides[1], sides[2]
	base, err := m.withoutOldValues(ctx, name, sides[0], ours, theirs)
	if err != nil {
		return err
	}
	replacedByUs, replacedByThem := m.replaced(name, base, ours, theirs)
	switch {
	case sameContents(theirs, base) && replacedByThem == nil:
		return nil
	case sameContents(ours, base) && replacedByUs == nil:
		m.root.set(name, theirs)
		return nil
	case name == fragmentTable && (base == nil || ours == nil || theirs == nil):
		return m.mergeFragments(ctx, base, ours, theirs)
	case ours == nil && theirs == nil:
		return m.checkGone(ctx, name, base)
	case (ours == nil || theirs == nil) && isRespelt(base, cmp.Or(ours, theirs)):
		m.root.set(name, nil)
		return nil
	case ours == nil || theirs == nil:
		return m.followRename(ctx, name, sides)
	}
	if base == nil && m.mode == MergeBranches {
		if base, err = m.formerSelf(ctx, ours, theirs); err == nil {
			base, err = m.withoutOldValues(ctx, name, base, ours, theirs)
		}
		if err != nil {
			return err
		}
		replacedByUs, replacedByThem = m.replaced(name, base, ours, theirs)
	}
	if m.mode == MergeBranches && sameContents(ours, theirs) {
		if twice, err := m.addedTwice(ctx, name, base, ours); err != nil || !twice {
			return err
		}
	}
	if base == nil {
		return m.clash("table %s: both sides created it", name)
	}
	byUs, ourErr := m.successionOn(ctx, &m.branches.ByUs, name)
	byThem, theirErr := m.successionOn(ctx, &m.branches.ByThem, name)
	if err := cmp.Or(ourErr, theirErr); err != nil {
		return err
	}
	if renamed != nil {
		byUs, byThem = renamed.successions()
	}
	if base, ours, theirs, err = m.followCopy(ctx, name, [3]*contents{base, ours, theirs}, byUs, byThem); err != nil {
		return err
	}
	asideByUs, asideByThem, err := m.setAside(ctx, byUs.laterName, byThem.laterName)
	if err != nil {
		return err
	}
	// The side that changed the schema, or began the table anew, is the one to edit.
	swapped := ours.layout.ID == base.layout.ID && theirs.layout.ID != base.layout.ID || replacedByThem != nil
	keptAs := cmp.Or(asideByUs, asideByThem)
	if keptAs != "" {
		swapped = asideByThem != ""
	}
	if swapped {
		ours, theirs, replacedByUs, replacedByThem = theirs, ours, replacedByThem, replacedByUs
		byUs, byThem = byThem, byUs
	}
	if m.mode == Replay && ours.layout.ID != base.layout.ID {
		return m.clash("table %s: one side changed its schema while the other changed the table", name)
	} else if theirs.layout.ID != base.layout.ID && theirs.layout.ID != ours.layout.ID || replacedByThem != nil {
		if keptAs != "" {
			return m.clash("table %s: one side changed its schema, and the other renamed it to %s and began a new one", name, keptAs)
		}
		const addedAgain = "table %s: one side changed its schema, and the other dropped %s and added it again"
		if replacedByUs != nil {
			return m.clash(addedAgain, name, ours.layout.Columns[replacedByUs[0]].Name)
		} else if replacedByThem != nil {
			return m.clash(addedAgain, name, theirs.layout.Columns[replacedByThem[0]].Name)
		}
	}
	r := &rowMerger{
		merger: m, name: name, base: base, ours: ours, theirs: theirs, swapped: swapped, replacedByUs: replacedByUs,
		keptAs: keptAs, passedByUs: byUs.passed, passedByThem: byThem.passed,
	}
	return r.mergeRows(ctx)
}

// mergeFragments merges the table of views, which is absent from a side where it has no rows.
func (m *merger) mergeFragments(ctx *sql.Context, base, ours, theirs *contents) error {
	if ours == nil && theirs == nil && m.mode == MergeBranches {
		return nil
	}
	empty := emptyContents(cmp.Or(ours, theirs, base).layout)
	base, ours, theirs = cmp.Or(base, empty), cmp.Or(ours, empty), cmp.Or(theirs, empty)
	if base.layout.ID != ours.layout.ID || base.layout.ID != theirs.layout.ID {
		return m.clash("table %s: the sides have it in the forms of different releases of Dolt", fragmentTable)
	}
	r := &rowMerger{merger: m, name: fragmentTable, base: base, ours: ours, theirs: theirs}
	if err := r.mergeRows(ctx); err != nil {
		return err
	}
	merged, err := m.root.get(ctx, fragmentTable)
	if merged != nil && merged.count == 0 {
		m.root.set(fragmentTable, nil)
	}
	return err
}

func sameContents(a, b *contents) bool {
	return a == b || a != nil && b != nil && !a.addr.IsZero() && !b.addr.IsZero() && sameButForSeal(a, b)
}

// isRespelt reports whether a table differs from an earlier version only in how its schema is stored, as one of an
// earlier release does after any ALTER TABLE has given it the notes of its types.
func isRespelt(old, later *contents) bool {
	return old != nil && old.layout.Addr != later.layout.Addr && rowsIn(old) == rowsIn(later) &&
		old.autoIncrement == later.autoIncrement && old.artifacts == later.artifacts
}
