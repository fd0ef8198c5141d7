package derive

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// expression derives an expression from its leaves. input has the columns of the rows that it is evaluated on.
func (p *pass) expression(e sql.Expression, input []facts) (operand, error) {
	switch e := e.(type) {
	case *expression.Literal:
		return operand{Expression: e, facts: p.ofLiteral(e)}, nil
	case *expression.GetField:
		return p.reference(e), nil
	case naming.ColumnAt:
		return p.place(e, input), nil
	case *plan.Subquery:
		return p.subquery(e)
	case *functions.ConcatClauses: // which is no value
		return operand{Expression: e}, nil
	case *function.Now: // whose type has six digits if it has any
		now, _, err := functions.ReplaceNow(p.ctx, e)
		if err != nil || len(e.Children()) == 0 || !now.Resolved() {
			return operand{Expression: e, facts: p.ofType(e.Type(p.ctx), implicit)}, nil //nolint:nilerr // it fails when it runs
		}
		return operand{Expression: now, facts: p.ofType(now.Type(p.ctx), implicit), changed: true}, nil
	case *pinned:
		return operand{Expression: e, facts: p.ofType(e.typ, e.coercibility)}, nil
	case *naming.HeldValue:
		// MySQL ranks a procedure's variable with a column. But procedures come from Dolt, where the column decides.
		return operand{Expression: e, facts: p.ofType(e.Typ, system)}, nil
	case *expression.SystemVar:
		known := p.ofType(e.Type(p.ctx), system)
		return operand{Expression: e, facts: known.under(claim{sql.Collation_utf8mb3_general_ci, system})}, nil
	case *sql.ColumnDefaultValue, *expression.Wrapper, *plantree.Parameter, scalar.ValueCall:
		// A table's definition has rules of its own, and the others were derived with the plan that they come from.
		return operand{Expression: e, facts: p.ofType(e.Type(p.ctx), implicit)}, nil
	}
	children := e.Children()
	operands := make([]operand, len(children))
	for i, child := range children {
		var err error
		if operands[i], err = p.expression(child, input); err != nil {
			return operand{}, err
		}
		operands[i].written = child
	}
	return p.operation(e, operands)
}

// operation pins the operands of an expression, and derives its result.
func (p *pass) operation(e sql.Expression, operands []operand) (result operand, err error) {
	if plantree.IsOfType[*expression.EnumToString](e) && !types.IsEnum(operands[0].typ) {
		operands[0].changed = true // since a set operation has made a text of it
		return operands[0], nil
	}
	p.prepare(e, operands)
	op := operationOf(e, pointersTo(operands))
	made, err := p.combine(e, op)
	if err == nil {
		err = p.compare(op, op.compared)
	}
	if err != nil {
		return result, err
	}
	if op.name == "nullif" && made != nil && p.isConvertedInPlace(operands[0], *made) {
		made.collation = operands[0].collation
	}
	for i := range operands {
		p.finish(&operands[i], e)
	}
	result.Expression = e
	if result.changed = slices.ContainsFunc(operands, isChanged); result.changed {
		if result.Expression, err = plantree.Rebuilt(p.ctx, e, expressionsOf(operands)); err != nil {
			return result, err
		}
	}
	if settled := functions.SettledChoice(p.ctx, result.Expression); settled != nil {
		result.replace(settled)
	}
	if _, isRow := e.(expression.Tuple); isRow {
		result.row = operands
		return result, nil
	}
	result.facts = p.ofResult(result.Expression, operands, made)
	if plantree.IsOfType[*scalar.Cast](e) && scalar.IsBytes(result.typ) {
		result.beforeCast = &operands[0]
	}
	if p.inView && functions.IsCast(e) {
		result.show(p.ctx) // since a later run sees the view's query alone
	}
	return result, nil
}

// finish labels an operand if its parent cares. A needless label would hide an expression from its index.
func (p *pass) finish(o *operand, parent sql.Expression) {
	o.reassemble(p.ctx)
	switch {
	case heedsCollations(parent):
		p.label(o)
	case passesOn(parent), plantree.IsOfType[expression.Tuple](parent),
		o.showsOtherCharset(p.ctx) && !plantree.IsOfType[*expression.SetField](parent):
		o.label(p.ctx)
	}
}

