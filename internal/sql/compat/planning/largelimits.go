package planning

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// For a sort with a limit, the engine makes room for the limit and the offset before it reads a row, and their sum may
// overflow. Where either is large, all rows are sorted instead.
func LargeLimits() hook.Correction {
	return hook.Correction{Name: "largelimits", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"insertTopNNodes": plantree.SkippedFor(hasLargeLimit),
	}}
}

const largeLimit = 1 << 16

func hasLargeLimit(node sql.Node) bool {
	var bound sql.Expression
	switch n := node.(type) {
	case *plan.Limit:
		bound = n.Limit
	case *plan.Offset:
		bound = n.Offset
	}
	literal, ok := bound.(*expression.Literal)
	if !ok {
		return false
	}
	count, _ := literal.Value().(int64)
	return count > largeLimit
}
