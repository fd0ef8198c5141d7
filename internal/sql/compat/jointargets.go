package compat

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine looks for the target of a joined UPDATE or DELETE among all the tables of the join by their own names,
// even those that an alias or a derived table hides. So beside `db/other`.t AS o, a change to t could go to the other
// branch.
func init() {
	register(Correction{Name: "jointargets", Order: orderOfTargets, Node: aimJoinedWrite})
}

func aimJoinedWrite(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Update:
		return aimUpdate(ctx, n)
	case *plan.DeleteFrom:
		return aimDelete(n)
	}
	return node, transform.SameTree, nil
}

// aimUpdate gives a joined UPDATE the targets that its names stand for.
func aimUpdate(ctx *sql.Context, update *plan.Update) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, update, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		join, ok := node.(*plan.UpdateJoin)
		if !ok {
			return node, transform.SameTree, nil
		}
		targets, same := maps.Clone(join.UpdateTargets), transform.SameTree
		for name, found := range join.UpdateTargets {
			meant, err := TableCalled(join.Child, name)
			if err == nil && update.IsJoin {
				err = checkNamesakes(ctx, join.Child, name, TableOf(meant))
			}
			if err != nil {
				return nil, same, err
			}
			if meant != nil && !isSameTable(meant, found) {
				targets[name], _ = TableUnder(meant)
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
func checkNamesakes(ctx *sql.Context, join sql.Node, name string, meant Table) (err error) {
	transform.InspectWithOpaque(ctx, join, func(_ *sql.Context, node sql.Node) bool {
		if other := TableOf(node); meant != nil && other != nil && strings.EqualFold(other.Name(), name) {
			if !meant.IsConstrainedLike(other) {
				err = errNamesake(name)
			}
		}
		return err == nil
	})
	return err
}

func errNamesake(name string) error {
	return fmt.Errorf(
		"several tables of this statement are called %s; give the one to change an alias that no table has", name)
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
		meant, err := TableCalled(deletion.Child, named.Name())
		if err != nil {
			return nil, same, err
		}
		if meant != nil && !isSameTable(meant, found) {
			targets[i], same = meant, transform.NewTree
		}
	}
	return deletion.WithExplicitTargets(targets), same, nil
}

// TableCalled finds the table or the alias that a name stands for in a join, or nil.
func TableCalled(join sql.Node, name string) (found sql.Node, err error) {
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

func isSameTable(a, b sql.Node) bool {
	x, y := TableOf(a), TableOf(b)
	return x == y || x != nil && y != nil && x.IsSameAs(y)
}
