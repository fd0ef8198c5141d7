package derive

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// dropNontextSearch makes a WHERE false that looks an indexed text up by bytes which are no text. MySQL finds no row
// there, though it refuses such bytes in any other comparison.
func (p *pass) dropNontextSearch(r *relation) {
	filter, ok := r.Node.(*plan.Filter)
	if !ok {
		return
	}
	conditions := plantree.Conjuncts(p.ctx, filter.Expression)
	for i, condition := range conditions {
		if field := p.soughtByNontext(condition); field != nil && p.leadsIndex(filter.Child, field) {
			conditions[i] = expression.NewLiteral(false, types.Boolean)
			r.Node, r.changed = plan.NewFilter(p.ctx, expression.JoinAnd(conditions...), filter.Child), true
		}
	}
}

func (p *pass) soughtByNontext(condition sql.Expression) *expression.GetField {
	var column, sought sql.Expression
	switch c := condition.(type) {
	case *expression.Like:
		column, sought = c.LeftChild, c.RightChild
	case *expression.Equals:
		if column, sought = c.Left(), c.Right(); plantree.IsOfType[*expression.Literal](column) {
			column, sought = sought, column
		}
	}
	field, isField := column.(*expression.GetField)
	literal, isLiteral := sought.(*expression.Literal)
	if !isField || !isLiteral || literal.Value() == nil || !scalar.IsBytes(literal.Type(p.ctx)) || !scalar.IsText(p.ctx, field) {
		return nil
	}
	if _, err := textOf(p.ctx, literal.Value(), literal.Type(p.ctx), scalar.TextCollation(field.Type(p.ctx))); err == nil {
		return nil
	}
	return field
}

func (p *pass) leadsIndex(from sql.Node, field *expression.GetField) bool {
	return plantree.HasNode(from, func(node sql.Node) bool {
		under, id := plantree.TableUnder(node)
		table, isStored := under.(*plan.ResolvedTable)
		if !isStored || id != field.TableId() {
			return false
		}
		indexed, ok := table.UnderlyingTable().(sql.IndexAddressable)
		if !ok {
			return false
		}
		indexes, _ := indexed.GetIndexes(p.ctx) // without which the comparison is refused
		return slices.ContainsFunc(indexes, func(index sql.Index) bool {
			return reflog.SameName(index.Expressions()[0], index.Table()+"."+field.Name())
		})
	})
}
