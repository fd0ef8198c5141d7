package merge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// In a table that has taken the name of a parent, or in a column that has replaced its key, a value need not mean the same
// row. So a reference that the other side has added crosses that only if the parent's row is seen to be as it was.

// branch is one side of a merge.
type branch struct {
	side    Side
	root    *table.RootValue
	lineage *Lineage
}

// movedParent is a foreign key whose parent one side has replaced, or whose columns there.
type movedParent struct {
	*merger
	// was and is are the parent's end in the base and on that side. They are nil where the key's values cannot be looked up.
	was, is *table.LinkEnd
	kinship kinship
}

// refuseMovedParents takes a key of the result. A side that wins the child by its name keeps its references all the same.
func (m *merger) refuseMovedParents(ctx *sql.Context, l *table.Link) (err error) {
	ours, theirs := branch{Ours, m.ours, m.branches.ToOurs}, branch{Theirs, m.theirs, m.branches.ToTheirs}
	if l.Parent.Table == nil {
		return nil
	}
	if m.branches.ByUs.Reshape() {
		err = m.refuseMovedBy(ctx, l, ours, theirs)
	}
	if m.branches.ByThem.Reshape() && err == nil {
		err = m.refuseMovedBy(ctx, l, theirs, ours)
	}
	return cmp.Or(err, m.refuseRepointedBy(ctx, l, ours, theirs), m.refuseRepointedBy(ctx, l, theirs, ours))
}

// onBase gives the base's table that one of a side continues, or whose name it has taken.
func (m *merger) onBase(ctx *sql.Context, b branch, name string) (old named, _ error) {
	former, err := b.lineage.formerName(ctx, m.root.Store, name)
	if old.name = cmp.Or(former, name); err == nil {
		old.Contents, err = m.root.GetFrom(ctx, m.base, old.name)
	}
	return old, err
}

// linksTo lists the keys of a root value that can be enforced, and whose parent is of some kind.
func (m *merger) linksTo(ctx *sql.Context, side *table.RootValue, isParent func(name string) (bool, error)) (links []*table.Link, _ error) {
	keys, err := m.root.LoadForeignKeys(ctx, side.ForeignKeys)
	for _, key := range keys {
		parent, _, parentErr := m.at(side).Find(ctx, key.Parent.Table)
		isIt, err := isParent(parent)
		if isIt && err == nil {
			_, _, err = m.at(side).Find(ctx, key.Child.Table)
		}
		if err = cmp.Or(parentErr, err); err != nil && !table.IsBadDefinition(err) {
			return nil, err
		} else if !isIt {
			continue
		}
		// With both tables read, an error says only that the key cannot be enforced.
		if l, unenforced := m.at(side).LinkOf(ctx, key); unenforced == nil && l.Parent.Table != nil {
			links = append(links, l)
		}
	}
	return links, err
}

func (m *merger) refuseMovedBy(ctx *sql.Context, l *table.Link, mover, other branch) error {
	parent := named{name: l.Parent.Name}
	old, err := m.onBase(ctx, mover, parent.name)
	if err == nil && old.Contents == nil { // the other side may have renamed it
		old, err = m.onBase(ctx, other, parent.name)
		parent.name = old.name
	}
	if err == nil {
		parent.Contents, err = m.root.GetFrom(ctx, mover.root, parent.name)
	}
	if err != nil || old.Contents == nil || parent.Contents == nil {
		return err
	}
	p := movedParent{merger: m}
	if p.kinship, err = mover.lineage.relateForMerge(ctx, m.root.Store, old, parent); err != nil {
		return err
	} else if stated, found := m.statedSources[l.Parent.Name]; found {
		p.kinship.sources = stated[mover.side-Ours]
	}
	if !p.kinship.passed && len(p.kinship.lost(old.Layout)) == 0 {
		return nil
	}
	onBase, baseErr := m.linksTo(ctx, m.base, func(name string) (bool, error) { return name == old.name, nil })
	moved, movedErr := m.linksTo(ctx, mover.root, func(name string) (bool, error) { return name == parent.name, nil })
	kept, keptErr := m.linksTo(ctx, other.root, func(name string) (bool, error) {
		own, err := m.onBase(ctx, other, name)
		return own.name == old.name, err
	})
	if at := slices.IndexFunc(kept, func(own *table.Link) bool { return own.Key.Name == l.Key.Name }); at >= 0 {
		kept = kept[at : at+1]
	}
	err = cmp.Or(baseErr, movedErr, keptErr)
	for i := 0; i < len(kept) && err == nil && m.winners[strings.ToLower(l.Child.Name)] != other.side; i++ {
		var isInDoubt bool
		if isInDoubt, err = p.findEnds(ctx, other, old, kept[i], onBase, moved); isInDoubt && err == nil {
			err = p.refuseNewReferences(ctx, l, other.side, kept[i], onBase)
		}
	}
	return err
}

