package compat

import (
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

func init() {
	register(Correction{Name: "exactupdate", Node: updateExactly})
}

func updateExactly(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Update:
		return transform.Node(ctx, n, makeExact)
	case *plan.InsertInto:
		if n.OnDupExprs.HasUpdates() {
			return transform.Node(ctx, n, makeExact)
		}
	}
	return node, transform.SameTree, nil
}

// makeExact is for the nodes of an UPDATE or an upsert.
//
// The engine decides whether a row has changed by comparing it under its columns' collations, so it would drop the
// change from 'a' to 'A' in a case-insensitive column. Now that the statement is planned, and its filters have their
// types, its target's schema can be swapped for one whose text compares by code point.
func makeExact(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.ResolvedTable, *plan.IndexedTableAccess:
		swapped, same := SwapTable(n, Table.ComparingExactly)
		return swapped, same, nil
	case *plan.InsertDestination:
		if !slices.ContainsFunc(n.Sch, func(c *sql.Column) bool { return weighsAlike(c.Type) }) {
			break
		}
		destination := *n
		destination.Sch = n.Sch.Copy()
		CompareExactly(destination.Sch)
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

// CompareExactly changes a schema so that its texts compare by code point.
func CompareExactly(schema sql.Schema) {
	for _, column := range schema {
		if text, ok := coerce.EngineText(column.Type); ok && weighsAlike(text) {
			exact := types.MustCreateString(text.Type(), text.Length(), text.CharacterSet().BinaryCollation())
			column.Type = coerce.CountingCharacters(exact)
		}
	}
}
