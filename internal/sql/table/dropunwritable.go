package table

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Triggers and full-text indexes come only from Dolt, and keep their tables from being written. They can be dropped.
var errNewFullText = hook.Unsupported("a full-text index can be created only in Dolt; it can be dropped here")

// DropFullText takes the place of the engine, which drops a full-text index only from tables that could maintain one.
// It also refuses a new one.
func DropFullText(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.DropTable:
		for _, dropped := range n.Tables {
			if _, err := dropFullTextOf(ctx, dropped, func(string) bool { return true }); err != nil {
				return nil, err
			}
		}
	case *plan.CreateTable:
		if slices.ContainsFunc(n.Indexes(), (*sql.IndexDef).IsFullText) {
			return nil, errNewFullText
		}
	case *plan.AlterIndex:
		if n.Action == plan.IndexAction_Create && n.Constraint == sql.IndexConstraint_Fulltext {
			return nil, errNewFullText
		}
		isNamed := func(name string) bool {
			return n.Action == plan.IndexAction_Drop && strings.EqualFold(name, n.IndexName)
		}
		if found, err := dropFullTextOf(ctx, n.Table, isNamed); found || err != nil {
			return sql.RowsToRowIter(sql.Row{types.NewOkResult(0)}), err
		}
	}
	return nil, nil
}

// dropFullTextOf drops the chosen full-text indexes of a node's table, and the tables in which Dolt keeps their words.
func dropFullTextOf(ctx *sql.Context, node sql.Node, isChosen func(name string) bool) (found bool, _ error) {
	t, _ := plantree.TableOf(node).(*Table)
	isDropped := func(index *layout.Index) bool { return index.FullText && isChosen(index.Name) }
	if t == nil || !slices.ContainsFunc(t.CurrentLayout().Indexes, isDropped) {
		return false, nil
	}
	table, err := t.Current(ctx)
	if err != nil {
		return false, err
	}
	if err := t.Root.MakeWritable(); err != nil {
		return false, err
	}
	next, message := table.Copy(), *table.Layout.Message
	next.Maps, message.Indexes = next.Maps[:1], nil
	var unused, used []string
	for i, index := range table.Layout.Indexes {
		if isDropped(index) {
			unused = append(unused, index.FullTextInfo.Tables[:]...)
		} else {
			message.Indexes = append(message.Indexes, *index.Index)
			next.Maps, used = append(next.Maps, table.Maps[1+i]), append(used, index.FullTextInfo.Tables[:]...)
		}
	}
	if next.Layout, err = layout.FromMessage(message); err != nil {
		return false, err
	}
	for _, name := range unused {
		if !slices.Contains(used, name) {
			t.Root.Set(name, nil)
		}
	}
	return true, t.Root.redefine(ctx, t.name, next)
}

// DropTrigger implements sql.TriggerDatabase.
func (r *Root) DropTrigger(ctx *sql.Context, name string) error {
	found, err := r.fragments(ctx, triggerFragment, name)
	if err != nil {
		return err
	} else if len(found) == 0 {
		return sql.ErrTriggerDoesNotExist.New(name)
	}
	return r.editFragments(ctx, func(w *Writer) error { return w.delete(ctx, found[0].row) })
}

// dropTriggersOn goes before the drop of a table.
func (r *Root) dropTriggersOn(ctx *sql.Context, table string) error {
	triggers, err := r.Triggers(ctx)
	for _, trigger := range triggers {
		if err == nil && strings.EqualFold(TableOfTrigger(ctx, trigger), table) {
			err = r.DropTrigger(ctx, trigger.Name)
		}
	}
	return err
}
