package derive

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// A table's checks, defaults and formulas take just two parts of the pass. Stored values and keys were computed by those, so
// what is added here changes what they mean.

// WithFloatPlaces has a check or a formula heed the places of its table's floats. Its references are to positions in schema.
func WithFloatPlaces(ctx *sql.Context, schema sql.Schema, e sql.Expression) (sql.Expression, error) {
	p := newPass(ctx)
	eachReference(ctx, e, func(field *expression.GetField) {
		if field.Index() >= 0 && field.Index() < len(schema) {
			p.noteStored(field.Id(), schema[field.Index()])
		}
	})
	if len(p.columns) == 0 || !e.Resolved() {
		return e, nil
	}
	placed, err := p.onlyPlaces(e)
	return placed.Expression, err
}

func (p *pass) onlyPlaces(e sql.Expression) (_ operand, err error) {
	if field, ok := e.(*expression.GetField); ok {
		return p.reference(field), nil
	}
	operands := make([]operand, len(e.Children()))
	for i, child := range e.Children() {
		if operands[i], err = p.onlyPlaces(child); err != nil {
			return operand{}, err
		}
	}
	p.spellPlaces(e, operands)
	result, err := p.rebuilt(e, operands, site{})
	if err == nil {
		p.describe(&result, operands, nil)
	}
	return result, err
}

// ConvertOperands gives each operand of a definition's expression the type that its place asks for.
func ConvertOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	p, operands := newPass(ctx), make([]operand, len(e.Children()))
	for i, child := range e.Children() {
		if operands[i].Expression = child; child.Resolved() {
			operands[i].facts = p.ofType(child.Type(ctx), implicit)
		}
	}
	p.convert(e, operands)
	result, err := p.rebuilt(e, operands, site{})
	return result.Expression, transform.TreeIdentity(!result.changed), err
}
