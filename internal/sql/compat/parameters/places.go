package parameters

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// Place is what a statement makes of a parameter.
type Place struct {
	Type sql.Type
	// IsCompared marks a parameter that is compared as it stands, and not computed with.
	IsCompared bool
}

// Places derives the types of a plan's unbound parameters. It leaves out those of which the plan says nothing, and those
// that are assigned as they stand, which their column converts.
func Places(ctx *sql.Context, root sql.Node) map[string]Place { return derived(ctx, root).places }

func derived(ctx *sql.Context, root sql.Node) deriver {
	d := deriver{ctx: ctx, places: make(map[string]Place), columns: make(map[sql.ColumnId]sql.Type), spelt: make(map[string]bool)}
	d.inPlan(root, nil)
	return d
}

// deriver works the types of expressions out anew, since the engine's are wrong around an unbound parameter.
type deriver struct {
	ctx    *sql.Context
	places map[string]Place
	// columns has the types of the computed columns that have been passed.
	columns map[sql.ColumnId]sql.Type
	// spelt has the parameters that were met while inText, which is set inside the arguments of a function of texts.
	spelt  map[string]bool
	inText bool
}

// operand is what is known of an expression.
type operand struct {
	// typ is nil for NULL, and for an expression of nothing but parameters.
	typ sql.Type
	// open are those parameters, which take their type from further out.
	open []openParameter
	// parts are those of a row.
	parts []operand
}

type openParameter struct {
	name string
	// isInside marks one that is an argument, and isAmount one that can only be a number.
	isInside, isAmount bool
	// otherwise is its type if nothing further out gives it one.
	otherwise sql.Type
}

// settle gives the open parameters of an operand a type, which may be nil.
func (d deriver) settle(o operand, typ sql.Type) {
	for _, part := range o.parts {
		d.settle(part, nil)
	}
	for _, p := range o.open {
		place := Place{Type: typ, IsCompared: !p.isInside}
		switch {
		case p.isInside && typ != nil && isCounted(typ):
			place.Type = numberType(typ)
		case p.isAmount || typ == nil:
			place.Type = p.otherwise
		}
		if _, isSettled := d.places[p.name]; !isSettled && place.Type != nil {
			d.places[p.name] = place
		}
	}
}

// inPlan returns the types of a query's results. They are written to columns of some types, if there are any.
func (d deriver) inPlan(node sql.Node, columns []sql.Type) (results []sql.Type) {
	switch n := node.(type) {
	case nil, *plan.StrExpr:
		return nil
	case *plan.InsertInto:
		d.inPlan(n.Source, d.insertedTypes(n))
	case *plan.CreateTable:
		if n.Select() != nil {
			d.inPlan(n.Select(), nil)
		}
		return nil
	case *plan.Values:
		for _, row := range n.ExpressionTuples {
			d.inResults(row, columns)
		}
		return nil
	case *plan.Project:
		d.inPlan(n.Child, nil)
		return d.inResults(n.Projections, columns)
	}
	for _, child := range node.Children() {
		if own := d.inPlan(child, columns); len(own) != len(results) {
			results = own
		} else {
			for i := range own {
				results[i] = commonType(results[i], own[i])
			}
		}
	}
	if derived, ok := node.(*plan.SubqueryAlias); ok && derived.Columns().Len() == len(results) {
		i := 0
		derived.Columns().ForEach(func(id sql.ColumnId) { d.columns[id], i = results[i], i+1 })
	}
	d.inResults(plantree.ExpressionsOf(node), nil)
	return results
}

func (d deriver) insertedTypes(insert *plan.InsertInto) []sql.Type {
	schema, columns := insert.Destination.Schema(d.ctx), make([]sql.Type, len(insert.ColumnNames))
	for i, name := range insert.ColumnNames {
		if column := schema.IndexOfColName(name); column >= 0 {
			columns[i] = schema[column].Type
		}
	}
	return columns
}

// inResults takes expressions that say nothing of each other's types.
func (d deriver) inResults(exprs []sql.Expression, columns []sql.Type) []sql.Type {
	results := make([]sql.Type, len(exprs))
	for i, e := range exprs {
		o := d.operandOf(e)
		if i < len(columns) {
			d.assign(o, columns[i])
		} else {
			d.settle(o, nil)
		}
		if results[i] = o.typ; plantree.ColumnID(e) != 0 && !plantree.IsOfType[*expression.GetField](e) {
			d.columns[plantree.ColumnID(e)] = o.typ
		}
	}
	return results
}

func (d deriver) assign(o operand, column sql.Type) {
	if len(o.open) != 1 || o.open[0].isInside {
		if column != nil && scalar.HasCollation(column) { // which reads bytes by itself
			column = nil
		}
		d.settle(o, column)
	}
}

func (d deriver) operandsOf(exprs ...sql.Expression) []operand {
	operands := make([]operand, len(exprs))
	for i, e := range exprs {
		operands[i] = d.operandOf(e)
	}
	return operands
}