// findEnds takes a key of the side that has kept the parent, and those to it in the base and on the other side.
func (p *movedParent) findEnds(ctx *sql.Context, keeper branch, old named, kept *table.Link, onBase, moved []*table.Link) (isInDoubt bool, _ error) {
	own, err := keeper.lineage.relateForMerge(ctx, p.root.Store, old, named{kept.Parent.Name, kept.Parent.Table})
	if err != nil || own.passed {
		return false, err
	}
	var sources, later []int
	for _, at := range kept.Parent.Columns {
		sources, later = append(sources, own.sources[at]), append(later, slices.Index(p.kinship.sources, own.sources[at]))
	}
	endWith := func(links []*table.Link, columns []int) *table.LinkEnd {
		for _, l := range links {
			if slices.Equal(l.Parent.Columns, columns) && l.Parent.HasTypesOf(kept.Parent) {
				return &l.Parent
			}
		}
		return nil
	}
	p.was, p.is = endWith(onBase, sources), endWith(moved, later)
	return !slices.Contains(sources, -1) && (p.kinship.passed || slices.Contains(later, -1)), nil
}

// refuseNewReferences takes a key of the result, and the same on the side that has kept the parent.
func (p *movedParent) refuseNewReferences(ctx *sql.Context, l *table.Link, keeper Side, kept *table.Link, onBase []*table.Link) error {
	child, before := kept.Child, kept.Child
	before.Table = table.EmptyContents(child.Table.Layout)
	if at := slices.IndexFunc(onBase, func(old *table.Link) bool { return old.Key.Name == kept.Key.Name }); at >= 0 {
		before = onBase[at].Child
	}
	reason := fmt.Sprintf("foreign key %s refers to a row that the other side, which replaced table %s or its key, is not seen to have as it was; "+
		"if it is the same, give --%s=%s", l.Key.Name, l.Parent.Name, map[Side]string{Ours: "ours", Theirs: "theirs"}[keeper], l.Child.Name)
	return eachNewReference(ctx, p.root, before, child, func(row layout.Row, reference tuple.Tuple) error {
		if same, err := p.isAsItWas(ctx, reference); same || err != nil {
			return err
		} else if p.trial != nil {
			return p.trial.note(l.Child.Name, child.Table.Layout, row.Key, reason)
		}
		return p.clash("table %s, row %s: %s", l.Child.Name, p.root.DescribeRow(ctx, child.Name, child.Table.Layout, row), reason)
	})
}

// isAsItWas is also true of a parent that the base lacks, or that is gone. The latter leaves an orphan.
func (p *movedParent) isAsItWas(ctx *sql.Context, reference tuple.Tuple) (bool, error) {
	if p.was == nil {
		return false, nil
	}
	storage := &p.root.Storage
	was, err := p.was.Find(ctx, storage, reference)
	if err != nil || !was.Exists() || p.is == nil {
		return !was.Exists(), err
	}
	is, err := p.is.Find(ctx, storage, reference)
	if err != nil || !is.Exists() {
		return true, err
	}
	from, to := coding.NewCoder(p.was.Table.Layout, p.was.Name, storage), coding.NewCoder(p.is.Table.Layout, p.is.Name, storage)
	for source, column := range from.Layout.Columns {
		if at := slices.Index(p.kinship.sources, source); column.Generated {
			continue
		} else if at < 0 {
			return false, nil
		} else if same, err := (cell{to, at, is}).holds(ctx, cell{from, source, was}); !same || err != nil {
			return false, err
		}
	}
	return true, nil
}
