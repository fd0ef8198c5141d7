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

// In a table that has taken the name of a parent, a key need not mean the same row. So a reference that the other side has
// added crosses that only as a change of the row would: if the table has the row as it was.

// movedParent is a foreign key whose parent one side has replaced.
type movedParent struct {
	*merger
	// base, replaced and kept are the key in the base, on that side, and on the other.
	base, replaced, kept *table.Link
	kinship              *kinship
}

// refuseMovedParents takes a key of the result. A side that wins the child by its name keeps its references all the same.
func (m *merger) refuseMovedParents(ctx *sql.Context, l *table.Link) error {
	if l.Parent.Table == nil || !m.branches.ByUs.Reshape() && !m.branches.ByThem.Reshape() {
		return nil
	}
	t, err := m.trioNamed(ctx, l.Parent.Name)
	if err == nil && t.base != nil && t.ours != nil && t.theirs != nil {
		err = t.identify(ctx)
	}
	if err != nil || t.byUs.passed == t.byThem.passed {
		return err
	}
	p, replacer, other, winner := movedParent{merger: m, kinship: &t.byUs}, m.ours, m.theirs, Theirs
	if t.byThem.passed {
		p.kinship, replacer, other, winner = &t.byThem, m.theirs, m.ours, Ours
	}
	byNames := l.Key // which a reload keeps, unlike the tags
	byNames.Child, byNames.Parent = l.Resolved().Child, l.Resolved().Parent
	byNames.Child.Tags, byNames.Parent.Tags = nil, nil
	var links [3]*table.Link
	for i, side := range []*table.RootValue{m.base, replacer, other} {
		if _, _, err := m.at(side).Find(ctx, l.Child.Name); err != nil && !table.IsBadDefinition(err) {
			return err
		}
		// With both tables read, an error says only that the side could not have the key.
		if links[i], _ = m.at(side).LinkOf(ctx, byNames); links[i] == nil || !links[i].Parent.HasTypesOf(l.Parent) {
			return ctx.Err()
		}
	}
	p.base, p.replaced, p.kept = links[0], links[1], links[2]
	if m.winners[strings.ToLower(l.Child.Name)] == winner || !table.SameContents(p.base.Parent.Table, t.base) {
		return nil
	}
	return eachNewReference(ctx, m.root, p.base.Child, p.kept.Child, func(row layout.Row, reference tuple.Tuple) error {
		if same, err := p.isAsItWas(ctx, reference); same || err != nil {
			return err
		}
		child := p.kept.Child
		reason := fmt.Sprintf("foreign key %s refers to a row that the other side, which replaced table %s, does not have as it was; "+
			"if it is the same, give --%s=%s", l.Key.Name, l.Parent.Name, map[Side]string{Ours: "ours", Theirs: "theirs"}[winner], child.Name)
		if m.trial != nil {
			return m.trial.note(child.Name, child.Table.Layout, row.Key, reason)
		}
		return m.clash("table %s, row %s: %s", child.Name, m.root.DescribeRow(ctx, child.Name, child.Table.Layout, row), reason)
	})
}

// isAsItWas is also true of a parent that the base lacks, or that is gone. The latter leaves an orphan.
func (p movedParent) isAsItWas(ctx *sql.Context, reference tuple.Tuple) (bool, error) {
	old, later, storage := p.base.Parent, p.replaced.Parent, &p.root.Storage
	was, wasErr := old.Find(ctx, storage, reference)
	is, isErr := later.Find(ctx, storage, reference)
	if err := cmp.Or(wasErr, isErr); err != nil || !was.Exists() || !is.Exists() {
		return true, err
	}
	from, to := coding.NewCoder(old.Table.Layout, old.Name, storage), coding.NewCoder(later.Table.Layout, later.Name, storage)
	for source, column := range from.Layout.Columns {
		original, at := cell{from, source, was}, slices.Index(p.kinship.sources, source)
		if column.Generated {
			continue
		} else if at < 0 {
			return false, nil
		}
		if same, err := (cell{to, at, is}).holds(ctx, original); !same || err != nil {
			return false, err
		}
	}
	return true, nil
}
