package compat

import "github.com/dolthub/vitess/go/vt/sqlparser"

// A correction that writes a result out wherever its name or its place stands makes a statement grow with the square
// of its length, or double at each level. Nothing can stop that work, so it is bounded beforehand.
const (
	// Copies may have so many nodes, and so many more for each that is written.
	freeCopies, copiesPerNode = 2000, 20
)

var errManyCopies = Unsupported("the statement refers too often to large results by their names or places; " +
	"compute them in a derived table")

func nodesIn(root sqlparser.SQLNode) (count int) {
	walkWhole(root, func(sqlparser.SQLNode) bool {
		count++
		return true
	})
	return count
}

// copyBudget is how many nodes may yet be copied.
type copyBudget int

func budgetFor(written ...sqlparser.SQLNode) *copyBudget {
	budget := copyBudget(freeCopies)
	for _, part := range written {
		budget += copyBudget(copiesPerNode * nodesIn(part))
	}
	return &budget
}

func (b *copyBudget) copy(e sqlparser.Expr) (sqlparser.Expr, error) {
	if *b >= 0 {
		*b -= copyBudget(nodesIn(e))
	}
	if *b < 0 {
		return e, errManyCopies
	}
	return copySyntax(e), nil
}
