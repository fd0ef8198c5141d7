package merge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
)

// Once a side has pointed a child's columns at another table, or at other columns of their parent, their values mean other
// rows. No reference that the other side has added crosses that.

// continuedEnd is what one end of a side's key continues. Its table is empty, or a column -1, where it continues nothing.
type continuedEnd struct {
	table   string
	columns []int
	kinship kinship
}

func (e continuedEnd) is(table string, columns []int) bool {
	return e.table == table && slices.Equal(e.columns, columns)
}

// continuedLink is a side's key, with what its ends continue.
type continuedLink struct {
	*table.Link
	child, parent continuedEnd
}

func (m *merger) continuedEnd(ctx *sql.Context, b branch, end table.LinkEnd) (e continuedEnd, _ error) {
	old, err := m.onBase(ctx, b, end.Name)
	if err != nil || old.Contents == nil {
		return e, err
	}
	if e.kinship, err = b.lineage.relateForMerge(ctx, m.root.Store, old, named{end.Name, end.Table}); err != nil {
		return e, err
	}
	e.table = old.name
	for _, at := range end.Columns {
		e.columns = append(e.columns, e.kinship.sources[at])
	}
	return e, nil
}

func anyParent(string) (bool, error) { return true, nil }

// linksOfChild lists a side's keys whose child continues a table of the base.
func (m *merger) linksOfChild(ctx *sql.Context, b branch, child string) (own []continuedLink, _ error) {
	links, err := m.linksTo(ctx, b.root, anyParent)
	for _, l := range links {
		old, err := m.onBase(ctx, b, l.Child.Name)
		if err != nil {
			return nil, err
		} else if old.name != child {
			continue
		}
		childEnd, childErr := m.continuedEnd(ctx, b, l.Child)
		parentEnd, parentErr := m.continuedEnd(ctx, b, l.Parent)
		if err := cmp.Or(childErr, parentErr); err != nil {
			return nil, err
		}
		own = append(own, continuedLink{l, childEnd, parentEnd})
	}
	return own, err
}

// refuseRepointedBy takes a key of the result.
func (m *merger) refuseRepointedBy(ctx *sql.Context, l *table.Link, mover, keeper branch) error {
	if mover.root.ForeignKeys == m.base.ForeignKeys || m.winners[strings.ToLower(l.Child.Name)] == keeper.side {
		return nil
	}
	earlier, err := m.root.LoadForeignKeys(ctx, m.base.ForeignKeys)
	if err != nil || table.HasForeignKey(earlier, l.Key) {
		return err
	}
	child, err := m.onBase(ctx, mover, l.Child.Name)
	if err == nil && child.Contents == nil { // the other side may have renamed it
		child, err = m.onBase(ctx, keeper, l.Child.Name)
	}
	if err != nil || child.Contents == nil {
		return err
	}
	onBase, baseErr := m.linksTo(ctx, m.base, anyParent)
	moved, movedErr := m.linksOfChild(ctx, mover, child.name)
	kept, keptErr := m.linksOfChild(ctx, keeper, child.name)
	at := slices.IndexFunc(moved, func(own continuedLink) bool { return own.Key.Name == l.Key.Name })
	if err := cmp.Or(baseErr, movedErr, keptErr); err != nil || at < 0 {
		return err
	}
	for _, was := range onBase {
		isOfChild := func(own continuedLink) bool { return own.child.is(was.Child.Name, was.Child.Columns) }
		continues := func(own continuedLink) bool {
			return isOfChild(own) && own.parent.is(was.Parent.Name, was.Parent.Columns)
		}
		keeps := slices.IndexFunc(kept, continues)
		if keeps >= 0 && isOfChild(moved[at]) && !slices.ContainsFunc(moved, continues) && !moved[at].parent.replaces(was.Parent) {
			return (&movedParent{merger: m}).refuseNewReferences(ctx, l, keeper.side, kept[keeps].Link, onBase)
		}
	}
	return nil
}

// replaces picks the cases of refuseMovedBy, which lets a reference cross if its row is as it was.
func (e continuedEnd) replaces(was table.LinkEnd) bool {
	isLost := func(column int) bool { return !slices.Contains(e.kinship.sources, column) }
	return e.table == was.Name && (e.kinship.passed || slices.ContainsFunc(was.Columns, isLost))
}
