package syntax

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// A correction that writes a result out wherever its name or its place stands makes a statement grow with the square
// of its length, or double at each level. Nothing can stop that work, so it is bounded beforehand.
const (
	// Copies may have so many nodes, and so many more for each that is written.
	freeCopies, copiesPerNode = 2000, 20
)

var ErrManyCopies = hook.Unsupported("the statement refers too often to large results by their names or places; " +
	"compute them in a derived table")

func NodesIn(root sqlparser.SQLNode) (count int) {
	WalkWhole(root, func(sqlparser.SQLNode) bool {
		count++
		return true
	})
	return count
}

// CopyBudget is how many nodes may yet be copied.
type CopyBudget int

func BudgetFor(written ...sqlparser.SQLNode) *CopyBudget {
	budget := CopyBudget(freeCopies)
	for _, part := range written {
		budget += CopyBudget(copiesPerNode * NodesIn(part))
	}
	return &budget
}

func (b *CopyBudget) Copy(e sqlparser.Expr) (sqlparser.Expr, error) {
	if *b >= 0 {
		*b -= CopyBudget(NodesIn(e))
	}
	if *b < 0 {
		return e, ErrManyCopies
	}
	return CopySyntax(e), nil
}
