package derive

import (
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// derivedTable is for a view or a WITH too. Its columns keep their coercibility, but for that of an aggregate, which MySQL
// stores as it would in a table.
func (p *pass) derivedTable(table *plan.SubqueryAlias) (relation, error) {
	literals, inView := p.literals, p.inView
	if _, madeUnder, isView := UnmarkView(table.TextDefinition); isView {
		p.literals, p.inView = madeUnder, true
	}
	r, err := p.children(table, p.node)
	p.literals, p.inView = literals, inView
	if err != nil {
		return r, err
	}
	r.results = slices.Clone(p.resultsOf(r))
	for i := range r.results {
		if known := &r.results[i]; known.aggregated && scalar.HasCollation(known.typ) {
			known.coercibility, known.aggregated = implicit, false
		}
	}
	p.noted(r)
	// The engine puts these references in a condition that it moves into the table.
	mapping, changed := maps.Clone(table.ScopeMapping), false
	for id, inner := range mapping {
		known, derived := p.columns[id]
		if field, ok := inner.(*expression.GetField); ok && derived && !known.typ.Equals(field.Type(p.ctx)) {
			mapping[id], changed = plantree.WithType(field, known.typ, p.nullable.Contains(id)), true
		}
	}
	if changed {
		r.Node, r.changed = r.Node.(*plan.SubqueryAlias).WithScopeMapping(mapping), true
	}
	return r, nil
}

// side derives one query of a set operation.
func (p *pass) side(side sql.Node) (relation, error) {
	if withoutCasts(p.ctx, side) == side {
		r, err := p.node(side)
		if err == nil {
			r.results = p.resultsOf(r)
		}
		return r, err
	}
	return p.children(side, p.side)
}

func (p *pass) setOp(op *plan.SetOp) (relation, error) {
	var children, sides [][]facts
	r, err := p.children(op, func(side sql.Node) (relation, error) {
		derived, err := p.side(side)
		if children = append(children, derived.results); partOfUnion(p.ctx, op, side) != nil {
			sides = append(sides, derived.sides...)
		} else {
			sides = append(sides, derived.results)
		}
		return derived, err
	})
	if err != nil {
		return r, err
	}
	if r.sides = sides; isUnified(p.ctx, r.Node.(*plan.SetOp)) { // by an earlier run, which knew more of its subqueries
		children = [][]facts{p.resultsOf(relation{Node: r.Node})}
	}
	claims, err := p.commonClaims(children...)
	if err == nil {
		err = r.take(mendSetOp(p.ctx, r.Node.(*plan.SetOp), sides, claims))
	}
	if err != nil {
		return r, err
	}
	for i, column := range r.Schema(p.ctx) {
		r.results = append(r.results, p.ofColumn(column.Type, facts{claim: claims[i], places: commonPlaces(column.Type, sides, i)}))
	}
	_, err = p.expressions(&r, true)
	return r, err
}

// values takes the rows of VALUES for the sides of a UNION.
func (p *pass) values(table *plan.ValueDerivedTable) (relation, error) {
	r := relation{Node: table}
	operands, err := p.expressions(&r, true)
	if err != nil || !table.Resolved() {
		return r, err
	}
	var rows [][]facts
	for row := range slices.Chunk(operands, len(table.ExpressionTuples[0])) {
		known := make([]facts, len(row))
		for i := range row {
			known[i] = row[i].facts
		}
		rows = append(rows, known)
	}
	claims, err := p.commonClaims(rows...)
	if err == nil {
		err = r.take(mendValues(p.ctx, r.Node.(*plan.ValueDerivedTable), claims))
	}
	if err != nil {
		return r, err
	}
	for i, column := range r.Schema(p.ctx) {
		r.results = append(r.results, p.ofColumn(column.Type, facts{claim: claims[i]}))
	}
	return p.noted(r), nil
}

// commonClaims applies the rule to each column of some queries.
func (p *pass) commonClaims(sides ...[]facts) (_ []claim, err error) {
	claims := make([]claim, len(sides[0]))
	if slices.ContainsFunc(sides, func(side []facts) bool { return len(side) != len(claims) }) {
		return nil, sql.ErrColumnCountMismatch.New()
	}
	for i := range claims {
		if claims[i], err = p.settle(unionName, true, columnOf(sides, i)); err != nil {
			return nil, err
		}
		if claims[i].coercibility == numeric || claims[i].coercibility == ignorable {
			claims[i] = claim{p.connection, coercible}
		}
	}
	return claims, nil
}

// columnOf has what each side gives in one position.
func columnOf(sides [][]facts, position int) []*operand {
	column := make([]*operand, len(sides))
	for i, side := range sides {
		column[i] = &operand{facts: side[position]}
	}
	return column
}

// jsonTable gives the collation of literals to the columns that name none.
func (p *pass) jsonTable(table *plan.JSONTable) (relation, error) {
	collated := *table
	collated.Cols = p.collatedColumns(table.Cols)
	r := relation{Node: &collated, changed: true}
	if _, err := p.expressions(&r, true); err != nil {
		return r, err
	}
	r.results = p.resultsOf(r)
	return p.noted(r), nil
}

func (p *pass) collatedColumns(columns []plan.JSONTableCol) []plan.JSONTableCol {
	columns = slices.Clone(columns)
	for i, column := range columns {
		columns[i].NestedCols = p.collatedColumns(column.NestedCols)
		if column.Opts != nil && types.IsTextOnly(column.Opts.Type) &&
			scalar.TextCollation(column.Opts.Type) == sql.Collation_Unspecified {
			options := *column.Opts
			options.Type = scalar.WithCollation(options.Type, p.literals)
			columns[i].Opts = &options
		}
	}
	return columns
}