// compare pins the operands of a comparison, or those in each place of its rows.
func (p *pass) compare(op operation, operands []*operand) error {
	if len(operands) == 0 {
		return nil
	}
	if width := len(operands[0].row); width > 1 {
		if slices.ContainsFunc(operands, func(o *operand) bool { return len(o.row) != width }) {
			return nil // which the engine refuses
		}
		for i := range width {
			place := make([]*operand, len(operands))
			for n, o := range operands {
				place[n] = &o.row[i]
			}
			if err := p.compare(op, place); err != nil {
				return err
			}
		}
		for _, o := range operands {
			o.reassemble(p.ctx)
		}
		return nil
	}
	texts := p.textsAmong(op, operands)
	if !slices.ContainsFunc(texts, func(o *operand) bool { return scalar.HasCollation(o.typ) }) && !op.readsAsText ||
		len(texts) < 2 {
		return nil
	}
	deciding := texts
	if op.firstDecides {
		deciding = texts[:1]
	}
	common, err := p.settle(op.name, true, deciding)
	if err == nil {
		demandWholeUnits(p.ctx, op, texts[len(deciding):], common.collation.CharacterSet())
		p.pinAll(texts, common, true)
		p.tell(op.name, texts, common.collation)
	}
	return err
}

// textsAmong picks the operands of a comparison that it reads as texts. Beside a number, an ENUM is a number too.
func (p *pass) textsAmong(op operation, operands []*operand) []*operand {
	hasNumber := slices.ContainsFunc(operands, func(o *operand) bool { return o.typ != nil && types.IsNumber(o.typ) })
	return slices.DeleteFunc(slices.Clone(operands), func(o *operand) bool {
		switch {
		case o.typ == nil:
			return true
		case types.IsJSON(o.typ):
			return !op.readsAsText
		case coerce.IsMember(o.typ):
			return hasNumber && !op.readsAsText
		}
		return !types.IsText(o.typ)
	})
}

// combine pins the sources of a text, and gives the claim that it has from them. That is nil for any other result.
func (p *pass) combine(e sql.Expression, op operation) (*claim, error) {
	if len(op.sources) == 0 || !types.IsText(e.Type(p.ctx)) && (op.name != "nullif" || !coerce.IsMember(e.Type(p.ctx))) {
		return nil, nil
	}
	p.undoCastsToBytes(op)
	common, err := p.settle(op.name, false, op.sources)
	if err != nil {
		return nil, err
	}
	if common.coercibility == numeric || common.coercibility == ignorable {
		common = claim{p.connection, coercible}
	}
	p.pinAll(p.textsAmong(operation{readsAsText: true}, op.sources), common, false)
	demandWholeUnits(p.ctx, op, op.pieces, common.collation.CharacterSet())
	p.pinAll(slices.DeleteFunc(slices.Clone(op.pieces), func(o *operand) bool { return o.typ == nil || !scalar.IsBytes(o.typ) }),
		common, false)
	return &common, nil
}

// pinAll leaves bytes that stay so, and what stands beside them, to the corrections that know them.
func (p *pass) pinAll(texts []*operand, common claim, compared bool) {
	for _, o := range texts {
		if common.collation == sql.Collation_binary && compared && o.hasOtherBytes() {
			o.castToBytes()
		}
		if common.collation == sql.Collation_binary && compared && o.coercibility == implicit &&
			!plantree.IsOfType[*expression.GetField](o.Expression) {
			o.show(p.ctx) // by which those corrections know that bytes win
		}
	}
	if common.collation == sql.Collation_binary || slices.ContainsFunc(texts, (*operand).staysBytes) {
		return
	}
	for _, o := range texts {
		if o.pin(p.ctx, common, compared); compared {
			o.fitIndex(p.ctx)
		}
	}
}

// SpeltNumber is a number that an earlier pass may have made a text. It yields to any other text, as a number does.
type SpeltNumber interface{ SpellsNumber() }

