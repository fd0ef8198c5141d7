package derive

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// prepare does what single operations need before the rule is applied.
func (p *pass) prepare(e sql.Expression, operands []operand) {
	switch e := e.(type) {
	case *expression.CollatedExpression:
		p.collate(e, &operands[0])
	case expression.Comparer, *expression.Like:
		p.undoAdoption(e.Children(), operands)
		p.timeAsText(e, operands)
		p.bitsAsBytes(e, operands)
	case *function.Collation, *function.Coercibility, *function.Charset:
		operands[0].show(p.ctx)
	case *expression.SetField:
		if value := &operands[1]; plantree.IsOfType[*expression.UserVar](e.LeftChild) && value.isText() {
			value.pin(p.ctx, value.claim, false)
		}
	case *functions.FormulaCall:
		switch e.Name {
		case "locate":
			seekAsBytes(&operands[0], operands[1])
		case "instr":
			seekAsBytes(&operands[1], operands[0])
		}
	}
}

func seekAsBytes(sought *operand, within operand) {
	if within.typ != nil && scalar.IsBytes(within.typ) && sought.hasOtherBytes() {
		sought.castToBytes()
	}
}

// collate makes a text of what stands before a COLLATE, since the engine takes nothing else there.
func (p *pass) collate(clause *expression.CollatedExpression, o *operand) {
	switch named, _ := clause.CollationCoercibility(p.ctx); {
	case o.typ == nil || types.IsText(o.typ) || types.IsNullType(o.typ) || types.IsTuple(o.typ):
	case coerce.IsMember(o.typ):
		o.replace(pinnedTo(p.ctx, o.Expression, o.claim, false))
	default:
		o.replace(pinnedTo(p.ctx, o.Expression, claim{named, explicit}, false))
	}
}

// bitsAsBytes is for a LIKE, which matches the bytes of a BIT whatever the other operand's collation is.
func (p *pass) bitsAsBytes(comparison sql.Expression, operands []operand) {
	for i := range operands {
		if o := &operands[i]; plantree.IsOfType[*expression.Like](comparison) && o.typ != nil && types.IsBit(o.typ) {
			o.replace(expression.NewBinary(scalar.CastTo(o.Expression, types.MediumBlob))) // a cast alone ranks as a number
			o.facts = p.ofType(o.Type(p.ctx), implicit)
		}
	}
}

// undoAdoption is for a literal that is compared with a reference. The engine has given it the type that it first guessed
// for that, whose collation must not win a tie.
func (p *pass) undoAdoption(written []sql.Expression, operands []operand) {
	for i, e := range written {
		other := len(written) - 1 - i
		if plantree.IsOfType[*expression.Literal](e) && plantree.IsOfType[*expression.GetField](written[other]) &&
			operands[other].changed && scalar.IsText(p.ctx, e) && e.Type(p.ctx).Equals(written[other].Type(p.ctx)) {
			operands[i].facts = operands[i].under(claim{p.literals, coercible})
		}
	}
}

// undoCastsToBytes is for a choice among texts and bytes. It was made one of bytes before it was known that a text wins.
func (p *pass) undoCastsToBytes(op operation) {
	if !slices.ContainsFunc(op.sources, func(o *operand) bool { return o.beforeCast != nil }) {
		return
	}
	written := make([]*operand, len(op.sources))
	for i, o := range op.sources {
		written[i] = cmp.Or(o.beforeCast, o)
	}
	common, err := p.settle(op.name, false, written)
	if err != nil || common.collation == sql.Collation_binary || slices.ContainsFunc(written, func(o *operand) bool {
		return o.coercibility != ignorable && (!types.IsText(o.typ) && !coerce.IsMember(o.typ) || o.staysBytes())
	}) {
		return
	}
	for i, o := range op.sources {
		*o = *written[i]
		o.changed = true
	}
}

// timeAsText is for a TIME that is compared with the text of a column. MySQL reads only a constant, or an item of a list,
// as a time.
func (p *pass) timeAsText(comparison sql.Expression, operands []operand) {
	if plantree.IsOfType[*expression.InTuple](comparison) {
		return
	}
	for i := range operands {
		if o, other := &operands[i], operands[len(operands)-1-i]; o.typ != nil && coerce.IsTimespan(o.typ) && other.isText() &&
			other.coercibility <= implicit && !plantree.ColumnsUsedBy(p.ctx, other.Expression).Empty() {
			o.pin(p.ctx, other.claim, true)
		}
	}
}

// isConvertedInPlace is for the first operand of NULLIF, which had a claim before it was compared. The result has that
// claim, unless MySQL has converted a constant.
func (p *pass) isConvertedInPlace(o operand, had claim) bool {
	return had.coercibility > implicit && (plantree.IsOfType[*expression.Literal](o.Expression) ||
		scalar.IsConstant(p.ctx, o.Expression) && had.collation.CharacterSet() != o.collation.CharacterSet())
}
