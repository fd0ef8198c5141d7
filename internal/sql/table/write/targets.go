package write

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
)

// target is a table that an UPDATE or a DELETE changes, under one of its names in the statement.
type target struct {
	alias  string
	editor *table.Editor
	coder  *coding.Coder
	// first is where its columns begin in the rows that the statement finds.
	first int
	// met has the keys of the rows that the statement has come to. It is nil if no row can come twice.
	met map[string]struct{}
	// optional is set if an outer join may have no row of the table.
	optional bool
	// shared is set if the statement's join has the table under another name too.
	shared bool
}

// openTarget finds the table that a name stands for among those that source reads. joins is set if the statement has
// a join of its own, and not only one that a subquery has become.
func (s *statement) openTarget(ctx *sql.Context, source sql.Node, alias string, joins, ignores bool) (*target, error) {
	reads := tablesIn(source, false)
	if !joins && len(reads) == 1 { // whose alias a search may have lost
		alias = reads[0].alias
	}
	named := slices.DeleteFunc(slices.Clone(reads),
		func(r tableRead) bool { return !reflog.SameName(r.alias, alias) })
	if len(named) == 0 || named[0].table == nil {
		return nil, plan.ErrUpdateForTableNotSupported.New(alias)
	}
	read := named[0]
	if joins && len(named) > 1 {
		return nil, fmt.Errorf(
			"several tables of this statement are called %s; give the one to change an alias that no table has", alias)
	}
	t := &target{alias: alias, optional: read.optional}
	var err error
	if t.editor, t.coder, err = s.open(ctx, read.table, ignores); err != nil {
		return nil, err
	}
	if t.first = t.placeIn(source.Schema(ctx)); t.first < 0 {
		return nil, hook.Unsupported("this statement cannot change %s, since its plan does not give whole rows",
			alias)
	}
	t.first += len(s.outer)
	if joins {
		t.met = make(map[string]struct{})
		t.shared = slices.ContainsFunc(reads, func(other tableRead) bool {
			return other != read && other.table != nil && other.table.IsSameAs(read.table)
		})
	}
	return t, nil
}

// tableRead is one table of a FROM clause. Its table is nil if it is not stored.
type tableRead struct {
	alias    string
	table    *table.Table
	optional bool
}

// tablesIn lists the tables whose columns are in a node's rows.
func tablesIn(node sql.Node, optional bool) (reads []tableRead) {
	switch n := node.(type) {
	case *plan.TableAlias, *plan.ResolvedTable, *plan.IndexedTableAccess, *plan.SubqueryAlias:
		read := node
		for plantree.TableOf(read) == nil && len(read.Children()) == 1 && !isDerived(read) {
			read = read.Children()[0]
		}
		t, _ := plantree.TableOf(read).(*table.Table)
		return []tableRead{{node.(sql.Nameable).Name(), t, optional}}
	case *plan.Concat: // several searches of one table
		return tablesIn(n.Left(), optional)
	case *plan.JoinNode:
		reads = tablesIn(n.Left(), optional || n.Op.IsFullOuter() || n.Op == plan.JoinTypeRightOuter)
		if n.Op.IsPartial() {
			return reads
		}
		return append(reads, tablesIn(n.Right(), optional || n.Op.IsLeftOuter() || n.Op.IsFullOuter())...)
	}
	for _, child := range node.Children() {
		reads = append(reads, tablesIn(child, optional)...)
	}
	return reads
}

func isDerived(node sql.Node) bool {
	_, derived := node.(*plan.SubqueryAlias)
	return derived
}

// placeIn finds the table's columns in a schema, or gives -1.
func (t *target) placeIn(schema sql.Schema) int {
	columns := t.coder.Layout.Columns
	for first := range len(schema) - len(columns) + 1 {
		matches := true
		for i := 0; i < len(columns) && matches; i++ {
			matches = reflog.SameName(schema[first+i].Source, t.alias) &&
				reflog.SameName(schema[first+i].Name, columns[i].Name)
		}
		if matches {
			return first
		}
	}
	return -1
}

// own is the table's part of a row that the statement has found.
func (t *target) own(row sql.Row) sql.Row {
	width := len(t.coder.Layout.Columns)
	return row[t.first:][:width:width]
}

// meet says how many stored rows are to be changed for one that the statement has found: none if it came before or is
// only the NULLs of an outer join. Equal rows of a table without a key all join alike, and are changed together.
func (t *target) meet(ctx *sql.Context, values sql.Row) (copies uint64, _ error) {
	if t.met == nil {
		return 1, nil
	}
	l := t.coder.Layout
	if !l.Keyless && values[l.Primary.Declared[0]] == nil {
		return 0, nil
	}
	key, err := t.editor.KeyOf(ctx, values)
	if _, met := t.met[string(key)]; met || err != nil {
		return 0, err
	}
	t.met[string(key)] = struct{}{}
	if !l.Keyless {
		return 1, nil
	}
	table, err := t.editor.Table.Current(ctx) // as the statement found it
	if err != nil {
		return 0, err
	}
	stored, err := table.Maps[0].Find(ctx, t.editor.Writer.Storage, l.Primary, key)
	if err != nil || !stored.Exists() {
		return 0, err
	}
	if t.optional && !slices.ContainsFunc(values, func(value any) bool { return value != nil }) {
		return 0, hook.Unsupported("%s has no primary key and a row of only NULLs, which an outer join cannot tell "+
			"from a missing one; use an inner join or a subquery", t.coder.Table)
	}
	return tuple.Copies(stored.Value), nil
}