// ofResult derives the result of an operation. made is the claim of its sources, if it has some.
func (p *pass) ofResult(e sql.Expression, operands []operand, made *claim) facts {
	known := p.ofType(e.Type(p.ctx), implicit)
	if passesOn(e) {
		known.aggregated = operands[0].aggregated
		if tagged, ok := e.(plantree.Tagged); ok && tagged.Tag == plantree.CollateTag {
			known.coercibility = explicit
			return known
		}
		if known.typ != nil && types.IsText(known.typ) {
			return known.under(operands[0].claim)
		}
		return known
	}
	if aggregate, ok := e.(sql.Aggregation); ok {
		known.aggregated = aggregate.Window() == nil
	}
	switch call, isCall := e.(sql.FunctionExpression); {
	case made != nil && coerce.IsMember(known.typ): // which is compared and sorted by its name, but still has its number
		known.typ, known.claim = types.CreateLongText(made.collation), *made
	case known.typ == nil || !types.IsText(known.typ):
	case made != nil && made.collation == sql.Collation_binary && known.aggregated: // whose type the engine gets wrong
		known.typ, known.claim = types.LongBlob, *made
	case made != nil:
		return known.under(*made)
	case plantree.IsOfType[SpeltNumber](e):
		return known.under(claim{p.connection, numeric})
	case plantree.IsOfType[*expression.CollatedExpression](e):
		known.coercibility = explicit
	case isCall && scalar.IsBytes(known.typ) && call.FunctionName() != functions.ConvertFunction:
		known.coercibility = coercible
	case isCall:
		return known.under(p.claimOfFunction(call, known.collation))
	}
	return known
}

// ofType is what a type says by itself. rank is for a text.
func (p *pass) ofType(typ sql.Type, rank coercibility) facts {
	switch {
	case typ == nil || types.IsNullType(typ) || types.IsDeferredType(typ):
		return facts{typ: typ, claim: claim{sql.Collation_binary, ignorable}}
	case scalar.HasCollation(typ):
		return facts{typ: typ, claim: claim{scalar.TextCollation(typ), rank}}
	case types.IsJSON(typ):
		return facts{typ: typ, claim: claim{sql.Collation_utf8mb4_bin, implicit}}
	case types.IsText(typ), types.IsGeometry(typ):
		return facts{typ: typ, claim: claim{sql.Collation_binary, rank}}
	}
	return facts{typ: typ, claim: claim{p.connection, numeric}}
}

func (p *pass) ofLiteral(literal *expression.Literal) facts {
	known := p.ofType(literal.Type(p.ctx), coercible)
	if known.collation == p.connection { // which has no introducer
		return known.under(claim{p.literals, known.coercibility})
	}
	return known
}

// reference gives a reference the type that was derived for its column.
func (p *pass) reference(field *expression.GetField) operand {
	known, derived := p.columns[field.Id()]
	if !derived {
		return operand{Expression: field, facts: p.ofType(field.Type(p.ctx), implicit)}
	}
	result := operand{Expression: field, facts: known.facts}
	if nullable := field.IsNullable(p.ctx); !known.typ.Equals(field.Type(p.ctx)) || known.nullable && !nullable {
		result.replace(plantree.WithType(field, known.typ, known.nullable || nullable))
	}
	return result
}

// place is reference for a column that is known by its place.
func (p *pass) place(at naming.ColumnAt, input []facts) operand {
	if at.Place < 0 || at.Place >= len(input) || !scalar.HasCollation(at.Column.Type) {
		return operand{Expression: at, facts: p.ofType(at.Column.Type, implicit)}
	}
	return operand{Expression: at, facts: input[at.Place]}
}

func (p *pass) subquery(subquery *plan.Subquery) (operand, error) {
	query, err := p.node(subquery.Query)
	if err != nil {
		return operand{}, err
	}
	result := operand{Expression: subquery}
	if query.changed {
		result.replace(subquery.WithQuery(query.Node))
	}
	schema := query.Schema(p.ctx)
	for i, known := range p.resultsOf(query) {
		known.aggregated = false
		result.row = append(result.row, operand{Expression: naming.ColumnAt{Place: i, Column: schema[i]}, facts: known})
	}
	if len(result.row) == 1 {
		result.facts = result.row[0].facts
	}
	return result, nil
}
