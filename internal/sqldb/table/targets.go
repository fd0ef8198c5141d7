package table

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine looks for the target of a joined UPDATE or DELETE among all the tables of the join by their own names, even
// those that an alias or a derived table hides. So beside `db/other`.t AS o, a change to t could go to the other branch.

// aimUpdate gives a joined UPDATE the targets that its names stand for.
func aimUpdate(ctx *sql.Context, update *plan.Update) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, update, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		join, ok := node.(*plan.UpdateJoin)
		if !ok {
			return node, transform.SameTree, nil
		}
		targets, same := maps.Clone(join.UpdateTargets), transform.SameTree
		for name, found := range join.UpdateTargets {
			meant, err := tableCalled(join.Child, name)
			if err == nil && update.IsJoin {
				err = checkNamesakes(ctx, join.Child, name, tableOf(meant))
			}
			if err != nil {
				return nil, same, err
			}
			if meant != nil && !isSameTable(meant, found) {
				targets[name], _ = tableUnder(meant)
				if search, ok := targets[name].(*plan.IndexedTableAccess); ok {
					targets[name] = search.TableNode
				}
				same = transform.NewTree
			}
		}
		return plan.NewUpdateJoin(targets, join.Child), same, nil
	})
}

// checkNamesakes refuses an UPDATE that may have been planned with the constraints of another table.
func checkNamesakes(ctx *sql.Context, join sql.Node, name string, meant *Table) (err error) {
	transform.InspectWithOpaque(ctx, join, func(_ *sql.Context, node sql.Node) bool {
		if other := tableOf(node); meant != nil && other != nil && strings.EqualFold(other.name, name) {
			a, b := meant.currentLayout(), other.currentLayout()
			if a.Addr != b.Addr && (a.Keyless || len(a.Message.Checks)+len(b.Message.Checks) > 0) {
				err = errNamesake(name)
			}
		}
		return err == nil
	})
	return err
}

func errNamesake(name string) error {
	return fmt.Errorf("several tables of this statement are called %s; give the one to change an alias that no table has", name)
}

// aimDelete gives a joined DELETE the targets that its names stand for.
func aimDelete(deletion *plan.DeleteFrom) (sql.Node, transform.TreeIdentity, error) {
	if !deletion.HasExplicitTargets() {
		return deletion, transform.SameTree, nil
	}
	targets, same := slices.Clone(deletion.GetDeleteTargets()), transform.SameTree
	for i, found := range targets {
		named, ok := found.(sql.Nameable)
		if !ok {
			continue
		}
		meant, err := tableCalled(deletion.Child, named.Name())
		if err != nil {
			return nil, same, err
		}
		if meant != nil && !isSameTable(meant, found) {
			targets[i], same = meant, transform.NewTree
		}
	}
	return deletion.WithExplicitTargets(targets), same, nil
}

// tableCalled finds the table or the alias that a name stands for in a join, or nil.
func tableCalled(join sql.Node, name string) (found sql.Node, err error) {
	transform.Inspect(join, func(node sql.Node) bool {
		switch node.(type) {
		case *plan.TableAlias, *plan.ResolvedTable, *plan.IndexedTableAccess:
			if strings.EqualFold(node.(sql.Nameable).Name(), name) {
				if found != nil && !isSameTable(found, node) {
					err = errNamesake(name)
				}
				found = node
			}
			return false
		case *plan.SubqueryAlias:
			return false
		}
		return true
	})
	return found, err
}

// tableOf returns the Table that a node reads, through any alias, or nil.
func tableOf(node sql.Node) (table *Table) {
	read, _ := tableUnder(node)
	swapTable(read, func(t *Table) bool {
		table = t
		return false
	})
	return table
}

func isSameTable(a, b sql.Node) bool {
	x, y := tableOf(a), tableOf(b)
	return x == y || x != nil && y != nil && x.root == y.root && x.name == y.name
}
