package tabledef

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine reads the bytes of a new constant default as UTF-8, whatever the character set of its column is.
func ByteDefaults() hook.Correction {
	return hook.Correction{Name: "bytedefaults", Plan: hook.OverPlan(decodeDefaults)}
}

func decodeDefaults(ctx *sql.Context, root sql.Node) (_ sql.Node, _ transform.TreeIdentity, err error) {
	ofTable := sql.Collation_Default // which a new column without a collation is yet to get
	plantree.HasNode(root, func(node sql.Node) bool {
		table, found := node.(*plan.ResolvedTable)
		if found {
			ofTable = table.Collation()
		}
		return found
	})
	decode := func(value *sql.ColumnDefaultValue, column *sql.Column) {
		if value == nil || !value.Literal || !types.IsTextOnly(column.Type) {
			return
		}
		if literal, ok := value.Expr.(*expression.Literal); ok && coerce.IsBinary(literal.Type(ctx)) {
			data, _ := coerce.Text(ctx, literal.Value(), literal.Type(ctx)) // which takes any bytes
			collation := cmp.Or(scalar.TextCollation(column.Type), ofTable)
			if text, valid := coerce.Decoded(data, collation.CharacterSet()); valid {
				value.Expr = expression.NewLiteral(text, types.LongText)
			} else {
				err = sql.ErrInvalidColumnDefaultValue.New(column.Name)
			}
		}
	}
	plantree.HasNode(root, func(node sql.Node) bool {
		switch n := node.(type) {
		case *plan.CreateTable:
			for _, column := range n.TargetSchema() {
				decode(column.Default, column)
			}
		case *plan.AddColumn:
			decode(n.Column().Default, n.Column())
		case *plan.ModifyColumn:
			decode(n.NewColumn().Default, n.NewColumn())
		case *plan.AlterDefaultSet:
			if schema := n.Table.Schema(ctx); schema.IndexOfColName(n.ColumnName) >= 0 {
				decode(n.Default, schema[schema.IndexOfColName(n.ColumnName)])
			}
		}
		return false
	})
	return root, transform.SameTree, err
}
