package table

import (
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sqldb/collate"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// makeExact is for the nodes of an UPDATE or an upsert.
//
// The engine decides whether a row has changed by comparing it under its columns' collations, so it would drop the
// change from 'a' to 'A' in a case-insensitive column. Now that the statement is planned, and its filters have their
// types, its target's schema can be swapped for one whose text compares by code point.
func makeExact(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.ResolvedTable, *plan.IndexedTableAccess:
		swapped, same := swapTable(n, func(t *Table) bool {
			needed := !t.exact && slices.ContainsFunc(t.currentLayout().Columns, func(c layout.Column) bool { return collate.IsLenient(c.Codec.Type) })
			t.exact, t.schemaOf = true, nil
			return needed
		})
		return swapped, same, nil
	case *plan.InsertDestination:
		if !slices.ContainsFunc(n.Sch, func(c *sql.Column) bool { return collate.IsLenient(c.Type) }) {
			break
		}
		destination := *n
		destination.Sch = n.Sch.Copy()
		compareExactly(destination.Sch)
		return &destination, transform.NewTree, nil
	case *plan.UpdateJoin:
		targets, allSame := maps.Clone(n.UpdateTargets), transform.SameTree
		for name, target := range n.UpdateTargets {
			exact, same, err := transform.Node(ctx, target, makeExact)
			if err != nil {
				return nil, transform.SameTree, err
			}
			targets[name], allSame = exact, allSame && same
		}
		return plan.NewUpdateJoin(targets, n.Child), allSame, nil
	}
	return node, transform.SameTree, nil
}

func compareExactly(schema sql.Schema) {
	for _, column := range schema {
		if text, ok := column.Type.(types.StringType); ok && collate.IsLenient(text) {
			column.Type = types.MustCreateString(text.Type(), text.Length(), text.CharacterSet().BinaryCollation())
		}
	}
}
