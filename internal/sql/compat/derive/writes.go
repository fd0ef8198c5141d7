package derive

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// insert leaves out the checks, which are among the expressions of an INSERT.
func (p *pass) insert(insert *plan.InsertInto) (r relation, err error) {
	source := relation{Node: insert.Source}
	if values, ok := insert.Source.(*plan.Values); !ok {
		source, err = p.node(insert.Source)
	} else if computesAny(values) {
		_, err = p.expressions(&source, false)
	}
	if r.Node = insert; err != nil {
		return r, err
	}
	if source.changed {
		insert = insert.WithSource(source.Node)
		r.Node, r.changed = insert, true
	}
	if insert.OnDupExprs.HasUpdates() {
		p.noteUpserted(insert, source)
	}
	if err := p.clause(&r, 0, insert.OnDupExprs.AllExpressions()); err != nil || len(insert.Returning) == 0 {
		return r, err
	}
	if _, err := p.node(insert.Destination); err != nil { // whose columns RETURNING reads
		return r, err
	}
	err = p.clause(&r, len(insert.Expressions())-len(insert.Returning), insert.Returning)
	return r, err
}

// clause derives some of the expressions of a node, which begin at a position.
func (p *pass) clause(r *relation, first int, exprs []sql.Expression) error {
	operands, err := p.each(exprs, site{}, false)
	if err != nil {
		return err
	}
	return p.put(r, first, operands)
}

// noteUpserted goes by names, since ON DUPLICATE KEY UPDATE has new ids for the columns of the table and of the source.
func (p *pass) noteUpserted(insert *plan.InsertInto, source relation) {
	eachReference(p.ctx, expression.Tuple(insert.OnDupExprs.AllExpressions()), func(field *expression.GetField) {
		if field.Id() == 0 {
			return
		}
		if source.results != nil {
			i, results := source.Schema(p.ctx).IndexOf(field.Name(), field.Table()), p.resultsOf(source)
			if i >= 0 && (results[i].isText() && scalar.IsText(p.ctx, field) || results[i].isPlaced()) {
				p.note(field.Id(), results[i], true)
			}
		}
		if types.IsFloat(field.Type(p.ctx)) {
			schema := insert.Destination.Schema(p.ctx)
			if i := schema.IndexOfColName(field.Name()); i >= 0 &&
				(plantree.IsOfNodeType[*plan.Values](source.Node) || strings.EqualFold(field.Table(), schema[i].Source)) {
				p.noteStored(field.Id(), schema[i])
			}
		}
	})
}

func eachReference(ctx *sql.Context, e sql.Expression, visit func(*expression.GetField)) {
	plantree.HasPart(ctx, e, func(part sql.Expression) bool {
		if field, ok := part.(*expression.GetField); ok {
			visit(field)
		}
		return false
	})
}

func computesAny(values *plan.Values) bool {
	return slices.ContainsFunc(values.ExpressionTuples, func(row []sql.Expression) bool {
		return slices.ContainsFunc(row, func(e sql.Expression) bool {
			return !plantree.IsOfType[*expression.Literal](e) && !plantree.IsOfType[*expression.Wrapper](e)
		})
	})
}
