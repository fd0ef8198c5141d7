package derive

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// keepIntroducedCollate is for _utf8mb4'text' COLLATE name.
func keepIntroducedCollate(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if introduced, ok := node.(*sqlparser.UnaryExpr); ok && strings.HasPrefix(introduced.Operator, "_") {
		if clause, collates := introduced.Expr.(*sqlparser.CollateExpr); collates {
			return syntax.Apply(plantree.CollateTag, introduced, sqlparser.NewStrVal([]byte(clause.Collation))), nil
		}
	}
	return node, nil
}

// newIntroducedCollate is told the collation again, since the planner takes the clause out of a statement that it has read.
func newIntroducedCollate(_ *sql.Context, e, name sql.Expression) sql.Expression {
	spelt, _ := scalar.LiteralText(name)
	if literal, ok := e.(*expression.Literal); ok {
		if collation, err := sql.ParseCollation("", spelt, false); err == nil && collation.Sorter() != nil {
			e = expression.NewLiteral(literal.Value(), types.CreateLongText(collation))
		}
	}
	return plantree.Tagged{Expression: e, Tag: plantree.CollateTag}
}