// operandOf settles all the parameters of an expression that it does not return as open.
func (d deriver) operandOf(e sql.Expression) operand {
	truth := operand{typ: types.Int64}
	d.inText = d.spellsOperands(e)
	switch e := e.(type) {
	case nil:
		return operand{}
	case *expression.BindVar:
		d.spelt[e.Name] = d.spelt[e.Name] || d.inText
		return operand{open: []openParameter{{name: e.Name}}}
	case *expression.GetField:
		if typ, isComputed := d.columns[e.Id()]; isComputed {
			return operand{typ: typ}
		}
	case *expression.Alias, plantree.Tagged, *scalar.Cast, *expression.DistinctExpression:
		return d.operandOf(e.Children()[0])
	case *expression.Wrapper:
		return d.operandOf(e.Unwrap())
	case expression.Tuple:
		return rowOf(d.operandsOf(e...))
	case *plan.Subquery:
		var results []operand
		for _, typ := range d.inPlan(e.Query, nil) {
			results = append(results, operand{typ: typ})
		}
		return rowOf(results)
	case *expression.SetField:
		if plantree.IsOfType[*expression.GetField](e.LeftChild) {
			d.assign(d.operandOf(e.RightChild), e.LeftChild.Type(d.ctx))
		} else {
			d.settle(d.operandOf(e.RightChild), nil)
		}
		return operand{}
	case *expression.InTuple:
		list, _ := e.Right().(expression.Tuple)
		d.compare(d.operandsOf(append([]sql.Expression{e.Left()}, list...)...))
		return truth
	case expression.Comparer, *expression.Between, *plan.InSubquery, plantree.AnyComparison:
		d.compare(d.operandsOf(e.Children()...))
		return truth
	case *expression.Case:
		conditions := []sql.Expression{e.Expr}
		for _, branch := range e.Branches {
			conditions = append(conditions, branch.Cond)
		}
		if e.Expr != nil {
			d.compare(d.operandsOf(conditions...))
		} else {
			d.inResults(conditions, nil)
		}
		return d.choose(d.operandsOf(functions.ResultsOfCase(e)...))
	}
	if o, known := d.call(e); known {
		return o
	}
	d.inResults(e.Children(), nil)
	return operand{typ: d.ownType(e)}
}

// spellsOperands reports whether the digits of a time among an expression's operands would show in a text.
func (d deriver) spellsOperands(e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.CollatedExpression, *aggregation.GroupConcat, functions.TypedAggregate: // which is spelt in a later node, if at all
		return true
	case sql.FunctionExpression:
		if functions.IsCast(e) && plantree.IsOfType[*expression.BindVar](e.Children()[0]) { // which gives it a type of its own
			return false
		}
		return d.inText || d.ownType(e) != nil && (typing.ReadsTexts(d.ctx, e) || e.FunctionName() == "hex" || e.FunctionName() == "field")
	}
	return d.inText
}

func rowOf(parts []operand) operand {
	if len(parts) == 1 {
		return parts[0]
	}
	return operand{parts: parts}
}

func (d deriver) ownType(e sql.Expression) sql.Type {
	if !e.Resolved() || plantree.IsOfType[*expression.Star](e) {
		return nil
	}
	switch typ := e.Type(d.ctx); {
	case typ == nil || types.IsNullType(typ) || types.IsDeferredType(typ):
		return nil
	case types.IsUnsigned(typ) && plantree.IsOfType[*expression.Literal](e): // as the planner makes 200
		return types.Int64
	default:
		return typ
	}
}

// compare settles operands that are compared with each other. Rows are compared part by part.
func (d deriver) compare(operands []operand) {
	if width := len(operands[0].parts); width > 0 &&
		!slices.ContainsFunc(operands, func(o operand) bool { return len(o.parts) != width }) {
		for i := range width {
			column := make([]operand, len(operands))
			for j, row := range operands {
				column[j] = row.parts[i]
			}
			d.compare(column)
		}
		return
	}
	var typ sql.Type
	for _, o := range operands {
		typ = commonType(typ, o.typ)
	}
	for _, o := range operands {
		d.settle(o, cmp.Or(operands[0].typ, typ))
	}
}

// choose is for operands of which one is the result.
func (d deriver) choose(operands []operand) (result operand) {
	for _, o := range operands {
		d.settle(operand{parts: o.parts}, nil)
		result.typ, result.open = commonType(result.typ, o.typ), append(result.open, o.open...)
	}
	for i := range result.open {
		result.open[i].isInside = true
	}
	if result.typ != nil {
		d.settle(result, result.typ)
		result.open = nil
	}
	return result
}

// commonType takes nil for a type that is not known.
func commonType(a, b sql.Type) sql.Type {
	switch {
	case a == nil || b == nil:
		return cmp.Or(a, b)
	case isCounted(a) && isCounted(b):
		return numberType(a, b)
	case scalar.HasCollation(a) && scalar.HasCollation(b):
		return a
	}
	return scalar.CommonType(a, b)
}

func isCounted(typ sql.Type) bool {
	return types.IsNumber(typ) || types.IsYear(typ) || types.IsBit(typ)
}
