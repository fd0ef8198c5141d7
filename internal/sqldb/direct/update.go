package direct

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/table"
)

// assignment sets a column to a literal.
type assignment struct {
	column string
	value  slot
}

// readUpdate takes an UPDATE as the SELECT * of its rows, with assignments.
func (t *template) readUpdate(ast *sqlparser.Update) bool {
	if !only(ast, "TableExprs Exprs Where") || !t.readFrom(ast.TableExprs) || t.asOf != noSlot {
		return false
	}
	for _, expr := range ast.Exprs {
		a := assignment{columnOf(expr.Name), slotOf(expr.Expr)}
		if a.column == "" || a.value == noSlot {
			return false
		}
		t.assignments = append(t.assignments, a)
	}
	t.items = []item{{kind: starItem}}
	return ast.Where != nil && t.readCondition(ast.Where.Expr)
}

// fitAssignments demands one row by its primary key, to which nothing happens but that plain columns are set.
func (t *template) fitAssignments(p *plan, schema sql.Schema, key table.Key) bool {
	derived := func(c *sql.Column) bool { return c.Generated != nil || c.OnUpdate != nil }
	if key.Name != "" || len(p.equal) < len(key.Columns) || slices.ContainsFunc(schema, derived) {
		return false
	}
	for _, a := range t.assignments {
		column := schema.IndexOfColName(a.column)
		if column < 0 || p.fixes(column) || schema[column].AutoIncrement || !isPlainKey(schema[column].Type) {
			return false
		}
		p.assignments = append(p.assignments, operand{slot: a.value, column: column, kind: schema[column].Type})
	}
	return true
}

// IsUpdate marks a statement that is for Update, and not for Run.
func (s Statement) IsUpdate() bool { return s.assignments != nil }

// Update changes exactly one row, in the session's transaction. If there is none to change, or the change is refused,
// it declines and leaves no trace.
func (s Statement) Update(ctx *sql.Context, session Session) error {
	reader := new(table.Reader)
	if _, err := s.open(ctx, session, reader); err != nil {
		return err
	}
	if reader.HasChecks() {
		return ErrDeclined
	}
	p, err := s.planFor(ctx, session, reader)
	if err != nil {
		return err
	}
	query, ok := p.query(ctx, s.scanner)
	if !ok {
		return ErrDeclined
	}
	rows, err := reader.Select(ctx, query)
	if err != nil {
		return ErrDeclined
	}
	before, err := rows.Next(ctx)
	if err != nil {
		return ErrDeclined
	}
	after := slices.Clone(before)
	for _, a := range p.assignments {
		if after[a.column] = a.value(ctx, s.scanner.literals[a.slot]); after[a.column] == nil {
			return ErrDeclined
		}
	}
	if !slices.ContainsFunc(p.assignments, func(a operand) bool { return after[a.column] != before[a.column] }) {
		return ErrDeclined
	}
	updater := reader.Updater(ctx)
	if err := updater.Update(ctx, before, after); err != nil {
		_ = updater.DiscardChanges(ctx, err)
		return ErrDeclined
	}
	return updater.Close(ctx)
}
