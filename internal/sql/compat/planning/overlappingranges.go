package planning

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// indexedRead is chooseIndex for any conditions. The engine may miss an overlap among the ranges of an OR on several
// columns of an index, and fails once it notices. Then the ORs are hidden from it, or if need be all conditions. They stay
// hidden, since it comes to a simple write once more.
func (p planner) indexedRead(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (sql.Node, error) {
	hasOr := func(e sql.Expression) bool { return plantree.HasPart(ctx, e, plantree.IsOfType[*expression.Or]) }
	read, err := p.chooseIndex(ctx, plantree.FilteredBy(ctx, table, conditions))
	for _, hides := range []func(sql.Expression) bool{hasOr, func(sql.Expression) bool { return true }} {
		if err == nil || !strings.HasPrefix(err.Error(), "overlapping ranges") { // which has no kind
			break
		}
		hidden := slices.Clone(conditions)
		for i, condition := range hidden {
			if hides(condition) {
				hidden[i] = plantree.Tagged{Expression: condition, Tag: "unsearched"}
			}
		}
		read, err = p.chooseIndex(ctx, plantree.FilteredBy(ctx, table, hidden))
	}
	return read, err
}
